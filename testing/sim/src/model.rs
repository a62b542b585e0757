//! Every order of the steps of one write, some restarts and some reads, over the real protocol.
//!
//! A step delivers one request and its reply. A message that is never delivered is a lost one.
//! A member restarts from its own disk or an empty one, and recovers one page at a time from any
//! read quorum of the others.

use std::fmt;
use std::hash::{BuildHasher, RandomState};

use pawl_core::{Failure, Membership, NOTARIES, NodeId, Outcome, QuorumRule, Record};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::script::{EMPTY, Job, Round, Script};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Case {
    #[arg(long, default_value_t = 3)]
    pub replicas: NodeId,
    #[arg(long, default_value_t = 2)]
    pub write_quorum: usize,
    /// Give the shard three notaries
    #[arg(long)]
    pub notaries: bool,
    /// Use quorums by rack, with this many replicas in one rack and each other in its own
    #[arg(long, requires = "notaries", conflicts_with = "write_quorum")]
    pub in_one_rack: Option<NodeId>,
    #[arg(long, default_value_t = 1)]
    pub restarts: u8,
    /// Each begins after the one before has ended
    #[arg(long, default_value_t = 1)]
    pub reads: u8,
    /// Let other steps fall between those of a read, which makes far more states
    #[arg(long)]
    pub overlap: bool,
    /// Make each read one step, in which any read quorum answers first and the rest follow. With
    /// notaries there are too many states otherwise
    #[arg(long, conflicts_with = "overlap")]
    pub whole_reads: bool,
    /// Coordinate the write on a node that has a replica, which then decides its confirm round
    #[arg(long)]
    pub decider: bool,
    /// Let the write's coordinator give up at any step, and retract its attempt
    #[arg(long)]
    pub gives_up: bool,
    /// Use far less memory, though a run that breaks a property may then not be the shortest
    #[arg(long)]
    pub depth_first: bool,
}

pub struct Explored {
    pub states: usize,
    pub depth: usize,
}

#[derive(Clone, Hash)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "equality is defined by the hash")]
pub struct State {
    script: Script,
    write: Job,
    /// The read under way, and whether it is bound to return the new value.
    read: Option<(Job, bool)>,
    /// For each member that has restarted, a bit for each peer that it is told serves.
    witnesses: Vec<u16>,
    restarts: u8,
    reads: u8,
    has_read_new: bool,
    has_read_stale: bool,
    has_emptied_a_disk: bool,
    has_lost_the_register: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Deliver { index: usize, round: Round, from: NodeId, to: NodeId },
    Restart { node: NodeId, keeps_disk: bool, witnesses: u16 },
    BeginRead,
    WholeRead { first: u16 },
    GiveUp,
}

impl Case {
    /// # Panics
    /// With a run that breaks a property, or if a hard state is never reached.
    pub fn check(self, threads: usize) -> Explored {
        // A broken protocol may have endless states, so the search ends at its first fault.
        let search = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        if self.depth_first { judge(search.spawn_dfs()) } else { judge(search.spawn_bfs()) }
    }

    fn nodes(self) -> impl Iterator<Item = NodeId> {
        0..self.replicas + if self.notaries { NOTARIES as NodeId } else { 0 }
    }

    /// The sets of members, with a bit for each, that pass `test` and have no member to spare.
    fn least_sets(self, test: impl Fn(u16) -> bool) -> Vec<u16> {
        let is_needed = |set: u16, node| !has(set, node) || !test(set ^ 1 << node);
        let is_least = |&set: &u16| test(set) && self.nodes().all(|node| is_needed(set, node));
        (0..1 << self.nodes().count()).filter(is_least).collect()
    }

    fn membership(self) -> Membership {
        let nodes = Vec::from_iter(self.nodes());
        let (replicas, notaries) = nodes.split_at(self.replicas.into());
        let counted = QuorumRule::Counted { write: self.write_quorum };
        let rule = self.in_one_rack.map_or(counted, |_| QuorumRule::ByRack);
        let rack_of = |node: NodeId| (node + 1).max(self.in_one_rack.unwrap_or(0));
        Membership::new(replicas, notaries, rule, rack_of).unwrap_or_else(|why| panic!("{why}"))
    }
}

