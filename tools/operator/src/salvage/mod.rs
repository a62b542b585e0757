//! `pawl salvage`.

mod attempts;
mod dating;
mod missing;
mod report;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use pawl_core::{Epoch, ShardId, ShardState};
use pawl_operator_core::Goal;

use crate::drive::await_disks;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::{Consent, Unread, history, lost, redo, words};

/// Short, since a shard is to serve within ten seconds of the command.
const PATIENCE: Duration = Duration::from_micros(2 * pawl_core::CONNECT_WAIT);
const GRACE: Duration = Duration::from_micros(4 * pawl_core::TICK);
/// A replica that has just read its disk takes a moment to find that it has no witnesses.
const SETTLING: Duration = Duration::from_micros(2 * pawl_core::TICK);

/// Rebuild halted shards from their disks, which loses writes if too many are out of date
///
/// A shard is halted when so many of its nodes have restarted together that the rest cannot tell
/// them what is current. This command keeps the newest record of each register that it finds on any
/// of the shard's copies, and puts the shard back into service. That is called a salvage.
///
/// Nobody can prove that a disk is current, so the decision is yours. No acknowledged write is lost
/// if enough replicas have disks that are neither rolled back, damaged nor left out. By default that
/// takes two, which under quorums by rack must be in different racks. With fewer, writes may be lost
/// and old values served again. The command shows what it found and what it assumes, and changes
/// nothing until you agree. If `pawl keep` has run on this folder, it also counts a disk that is behind
/// the keeper's notes as rolled back. --yes agrees to leave out only the disks of nodes that are off.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    pub dir: PathBuf,
    /// Salvage this shard; may be repeated. The report on a single shard shows each of its copies [default: every halted shard]
    #[arg(long = "shard", value_name = "K")]
    pub shards: Vec<ShardId>,
    /// Go on though some disks match a planned stop, and others differ from them
    #[arg(long)]
    pub despite_stop: bool,
    /// The last salvage was made from the wrong disks, so compare it with the disks from before it. The higher
    /// version of a key wins, and any other key on which they disagree reads LOST until it is written
    #[arg(long)]
    pub redo: bool,
    /// With --redo, every salvage from this ballot on was wrong, and the earlier ones were right. A redo that
    /// needs to know gives the ballots
    #[arg(long, requires = "redo", value_name = "BALLOT")]
    pub since: Option<Epoch>,
    /// With --redo, also compare the disk in this node's folder, which a salvage lacked. That is for a machine that has
    /// since been replaced or retired. It may be repeated
    #[arg(long = "disk", requires = "redo", value_name = "FOLDER")]
    pub disks: Vec<PathBuf>,
    /// With --redo, go on without the disks that a salvage lacked and that are still missing, and give up their writes
    #[arg(long, requires = "redo")]
    pub despite_missing_disks: bool,
    /// The last salvage was right, or was a restore, so leave out the disks from before it, and delete the
    /// files that were kept for --redo. That also works while the shards serve
    #[arg(long, conflicts_with = "redo")]
    pub no_redo: bool,
    /// With --yes, also salvage the shards in which that could bring back a revoked password's write. Also go on
    /// though the disks name a later list of users than the nodes or this folder have
    #[arg(long)]
    pub revive_revoked: bool,
    /// Go on though that may undo a reset or an erasure that this folder cannot repeat
    #[arg(long)]
    pub revive_deleted: bool,
    /// Go on though it is proven that too few disks are intact, and give up the writes that they lack
    #[arg(long)]
    pub accept_loss: bool,
    /// Also open the shards of which no disk has anything, and give up all that they held
    #[arg(long)]
    pub accept_empty: bool,
    /// Go on though this machine has no receipt for this folder's last resume or salvage. If the folder and the
    /// disks are backups, that is a restore
    #[arg(long)]
    pub accept_old_folder: bool,
    /// What to do with writes from a history that a restore left behind [default: drop them, unless the
    /// disks that have them are a read quorum, or --redo would bring them back]
    #[arg(long, value_name = "CHOICE")]
    pub other_history: Option<OtherHistory>,
    #[command(flatten)]
    pub consent: Consent,
    #[command(flatten)]
    pub unread: Unread,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum OtherHistory {
    /// Erase them from these disks
    Drop,
    /// The restore was a mistake, so take them like any others. To add them to the restored disks takes --redo
    Keep,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    ensure!(
        !(args.no_redo && args.other_history == Some(OtherHistory::Keep)),
        "--other-history=keep brings back the keys that --no-redo would drop: leave one of them out"
    );
    let mut fleet = Fleet::connect_to_ask(&args.dir, &args.consent)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    // Ahead of the surveys, so that no note is later than the report that it is compared with.
    let notes = dating::read_notes(fleet.folder());
    fleet.poll();
    fleet.muster(PATIENCE, GRACE);
    history::catch_up(&mut fleet, &mut ledgers)?;
    if args.other_history.is_some() && !args.consent.only_reports() {
        history::confirm_if_restoring(&fleet, &mut ledgers, Goal::Salvage, args.accept_old_folder)?;
        history::take_over(&mut fleet, &mut ledgers)?;
    }
    await_disks(&mut fleet, &ledgers, Goal::Salvage);
    args.unread.apply(&mut fleet);
    fleet.wait_until(SETTLING, |survey| {
        !doubtful(survey).into_iter().any(|shard| survey.has_write_quorum(shard))
    });

    history::catch_up(&mut fleet, &mut ledgers)?;
    let mut unread = fleet.survey.loading(&Vec::from_iter(fleet.folder().manifest.shard_ids()));
    unread.retain(|&node| fleet.survey.lacks_manifest(node));
    if !unread.is_empty() {
        println!(
            "Note: {} may read no disk without this folder's manifest, which a report does not hand out. `{}` does.",
            words::list("node", unread),
            words::command("resume", &args.dir)
        );
    }
    let mut shards = choose(&fleet.survey, &args.shards)?;
    if shards.is_empty() {
        println!("There is nothing to salvage.");
        if !fleet.survey.is_quorate() {
            let (reason, remedy) = fleet.survey.lack_of_majority();
            println!("But {reason}. {remedy}");
        }
        if args.no_redo {
            redo::discard_kept(&mut fleet, &mut ledgers, &args.shards, &args.consent)?;
        }
        return Ok(());
    }
    let kept_halted = if args.accept_empty {
        Ok(())
    } else {
        leave_out_blank(&fleet.survey, &ledgers, &mut shards)
    };
    if shards.is_empty() {
        return kept_halted;
    }
    let Some(withheld) = attempts::run(&mut fleet, &mut ledgers, &notes, args, shards.clone())?
    else {
        return Ok(());
    };
    let salvaged =
        Vec::from_iter(shards.into_iter().filter(|shard| !withheld.shards.contains(shard)));
    if !salvaged.is_empty() {
        history::conclude(&mut fleet, &ledgers);
        println!("Salvaged, and serving: {}.", words::some("shard", salvaged));
        lost::mention(&fleet.survey);
        redo::describe_kept(&fleet.survey).inspect(|it| println!("{it}"));
    }
    ensure!(withheld.reasons.is_empty(), withheld.reasons.join("\n"));
    kept_halted
}

