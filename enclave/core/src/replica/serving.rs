//! A member that is known to hold everything it has ever helped to complete.

use std::collections::{BTreeMap, VecDeque};
use std::mem::offset_of;

use super::collector::Collector;
use super::logged::Logged;
use super::promises::Promises;
use super::pull::{Arrival, Progress, Puller};
use super::quota::Quotas;
use super::rebuild::Rebuild;
use super::retention::Hold;
use super::transfer::{Target, Transfer};
use super::witnesses::Witnesses;
use super::{Context, Me};
use crate::flow::timing::is_due;
use crate::protocol::unique::Unique;
use crate::table::register::{Pending, Register};
use crate::table::{Table, Visit};
use crate::watch::feed::Feed;
use crate::{
    Answer, Content, Digest, Entry, Epoch, Era, Exposure, Fingerprint, Found, Held, Keeping, Lack,
    Limits, Log, Micros, Newest, NodeId, Position, Prepare, Promised, Reading, Record, Refusal,
    Report, Request, RoundId, ShardId, Standing, Tag,
};

/// How often a replica compares itself with one of the others, to pick up writes that it missed.
const CATCH_UP_INTERVAL: Micros = crate::HEALING / 2;

/// A peer's report is up to a second old, and a member is polled twice in that time.
const RECENT_DIGESTS: usize = 4;

#[derive(Clone, Hash)]
#[repr(C)]
pub(super) struct Serving {
    epoch: Epoch,
    pub quota: Quotas,
    /// Only while somebody watches the shard.
    pub feed: Option<Box<Feed>>,
    /// As the vouch gave it, or the members that this one recovered among.
    pub era: Era,
    pub table: Table,
    pub promises: Promises,
    pub logged: Logged,
    pub keeping: Keeping,
    pub collector: Collector,
    pub hold: Hold,
    catch_up: Option<Transfer>,
    catch_up_at: Option<Micros>,
    catch_ups: usize,
    /// The last few that a poll has found. A peer that reports one of them had nothing that this member lacks.
    recent_digests: VecDeque<Digest>,
    /// When a catch-up was last due.
    digest_at_catch_up: Option<Digest>,
    /// Each peer's [contents] when a catch-up last turned to it, and whether that was done. A peer that has merely
    /// fallen behind differs for as long as it does, and would send its outdated records each time.
    copied: BTreeMap<NodeId, ((Fingerprint, u64), bool)>,
    /// How often it has left a slow peer since a catch-up was last done. If each attempt began with a short wait, one
    /// behind its own narrow link would spend them all on pages that it then throws away.
    catch_up_departures: u32,
    /// The [restarts](Transfer::restarts) since a catch-up was last done.
    catch_up_restarts: u8,
    /// The ballot of the last order of a move that has been carried out.
    pub obeyed: Epoch,
    copy: Option<Box<Copying>>,
}

/// The step of a move in which the new side takes over what the old side alone completed.
#[derive(Clone, Hash)]
struct Copying {
    ballot: Epoch,
    witnesses: Witnesses,
    /// Once the witnesses have been copied, the position that must be flushed.
    logged: Option<Position>,
}

