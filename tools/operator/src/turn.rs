//! The operator's side of [`pawl_core::Turns`], and the clock from which its numbers are issued.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use anyhow::ensure;
use pawl_core::{Claim, Dates, MOST_CLOCK_ERROR, Micros, NodeId, Subject};
use pawl_plan::OperatorFolder;

const MINUTE: Micros = 60_000_000;
/// Each serial that is signed under one date may be up to a millisecond above the last.
pub(crate) const DATE_MARGIN: Micros = 10_000;

pub(crate) const TAKEN: &str =
    "a command from another copy of the operator's folder is running: wait for it, or end it";

/// A node's answer to a claim.
#[derive(Clone, Copy)]
pub(crate) struct Vote {
    pub is_granted: bool,
    /// The date of the poll that it answers.
    pub asked_at: Micros,
    pub latest: Dates,
    /// How far this machine's clock is ahead of the node's, in microseconds.
    pub clock_lead: i128,
}

/// The last vote of each node that answers.
#[derive(Default)]
pub(crate) struct Votes(BTreeMap<NodeId, Vote>);

pub(crate) fn claim(folder: &OperatorFolder, subject: Subject) -> io::Result<Claim> {
    let machine = fs::read("/proc/sys/kernel/random/boot_id").ok();
    let place = fs::metadata(folder.private_dir())?;
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    Ok(Claim { subject, folder: hasher.hash_one((machine, place.dev(), place.ino())) })
}

pub(crate) fn unix_time() -> Micros {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

impl Votes {
    pub fn record(&mut self, node: NodeId, vote: Option<Vote>) {
        self.0.remove(&node);
        self.0.extend(vote.map(|vote| (node, vote)));
    }

    pub fn is_granted_since(&self, node: NodeId, date: Micros) -> bool {
        self.0.get(&node).is_some_and(|vote| vote.is_granted && vote.asked_at >= date)
    }

    /// A command begins only if no node refuses it.
    pub fn may_begin(&self) -> bool {
        self.0.values().all(|vote| vote.is_granted)
    }

    /// It goes on unless half do, since one that has restarted may have granted a waiting command's claim.
    pub fn may_go_on(&self) -> bool {
        self.may_begin()
            || 2 * self.0.values().filter(|vote| vote.is_granted).count() > self.0.len()
    }

    /// A date after those of the earlier holders.
    pub fn earliest_date(&self) -> Micros {
        let dates = self.0.values().map(|vote| vote.latest.poll);
        let credible = unix_time() + 2 * MOST_CLOCK_ERROR;
        dates.filter(|&date| date <= credible).max().unwrap_or(0) + DATE_MARGIN
    }

    /// What is signed under this date outranks all that other holders have told these nodes they would
    /// sign. `own` is the date of this command's last signature.
    pub fn signature_date(&self, own: Micros) -> Micros {
        let latest = self.0.values().map(|vote| vote.latest.signature).max().unwrap_or(0);
        if latest > own { latest + DATE_MARGIN } else { own }
    }

    /// Numbers that a clock far ahead has issued would outrank what other copies of the folder sign later. The hosts
    /// set the nodes' clocks, so it takes most of the `nodes` to call this one wrong. The rest cannot call it
    /// right, since one of them may be on this very machine.
    pub fn check_clock(&self, nodes: usize) -> anyhow::Result<()> {
        for (sign, side) in [(1, "ahead of"), (-1, "behind")] {
            let errors = self.0.values().map(|vote| sign * vote.clock_lead);
            let errors = Vec::from_iter(errors.filter(|&error| error > MOST_CLOCK_ERROR.into()));
            ensure!(
                2 * errors.len() <= nodes,
                "this machine's clock is {} minutes {side} most nodes'. Set whichever is wrong, \
                 and run this again",
                errors.iter().min().unwrap_or(&0) / i128::from(MINUTE)
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn votes(leads: &[i128]) -> Votes {
        let vote = |minutes| Vote {
            is_granted: true,
            asked_at: 0,
            latest: Dates::default(),
            clock_lead: minutes * i128::from(MINUTE),
        };
        Votes((0..).zip(leads.iter().map(vote)).collect())
    }

    #[test]
    fn a_clock_is_wrong_if_and_only_if_most_nodes_say_so() {
        let is_refused = |leads: &[i128]| votes(leads).check_clock(5).is_err();
        assert!(is_refused(&[59, 60, 61]) && is_refused(&[-59, -60, -61]));
        assert!(is_refused(&[0, -60, -60, -60]));
        assert!(!is_refused(&[60, 60]) && !is_refused(&[60, 60, 1]) && !is_refused(&[60, 60, -60]));
    }
}
