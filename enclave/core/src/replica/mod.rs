//! One node's copy of one shard.
//!
//! ```text
//! Loading ──▶ Recovering ──(witnesses)──▶ Serving
//!                  │                       │   ▲
//!                  └──(fence)──▶ Fenced ◀──┘   │
//!                                  └──(vouch)──┘
//! ```
//!
//! Each state is its own type, and only [`Serving`] has a way to answer a request.
//!
//! A *notary* goes through the same states by the same rules. It differs in one way: its log keeps
//! nothing, so it holds every record in memory alone.

mod cache;
mod checkpoint;
mod collector;
mod fenced;
mod followed;
mod later;
mod logged;
mod promises;
mod pull;
mod quota;
mod range_set;
mod rebuild;
mod recovering;
mod rekey;
mod rest;
mod retention;
mod serving;
mod source;
mod successors;
mod transfer;
mod witnesses;

use std::mem::offset_of;
use std::sync::Arc;

pub use self::cache::{Cache, KeptDisk};
pub use self::checkpoint::{Scan, ScanPosition};
use self::fenced::Fenced;
use self::logged::Logged;
pub use self::quota::{Quota, Quotas};
use self::rebuild::Rebuild;
use self::recovering::{Recovering, keeping_of};
use self::serving::Serving;
pub use self::source::PageDraft;
use self::source::serve;
use self::successors::Successors;
use crate::protocol::log::NoDisk;

use crate::protocol::unique::Unique;
use crate::table::{Table, Visit, fetch_start};
use crate::{
    Action, Entry, Epoch, Finding, HashRange, Incarnation, Inquiry, Keeping, Key, Limits, Log,
    Membership, Message, Micros, NodeId, Order, Outbox, PasswordId, Position, ProcessNumber, Pull,
    Record, Refusal, Report, RoundId, Settings, ShardId, Source, Standing, Tag, serving_peers,
};

/// What a request reads comes first, here and in [`Serving`], so that it lies in adjacent cache lines.
#[derive(Clone, Hash)]
#[repr(C)]
pub struct Replica {
    me: Me,
    membership: Arc<Membership>,
    state: State,
    unique: Unique,
    /// While reports say that it has been left behind.
    successors: Option<Successors>,
    /// See [`Replica::set_early`].
    is_early: bool,
    /// See [`Replica::set_process`].
    process: Option<ProcessNumber>,
    /// See [`Replica::set_generation`].
    generation: Epoch,
}

#[derive(Clone, Copy, Hash)]
struct Me {
    node: NodeId,
    shard: ShardId,
    incarnation: Incarnation,
    is_notary: bool,
}

/// A reply to the sender, which must be held back until the log is durable up to `after`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Response {
    pub message: Message,
    pub after: Position,
}

#[derive(Clone, Hash)]
#[allow(clippy::large_enum_variant, reason = "a node has one for each shard, at most")]
#[repr(u8)]
enum State {
    Loading(Table),
    Recovering(Recovering),
    Serving(Serving),
    Fenced(Fenced),
}

/// What a state needs in order to take a step of its own.
struct Context<'a> {
    me: Me,
    generation: Epoch,
    membership: &'a Membership,
    now: Micros,
    /// No page may be asked for now.
    must_wait: bool,
    unique: &'a mut Unique,
    log: &'a dyn Log,
    out: &'a mut dyn Outbox,
}

impl Replica {
    /// `entropy` must be freshly drawn at random.
    pub fn new(settings: &Arc<Settings>, node: NodeId, shard: ShardId, entropy: u128) -> Replica {
        let mut unique = Unique::new(entropy);
        let membership = Arc::new(settings.membership(shard).clone());
        let me =
            Me { node, shard, incarnation: unique.draw(), is_notary: membership.is_notary(node) };
        let table = Table::new(settings);
        let state = if me.is_notary {
            State::Recovering(Recovering::new(Rebuild::new(table, Logged::new(settings))))
        } else {
            State::Loading(table)
        };
        Replica {
            me,
            membership,
            unique,
            successors: None,
            is_early: false,
            process: None,
            generation: 0,
            state,
        }
    }

    /// A notary has no disk, so it begins by recovering, and must not be loaded.
    pub fn is_notary(&self) -> bool {
        self.me.is_notary
    }

