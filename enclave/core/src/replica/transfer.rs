//! Copying one peer's state. Recovery, catch-up, a move's copy and the operator's gathering all use it.
//!
//! The member compares the fingerprints of ever narrower ranges of hash order, until it has only a few
//! registers in a range that differs. It then sends their checksums, and the peer sends its other
//! registers. An empty member has few registers in any range, so it asks for whole pages at once.
//!
//! There is no snapshot. When a transfer is done, then for each register there was a moment after
//! it began at which the peer was the `Source` asked for and held no tag that the target lacks,
//! nor the value of a tag that the target has bare. A key that the peer lacks counts as a tombstone at its
//! [horizon](crate::protocol::horizon), so a transfer begins again if that moves. If it keeps having to, the peer
//! [holds its horizon still](super::retention).

use std::collections::{BTreeMap, BTreeSet};

use super::Context;
use super::pull::{Arrival, Progress, Puller};
use super::source::{MOST_BITS, most_questions};
use crate::flow::timing::TARGET;
use crate::table::Table;
use crate::{
    Checksum, Difference, Fingerprint, HashRange, Key, Limits, Log, Micros, NodeId, Page, Parts,
    Pull, Question, RangeAnswer, Record, ShardId, Tag, Usage,
};

/// Four parts at a step take the fewest bytes. A distant peer is asked for more, and for fuller pages, to save round trips.
const NEAR_BITS: u8 = 2;

/// Where a transfer puts what it learns.
pub(super) trait Target {
    /// The peer has answered, and has these limits.
    fn begin(&mut self, limits: Limits);

    /// The peer holds this much.
    fn expect(&self, _usage: Usage, _shard: ShardId, _log: &dyn Log) {}

    /// What the peer is compared with.
    fn compared(&self) -> &Table;

    /// Whether a part of that table counts only if the peer has it too.
    fn has_unconfirmed(&self) -> bool {
        false
    }

    /// The peer has each of that table's registers in this range, except these.
    fn confirm(&mut self, _range: HashRange, _except: &[Key]) {}

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log);

    /// The peer lacks this key, and the compared table has no record of it below the peer's horizon.
    fn on_absent(&mut self, _key: &[u8], _horizon: Tag, _: ShardId, _: &dyn Log) {}

    /// Whether a peer's horizon counts.
    fn believes_horizons(&self) -> bool {
        true
    }

    /// It has all that a peer with this horizon had.
    fn take_horizon(&mut self, horizon: Tag, shard: ShardId, log: &dyn Log);

    /// As [`Target::learn`] of each.
    fn learn_settled(&mut self, records: &[Parts], shard: ShardId, log: &dyn Log) {
        records.iter().for_each(|record| self.learn(&record.assemble(), true, shard, log));
    }
}

#[derive(Clone, Hash)]
pub(super) struct Transfer {
    puller: Puller,
    /// `None` until the peer has answered.
    peer_usage: Option<Usage>,
    peer_horizon: Tag,
    /// How often that has moved, in this attempt and in those that it follows.
    pub restarts: u8,
    /// Without the peer's horizon, the target has only learnt some records.
    pub takes_horizon: bool,
    /// What it asks first.
    opening: Pull,
    /// The ranges that differ and that no pull in flight asks about, each with whether to fetch all of it.
    differing: BTreeMap<HashRange, bool>,
    positions_left: u128,
}

impl Transfer {
    pub fn new(puller: Puller) -> Transfer {
        Transfer::opening_with(Pull::Fingerprint, puller)
    }

    pub fn opening_with(opening: Pull, puller: Puller) -> Transfer {
        Transfer {
            puller,
            peer_usage: None,
            peer_horizon: Tag::NONE,
            restarts: 0,
            takes_horizon: true,
            opening,
            differing: BTreeMap::new(),
            positions_left: HashRange::ALL.width(),
        }
    }

    pub fn peer(&self) -> NodeId {
        self.puller.peer
    }

    pub fn puller(&self) -> &Puller {
        &self.puller
    }

    /// How much of hash order it has yet to compare or copy.
    pub fn positions_left(&self) -> u128 {
        self.positions_left
    }

