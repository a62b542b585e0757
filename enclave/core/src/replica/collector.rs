//! Forgetting plain tombstones, which a serving member does by raising its [horizon](crate::protocol::horizon).
//!
//! It has a read quorum of replicas promise to store no plain record up to some counter, and then copies them.
//! It then holds every such record that can ever be complete, or a higher one. Nobody waits for a member
//! that is away. Any counter would be safe, and it takes that of a tombstone which it saw a period ago.
//! A counter itself shows no age, since a recovery or a wrong clock puts counters ahead.

use super::Context;
use super::pull::{Arrival, Progress, Puller};
use super::serving::Serving;
use super::witnesses::Witnesses;
use crate::flow::timing::is_due;
use crate::protocol::record::HIGHEST_CLOCK;
use crate::{Content, Limits, Log, Micros, NodeId, Proposal, Pull, Record, Report, ShardId, Tag};

/// So many failed transfers put an attempt off until the next period.
const MOST_FAILURES: u32 = 4;
/// A member keeps its tombstones for one part in so many of a period after it has raised its horizon. The others
/// raise theirs meanwhile, and find few differences to copy.
const PAUSE_PART: Micros = 16;

#[derive(Clone, Default, Hash)]
pub(super) struct Collector {
    /// It may hold a plain tombstone. A scan that is under way has yet to add what it finds.
    pub has_tombstones: bool,
    /// The beginning of the period, and the horizon, when the last scan began.
    scanned: Option<(Micros, Tag)>,
    /// The counters of the tombstones that this scan may raise the horizon for.
    due_below: u64,
    /// When the last period's first scan began, and a counter above the tombstones that it found.
    noted: (Micros, u64),
    /// The scan under way is its period's first.
    is_noting: bool,
    stage: Stage,
}

#[derive(Clone, Default, Hash)]
enum Stage {
    #[default]
    Idle,
    /// From this position on, with the highest counter so far of a tombstone that is due and above the horizon.
    Scanning(u64, Option<u64>),
    /// Until a limit above this counter is complete, so that the promises will outlast restarts and moves.
    AwaitingLimit(u64),
    /// A replica counts its own promise, so it asks itself for a page, which waits for a check. Had it been
    /// replaced before that limit, its successor could take a record below the counter. A salvage would then read
    /// this disk's horizon as a delete of that record.
    Checking(u64, Puller),
    Checked(u64),
    Copying(u64, Box<Witnesses>),
    Pausing(Micros),
}

impl Collector {
    pub fn is_idle(&self) -> bool {
        !self.has_tombstones && matches!(self.stage, Stage::Idle)
    }

    pub fn is_scanning(&self) -> bool {
        matches!(self.stage, Stage::Scanning(..))
    }

    pub fn is_transferring(&self) -> bool {
        matches!(&self.stage, Stage::Copying(_, witnesses) if !witnesses.is_between_passes())
    }

    pub fn wanted_limits(&self) -> Option<Limits> {
        let Stage::AwaitingLimit(counter) = self.stage else { return None };
        Some(Limits::new(0, counter + 1))
    }

    /// Those that have been copied so far may be no quorum with the rest.
    pub fn forget_witnesses(&mut self) {
        if let Stage::Checking(counter, _) | Stage::Checked(counter) | Stage::Copying(counter, _) =
            self.stage
        {
            self.stage = Stage::AwaitingLimit(counter);
        }
    }
}

impl Serving {
    /// Takes one step, which holds the shard's lock for no more than a page of registers.
    pub(super) fn collect(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let period = self.table.settings().collection_period;
        let can_forget = self.collector.scanned.is_some_and(|it| it.1 < self.table.horizon());
        self.collector.stage = match std::mem::take(&mut self.collector.stage) {
            Stage::Idle => self.begin_scan(context),
            // Its node's next shard is about to grow.
            _ if can_forget && self.quota.is_spent() => {
                self.collector.has_tombstones = true;
                self.begin_scan(context)
            }
            Stage::Scanning(from, due) if !context.must_wait => self.scan(from, due, context),
            Stage::AwaitingLimit(_) if self.holds_horizon() => Stage::Idle,
            Stage::AwaitingLimit(counter) if self.promises.may_promise_plain(counter) => {
                let source = context.serving_in(self.epoch());
                check_itself(counter, Puller::new(context.me.node, source, MOST_FAILURES), context)
            }
            Stage::Checked(counter) => {
                let me = Some(context.me.node).filter(|_| !context.me.is_notary);
                let witnesses = Witnesses::promising(counter, me).into();
                self.copy_promisers(counter, witnesses, peers, context)
            }
            Stage::Checking(counter, puller) => check_itself(counter, puller, context),
            Stage::Copying(counter, witnesses) => {
                self.copy_promisers(counter, witnesses, peers, context)
            }
            Stage::Pausing(until) if is_due(until, period / PAUSE_PART, context.now) => {
                self.begin_scan(context)
            }
            waiting => waiting,
        };
    }