    /// Ends loading and begins recovery. There is no other way on, whatever the disk held. That is
    /// sure to be on the disk once the log is durable up to `position`.
    pub fn finish_loading(&mut self, cache: Cache, position: Position) {
        assert!(matches!(self.state, State::Loading(_)), "loading is over");
        let loaded = cache.finish(position);
        self.state = State::Recovering(Recovering::new(loaded));
    }

    /// In place of loading, for a replica that a move has brought to a running node. The log must
    /// first be told of the manifest: after a restart the node keeps only the shards that it knows of.
    pub fn start_empty(&mut self, log: &dyn Log) {
        let State::Loading(table) = &mut self.state else { panic!("loading is over") };
        let (empty, mut cleared) = (Table::new(table.settings()), Logged::new(table.settings()));
        cleared.append(Entry::Clear, self.me.shard, log);
        self.state = State::Recovering(Recovering::new(Rebuild::new(empty, cleared)));
    }

    /// Takes up the membership in a newer manifest. False if this node has
    /// no part in it, or another part: the caller must then drop this, which is as safe as a crash.
    #[must_use]
    pub fn adopt(&mut self, membership: &Membership) -> bool {
        if membership.number() == self.membership.number() {
            return true;
        }
        if !self.membership.may_lead_to(membership) {
            // Its own is of a history that has been abandoned.
            if !matches!(self.state, State::Loading(_)) {
                self.begin_again();
            }
        }
        // Promises are given by the side that reads.
        if let State::Serving(serving) = &mut self.state
            && (membership.side() != self.membership.side()
                || self.membership.may_move_twice_by(membership))
        {
            serving.promises.has_copied_all &= self.membership.is_handed_over_by(membership);
            serving.promises.promise_up_to_limits();
        }
        self.membership = Arc::new(membership.clone());
        match &mut self.state {
            State::Recovering(recovering) => recovering.on_new_membership(),
            State::Serving(serving) => serving.on_new_membership(),
            State::Loading(_) | State::Fenced(_) => {}
        }
        membership.contains(self.me.node) && membership.is_notary(self.me.node) == self.me.is_notary
    }

    /// Handles any message for this shard. A `Reply` belongs to a coordinator, and is ignored.
    pub fn receive(&mut self, from: NodeId, message: Message, log: &dyn Log) -> Option<Response> {
        let Message::Page { round, page, shard, generation } = message else {
            return self.serve(from, &message, log);
        };
        let page = page.filter(|_| generation == self.generation);
        if let (Some(successors), Some(_)) = (&mut self.successors, &page) {
            successors.on_page(from, round);
        }
        let arrival = &mut pull::Arrival { from, round, page, shard, log: self.own(log) };
        match &mut self.state {
            State::Loading(_) => {}
            State::Recovering(recovering) => recovering.on_page(arrival),
            State::Serving(serving) => serving.on_page(arrival),
            State::Fenced(fenced) => fenced.on_page(arrival),
        }
        None
    }

    /// The same for any but a page, which is the only one that must be taken apart.
    pub fn serve(&mut self, from: NodeId, message: &Message, log: &dyn Log) -> Option<Response> {
        let log = self.own(log);
        match *message {
            Message::Request { round, membership, ref request, .. } => {
                let mut after = 0;
                let reply = match &mut self.state {
                    _ if membership != self.membership.number() => Err(Refusal::Outdated),
                    State::Serving(serving) => {
                        serving.answer(request, from, self.me, &mut self.unique, log, &mut after)
                    }
                    State::Recovering(recovering) if recovering.lacks_witnesses() => {
                        Err(Refusal::Stranded)
                    }
                    State::Fenced(fenced) if fenced.may_be_brief => Err(Refusal::Recovering),
                    State::Fenced(_) => Err(Refusal::Stranded),
                    State::Loading(_) | State::Recovering(_) => Err(Refusal::Recovering),
                };
                Some(Response { message: Message::Reply { round, reply }, after })
            }
            Message::Pull { round, generation, source, ref pull, .. } => {
                Some(self.draft_page(round, generation, source, pull.clone()).finish())
            }
            Message::Settle { epoch, ref key, tag, limits, .. } => {
                if let State::Serving(serving) = &mut self.state {
                    serving.settle(epoch, key, tag, limits);
                }
                None
            }
            Message::Retract { ref key, attempt, .. } => {
                if let State::Serving(serving) = &mut self.state {
                    serving.retract(key, attempt);
                }
                None
            }
            Message::Release { ref key, ref proposals, .. } => {
                if let State::Serving(serving) = &mut self.state {
                    serving.promises.release(key, |it| proposals.contains(&it));
                }
                None
            }
            Message::Reply { .. }
            | Message::Page { .. }
            | Message::Hint { .. }
            | Message::Relay(_)
            | Message::Check(_)
            | Message::Vote(_) => None,
        }
    }

