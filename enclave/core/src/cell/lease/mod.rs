//! One life of a node at a time.
//!
//! The shards' protocol assumes that a restart ends the life before it. A lease makes that true when the
//! host leaves the earlier life running. A new life has a majority of the cluster's voters put it on their rolls.
//! An answer leaves only when a majority has said, since it was made, that they know no later life of its
//! node. Majorities meet, so no answer leaves that an earlier life has made since.
//!
//! Clocks only decide when a process that hears no majority gives up, and refuses at once.
//! `docs/protocol.md` has the argument.

mod checks;
mod gate;
mod gossip;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::checks::{Check, Released, Unchecked};
pub use self::gate::{Gate, Term};
pub use self::gossip::{LeaseEcho, LeaseProbe};
use self::gossip::{Version, VersionedRoll, Vote};
use crate::{
    Advice, Cells, Condition, Epoch, INTERVAL, Incarnation, Life, Micros, NodeId, OwnProcess, Roll,
    Snapshot,
};

/// How long a vote counts, from when it was asked for.
pub const LEASE: Micros = 2_000_000;
/// From a life's admission until it opens. By then every process with a lease has heard of it, and so will not
/// turn it away, if each clock's rate is within 5%.
pub const LEASE_WAIT: Micros = LEASE + LEASE / 8;
/// The age at which a lease is renewed.
const RENEWAL: Micros = LEASE / 4;
/// A life that has asked for no vote in this time is taken to be gone, and may be replaced.
const SILENCE: Micros = 2 * RENEWAL;
/// Between two checks, for each node of the cluster. So a voter's work does not grow with the cluster.
const CHECK_GAP: Micros = 100;
/// Added to that while a crowd keeps some voter fully busy. Its clients share no packets, and the checks would take
/// up to 10,000 a second at each node, out of those that the answers need.
const BUSY_CHECK_GAP: Micros = 1_000;

/// The low half of a process's incarnation, which is also the tie-break of its life.
pub type ProcessId = u64;

/// One process's lease, and its vote on the leases of others. Its clock must never go back, and must go
/// on while the machine is suspended.
#[derive(Clone, Hash)]
pub struct Lease {
    me: NodeId,
    own: Life,
    /// The Unix time, which only helps to rank this life above earlier ones that no voter tells it of.
    started_at: Micros,
    stage: Stage,
    term: Term,
    cells: Cells,
    /// A generation that this process knew of before it heard of a restore. Its peers may not have heard yet.
    left_behind: Option<Epoch>,
    roll: VersionedRoll,
    voters: BTreeMap<NodeId, Contact>,
    /// The process of each node that last asked for this one's vote, and when.
    askers: BTreeMap<NodeId, (ProcessId, Micros)>,
    /// The process that last answered a call to each node's address, and when.
    reached: BTreeMap<NodeId, (ProcessId, Micros)>,
    /// When it began the renewal that is under way.
    renewing_since: Option<Micros>,
    /// The latest check that an answer waits for.
    wanted: Check,
    /// When it last began a check for an answer, and how long it then waits before it tries other voters.
    checked_at: (Micros, Micros),
    /// How long the last majority took to answer.
    round_trip: Micros,
    /// Under a crowd, how busy this node or any voter is at most, as a percentage.
    busiest: u8,
    /// With the version of its roll.
    snapshot: Option<(Version, Arc<Snapshot>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// Nobody has been told of this life, so it can still take a higher number.
    Asking,
    Announced,
    Admitted,
    Ended,
}

#[derive(Clone, Copy, Default, Hash)]
struct Contact {
    asked_at: Option<Micros>,
    vote: Option<Vote>,
    /// Under a crowd, as a percentage.
    busy: u8,
    /// How much of that voter's roll this process has, and the reverse.
    merged: Version,
    delivered: Version,
}

/// What a process says of its lease.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaseReport {
    pub state: LeaseState,
    pub life: Life,
    pub(super) cells: u64,
    /// Only while the voters change, and only to the operator.
    pub(super) roll: Option<Roll>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LeaseState {
    /// No majority has admitted it.
    Unadmitted,
    /// It does not ask to be, since voters hear another process of its node.
    Duplicate,
    /// It waits for the lease of the life before it to end.
    Waiting,
    Held,
    /// It was admitted, and no majority has renewed its lease.
    Lapsed,
}

impl LeaseState {
    pub const ALL: [LeaseState; 5] =
        [Self::Unadmitted, Self::Duplicate, Self::Waiting, Self::Held, Self::Lapsed];