    pub(super) fn on_collector_page(&mut self, arrival: &mut Arrival) {
        let mut stage = std::mem::take(&mut self.collector.stage);
        match &mut stage {
            Stage::Checking(counter, puller) => {
                let checked = puller.accept(arrival).map(|_| Stage::Checked(*counter));
                stage = checked.unwrap_or(stage);
            }
            Stage::Copying(_, witnesses) => witnesses.on_page(arrival, self),
            _ => {}
        }
        self.collector.stage = stage;
    }

    pub(super) fn raise_horizon(&mut self, horizon: Tag, shard: ShardId, log: &dyn Log) {
        if horizon > self.table.horizon() {
            self.table.set_horizon(horizon);
            self.logged.set_horizon(horizon, shard, log);
            // This member would drop such a record, so it must not help to complete one.
            if horizon.epoch == self.epoch() {
                self.promises.promise_plain(horizon.counter);
            }
        }
    }

    /// Whether a record would add nothing to the horizon, now or once its key's tombstone is forgotten.
    pub(super) fn is_below_horizon(&self, record: &Record) -> bool {
        let horizon = self.table.horizon();
        record.tag() <= horizon
            && self.table.get(record.key()).is_none_or(|it| it.is_forgettable(horizon))
    }

    fn begin_scan(&mut self, context: &Context) -> Stage {
        let period = self.table.settings().collection_period;
        // A shard's members all go at the same time, and shards at different times.
        let stagger = Micros::from(context.me.shard) * 370_000 % period;
        let now = context.now.min(HIGHEST_CLOCK);
        let period_began = now.saturating_sub((now + stagger) % period);
        let (collector, scan) = (&mut self.collector, Some((period_began, self.table.horizon())));
        // Until its checkpoint, a disk that is behind has no horizon to stand for a tombstone.
        let is_behind = context.log.is_behind(context.me.shard);
        if !collector.has_tombstones || collector.scanned == scan || is_behind {
            return Stage::Idle;
        }
        collector.is_noting = collector.scanned.is_none_or(|(began, _)| began != period_began);
        collector.due_below = 0;
        if collector.is_noting {
            // A horizon above a young tombstone would outbid the writes that are under way.
            let (noted_at, above) = std::mem::replace(&mut collector.noted, (now, 0));
            collector.due_below = if now.abs_diff(noted_at) >= period / 2 { above } else { 0 };
        }
        (collector.scanned, collector.has_tombstones) = (scan, false);
        Stage::Scanning(0, None)
    }

    fn scan(&mut self, from: u64, mut due: Option<u64>, context: &Context) -> Stage {
        let (range, mut forgotten) = (self.table.next_with_tombstones(from), Vec::new());
        let registers = range.into_iter().flat_map(|range| self.table.range(range));
        for register in registers.filter(|it| it.content() == Content::Tombstone) {
            let tag = register.newest_tag();
            if register.is_forgettable(self.table.horizon()) {
                forgotten.push(register.newest());
            } else if tag.version == 0 {
                self.collector.has_tombstones = true;
                // Any horizon of this epoch is above a tombstone of an earlier one.
                let counter = Proposal::of(tag, self.epoch()).counter;
                if self.collector.is_noting {
                    self.collector.noted.1 = self.collector.noted.1.max(counter + 1);
                }
                let is_due = register.is_settled() && counter < self.collector.due_below;
                due = due.max(is_due.then_some(counter));
            }
        }
        for tombstone in forgotten {
            self.table.remove(tombstone.key());
            self.logged.replace(&tombstone, None, context.me.shard, context.log);
        }
        match range.and_then(|range| range.next()) {
            Some(next) => Stage::Scanning(next, due),
            None => due.map_or(Stage::Idle, Stage::AwaitingLimit),
        }
    }

    fn copy_promisers(
        &mut self,
        counter: u64,
        mut witnesses: Box<Witnesses>,
        peers: &[(NodeId, Report)],
        context: &mut Context,
    ) -> Stage {
        // A notary keeps no promise.
        let is_replica = |(node, _): &&(NodeId, Report)| context.membership.is_replica(*node);
        let fits =
            |it: &(NodeId, Report)| self.quota.may_copy(&it.1, &self.table, context.me.is_notary);
        let (replicas, too_large): (Vec<_>, Vec<_>) =
            peers.iter().filter(is_replica).copied().partition(fits);
        if too_large.iter().any(|it| witnesses.is_copying(it.0))
            || witnesses.failures() >= MOST_FAILURES
        {
            Stage::Idle
        } else if witnesses.poll(self.epoch(), &replicas, &self.table, context) {
            self.raise_horizon(Tag::horizon(self.epoch(), counter), context.me.shard, context.log);
            let pause = self.table.settings().collection_period / PAUSE_PART;
            Stage::Pausing(context.now.saturating_add(pause))
        } else {
            Stage::Copying(counter, witnesses)
        }
    }
}

fn check_itself(counter: u64, mut puller: Puller, context: &mut Context) -> Stage {
    match puller.poll(context, |is_idle| is_idle.then_some(Pull::Fingerprint)) {
        Progress::Running | Progress::Done => Stage::Checking(counter, puller),
        Progress::Refused | Progress::TimedOut => Stage::Idle,
    }
}
