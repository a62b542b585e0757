//! A member that the operator holds still. It does not store, confirm or witness, so once a
//! write quorum is fenced at one instant, the old epoch can never read, write or recover again.

use super::later::Later;
use super::pull::{Arrival, Progress, Puller};
use super::rebuild::Rebuild;
use super::recovering::keep_if_wanted;
use super::serving::Serving;
use super::transfer::{Target, Transfer};
use super::{Context, Me};
use crate::flow::timing::{BRIEF_WAIT, DEADLINE};
use crate::table::Table;
use crate::{
    Abandoned, Base, Digest, Epoch, Keep, Kept, Log, Micros, NodeId, Prefixes, Record, ShardId,
    Source, Standing,
};

/// After this long, a fence around too few replicas to stop the shard is taken as abandoned.
const FORGOTTEN_AFTER: Micros = crate::HEALING / 2;

#[derive(Clone, Hash)]
pub(super) struct Fenced {
    pub rebuild: Rebuild,
    ballot: Epoch,
    intact: Option<Epoch>,
    since: Micros,
    /// When its last order came, if it was serving before the fence.
    ordered_at: Option<Micros>,
    /// Its command seems to be running still, and a reset would soon have it serve again.
    pub may_be_brief: bool,
    /// Its gathering may be vouched for.
    pub may_open: bool,
    /// Its gathering ends with the first source that it has all of.
    pub any_will_do: bool,
    /// Its gathering erases some keys.
    pub is_erasing: bool,
    is_salvage: bool,
    trusts_its_disk: bool,
    /// How many [outcomes](Base::outcomes) its gathering ends with.
    outcomes: u64,
    stage: Stage,
    /// Of what it has gathered, under the digest keys that have been replaced since. Its vouch may have any.
    former_digests: Vec<Digest>,
    /// Counts the pages that have brought something or have got further through a source, and the turns at its own tables.
    pub progress: u64,
    pub lost_page_from: Option<NodeId>,
    /// What a notary held before it began to gather. Until the vouch nobody knows that the sources'
    /// records will stand, and they may be on no disk. So it passes none of them on.
    before_gathering: Option<Table>,
}

#[derive(Clone, Hash)]
#[expect(clippy::large_enum_variant, reason = "a node has one for each shard, at most")]
enum Stage {
    /// Undoing what these epochs have left, from this position on.
    Preparing(Abandoned, u64),
    Idle,
    Gathering {
        sources: Vec<NodeId>,
        resets: Vec<Record>,
        erased: Vec<(Epoch, Prefixes)>,
        transfer: Option<Transfer>,
        failures: u32,
        /// How often it has put off a slow source for another.
        departures: u32,
        /// When it turned to the present source.
        turned_at: Option<Micros>,
        /// The fewest positions that any transfer from the present source has had left.
        fewest_left: u128,
        /// A salvage's base epoch, unless every source is a whole disk of it.
        base: Option<Epoch>,
        /// The other sources, whose turn comes once it has those. They are then `sources`, and this is `None`.
        outdated: Option<Vec<NodeId>>,
        /// If it is one of those itself, the position up to which it has been through its own disk.
        own: Option<u64>,
    },
    /// From this position on.
    Erasing(Vec<(Epoch, Prefixes)>, u64),
    /// It has so many outcomes.
    Resolving(u64),
    Flushing,
    Gathered,
}

impl Fenced {
    pub fn new(rebuild: Rebuild, ballot: Epoch, intact: Option<Epoch>, now: Micros) -> Fenced {
        Fenced {
            rebuild,
            ballot,
            intact,
            since: now,
            ordered_at: intact.map(|_| now),
            may_be_brief: intact.is_some(),
            may_open: false,
            any_will_do: false,
            is_erasing: false,
            is_salvage: false,
            trusts_its_disk: false,
            outcomes: 0,
            stage: Stage::Idle,
            former_digests: Vec::new(),
            progress: 0,
            lost_page_from: None,
            before_gathering: None,
        }
    }

    pub fn ballot(&self) -> Epoch {
        self.ballot
    }

    pub fn intact(&self) -> Option<Epoch> {
        self.intact
    }

    /// A command repeats its orders at each step, also while it waits for some other member.
    pub fn on_order(&mut self, ballot: Epoch, now: Micros) {
        if ballot == self.ballot {
            self.ordered_at = self.ordered_at.map(|_| now);
        }
    }

