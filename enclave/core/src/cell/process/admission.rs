//! What a new process and the voters of its cell say to each other.
//!
//! It asks twice. The first answers tell it which numbers are taken, and whether another copy of its node is
//! running. It then *announces* a higher number, which each voter records before it votes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::cell::machines::Announced;
use crate::{CrashVector, Credentials, INTERVAL, Micros, NodeId, ProcessNumber, TICK};

/// For how long a voter's word on other copies stands, from when it was asked for.
const WORD_LASTS: Micros = 4 * TICK;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum AdmissionMessage {
    Request(AdmissionRequest),
    Vote(AdmissionVote),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AdmissionRequest {
    pub(super) process: ProcessNumber,
    /// The id of the asker's lists of voters.
    pub(super) cells: u64,
    /// The serial of the replacement that gave its machine this number, or 0.
    pub(super) replaced_at: u64,
    pub(super) is_announced: bool,
    pub(super) sent_at: Micros,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AdmissionVote {
    pub(super) request: AdmissionRequest,
    pub(super) voter: Credentials,
    /// Another process of the asker's node has lately answered at its address, or else called this voter.
    pub(super) hears_another: bool,
    /// Empty unless the voter has been admitted.
    pub(super) vector: CrashVector,
    pub(super) spares: Announced,
}

/// The latest answer of each voter, for one number and one stage of the asker.
#[derive(Clone, Default, Hash)]
pub(super) struct Votes {
    answers: BTreeMap<NodeId, Answer>,
    /// When it first asked, and when it last did.
    asked_at: Option<(Micros, Micros)>,
}

#[derive(Clone, Copy, Hash)]
struct Answer {
    request: AdmissionRequest,
    voter: Credentials,
    hears_another: bool,
}

impl Votes {
    /// Whether it is time to ask. It slows down, since a whole cluster may be waiting for the operator.
    pub fn begin_asking(&mut self, now: Micros) -> bool {
        let (first, last) = self.asked_at.unwrap_or((now, now));
        let wait = last.saturating_sub(first).clamp(INTERVAL, TICK);
        let is_due = self.asked_at.is_none() || crate::is_due(last + wait, TICK, now);
        if is_due {
            self.asked_at = Some((first.min(now), now));
        }
        is_due
    }

    pub fn record(&mut self, from: NodeId, vote: &AdmissionVote) {
        let &AdmissionVote { request, voter, hears_another, .. } = vote;
        let order = |it: AdmissionRequest| (it.is_announced, it.sent_at);
        if self.answers.get(&from).is_none_or(|last| order(last.request) <= order(request)) {
            self.answers.insert(from, Answer { request, voter, hears_another });
        }
    }

    pub fn voter(&self, node: NodeId) -> Option<Credentials> {
        Some(self.answers.get(&node)?.voter)
    }

    pub fn has_recorded_it(&self, node: NodeId) -> bool {
        self.answers.get(&node).is_some_and(|it| it.request.is_announced)
    }

    pub fn says_it_is_alone(&self, node: NodeId, now: Micros) -> bool {
        self.answers.get(&node).is_some_and(|it| it.is_fresh(now) && !it.hears_another)
    }

    pub fn tell_of_another(&self, now: Micros) -> bool {
        self.answers.values().any(|it| it.is_fresh(now) && it.hears_another)
    }
}

impl Answer {
    fn is_fresh(&self, now: Micros) -> bool {
        now < self.request.sent_at + WORD_LASTS
    }
}
