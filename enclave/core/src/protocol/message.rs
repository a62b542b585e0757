//! What nodes say to each other. Any message may be lost, repeated or late.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Confirmation, Contents, Digest, Epoch, Era, Fingerprint, HashRange, Incarnation, Key, Limits,
    MembershipNumber, NodeId, Parent, Prepare, Promise, Promised, Proposal, Reading, Record,
    RoundId, ShardId, Tag, Usage, Visit,
};

/// Where messages go. A node sends to itself as it does to any other.
pub trait Outbox {
    fn send(&mut self, to: NodeId, message: Message);

    /// For a message that nobody waits for, which may be held back for a [`crate::SLOW_ROUND`] to share
    /// a later one's packet.
    fn send_unhurried(&mut self, to: NodeId, message: Message) {
        self.send(to, message);
    }

    /// To each of these nodes, with whether anybody waits for it there. A link that encodes it needs no clone.
    fn send_to_each(&mut self, nodes: &[(NodeId, bool)], message: Message) {
        for &(to, is_hurried) in nodes {
            match is_hurried {
                true => self.send(to, message.clone()),
                false => self.send_unhurried(to, message.clone()),
            }
        }
    }

    /// Whether the page that answers this pull is known to be on its way, however slowly.
    fn is_page_coming(&self, _round: RoundId) -> bool {
        false
    }

    /// Whether a page from this peer, for whichever shard, is on its way to this node.
    fn owes_a_page(&self, _peer: NodeId) -> bool {
        false
    }

    /// Whether a transfer that awaits no page may ask this peer for one. If not, it is to be polled again once it may.
    fn take_turn_for_page(&mut self, _peer: NodeId) -> bool {
        true
    }

    /// Whether a transfer that awaits a page from this peer may ask it for another.
    fn has_room_for_page(&self, _peer: NodeId) -> bool {
        true
    }

    /// The round trip to this peer when nothing queues. It is 0 if it is not known.
    fn distance_to(&self, _peer: NodeId) -> crate::Micros {
        0
    }
}

