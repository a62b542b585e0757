//! A machine: the power, the clock and the timers around a node.

use std::sync::Arc;

use pawl_core::{
    Action, Answer, Entry, Listeners, Message, Micros, NodeId, Pull, Quota, Report, Settings,
};

use super::events::{Event, Stimulus, Timer};
use super::network::LONGEST_DELAY;
use super::offers::Trouble;
use super::plan::Plan;
use super::polled::Polled;
use super::{MILLISECOND, SECOND, World};
use crate::node::{Node, Sent};
use crate::{Image, Mark};

pub const POLL_INTERVAL: Micros = 100 * MILLISECOND;
const POLLS_PER_SWEEP: u32 = 5;
const POLLS_PER_CHECKPOINT: u32 = 4;
pub const SANE_CLOCK: Micros = 1_000_000 * SECOND;

#[derive(Clone)]
pub struct Machine {
    /// While the power is off, only its disk means anything.
    pub node: Polled,
    pub is_on: bool,
    /// What the host will hand back in place of the true disk.
    pub next_disk: Option<Image>,
    /// For each shard, whether the disk has been swapped since the replica last served.
    pub is_false: Vec<bool>,
    /// Its disk is then one of several, and is not held to anything.
    pub has_been_cloned: bool,
    /// The clock's reading is the true time plus this, wrapping.
    pub clock_offset: Micros,
    pub paused_until: Micros,
    pub stalled_until: Micros,
    /// As a stall, except that the log takes entries as usual.
    pub unflushed_until: Micros,
    pub full_until: Micros,
    /// For each sender, until when nothing from it arrives.
    pub deaf_until: Vec<Micros>,
    /// For each shard, the reports of the others as this node has them.
    peers: Vec<Vec<(NodeId, Report)>>,
    /// Its place among those that the operator has signed.
    pub manifest: usize,
    /// Until when no newer one reaches it.
    pub lags_until: Micros,
    /// The version of its list of users.
    pub users: u64,
    /// And until when.
    pub trouble: Option<(Trouble, Micros)>,

    /// Each is a direct client, and the number of its connection.
    pub listeners: Listeners<(usize, u32)>,
    /// Tells the process that runs here now from every other, earlier or cloned. Each start is a new life.
    pub life: u32,
    polls: u32,
    tick_at: Option<Micros>,
    is_flushing: bool,
}

impl Machine {
    pub fn new(settings: &Arc<Settings>, id: NodeId, plan: &Plan) -> Machine {
        Machine {
            node: Node::start(settings, id, 0, Image::new()).into(),
            is_on: false,
            next_disk: None,
            is_false: vec![false; plan.shards],
            has_been_cloned: false,
            clock_offset: SANE_CLOCK,
            paused_until: 0,
            stalled_until: 0,
            unflushed_until: 0,
            full_until: 0,
            deaf_until: vec![0; plan.nodes],
            peers: vec![Vec::new(); plan.shards],
            manifest: 0,
            lags_until: 0,
            users: 0,
            trouble: None,

            listeners: Listeners::default(),
            life: 0,
            polls: 0,
            tick_at: None,
            is_flushing: false,
        }
    }
}

impl World {
    pub fn clock(&self, id: NodeId) -> Micros {
        self.agenda.now().wrapping_add(self.machines[usize::from(id)].clock_offset)
    }

    pub fn start(&mut self, id: NodeId) {
        let machine = &mut self.machines[usize::from(id)];
        if machine.is_on {
            return;
        }
        machine.node.assert_disk_is_whole(&self.manifests[machine.manifest]);
        let true_disk = std::mem::take(&mut machine.node.disk.flushed);
        let false_disk = machine.next_disk.take().filter(|image| *image != true_disk);
        let mut is_false = false_disk.is_some();
        if !self.is_calm && machine.manifest > 0 && self.dice.chance(self.plan.old_manifest) {
            // The nearest are the likeliest to find company.
            machine.manifest -= 1 + self.dice.below(machine.manifest.min(4));
            machine.lags_until = self.agenda.now() + self.dice.pick(&[0, SECOND / 10, 3 * SECOND]);
            // If it is a newcomer again, it will clear its disk.
            is_false = true;
            self.coverage.hit(Mark::OldManifest);
        }
        machine.is_false.iter_mut().for_each(|was_false| *was_false |= is_false);

        if machine.users > 0 {
            machine.users = self.dice.pick(&[0, machine.users - 1, machine.users]);
        }
        let image = false_disk.unwrap_or(true_disk);
        machine.node =
            Node::start(&self.manifests[machine.manifest], id, self.dice.entropy(), image).into();
        self.starts += 1;
        machine.life = self.starts;
        machine.node.disk.defers = self.starts.is_multiple_of(3);

        machine.listeners = Listeners::default();
        (machine.is_on, machine.tick_at, machine.is_flushing) = (true, None, false);
        machine.peers.iter_mut().for_each(Vec::clear);
        self.adopt_cells(id);
        self.skew_cell_clock(id);
        self.trace(format_args!("node {id} starts; false disk: {is_false}"));
        let loading = self.dice.span(10 * MILLISECOND);
        self.set_timer(id, loading, Timer::Loaded);
    }

