//! The operator's record of each shard's ballots, planned stop and last vouch.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind::NotFound};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use pawl_core::{Epoch, Membership, NodeId, Report, ShardId};
use pawl_operator_core::legacy;
use pawl_operator_core::{Goal, Ledger, Past, Removals, date_of};
use pawl_plan::OperatorFolder;
use pawl_trust::Manifest;
use pawl_trust::files::{self, Header, Visibility};
use serde::{Deserialize, Serialize};

use crate::machine::{ReceiptFile, Seen};
use crate::survey::Survey;
use crate::words;

const FILE: &str = "ledgers.json";
const FORMAT: u32 = 3;
const LOCK: &str = "ledgers.lock";

/// Whether `init` has vouched for every shard.
pub fn is_initialised(folder: &OperatorFolder) -> anyhow::Result<bool> {
    Ok(Ledgers::read(folder)?.iter().all(Ledger::is_initialised))
}

/// Whether a command holds the ledgers just now.
pub(crate) fn are_locked(dir: &Path) -> io::Result<bool> {
    Ok(File::create(OperatorFolder::private_dir_in(dir).join(LOCK))?.try_lock().is_err())
}

pub(crate) fn old_folder_advice(survey: &Survey) -> String {
    let accept = words::command("resume --accept-old-folder", &survey.roster.dir);
    format!("Use the newest copy. Only if that is lost, run `{accept}`.")
}

pub(crate) fn doubt_about_disks(survey: &Survey, nodes: Vec<NodeId>) -> String {
    format!(
        "{} is an old copy of the operator's folder, unless a restore has left behind the disk of {nodes}, which \
         has a later epoch.\n  If this folder made the last restore, stop {nodes}, move its state folder aside, and \
         start it again.",
        survey.roster.dir.display(),
        nodes = words::list("node", nodes)
    )
}

/// The ledgers, held for one command.
pub(crate) struct Ledgers {
    folder: Arc<OperatorFolder>,
    saved: Stored,
    pub receipt: ReceiptFile,
    _lock: File,
}

/// The ledgers are held by another command, and this one has changed nothing.
#[derive(Debug, thiserror::Error)]
#[error(
    "another init, stop, resume, salvage, readmit, reset or move is running: wait for it, or end it"
)]
pub struct Busy;

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Stored {
    /// As in the manifest. It is saved here first, so only an old copy has a lower one.
    #[serde(default)]
    pub history: u64,
    #[serde(default)]
    pub past: Arc<Past>,
    shards: Vec<Ledger>,
    /// The [`Manifest::last_stop`] when this copy last caught up.
    #[serde(default)]
    passed_stop: Epoch,
}

/// What formats 1 and 2 have in place of the past.
#[derive(Deserialize)]
struct Format2 {
    shards: Vec<legacy::Conclusions>,
}

impl Stored {
    pub fn read(folder: &OperatorFolder) -> anyhow::Result<Stored> {
        let (path, count) = (folder.private_dir().join(FILE), folder.manifest.memberships().len());
        let text = match fs::read_to_string(&path) {
            Err(cause) if cause.kind() == NotFound => {
                return Ok(Stored::new(0, Arc::default(), vec![Ledger::default(); count]));
            }
            other => other.map_err(files::failure_at(&path))?,
        };
        let format = files::parse_json::<Header>(&path, &text)?.check_up_to(FORMAT, &path)?;
        let mut stored: Stored = files::parse_json(&path, &text)?;
        if format == 1 {
            stored.shards.iter_mut().for_each(legacy::upgrade_ledger);
        }
        if format <= 2 {
            let old: Format2 = files::parse_json(&path, &text)?;
            stored.past =
                stored.past.with_epochs(legacy::log_of_ledgers(&stored.shards, old.shards));
        }
        ensure!(
            stored.shards.len() == count,
            "{FILE} is from another plan: restore the operator's folder"
        );
        stored.note_if_initialised(folder);
        let passed_stop = stored.passed_stop;
        Ok(Stored { passed_stop, ..Stored::new(stored.history, stored.past, stored.shards) })
    }

