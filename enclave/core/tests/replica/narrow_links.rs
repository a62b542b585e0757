//! Pages that are on their way, but slowly.

use pawl_core::{Outbox, RoundId, Standing};

use super::*;

const SECOND: Micros = 1_000_000;
const TICK: Micros = 50_000;

/// A member's links, each of which brings a page after its own delay.
struct Links {
    delay: fn(NodeId) -> Micros,
    /// The peers that owe this node's other shards a page all along.
    owing: Vec<NodeId>,
    now: Micros,
    coming: Vec<(Micros, NodeId, Message)>,
    asked: Vec<NodeId>,
}

impl Outbox for Links {
    fn send(&mut self, to: NodeId, pull: Message) {
        self.coming.push((self.now + (self.delay)(to), to, pull));
        self.asked.push(to);
    }

    fn is_page_coming(&self, round: RoundId) -> bool {
        self.coming.iter().any(|it| matches!(it.2, Message::Pull { round: r, .. } if r == round))
    }

    fn owes_a_page(&self, peer: NodeId) -> bool {
        self.owing.contains(&peer)
    }
}

impl Links {
    fn new(delay: fn(NodeId) -> Micros, owing: &[NodeId]) -> Links {
        Links { delay, owing: owing.to_vec(), now: 0, coming: Vec::new(), asked: Vec::new() }
    }

    /// Whether an empty replica recovers from these witnesses in that time.
    fn refill(&mut self, witnesses: &[NodeId], time: Micros) -> bool {
        // A replica's pages will do for a notary's.
        let mut peers =
            Vec::from_iter(witnesses.iter().map(|&it| (it, Rig::serving(1, &[record(1)]))));
        let mut rig = Rig::recovering(ME, &[]);
        self.run(&mut rig, &mut peers, time, |rig| rig.replica.is_serving())
    }

    /// Whether it `is_done` in that time.
    fn run(
        &mut self,
        rig: &mut Rig,
        peers: &mut [(NodeId, Rig)],
        time: Micros,
        is_done: fn(&Rig) -> bool,
    ) -> bool {
        let reports = Vec::from_iter(peers.iter().map(|(node, peer)| (*node, peer.report())));
        while self.now < time && !is_done(rig) {
            for (_, to, pull) in self.coming.extract_if(.., |it| it.0 <= self.now) {
                let (_, peer) = peers.iter_mut().find(|it| it.0 == to).unwrap();
                rig.receive(to, peer.receive(ME, pull).unwrap());
            }
            rig.replica.poll(self.now, &reports, false, &rig.disk, self);
            self.now += TICK;
        }
        is_done(rig)
    }
}

#[test]
fn a_replica_leaves_every_slow_witness_for_a_read_quorum_of_quick_ones() {
    let delay = |node| if node < 6 { 60 * SECOND } else { 0 };
    let mut links = Links::new(delay, &[1, 2, 5]);
    assert!(links.refill(&[1, 2, 5, 6, 7], 2 * SECOND), "it asked {:?}", links.asked);
}

#[test]
fn a_replica_leaves_a_second_slow_witness_that_had_seemed_idle() {
    let delay = |node| if node < 6 { 60 * SECOND } else { 0 };
    let mut links = Links::new(delay, &[]);
    assert!(links.refill(&[1, 2, 5, 6, 7], 5 * SECOND), "it asked {:?}", links.asked);
}

#[test]
fn a_replica_wastes_no_page_while_every_witness_owes_one() {
    let mut links = Links::new(|_| 60 * SECOND, &[1, 2, 5, 6]);
    assert!(links.refill(&[1, 2, 5, 6], 400 * SECOND));
    assert_eq!(links.asked, [1, 1, 2]);
}

#[test]
fn a_replica_recovers_though_each_witness_turns_slow_once_it_is_asked() {
    let mut links = Links::new(|_| 10 * SECOND, &[]);
    assert!(links.refill(&[1, 2], 80 * SECOND), "it asked {:?}", links.asked);
}

#[test]
fn a_page_that_is_no_longer_on_its_way_is_given_up() {
    let (mut rig, peers) = (Rig::recovering(ME, &[]), [1, 2].map(|it| (it, Rig::serving(it, &[]))));
    let (reports, mut links) =
        (peers.each_ref().map(|it| (it.0, it.1.report())), Links::new(|_| SECOND, &[1, 2]));
    for second in 0..60 {
        rig.replica.poll(second * SECOND, &reports, false, &rig.disk, &mut links);
    }
    assert_eq!(links.asked, [1]);

    links.coming.clear();
    rig.replica.poll(60 * SECOND, &reports, false, &rig.disk, &mut links);
    assert_eq!(links.asked, [1, 2]);
}

#[test]
fn a_slow_page_does_not_hide_that_witnesses_are_too_few() {
    let reports = [1, 2].map(|it| (it, Rig::serving(it, &[]).report()));
    let (mut rig, mut links) = (Rig::recovering(ME, &[]), Links::new(|_| SECOND, &[1, 2]));
    rig.replica.poll(0, &reports, false, &rig.disk, &mut links);
    rig.replica.poll(SECOND, &reports[..1], false, &rig.disk, &mut links);
    assert!(matches!(rig.report().standing, Standing::Recovering { lacks_witnesses: true, .. }));
}

#[test]
fn a_catch_up_leaves_a_slow_peer_for_a_quick_one() {
    let delays: [fn(NodeId) -> Micros; 2] = [
        |node| if node == 1 { 60 * SECOND } else { 0 },
        |node| if node == 2 { 60 * SECOND } else { 0 },
    ];
    for mut links in delays.map(|delay| Links::new(delay, &[])) {
        let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &[record(1)])));
        let is_done = links.run(&mut Rig::serving(ME, &[]), &mut peers, SECOND, has_the_value);
        assert!(is_done, "it asked {:?}", links.asked);
    }
}