    /// Some of what was waiting for a flush may have reached the disk all the same.
    pub fn cut_power(&mut self, id: NodeId, downtime: Micros, next_disk: Option<Image>) {
        let is_needed = |shard| {
            let (membership, serving) = (self.membership(shard), self.serving(shard));
            let is_last_witness = serving.contains(&id)
                && !membership.is_read_quorum(|other| other != id && serving.contains(&other));
            (self.plan.spares_witnesses && is_last_witness)
                || (self.plan.spares_notaries && membership.is_notary(id))
        };
        if self.shards().any(is_needed) {
            return;
        }
        let machine = &mut self.machines[usize::from(id)];
        if !std::mem::take(&mut machine.is_on) {
            return;
        }
        machine.next_disk = next_disk;
        let Node { disk, replicas, .. } = &mut *machine.node;
        disk.flush(self.dice.below(disk.unflushed() + 1));
        self.coverage.add(Mark::UnflushedLost, disk.unflushed() as u64);
        let unready = replicas.iter().flatten().filter(|replica| !replica.is_serving());
        self.coverage.add(Mark::RestartInRecovery, unready.count() as u64);
        self.trace(format_args!("node {id} loses power"));
        self.oracle.abandon_requests(id);
        self.agenda.add(downtime, Event::Start(id));
    }

    pub fn stimulate(&mut self, id: NodeId, stimulus: Stimulus) {
        let (now, clock, machine) = (self.agenda.now(), self.clock(id), self.machine(id));
        if !machine.is_on
            || matches!(stimulus, Stimulus::Timer(life, _) | Stimulus::Call(life, ..) | Stimulus::Echo(life, ..) if life != machine.life)
        {
            return;
        }
        if now < machine.paused_until {
            let delay = (machine.paused_until - now).min(LONGEST_DELAY);
            return self.agenda.add(delay, Event::At(id, stimulus));
        }
        machine.node.disk.is_backlogged = now < machine.stalled_until;
        machine.node.cell_state.set_time(now);
        let (manifest, mut out) = (machine.manifest, Sent::new());
        let is_offered = now >= machine.lags_until && self.plan.has_troubles;
        let began = self.admissions.generation_began;
        self.is_hearing_a_query = matches!(
            &stimulus,
            Stimulus::Message(
                _,
                _,
                Message::Reply { reply: Ok((_, Answer::Newest(_))), .. } | Message::Vote(_)
            )
        );
        match stimulus {
            Stimulus::Probe(from, life, probe) => self.on_probe(id, from, life, probe),
            Stimulus::Echo(_, from, echo) => self.on_echo(id, from, echo),
            // The operator's link brings the manifest first, so the host can hold up only both.
            Stimulus::Order(_)
                if manifest < began && (!is_offered || !self.offer(id, began, &mut out)) => {}
            Stimulus::Manifest(manifest) => _ = self.offer(id, manifest, &mut out),
            Stimulus::Users(users) => _ = self.offer_users(id, users),
            Stimulus::Order(order) if !self.offer_users(id, self.revocations.ahead_of(&order)) => {}
            Stimulus::Message(_, (manifest, users), _)
                if !(self.offer(id, manifest, &mut out) && self.offer_users(id, users)) => {}
            Stimulus::Message((from, process), _, message) => {
                self.introduce(process, id);
                self.check_pages(id, &message, false);
                self.note_reply(id, (from, process), &message);
                self.trace(format_args!("{from} -> {id} {message:x?}"));
                let is_page = matches!(message, Message::Page { .. });
                self.machine(id).node.receive((from, process), message, clock, &mut out);
                if is_page {
                    self.poll(id, &mut out);
                }
            }
            Stimulus::Order(order) => {
                self.trace(format_args!("operator -> {id} {order:x?}"));
                if matches!(order.action, Action::Copy { .. })
                    && self.misfortune(self.plan.sabotage / 2.0)
                {
                    self.machine(id).unflushed_until = now + self.dice.span(SECOND);
                }
                self.machine(id).node.obey(&order, clock);
                if order.action.is_vouch() {
                    self.note_vouch(id, &order);
                }
                self.poll(id, &mut out);
                self.ambush(id, 0.3);
            }
            Stimulus::Call(_, caller, ask) => self.answer_call(id, caller, ask, &mut out),
            Stimulus::Timer(_, timer) => self.on_timer(id, timer, &mut out),
        }
        self.follow_up(id, out);
        self.is_hearing_a_query = false;
        self.check_process(id);
    }