    pub fn wants_another_turn(&self) -> bool {
        match &self.stage {
            Stage::Preparing(..) | Stage::Erasing(..) => true,
            Stage::Gathering { sources, .. } => sources.is_empty(),
            Stage::Idle | Stage::Resolving(_) | Stage::Flushing | Stage::Gathered => false,
        }
    }

    /// Whether it gathers with no trust in its own disk, which it holds as well until it has concluded.
    pub fn is_replacing_its_disk(&self) -> bool {
        matches!(self.stage, Stage::Gathering { .. }) && !self.trusts_its_disk
    }

    pub fn is_forgotten(&self, now: Micros) -> bool {
        now.saturating_sub(self.since) >= FORGOTTEN_AFTER
    }

    /// What the other members of this ballot may copy.
    pub fn offer(&self) -> &Table {
        self.before_gathering.as_ref().unwrap_or(self.rebuild.cached())
    }

    pub fn dismantle(&mut self) -> Rebuild {
        match self.before_gathering.take() {
            Some(table) => {
                self.rebuild.logged.stamp.horizon = table.horizon();
                Rebuild::new(table, self.rebuild.logged)
            }
            None => self.rebuild.take(),
        }
    }

    /// It need not wait for that, so it offers its records even if its disk hangs. It cannot finish a gathering then.
    pub fn keep_disk(&self, keep: Keep, shard: ShardId, log: &dyn Log) {
        let is_unread = log.has_unread_files();
        match keep {
            Keep::Never => {}
            Keep::IfWanted(keeping) => _ = keep_if_wanted(&self.rebuild, keeping, shard, log),
            Keep::IfUnread if !is_unread => {}
            Keep::IfUnread | Keep::Always => {
                log.keep(shard, Kept { salvage: self.ballot, is_unread });
            }
        }
    }

    /// Takes one turn at it, once what was proven before the fence is back in the cache. The rest follows as it is polled.
    pub fn prepare(&mut self, abandoned: Abandoned, from: u64, shard: ShardId, log: &dyn Log) {
        let rest = if from > 0 || self.rebuild.restart() {
            self.rebuild.lower_versions(&abandoned, from, shard, log)
        } else {
            Some(0)
        };
        self.stage = rest.map_or(Stage::Idle, |next| Stage::Preparing(abandoned, next));
        self.progress = self.progress.saturating_add(1);
    }

    /// See [`Report::outcomes`](crate::Report::outcomes).
    pub fn outcomes(&self) -> Option<u64> {
        if let Stage::Resolving(count) = self.stage { Some(count) } else { None }
    }

    pub fn resolve(&mut self, from: u64, outcomes: &[Record], shard: ShardId, log: &dyn Log) {
        if self.outcomes() != Some(from) {
            return;
        }
        for outcome in outcomes {
            // A member that had begun to recover may have added a version that the operator did not see.
            if self.rebuild.proven().newest_tag(outcome.key()).version <= outcome.tag().version {
                self.rebuild.learn(outcome, true, shard, log);
            }
        }
        self.stage = Stage::Resolving(from + outcomes.len() as u64);
        self.progress = self.progress.saturating_add(1);
    }

    pub fn standing(&self) -> Standing {
        // Nobody is told to copy from it until it says that it is fenced.
        if matches!(self.stage, Stage::Preparing(..)) {
            return Standing::Recovering { percent: 0, lacks_witnesses: true };
        }
        let gathered = matches!(self.stage, Stage::Gathered);
        Standing::Fenced { ballot: self.ballot, intact: self.intact, gathered }
    }

