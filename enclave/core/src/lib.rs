//! Pawl's protocol. It opens no socket or file, reads no clock and draws no random number:
//! messages, the time and entropy go in, and messages and log entries come out. The server, the
//! simulator and the model checker all drive this same code.
//!
//! - A [`Membership`] says who holds a shard, and which sets of them are quorums.
//! - A [`Coordinator`] runs clients' operations against a shard's members.
//! - A [`Forwarder`] sends the writes that a node cannot make to a peer that can.
//! - A [`Replica`] holds one shard on one node, and rebuilds it from witnesses after a restart.
//!   A notary is a `Replica` too: one with no disk.
//! - A [`Lease`] keeps two processes of one node from acting at the same time.
//! - A [`Heartbeat`] finds out which nodes are silent or busy, and gives that as [`Advice`].
//! - A [`View`] is what a node last heard from the others.
//! - A [`Clearing`] waits out the writes that a revoked password began, and [`Logins`] ends its peeks.
//! - [`Watches`] tell a node's or a library's clients when registers change.
//!
//! The client library's logic is in `pawl-client-core`, and the operator's in `pawl-operator-core`.
//! `docs/protocol.md` gives the safety argument that the comments here refer to.

#![forbid(unsafe_code)]

mod call;
mod clearing;
mod command;
mod coordinator;
#[cfg(debug_assertions)]
pub mod counts;
mod epoch_log;
mod epochs;
mod era;
mod exposure;
mod fields;
mod forgotten;
mod forwarder;
mod held;
mod horizon;
mod known_epochs;
mod lease;
pub mod legacy;
mod lineage;
mod listing;
mod log;
mod logins;
mod membership;
mod message;
mod offer;
mod operation;
mod order;
mod prefixes;
mod proposal;
mod read_rule;
mod record;
mod register;
mod replica;
mod report;
mod revival;
mod roll;
mod rotation;
mod rounds;
mod settings;
mod shard_runs;
mod status;
mod stored;
mod table;
mod timing;
mod turn;
mod unique;
mod view;
mod voters;
mod watch;

pub use call::{Ask, Call, CallId, CallReply, Calls, MAX_LISTINGS, Peeked};
pub use clearing::{Clearable, Clearing, LoopClearing, Marks};
pub use command::{Applied, Command, Contents, Test, Value};
pub use coordinator::{Coordinator, HandedOver, ReadCounts, Ticket, WriteName};
pub use epoch_log::{Cause, EpochLog, Opening};
pub use epochs::{Binding, Epochs};
pub use era::{Era, FIRST_ERA, Period};
pub use exposure::{Confirmation, Exposure};
pub use fields::{FIELD_OVERHEAD_BYTES, Fields};
pub use forgotten::Forgotten;
pub use forwarder::{Forward, Forwarder};
pub use held::Held;
pub use known_epochs::KnownEpochs;
pub use lease::{
    Check, Electorate, Gate, LEASE, LEASE_WAIT, Lease, LeaseEcho, LeaseProbe, LeaseReport,
    LeaseState, ProcessId, Released, Term, Unchecked, Voter,
};
pub use lineage::{Lineage, fork_may_spread};
pub use listing::{Listing, NO_BUCKET, Presence, Size};
pub use log::{DiskStamp, Entry, Log, Position};
pub use logins::{LOGIN_LEASE, Logins};
pub use membership::{
    Membership, MembershipNumber, MoveStage, NOTARIES, NodeId, QuorumRule, RackId, ShardId,
    ShardMap, Side, UnsoundMembership,
};
pub use message::{
    Answer, Checksum, Content, Difference, Message, Newest, Outbox, Page, Pull, Question,
    RangeAnswer, Refusal, Request, Source,
};
pub use offer::Accepted;
pub use offer::{MAX_ATTEMPTS, Offer, OfferId, Relayed};
pub use operation::{Failure, Operation, Outcome, Write};
pub use order::{Abandoned, Action, LATE_MEMBER_WAIT, Order};
pub use prefixes::Prefixes;
pub use proposal::{Descent, Limits, Parent, Prepare, Promise, Promised, Proposal};
pub use read_rule::{Lack, Reading, Readings, Verdict};
pub use record::{
    Authorship, Epoch, Key, Kind, MAX_HASH_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION,
    Parts, PasswordId, Record, Tag,
};
pub use replica::{Cache, LeftOut, PageDraft, Quota, Replica, Response, Scan, ScanPosition};
pub use report::commonest_roll;
pub use report::{
    Report, ShardState, Standing, awaiting_readmission, is_partly_frozen, is_remembered,
    latest_lives, lost_registers, serving_peers,
};
pub use revival::{Finding, Inquiry, RecordHeader, Revival, find_revivals};
pub use roll::{Life, Roll};
pub use rotation::{ListedKeys, TrustedKeys};
pub use rounds::{Place, Rounds};
pub use settings::{BUCKETS, Settings};
pub use shard_runs::ShardRuns;
pub use status::{Alarm, Status};
pub use stored::{RecordReader, RecordWriter, Run, StoredRecord};
#[cfg(feature = "fuzzing")]
pub use table::check_table;
pub use table::{Digest, Fingerprint, HashRange, PREFETCH_KEYS, Usage};
pub use timing::{Admission, Batching, Budget, Draw, Peers, Welcome, is_due};
pub use timing::{
    Advice, BEAT, BRIEF_WAIT, Beat, Breadth, CONNECT_WAIT, Condition, DEAD_CONNECTION, DEADLINE,
    EXIT_WAIT, GRANULE, HEALING, Heartbeat, INTERVAL, LONGEST_ROUND_TRIP_MS, LONGEST_UNREAD, Load,
    MEMORY, MINUTE, Micros, Probe, Room, SLOW_ROUND, TARGET, TICK, deadline_for, hot_shard,
};
pub use turn::{Claim, Dates, MOST_CLOCK_ERROR, Subject, TURN_LEASE, Turns};
pub use unique::{Incarnation, RoundId};
pub use view::{Changes, News, Outline, Polls, Prospect, Revision, StatusPoll, View};
pub use voters::Voters;
pub use watch::{
    Bookmark, Change, Cursor, Excerpt, FeedPosition, Follow, Followed, Hints, Interest, LastAnswer,
    Listeners, MAX_WATCH_BYTES, WatchAnswer, WatcherId, Watches,
};