impl Outbox for Vec<(NodeId, Message)> {
    fn send(&mut self, to: NodeId, message: Message) {
        self.push((to, message));
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From a coordinator to a member, which answers only if it has the same membership.
    Request {
        round: RoundId,
        shard: ShardId,
        membership: MembershipNumber,
        request: Request,
    },
    /// The reply to a `Request`, with the epoch that the replica serves in.
    Reply {
        round: RoundId,
        reply: Result<(Epoch, Answer), Refusal>,
    },
    /// The record with this tag is complete, and so are the limits that were stored with it. There is no reply.
    Settle {
        shard: ShardId,
        epoch: Epoch,
        key: Key,
        tag: Tag,
        limits: Limits,
    },
    /// This attempt to finish a record has failed, and will never succeed. There is no reply.
    Retract {
        shard: ShardId,
        key: Key,
        attempt: RoundId,
    },
    /// From a replica that copies state to the one that it copies from.
    Pull {
        round: RoundId,
        shard: ShardId,
        /// Of the sender's process. Only a process of the same one gives a page.
        generation: Epoch,
        source: Source,
        pull: Pull,
    },
    /// The reply to a `Pull`; `None` if the replica is not the source that was asked for.
    Page {
        round: RoundId,
        shard: ShardId,
        /// Of the process that made it.
        generation: Epoch,
        page: Option<Page>,
    },
    /// These registers have just settled. It goes to a coordinator that has asked for hints.
    Hint {
        shard: ShardId,
        keys: Vec<Key>,
    },
    /// These proposals were reserved, and will never be offered. There is no reply.
    Release {
        shard: ShardId,
        key: Key,
        proposals: Vec<Proposal>,
    },
    /// From a coordinator to a voter.
    Check(crate::CheckRequest),
    Vote(crate::Vote),
    Relay(crate::Relay),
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
        /// The most that the new record can take, or 0 if the query is only to finish another's write.
        size_bytes: u32,
        /// `None` if it only asks for the epoch.
        prepare: Option<Prepare>,
    },
    Store {
        epoch: Epoch,
        record: Record,
        parent: Parent,
        limits: Limits,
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
    /// A read from a node whose own replica has answered [`Answer::AtRest`] with this tag and digest.
    /// A member with the same digest holds the same, and need not look the key up.
    Compare {
        key: Key,
        have: Tag,
        digest: Digest,
    },
    /// A `Store` without a record, for the first change after a quiet spell. It waits for no disk.
    RaiseLimits {
        epoch: Epoch,
        limits: Limits,
    },
    /// Asks which registers of interest have settled since then, or are unsettled.
    Follow {
        since: Option<crate::FeedPosition>,
        interest: crate::Interest,
        wants_hints: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Read(Reading),
    Newest(Newest),
    Stored {
        incarnation: Incarnation,
        /// The node is at its memory quota or its disk takes no writes, so the next write should ask before it stores.
        lacks_room: bool,
    },
    Confirmed,
    /// As this member has them. If `more`, the rest follow the last.
    Keys {
        page: crate::Listing,
        more: bool,
    },
    /// In place of `Read`, to the replica's own node, if no write of the register is under way. The
    /// digest is of the whole shard.
    AtRest(Reading, Digest),
    /// In place of `Stored`, for a record below a promise.
    Outbid(Promised),
    Excerpt(Box<crate::Excerpt>),
}

/// The answer to a query.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Newest {
    pub tag: Tag,
    pub is_settled: bool,
    /// The write would grow a node that is at its memory quota.
    pub no_room: bool,
    pub found: Found,
    /// 0 if the member does not know it.
    pub era: Era,
    pub promise: Promise,
    pub promised: Promised,
}

/// What a member has under the tag that it answers a query with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Found {
    /// It lacks the key, and the tag is its horizon.
    #[default]
    Nothing,
    /// The record or its bare tag, since it stands in the write's way or a change may build on it.
    Record(Record),
    /// The record was not sent, since the query was for a write that would replace it unread.
    Withheld { has_value: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    Recovering,
    /// Not serving, and unable to get there without more witnesses or the operator.
    Stranded,
    /// The request was meant for another epoch, membership or incarnation.
    Outdated,
    /// The disk is not keeping up, or there is no memory for it.
    Backlogged,
}

/// What a replica must be for its state to be worth copying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Source {
    Serving {
        epoch: Epoch,
        membership: MembershipNumber,
    },
    Fenced {
        ballot: Epoch,
    },
    /// Any member that has read its disk. What it holds is unverified.
    Any,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Pull {
    /// Of the whole shard. Every transfer begins with this.
    Fingerprint,
    /// The page answers the first of these, and as many more as it has room for. With them is how
    /// often the transfer has had to begin again, because the peer's horizon had moved.
    Ranges(Vec<(HashRange, Question)>, u8),
    /// As `Fingerprint`, from a replica that first promises to store no plain record up to this counter.
    Promise(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Page {
    /// Only a member that serves has limits.
    Fingerprint { fingerprint: Fingerprint, usage: Usage, limits: Limits, horizon: Tag },
    /// With the sender's horizon.
    Ranges(Vec<RangeAnswer>, Tag),
}

/// A short hash of a register's key and tags. Two may well collide, so it only says what not to send.
pub type Checksum = u16;

/// About one range of hash order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// Asks for the fingerprints of its parts that are so many bits deeper.
    Parts { bits: u8 },
    /// Asks for its registers, except those that have one of these checksums.
    Records { held: Vec<Checksum> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RangeAnswer {
    /// The fingerprints of its equal parts. It also comes in place of records that no page has room for.
    Parts(Vec<Fingerprint>),
    Records(Difference),
}

/// How a member's registers in a range differ from the checksums that it was sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Difference {
    pub settled: crate::Run,
    /// Each is above its register's settled record.
    pub unsettled: Vec<Record>,
    /// The checksums that none of its registers has.
    pub lacked: Vec<Checksum>,
    /// Of the registers that it has not sent.
    pub rest: Fingerprint,
}

/// What a record has beside its key and its tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Content {
    Value,
    Tombstone,
    /// Nothing: the write had a value, and it is not here.
    Bare,
}

impl Found {
    pub fn record(&self) -> Option<&Record> {
        if let Found::Record(record) = self { Some(record) } else { None }
    }

    pub(crate) fn is_bare(&self) -> bool {
        self.record().is_some_and(Record::is_bare)
    }

    pub(crate) fn has_value(&self) -> bool {
        match self {
            Found::Nothing => false,
            Found::Record(record) => record.content() != Content::Tombstone,
            &Found::Withheld { has_value } => has_value,
        }
    }

    /// `None` if they are not known.
    pub(crate) fn contents(&self) -> Option<Contents> {
        match self {
            Found::Nothing => Some(Contents::default()),
            Found::Record(record) if !record.is_bare() => Some(Contents::of(Some(record))),
            Found::Record(_) | Found::Withheld { .. } => None,
        }
    }
}

impl Message {
    /// Whether it is a store, or an answer with a record. Those are asked for again if they are lost.
    pub fn carries_a_record(&self) -> bool {
        match self {
            Message::Request { request, .. } => matches!(request, Request::Store { .. }),
            Message::Reply { reply: Ok((_, answer)), .. } => answer.record().is_some(),
            _ => false,
        }
    }

    /// The shard whose replica or notary is to receive it. `None` if it is for a coordinator.
    pub fn shard(&self) -> Option<ShardId> {
        match *self {
            Message::Reply { .. }
            | Message::Hint { .. }
            | Message::Relay(_)
            | Message::Check(_)
            | Message::Vote(_) => None,
            Message::Request { shard, .. }
            | Message::Settle { shard, .. }
            | Message::Retract { shard, .. }
            | Message::Release { shard, .. }
            | Message::Pull { shard, .. }
            | Message::Page { shard, .. } => Some(shard),
        }
    }

    /// The register that a replica will visit for it.
    #[inline]
    pub fn key_to_prefetch(&self) -> Option<(ShardId, &[u8], Visit<'_>)> {
        match *self {
            Message::Settle { shard, ref key, .. } => Some((shard, key, Visit::Settle)),
            Message::Request { shard, ref request, .. } => Some(match request {
                Request::Read { key, .. } => (shard, key, Visit::Read),
                Request::Compare { key, digest, .. } => (shard, key, Visit::Compare(digest)),
                Request::Query { key, version, .. } => (shard, key, Visit::Query(*version)),
                Request::Store { record, .. } => {
                    (shard, record.key(), Visit::Store(record.tag().version))
                }
                Request::Confirm { key, .. } => (shard, key, Visit::Confirm),
                _ => return None,
            }),
            _ => None,
        }
    }

    pub fn may_hold_up_a_read(&self) -> bool {
        matches!(
            self,
            Message::Request { request: Request::Read { .. } | Request::Compare { .. }, .. }
                | Message::Settle { .. }
                | Message::Check(_)
                | Message::Vote(_)
                | Message::Reply { reply: Ok((_, Answer::Read(_))), .. }
        )
    }

    pub fn expects_reply(&self) -> bool {
        matches!(
            self,
            Message::Request { .. }
                | Message::Pull { .. }
                | Message::Check(_)
                | Message::Relay(crate::Relay::Write(_))
        )
    }
}

impl Answer {
    /// What a read or a query has found, if the member has sent it.
    #[inline]
    pub fn record(&self) -> Option<&Record> {
        match self {
            Answer::Read(it) | Answer::AtRest(it, _) => {
                it.settled.as_ref().or(it.unsettled.as_ref())
            }
            Answer::Newest(it) => it.found.record(),
            _ => None,
        }
    }
}
