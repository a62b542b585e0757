//! Why a shard does not serve, and what would bring it back.

use pawl_core::{Membership, NodeId, Report, ShardId, ShardState};
use pawl_operator_core::{Goal, Ledger, Obstacle, Procedure};
use serde::Serialize;

use crate::drive::{advice, obstacle};
use crate::ledgers::old_folder_advice;
use crate::survey::Survey;
use crate::{replace, words};

const NOTARY_QUORUM: &str = "2 notaries";

#[derive(PartialEq, Serialize)]
pub(super) struct Diagnosis {
    pub reason: String,
    pub remedy: String,
}

/// `None` for a shard that serves reads and writes. If the folder `is_old`, its ledger explains nothing.
pub(super) fn of(
    survey: &Survey,
    shard: ShardId,
    ledger: Option<&Ledger>,
    is_old: bool,
) -> Option<Diagnosis> {
    let (membership, serving) = (survey.membership(shard), survey.serving(shard));
    // A member that has missed the fence remembers as much as one that is frozen, if it is the same epoch.
    let remembered = |node| survey.report(node, shard).and_then(Report::remembered_epoch);
    let latest = membership.members().iter().filter_map(|&node| remembered(node)).max();
    let is_source = |node| latest.is_some() && remembered(node) == latest;
    let is_frozen = membership.is_read_quorum(is_source)
        && membership.members().iter().any(|node| is_source(*node) && !serving.contains(node));

    // Matching disks need no link to resume, but the shard could then take no write.
    let is_split = || {
        let cuts = survey.broken_links_of(shard);
        let can_write = |&from: &_| membership.is_write_quorum(|to| !cuts.contains(&(from, to)));
        !membership.members().iter().any(can_write)
    };
    let run = |name, goal| {
        let command = words::command(name, &survey.roster.dir);
        if !(survey.has_write_quorum(shard) && survey.has_majority_in_sight()) {
            format!("Start the unreachable nodes, then run `{command}`.")
        } else if (goal == Goal::Resume && is_split())
            || ledger.is_some_and(|it| is_held_up_by_cuts(survey, shard, it, goal))
        {
            format!("Mend the links that are cut, then run `{command}`.")
        } else {
            format!("Run `{command}`.")
        }
    };
    let state = survey.state(shard);
    let ailing = ledger.filter(|_| state != ShardState::Serving);
    let refusal = ailing.and_then(|it| obstacle_to_resume(survey, shard, it));
    // In a rotation, a node with an older manifest may report under the other digest key. A resume sends it this one.
    let may_have_other_key = || {
        survey.roster.authority.next_operator.is_some()
            && membership.members().iter().any(|&node| survey.lacks_manifest(node))
    };
    let refusal = refusal.filter(|&it| it != Obstacle::NoMatchingDisk || !may_have_other_key());
    let resume = || match refusal {
        None | Some(Obstacle::NoWriteQuorum) => run("resume", Goal::Resume),
        Some(obstacle) => {
            let command = format!("`{}`", words::command("resume", &survey.roster.dir));
            let advice = advice(survey, obstacle, &command);
            format!("A resume would be refused: {obstacle}. {advice}")
        }
    };
    let wait = || {
        let unseen = survey.out_of_sight(shard);
        if !survey.has_write_quorum(shard) && survey.with_other_keys().next().is_some() {
            words::IF_SHUT_OUT.to_owned()
        } else if !survey.has_write_quorum(shard) && survey.has_witnesses(shard) {
            format!("Start or reconnect the unreachable nodes. {}", replace::advice(survey))
        } else if !survey.has_write_quorum(shard) {
            "Start or reconnect the unreachable nodes.".to_owned()
        } else if let Some(remedy) = free_the_stuck(survey, shard) {
            remedy
        } else if !survey.has_witnesses(shard)
            && unseen.is_empty()
            && !survey.broken_links_of(shard).is_empty()
        {
            "Mend the links that are cut, and restart nothing: the members must hear from one another."
                .to_owned()
        } else if survey.has_witnesses(shard) || unseen.is_empty() {
            "Nodes are recovering; there is nothing to do.".to_owned()
        } else {
            format!(
                "Reconnect {}, and restart nothing that may be running: the others cannot recover alone.",
                words::list("node", unseen)
            )
        }
    };
    // A salvage, or the resume of a stopped cluster, admits the processes by itself.
    let lacks_majority = !survey.is_quorate_for(shard)
        && match ledger.is_some_and(Ledger::is_at_rest) {
            // Its cell has missed the resume of the others.
            true => !survey.shards_in(ShardState::Serving).is_empty(),
            false => survey.has_witnesses(shard) || is_frozen,
        };
    let (reason, remedy) = match state {
        ShardState::Serving => return None,
        _ if lacks_majority => {
            let (reason, remedy) = survey.lack_of_majority();
            // A readmission alone would not help members that cannot reach their witnesses.
            let is_cut = !survey.broken_links_of(shard).is_empty();
            match free_the_stuck(survey, shard).filter(|it| is_cut && !it.is_empty()) {
                Some(first) => (reason, format!("{first} {remedy}")),
                None => (reason, remedy),
            }
        }
        _ if survey.is_split(shard, &survey.reports(shard)) => (
            "its members are cut off from one another".to_owned(),
            "Mend the network, and restart nothing: they still remember the shard.".to_owned(),
        ),
        ShardState::ReadOnly if membership.is_write_quorum(|node| serving.contains(&node)) => (
            format!(
                "too few disks keep up with writes, which need {}",
                words::write_quorum(membership)
            ),
            "Free or mend the disks, or lighten the load.".to_owned(),
        ),
        ShardState::ReadOnly => (why_no_writes(membership, &serving), wait()),
        // Only the ledger tells a planned stop from a loss, and a salvage must not be a guess.
        _ if ledger.is_none() => (
            "too few of its members serve".to_owned(),
            "Run `pawl status` with the operator's folder, which knows why.".to_owned(),
        ),
        _ if is_old => (
            "too few of its members serve, and this folder is an old copy".to_owned(),
            old_folder_advice(survey),
        ),
        _ if ledger.is_some_and(Ledger::is_resetting) && is_frozen => {
            ("an erasure or a reset has frozen it, and has not finished".to_owned(), resume())
        }
        _ if ledger.is_some_and(|it| !it.is_initialised()) => {
            ("it has not been initialised".to_owned(), run("init", Goal::Init))
        }
        _ if refusal == Some(Obstacle::NoMatchingDisk)
            && let Some((cause, remedy)) = survey.loss_of_disks(shard, ledger) =>
        {
            (format!("it was stopped as planned, but {cause}"), remedy)
        }
        _ if ledger.is_some_and(|it| it.stopped().is_some()) => {
            ("it was stopped as planned".to_owned(), resume())
        }
        _ if is_frozen && refusal == Some(Obstacle::NotRemembered) => (
            "a command has frozen it, and too few of its members remember its last epoch"
                .to_owned(),
            run("salvage", Goal::Salvage),
        ),
        _ if is_frozen => ("a stop has frozen it, and has not finished".to_owned(), resume()),
        _ if ledger.is_some_and(|it| awaits_vouch(survey, shard, it)) => {
            ("a command was cut short just before it would have opened it".to_owned(), resume())
        }
        ShardState::Halted if survey.may_be_remembered_out_of_sight(shard) => (
            "a command has frozen it, and too few of the members that remember it are in sight"
                .to_owned(),
            format!(
                "Reconnect {}, and restart nothing that may be running. Then ask again.",
                words::list("node", survey.out_of_sight(shard))
            ),
        ),
        ShardState::Halted if let Some(loss) = survey.loss_of_disks(shard, ledger) => loss,
        ShardState::Halted => (
            format!(
                "too many nodes restarted at once: {} remember it, and a recovery needs {}",
                tally(membership, &serving),
                witnesses(membership)
            ),
            match survey.foreign_disks(shard) {
                nodes if nodes.is_empty() => run("salvage", Goal::Salvage),
                nodes => format!(
                    "The keys of {} do not open the files there, so first put back the right disks or keys if you can. {}",
                    words::list("node", nodes),
                    run("salvage", Goal::Salvage)
                ),
            },
        ),
        ShardState::Unavailable if survey.has_witnesses(shard) => {
            ("its notaries remember it, but no replica serves the values".to_owned(), wait())
        }
        ShardState::Unavailable => (
            format!(
                "{} serve, and reads need {}",
                tally(membership, &serving),
                witnesses(membership)
            ),
            wait(),
        ),
    };
    Some(Diagnosis { reason, remedy })
}