impl Model for Case {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut script = Script::initialised(self.membership());
        script.home = self.decider.then_some(0);
        let write = script.begin_write(0, "new", &self.nodes().collect::<Vec<_>>());
        vec![State {
            script,
            write,
            read: None,
            witnesses: vec![0; self.nodes().count()],
            restarts: 0,
            reads: 0,
            has_read_new: false,
            has_read_stale: false,
            has_emptied_a_disk: false,
            has_lost_the_register: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // Nothing after the last read could be seen.
        if state.reads == self.reads && state.read.is_none() {
            return;
        }
        let alone = state.read.filter(|_| !self.overlap).map(|(job, _)| job.0);
        for (index, it) in state.script.in_flight.iter().enumerate() {
            if alone.is_none_or(|reader| it.from == reader) {
                steps.push(Step::Deliver { index, round: it.round(), from: it.from, to: it.to });
            }
        }
        if alone.is_some() {
            return;
        }
        let membership = state.script.membership();
        if self.whole_reads {
            let sets = self.least_sets(|set| membership.can_read(|node| has(set, node)));
            steps.extend(sets.into_iter().map(|first| Step::WholeRead { first }));
        } else if state.read.is_none() {
            steps.push(Step::BeginRead);
        }
        if self.gives_up && state.script.outcome(state.write).is_none() {
            steps.push(Step::GiveUp);
        }
        if state.restarts == self.restarts {
            return;
        }
        let quorums = self.least_sets(|set| membership.is_read_quorum(|node| has(set, node)));
        for node in self.nodes() {
            for &witnesses in quorums.iter().filter(|&&set| !has(set, node)) {
                let restart = |keeps_disk| Step::Restart { node, keeps_disk, witnesses };
                steps.push(restart(true));
                steps.extend(membership.is_replica(node).then(|| restart(false)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Deliver { index, round: Round::Pull, from, to } => {
                let is_refused = !state.script.is_serving(to);
                let before = state.script.in_flight.len();
                state.script.exchange(index);
                state.poll(from);
                // Asking for ever would make endless states, and none that waiting does not.
                if is_refused {
                    state.script.in_flight.truncate(before - 1);
                }
            }
            Step::Deliver { index, .. } => state.script.exchange(index),
            Step::Restart { node, keeps_disk, witnesses } => {
                let disk = if keeps_disk { state.script.disk(node) } else { EMPTY };
                state.script.restart(node, disk);
                state.restarts += 1;
                state.has_emptied_a_disk |= !keeps_disk;
                state.witnesses[usize::from(node)] = witnesses;
                state.poll(node);
            }
            Step::BeginRead => _ = state.begin_read(),
            Step::WholeRead { first } => state.whole_read(first),
            Step::GiveUp => state.script.give_up(state.write),
        }
        state.judge_read();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Case>> {
        vec![
            Property::always("no read is stale", |_, state: &State| !state.has_read_stale),
            Property::always("honest disks lose no register", |_, state: &State| {
                state.has_emptied_a_disk || !state.has_lost_the_register
            }),
            Property::sometimes("a read returns the old value", |_, state: &State| {
                state.reads > 0 && state.read.is_none() && !state.has_read_new
            }),
            Property::sometimes("a read finishes the write", |_, state: &State| {
                state.has_read_new && !state.script.is_acknowledged(state.write)
            }),
            Property::sometimes("the write outlives every restart", |case, state: &State| {
                state.script.is_acknowledged(state.write)
                    && state.has_read_new
                    && state.restarts == case.restarts
                    && case.nodes().all(|node| state.script.is_serving(node))
            }),
        ]
    }
}

impl State {
    fn begin_read(&mut self) -> Job {
        let job = self.script.begin_read();
        self.read = Some((job, self.has_read_new || self.script.is_acknowledged(self.write)));
        self.reads += 1;
        job
    }

    /// The other members hear of the read only if it has a write to finish, or `first` leave it
    /// without an answer. If `first` answer it, its settles are lost, which is harder on the next.
    fn whole_read(&mut self, first: u16) {
        let job = self.begin_read();
        self.script.exchange_all(|it| {
            let is_held_back = it.round() == Round::Read && !has(first, it.to);
            it.from == job.0 && it.round() != Round::Settle && !is_held_back
        });
        if self.script.outcome(job).is_none() {
            let members = self.script.membership().members().to_vec();
            self.script.finish(job, &members);
        }
        self.script.in_flight.retain(|it| it.from != job.0);
    }

    fn judge_read(&mut self) {
        let Some((job, is_bound)) = self.read else { return };
        let Some(outcome) = self.script.outcome(job) else { return };
        self.has_lost_the_register |= *outcome == Outcome::Failed(Failure::Lost);
        if let Outcome::Read(record) = outcome {
            let value = record.as_ref().and_then(Record::value);
            self.has_read_new |= value == Some(b"new");
            self.has_read_stale |= value != Some(b"new") && (is_bound || value != Some(b"old"));
        }
        self.script.in_flight.retain(|it| it.from != job.0 || it.round() != Round::Read);
        self.read = None;
    }

    fn poll(&mut self, node: NodeId) {
        let set = self.witnesses[usize::from(node)];
        let peers: Vec<NodeId> = (0..16).filter(|&peer| has(set, peer)).collect();
        let hints = self.script.claim_serving(&peers);
        self.script.poll(node, &hints);
    }
}

fn judge(checker: impl Checker<Case>) -> Explored {
    let checker = checker.join();
    checker.assert_properties();
    Explored { states: checker.unique_state_count(), depth: checker.max_depth() }
}

fn has(set: u16, node: NodeId) -> bool {
    set & 1 << node != 0
}

/// The checker itself tells states apart by their hashes.
impl PartialEq for State {
    fn eq(&self, other: &State) -> bool {
        let hasher = RandomState::new();
        hasher.hash_one(self) == hasher.hash_one(other)
    }
}

/// A counterexample is read from its steps, so a state need only say how far the run has come.
impl fmt::Debug for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} restarts, {} reads", self.restarts, self.reads)
    }
}
