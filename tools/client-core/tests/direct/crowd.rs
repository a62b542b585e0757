//! Many quiet clients, whose packets all pass through one queue.

use std::collections::BTreeMap;

use pawl_core::{Advice, Condition};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const CLIENTS: usize = 400;
const NODES: NodeId = 20;
const RACKS: NodeId = 3;
/// Each client makes three requests a second, of which half fetch three registers.
const MEAN_GAP: Micros = SECOND / 3 / CLIENTS as u64;

enum Event {
    Request,
    Tick(usize),
    Calls(usize, NodeId, Vec<Call>),
    Replies(usize, NodeId, Vec<Call>),
}

/// What became of the requests that began in some span of time.
#[derive(Default)]
struct Tally {
    reads: usize,
    failed: usize,
    calls: usize,
    packets: usize,
    latencies: Vec<Micros>,
}

struct Crowd {
    clients: Vec<DirectClient>,
    events: BTreeMap<(Micros, u64), Event>,
    scheduled: u64,
    now: Micros,
    rng: SmallRng,
    time_per_packet: Micros,
    /// When the queue will be empty.
    busy_until: Micros,
    /// The mean of a further delay that each packet draws for itself.
    jitter: Micros,
    /// When the last packet arrives, by client, node and direction. A connection keeps its order.
    arrivals: BTreeMap<(usize, NodeId, bool), Micros>,
    is_silent: fn(NodeId) -> bool,
    /// When the heartbeat will have found that. Nodes of the previous release give no advice.
    advised_from: Micros,
    /// By the second.
    tallies: Vec<Tally>,
}

impl Crowd {
    fn new() -> Crowd {
        Crowd::filling(70)
    }

    /// Requests that each cost a packet out and one back keep the queue busy for this share of the time.
    fn filling(percent: u64) -> Crowd {
        let membership = |first| {
            let replicas: Vec<_> = (first..first + 5).map(|node| node % NODES).collect();
            let notaries = [NODES, NODES + 1, NODES + 2];
            Membership::new(&replicas, &notaries, QuorumRule::ByRack, |node| node % RACKS).unwrap()
        };
        // Five nodes in a row have no more than two in a rack, unless they wrap round.
        let memberships: Vec<_> = (0..=NODES - 5).map(membership).collect();
        let mut rng = SmallRng::seed_from_u64(1);
        let client = |_| {
            let mut client = DirectClient::new(memberships.clone(), rng.random());
            (0..NODES).for_each(|node| client.on_connected(node));
            client
        };
        Crowd {
            clients: (0..CLIENTS).map(client).collect(),
            events: [((0, 0), Event::Request)].into(),
            scheduled: 0,
            now: 0,
            rng,
            time_per_packet: MEAN_GAP * percent / 100 / 2,
            busy_until: 0,
            jitter: MILLISECOND / 2,
            arrivals: BTreeMap::new(),
            is_silent: |_| false,
            advised_from: Micros::MAX,
            tallies: Vec::new(),
        }
    }

    fn run_until(&mut self, second: usize) {
        self.tallies.resize_with(second, Tally::default);
        let end = second as u64 * SECOND;
        while let Some(entry) = self.events.first_entry().filter(|it| it.key().0 < end) {
            self.now = entry.key().0;
            let event = entry.remove();
            self.handle(event);
        }
        self.now = end;
    }

    fn handle(&mut self, event: Event) {
        let (now, mut out) = (self.now, Vec::new());
        let client = match event {
            Event::Request => {
                let gap = self.draw(MEAN_GAP);
                self.schedule(now + gap, Event::Request);
                let client = self.rng.random_range(0..CLIENTS);
                let shard = self.rng.random_range(0..=NODES - 5);
                for key in 0..if self.rng.random() { 3 } else { 1 } {
                    let read = Operation::Read { key: Key::new(&[key, shard as u8]) };
                    self.clients[client].submit(now, shard, read, now, &mut out);
                    self.tally(now).reads += 1;
                }
                client
            }
            Event::Tick(client) => {
                self.clients[client].tick(now, &mut out);
                client
            }
            Event::Calls(_, node, _) if (self.is_silent)(node) => return,
            Event::Calls(client, node, calls) => {
                return self.carry((client, node, false), Event::Replies(client, node, calls));
            }
            Event::Replies(client, node, calls) => {
                let is_known = |&node: &NodeId| (self.is_silent)(node) && now >= self.advised_from;
                let advice = Advice::from_iter(
                    (0..NODES).filter(is_known).map(|node| (node, Condition::AWAY)),
                )
                .for_a_crowd_of(CLIENTS as u64);
                self.clients[client].on_reply(node, 0, CallReply::Advice(advice), now, &mut out);
                for call in calls {
                    let reply = settled(1).reply_to(&call);
                    self.clients[client].on_reply(node, call.id, reply, now, &mut out);
                }
                client
            }
        };
        self.end_turn(client, out);
    }