/// Whether the vouch that is on record would leave enough members serving for the rest to recover from.
fn awaits_vouch(survey: &Survey, shard: ShardId, ledger: &Ledger) -> bool {
    let (membership, reports) = (survey.membership(shard), survey.reports(shard));
    let waits = |node| survey.report(node, shard).is_some_and(|it| ledger.owes_vouch(node, it));
    let serves = |node| {
        let epoch = survey.report(node, shard).and_then(|it| it.standing.serving_epoch());
        epoch.is_some_and(|epoch| !ledger.has_ended(epoch))
    };
    reports.iter().any(|(node, _)| waits(*node))
        && membership.is_read_quorum(|node| waits(node) || serves(node))
}

/// By the first step of a resume, on a copy of the ledger.
fn obstacle_to_resume(survey: &Survey, shard: ShardId, ledger: &Ledger) -> Option<Obstacle> {
    let mut resume = Procedure::new(survey.membership(shard), shard, Goal::Resume);
    resume.set_failing_disks(survey.failing_disks());
    obstacle(&resume.step(&mut ledger.clone(), &survey.reports(shard)))
}

fn is_held_up_by_cuts(survey: &Survey, shard: ShardId, ledger: &Ledger, goal: Goal) -> bool {
    let mut procedure = Procedure::new(survey.membership(shard), shard, goal);
    procedure.set_failing_disks(survey.failing_disks());
    procedure.set_broken_links(survey.broken_links_of(shard));
    procedure.cut_off(ledger, &survey.reports(shard)).is_none()
}

