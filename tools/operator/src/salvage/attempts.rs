//! A salvage's attempts. Each has a report and a yes of its own.
//!
//! Another follows if a node has restarted or a link has broken. A node that has once been shown must be
//! shown again, and is done without only where its disk adds nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{anyhow, bail, ensure};
use pawl_core::{NodeId, Report, ShardId};
use pawl_operator_core::{Brought, Goal, Mistakes, Notes, Procedure, SalvageChoices};

use super::{Args, OtherHistory, PATIENCE, dating, missing, report};
use crate::drive::{LINK_PATIENCE, drive_procedures, was_agreed_to};
use crate::fleet::Fleet;
use crate::histories::Histories;
use crate::inquiry::{self, Unanswered};
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::revivals::Revivals;
use crate::survey::Survey;
use crate::{brought, history, objections, redo, words};

const MOST_ATTEMPTS: usize = 4;

type Copies = BTreeMap<ShardId, Vec<(NodeId, Report)>>;

struct Attempts<'a> {
    fleet: &'a mut Fleet,
    ledgers: &'a mut Ledgers,
    notes: &'a Notes,
    args: &'a Args,
    choices: SalvageChoices,
    brought: Vec<Brought>,
    left: Vec<ShardId>,
    withheld: Withheld,
    /// As of the last report.
    shown: Survey,
    /// The nodes that have restarted since some report, the latest first.
    unsteady: Vec<NodeId>,
}

/// The shards that stay halted while the others are salvaged, since `--yes` does not cover what was found.
#[derive(Default)]
pub struct Withheld {
    pub shards: BTreeSet<ShardId>,
    pub reasons: Vec<String>,
}

enum Ending {
    Done,
    OnlyReported,
    HeldUp(anyhow::Error),
}

/// Returns `None` after a dry run.
pub fn run(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    notes: &Notes,
    args: &Args,
    left: Vec<ShardId>,
) -> anyhow::Result<Option<Withheld>> {
    let last = Mistakes::last_of(ledgers.shards());
    ensure!(
        args.since.is_none_or(|it| it <= last.first()),
        "--since is after the last salvage, whose ballot was {}. Nothing was changed.",
        last.first()
    );
    let choices = SalvageChoices {
        redo: (args.redo || args.no_redo).then_some(args.redo),
        mistakes: args.since.map_or(last, Mistakes::Since),
        despite_stop: args.despite_stop,
        keep_other_history: args.other_history.map(|it| it == OtherHistory::Keep),
        accept_loss: args.accept_loss || args.consent.only_reports(),
        revive_deleted: args.revive_deleted,
        despite_missing_disks: args.despite_missing_disks,
    };
    let brought = brought::read(&args.disks, &fleet.folder().manifest, ledgers.shards())?;
    let (shown, withheld, unsteady) = (fleet.survey.clone(), Withheld::default(), Vec::new());
    let mut attempts =
        Attempts { fleet, ledgers, notes, args, choices, brought, left, withheld, shown, unsteady };
    let mut count = 0;
    loop {
        count += 1;
        let failure = match attempts.make_one() {
            Ok(Ending::Done) => return Ok(Some(attempts.withheld)),
            Ok(Ending::OnlyReported) => return Ok(None),
            Ok(Ending::HeldUp(failure)) => failure,
            Err(failure) if failure.is::<Unanswered>() => failure,
            Err(refusal) => return Err(refusal),
        };
        let gone = attempts.note_departures();
        if count == MOST_ATTEMPTS || !attempts.await_another(&gone) {
            bail!("{failure:#}{}", name_the_departed(gone));
        }
        let cause = if gone.is_empty() { "broken link" } else { "restart" };
        let shards = words::list("shard", attempts.left.clone());
        println!("A {cause} has held up the salvage of {shards}.\n");
    }
}

impl Withheld {
    fn take(
        &mut self,
        left: &mut Vec<ShardId>,
        shards: impl Iterator<Item = ShardId>,
        reason: String,
    ) {
        self.shards.extend(shards);
        self.reasons.push(reason);
        left.retain(|shard| !self.shards.contains(shard));
    }
}