    /// Sends one packet to each node that has calls. A ticket is the time of its request.
    fn end_turn(&mut self, client: usize, out: Vec<(NodeId, Call)>) {
        self.clients[client].before_sending();
        self.tally(self.now).calls += out.len();
        let mut packets = BTreeMap::<_, Vec<_>>::new();
        out.into_iter().for_each(|(node, call)| packets.entry(node).or_default().push(call));
        for (node, calls) in packets {
            self.tally(self.now).packets += 1;
            self.carry((client, node, true), Event::Calls(client, node, calls));
        }
        let (now, mut outcomes) = (self.now, Vec::new());
        self.clients[client].take_outcomes(&mut outcomes);
        for (began, outcome) in outcomes {
            self.tally(began).failed += usize::from(outcome != found(1));
            self.tally(began).latencies.push(now - began);
        }
        if let Some(at) = self.clients[client].wake_at() {
            self.events.insert((at.max(now), u64::MAX - client as u64), Event::Tick(client));
        }
    }

    fn carry(&mut self, way: (usize, NodeId, bool), packet: Event) {
        self.busy_until = self.busy_until.max(self.now) + self.time_per_packet;
        let at = self.busy_until + MILLISECOND + self.draw(self.jitter);
        let at = *self.arrivals.entry(way).and_modify(|last| *last = at.max(*last)).or_insert(at);
        self.schedule(at, packet);
    }

    fn schedule(&mut self, at: Micros, event: Event) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), event);
    }

    /// From an exponential distribution.
    fn draw(&mut self, mean: Micros) -> Micros {
        (-(1.0 - self.rng.random::<f64>()).ln() * mean as f64) as Micros
    }

    fn tally(&mut self, at: Micros) -> &mut Tally {
        &mut self.tallies[(at / SECOND) as usize]
    }

    fn over(&self, seconds: std::ops::Range<usize>) -> Tally {
        let mut sum = Tally::default();
        for tally in &self.tallies[seconds.clone()] {
            sum.reads += tally.reads;
            sum.failed += tally.failed;
            sum.calls += tally.calls;
            sum.packets += tally.packets;
            sum.latencies.extend(&tally.latencies);
        }
        sum.latencies.sort_unstable();
        let (calls, p99) = (sum.calls_per_read(), sum.p99());
        println!(
            "{seconds:?}: {} of {} failed, {calls:.2} calls each, p99 {p99}",
            sum.failed, sum.reads
        );
        sum
    }
}

impl Tally {
    fn p99(&self) -> Micros {
        self.latencies[self.latencies.len() * 99 / 100]
    }

    fn calls_per_read(&self) -> f64 {
        self.calls as f64 / self.reads as f64
    }
}

#[test]
fn a_crowd_that_has_just_started_sends_little_more_than_it_must() {
    let mut crowd = Crowd::new();
    crowd.run_until(7);
    let start = crowd.over(0..5);
    assert_eq!(start.failed, 0);
    assert!(start.calls_per_read() < 1.15);
    // A request has two reads on average.
    assert!((start.packets as f64) < 0.6 * start.reads as f64, "{}", start.packets);
}

#[test]
fn a_crowd_recovers_from_a_stall_of_its_network() {
    let mut crowd = Crowd::new();
    crowd.run_until(20);
    crowd.busy_until = crowd.now + SECOND / 2;
    crowd.run_until(40);
    let (before, during, after) = (crowd.over(10..20), crowd.over(20..25), crowd.over(25..38));
    assert_eq!(during.failed + after.failed, 0);
    assert!(after.p99() < 2 * before.p99());
}

/// A reply is often several times as slow as the last, as if its node were dead.
#[test]
fn a_crowd_adds_little_to_a_network_that_is_slow_and_uneven() {
    let mut crowd = Crowd::new();
    crowd.run_until(10);
    crowd.jitter = 100 * MILLISECOND;
    crowd.run_until(62);
    let (early, late) = (crowd.over(10..40), crowd.over(40..60));
    assert!(early.calls_per_read() < 1.25 && late.calls_per_read() < 1.1);
}

/// Until advice comes, a third of the reads take a third packet. So only a queue that has room for those stays short.
#[test]
fn a_crowd_rides_out_a_silent_machine_or_zone() {
    let [machine, zone]: [fn(NodeId) -> bool; 2] = [|node| node == 7, |node| node % RACKS == 0];
    let faults = [
        (machine, 70, None),
        (zone, 35, None),
        (zone, 50, Some(24 * MILLISECOND)),
        (zone, 70, Some(SECOND)),
    ];
    for ((is_silent, percent, limit), begins) in
        faults.into_iter().flat_map(|it| [(it, 3), (it, 30)])
    {
        let mut crowd = Crowd::filling(percent);
        crowd.run_until(begins);
        crowd.is_silent = is_silent;
        crowd.run_until(begins + 12);
        let healthy = crowd.over(begins - 2..begins).p99();
        for second in begins..begins + 10 {
            let tally = crowd.over(second..second + 1);
            assert_eq!(tally.failed, 0);
            assert!(tally.p99() <= limit.unwrap_or(3 * healthy));
        }
    }
}

#[test]
fn with_advice_a_silent_zone_is_soon_hardly_felt() {
    let mut crowd = Crowd::new();
    crowd.run_until(10);
    (crowd.is_silent, crowd.advised_from) = (|node| node % RACKS == 0, crowd.now + SECOND / 2);
    crowd.run_until(22);
    assert_eq!(crowd.over(10..20).failed, 0);
    assert!(crowd.over(13..20).p99() <= crowd.over(8..10).p99() * 3 / 2);
}