/// What to do, if the members that can get on by themselves are no write quorum.
fn free_the_stuck(survey: &Survey, shard: ShardId) -> Option<String> {
    let (membership, deaf) = (survey.membership(shard), survey.missing_their_witnesses(shard));
    let mut unwritable = membership.members().to_vec();
    unwritable.retain(|&node| membership.is_replica(node) && survey.is_unwritable(node));
    let gets_on = |node| {
        survey.report(node, shard).is_some() && !deaf.contains(&node) && !unwritable.contains(&node)
    };
    if membership.is_write_quorum(gets_on) {
        return None;
    }
    let links = (!deaf.is_empty()).then(|| {
        let (deaf, serving) = (words::list("node", deaf), words::list("node", survey.serving(shard)));
        format!(
            "Mend the links between {deaf} and {serving}, and restart none that serves: a recovery must hear from those."
        )
    });
    let disks = (!unwritable.is_empty()).then(|| {
        let nodes = words::list("node", unwritable);
        format!("Free or mend the disks of {nodes}: writes and recoveries must be flushed.")
    });
    Some(Vec::from_iter(links.into_iter().chain(disks)).join(" "))
}

/// Names only the part of a write quorum that is missing.
fn why_no_writes(membership: &Membership, serving: &[NodeId]) -> String {
    let is_short_with = |assumed: &[NodeId]| {
        !membership.is_write_quorum(|node| serving.contains(&node) || assumed.contains(&node))
    };
    let mut needs = Vec::new();
    needs.extend(is_short_with(membership.notaries()).then(|| words::write_quorum(membership)));
    needs.extend(is_short_with(membership.replicas()).then(|| NOTARY_QUORUM.to_owned()));
    let is_on_edge = membership.restarts_to_halt(|node| serving.contains(&node)) == 1;
    format!(
        "{} serve, and writes need {}{}",
        tally(membership, serving),
        needs.join(" and "),
        if is_on_edge { "; one more restart may halt it" } else { "" }
    )
}

/// "3 of 5 replicas", or "3 of 5 replicas and 1 of 3 notaries".
fn tally(membership: &Membership, nodes: &[NodeId]) -> String {
    let share = |all: &[NodeId], noun| {
        let count = all.iter().filter(|node| nodes.contains(node)).count();
        format!("{count} of {} {noun}", all.len())
    };
    let replicas = share(membership.replicas(), "replicas");
    match membership.notaries() {
        [] => replicas,
        notaries => format!("{replicas} and {}", share(notaries, "notaries")),
    }
}

fn witnesses(membership: &Membership) -> String {
    let replicas = words::read_quorum(membership);
    match membership.notaries() {
        [] => replicas,
        _ => format!("{replicas} or {NOTARY_QUORUM}"),
    }
}
