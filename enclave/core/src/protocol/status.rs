//! What a node says of itself, to its peers and to the operator.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Incarnation, Micros, NodeId, Position, ProcessReport, ProcessState, Report, ShardId};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// Of the process.
    pub incarnation: Incarnation,
    /// In order of shard.
    pub reports: Vec<Report>,
    pub alarms: Vec<Alarm>,
    pub access_serial: u64,
    /// How many the node knows of.
    pub revoked_passwords: u64,
    /// Of the latest list with revocations that its log names, or 0. The host may have taken that list away.
    pub logged_access_version: u64,
    pub manifest_serial: u64,
    /// Whether it would start again with that manifest and that list of users, or has no disk for them.
    pub has_saved_both: bool,
    /// The version of the node's program, such as 0.2.0.
    pub release: String,
    /// The newest peer format that it speaks.
    pub format: u32,
    /// Its `--max-memory`, or `u64::MAX`.
    pub quota_bytes: u64,
    /// The node is about to exit, so clients should go elsewhere.
    pub is_stopping: bool,
    /// Its state folder has segments that its keys do not open.
    pub has_foreign_files: bool,
    /// Its disk has all that the reports describe once the log is flushed up to here.
    pub appended: Position,
    /// 0 while the next start may not find all that was flushed.
    pub flushed: Position,
    /// The peers that do not answer this node.
    pub absent_peers: Vec<NodeId>,
    pub process: ProcessReport,
    /// Empty unless it answers a survey.
    pub traffic: Traffic,
    /// By its host's calendar, or 0 unless it answers a survey.
    pub unix_time: Micros,
}

/// What a node has measured in the last few seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traffic {
    pub peers: Vec<PeerLatency>,
    /// Of each shard whose member here has answered any.
    pub reads_per_second: Vec<(ShardId, u64)>,
}

/// The round trips to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerLatency {
    pub peer: NodeId,
    pub mean: Micros,
    pub longest: Micros,
    pub is_slow: bool,
}

/// Something that a node has noticed and the operator should hear of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Alarm {
    /// Two copies of this node are running. That can give stale reads, if the cluster trusts single copies.
    Cloned(NodeId),
    /// This node keeps restarting.
    Flapping(NodeId),
    DiskFailing(NodeId),
    AtMemoryQuota(NodeId),
    /// Its disk takes writes, but has segments that were not loaded.
    DiskUnread(NodeId),
    /// Its enclave lacks a rotation's last step, so old keys seal its disk and face its clients.
    OldKeys(NodeId),
    /// It has not taken up the keys and certificates in its folder, and may be unable to start from them.
    RefusedFiles(NodeId),
}

impl Alarm {
    /// Each alarm once, as people are shown them. Only commands tell the two alarms of a disk apart.
    pub fn shown<'a>(alarms: impl IntoIterator<Item = &'a Alarm>) -> BTreeSet<Alarm> {
        let shown = |alarm: &Alarm| match *alarm {
            Alarm::DiskUnread(node) => Alarm::DiskFailing(node),
            other => other,
        };
        alarms.into_iter().map(shown).collect()
    }
}

impl Status {
    /// Whether no answer of its members would count, whatever their reports say.
    pub fn is_shut_out(&self) -> bool {
        !matches!(self.process.state, ProcessState::Unadmitted | ProcessState::Admitted)
    }

    /// Whether it is admitted. To the operator, that also says that it had no successor when it made this.
    pub fn is_open(&self) -> bool {
        self.process.state == ProcessState::Admitted
    }

    /// Whether the two agree in all that every other node should hear of at once, apart from the reports.
    pub(crate) fn has_health_of(&self, other: &Status) -> bool {
        let flags = |it: &Status| (it.is_stopping, it.process.state);
        self.alarms == other.alarms && flags(self) == flags(other)
    }

    pub(crate) fn with_reports(&self, reports: Vec<Report>) -> Status {
        Status {
            reports,
            alarms: self.alarms.clone(),
            release: self.release.clone(),
            absent_peers: self.absent_peers.clone(),
            process: self.process.clone(),
            traffic: Traffic::default(),
            unix_time: 0,
            ..*self
        }
    }

    pub fn report(&self, shard: ShardId) -> Option<&Report> {
        let index = self.reports.binary_search_by_key(&shard, |report| report.shard).ok()?;
        Some(&self.reports[index])
    }
}
