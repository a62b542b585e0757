//! `pawl salvage`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use pawl_core::{
    Goal, Loss, NodeId, Procedure, Report, SalvageChoices, ShardId, ShardState, Standing,
    proof_of_loss,
};

use crate::drive::{LINK_PATIENCE, await_disks, drive_procedures, was_agreed_to};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::revivals::Revivals;
use crate::survey::Survey;
use crate::{Consent, Unread, history, leases, lost, objections, words};

/// Short, since a shard is to serve within ten seconds of the command.
const PATIENCE: Duration = Duration::from_micros(2 * pawl_core::CONNECT_WAIT);
const GRACE: Duration = Duration::from_micros(4 * pawl_core::TICK);
/// A replica that has just read its disk takes a moment to find that it has no witnesses.
const SETTLING: Duration = Duration::from_micros(2 * pawl_core::TICK);
const LEFT_OUT: &str = "unreachable, LEFT OUT";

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
/// nothing until you agree.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    pub dir: PathBuf,
    /// Salvage this shard; may be repeated [default: every halted shard]
    #[arg(long = "shard", value_name = "K")]
    pub shards: Vec<ShardId>,
    /// Go on though some disks match a planned stop, and others differ from them
    #[arg(long)]
    pub despite_stop: bool,
    /// The last salvage was made from the wrong disks, so take all that the disks from before it have
    #[arg(long)]
    pub redo: bool,
    /// The last salvage was right, or was a restore, so drop all that the disks from before it would add
    #[arg(long, conflicts_with = "redo")]
    pub no_redo: bool,
    /// With --yes, also salvage the shards in which that could bring back a revoked password's write
    #[arg(long)]
    pub revive_revoked: bool,
    /// With --redo, also bring back the keys that may have been deleted since the mistake
    #[arg(long)]
    pub revive_deleted: bool,
    /// Go on though it is proven that too few disks are intact, and give up the writes that they lack
    #[arg(long)]
    pub accept_loss: bool,
    /// Also open the shards of which no disk has anything, and give up all that they held
    #[arg(long)]
    pub accept_empty: bool,
    /// What to do with writes from a history that a restore left behind [default: drop them, unless the
    /// disks that have them are a read quorum]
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
    fleet.muster(PATIENCE, GRACE);
    history::catch_up(&mut fleet, &mut ledgers)?;
    await_disks(&mut fleet, &ledgers, Goal::Salvage);
    args.unread.apply(&mut fleet);
    fleet.wait_until(SETTLING, |survey| {
        !doubtful(survey).into_iter().any(|shard| survey.has_write_quorum(shard))
    });

    history::catch_up(&mut fleet, &mut ledgers)?;
    let mut shards = choose(&fleet.survey, &args.shards)?;
    if shards.is_empty() {
        println!("There is nothing to salvage.");
        if !fleet.survey.is_quorate() {
            let (reason, remedy) = fleet.survey.lack_of_majority();
            println!("But {reason}. {remedy}");
        }
        return Ok(());
    }
    let kept_halted =
        if args.accept_empty { Ok(()) } else { leave_out_blank(&fleet.survey, &mut shards) };
    if shards.is_empty() {
        return kept_halted;
    }
    let (mut left, mut has_tried_again) = (shards.clone(), false);
    let mut withheld = Vec::new();
    let choices = SalvageChoices {
        redo: (args.redo || args.no_redo).then_some(args.redo),
        despite_stop: args.despite_stop,
        keep_other_history: args.other_history.map(|it| it == OtherHistory::Keep),
        accept_loss: args.accept_loss || args.consent.only_reports(),
        revive_deleted: args.revive_deleted,
    };
    loop {
        let are_linked = fleet.wait_until(LINK_PATIENCE, |it| can_gather(it, &ledgers, &left));
        show_copies(&fleet.survey, &left);
        if !are_linked {
            bail!(
                "the nodes are cut off from one another: {}.\n  Mend the network, and run this again. \
                 Or stop a node at one end, which leaves out what it holds.\nNothing was salvaged in {}.",
                fleet.survey.describe_cuts(&left).unwrap_or_default(),
                words::list("shard", left)
            );
        }
        show_other_history(&fleet.survey, &ledgers, &left, args.other_history);
        show_assumptions(&fleet.survey, &ledgers, &left);
        objections::refuse_if_any(&fleet, &ledgers, &left, choices)?;
        let revivals = Revivals::find(&fleet, &ledgers, &left, choices)?;
        revivals.show(&fleet);
        // That yes was given before anybody had seen these.
        if args.consent.is_given_already() && !args.revive_revoked {
            withheld.extend(revivals.shards());
            left.retain(|shard| !withheld.contains(shard));
            if left.is_empty() {
                break;
            }
        }
        let also = revivals.shards().next().map_or("", |_| ", and revive those writes");
        if !args.consent.ask(&format!("salvage on that assumption{also}"))? {
            return Ok(());
        }
        let shown = fleet.survey.clone();
        fleet.poll_afresh();
        let mut told = ledgers.shards().to_vec();
        left.iter().for_each(|&it| choices.tell(&mut told[usize::from(it)], &shown.copies(it)));
        ledgers.saved().refuse_if_old(&fleet.survey)?;
        ledgers.save(told)?;
        history::begin(&mut fleet, &mut ledgers)?;
        fleet.survey.retain_reports(|node, report| was_agreed_to(&shown, node, report));
        let procedure =
            |shard| choices.procedure(fleet.survey.membership(shard), shard, &shown.copies(shard));
        let procedures = left.iter().map(|&shard| (shard, procedure(shard))).collect();
        let Err(failure) = drive_procedures(&mut fleet, &mut ledgers, Goal::Salvage, procedures)
        else {
            break;
        };
        // Nodes take a moment to notice a cut. A second attempt takes a new report and a new yes.
        left.retain(|&shard| !fleet.survey.has_witnesses(shard));
        let is_cut = !fleet.survey.broken_links(&left).is_empty();
        if !is_cut || std::mem::replace(&mut has_tried_again, true) {
            bail!("{failure:#}{}", name_the_departed(&shown, &fleet.survey));
        }
        println!(
            "A broken link has held up the salvage of {}.\n",
            words::list("shard", left.clone())
        );
    }
    let salvaged = Vec::from_iter(shards.into_iter().filter(|shard| !withheld.contains(shard)));
    if !salvaged.is_empty() {
        history::conclude(&mut fleet, &ledgers);
        println!("Salvaged, and serving: {}.", words::list("shard", salvaged));
        lost::mention(&fleet.survey);
    }
    ensure!(
        withheld.is_empty(),
        "nothing was salvaged in {}, since that could revive the writes of revoked passwords that are listed above.\n  \
         Leave them out as it says there, or accept them with --revive-revoked, and run this again.",
        words::list("shard", withheld)
    );
    kept_halted
}