    fn note_if_initialised(&self, folder: &OperatorFolder) {
        if self.shards.iter().all(Ledger::is_initialised) {
            Seen::change(folder, |seen| seen.is_initialised = true);
        }
    }

    fn new(history: u64, past: Arc<Past>, mut shards: Vec<Ledger>) -> Stored {
        Stored { history, past: past.share(&mut shards), shards, passed_stop: 0 }
    }

    /// Whether another copy has opened an epoch or begun a history since this one did.
    fn is_behind_manifest(&self, manifest: &Manifest) -> bool {
        manifest.history > self.history
            || manifest.epochs().last_epoch() > self.past.epochs.last_epoch()
    }

    /// Whether another copy has made a planned stop, and this one would take the nodes to have crashed.
    fn has_missed_stop(&self, manifest: &Manifest) -> bool {
        let known = self.shards.iter().map(Ledger::last_ballot).fold(self.passed_stop, Epoch::max);
        manifest.last_stop > known
    }

    /// One shard that shows the folder to be old speaks for all of them, since the others may have had
    /// no write to show it by. The ledgers must have been read after the survey, or under their lock.
    pub fn is_behind(&self, survey: &Survey) -> bool {
        self.is_behind_by(survey, |it| it)
    }

    /// The same by only a `part` of each report.
    pub fn is_behind_by(&self, survey: &Survey, part: impl Fn(Report) -> Report) -> bool {
        let is_ahead = |report: &Report| {
            self.shards
                .get(usize::from(report.shard))
                .is_some_and(|ledger| ledger.is_behind(&part(*report)))
        };
        self.is_behind_manifest(&survey.roster.manifest)
            || self.has_missed_stop(&survey.roster.manifest)
            || survey.present().any(|(_, status)| status.reports.iter().any(is_ahead))
    }

    /// The nodes whose disks have later epochs, if nothing else shows the folder to be old. A restore takes a write
    /// quorum of every shard, so it leaves none behind.
    pub fn disks_in_doubt(&self, survey: &Survey) -> Option<Vec<NodeId>> {
        let (manifest, mut nodes) = (&survey.roster.manifest, Vec::new());
        if self.is_behind_manifest(manifest) || self.has_missed_stop(manifest) {
            return None;
        }
        for (node, status) in survey.present() {
            for report in &status.reports {
                let ledger = self.shards.get(usize::from(report.shard));
                if let Some(ledger) = ledger.filter(|it| it.is_behind(report)) {
                    nodes.push(ledger.is_behind_only_by_disk(report).then_some(node)?);
                }
            }
        }
        nodes.dedup();
        let is_quorum = |it: &Membership| it.is_write_quorum(|node| nodes.contains(&node));
        (!nodes.is_empty() && !manifest.memberships().iter().any(is_quorum)).then_some(nodes)
    }

    /// Whether nothing but another copy of the folder can explain what the nodes show.
    pub fn is_surely_old(&self, survey: &Survey) -> bool {
        self.is_behind(survey) && self.disks_in_doubt(survey).is_none()
    }

    /// For a command that only looks. If it crosses another's change, the worst is that the flag is needed.
    pub fn revoke_receipt(&self, folder: &OperatorFolder) -> anyhow::Result<()> {
        ReceiptFile::open(folder).change(|it| it.revoke(&self.shards))
    }

    pub fn refuse_if_old(&self, survey: &Survey) -> anyhow::Result<()> {
        if let Some(nodes) = self.disks_in_doubt(survey) {
            bail!(
                "{}\n  Otherwise: {}",
                doubt_about_disks(survey, nodes),
                old_folder_advice(survey)
            );
        }
        ensure!(
            !self.is_behind(survey),
            "{} is an old copy of the operator's folder: it lacks a stop, resume, salvage or reset that \
             another copy has begun.\n  {}",
            survey.roster.dir.display(),
            old_folder_advice(survey)
        );
        Ok(())
    }
}