    /// What [`Replica::receive`] does with a pull of this process's generation. The rest of the work needs no lock on the replica.
    pub fn draft_page(
        &mut self,
        round: RoundId,
        generation: Epoch,
        source: Source,
        pull: Pull,
    ) -> PageDraft {
        if let (&Pull::Promise(counter), true, State::Serving(serving)) =
            (&pull, self.offer(source).is_some(), &mut self.state)
        {
            serving.promises.promise_plain(counter);
        }
        if let (&Pull::Ranges(_, restarts), State::Serving(serving)) = (&pull, &mut self.state) {
            serving.hold.on_pull(restarts);
        }
        let page = self.offer(source).map(|table| serve(table, self, pull));
        PageDraft { round, shard: self.me.shard, generation, page }
    }

    /// What it would tell a reader of this key, for tests and examples. `None` unless it serves.
    pub fn reading(&self, key: &[u8]) -> Option<crate::Reading> {
        let State::Serving(serving) = &self.state else { return None };
        Some(serving.read(serving.table().get(key), Tag::NONE))
    }

    /// Takes the next step of recovery, catch-up or gathering, given the latest reports of the
    /// other members that can be reached. Each call asks for a few pages, and for none if it
    /// `must_wait`, so the caller sets the pace: call it after each page, after each flush, and
    /// several times a second.
    pub fn poll(
        &mut self,
        now: Micros,
        peers: &[(NodeId, Report)],
        must_wait: bool,
        log: &dyn Log,
        out: &mut dyn Outbox,
    ) {
        if self.is_left_behind(now, peers, log, out) {
            self.begin_again();
        }
        let log = self.own(log);
        let context = &mut Context {
            me: self.me,
            generation: self.generation,
            membership: &self.membership,
            now,
            must_wait: must_wait || log.is_backlogged(),
            unique: &mut self.unique,
            log,
            out,
        };
        match &mut self.state {
            State::Loading(_) => {}
            State::Recovering(recovering) => {
                if let Some(serving) = recovering.poll(peers, self.is_early, self.process, context)
                {
                    self.state = State::Serving(serving);
                }
            }
            State::Serving(serving) => serving.poll(peers, context),
            State::Fenced(fenced) => fenced.poll(context),
        }
        if let State::Serving(serving) = &mut self.state {
            serving.learn_era(peers);
            serving.keeping = serving.keeping.merged(keeping_of(serving.epoch(), peers));
            log.review_kept(self.me.shard, serving.keeping);
        }
    }

    /// Says whether this process has yet to be admitted, so that an earlier one may still be helping to
    /// complete writes. A recovery then only fetches ahead. Its witnesses are asked again once that is over.
    pub fn set_early(&mut self, is_early: bool) {
        if std::mem::replace(&mut self.is_early, is_early) && !is_early {
            self.forget_witnesses();
        }
    }

    /// Gives the number under which this process was admitted, if it was, for the disk to name once the replica
    /// serves. It must come before the poll or the order that makes it serve.
    pub fn set_process(&mut self, process: Option<ProcessNumber>) {
        self.process = process.filter(|_| !self.me.is_notary);
    }