    /// Begins to replace this replica's state with the union of the sources'.
    ///
    /// A source comes to offer the union, or part of it, in place of its own state. That changes nothing
    /// for one that is still copying, which is bound for the same union. Nor does the order of the sources.
    pub fn gather(
        &mut self,
        me: Me,
        sources: &[NodeId],
        resets: Vec<Record>,
        erased: Vec<(Epoch, Prefixes)>,
        base: Option<&Base>,
    ) {
        if !matches!(self.stage, Stage::Idle) {
            return;
        }
        if me.is_notary {
            self.before_gathering.get_or_insert_with(|| self.rebuild.cached().clone());
        }
        let is_source = sources.contains(&me.node);
        let is_current = |node: &NodeId| base.is_none_or(|it| !it.outdated.contains(node));
        self.is_salvage = base.is_some();
        self.outcomes = base.map_or(0, |it| it.outcomes);
        self.is_erasing = erased.iter().any(|it| it.0 == self.ballot);
        if !is_current(&me.node) {
            self.rebuild.doubt_horizon();
        }
        self.trusts_its_disk = is_source && is_current(&me.node);
        if self.trusts_its_disk {
            self.rebuild.trust_cache();
        }
        // From here it may lose what it remembered, or mix it with what a salvage finds on disks.
        // A notary has put that aside, and takes it up again at the next fence.
        if !(is_source || me.is_notary) || base.is_some() {
            self.intact = None;
        }
        let others = sources.iter().rev().copied().filter(|&it| it != me.node);
        let (sources, outdated) = others.partition(is_current);
        let (transfer, failures, departures, fewest_left) = (None, 0, 0, u128::MAX);
        self.stage = Stage::Gathering {
            sources,
            resets,
            erased,
            transfer,
            failures,
            departures,
            turned_at: None,
            fewest_left,
            base: base.filter(|it| !it.outdated.is_empty()).map(|it| it.epoch),
            outdated: Some(outdated),
            own: (!is_current(&me.node)).then_some(0),
        };
    }

    pub fn on_page(&mut self, arrival: &mut Arrival) {
        let Stage::Gathering { transfer: Some(transfer), fewest_left, base, outdated, .. } =
            &mut self.stage
        else {
            return;
        };
        self.lost_page_from.take_if(|source| *source == arrival.from);
        // A digest says nothing of values, and they may be all that there is to copy.
        let stock = |it: &Rebuild| (it.proven().digest(), it.proven().totals().bare);
        let (before, rebuild) = (stock(&self.rebuild), &mut self.rebuild);
        match base.filter(|_| outdated.is_none()) {
            Some(base) => transfer.on_page(arrival, &mut Later { rebuild, base }),
            None => transfer.on_page(arrival, rebuild),
        }
        let has_learnt = stock(&self.rebuild) != before;
        if has_learnt && self.is_salvage {
            self.rebuild.update_cache_again();
        }
        // A comparison may bring nothing for a long time. One that only repeats itself gets no further.
        let left = transfer.positions_left();
        let is_further = left < *fewest_left;
        *fewest_left = left.min(*fewest_left);
        self.progress = self.progress.saturating_add((has_learnt || is_further).into());
    }

