//! Counts the hard states that runs reach, so that a simulator which has gone soft cannot pass.

use std::collections::BTreeMap;
use std::fmt;

macro_rules! marks {
    ($($(#[$doc:meta])* $mark:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Mark { $($(#[$doc])* $mark,)* }

        const MARKS: &[Mark] = &[$(Mark::$mark,)*];
    };
}

marks! {
    Read,
        /// A replica was asked to compare its digest with that of the coordinator's own.
    Compared,
    ReadRepeated,
    ReadFinishing,
    /// It joined another's round at a coordinator.
    ReadShared,
    /// Answered while too few replicas served for a write.
    ReadInOutage,
    /// Answered while the serving replicas were no read quorum.
    ReadThroughNotaries,
    DirectRead,
    DirectReadRelayed,
    DirectReadShared,
    DirectReadHeld,
    /// A direct client refused a request, on advice.
    Shed,
    /// A direct client asked another node because one was late.
    Hedged,
    Written,
    /// Acknowledged while two or more of the shard's replicas were not serving.
    WrittenWithoutARack,
    Stale,
    Changed,
    ChangedNothing,
    WrongType,
    /// A member refused a record that was below a promise.
    Outbid,
    /// A change that had been outbid found that another had built on its attempt.
    AttemptFound,
    /// A register had too many uncertain changes for the checker to decide. No run needs to reach this.
    Undecided,
    Listed,
    Uncertain,
    RefusedNoQuorum,
    RefusedHalted,
    RefusedOutOfMemory,
    Backlogged,
    /// A replica stored, restarted and recovered before its confirm came.
    ConfirmAfterRecovery,
    AbandonedWrite,
    Retracted,
    UnflushedLost,
    Compacted,
 /// A checkpoint was written for records that a recovery had left out of the log.
 CheckpointBehind,
    RestartInRecovery,
    RecoveredFromFalseDisk,
    /// A transfer asked for the parts of a range that was itself a part of a part.
    ComparedDeeply,
    /// One poll asked one peer for several pages.
    PagesPipelined,

    /// A replica began to serve while the others that served were no read quorum.
    RecoveredFromNotaries,
    /// Recovery or gathering took a record off a disk.
    RecordDropped,
    /// A replica gave up an old epoch or a forgotten fence.
    LeftBehind,
    Stopped,
    Resumed,
    ResumedUnfinishedStop,
    SalvagedWithinBound,
    SalvagedBeyondBound,
    /// A salvage met a disk that was behind the keeper's note, or a true one that had a note.
    DiskBehindItsNote,
    DiskDatedByItsNote,
    SecondInitRefused,
    NoMatchingDisk,
    ProcedureInterrupted,
    OldLedgerRefused,
    /// An old ledger took the place of the newest.
    LedgerLost,
    Reset,
    /// A reset that had been cut short was put in force by a later command.
    ResetTurnedUp,
    ResetInAMove,
    Erased,
    /// A read found no record of a register that had been written.
    ReadForgotten,
    /// A salvage within the bound had a disk with a horizon.
    SalvagedWithAHorizon,
    OrderReplayed,
    Moved,
    MoveAbandoned,
    /// Acknowledged under a membership that needs both sides.
    WrittenInAMove,
    /// The operator vouched for a shard that was in the middle of a move.
    VouchedInAMove,
    /// A node started with an older manifest than it had had.
    OldManifest,
    ManifestUnverified,
    ManifestUnusable,
    AmendmentMisfit,
    GenerationAmongOpenEpochs,
    RevocationConfirmed,
    ServedAfterRevocation,
    /// A witness was asked by a process of another generation.
    PullAcrossGenerations,
    Cloned,
    /// A process was admitted while another of its node was running.
    TookOverFromGhost,
    /// Every set of voters was tried for a check of a process that ran on after its successor's admission.
    ReplacedProcessTried,
    /// It did not ask to be admitted, since the voters heard another.
    DuplicateWaited,
    /// It learnt that it had been replaced.
    ProcessEnded,
    /// A coordinator had a reply from a process whose successor it had not heard of.
    ReplacedProcessAnswered,
    VotersChanged,
    CellsSplit,
    CellsMerged,
    CloneSafeCellsChanged,
    DefenceChanged,
    VotersReadmitted,
    MovedAmongClones,
    HealedAlone,
    HealedByOperator,
    Hinted,
    /// A follow named the registers that had changed.
    Followed,
    /// It could not, so all were read again.
    FollowedAnew,
    WatchWoken,
    WatchTimedOut,
    WatchFailed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Mark, u64>);

impl Coverage {
    pub fn count(&self, mark: Mark) -> u64 {
        self.0.get(&mark).copied().unwrap_or(0)
    }

    pub fn unreached(&self) -> Vec<Mark> {
        MARKS
            .iter()
            .copied()
            .filter(|&mark| mark != Mark::Undecided && self.count(mark) == 0)
            .collect()
    }

    pub(crate) fn hit(&mut self, mark: Mark) {
        self.add(mark, 1);
    }

    pub(crate) fn add(&mut self, mark: Mark, times: u64) {
        if times > 0 {
            *self.0.entry(mark).or_default() += times;
        }
    }

    pub fn merge(mut self, other: Coverage) -> Coverage {
        other.0.into_iter().for_each(|(mark, times)| self.add(mark, times));
        self
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        MARKS.iter().try_for_each(|&mark| writeln!(f, "{:>12}  {mark:?}", self.count(mark)))
    }
}