impl Ledgers {
    pub fn lock(folder: &Arc<OperatorFolder>) -> anyhow::Result<Ledgers> {
        crate::keep::await_replacement(&folder.dir);
        let path = folder.private_dir().join(LOCK);
        let cannot_lock = || format!("cannot lock {}", path.display());
        let lock = File::create(&path).with_context(cannot_lock)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(Busy),
            other => other.with_context(cannot_lock)?,
        }
        ensure!(
            OperatorFolder::open(&folder.dir)?.manifest.memberships()
                == folder.manifest.memberships(),
            "another command has just moved a shard: run this again"
        );
        let saved = Stored::read(folder)?;
        // The command that saved them may have died before it flushed their name.
        files::flush(&folder.private_dir())?;
        let (folder, receipt) = (Arc::clone(folder), ReceiptFile::open(folder));
        let mut ledgers = Ledgers { folder, saved, receipt, _lock: lock };
        let last_epoch = ledgers.saved.past.epochs.last_epoch();
        if Seen::read(&ledgers.folder).epochs.into_values().max() == Some(last_epoch) {
            ledgers.take_as_newest()?;
        }
        Ok(ledgers)
    }

    /// Gives these ledgers this machine's receipt, in place of any other copy.
    pub fn take_as_newest(&mut self) -> anyhow::Result<()> {
        self.receipt.change(|it| it.accept(&self.saved.shards))?;
        Seen::change(&self.folder, |seen| {
            seen.epochs.clear();
            (seen.manifest, seen.users) = (self.folder.manifest.serial, self.folder.access.version);
        });
        Ok(())
    }

    /// Whether this machine has seen the cluster go on from where this folder stands.
    pub fn is_known_to_be_old(&self, folder: &OperatorFolder) -> bool {
        self.receipt.get().knows_later_than(self.shards())
            || Seen::read(folder).is_later_than(folder)
    }

    /// Whether this machine knows of an `init` that these ledgers lack.
    pub fn has_missed_init(&self) -> bool {
        !self.shards().iter().all(Ledger::is_initialised)
            && (self.receipt.get().knows_later_than(self.shards())
                || Seen::read(&self.folder).is_initialised)
    }

    /// Whether it may open halted shards without the operator's word.
    pub fn may_open(&self, folder: &OperatorFolder, goal: Goal, some_shard_serves: bool) -> bool {
        self.receipt.get().allows(goal, self.shards(), some_shard_serves)
            && (some_shard_serves || !Seen::read(folder).is_later_than(folder))
    }

    pub fn revoke_receipt(&mut self) -> anyhow::Result<()> {
        self.receipt.change(|it| it.revoke(&self.saved.shards))
    }

    /// For display only, since it takes no lock. Indexed by shard.
    pub fn read(folder: &OperatorFolder) -> anyhow::Result<Vec<Ledger>> {
        Ok(Stored::read(folder)?.shards)
    }

    pub fn saved(&self) -> &Stored {
        &self.saved
    }

    /// Indexed by shard.
    pub fn shards(&self) -> &[Ledger] {
        &self.saved.shards
    }

    /// Returns once these are on disk.
    pub fn save(&mut self, shards: Vec<Ledger>) -> anyhow::Result<()> {
        self.save_in(self.saved.history, shards)
    }

    pub fn save_in(&mut self, history: u64, shards: Vec<Ledger>) -> anyhow::Result<()> {
        self.write(history, self.saved.passed_stop, Arc::clone(&self.saved.past), shards)
    }

    /// Takes the manifest's log of epochs if that is the later, has `follow` bring each shard's ledger up to
    /// its members, and saves. None of this copy's log is kept, since a restore may have made any of it false.
    pub fn catch_up(
        &mut self,
        folder: &OperatorFolder,
        follow: impl Fn(ShardId, &mut Ledger),
    ) -> anyhow::Result<()> {
        let manifest = &folder.manifest;
        let (mut past, mut shards) = (Arc::clone(&self.saved.past), self.shards().to_vec());
        if self.saved.is_behind_manifest(manifest) {
            past = past.with_epochs(manifest.epochs().into_owned());
            past = folder.removals().unwrap_or_default().add_to(past, &mut shards);
        }
        (0..).zip(&mut shards).for_each(|(shard, ledger)| follow(shard, ledger));
        self.write(manifest.history, manifest.last_stop, past, shards)
    }

    /// Gives the manifest what other copies of the folder need in order to catch up.
    pub fn publish_in(&self, manifest: &mut Manifest) {
        manifest.set_epochs(self.saved.past.epochs.clone());
        manifest.removals = self.folder.seal(&Removals::of(&self.saved.past, self.shards()));
    }

    fn write(
        &mut self,
        history: u64,
        passed_stop: Epoch,
        past: Arc<Past>,
        shards: Vec<Ledger>,
    ) -> anyhow::Result<()> {
        let stored =
            Stored { passed_stop, ..Stored::new(history.max(self.saved.history), past, shards) };
        if stored != self.saved {
            let last_ballot = stored.shards.iter().map(Ledger::last_ballot).fold(0, u64::max);
            Seen::note(&self.folder, date_of(last_ballot.max(stored.history)), stored.history);
            self.receipt.change(|it| it.before_saving(&self.saved.shards, &stored.shards))?;
            let text = files::to_json_in(FORMAT, &stored);
            files::write(&self.folder.private_dir().join(FILE), &text, Visibility::Secret)?;
            self.saved = stored;
        }
        self.saved.note_if_initialised(&self.folder);
        self.receipt.change(|it| it.after_saving(&self.saved.shards))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::{Duration, Instant};

    use pawl_core::{Cause, EpochLog, MINUTE, Opening, ShardRuns};
    use pawl_operator_core::Issuer;
    use pawl_plan::{PlanArgs, plan};
    use pawl_trust::manifest::MAX_SHARDS;

    use super::*;

    /// Resumes, salvages, resets of one shard, and erasures of many that are scattered.
    fn command(number: u64) -> Opening {
        let epoch =
            |number| Issuer::new(1_700_000_000_000_000, 0).ahead_by(number * MINUTE).after(0);
        let shard = |index: u64| ((number * 7919 + index * 104_729) % MAX_SHARDS as u64) as ShardId;
        let some = |count| ShardRuns::new((0..count).map(|it| (shard(it), shard(it))));
        let all = ShardRuns::new([(0, MAX_SHARDS as ShardId - 1)]);
        let (cause, shards) = match number % 20 {
            0..=3 => (Cause::Resume, all),
            4 => (Cause::Salvage, all),
            5 => (Cause::Redo { of: epoch(number - 1) }, all),
            6 => (Cause::Reset, some(500)),
            _ => (Cause::Reset, some(1)),
        };
        let absent = Some(BTreeSet::from_iter(0..(number % 3) as u16));
        Opening { first: epoch(number), last: epoch(number), cause, shards, absent }
    }

    #[test]
    fn a_copy_catches_up_with_ten_thousand_commands_on_the_most_shards() {
        let dir = tempfile::tempdir().unwrap();
        plan(&PlanArgs::loopback(dir.path(), 5, MAX_SHARDS as _, 7000)).unwrap();
        let bytes = |name: &str| fs::metadata(dir.path().join(name)).unwrap().len();
        let planned = bytes("manifest.json");
        let log = (0..100).fold(EpochLog::default(), |log, hundreds| {
            let added = (0..100).map(|it| command(100 * hundreds + it));
            EpochLog::new(log.openings().iter().cloned().chain(added))
        });
        let folder = OperatorFolder::open(dir.path()).unwrap().change_manifest(|manifest| {
            manifest.set_epochs(log);
            Ok(())
        });
        let folder = Arc::new(folder.unwrap());
        let mut frame = Vec::new();
        pawl_wire::encode(
            &pawl_wire::Frame::Manifest(folder.manifest.signed().clone().into()),
            &mut frame,
        );

        let began = Instant::now();
        let mut ledgers = Ledgers::lock(&folder).unwrap();
        ledgers.catch_up(&folder, |_, ledger| ledger.follow(&[])).unwrap();
        let (took, grown) = (began.elapsed(), bytes("manifest.json") - planned);
        let ledger = bytes("operator/ledgers.json");
        println!("frame {}, manifest +{grown}, ledger {ledger}, {took:?}", frame.len());
        assert!(frame.len() < 2 << 20 && grown < 400 << 10 && ledger < 8 << 20);
        assert!(took < Duration::from_secs(30));
        assert!(ledgers.shards().iter().all(|it| it.last_ballot() >= command(9985).last));
    }
}
