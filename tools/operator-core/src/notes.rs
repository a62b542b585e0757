//! The keeper's notes of how far each disk has got, by which a salvage tells a disk that was rolled back.
//!
//! A note is of what a disk is known to have flushed, so an intact disk is never behind its own. Notes may be old,
//! or be missing, which only lets more rollbacks pass. `docs/protocol/salvage.md` has the argument.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pawl_core::{
    DiskProgress, Epoch, Incarnation, Membership, MembershipNumber, Micros, NodeId, Position,
    Report, ShardId, Status,
};
use serde::{Deserialize, Serialize};

use super::{Ledger, Reports};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Group>", into = "Vec<Group>")]
pub struct Notes(BTreeMap<(ShardId, NodeId), Note>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Note {
    epoch: Epoch,
    progress: DiskProgress,
    membership: MembershipNumber,
    /// A Unix time from before the node answered, by the keeper's clock or the node's, whichever was behind.
    time: Micros,
}

/// As they are stored: one node's notes that differ only in their shards and positions.
#[derive(Serialize, Deserialize)]
struct Group {
    node: NodeId,
    process: [u64; 2],
    epoch: Epoch,
    membership: MembershipNumber,
    time: Micros,
    positions: Vec<(ShardId, Position)>,
}

/// What a node has told the operator of its disk, after a check of its process.
#[derive(Clone, Copy)]
pub struct DiskStatus<'a> {
    pub process: Incarnation,
    pub reports: &'a [Report],
    /// See [`Status::appended`] and [`Status::flushed`].
    pub appended: Position,
    pub flushed: Position,
}

/// A busy log always has something to flush, so what one status shows is noted once a later one shows it flushed.
#[derive(Clone, Default)]
pub struct NoteTaker {
    pub notes: Notes,
    unflushed: BTreeMap<NodeId, (Incarnation, Position, Notes)>,
}

impl DiskStatus<'_> {
    /// `None` if the process may have been replaced.
    pub fn of(status: &Status) -> Option<DiskStatus<'_>> {
        let &Status { incarnation: process, appended, flushed, .. } = status;
        status.is_open().then_some(DiskStatus {
            process,
            reports: &status.reports,
            appended,
            flushed,
        })
    }
}

impl NoteTaker {
    /// `time` is from before the node was asked.
    pub fn observe(&mut self, node: NodeId, status: DiskStatus, time: Micros) {
        let note = |it: &Report| {
            let (progress, membership) = (it.disk_progress, it.membership);
            let is_current = !it.is_disk_behind && progress != DiskProgress::default();
            let epoch = it.standing.serving_epoch().filter(|_| is_current)?;
            Some(((it.shard, node), Note { epoch, progress, membership, time }))
        };
        let earlier = self.unflushed.remove(&node).filter(|it| it.0 == status.process);
        let seen = Notes(status.reports.iter().filter_map(note).collect());
        for waiting in earlier.into_iter().chain([(status.process, status.appended, seen)]) {
            if waiting.1 <= status.flushed {
                self.notes.renew(waiting.2);
            } else {
                // The earlier stays, or a slow disk would never get a note.
                self.unflushed.entry(node).or_insert(waiting);
            }
        }
    }
}

impl Notes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes in another keeper's, and keeps the later of each. Of two times for one note it keeps the earlier, since
    /// the other may be from a fast clock.
    pub fn merge(&mut self, other: Notes) {
        let rank = |it: &Note| (it.epoch, it.progress, Reverse(it.time));
        self.take(other, |note, held| rank(note) > rank(held));
    }

    /// What has just been seen replaces a note of any time, and of any other epoch, since a restore by a slow clock
    /// opens a lower one. So it must come after any merge.
    fn renew(&mut self, seen: Notes) {
        self.take(seen, |note, held| note.epoch != held.epoch || note.progress >= held.progress);
    }

    fn take(&mut self, other: Notes, replaces: impl Fn(&Note, &Note) -> bool) {
        for (disk, note) in other.0 {
            let held = self.0.entry(disk).or_insert(note);
            if replaces(&note, held) {
                *held = note;
            }
        }
    }

    /// Whether the shard has been seen to serve under a later membership. Writes may then have gone to other disks
    /// than this one's read quorums have, and no note of those can vouch for them.
    pub fn has_moved_on(&self, ledger: &Ledger, shard: ShardId, membership: &Membership) -> bool {
        let mut notes = self.0.range((shard, 0)..=(shard, NodeId::MAX)).map(|it| it.1);
        notes.any(|it| it.epoch == ledger.last_epoch() && it.membership > membership.number())
    }

    /// Whether this replica's disk lacks something that it is known to have flushed.
    pub fn is_rolled_back(&self, ledger: &Ledger, node: NodeId, report: &Report) -> bool {
        self.of(ledger, node, report).is_some_and(|note| {
            (report.disk_epoch, report.disk_progress) < (note.epoch, note.progress)
                && !ledger.matches_stop(report)
        })
    }

    /// These disks have every write that was acknowledged before this time.
    pub fn current_until(
        &self,
        ledger: &Ledger,
        membership: &Membership,
        reports: Reports,
    ) -> Option<Micros> {
        let has_moved_on = self.has_moved_on(ledger, reports.first()?.1.shard, membership);
        let time = |(node, report): &(NodeId, Report)| {
            // Under another membership, the same disks may have been no read quorum.
            let note = self.of(ledger, *node, report)?;
            let counts = !has_moved_on
                && note.membership == membership.number()
                && membership.is_replica(*node)
                && !self.is_rolled_back(ledger, *node, report);
            counts.then_some((*node, note.time))
        };
        let times = Vec::from_iter(reports.iter().filter_map(time));
        let is_known = |&time: &Micros| {
            membership.is_read_quorum(|node| times.iter().any(|it| it.0 == node && it.1 >= time))
        };
        times.iter().map(|it| it.1).filter(is_known).max()
    }

    /// A later epoch opened with all that is to be kept of an earlier one. And a note of an epoch that the ledger
    /// lacks may be of a history that a restore has left behind.
    fn of(&self, ledger: &Ledger, node: NodeId, report: &Report) -> Option<&Note> {
        self.0.get(&(report.shard, node)).filter(|it| it.epoch == ledger.last_epoch())
    }
}

impl From<Vec<Group>> for Notes {
    fn from(groups: Vec<Group>) -> Notes {
        let notes = groups.into_iter().flat_map(|group| {
            let Group { node, process, epoch, membership, time, positions } = group;
            positions.into_iter().map(move |(shard, position)| {
                let progress = DiskProgress { process, position };
                ((shard, node), Note { epoch, progress, membership, time })
            })
        });
        Notes(notes.collect())
    }
}

impl From<Notes> for Vec<Group> {
    fn from(notes: Notes) -> Vec<Group> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for ((shard, node), Note { epoch, progress, membership, time }) in notes.0 {
            let group = groups.entry((node, progress.process, epoch, membership, time));
            group.or_default().push((shard, progress.position));
        }
        let group = |((node, process, epoch, membership, time), positions)| Group {
            node,
            process,
            epoch,
            membership,
            time,
            positions,
        };
        groups.into_iter().map(group).collect()
    }
}
