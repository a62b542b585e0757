//! What the keeper does when the nodes show a new manifest or epoch.

use pawl_core::{Epoch, Report};

use super::Trouble;
use crate::fleet::Fleet;
use crate::ledgers::Stored;
use crate::words;

#[derive(Default)]
pub struct News {
    /// The manifest's serial and the highest ballot, when all this was last done.
    reviewed: Option<(u64, Epoch)>,
    weaknesses: usize,
    is_old: bool,
    trouble: Trouble,
}

impl News {
    pub fn review(&mut self, fleet: &Fleet) {
        let (survey, roster) = (&fleet.survey, &fleet.survey.roster);
        let reports = survey.present().flat_map(|(_, it)| &it.reports);
        let seen = (roster.manifest.serial, reports.map(Report::last_ballot).fold(0, Epoch::max));
        if self.reviewed == Some(seen) {
            return;
        }
        let weaknesses = words::weaknesses(&roster.manifest, &roster.dir);
        // A rebalance mends them a few shards at a time.
        if weaknesses.len() > std::mem::replace(&mut self.weaknesses, weaknesses.len()) {
            weaknesses.iter().for_each(|it| tracing::warn!("{}", it.replace("\n ", "")));
        }
        // The notes of an epoch that the folder lacks do not count, so a salvage from it must ask.
        let is_old = revoke_receipt_if_old(fleet);
        let Some(is_old) = self.trouble.note("cannot check the folder's receipt", is_old) else {
            return;
        };
        if is_old && !self.is_old {
            tracing::warn!(
                "another copy of the operator's folder has gone on from this one, so the notes count for no salvage \
                 until `{}` has run",
                words::command("resume", &roster.dir)
            );
        }
        (self.reviewed, self.is_old) = (Some(seen), is_old);
    }
}

/// Returns whether the folder is old. A move does not make it so, since the notes outlive that.
fn revoke_receipt_if_old(fleet: &Fleet) -> anyhow::Result<bool> {
    let ledgers = Stored::read(fleet.folder())?;
    let is_old = ledgers.is_surely_old(&fleet.survey)
        && ledgers.is_behind_by(&fleet.survey, |it| Report { obeyed: 0, ..it });
    if is_old {
        ledgers.revoke_receipt(fleet.folder())?;
    }
    Ok(is_old)
}
