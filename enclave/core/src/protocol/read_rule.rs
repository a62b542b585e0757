//! What the replies to one read add up to. Whom to ask, and when, is decided elsewhere.
//!
//! Any read quorum includes a member that confirmed each write which was complete when the read
//! began, and that member shows it as exposed. So the highest `exposed` of any read quorum is a
//! *floor* below which the answer would be stale. Returning only a complete record is what stops a
//! later read from going backwards. Nearly always the first replies hold such a record.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::{Epoch, Exposure, Membership, NodeId, Record, Tag};

/// One member's reply to a read. Neither record is ever a bare tag.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reading<R = Record> {
    pub exposed: Exposure,
    pub settled: Option<R>,
    /// A record at least as high as all of `exposed`, if `settled` is not.
    pub unsettled: Option<R>,
    pub lacks: Lack,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Lack {
    #[default]
    Nothing,
    /// The member's newest record is a bare tag.
    Value,
    /// It has no settled record, and what it exposes firmly is a tombstone at its [horizon](crate::protocol::horizon).
    Record,
}

/// The replies to one read. Each must have been made after the read began.
#[derive(Clone, Default, Hash)]
pub struct Readings {
    epoch: Epoch,
    heard: SmallVec<[Heard; 2]>,
    settled: Option<Record>,
    unsettled: Option<Record>,
    /// The highest horizon of a member that has no settled record.
    absent_at: Tag,
}

#[derive(Clone, Copy, Hash)]
struct Heard {
    node: NodeId,
    exposed: Exposure,
    lacks_value: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict<'a> {
    /// The replies hold no read quorum.
    TooFew,
    /// The answer. `None` if the register has never been written, or its tombstone has been forgotten.
    Current(Option<&'a Record>),
    /// No settled record reaches the floor. This one does, and is the answer once it is complete.
    Unsettled(&'a Record),
    /// No record in hand reaches this floor.
    Missing(Tag),
}

impl Default for Reading {
    fn default() -> Reading {
        Reading::of_nothing()
    }
}

impl Reading {
    /// As [`Readings::settled_tag`].
    pub(crate) fn settled_tag(&self) -> Tag {
        let absent_at = if self.lacks == Lack::Record { self.exposed.firm } else { Tag::NONE };
        Tag::of(self.settled.as_ref()).max(absent_at)
    }
}

impl<R> Reading<R> {
    /// Of a register that has never been written.
    pub(crate) fn of_nothing() -> Reading<R> {
        Reading {
            exposed: Exposure::default(),
            settled: None,
            unsettled: None,
            lacks: Lack::Nothing,
        }
    }

    #[inline]
    pub(crate) fn map<'a, T>(&'a self, convert: impl Fn(&'a R) -> T) -> Reading<T> {
        let Reading { exposed, ref settled, ref unsettled, lacks } = *self;
        let [settled, unsettled] = [settled, unsettled].map(|it| it.as_ref().map(&convert));
        Reading { exposed, settled, unsettled, lacks }
    }
}

impl Readings {
    /// A quorum is of one epoch, since a member that was left behind in an old epoch must not make
    /// up the numbers in a new one. So a reply from an older epoch is dropped, and one from a newer
    /// epoch voids all that came before it.
    pub fn hear(&mut self, node: NodeId, epoch: Epoch, reading: Reading) {
        if epoch < self.epoch {
            return;
        }
        if epoch > self.epoch {
            *self = Readings { epoch, ..Readings::default() };
        }
        let Reading { exposed, settled, unsettled, lacks } = reading;
        let lacks_value = lacks == Lack::Value;
        if lacks == Lack::Record {
            self.absent_at = self.absent_at.max(exposed.firm);
        }
        // Any reply that was made after the read began will do, so the lowest is kept.
        let height = |exposed: Exposure| (exposed.firm, exposed.highest());
        match self.heard.iter_mut().find(|heard| heard.node == node) {
            Some(heard) => {
                heard.exposed = std::cmp::min_by_key(heard.exposed, exposed, |it| height(*it));
                heard.lacks_value = lacks_value;
            }
            None => self.heard.push(Heard { node, exposed, lacks_value }),
        }
        for (held, offered) in [(&mut self.settled, settled), (&mut self.unsettled, unsettled)] {
            if Tag::of(offered.as_ref()) > Tag::of(held.as_ref()) {
                *held = offered;
            }
        }
    }

    pub fn verdict(&self, membership: &Membership) -> Verdict<'_> {
        let Some(floor) = self.floor(membership) else { return Verdict::TooFew };
        match &self.unsettled {
            _ if self.settled_tag() >= floor => {
                Verdict::Current(self.settled.as_ref().filter(|it| it.tag() > self.absent_at))
            }
            Some(record) if record.tag() >= floor => Verdict::Unsettled(record),
            _ => Verdict::Missing(floor),
        }
    }

    /// The epoch of the replies that count.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn is_empty(&self) -> bool {
        self.heard.is_empty()
    }