#[test]
fn a_catch_up_ends_though_every_peer_is_slow_and_wastes_no_page_if_they_all_owe_one() {
    for owing in [&[][..], &[1, 2]] {
        let mut links = Links::new(|_| 10 * SECOND, owing);
        let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &[record(1)])));
        assert!(links.run(&mut Rig::serving(ME, &[]), &mut peers, 60 * SECOND, has_the_value));
        assert_eq!(links.asked.iter().all(|&it| it == links.asked[0]), !owing.is_empty());
    }
}

#[test]
fn a_catch_up_whose_links_keep_failing_does_not_leave_its_peers_afresh_each_time() {
    // Two of the slower pages fit between failures, but not after the 1.75 s that three departures waste.
    let delays: [fn(NodeId) -> Micros; 2] = [|_| 3 * SECOND / 2, |_| 19 * SECOND / 10];
    for delay in delays {
        let (mut rig, mut links) = (Rig::serving(ME, &[]), Links::new(delay, &[]));
        let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &[record(1)])));
        let is_done = (1..10).any(|failures| {
            links.coming.clear();
            links.run(&mut rig, &mut peers, failures * 5 * SECOND, has_the_value)
        });
        assert!(is_done, "it asked {:?}", links.asked);
    }
}

/// An empty replica that has been told to gather, and its sources, which hold these records.
fn gathering(held: [&[Record]; 2]) -> (Rig, [(NodeId, Rig); 2]) {
    told_to_gather(held, false)
}

fn told_to_gather(held: [&[Record]; 2], any_will_do: bool) -> (Rig, [(NodeId, Rig); 2]) {
    let mut rig = Rig::recovering(ME, &[]);
    let mut peers = [(1, held[0]), (2, held[1])].map(|(node, it)| (node, Rig::serving(node, it)));
    for member in peers.iter_mut().map(|it| &mut it.1).chain([&mut rig]) {
        member.obey(EPOCH + 1, Action::Fence { opened: 0, abandoned: Default::default() });
    }
    rig.obey(
        EPOCH + 1,
        Action::Gather {
            sources: vec![1, 2],
            base: None,
            resets: Vec::new(),
            erased: Default::default(),
            may_open: true,
            any_will_do,
        },
    );
    (rig, peers)
}

fn has_gathered(rig: &Rig) -> bool {
    matches!(rig.report().standing, Standing::Fenced { gathered: true, .. })
}

#[test]
fn a_gathering_copies_from_a_quick_source_and_only_compares_itself_with_a_slow_one() {
    let mut links = Links::new(|node| if node == 1 { 10 * SECOND } else { 0 }, &[]);
    let (mut rig, mut peers) = gathering([&[record(1)], &[record(1)]]);
    assert!(links.run(&mut rig, &mut peers, 12 * SECOND, has_gathered), "{:?}", links.asked);
    assert_eq!(links.asked, [1, 2, 2, 1]);
}

#[test]
fn a_gathering_misses_no_source_however_slow_they_all_are() {
    let (old, new) = (&[record(1)][..], &[record(2)][..]);
    for held in [[old, new], [new, old]] {
        let (mut links, (mut rig, mut peers)) = (Links::new(|_| 10 * SECOND, &[]), gathering(held));
        assert!(links.run(&mut rig, &mut peers, 90 * SECOND, has_gathered), "{:?}", links.asked);
        assert_eq!(rig.report().digest, Rig::serving(1, new).report().digest);
    }
}

fn many_records(counter: u64) -> Vec<Record> {
    let record = |key: u32| Record::new(&key.to_le_bytes(), tag(counter), Some(b"value"));
    (0..5_000).map(record).collect()
}

#[test]
fn a_gathering_puts_off_a_slow_source_though_none_of_its_pages_is_late() {
    let mut links = Links::new(|node| if node == 1 { 4 * TICK } else { 0 }, &[]);
    let (mut rig, mut peers) = gathering([&many_records(1), &many_records(1)]);
    assert!(links.run(&mut rig, &mut peers, 8 * SECOND, has_gathered), "{:?}", links.asked);
    links.asked.dedup();
    assert!(links.asked.starts_with(&[1, 2, 1]), "{:?}", links.asked);
}

#[test]
fn a_gathering_from_equals_waits_for_no_slow_one() {
    let delays: [fn(NodeId) -> Micros; 2] = [
        |node| if node == 1 { 60 * SECOND } else { 0 },
        |node| if node == 2 { 60 * SECOND } else { 0 },
    ];
    let held = many_records(1);
    for mut links in delays.map(|delay| Links::new(delay, &[])) {
        let (mut rig, mut peers) = told_to_gather([&held, &held], true);
        assert!(links.run(&mut rig, &mut peers, 10 * SECOND, has_gathered), "{:?}", links.asked);
        assert_eq!(rig.report().fingerprint, peers[0].1.report().fingerprint);
    }
}

#[test]
fn a_gathering_ends_though_each_source_takes_many_turns_to_list() {
    let (old, new) = (many_records(1), many_records(2));
    let (mut links, (mut rig, mut peers)) =
        (Links::new(|_| 4 * TICK, &[]), gathering([&old, &new]));
    assert!(links.run(&mut rig, &mut peers, 60 * SECOND, has_gathered), "{:?}", links.asked);
    assert_eq!(rig.report().digest, Rig::serving(1, &new).report().digest);
}

fn has_the_value(rig: &Rig) -> bool {
    rig.replica.reading(KEY).is_some_and(|it| it.settled.is_some())
}
