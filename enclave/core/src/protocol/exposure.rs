//! What a replica may have helped to complete.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::{NodeId, RoundId, Tag};

/// Past this many for one register, the oldest becomes firm.
const MAX_RETRACTABLE: usize = 32;

/// Every complete record that a replica has confirmed is at or below one of these two tags.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Exposure {
    pub firm: Tag,
    /// Above `firm`, and confirmed only in rounds that fail unless this node's replica exposes
    /// their record firmly.
    pub conditional: Option<(Tag, NodeId)>,
}

/// A replica's word in one coordinator's attempt to finish a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    pub tag: Tag,
    pub attempt: RoundId,
    /// Another node, whose replica must confirm too if the round is to succeed.
    pub decider: Option<NodeId>,
}

/// What one replica has confirmed for one register, and not yet heard the end of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Confirmations {
    firm: Tag,
    retractable: SmallVec<[Confirmation; 1]>,
}

impl Exposure {
    pub fn firm(tag: Tag) -> Exposure {
        Exposure { firm: tag, conditional: None }
    }

    pub fn highest(self) -> Tag {
        self.conditional.map_or(self.firm, |(tag, _)| tag)
    }

    /// There is room for one decider. Where two meet, the lower tag becomes firm, which can only
    /// make a reader wait.
    fn with(self, tag: Tag, decider: Option<NodeId>) -> Exposure {
        let (firm, conditional) = match (self.conditional, decider) {
            (held, None) => (tag, held),
            (None, Some(decider)) => (Tag::NONE, Some((tag, decider))),
            (Some(held), Some(decider)) => {
                let firm = if held.1 == decider { Tag::NONE } else { tag.min(held.0) };
                (firm, Some(held.max((tag, decider))))
            }
        };
        let firm = firm.max(self.firm);
        Exposure { firm, conditional: conditional.filter(|&(tag, _)| tag > firm) }
    }
}

impl Confirmations {
    pub fn add(&mut self, confirmation: Confirmation) {
        if !self.retractable.contains(&confirmation) {
            self.retractable.push(confirmation);
        }
        if self.retractable.len() > MAX_RETRACTABLE {
            let oldest = self.retractable.remove(0);
            self.add_firm(oldest.tag);
        }
    }

    pub fn add_firm(&mut self, tag: Tag) {
        self.firm = self.firm.max(tag);
    }

    /// Another attempt at the same record may have succeeded, so its confirmation stays.
    pub fn retract(&mut self, attempt: RoundId) {
        self.retractable.retain(|confirmation| confirmation.attempt != attempt);
    }

    pub fn on_settled(&mut self, tag: Tag) {
        self.retractable.retain(|confirmation| confirmation.tag > tag);
    }

    pub fn exposure(&self, settled: Tag) -> Exposure {
        let firm = Exposure::firm(self.firm.max(settled));
        self.retractable.iter().fold(firm, |exposure, it| exposure.with(it.tag, it.decider))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::protocol::unique::Unique;

    fn tag(counter: u64) -> Tag {
        Tag { counter, ..Tag::NONE }
    }

    pub fn exposure(confirms: &[(u64, Option<NodeId>)]) -> Exposure {
        let with = |held: Exposure, &(counter, decider)| held.with(tag(counter), decider);
        confirms.iter().fold(Exposure::default(), with)
    }

    #[test]
    fn a_confirmation_that_is_crowded_out_can_no_longer_be_retracted() {
        let (mut confirmations, mut unique) = (Confirmations::default(), Unique::new(1));
        let attempts = Vec::from_iter((0..=MAX_RETRACTABLE).map(|_| unique.draw()));
        for (counter, &attempt) in (1..).zip(&attempts) {
            confirmations.add(Confirmation { tag: tag(counter), attempt, decider: None });
        }
        attempts.into_iter().for_each(|attempt| confirmations.retract(attempt));
        assert_eq!(confirmations.exposure(Tag::NONE), Exposure::firm(tag(1)));
    }

    #[test]
    fn where_two_deciders_meet_the_lower_tag_is_firm() {
        let both = exposure(&[(3, Some(0)), (3, Some(1))]);
        assert_eq!(both, exposure(&[(3, None)]));
        let own = exposure(&[(3, Some(0)), (2, Some(0))]);
        assert_eq!(own, Exposure { firm: Tag::NONE, conditional: Some((tag(3), 0)) });
    }
}