impl Attempts<'_> {
    fn make_one(&mut self) -> anyhow::Result<Ending> {
        let (copies, cuts) = self.choose_copies()?;
        let Attempts { fleet, ledgers, notes, args, choices, left, withheld, shown, .. } = self;
        if left.is_empty() {
            return Ok(Ending::Done);
        }
        report::show_copies(shown, left);
        // Nodes of two histories link up only once they have been handed one manifest.
        let lacks_manifest = shown.present().any(|it| shown.lacks_manifest(it.0));
        if let Some(cuts) = cuts.filter(|_| !(lacks_manifest && args.consent.only_reports())) {
            return Ok(Ending::HeldUp(anyhow!(
                "the nodes are cut off from one another: {cuts}.\n  Mend the network, and run this again. \
                 Or stop a node at one end, which leaves out what it holds.\nNothing was salvaged in {}.",
                words::list("shard", left.clone())
            )));
        }
        dating::show(shown, ledgers, notes, left);
        report::show_other_history(shown, ledgers, left, args.other_history);
        report::show_assumptions(shown, ledgers, notes, left);
        objections::refuse_if_any(fleet, ledgers, notes, left, *choices, &self.brought)?;
        if !args.revive_revoked {
            history::refuse_if_revocations_are_lost(fleet)?;
        }
        let revivals = Revivals::find(fleet, ledgers, left, *choices)?;
        revivals.show(fleet);
        // That yes was given before anybody had seen these.
        let revives = revivals.shards().next().is_some();
        if revives && args.consent.is_given_already() && !args.revive_revoked {
            let reason = format!(
                "nothing was salvaged in {}, since that could revive the writes of revoked passwords that are listed above.\n  \
                 Leave them out as it says there, or accept them with --revive-revoked, and run this again.",
                words::some("shard", revivals.shards())
            );
            withheld.take(left, revivals.shards(), reason);
            if left.is_empty() {
                return Ok(Ending::Done);
            }
        }
        let disputes = redo::compare(fleet, ledgers, left, *choices, &self.brought)?;
        let also = if revives { ", and revive those writes" } else { "" };
        if !args.consent.ask(&format!("salvage on that assumption{also}"))? {
            return Ok(Ending::OnlyReported);
        }
        fleet.poll_afresh();
        history::confirm_if_restoring(fleet, ledgers, Goal::Salvage, args.accept_old_folder)?;
        let mut told = ledgers.shards().to_vec();
        left.iter().for_each(|&it| choices.tell(&mut told[usize::from(it)], &shown.copies(it)));
        ledgers.save(told)?;
        Histories::add(&args.dir, &disputes)?;
        history::begin(fleet, ledgers)?;
        if args.no_redo {
            redo::free_full_disks(fleet, ledgers, left);
        }
        fleet.survey.retain_reports(|node, report| was_agreed_to(shown, node, report));
        let procedure = |shard| {
            choices
                .procedure(fleet.survey.membership(shard), shard, &copies[&shard])
                .resolving(&disputes[&shard])
        };
        let procedures = left.iter().map(|&shard| (shard, procedure(shard))).collect();
        let outcome = drive_procedures(fleet, ledgers, Goal::Salvage, procedures);
        Ok(outcome.map_or_else(Ending::HeldUp, |()| Ending::Done))
    }

    /// Takes the survey that is to be shown. Also describes the cuts, if they keep those copies from gathering.
    fn choose_copies(&mut self) -> anyhow::Result<(Copies, Option<String>)> {
        let Attempts { fleet, ledgers, args, choices, left, unsteady, withheld, .. } = self;
        let all = |survey: &Survey, left: &[ShardId]| {
            Copies::from_iter(left.iter().map(|&it| (it, survey.copies(it))))
        };
        let is_steady = unsteady.is_empty();
        // A yes that is typed after the report agrees to all that it shows.
        let is_unattended = args.consent.is_given_already();
        if is_unattended {
            fleet.await_loading(|_| left.clone());
        }
        fleet.wait_until(LINK_PATIENCE, |it| {
            (!is_unattended || missing::find(it, left).is_empty())
                && (!is_steady || can_gather(it, ledgers, &all(it, left)))
        });
        let missing = missing::find(&fleet.survey, left);
        if is_unattended && !missing.is_empty() {
            withheld.take(left, missing.keys().copied(), missing::refusal(&fleet.survey, &missing));
        }
        self.shown = fleet.survey.clone();
        let shown = &self.shown;
        if left.is_empty() || (is_steady && can_gather(shown, ledgers, &all(shown, left))) {
            return Ok((all(shown, left), None));
        }
        let unwanted = [unsteady.clone(), worst_connected(shown, left)].concat();
        let failing = shown.failing_disks();
        let copies = inquiry::of_each_shard(fleet, left, |shard, reports, ask| {
            let (ledger, membership) =
                (&ledgers.shards()[usize::from(shard)], shown.membership(shard));
            choices.without_superfluous(ledger, membership, reports, &unwanted, &failing, ask)
        })?;
        let patience = if is_steady { Default::default() } else { LINK_PATIENCE };
        let are_linked = fleet.wait_until(patience, |it| can_gather(it, ledgers, &copies));
        let cuts = (!are_linked).then(|| fleet.survey.describe_cuts(left).unwrap_or_default());
        fleet.survey = shown.clone();
        Ok((copies, cuts))
    }

    /// Returns the nodes that have restarted or gone away since the last report.
    fn note_departures(&mut self) -> Vec<NodeId> {
        self.fleet.poll();
        let now = &self.fleet.survey;
        let has_stayed = |node, process| now.status(node).is_ok_and(|it| it.incarnation == process);
        let gone = self.shown.present().filter(|(node, it)| !has_stayed(*node, it.incarnation));
        let gone = Vec::from_iter(gone.map(|it| it.0));
        self.unsteady.splice(..0, gone.iter().copied());
        gone
    }

    /// Whether another attempt may do better. Nodes take a moment to notice a cut, so the last may not have known of it.
    fn await_another(&mut self, gone: &[NodeId]) -> bool {
        let Attempts { fleet, left, shown, .. } = self;
        let are_back = fleet.wait_until(PATIENCE, |survey| {
            let nodes =
                |it: &Survey, shard| BTreeSet::from_iter(it.copies(shard).iter().map(|it| it.0));
            left.iter().all(|&shard| nodes(shown, shard).is_subset(&nodes(survey, shard)))
        });
        left.retain(|&shard| !fleet.survey.has_witnesses(shard));
        let has_new_cut = fleet.survey.broken_links(left) != shown.broken_links(left);
        are_back && !left.is_empty() && (has_new_cut || !gone.is_empty())
    }
}