    /// Gives its process's generation, which its pulls name. It takes no page of another.
    pub fn set_generation(&mut self, generation: Epoch) {
        self.generation = generation;
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// Carries out an order, whose signature the caller has checked. An order names the one
    /// incarnation that it is for, so replaying it after a restart does nothing.
    ///
    /// It takes no longer for a large shard. It returns the state that it has left, which may take long to free.
    pub fn obey(&mut self, order: &Order, now: Micros, log: &dyn Log) -> Option<Box<dyn Send>> {
        if order.shard != self.me.shard || order.incarnation != self.me.incarnation {
            return None;
        }
        if let State::Fenced(fenced) = &mut self.state {
            fenced.on_order(order.ballot, now);
        }
        let log = self.own(log);
        match (&order.action, &mut self.state) {
            (Action::Fence { opened, abandoned }, state) => {
                let intact = match state {
                    State::Recovering(_) => None,
                    // A resume has called it off, and said that the shard serves.
                    State::Serving(serving) if order.ballot <= serving.obeyed => return None,
                    State::Serving(serving) if serving.epoch() < order.ballot => {
                        Some(serving.epoch())
                    }
                    State::Fenced(fenced) if fenced.ballot() < order.ballot => fenced.intact(),
                    _ => return None,
                };
                self.successors = None;
                let mut fenced = Fenced::new(self.dismantle(), order.ballot, intact, now);
                fenced.rebuild.logged.on_opened(*opened);
                fenced.keep_disk(abandoned.keep, self.me.shard, log);
                fenced.prepare(abandoned.clone(), 0, self.me.shard, log);
                return Some(Box::new(std::mem::replace(&mut self.state, State::Fenced(fenced))));
            }
            // A gathering may take tombstones off the disk, and the operator takes its end for proof that the disk is whole.
            (
                Action::Gather { sources, resets, erased, base, may_open, any_will_do },
                State::Fenced(fenced),
            ) if fenced.ballot() == order.ballot && !log.is_behind(self.me.shard) => {
                (fenced.may_open, fenced.any_will_do) = (*may_open, *any_will_do);
                fenced.gather(self.me, sources, resets.clone(), erased.clone(), base.as_ref());
            }
            (Action::Resolve { from, outcomes }, State::Fenced(fenced))
                if fenced.ballot() == order.ballot && !log.is_backlogged() =>
            {
                fenced.resolve(*from, outcomes, self.me.shard, log)
            }
            (Action::Discard, State::Serving(serving)) => {
                serving.keeping.confirmed = serving.keeping.confirmed.max(order.ballot);
                log.review_kept(self.me.shard, serving.keeping);
            }
            (Action::Discard, State::Recovering(_) | State::Fenced(_)) => {
                log.review_kept(self.me.shard, Keeping { salvage: 0, confirmed: order.ballot });
            }
            (Action::Vouch { digest, era, keeping }, State::Fenced(fenced))
                if fenced.ballot() == order.ballot =>
            {
                if let Some(mut serving) = fenced.vouch(*digest) {
                    (serving.era, serving.keeping) = (*era, *keeping);
                    log.review_kept(self.me.shard, *keeping);
                    serving.logged.serve_in(order.ballot, self.process, self.me.shard, log);
                    // Every member begins with the same keys, and a client's counters begin at 1.
                    if fenced.is_erasing {
                        serving.raise_horizon(Tag::horizon(order.ballot, 0), self.me.shard, log);
                    }
                    let left = std::mem::replace(&mut self.state, State::Serving(serving));
                    return Some(Box::new(left));
                }
            }
            (&Action::Confirm { membership }, State::Serving(serving))
                if membership == self.membership.number() =>
            {
                serving.obeyed = serving.obeyed.max(order.ballot);
            }
            (&Action::Copy { membership }, State::Serving(serving))
                if membership == self.membership.number() =>
            {
                serving.begin_copy(order.ballot, self.me.node);
            }
            _ => {}
        }
        None
    }

    /// Whether it is part of the way through its own tables, and so is best polled again at once.
    pub fn wants_another_turn(&self, log: &dyn Log) -> bool {
        !self.own(log).is_backlogged()
            && match &self.state {
                State::Recovering(recovering) => recovering.wants_another_turn(),
                State::Fenced(fenced) => fenced.wants_another_turn(),
                State::Serving(serving) => serving.collector.is_scanning(),
                State::Loading(_) => false,
            }
    }

    pub fn report(&self, log: &dyn Log) -> Report {
        let standing = match &self.state {
            State::Loading(_) => Standing::Loading,
            State::Recovering(recovering) => recovering.standing(),
            State::Serving(serving) => Standing::Serving {
                epoch: serving.epoch(),
                writable: !self.own(log).is_backlogged(),
            },
            State::Fenced(fenced) => fenced.standing(),
        };
        let (table, _) = self.tables();
        let (totals, kept) = (table.totals(), self.own(log).kept(self.me.shard));
        let kept_values =
            if self.me.is_notary { totals.settled_values + totals.unsettled } else { 0 };
        Report {
            shard: self.me.shard,
            incarnation: self.me.incarnation,
            membership: self.membership.number(),
            obeyed: match &self.state {
                State::Serving(serving) => serving.obeyed,
                State::Fenced(fenced) => fenced.progress,
                State::Loading(_) | State::Recovering(_) => 0,
            },
            lost_page_from: match &self.state {
                State::Fenced(fenced) => fenced.lost_page_from,
                _ => None,
            },
            lost: totals.bare.into(),
            kept_values: kept_values.into(),
            standing,
            digest: table.digest(),
            usage: table.usage(),
            highest_epoch: table.highest_epoch(),
            written_epoch: if self.is_serving() { 0 } else { table.written_epoch() },
            fingerprint: table.state_fingerprint(),
            disk_epoch: self.logged().map_or(0, |logged| logged.stamp.epoch),
            horizon_epoch: self.logged().map_or(0, |logged| logged.stamp.horizon.epoch),
            disk_progress: self.logged().map(|logged| logged.stamp.progress).unwrap_or_default(),
            keeping: match &self.state {
                State::Serving(serving) => serving.keeping,
                _ => Default::default(),
            },
            has_kept: !kept.is_empty(),
            has_kept_unread: kept.iter().any(|it| it.is_unread),
            has_unread_files: self.own(log).has_unread_files(),
            outcomes: match &self.state {
                State::Fenced(fenced) => fenced.outcomes(),
                _ => None,
            },
            is_disk_behind: self.own(log).is_behind(self.me.shard)
                || self.logged().is_some_and(|it| it.named_at > self.own(log).durable()),
            era: match &self.state {
                State::Serving(serving) => serving.era,
                State::Recovering(Recovering { rebuild, .. })
                | State::Fenced(Fenced { rebuild, .. }) => rebuild.logged.stamp.gathered,
                State::Loading(_) => 0,
            },
        }
    }

    /// Answers from the copy that its report describes, or from a kept disk.
    pub fn inquire(
        &self,
        inquiry: Inquiry,
        log: &dyn Log,
        is_revoked: impl Fn(PasswordId) -> bool,
    ) -> (Incarnation, Finding) {
        let (log, shard, table) = (self.own(log), self.me.shard, self.tables().0);
        let kept = log.kept(shard);
        let finding = match inquiry.kept() {
            None => {
                let stamp = self.logged().map(|it| it.stamp).unwrap_or_default();
                inquiry.answer(table, stamp, kept, is_revoked)
            }
            Some(salvage) if kept.iter().all(|it| it.salvage != salvage) => Finding::Gone,
            Some(salvage) => match log.read_kept(shard, salvage, table.settings()) {
                Some(disk) => disk.answer(inquiry, is_revoked),
                None => Finding::Reading,
            },
        };
        (self.me.incarnation, finding)
    }

    /// Whether it serves, and is copying for a move. It then needs polling as if it were recovering.
    pub fn is_copying(&self) -> bool {
        matches!(&self.state, State::Serving(serving) if serving.is_copying())
    }

    /// Whether it serves, and is part of the way through copying some peer.
    pub fn is_transferring(&self) -> bool {
        matches!(&self.state, State::Serving(serving) if serving.is_transferring())
    }

    /// Makes the lookups of these keys that follow quicker, and has no other effect. It pays from two keys to
    /// [`PREFETCH_KEYS`](crate::PREFETCH_KEYS).
    pub fn prefetch(visits: &[(&Replica, &[u8], Visit)]) {
        for &(replica, _, visit) in visits {
            fetch_start(replica, offset_of!(Replica, state) + Serving::bytes_for(visit));
        }
        crate::table::prefetch(visits.iter().filter_map(|&(replica, key, visit)| {
            let State::Serving(serving) = &replica.state else { return None };
            fetch_start(&*replica.membership, 1);
            Some((&serving.table, key, visit))
        }));
        for &(replica, key, visit) in visits {
            if let (State::Serving(serving), Visit::Query(version) | Visit::Store(version)) =
                (&replica.state, visit)
            {
                serving.promises.fetch(key, version);
            }
        }
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.state, State::Loading(_))
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.state, State::Serving(_))
    }

    /// In order, the first `limit` keys above `after` of which a serving member lacks the value.
    pub fn lost_keys(&self, after: Option<&[u8]>, limit: usize) -> Option<Vec<Key>> {
        let State::Serving(serving) = &self.state else { return None };
        let keys = serving.table().bare_tags(HashRange::ALL).map(|it| it.key());
        let mut keys: Vec<_> = keys.filter(|&key| after.is_none_or(|after| key > after)).collect();
        keys.sort_unstable();
        Some(keys.into_iter().take(limit).map(Key::new).collect())
    }

    /// While set, writes that would take more memory are told that there is no room, and this
    /// member soon stops taking those that the others complete without it.
    pub fn set_quota(&mut self, quota: impl Into<Quotas>) {
        if let State::Serving(serving) = &mut self.state {
            serving.quota = quota.into();
        }
    }

    /// What counts toward the quota. A rebuild holds what its disk had and what its peers have.
    pub fn memory_bytes(&self) -> u64 {
        match &self.state {
            State::Recovering(Recovering { rebuild, .. })
            | State::Fenced(Fenced { rebuild, .. }) => rebuild.usage_on_disk().memory_bytes(),
            State::Loading(_) | State::Serving(_) => self.tables().0.usage().memory_bytes(),
        }
    }

    /// What a serving member's writes under way take besides.
    pub fn unsettled_bytes(&self) -> u64 {
        if let State::Serving(it) = &self.state { it.table.unsettled_bytes() } else { 0 }
    }

    /// What it remembers of the last few seconds' writes, which grows with their rate.
    pub fn promised_bytes(&self) -> u64 {
        if let State::Serving(it) = &self.state { it.promises.memory_bytes() } else { 0 }
    }

    /// Whether it recovers or gathers, and will free what its peers no longer have if it is left to go on.
    pub fn can_recover(&self) -> bool {
        match &self.state {
            State::Recovering(it) => it.is_under_way(),
            State::Fenced(it) => it.is_replacing_its_disk(),
            State::Loading(_) | State::Serving(_) => false,
        }
    }

    /// Records that have stayed unsettled since the last call, for a coordinator to finish.
    pub fn abandoned(&mut self) -> Vec<(Epoch, Record)> {
        match &mut self.state {
            State::Serving(serving) => serving.abandoned(),
            _ => Vec::new(),
        }
    }

    /// The limits that must be complete before it can forget its tombstones, for a coordinator to raise.
    pub fn wanted_limits(&self) -> Option<(Epoch, Limits)> {
        let State::Serving(serving) = &self.state else { return None };
        Some((serving.epoch(), serving.collector.wanted_limits()?))
    }

    /// The newest record of each register that has a write under way, if this member serves.
    pub fn unsettled(&mut self) -> Vec<Record> {
        match &mut self.state {
            State::Serving(serving) => serving.unsettled(),
            _ => Vec::new(),
        }
    }

    /// Whether one that [`Replica::abandoned`] gave is still its register's newest, and unsettled.
    pub fn holds_unsettled(&self, epoch: Epoch, record: &Record) -> bool {
        let State::Serving(serving) = &self.state else { return false };
        let register = serving.table.get(record.key()).filter(|it| !it.is_settled());
        epoch == serving.epoch() && register.is_some_and(|it| it.newest_tag() == record.tag())
    }

    /// Whether this member serves, and knows that this record or a higher one is complete.
    pub fn has_settled(&self, record: &Record) -> bool {
        matches!(&self.state, State::Serving(serving) if serving.has_settled(record))
    }

    /// As safe as a crash, which is all that this is. The memory now counts as a disk.
    fn begin_again(&mut self) {
        self.me.incarnation = self.unique.draw();
        self.state = State::Recovering(Recovering::new(self.dismantle()));
    }

    fn limits(&self) -> Limits {
        if let State::Serving(it) = &self.state { it.promises.limits } else { Limits::default() }
    }

    fn forget_witnesses(&mut self) {
        match &mut self.state {
            State::Recovering(recovering) => recovering.forget_witnesses(),
            State::Serving(serving) => serving.forget_witnesses(self.me.node),
            State::Loading(_) | State::Fenced(_) => {}
        }
    }

    fn own<'a>(&self, log: &'a dyn Log) -> &'a dyn Log {
        if self.me.is_notary { &NoDisk } else { log }
    }

    /// Only a serving member is a witness, and a fenced one speaks only within its own ballot.
    fn offer(&self, source: Source) -> Option<&Table> {
        match (&self.state, source) {
            (State::Serving(serving), Source::Serving { epoch, membership })
                if serving.epoch() == epoch && membership == self.membership.number() =>
            {
                Some(serving.table())
            }
            (State::Fenced(fenced), Source::Fenced { ballot }) if fenced.ballot() == ballot => {
                Some(fenced.offer())
            }
            (State::Loading(_), _) => None,
            (_, Source::Any) => Some(self.tables().0),
            _ => None,
        }
    }

    /// The shard carries on without this replica, and has the witnesses to bring it back.
    fn is_left_behind(
        &mut self,
        now: Micros,
        peers: &[(NodeId, Report)],
        log: &dyn Log,
        out: &mut dyn Outbox,
    ) -> bool {
        if !self.seems_left_behind(now, peers) {
            self.successors = None;
            return false;
        }
        let (me, membership, unique) = (self.me, &*self.membership, &mut self.unique);
        let context = &mut Context {
            me,
            generation: self.generation,
            membership,
            now,
            must_wait: false,
            unique,
            log,
            out,
        };
        Successors::poll(&mut self.successors, serving_peers(peers), context)
    }

    fn seems_left_behind(&self, now: Micros, peers: &[(NodeId, Report)]) -> bool {
        let (epoch, witnesses) = serving_peers(peers);
        self.membership.is_read_quorum(|node| witnesses.contains(&node))
            && match &self.state {
                State::Serving(serving) => serving.epoch() < epoch,
                State::Fenced(fenced) => fenced.ballot() <= epoch || fenced.is_forgotten(now),
                State::Loading(_) | State::Recovering(_) => false,
            }
    }

    /// Empties the current state, for the caller to replace, into what the disk holds or will.
    fn dismantle(&mut self) -> Rebuild {
        match &mut self.state {
            State::Loading(table) => Rebuild::new(table.take(), Logged::new(table.settings())),
            State::Recovering(recovering) => recovering.rebuild.take(),
            State::Serving(serving) => serving.dismantle(),
            State::Fenced(fenced) => fenced.dismantle(),
        }
    }

    pub fn size(&self) -> crate::Size {
        self.tables().0.size()
    }

    /// The main table, and the one that is being built to replace it.
    fn tables(&self) -> (&Table, Option<&Table>) {
        match &self.state {
            State::Loading(table) => (table, None),
            State::Serving(serving) => (serving.table(), None),
            State::Recovering(Recovering { rebuild, .. })
            | State::Fenced(Fenced { rebuild, .. }) => (rebuild.cached(), Some(rebuild.proven())),
        }
    }
}

impl Context<'_> {
    /// A witness must have this member's membership. One that has a newer may be all that stands
    /// between it and a read quorum which the shard has left behind.
    fn serving_in(&self, epoch: Epoch) -> Source {
        Source::Serving { epoch, membership: self.membership.number() }
    }

    /// Puts the preferred peers first. Within each group the order differs from one member and one
    /// `attempt` to the next, which spreads the work and moves on from a peer that has failed.
    fn prefer(&self, peers: &mut [NodeId], attempt: usize, is_preferred: impl Fn(NodeId) -> bool) {
        peers.sort_by_key(|&peer| !is_preferred(peer));
        let turn = usize::from(self.me.shard) + usize::from(self.me.node) + attempt;
        for group in peers.chunk_by_mut(|&a, &b| is_preferred(a) == is_preferred(b)) {
            group.rotate_left(turn % group.len());
        }
    }
}