/// Opened empty, such a shard would answer nil for every key and accept any retired version. The error names them.
fn leave_out_blank(
    survey: &Survey,
    ledgers: &Ledgers,
    shards: &mut Vec<ShardId>,
) -> anyhow::Result<()> {
    let loss = |shard| survey.loss_of_disks(shard, ledgers.shards().get(usize::from(shard)));
    let blank = words::group(shards.iter().filter_map(|&it| Some((it, loss(it)?))));
    shards.retain(|shard| blank.iter().all(|(_, them)| !them.contains(shard)));
    let lines = String::from_iter(blank.into_iter().map(|((cause, remedy), shards)| {
        format!(
            "nothing was salvaged in {}, since {cause}.\n  {remedy}\n",
            words::list("shard", shards)
        )
    }));
    ensure!(
        lines.is_empty(),
        "{lines}  To give up all those registers instead, run this again with --accept-empty --accept-loss."
    );
    Ok(())
}

/// The shards that have no witnesses in sight, but may have some among the nodes that are away.
fn doubtful(survey: &Survey) -> Vec<ShardId> {
    let mut shards = survey.shards_in(ShardState::Unavailable);
    shards.retain(|&shard| !survey.has_witnesses(shard));
    let halted = survey.shards_in(ShardState::Halted).into_iter();
    shards.extend(halted.filter(|&shard| survey.may_be_remembered_out_of_sight(shard)));
    shards.sort_unstable();
    shards
}

/// A shard that is not proven halted may yet heal with nothing assumed, so it has to be named.
fn choose(survey: &Survey, named: &[ShardId]) -> anyhow::Result<Vec<ShardId>> {
    let (mut halted, doubtful) = (survey.shards_in(ShardState::Halted), doubtful(survey));
    halted.retain(|shard| !doubtful.contains(shard));
    if named.is_empty() {
        if !doubtful.is_empty() {
            let note = format!(
                "not salvaging {}, which nodes that are out of reach or recovering may still \
                 remember. Start the missing nodes, or name a shard with --shard",
                words::list("shard", doubtful)
            );
            ensure!(!halted.is_empty(), note);
            println!("Note: {note}.");
        }
        return Ok(halted);
    }
    let risky = Vec::from_iter(doubtful.iter().copied().filter(|shard| named.contains(shard)));
    if !risky.is_empty() {
        println!(
            "Warning: nodes that are out of reach or recovering may still remember {}. \
             Waiting for them loses nothing, and a salvage may lose writes.",
            words::list("shard", risky)
        );
    }
    halted.extend(doubtful);
    for shard in named.iter().filter(|shard| !halted.contains(shard)) {
        match survey.roster.manifest.memberships().len() {
            count if usize::from(*shard) >= count => {
                bail!("there is no shard {shard}: they run from 0 to {}", count - 1)
            }
            _ => println!("Shard {shard} can still recover by itself, and needs no salvage."),
        }
    }
    halted.retain(|shard| named.contains(shard));
    Ok(halted)
}