    pub fn is_admitted(self) -> bool {
        !matches!(self, LeaseState::Unadmitted | LeaseState::Duplicate)
    }

    /// Whether it serves, or will within moments.
    pub fn is_granted(self) -> bool {
        matches!(self, LeaseState::Waiting | LeaseState::Held)
    }

    pub fn name(self) -> &'static str {
        match self {
            LeaseState::Unadmitted => "unadmitted",
            LeaseState::Duplicate => "duplicate",
            LeaseState::Waiting => "waiting",
            LeaseState::Held => "held",
            LeaseState::Lapsed => "lapsed",
        }
    }
}

impl LeaseReport {
    pub fn process(&self) -> ProcessId {
        self.life.process()
    }

    /// For one whose check has not passed.
    pub fn lapsed(self) -> LeaseReport {
        let state = if self.state.is_granted() { LeaseState::Lapsed } else { self.state };
        LeaseReport { state, ..self }
    }

    pub fn without_roll(self) -> LeaseReport {
        LeaseReport { roll: None, ..self }
    }
}

impl OwnProcess for Lease {
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        let now = (self.roll.version(), self.own, self.stage == Stage::Admitted);
        self.snapshot.take_if(|(version, it)| (*version, it.own, it.is_admitted) != now);
        let new = || Snapshot::new(now.1, now.2, Arc::new(self.cells.clone()), self.roll.whole());
        Some(&self.snapshot.get_or_insert_with(|| (now.0, Arc::new(new()))).1)
    }

    fn merge(&mut self, vector: &Roll) {
        Lease::merge(self, vector.entries());
    }
}