impl Serving {
    /// `logged` is of `table`.
    pub fn new(epoch: Epoch, table: Table, logged: Logged) -> Serving {
        let mut collector = Collector::default();
        collector.has_tombstones = table.size().live < table.size().registers;
        Serving {
            epoch,
            era: 0,
            keeping: Keeping::default(),
            collector,
            table,
            logged,
            promises: Promises::new(epoch),
            quota: Quotas::default(),
            hold: Hold::default(),
            catch_up: None,
            catch_up_at: None,
            catch_ups: 0,
            recent_digests: VecDeque::new(),
            digest_at_catch_up: None,
            copied: BTreeMap::new(),
            catch_up_departures: 0,
            catch_up_restarts: 0,
            obeyed: 0,
            copy: None,
            feed: None,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// A report of the same epoch has another era only if it is from before a restore, and those do not last.
    pub fn learn_era(&mut self, peers: &[(NodeId, Report)]) {
        let periods = peers.iter().filter_map(|(_, report)| report.serving_period());
        let mut eras = periods.filter(|it| it.epoch == self.epoch && it.era != 0).map(|it| it.era);
        if self.era == 0 {
            self.era = eras.next().filter(|&one| eras.all(|it| it == one)).unwrap_or(0);
        }
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    /// How much of it a visit reads, with the tag of its state in front.
    pub fn bytes_for(visit: Visit) -> usize {
        align_of::<Serving>()
            + match visit {
                Visit::Read | Visit::Compare(_) | Visit::Confirm => offset_of!(Serving, promises),
                Visit::Query(_) | Visit::Settle => offset_of!(Serving, logged),
                Visit::Store(_) => offset_of!(Serving, keeping),
            }
    }

    /// The answer may leave once the log is durable up to where this puts `after`.
    pub fn answer(
        &mut self,
        request: &Request,
        from: NodeId,
        me: Me,
        unique: &mut Unique,
        log: &dyn Log,
        after: &mut Position,
    ) -> Result<(Epoch, Answer), Refusal> {
        let answer = match *request {
            Request::Store { epoch, .. }
            | Request::RaiseLimits { epoch, .. }
            | Request::Confirm { epoch, .. }
                if epoch != self.epoch =>
            {
                return Err(Refusal::Outdated);
            }
            // An earlier incarnation's store may have been lost with its memory.
            Request::Confirm { incarnation: Some(stored), .. } if stored != me.incarnation => {
                return Err(Refusal::Outdated);
            }
            Request::Query { .. } | Request::Store { .. } if log.is_backlogged() => {
                return Err(Refusal::Backlogged);
            }
            Request::Query { size_bytes: 1.., .. } if self.quota.is_crowded() => {
                return Err(Refusal::Backlogged);
            }
            Request::Store { ref record, parent, .. }
                if self.quota.refuses(record, parent, &self.table) =>
            {
                return Err(Refusal::Backlogged);
            }
            Request::Read { ref key, have } => match self.table.get(key) {
                register if from == me.node && register.is_none_or(|it| it.is_settled()) => {
                    Answer::AtRest(self.read(register, have), self.table.secret_digest())
                }
                register => Answer::Read(self.read(register, have)),
            },
            // The digest covers every register's newest and settled tags. So this one is at rest
            // here too, and at rest only the settled record is exposed.
            // But a key that both lack may have been written and forgotten here since the other's horizon.
            Request::Compare { have, digest, .. }
                if digest == self.table.secret_digest()
                    && !(have.is_horizon() && have < self.table.horizon()) =>
            {
                Answer::Read(Reading { exposed: Exposure::firm(have), ..Reading::default() })
            }
            Request::Compare { ref key, have, .. } => {
                Answer::Read(self.read(self.table.get(key), have))
            }
            Request::Query { ref key, version, size_bytes, ref prepare } => {
                // Only replicas' promises count, and every write quorum has one of each read quorum of those.
                let prepare = prepare.as_ref().filter(|_| !me.is_notary);
                Answer::Newest(self.query(key, version, size_bytes as usize, prepare))
            }
            Request::Store { ref record, parent, .. }
                if !(me.is_notary || self.promises.accept(record, parent)) =>
            {
                Answer::Outbid(self.promises.promised(record.key(), record.tag().version))
            }
            Request::RaiseLimits { limits, .. } => self.store_limits(limits, me, log),
            Request::Store { ref record, limits, .. } => {
                // The reply says that this record or a higher one is on the disk.
                if (log.may_lack_records() || log.is_behind(me.shard))
                    && let Some(held) = self.table.newest(record.key())
                    && !record.outranks(Some(&held))
                {
                    self.logged.append(Entry::Keep(held), me.shard, log);
                }
                self.promises.on_stored(record.tag());
                self.learn(record, false, me.shard, log);
                *after = self.logged.position;
                self.store_limits(limits, me, log)
            }
            Request::Confirm { ref key, confirmation, .. } => {
                if !self.table.confirm(key, confirmation) {
                    return Err(Refusal::Outdated);
                }
                Answer::Confirmed
            }
            Request::List { bucket, ref after } => {
                let (page, more) = crate::Listing::page(&self.table, bucket, after.as_deref());
                Answer::Keys { page, more }
            }
            Request::Follow { since, ref interest, wants_hints } => {
                Answer::Excerpt(Box::new(self.excerpt(since, interest, wants_hints, unique)))
            }
        };
        Ok((self.epoch, answer))
    }

    pub fn settle(&mut self, epoch: Epoch, key: &[u8], tag: Tag, limits: Limits) {
        self.promises.on_complete(epoch, limits);
        if epoch == self.epoch {
            self.table.settle(key, tag);
            // Every later write will outrank this record, and so these too.
            self.promises.release(key, |it| it.tag(epoch, 0) <= tag);
            self.on_settled(key);
        }
    }

    pub fn retract(&mut self, key: &[u8], attempt: RoundId) {
        self.table.with_pending(key, |pending| pending.confirmations.retract(attempt));
    }

    pub fn abandoned(&mut self) -> Vec<(Epoch, Record)> {
        let records = self.table.select_unsettled(Pending::sweep);
        records.into_iter().map(|record| (self.epoch, record)).collect()
    }

    pub fn unsettled(&mut self) -> Vec<Record> {
        self.table.select_unsettled(|_| true)
    }

    pub fn has_settled(&self, record: &Record) -> bool {
        self.table.get(record.key()).map_or(self.table.horizon(), |it| it.settled_tag())
            >= record.tag()
    }

    pub fn begin_copy(&mut self, ballot: Epoch, me: NodeId) {
        if self.obeyed < ballot && self.copy.as_ref().is_none_or(|copy| copy.ballot < ballot) {
            let witnesses = Witnesses::including(me);
            self.copy = Some(Box::new(Copying { ballot, witnesses, logged: None }));
            self.promises.copied = self.promises.limits.of_earlier_memberships;
            self.promises.has_copied_all = false;
        }
    }

    pub fn is_copying(&self) -> bool {
        self.copy.is_some()
    }

    pub fn is_transferring(&self) -> bool {
        self.catch_up.is_some()
            || self.copy.as_ref().is_some_and(|it| !it.witnesses.is_between_passes())
            || self.collector.is_transferring()
    }

    pub fn on_new_membership(&mut self) {
        self.promises.on_new_membership();
        self.collector.forget_witnesses();
        self.copy = None;
    }

    pub fn forget_witnesses(&mut self, me: NodeId) {
        self.collector.forget_witnesses();
        if let Some(copy) = self.copy.as_mut().filter(|copy| copy.logged.is_none()) {
            copy.witnesses = Witnesses::including(me);
        }
    }

    /// Whether it has no background work, unless a peer's report gives it some.
    pub fn is_idle(&self) -> bool {
        self.catch_up.is_none()
            && self.copy.is_none()
            && self.collector.is_idle()
            && self.promises.is_empty()
            && self.table.is_at_rest()
    }

    /// Does the background work.
    pub fn poll(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        self.promises.poll(context.now, self.table.settings(), self.quota.must_forget);
        self.table.shrink();
        self.feed.take_if(|feed| !feed.poll(self.table.settings().memberships.len(), context.now));
        self.hold.poll(self.table.settings().collection_period, context.now);
        self.carry_on_copying(peers, context);
        self.catch_up(peers, context);
        self.collect(peers, context);
    }

    pub fn on_page(&mut self, arrival: &mut Arrival) {
        if let Some(mut transfer) = self.catch_up.take() {
            transfer.on_page(arrival, self);
            self.catch_up_restarts = transfer.restarts;
            self.catch_up = Some(transfer);
        }
        if let Some(mut copy) = self.copy.take() {
            copy.witnesses.on_page(arrival, self);
            self.copy = Some(copy);
        }
        self.on_collector_page(arrival);
    }

    pub fn dismantle(&mut self) -> Rebuild {
        Rebuild::new(self.table.take(), self.logged)
    }

    pub fn read(&self, register: Option<Register>, have: Tag) -> Reading {
        read_in_place(register.as_ref(), have, self.table.horizon()).map(|it| it.to_record())
    }

    fn store_limits(&mut self, limits: Limits, me: Me, log: &dyn Log) -> Answer {
        self.promises.limits.raise_to(limits);
        // A limit needs no disk, so its reply must not pass for a sign that the disk works.
        let lacks_room = self.quota.is_reached() || log.is_backlogged() || self.quota.is_crowded();
        Answer::Stored { incarnation: me.incarnation, lacks_room }
    }

    fn query(
        &mut self,
        key: &[u8],
        version: u64,
        size_bytes: usize,
        prepare: Option<&Prepare>,
    ) -> Newest {
        let register = self.table.get(key);
        let mut is_settled = register.is_none_or(|it| it.is_settled());
        let grows = register.is_none_or(|it| size_bytes > it.size_bytes());
        let is_blind = prepare.is_none_or(|it| !it.is_a_change);
        let is_needed = |tag: Tag| tag.version >= version.max(is_blind.into());
        let (mut tag, mut found) = match register {
            None => (self.table.horizon(), Found::Nothing),
            Some(it) if is_needed(it.newest_tag()) => (it.newest_tag(), Found::Record(it.newest())),
            Some(it) => {
                (it.newest_tag(), Found::Withheld { has_value: it.content() != Content::Tombstone })
            }
        };
        // The contest for a version goes on beneath a higher one, so that each contender learns who won.
        if let Some(&since) = prepare.and_then(|prepare| prepare.attempts.first())
            && tag.version > version
            && let Some(accepted) = self.promises.accepted(key, version, since)
        {
            (tag, is_settled) = (Tag::of(accepted), false);
            found = accepted.cloned().map_or(Found::Withheld { has_value: false }, Found::Record);
        }
        // A write need not outrank its own reservation.
        let reserved = self.promises.reserved(key, version);
        let settled = register.map_or(Tag::NONE, |it| it.settled_tag());
        let promise = prepare.map(|it| self.promises.prepare(key, version, it, tag, settled));
        Newest {
            tag,
            is_settled,
            no_room: self.quota.is_reached() && grows,
            found,
            era: self.era,
            promise: promise.unwrap_or_default(),
            promised: Promised { reserved, ..self.promises.promised(key, version) },
        }
    }

    fn carry_on_copying(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let Some(copy) = &mut self.copy else { return };
        if copy.logged.is_none() && copy.witnesses.poll(self.epoch, peers, &self.table, context) {
            // This member will stand for the old side's holders, which exposed these records.
            self.table.expose_unsettled();
            self.promises.has_copied_all = true;
            copy.logged = Some(self.logged.position);
        }
        if copy.logged.is_some_and(|logged| logged <= context.log.durable())
            && !context.log.may_lack_records()
            && !context.log.is_behind(context.me.shard)
        {
            self.obeyed = self.obeyed.max(copy.ballot);
            self.copy = None;
        }
    }

    /// Picks up the writes that this member has missed, which keeps reads to one round.
    fn catch_up(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        if !self.recent_digests.contains(&self.table.digest()) {
            self.recent_digests.truncate(RECENT_DIGESTS - 1);
            self.recent_digests.push_front(self.table.digest());
        }
        // Shards start at different points of the interval, so that they do not all go at once.
        let stagger = Micros::from(context.me.shard) * 37_000 % CATCH_UP_INTERVAL;
        let due = *self.catch_up_at.get_or_insert(context.now.saturating_add(stagger));
        if self.catch_up.is_none() && is_due(due, CATCH_UP_INTERVAL, context.now) {
            self.catch_up_at = Some(context.now.saturating_add(CATCH_UP_INTERVAL));
            // A peer that has forgotten a key can come back to a digest from before that was written.
            if self.digest_at_catch_up.replace(self.table.digest()) == Some(self.table.digest()) {
                self.recent_digests.truncate(1);
            }
            let differing = self.differing(peers, context);
            self.catch_ups += 1;
            let turn = self.catch_ups.checked_rem(differing.len());
            self.catch_up = turn.map(|turn| self.transfer_from(differing[turn], peers, context));
        }
        if let Some(slow) = self.catch_up.as_ref().map(Transfer::puller) {
            let others = in_turn(self.differing(peers, context), Some(slow.peer));
            if let Some(peer) = slow.quicker(others, self.catch_up_departures, context) {
                self.catch_up = Some(self.transfer_from(peer, peers, context));
                self.catch_up_departures += 1;
            }
        }
        let holds_horizon = self.holds_horizon();
        let Some(transfer) = &mut self.catch_up else { return };
        transfer.restarts = self.catch_up_restarts;
        transfer.takes_horizon = !holds_horizon;
        let report = peers.iter().find(|it| it.0 == transfer.peer());
        let fits =
            report.is_none_or(|it| self.quota.may_copy(&it.1, &self.table, context.me.is_notary));
        let progress = fits.then(|| transfer.poll(&self.table, context));
        self.copied.entry(transfer.peer()).and_modify(|it| it.1 = progress == Some(Progress::Done));
        if progress == Some(Progress::Done) {
            (self.catch_up_restarts, self.catch_up_departures) = (0, 0);
        }
        self.catch_up.take_if(|_| progress != Some(Progress::Running));
    }

    /// The replicas that have other tags, or more values: one may have come back with the value of a bare tag.
    fn differing(&self, peers: &[(NodeId, Report)], context: &Context) -> Vec<NodeId> {
        let takes_writes = |node| {
            let standing = Standing::Serving { epoch: self.epoch, writable: true };
            context.membership.is_replica(node)
                && (node == context.me.node
                    || peers.iter().any(|it| (it.0, it.1.standing) == (node, standing)))
        };
        // Such a quorum has every complete record.
        let spares_read_only = context.membership.is_read_quorum(takes_writes);
        let differs = |(peer, report): &&(NodeId, Report)| {
            report.standing.serving_epoch() == Some(self.epoch)
                && (!self.recent_digests.contains(&report.digest)
                    || report.lost < self.table.totals().bare.into())
                && context.membership.is_replica(*peer)
                && !(spares_read_only && report.standing.is_read_only())
                && self.copied.get(peer) != Some(&(contents(report), true))
                && self.quota.may_copy(report, &self.table, context.me.is_notary)
        };
        peers.iter().filter(differs).map(|&(peer, _)| peer).collect()
    }

    fn transfer_from(
        &mut self,
        peer: NodeId,
        peers: &[(NodeId, Report)],
        context: &Context,
    ) -> Transfer {
        self.copied.extend(
            peers.iter().find(|it| it.0 == peer).map(|it| (peer, (contents(&it.1), false))),
        );
        Transfer::new(Puller::new(peer, context.serving_in(self.epoch), 2))
    }
}

fn contents(report: &Report) -> (Fingerprint, u64) {
    (report.fingerprint, report.lost)
}

/// Members take turns, so that one that is slow, or keeps timing out, holds up no other.
fn in_turn(mut peers: Vec<NodeId>, last: Option<NodeId>) -> impl Iterator<Item = NodeId> + use<> {
    peers.sort_by_key(|&peer| (Some(peer) <= last, peer));
    peers.into_iter()
}

impl Target for Serving {
    fn compared(&self) -> &Table {
        &self.table
    }

    fn begin(&mut self, limits: Limits) {
        self.promises.limits.raise_to(limits);
        self.promises.copied = self.promises.copied.max(limits.of_earlier_memberships);
    }

    fn take_horizon(&mut self, horizon: Tag, shard: ShardId, log: &dyn Log) {
        self.raise_horizon(horizon, shard, log);
    }

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log) {
        if self.is_below_horizon(record) {
            return;
        }
        if record.content() == Content::Tombstone && record.tag().version == 0 {
            self.collector.has_tombstones = true;
        }
        if is_settled {
            self.on_settled(record.key());
        }
        if let Some(held) = self.table.insert(record, is_settled) {
            self.logged.keep(record, held, shard, log);
        }
    }
}

/// Records at or below `have` are left out.
#[inline]
fn read_in_place<'a>(register: Option<&'a Register>, have: Tag, horizon: Tag) -> Reading<Held<'a>> {
    let Some(register) = register else {
        return Reading {
            exposed: Exposure::firm(horizon),
            lacks: Lack::Record,
            ..Reading::of_nothing()
        };
    };
    let exposed = register.exposed();
    let is_whole = register.settled_content() != Some(Content::Bare);
    let (highest, settled) =
        (exposed.highest(), if is_whole { register.settled_tag() } else { Tag::NONE });
    let is_absent =
        settled == Tag::NONE && register.pending().is_some_and(|it| it.absent_at == exposed.firm);
    let is_needed = highest > have && highest > if is_absent { exposed.firm } else { settled };
    let unsettled = register.unsettled().iter().find(|record| is_needed && record.tag() >= highest);
    Reading {
        exposed,
        settled: if settled > have { register.settled_in_place() } else { None },
        unsettled: unsettled.map(Held::from),
        lacks: match register.content() {
            Content::Bare => Lack::Value,
            _ if is_absent => Lack::Record,
            _ => Lack::Nothing,
        },
    }
}
