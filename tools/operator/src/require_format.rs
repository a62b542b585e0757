//! `pawl require-format`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use pawl_core::{ShardId, ShardState};
use pawl_wire::FORMAT_VERSION;

use crate::fleet::Fleet;
use crate::output::println;
use crate::revocation::confirm_manifest;
use crate::survey::Survey;
use crate::{distrust, words};

/// Lets a node that has just been upgraded recover.
const GRACE: Duration = Duration::from_micros(4 * pawl_core::TICK);

/// Shut out every build that speaks only older peer formats, once an upgrade is complete
///
/// Until then a host can start the older build again, with whatever flaws it has. This cannot be
/// undone. It succeeds only once a write quorum of every shard has confirmed it. If it fails, run it
/// again.
#[derive(clap::Args)]
pub struct Args {
    /// The lowest peer format to allow, as `pawl --version` shows it [default: this program's]
    format: Option<u32>,
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
}

pub fn run(&Args { format, ref dir }: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect(dir)?;
    let format = format.map_or_else(|| own_format(&fleet.survey), Ok)?;
    refuse_older_builds(&fleet.survey, format)?;
    ensure!(format <= FORMAT_VERSION, "peer format {format} would shut out this program too");
    if fleet.folder().manifest.lowest_peer_format != format {
        let away = fleet.survey.shards_without_write_quorum(|it| fleet.survey.status(it).is_ok());
        ensure!(
            away.is_empty(),
            "too few members of {} can be reached to see what they run. Nothing was changed",
            words::list("shard", away)
        );
        fleet.wait_until(GRACE, |survey| shards_in_need(survey).is_empty());
        refuse_older_builds(&fleet.survey, format)?;
        let in_need = shards_in_need(&fleet.survey);
        let unseen = in_need.iter().flat_map(|&shard| fleet.survey.out_of_sight(shard));
        ensure!(
            in_need.is_empty(),
            "{} may need the memory of {}, which cannot be reached and may run an older build. See \
             `{}`. Nothing was changed",
            words::list("shard", in_need.iter().copied()),
            words::list("node", BTreeSet::from_iter(unseen)),
            words::command("status", dir)
        );
        fleet.change_manifest(|manifest| {
            manifest.lowest_peer_format = format;
            Ok(())
        })?;
    }

    let unconfirmed = confirm_manifest(fleet.folder(), "an older build may still be let in")?;
    println!("Builds that do not speak peer format {format} are shut out for good.");
    if !unconfirmed.is_empty() {
        let nodes = words::list("node", unconfirmed);
        println!("Not reached, and unable to return with an older build: {nodes}.");
    }
    distrust::renew(fleet.folder())
}

/// A node that runs an older build exits when it hears of the change. So each shard must be able to do
/// without the members that are out of sight, as `status --can-stop` would demand.
fn shards_in_need(survey: &Survey) -> Vec<ShardId> {
    let is_in_need = |&shard: &ShardId| {
        !survey.out_of_sight(shard).is_empty() && survey.state(shard) != ShardState::Serving
    };
    survey.roster.manifest.shard_ids().filter(is_in_need).collect()
}

/// An older program's own format would shut out nothing that the upgrade has replaced.
fn own_format(survey: &Survey) -> anyhow::Result<u32> {
    let newest = survey.present().map(|(_, status)| status.format).max().unwrap_or(0);
    ensure!(
        newest <= FORMAT_VERSION,
        "nodes speak peer format {newest}, and this program only {FORMAT_VERSION}: run this with the \
         new `pawl`. Nothing was changed"
    );
    Ok(FORMAT_VERSION)
}

fn refuse_older_builds(survey: &Survey, format: u32) -> anyhow::Result<()> {
    let older = survey.present().filter(|(_, status)| status.format < format);
    let older = Vec::from_iter(older.map(|(node, _)| node));
    ensure!(
        older.is_empty(),
        "a build that does not speak peer format {format} still runs on {}: upgrade first. \
         Nothing was changed",
        words::list("node", older)
    );
    Ok(())
}