    /// Whether it has more to ask, with no page on its way.
    pub fn is_between_pages(&self) -> bool {
        !self.differing.is_empty() && self.puller.is_idle()
    }

    /// `table` is the one that the target has [compared](Target::compared).
    pub fn poll(&mut self, table: &Table, context: &mut Context) -> Progress {
        let wants_a_turn = self.is_between_pages() && !context.must_wait;
        if wants_a_turn && !context.out.take_turn_for_page(self.puller.peer) {
            return Progress::Running;
        }
        let distance = context.out.distance_to(self.puller.peer);
        self.puller.poll(context, |is_idle| match self.peer_usage {
            None => is_idle.then(|| self.opening.clone()),
            Some(_) if self.differing.is_empty() => None,
            Some(usage) => {
                let questions = next_questions(&mut self.differing, table, usage, distance);
                Some(Pull::Ranges(questions, self.restarts))
            }
        })
    }

    pub fn on_page(&mut self, arrival: &mut Arrival, target: &mut impl Target) {
        match self.puller.accept(arrival) {
            None => return,
            Some((
                Pull::Fingerprint | Pull::Promise(_),
                Page::Fingerprint { fingerprint, usage, limits, horizon, .. },
            )) => {
                self.peer_horizon = horizon;
                target.begin(limits);
                target.expect(usage, arrival.shard, arrival.log);
                self.peer_usage = Some(usage);
                self.compare(HashRange::ALL, fingerprint, target);
            }
            Some((Pull::Ranges(..), Page::Ranges(_, horizon))) if horizon != self.peer_horizon => {
                self.puller.begin_again();
                *self = Transfer {
                    restarts: self.restarts.saturating_add(1),
                    ..Transfer::opening_with(self.opening.clone(), self.puller.clone())
                };
            }
            Some((Pull::Ranges(questions, _), Page::Ranges(answers, _))) => {
                let mut answers = answers.into_iter();
                for (range, question) in questions {
                    match (question, answers.next()) {
                        (_, Some(RangeAnswer::Parts(theirs))) => {
                            self.compare_parts(range, theirs, target)
                        }
                        (Question::Records { held }, Some(RangeAnswer::Records(difference))) => {
                            self.apply(range, &held, difference, arrival, target)
                        }
                        (Question::Parts { .. }, Some(_)) => self.puller.is_refused = true,
                        (question, None) => {
                            let is_whole = question == Question::Records { held: Vec::new() };
                            self.differing.insert(range, is_whole);
                        }
                    }
                }
            }
            Some(_) => self.puller.is_refused = true,
        }
        if let (0, Some(horizon)) = (self.positions_left, self.horizon(target))
            && self.takes_horizon
        {
            target.take_horizon(horizon, arrival.shard, arrival.log);
        }
    }

    /// The peer's, if it has one that counts.
    fn horizon(&self, target: &impl Target) -> Option<Tag> {
        Some(self.peer_horizon).filter(|&it| it != Tag::NONE && target.believes_horizons())
    }

    fn compare_parts(
        &mut self,
        range: HashRange,
        theirs: Vec<Fingerprint>,
        target: &mut impl Target,
    ) {
        let parts = Vec::from_iter(range.split(theirs.len().max(2).ilog2() as u8));
        if parts.len() != theirs.len() {
            return self.puller.is_refused = true;
        }
        parts.into_iter().zip(theirs).for_each(|(part, theirs)| self.compare(part, theirs, target));
    }

    fn compare(&mut self, range: HashRange, theirs: Fingerprint, target: &mut impl Target) {
        let table = target.compared();
        // A fingerprint says nothing of values.
        let is_same = theirs == table.range_fingerprint(range) && !table.has_bare_tags(range);
        let does_absence_count = target.has_unconfirmed() || self.horizon(target).is_some();
        if is_same || (theirs == table.empty_fingerprint() && !does_absence_count) {
            target.confirm(range, &[]);
            self.positions_left -= range.width();
        } else {
            self.differing.insert(range, false);
        }
    }

