//! Pawl's protocol. It opens no socket or file, reads no clock and draws no random number:
//! messages, the time and entropy go in, and messages and log entries come out. The server, the
//! simulator and the model checker all drive this same code.
//!
//! - A [`Membership`] says who holds a shard, and which sets of them are quorums.
//! - An [`Engine`] is one event loop's logic: it joins a coordinator, the node's replicas and its links.
//! - A [`Coordinator`] runs clients' operations against a shard's members.
//! - A [`Forwarder`] sends the writes that a node cannot make to a peer that can.
//! - A [`Replica`] holds one shard on one node, and rebuilds it from witnesses after a restart.
//!   A notary is a `Replica` too: one with no disk.
//! - A [`Process`] is admitted by its cell, so that no answer of a replaced one counts.
//! - A [`Heartbeat`] finds out which nodes are silent or busy, and gives that as [`Advice`].
//! - A [`View`] is what a node last heard from the others.
//! - A [`Drain`] waits out the writes that a revoked password began.
//! - [`Watches`] tell a node's or a library's clients when registers change.
//!
//! The client library's logic is in `pawl-client-core`, and the operator's in `pawl-operator-core`.
//! `docs/protocol.md` gives the safety argument that the comments here refer to.

#![forbid(unsafe_code)]

mod cell;
mod coordinator;
mod engine;
mod flow;
mod protocol;
mod replica;
mod table;
mod watch;

pub use cell::cells::{Cell, CellId, Cells, Defence, UnsoundCells, Voter};
pub use cell::crash_vector::{CrashVector, ProcessNumber};
pub use cell::drain::{Drain, Drainable, LoopDrain, Marks};
pub use cell::late_checks::{Checked, LateChecks};
pub use cell::lost_cells::LostCells;
pub use cell::machines::{Machines, Replacement};
pub use cell::margin::CellHealth;
pub use cell::process::{
    AdmissionMessage, AdmissionRequest, AdmissionVote, Process, ProcessId, ProcessReport,
    ProcessState,
};
pub use cell::snapshot::{Credentials, OwnProcess, Snapshot};
pub use cell::tally::{CheckRequest, Vote};
pub use coordinator::forwarder::{Forward, Forwarder, Relay};
pub use coordinator::{Coordinator, HandedOver, ReadCounts, Ticket};
pub use engine::{Engine, Host, Links, Origin, Step};
pub use flow::contests::{Contest, Contests};
pub use flow::key_homes::KeyHomes;
pub use flow::recent::{Recent, RoundTrips, Timings, recent_rate};
pub use flow::rounds::{Place, Rounds};
pub use flow::timing::{
    Admission, Advice, BEAT, BRIEF_WAIT, Beat, Breadth, Budget, CONNECT_WAIT, Condition,
    DEAD_CONNECTION, DEADLINE, Draw, EXIT_WAIT, FEW_WRITES, GRANULE, HEALING, Heartbeat, INTERVAL,
    LONGEST_ROUND_TRIP_MS, LONGEST_UNREAD, Load, MEMORY, MINUTE, Micros, Peers, Probe, Room,
    SLOW_ROUND, TARGET, TICK, Welcome, deadline_for, hot_shard, is_due, pace_of_writes,
};
pub use flow::view::{Changes, News, Outline, Polls, Prospect, Revision, StatusPoll, View};
pub use protocol::adoption::{Adopter, Untaken};
pub use protocol::call::{Ask, Call, CallId, CallReply, Calls, MAX_CALLS, MAX_LISTINGS};
pub use protocol::command::{Applied, Command, Contents, Test, Value};
pub use protocol::epoch_log::{Cause, EpochLog, Opening};
pub use protocol::epochs::{Binding, Epochs, Sightings};
pub use protocol::era::{Era, FIRST_ERA, Period};
pub use protocol::exposure::{Confirmation, Exposure};
pub use protocol::fields::{FIELD_OVERHEAD_BYTES, Fields};
pub use protocol::flat::{BatchKind, FlatStream};
pub use protocol::inquiry::{
    DiskOutline, Finding, INQUIRY_KEYS, INQUIRY_VALUES, Inquiry, RecordHeader,
};
pub use protocol::kept::{Keep, Keeping, Kept};
pub use protocol::known_epochs::KnownEpochs;
pub use protocol::legacy;
pub use protocol::lineage::Lineage;
pub use protocol::listing::{Listing, NO_BUCKET, Presence, Size};
pub use protocol::log::{DiskProgress, DiskStamp, Entry, Log, Position};
pub use protocol::membership::{
    Harm, MAX_NODES, Membership, MembershipNumber, MoveStage, NOTARIES, NodeId, QuorumRule, RackId,
    ShardId, Side, UnsoundMembership,
};
pub use protocol::message::{
    Answer, Checksum, Content, Difference, Found, Message, Newest, Outbox, Page, Pull, Question,
    RangeAnswer, Refusal, Request, Source,
};
pub use protocol::offer::{Accepted, MAX_ATTEMPTS, Offer, OfferId, Relayed};
pub use protocol::operation::{Failure, Operation, Outcome, Write};
pub use protocol::order::{Abandoned, Action, Base, LATE_MEMBER_WAIT, Order};
pub use protocol::prefixes::Prefixes;
pub use protocol::proposal::{Descent, Limits, Parent, Prepare, Promise, Promised, Proposal};
pub use protocol::read_rule::{Lack, Reading, Readings, Verdict};
pub use protocol::record::{
    Authorship, Epoch, Key, Kind, MAX_HASH_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION,
    Parts, PasswordId, Record, Tag,
};
pub use protocol::report::{
    Report, ShardState, Standing, is_remembered, lost_registers, serving_peers,
};
pub use protocol::rotation::{ListedKeys, TrustedKeys};
pub use protocol::routes::{Route, Routes, Seat};
pub use protocol::settings::{BUCKETS, Settings};
pub use protocol::shard_runs::ShardRuns;
pub use protocol::status::{Alarm, PeerLatency, Status, Traffic};
pub use protocol::stored::{RecordReader, RecordWriter, Run, StoredRecord};
pub use protocol::turn::{Claim, Dates, MOST_CLOCK_ERROR, Subject, TURN_LEASE, Turns};
pub use protocol::unique::{Incarnation, RoundId};
pub use protocol::voters::Voters;
pub use replica::{
    Cache, KeptDisk, PageDraft, Quota, Quotas, Replica, Response, Scan, ScanPosition,
};
#[cfg(feature = "fuzzing")]
pub use table::check_table;
#[cfg(debug_assertions)]
pub use table::counts;
pub use table::held::Held;
pub use table::{Digest, Fingerprint, HashRange, PREFETCH_KEYS, Usage, Visit};
pub use watch::{
    Bookmark, Change, Cursor, Excerpt, FeedPosition, Follow, Followed, Hints, Interest, LastAnswer,
    Listeners, MAX_WATCH_BYTES, WatchAnswer, WatcherId, Watches,
};
