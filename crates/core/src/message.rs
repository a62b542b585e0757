//! What nodes say to each other. Any message may be lost, repeated or late.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Confirmation, Digest, Epoch, Exposure, Incarnation, Key, NodeId, Record, RoundId, ShardId, Tag,
};

/// Where messages go. A node sends to itself as it does to any other.
pub trait Outbox {
    fn send(&mut self, to: NodeId, message: Message);
}

impl Outbox for Vec<(NodeId, Message)> {
    fn send(&mut self, to: NodeId, message: Message) {
        self.push((to, message));
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From a coordinator to a replica.
    Request { round: RoundId, shard: ShardId, request: Request },
    /// The reply to a `Request`, with the epoch that the replica serves in.
    Reply { round: RoundId, reply: Result<(Epoch, Answer), Refusal> },
    /// The record with this tag is complete. There is no reply.
    Settle { shard: ShardId, epoch: Epoch, key: Key, tag: Tag },
    /// This attempt to finish a record has failed, and will never succeed. There is no reply.
    Retract { shard: ShardId, key: Key, attempt: RoundId },
    /// From a replica that copies state to the one that it copies from.
    Pull { round: RoundId, shard: ShardId, source: Source, pull: Pull },
    /// The reply to a `Pull`; `None` if the replica is not the source that was asked for.
    Page { round: RoundId, shard: ShardId, page: Option<Page> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Records at or below `have` are left out of the answer.
    Read {
        key: Key,
        have: Tag,
    },
    /// The first round of a write of this version and size.
    Query {
        key: Key,
        version: u64,
        size_bytes: u32,
    },
    Store {
        epoch: Epoch,
        record: Record,
    },
    /// "Are you still the incarnation that stored this?"
    Confirm {
        epoch: Epoch,
        key: Key,
        /// `None` for a decider that has not flushed, which need only hold the record.
        incarnation: Option<Incarnation>,
        confirmation: Confirmation,
    },
    List {
        bucket: u16,
        after: Option<Key>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Read {
        exposed: Exposure,
        settled: Option<Record>,
        /// A record at least as high as all of `exposed`, if `settled` is not.
        unsettled: Option<Record>,
    },
    Newest {
        tag: Tag,
        is_settled: bool,
        has_value: bool,
        /// The write would grow a node that is at its memory quota.
        no_room: bool,
        /// The record itself, if its version stands in the write's way.
        blocker: Option<Record>,
    },
    Stored {
        incarnation: Incarnation,
    },
    Confirmed,
    /// In order; if `more`, the rest follow the last.
    Keys {
        keys: Vec<Key>,
        more: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    Recovering,
    /// Not serving, and unable to get there without more witnesses or the operator.
    Stranded,
    /// The request was meant for another epoch or another incarnation.
    Outdated,
    /// The disk is not keeping up.
    Backlogged,
}

/// What a replica must be for its state to be worth copying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Source {
    Serving { epoch: Epoch },
    Fenced { ballot: Epoch },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Pull {
    Digests,
    /// Summaries of these buckets, of the first only for the keys above `after`.
    Index {
        buckets: Vec<u16>,
        after: Option<Key>,
    },
    Fetch {
        keys: Vec<Key>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Page {
    /// One for each bucket.
    Digests(Vec<Digest>),
    /// The first `finished` buckets are covered, and the next as far as `after`.
    Index { summaries: Vec<Summary>, finished: u16, after: Option<Key> },
    /// Each record with whether it is settled.
    Records(Vec<(Record, bool)>),
}

/// A register without its values.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub key: Key,
    pub newest: Tag,
    pub settled: Tag,
}