    fn apply(
        &mut self,
        range: HashRange,
        held: &[Checksum],
        Difference { settled, unsettled, lacked, rest }: Difference,
        arrival: &Arrival,
        target: &mut impl Target,
    ) {
        let Some(settled) = settled.records() else { return self.puller.is_refused = true };
        let table = target.compared();
        let (shared, others): (Vec<_>, Vec<_>) = table.range(range).partition(|register| {
            let checksum = table.checksum(register);
            // A bare tag may have the checksum that was sent for another register.
            held.contains(&checksum) && !lacked.contains(&checksum) && !register.has_bare_tag()
        });
        // Checksums may have collided, or the table may have changed since it was asked. Nothing is left out of
        // a whole range, so that is taken even from a peer which has another digest key.
        if !held.is_empty() && table.part_fingerprint(range, &shared, &others) != rest {
            self.differing.insert(range, true);
            return;
        }
        // To replace a record where it lies is far quicker than to take it out first. Both lists are in hash order.
        let mut rest = &settled[..];
        let others = others.iter().filter(|ours| {
            let Some(at) = rest.iter().position(|it| it.key == ours.key()) else { return true };
            rest = &rest[at..];
            rest[0].tag <= ours.newest_tag()
        });
        let others = Vec::from_iter(others.map(|it| Key::new(it.key())));
        target.confirm(range, &others);
        if let Some(horizon) = self.horizon(target).filter(|_| !others.is_empty()) {
            let sent = BTreeSet::from_iter(
                settled.iter().map(|it| it.key).chain(unsettled.iter().map(Record::key)),
            );
            for key in others.iter().filter(|key| !sent.contains(&key[..])) {
                if target.compared().get(key).is_some_and(|it| it.newest_tag() < horizon) {
                    target.learn(
                        &Record::tombstone(key, horizon),
                        true,
                        arrival.shard,
                        arrival.log,
                    );
                } else {
                    target.on_absent(key, horizon, arrival.shard, arrival.log);
                }
            }
        }
        target.learn_settled(&settled, arrival.shard, arrival.log);
        unsettled.iter().for_each(|record| target.learn(record, false, arrival.shard, arrival.log));
        self.positions_left -= range.width();
    }
}

/// Takes the first ranges out of `differing`. Going in hash order keeps that short, and fills a table fastest.
fn next_questions(
    differing: &mut BTreeMap<HashRange, bool>,
    table: &Table,
    peer_usage: Usage,
    distance: Micros,
) -> Vec<(HashRange, Question)> {
    let settings = table.settings();
    // Sizes are only estimates, and a range that does not fit a page costs a round trip.
    let (most_bits, quarters) = if distance < TARGET { (NEAR_BITS, 2) } else { (MOST_BITS, 3) };
    let room = settings.page_bytes as u64 * quarters / 4;
    let (mut questions, mut bytes) = (Vec::new(), 0);
    while questions.len() < most_questions(settings, distance)
        && let Some((range, is_whole)) = differing.pop_first()
    {
        let count = if is_whole { 0 } else { table.range_len(range) };
        let can_split = range.depth() < HashRange::MAX_DEPTH;
        if count > settings.leaf_keys() && can_split {
            let bits = count.div_ceil(settings.leaf_keys()).next_power_of_two().ilog2() as u8;
            questions.push((range, Question::Parts { bits: bits.min(most_bits) }));
            continue;
        }
        let expected = peer_usage.registers.unbounded_shr(range.depth().into());
        let missing = expected.saturating_sub(count as u64);
        let size = missing * (peer_usage.bytes / peer_usage.registers.max(1));
        if size > room && missing > 1 {
            differing.extend(range.split(1).map(|half| (half, is_whole)));
        } else if size > room.saturating_sub(bytes) && !questions.is_empty() {
            differing.insert(range, is_whole);
            break;
        } else {
            // The peer may have the value of a bare tag, and no fingerprint would show it.
            let held = table.range(range).take(count).filter(|it| !it.has_bare_tag());
            let held = held.map(|it| table.checksum(&it)).collect();
            questions.push((range, Question::Records { held }));
            bytes += size;
        }
    }
    questions
}