/// Whether a write quorum of each shard can copy all that these members hold.
fn can_gather(survey: &Survey, ledgers: &Ledgers, copies: &Copies) -> bool {
    copies.iter().all(|(&shard, copies)| {
        let mut salvage = Procedure::new(survey.membership(shard), shard, Goal::Salvage);
        salvage.set_failing_disks(survey.failing_disks());
        salvage.set_broken_links(survey.broken_links_of(shard));
        salvage.cut_off(&ledgers.shards()[usize::from(shard)], copies).is_some()
    })
}

/// The ends of broken links, those of the most first.
fn worst_connected(survey: &Survey, shards: &[ShardId]) -> Vec<NodeId> {
    let mut counts = BTreeMap::<NodeId, usize>::new();
    for (from, to) in shards.iter().flat_map(|&it| survey.broken_links_of(it)) {
        [from, to].into_iter().for_each(|end| *counts.entry(end).or_default() += 1);
    }
    let mut ends = Vec::from_iter(counts.keys().copied());
    ends.sort_by_key(|end| Reverse(counts[end]));
    ends
}

fn name_the_departed(gone: Vec<NodeId>) -> String {
    if gone.is_empty() {
        return String::new();
    }
    format!(
        "\n  Since the report, {} restarted or went away. If one cannot stay up, stop it, which leaves out \
         what it holds.",
        words::list("node", gone)
    )
}