    /// Whether a reply from this node counts.
    pub fn includes(&self, node: NodeId) -> bool {
        self.of(node).is_some()
    }

    /// Records at or below this need not be sent again.
    pub fn settled_tag(&self) -> Tag {
        Tag::of(self.settled.as_ref()).max(self.absent_at)
    }

    /// The bare tag that this node has in place of its newest record, if any.
    pub(crate) fn bare_tag(&self, node: NodeId) -> Option<Tag> {
        self.of(node).filter(|heard| heard.lacks_value).map(|heard| heard.exposed.firm)
    }

    /// No record that was complete when the read began is above this. Every read quorum includes
    /// a member that confirmed it, so the most favourable one will do.
    pub fn floor(&self, membership: &Membership) -> Option<Tag> {
        let ceilings = self.heard.iter().map(|heard| (self.ceiling(heard.exposed), heard.node));
        let (first, _) = ceilings.clone().next()?;
        if !membership.is_read_quorum(|node| self.includes(node)) {
            return None;
        }
        // Nearly always they agree, and then it makes no difference which quorum is taken.
        if ceilings.clone().skip(1).all(|(ceiling, _)| ceiling == first) {
            return Some(first);
        }
        let mut ceilings: SmallVec<[_; 8]> = ceilings.collect();
        ceilings.sort_unstable();
        let is_quorum = |&last: &usize| {
            membership.is_read_quorum(|node| ceilings[..=last].iter().any(|it| it.1 == node))
        };
        (0..ceilings.len()).find(is_quorum).map(|last| ceilings[last].0)
    }

    /// A round that its decider has not reached has completed nothing.
    fn ceiling(&self, exposed: Exposure) -> Tag {
        let Some((tag, decider)) = exposed.conditional else { return exposed.firm };
        let decided = self.of(decider).map(|heard| heard.exposed.firm);
        exposed.firm.max(decided.map_or(tag, |decided| tag.min(decided)))
    }

    pub(crate) fn touch(&self) {
        self.settled.iter().for_each(Record::touch);
    }

    fn of(&self, node: NodeId) -> Option<&Heard> {
        self.heard.iter().find(|heard| heard.node == node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::exposure::tests::exposure;

    fn floor(replies: &[(NodeId, Exposure)]) -> Option<u64> {
        let mut readings = Readings::default();
        for &(node, exposed) in replies {
            readings.hear(node, 1, Reading { exposed, ..Reading::default() });
        }
        let membership = Membership::counted(&[0, 1, 2], 2).unwrap();
        readings.floor(&membership).map(|floor| floor.counter)
    }

    #[test]
    fn only_the_decider_can_discount_a_confirmation() {
        let (old, confirmed) = (exposure(&[(1, None)]), exposure(&[(1, None), (3, Some(0))]));
        assert_eq!(floor(&[(0, old), (1, confirmed)]), Some(1));
        assert_eq!(floor(&[(2, old), (1, confirmed)]), Some(3));
        assert_eq!(floor(&[(0, exposure(&[(2, None)])), (1, confirmed)]), Some(2));
        assert_eq!(floor(&[(1, confirmed), (1, old)]), None);
    }

    #[test]
    fn of_two_replies_from_one_replica_the_lower_counts() {
        let [low, high] = [1, 2].map(|counter| exposure(&[(counter, None)]));
        for [first, second] in [[low, high], [high, low]] {
            assert_eq!(floor(&[(0, low), (1, first), (1, second)]), Some(1));
        }
    }

    #[test]
    fn a_decider_does_not_speak_for_the_rounds_of_another() {
        for confirms in [[(2, Some(1)), (3, Some(0))], [(3, Some(0)), (2, Some(1))]] {
            assert_eq!(floor(&[(0, exposure(&[])), (2, exposure(&confirms))]), Some(2));
        }
    }

    #[test]
    fn an_unsettled_record_below_the_floor_is_no_answer() {
        let (behind, ahead) = (exposure(&[(1, None)]), exposure(&[(2, None)]));
        let unsettled = Some(Record::new(b"key", behind.firm, None));
        let mut readings = Readings::default();
        readings.hear(0, 1, Reading { exposed: behind, unsettled, ..Reading::default() });
        readings.hear(1, 1, Reading { exposed: ahead, ..Reading::default() });
        let membership = Membership::counted(&[0, 1, 2], 2).unwrap();
        assert_eq!(readings.verdict(&membership), Verdict::Missing(ahead.firm));
    }
}
