//! `pawl require-format`.

use std::path::PathBuf;

use anstream::println;
use anyhow::ensure;
use pawl_core::ShardId;
use pawl_wire::FORMAT_VERSION;

use crate::fleet::Fleet;
use crate::revocation::confirm_manifest;
use crate::survey::Survey;
use crate::words;

/// Shut out every build that speaks only older peer formats, once an upgrade is complete
///
/// Until then a host can start the older build again, with whatever flaws it has. This cannot be
/// undone. It succeeds only once a write quorum of every shard has confirmed it. If it fails, run it
/// again.
#[derive(clap::Args)]
pub struct Args {
    /// The lowest peer format to allow, as `pawl --version` shows it [default: this program's]
    #[arg(default_value_t = FORMAT_VERSION, hide_default_value = true)]
    format: u32,
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
}

pub fn run(&Args { format, ref dir }: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect(dir)?;
    refuse_older_builds(&fleet.survey, format)?;
    ensure!(format <= FORMAT_VERSION, "peer format {format} would shut out this program too");
    if fleet.folder().manifest.lowest_peer_format != format {
        let away = fleet.survey.shards_without_write_quorum(|it| fleet.survey.status(it).is_ok());
        ensure!(
            away.is_empty(),
            "too few members of {} can be reached to see what they run. Nothing was changed",
            words::list("shard", away)
        );
        // A node that is out of sight may run the older build, and be what holds a shard together.
        let survey = &fleet.survey;
        let is_split = |&shard: &ShardId| {
            let reports = survey.reports(shard);
            reports.len() < survey.membership(shard).members().len()
                && survey.is_split(shard, &reports)
        };
        let split = Vec::from_iter(survey.roster.manifest.shard_ids().filter(is_split));
        ensure!(
            split.is_empty(),
            "the members of {} that can be reached are cut off from one another, and may need the \
             others. Nothing was changed",
            words::list("shard", split)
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
    Ok(())
}

pub(crate) fn refuse_older_builds(survey: &Survey, format: u32) -> anyhow::Result<()> {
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