fn name_the_departed(shown: &Survey, now: &Survey) -> String {
    let has_stayed = |node, process| now.status(node).is_ok_and(|it| it.incarnation == process);
    let gone = shown.present().filter(|(node, it)| !has_stayed(*node, it.incarnation));
    let gone = Vec::from_iter(gone.map(|it| it.0));
    if gone.is_empty() {
        return String::new();
    }
    format!(
        "\n  Since the report, {} restarted or went away. If one cannot stay up, stop it, which leaves out \
         what it holds.",
        words::list("node", gone)
    )
}

/// Opened empty, such a shard would answer nil for every key and accept any retired version. The error names them.
fn leave_out_blank(survey: &Survey, shards: &mut Vec<ShardId>) -> anyhow::Result<()> {
    let blank = words::group(shards.iter().filter_map(|&it| Some((it, survey.loss_of_disks(it)?))));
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

/// Whether a write quorum of each shard can copy all that its members hold.
fn can_gather(survey: &Survey, ledgers: &Ledgers, shards: &[ShardId]) -> bool {
    shards.iter().all(|&shard| {
        let mut salvage = Procedure::new(survey.membership(shard), shard, Goal::Salvage);
        salvage.set_failing_disks(survey.failing_disks());
        salvage.set_broken_links(survey.broken_links_of(shard));
        salvage.cut_off(&ledgers.shards()[usize::from(shard)], &survey.copies(shard)).is_some()
    })
}

fn show_other_history(
    survey: &Survey,
    ledgers: &Ledgers,
    shards: &[ShardId],
    choice: Option<OtherHistory>,
) {
    let holders = |shard: ShardId| {
        let mut reports = survey.reports(shard);
        reports.retain(|(_, it)| ledgers.shards()[usize::from(shard)].is_of_another_history(it));
        Vec::from_iter(reports.into_iter().map(|(node, _)| node))
    };
    let found = shards.iter().map(|&shard| (shard, holders(shard))).filter(|it| !it.1.is_empty());
    let groups = words::group(found);
    for (nodes, shards) in groups.iter().cloned() {
        let (nodes, shards) = (words::list("node", nodes), words::list("shard", shards));
        println!("  Of ANOTHER HISTORY, which a restore left behind: {shards} on {nodes}.");
    }
    if !groups.is_empty() {
        let fate = if choice == Some(OtherHistory::Keep) { "kept" } else { "erased" };
        println!("  What was written in that history will be {fate}.");
    }
}

/// Returns how many shards have one.
fn show_proven_losses(survey: &Survey, ledgers: &Ledgers, shards: &[ShardId]) -> usize {
    let proofs = Vec::from_iter(shards.iter().filter_map(|&shard| {
        let ledger = &ledgers.shards()[usize::from(shard)];
        let proof = match proof_of_loss(ledger, survey.membership(shard), &survey.copies(shard))? {
            Loss::NoDiskMatchesStop => format!(
                "no copy matches {}.\n\
                 Expect to lose acknowledged writes. One disk from that stop would let `{}` lose nothing,\n\
                 but after a salvage such a disk is overwritten when its node starts.",
                words::planned_stop(ledger.stopped_at()),
                words::command("resume", &survey.roster.dir)
            ),
            Loss::TooFewIntact(nodes) => format!(
                "the copies on {} are blank, damaged,\n\
                 or older than an epoch that they opened. Expect to lose acknowledged writes.",
                words::list("node", nodes)
            ),
        };
        Some((shard, proof))
    }));
    for (proof, shards) in words::group(proofs.iter().cloned()) {
        println!("That is KNOWN TO BE FALSE for {}: {proof}", words::list("shard", shards));
    }
    if !proofs.is_empty() {
        println!("To salvage all the same takes --accept-loss.");
    }
    proofs.len()
}

fn show_copies(survey: &Survey, shards: &[ShardId]) {
    println!("Found:");
    for &shard in shards {
        let describe = |members: &[NodeId], holdings: fn(Option<&Report>) -> String| {
            let copies = members.iter().map(|&node| (node, holdings(survey.report(node, shard))));
            let copies = words::group(copies)
                .into_iter()
                .map(|(holdings, nodes)| format!("{}: {holdings}", words::list("node", nodes)));
            copies.collect::<Vec<_>>().join("; ")
        };
        let membership = survey.membership(shard);
        let (replicas, notaries): (Vec<_>, Vec<_>) =
            membership.members().iter().partition(|&&node| membership.is_replica(node));
        println!("  shard {shard:<4} {}", describe(&replicas, replica_holdings));
        let foreign = survey.foreign_disks(shard);
        if !foreign.is_empty() {
            println!(
                "    LEFT OUT: the files that the keys of {} do not open.",
                words::list("node", foreign)
            );
        }
        if !notaries.is_empty() {
            println!("    notaries {}", describe(&notaries, notary_holdings));
        }
        if membership.moving().is_some() {
            let counted = words::list("node", membership.replicas().iter().copied());
            println!("    It is moving, and what is assumed below is assumed of {counted}.");
        }
    }
}

fn show_assumptions(survey: &Survey, ledgers: &Ledgers, shards: &[ShardId]) {
    println!("\nSalvage keeps the newest record of each register that is on any of these copies.");
    let quorums = shards.iter().map(|&shard| (shard, words::read_quorum(survey.membership(shard))));
    for (quorum, shards) in words::group(quorums) {
        println!(
            "It ASSUMES, for {}, that at least {quorum} have true disks:\n\
             disks that are neither rolled back, damaged nor left out.",
            words::list("shard", shards)
        );
    }
    if show_proven_losses(survey, ledgers, shards) < shards.len() {
        println!(
            "That cannot be checked, even where the copies agree. If it is false, acknowledged writes\n\
         are lost for good, and retired values are served again."
        );
    }
    if shards.iter().any(|&shard| ledgers.shards()[usize::from(shard)].is_clone_safe()) {
        println!("It also ASSUMES that no other copy of any of these nodes is running.");
    }
    if !survey.is_quorate() {
        println!("Too few voters stayed up, so it also ASSUMES {}.", leases::ASSUMPTION);
    }
    let has_notary_that_remembers = |&shard: &ShardId| {
        let mut notaries = survey.membership(shard).notaries().iter();
        notaries.any(|&node| survey.report(node, shard).is_some_and(remembers))
    };
    let guarded: Vec<_> = shards.iter().copied().filter(has_notary_that_remembers).collect();
    if !guarded.is_empty() {
        println!(
            "A notary still remembers {}. A write that it took part in is kept, even if it is\n\
             on no disk. One notary may have missed some writes.",
            words::list("shard", guarded)
        );
    }
    let is_resetting = |&shard: &ShardId| ledgers.shards()[usize::from(shard)].is_resetting();
    let resetting: Vec<_> = shards.iter().copied().filter(is_resetting).collect();
    if !resetting.is_empty() {
        println!(
            "A reset or an erasure that was cut short will take effect in {}.",
            words::list("shard", resetting)
        );
    }
}

fn replica_holdings(report: Option<&Report>) -> String {
    let Some(Report { usage, highest_epoch, digest, standing, lost, disk_epoch, .. }) = report
    else {
        return LEFT_OUT.to_owned();
    };
    if *standing == Standing::Loading {
        return "has not read its disk, LEFT OUT".to_owned();
    }
    let source = match (standing.serving_epoch(), disk_epoch) {
        (Some(_), _) => ", never restarted",
        (None, 0) if usage.registers > 0 => ", MAY BE INCOMPLETE",
        (None, _) => "",
    };
    let lost = if *lost > 0 { format!(" ({lost} lost)") } else { String::new() };
    let (registers, digest) = (words::registers(usage.registers), *digest as u32);
    format!("{registers}{lost}, epoch {highest_epoch}, digest {digest:08x}{source}")
}

fn notary_holdings(report: Option<&Report>) -> String {
    match report {
        None => LEFT_OUT.to_owned(),
        Some(report) if remembers(report) => {
            format!("remembers {}", words::registers(report.usage.registers))
        }
        Some(_) => "nothing to rely on".to_owned(),
    }
}

fn remembers(report: &Report) -> bool {
    matches!(report.standing, Standing::Serving { .. } | Standing::Fenced { intact: Some(_), .. })
}