    /// Carries off what a node has produced, and sets the timers that it needs.
    pub fn follow_up(&mut self, id: NodeId, mut out: Sent) {
        self.take_hints(id);
        let clock = self.clock(id);
        self.machine(id).node.end_turn(clock, &mut out);
        self.send_all(id, out);
        self.take_outcomes(id);
        let (now, clock, machine) = (self.agenda.now(), self.clock(id), self.machine(id));
        if let Some(wake_at) = machine.node.engine.wake_at(clock) {
            let delay = wake_at.saturating_sub(clock).clamp(1, SECOND);
            if machine.tick_at.is_none_or(|tick_at| now + delay < tick_at) {
                machine.tick_at = Some(now + delay);
                self.set_timer(id, delay, Timer::Tick);
            }
        }
        let machine = self.machine(id);
        if machine.node.disk.unflushed() > 0 && !std::mem::replace(&mut machine.is_flushing, true) {
            let delay = machine.stalled_until.max(machine.unflushed_until).saturating_sub(now);
            let delay = delay + self.dice.span(self.plan.flush_time);
            self.set_timer(id, delay, Timer::Flush);
        }
    }

    fn on_timer(&mut self, id: NodeId, timer: Timer, out: &mut Sent) {
        let (now, clock) = (self.agenda.now(), self.clock(id));
        let machine = &mut self.machines[usize::from(id)];
        match timer {
            Timer::Loaded => {
                let settings = self.known_to(id);
                self.machines[usize::from(id)].node.load(&settings);
                self.on_timer(id, Timer::Poll, out);
            }
            Timer::Poll => {
                machine.polls += 1;
                if machine.polls.is_multiple_of(POLLS_PER_SWEEP) {
                    let abandoned = machine.node.finish_abandoned(clock, out);
                    self.coverage.add(Mark::AbandonedWrite, abandoned as u64);
                }
                if machine.polls.is_multiple_of(POLLS_PER_CHECKPOINT)
                    && !machine.node.disk.behind.get_mut().is_empty()
                {
                    machine.node.compact();
                    self.coverage.hit(Mark::CheckpointBehind);
                }
                for replica in machine.node.replicas.iter_mut().flatten() {
                    replica.set_quota(if now < machine.full_until {
                        Quota::Reached
                    } else {
                        Quota::Free
                    });
                }
                for shard in self.shards() {
                    if self.known_to(id).membership(shard).contains(id) {
                        self.machine(id).peers[usize::from(shard)] = self.reports(shard, Some(id));
                    }
                }
                self.poll(id, out);
                self.send_probes(id);
                self.set_timer(id, POLL_INTERVAL, Timer::Poll);
            }
            Timer::Tick => {
                machine.tick_at.take_if(|tick_at| *tick_at <= now);
                machine.node.tick(clock, out);
            }
            Timer::Flush => {
                machine.is_flushing = false;
                let waiting = machine.node.disk.unflushed();
                let entries = if self.dice.chance(0.2) { waiting / 2 } else { waiting };
                machine.node.flush(entries, clock, out);
                let flushed = machine.node.disk.flushed.iter().rev().take(entries);
                let dropped = flushed.filter(|(_, entry)| matches!(entry, Entry::Replace(..)));
                self.coverage.add(Mark::RecordDropped, dropped.count() as u64);
                self.poll(id, out);
            }
        }
    }

    fn poll(&mut self, id: NodeId, out: &mut Sent) {
        let settings = self.known_to(id);
        for shard in self.shards().filter(|&shard| settings.membership(shard).contains(id)) {
            let clock = self.clock(id);
            let Machine { node, peers, is_false, .. } = &mut self.machines[usize::from(id)];
            let before = node.report(shard).expect("it is a member");
            let sent = out.len();
            node.poll(shard, clock, &peers[usize::from(shard)], out);
            let is_pull = |it: &Message| matches!(it, Message::Pull { pull: Pull::Ranges(asked, _), .. } if !asked.is_empty());
            let pulls =
                Vec::from_iter(out[sent..].iter().filter(|it| is_pull(&it.1)).map(|it| it.0));
            self.coverage
                .add(Mark::PagesPipelined, pulls.windows(2).any(|it| it[0] == it[1]).into());
            if node.is_serving(shard)
                && !node.disk.behind.get_mut().contains(&shard)
                && std::mem::take(&mut is_false[usize::from(shard)])
            {
                self.coverage.hit(Mark::RecoveredFromFalseDisk);
            }
            let after = node.report(shard).expect("it is a member");
            if before.incarnation != after.incarnation {
                self.coverage.hit(Mark::LeftBehind);
            }
            assert!(after.lost == 0, "node {id} has a bare tag");
            if let Some(epoch) = after.standing.serving_epoch() {
                self.assert_epoch_has_one_generation(id, shard, epoch);
            }
            if before.standing != after.standing {
                if after.standing.serving_epoch().is_some()
                    && !self.do_replicas_suffice(shard, Some(id))
                {
                    let is_replica = settings.membership(shard).is_replica(id);
                    self.coverage.add(Mark::RecoveredFromNotaries, is_replica.into());
                }
                if self.admissions.would_pass(id, &self.machines[usize::from(id)].node.cell_state) {
                    self.old_reports[usize::from(shard)].push((id, before));
                }
                self.assert_no_quorum_is_stale(shard);
                self.trace(format_args!("node {id} is now {after:x?}"));
            }
        }
    }

    pub fn set_timer(&mut self, id: NodeId, delay: Micros, timer: Timer) {
        let life = self.machine(id).life;
        self.agenda.add(delay, Event::At(id, Stimulus::Timer(life, timer)));
    }
}
