//! `pawl resume`.

use std::collections::BTreeSet;
use std::time::Duration;

use anstream::println;
use anyhow::ensure;
use pawl_core::{Goal, Ledger, Report, Standing};
use pawl_plan::CLONE_SAFE_FORMAT;

use crate::drive::drive;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::survey::Survey;
use crate::{Start, lost, require_format, words};

const GRACE: Duration = Duration::from_secs(3);

/// Put a cluster back into service after `pawl stop`
///
/// Each shard needs a write quorum of running nodes, and one disk that matches the digest recorded
/// at the stop. The other disks may be old or empty. A digest is good for one resumption.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub start: Start,
    /// From now on, let no second copy of a node cause a wrong answer, as `pawl plan --clone-safe` does.
    /// None may be running now, and every node must answer
    #[arg(long, conflicts_with = "no_clone_safe")]
    pub clone_safe: bool,
    /// From now on, heal from more restarts without the operator, and do not defend against clones
    #[arg(long)]
    pub no_clone_safe: bool,
}

pub fn run(&Args { ref start, clone_safe, no_clone_safe }: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect(&start.dir)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    ensure!(
        ledgers.shards().iter().any(Ledger::is_initialised),
        "this cluster has never served: run `{}`",
        words::command("init", &fleet.folder().dir)
    );
    fleet.muster(start.patience(), GRACE);
    if clone_safe || no_clone_safe {
        choose_safety(&mut fleet, &ledgers, clone_safe)?;
    }
    let shards = fleet.folder().manifest.shard_ids();
    drive(&mut fleet, &mut ledgers, Goal::Resume, shards)?;
    let safety = if fleet.folder().is_clone_safe()? { ", and is safe against clones" } else { "" };
    println!("Resumed: every shard serves{safety}.");
    lost::mention(&fleet.survey);
    Ok(())
}

/// An epoch keeps the rules that it was opened with, so the choice can change only between two of them.
fn choose_safety(fleet: &mut Fleet, ledgers: &Ledgers, clone_safe: bool) -> anyhow::Result<()> {
    if fleet.folder().is_clone_safe()? == clone_safe {
        return Ok(());
    }
    ensure!(
        ledgers.shards().iter().all(|ledger| ledger.stopped().is_some()),
        "that can change only across a planned stop: run `{}` first. Nothing was changed",
        words::command("stop", &fleet.folder().dir)
    );
    if clone_safe {
        require_no_earlier_life(fleet)?;
    }
    if clone_safe && fleet.folder().manifest.lowest_peer_format < CLONE_SAFE_FORMAT {
        require_format::refuse_older_builds(&fleet.survey, CLONE_SAFE_FORMAT)?;
        fleet.change_manifest(|manifest| {
            manifest.lowest_peer_format = CLONE_SAFE_FORMAT;
            Ok(())
        })?;
    }
    Ok(fleet.folder().set_clone_safe(clone_safe)?)
}

/// A member that missed the stop goes on serving its epoch, which has no rolls. Nothing would keep it from
/// crossing to a new side once it had been cloned, and two such could be a read quorum there.
fn require_no_earlier_life(fleet: &mut Fleet) -> anyhow::Result<()> {
    let may_serve = |survey: &Survey| {
        let serial = survey.roster.manifest.serial;
        let is_at_rest =
            |it: &Report| it.standing.is_stranded() || it.standing == Standing::Loading;
        let unsure = survey.present().filter(|(_, status)| {
            status.manifest_serial < serial || !status.reports.iter().all(is_at_rest)
        });
        BTreeSet::from_iter(unsure.map(|(node, _)| node).chain(survey.absent()))
    };
    fleet.wait_until(GRACE, |survey| may_serve(survey).is_empty());
    let nodes = may_serve(&fleet.survey);
    ensure!(
        nodes.is_empty(),
        "{} may have missed the stop, and could serve old values later. Start any that is off, restart \
         any that is not, and run this again. If one is gone for good, resume without --clone-safe and \
         retire it first. Nothing was changed",
        words::list("node", nodes)
    );
    Ok(())
}