impl Lease {
    pub fn new(me: NodeId, process: Incarnation, cells: &Cells, unix_time: Micros) -> Lease {
        let mut lease = Lease {
            me,
            own: Life::after(None, 0, 0, process),
            started_at: unix_time,
            stage: Stage::Asking,
            term: Term::NOT_BEGUN,
            left_behind: None,
            cells: Cells::default(),
            roll: VersionedRoll::default(),
            voters: BTreeMap::new(),
            askers: BTreeMap::new(),
            reached: BTreeMap::new(),
            renewing_since: None,
            wanted: 0,
            checked_at: (0, 0),
            round_trip: 0,
            busiest: 0,
            snapshot: None,
        };
        lease.adopt(cells);
        lease
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// Whether it has been admitted, and so may have served.
    pub fn has_begun(&self) -> bool {
        matches!(self.stage, Stage::Admitted | Stage::Ended)
    }

    /// It has been replaced, and will never act again. The process must start afresh.
    pub fn has_ended(&self) -> bool {
        self.stage == Stage::Ended
    }

    pub fn end(&mut self) {
        (self.stage, self.term) = (Stage::Ended, Term::OVER);
    }

    /// The latest process of a node that this one has heard of, or 0.
    pub fn latest(&self, node: NodeId) -> ProcessId {
        self.roll.of(node).map_or(0, Life::process)
    }

    /// Those that have changed since the last call with this `version`, which begins at 0.
    pub fn latest_since(
        &self,
        version: &mut u32,
    ) -> impl Iterator<Item = (NodeId, ProcessId)> + use<> {
        let news = self.roll.since(std::mem::replace(version, self.roll.version()));
        news.lives.into_iter().map(|(node, life)| (node, life.process()))
    }

    pub fn report(&self, now: Micros) -> LeaseReport {
        let gate = self.term.gate(now);
        let mut votes = self.voters.values().filter_map(|contact| contact.vote);
        let state = match self.stage {
            Stage::Asking if votes.any(|it| it.hears_another && now < it.sent_at + LEASE) => {
                LeaseState::Duplicate
            }
            Stage::Asking | Stage::Announced => LeaseState::Unadmitted,
            _ if !gate.is_leased => LeaseState::Lapsed,
            _ if !gate.has_opened => LeaseState::Waiting,
            _ => LeaseState::Held,
        };
        let roll = self.cells.is_changing().then(|| self.roll.whole());
        LeaseReport { state, life: self.own, cells: self.cells.number, roll }
    }

    /// Whether it can [adopt](Self::adopt) this one. A restore may have gone back to an earlier generation.
    pub fn can_follow(&self, cells: &Cells) -> bool {
        cells.generation >= self.cells.generation
    }

    /// For a new one, in the place of one that has not begun and could not follow.
    pub fn replacing(self, before: Option<&Lease>) -> Lease {
        Lease { left_behind: before.map(|it| it.cells.generation), ..self }
    }

    /// Takes up the cells of a newer manifest.
    pub fn adopt(&mut self, cells: &Cells) {
        if *cells == self.cells {
            return;
        }
        (self.cells, self.snapshot) = (cells.clone(), None);
        self.left_behind.take_if(|it| *it <= cells.generation);
        let contact = |node| (node, self.voters.get(&node).copied().unwrap_or_default());
        let voters = cells.cell_of(self.me).into_iter().flat_map(|it| cells.voters_of(it));
        self.voters = voters.filter(|&node| node != self.me).map(contact).collect();
        self.ask_everyone();
        self.enter(cells.generation);
        // It must outrank the lives that only those voters know which this cells did without.
        if !self.has_begun() {
            self.give_way(self.own.epoch);
        }
        self.merge(cells.vector.entries());
        if let Some(life) = cells.admitted.of(self.me)
            && life.process() == self.own.process()
            && !self.has_begun()
            && self.is_latest(self.me, life)
        {
            (self.own, self.stage) = (life, Stage::Admitted);
            self.roll.enrol(self.me, life);
        }
    }

    /// Decides only how often it checks, and whom it asks first.
    pub fn on_advice(&mut self, advice: &Advice) {
        let busy = |node| if advice.has_a_crowd() { advice.of(node).busy_percent() } else { 0 };
        self.voters.iter_mut().for_each(|(&node, contact)| contact.busy = busy(node));
        self.busiest = self.voters.values().map(|it| it.busy).fold(busy(self.me), u8::max);
    }

    /// An answer waits for this check.
    pub fn want(&mut self, check: Check) {
        self.wanted = self.wanted.max(check);
    }

    /// When the next check for an answer is due.
    pub fn wake_at(&self, now: Micros) -> Option<Micros> {
        let (began_at, patience) = self.checked_at;
        let wait = if self.wanted > self.term.begun { self.gap() } else { patience };
        (!self.term.gate(now).ends_wait_for(self.wanted)).then_some(began_at + wait)
    }

    /// Gives the probes that are due. Call it after each echo, manifest or [`Lease::want`], at [`Lease::wake_at`],
    /// and once in each [`INTERVAL`]. The new term must be published before they leave.
    pub fn poll(&mut self, now: Micros) -> Vec<(NodeId, LeaseProbe)> {
        if self.has_ended() {
            return Vec::new();
        }
        let Some(chosen) = self.voters_for_check(now).or_else(|| self.voters_for_renewal(now))
        else {
            return Vec::new();
        };
        if self.stage == Stage::Admitted && self.has_majority(|_| false) {
            self.renew(now);
        }
        chosen.into_iter().map(|node| (node, self.probe(node, now))).collect()
    }

    /// Begins a check if one is due.
    fn voters_for_check(&mut self, now: Micros) -> Option<Vec<NodeId>> {
        let ((began_at, patience), is_new) = (self.checked_at, self.wanted > self.term.begun);
        // The gap would never end by a clock that stands still.
        self.wake_at(now).filter(|&at| now >= at || (is_new && now == began_at))?;
        self.checked_at = (now, 2 * if is_new { self.gap() } else { patience.min(INTERVAL) });
        self.term.begun += 1;
        let mut chosen = self.next_majority(|node| self.lag(node));
        // One that was slow or away may be back.
        let is_forgotten = |node: &NodeId| !chosen.contains(node) && self.is_due(*node, now);
        chosen.extend(Vec::from_iter(self.voters.keys().copied().filter(is_forgotten)));
        Some(chosen)
    }

    /// More than two checks in a round trip would save an answer little, and add to whatever slows the voters.
    fn gap(&self) -> Micros {
        let nodes = self.roll.count().max(1) as Micros;
        let when_busy = BUSY_CHECK_GAP * Micros::from(self.busiest) / Micros::from(Condition::FULL);
        let longer = ((CHECK_GAP + when_busy) * nodes).max(self.round_trip / 2);
        (CHECK_GAP * nodes).max(longer.min(INTERVAL / 2))
    }

    /// How many checks have begun since the last on which it voted, if it owes a vote.
    fn lag(&self, node: NodeId) -> Check {
        let Contact { asked_at, vote, .. } = self.voters[&node];
        match vote.filter(|&it| self.is_for_me(it) && self.counts(node, it)) {
            Some(vote) if Some(vote.sent_at) == asked_at => 0,
            Some(vote) => self.term.begun - vote.check,
            None => Check::MAX,
        }
    }

    fn voters_for_renewal(&mut self, now: Micros) -> Option<Vec<NodeId>> {
        if now + LEASE < self.term.ends_at + RENEWAL {
            return None;
        }
        let mut chosen = match self.renewing_since {
            None if self.term.gate(now + RENEWAL).is_leased => self.next_majority(|_| 0),
            Some(since) if now < since + INTERVAL => Vec::new(),
            _ => self.voters.keys().copied().collect(),
        };
        chosen.retain(|&node| self.is_due(node, now));
        self.renewing_since.get_or_insert(now);
        Some(chosen)
    }

    /// Gives what to send back.
    pub fn on_probe(&mut self, from: NodeId, probe: LeaseProbe, now: Micros) -> Option<LeaseEcho> {
        let LeaseProbe { life: asker, is_announced, sent_at, check, voter, have, news } = probe;
        self.merge(news.lives.into_iter().chain(is_announced.then_some((from, asker))));
        if self.has_ended() {
            return None;
        }
        if is_announced && self.is_latest(from, asker) {
            self.askers.insert(from, (asker.process(), now));
        }
        // A process that nobody can call is of no use, so the one at the node's address comes first.
        let reached = self.reached.get(&from).filter(|it| now < it.1 + 2 * LEASE);
        let heard = reached.or(self.askers.get(&from).filter(|it| now < it.1 + SILENCE));
        let vote = Vote {
            asker,
            is_announced,
            sent_at,
            check,
            voter: self.own,
            is_admitted: self.stage == Stage::Admitted,
            cells: self.cells.number,
            hears_another: heard.is_some_and(|it| it.0 != asker.process()),
        };
        let (theirs, ours) =
            if voter == Some(self.own.process()) { (news.version, have) } else { (0, 0) };
        Some(LeaseEcho { vote, have: theirs, news: self.roll.since(ours) })
    }

    pub fn on_echo(&mut self, from: NodeId, echo: LeaseEcho, now: Micros) {
        let LeaseEcho { vote, have, news } = echo;
        self.merge(news.lives);
        let is_wanted = |it: &&mut Contact| {
            vote.asker.process() == self.own.process()
                && it
                    .vote
                    .is_none_or(|last| (last.check, last.sent_at) <= (vote.check, vote.sent_at))
        };
        let Some(contact) = self.voters.get_mut(&from).filter(is_wanted) else { return };
        (contact.vote, contact.merged, contact.delivered) = (Some(vote), news.version, have);

        // To announce itself any sooner could only end a life that serves, or begin a duel with it.
        let is_free = |vote: Vote| !vote.hears_another && now < vote.sent_at + LEASE;
        if self.stage == Stage::Asking && self.has_admission(is_free) {
            self.stage = Stage::Announced;
            self.roll.enrol(self.me, self.own);
            self.ask_everyone();
        }
        if self.stage == Stage::Announced && self.has_admission(|vote| self.is_for_me(vote)) {
            self.stage = Stage::Admitted;
        }
        if self.stage == Stage::Admitted {
            self.renew(now);
        }
    }

    /// The connection of a process has closed, so its successor need not wait for it to fall silent.
    pub fn on_hang_up(&mut self, node: NodeId, process: ProcessId) {
        for heard in [&mut self.askers, &mut self.reached] {
            if heard.get(&node).is_some_and(|it| it.0 == process) {
                heard.remove(&node);
            }
        }
    }

    /// This process has answered a call to its node's address.
    pub fn on_reached(&mut self, node: NodeId, process: ProcessId, now: Micros) {
        self.reached.insert(node, (process, now));
    }

    /// The lease runs from when the probes left, since the host may have held the echoes back.
    fn renew(&mut self, now: Micros) {
        let probe = |vote: Vote| (vote.check, vote.sent_at);
        let probes = self.voters.values().filter_map(|contact| contact.vote.map(probe));
        let is_granted = |&(check, since): &(Check, Micros)| {
            (check > self.term.passed || since + LEASE > self.term.ends_at)
                && self.has_majority(|vote| probe(vote) >= (check, since) && self.is_for_me(vote))
        };
        let latest = probes.chain([(self.term.begun, now)]);
        let Some((passed, since)) = BTreeSet::from_iter(latest).into_iter().rfind(is_granted)
        else {
            return;
        };
        self.round_trip = now.saturating_sub(since);
        // The first life of a generation has none before it.
        let wait = if self.own.is_vouched() { 0 } else { LEASE_WAIT };
        let opens_at = self.term.opens_at.min(now + wait);
        self.term = Term { opens_at, ends_at: since + LEASE, passed, ..self.term };
        self.renewing_since = None;
    }

    /// A life that is not admitted may have forgotten what its node voted for, so it has no vote. That
    /// goes for this one too. A voter with a newer cells may no longer be one that matters.
    fn has_majority(&self, agrees: impl Fn(Vote) -> bool) -> bool {
        self.is_check(|node| self.has_vote(node, &agrees))
    }

    fn has_admission(&self, agrees: impl Fn(Vote) -> bool) -> bool {
        let has = |node| self.has_vote(node, &agrees);
        self.cells.cell_of(self.me).is_some_and(|cell| self.cells.is_admission(cell, has))
    }

    fn is_check(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.cells.cell_of(self.me).is_some_and(|cell| self.cells.is_check(cell, has))
    }

    fn has_vote(&self, node: NodeId, agrees: impl Fn(Vote) -> bool) -> bool {
        match self.voters.get(&node) {
            Some(contact) => {
                contact.vote.is_some_and(|vote| agrees(vote) && self.counts(node, vote))
            }
            None => self.stage == Stage::Admitted,
        }
    }

    fn counts(&self, node: NodeId, vote: Vote) -> bool {
        vote.is_admitted && self.is_latest(node, vote.voter) && vote.cells <= self.cells.number
    }

    fn is_for_me(&self, vote: Vote) -> bool {
        vote.is_announced && vote.asker == self.own
    }

    fn is_latest(&self, node: NodeId, life: Life) -> bool {
        life.epoch == self.own.epoch && Some(life) >= self.roll.of(node)
    }

    fn merge(&mut self, lives: impl IntoIterator<Item = (NodeId, Life)>) {
        let left_behind = self.left_behind;
        for (node, life) in lives.into_iter().filter(|it| Some(it.1.epoch) != left_behind) {
            self.roll.enrol(node, life);
            self.enter(life.epoch);
        }
        if self.roll.of(self.me) > Some(self.own) {
            self.give_way(self.own.epoch);
        }
    }

    fn enter(&mut self, generation: Epoch) {
        if generation > self.own.epoch {
            self.give_way(generation);
        }
    }

    /// A life that was never admitted has done nothing, so its process can go on as a later one.
    fn give_way(&mut self, generation: Epoch) {
        if self.has_begun() {
            self.end();
        } else {
            let least = self.cells.number_at(self.started_at);
            self.own = self.own.above(self.roll.of(self.me), generation, least);
            self.stage = Stage::Asking;
        }
    }

    fn ask_everyone(&mut self) {
        self.voters.values_mut().for_each(|contact| contact.asked_at = None);
        self.renewing_since = None;
    }

    /// The voters take turns, which halves their work. The rest are asked only if these are late.
    fn next_majority(&self, lag: impl Fn(NodeId) -> Check) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.voters.keys().copied());
        nodes.sort_by_cached_key(|node| {
            let Contact { busy, asked_at, .. } = self.voters[node];
            (lag(*node), busy, asked_at, node.wrapping_sub(self.me))
        });
        let is_enough = |&count: &usize| {
            self.is_check(|node| node == self.me || nodes[..count].contains(&node))
        };
        nodes.truncate((1..nodes.len()).find(is_enough).unwrap_or(nodes.len()));
        nodes
    }

    /// A voter whose answer was no vote may be about to be admitted, so it is soon asked again.
    fn is_due(&self, node: NodeId, now: Micros) -> bool {
        let Contact { asked_at: Some(asked_at), vote, .. } = self.voters[&node] else {
            return true;
        };
        let has_abstained = vote.is_some_and(|it| it.sent_at == asked_at && !self.counts(node, it));
        now >= asked_at + if has_abstained && self.has_begun() { INTERVAL } else { RENEWAL }
    }

    fn probe(&mut self, node: NodeId, now: Micros) -> LeaseProbe {
        let contact = self.voters.get_mut(&node).expect("only voters are probed");
        contact.asked_at = Some(now);
        LeaseProbe {
            life: self.own,
            is_announced: self.stage != Stage::Asking,
            sent_at: now,
            check: self.term.begun,
            voter: contact.vote.map(|vote| vote.voter.process()),
            have: contact.merged,
            news: contact.vote.map(|_| self.roll.since(contact.delivered)).unwrap_or_default(),
        }
    }
}