    pub fn poll(&mut self, context: &mut Context) {
        // Or the wait would be longer by as much as the clock had gone back.
        self.since = self.since.min(context.now);
        self.may_be_brief = self.ordered_at.is_some_and(|at| context.now.abs_diff(at) < DEADLINE);
        let (shard, log) = (context.me.shard, context.log);
        if let Stage::Preparing(abandoned, next) = &self.stage {
            self.prepare(abandoned.clone(), *next, shard, log);
        }
        if let Stage::Gathering {
            sources,
            resets,
            erased,
            transfer,
            failures,
            departures,
            turned_at,
            fewest_left,
            base,
            outdated,
            own,
        } = &mut self.stage
        {
            // An outdated source differs however much is taken from it, so each turn would begin again.
            let takes_turns = outdated.is_some();
            // Among equals each has as long a turn as the others, or a slow one could have most of the time.
            let departures_per_doubling =
                if self.any_will_do { sources.len().max(1) as u32 } else { 1 };
            let next = transfer.as_ref().filter(|_| takes_turns).zip(*turned_at).and_then(
                |(transfer, turned_at)| {
                    let doublings = *departures / departures_per_doubling;
                    next_source(transfer, sources, turned_at, doublings, context)
                },
            );
            // The slow source's turn comes again, and by then it may have nothing to add.
            if let Some(place) = sources.iter().position(|&peer| Some(peer) == next) {
                sources.rotate_left(place + 1);
                *departures += 1;
                (*transfer, *turned_at) = (None, None);
                if !self.any_will_do {
                    *fewest_left = u128::MAX;
                }
            }
            while let Some(&peer) = sources.last() {
                let since = *turned_at.get_or_insert(context.now);
                let is_over = takes_turns
                    && sources.len() > 1
                    && is_turn_over(since, *departures / departures_per_doubling, context);
                let current = transfer.get_or_insert_with(|| {
                    Transfer::new(Puller::new(
                        peer,
                        Source::Fenced { ballot: self.ballot },
                        *failures,
                    ))
                });
                // At the end of its turn a source is asked for no more, so that no page is wasted.
                let must_wait = context.must_wait;
                context.must_wait |= is_over && !current.puller().is_idle();
                let progress = current.poll(self.rebuild.proven(), context);
                context.must_wait = must_wait;
                match progress {
                    Progress::Running => return,
                    // That source has left the ballot for good, and asking on would take the
                    // turns of this node's other shards.
                    Progress::Refused => {
                        self.stage = Stage::Idle;
                        return;
                    }
                    Progress::TimedOut => {
                        *failures = failures.saturating_add(1);
                        self.lost_page_from = Some(peer);
                        if self.any_will_do {
                            sources.rotate_right(1);
                            *turned_at = None;
                        }
                    }
                    Progress::Done if self.any_will_do => sources.clear(),
                    Progress::Done => {
                        sources.pop();
                        (*turned_at, *fewest_left) = (None, u128::MAX);
                    }
                }
                *transfer = None;
            }
            if let Some(rest) = outdated.take().filter(|it| !it.is_empty()) {
                *sources = rest;
                return self.poll(context);
            }
            if let (Some(base), Some(from)) = (*base, *own) {
                *own = Later { rebuild: &mut self.rebuild, base }.take_own(from, shard, log);
            }
            // The union stays on offer as it is, and the rest is done to a copy. Members that are still
            // copying would otherwise take resets and outcomes for part of the union.
            if own.is_some() || !self.rebuild.conclude(shard, log) {
                self.progress = self.progress.saturating_add(1);
                return;
            }
            for record in resets {
                self.rebuild.learn(record, true, shard, log);
            }
            self.stage = Stage::Erasing(std::mem::take(erased), 0);
        }
        if let Stage::Erasing(erased, from) = &mut self.stage
            && (erased.is_empty() || !context.must_wait)
        {
            match self.rebuild.erase(erased, *from, shard, log) {
                Some(next) => (*from, self.progress) = (next, self.progress.saturating_add(1)),
                None => self.stage = Stage::Resolving(0),
            }
        }
        if self.outcomes() >= Some(self.outcomes) {
            if self.may_open {
                self.rebuild.logged.on_gathered(self.ballot, shard, log);
            }
            self.stage = Stage::Flushing;
        }
        if matches!(self.stage, Stage::Flushing)
            && self.rebuild.is_flushed(log)
            && log.commit(shard, self.rebuild.logged.stamp)
        {
            self.stage = Stage::Gathered;
        }
    }

    pub fn tables_mut(&mut self) -> Vec<&mut Table> {
        let mut tables = self.rebuild.tables_mut();
        tables.extend(&mut self.before_gathering);
        tables
    }

    pub fn before_rekeying(&mut self) {
        if matches!(self.stage, Stage::Gathered) {
            self.former_digests.push(self.rebuild.cached().digest());
        }
    }

    /// Opens the new epoch, if this replica holds exactly what the operator has vouched for. Every
    /// record counts as settled: the operator has seen a write quorum flush this same state.
    /// The digest is of the union before any reset or outcome, which is the same for every member.
    pub fn vouch(&mut self, digest: Digest) -> Option<Serving> {
        let holds_it = matches!(self.stage, Stage::Gathered)
            && (self.rebuild.cached().digest() == digest || self.former_digests.contains(&digest));
        holds_it.then(|| Serving::new(self.ballot, self.rebuild.take_proven(), self.rebuild.logged))
    }
}

/// The source to turn to, if the present one has a slow page or has had its turn. Small pages seem quick
/// even on a narrow link, so it takes both.
fn next_source(
    transfer: &Transfer,
    sources: &[NodeId],
    turned_at: Micros,
    doublings: u32,
    context: &Context,
) -> Option<NodeId> {
    let mut others = sources.iter().rev().copied().filter(|&it| it != transfer.peer());
    if transfer.is_between_pages() && is_turn_over(turned_at, doublings, context) {
        others.next()
    } else {
        transfer.puller().quicker(others, doublings, context)
    }
}

/// Departures double the turn, so that in the end one is long enough for any source.
fn is_turn_over(turned_at: Micros, doublings: u32, context: &Context) -> bool {
    let turn = BRIEF_WAIT.saturating_mul(Micros::saturating_pow(2, doublings));
    context.now.abs_diff(turned_at) >= turn
}
