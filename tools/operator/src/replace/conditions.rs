//! Whether a node can be replaced now, and by which spare.
//!
//! No answer rests on these. They keep a replacement from halting a shard, or from using up a spare in vain.

use anyhow::{Context, anyhow, bail, ensure};
use pawl_core::{Cells, Defence, NodeId, ProcessState, ShardId};

use crate::survey::Survey;
use crate::words;

/// For a command that nobody watches. Gives the spare.
pub(crate) fn can_replace(survey: &Survey, node: NodeId) -> anyhow::Result<NodeId> {
    ensure!(
        !trusts_single_copies(survey),
        "this cluster trusts that no node runs twice, so only a person can say that node {node} is off"
    );
    can_do_without(survey, node)?;
    ensure!(can_admit(survey, node), "too few voters answer to admit a spare as node {node}");
    choose_spare(survey, node, None)
}

pub(super) fn trusts_single_copies(survey: &Survey) -> bool {
    survey.roster.manifest.defence() == Some(Defence::TrustSingleCopies)
}

pub(super) fn shards_of(survey: &Survey, node: NodeId) -> impl Iterator<Item = ShardId> {
    survey.roster.manifest.shard_ids().filter(move |&it| survey.membership(it).contains(node))
}

/// The spare must be able to recover each shard. And a check's quorum has heard of every replacement so far.
pub(super) fn can_do_without(survey: &Survey, node: NodeId) -> anyhow::Result<()> {
    let short = Vec::from_iter(shards_of(survey, node).filter(|&it| !recovers(survey, it, node)));
    ensure!(
        short.is_empty(),
        "without node {node}, too few members of {} serve for a spare to recover from",
        words::some("shard", short)
    );
    ensure!(
        has_quorum(survey, node, |cells, cell, votes| cells.is_check(cell, votes)),
        "without node {node}, too few voters of its cell answer"
    );
    Ok(())
}

pub(super) fn can_admit(survey: &Survey, node: NodeId) -> bool {
    has_quorum(survey, node, |cells, cell, votes| cells.is_admission(cell, votes))
}

pub(super) fn recovers(survey: &Survey, shard: ShardId, node: NodeId) -> bool {
    let serving = survey.serving(shard);
    survey.membership(shard).is_read_quorum(|it| it != node && serving.contains(&it))
}

fn has_quorum(
    survey: &Survey,
    node: NodeId,
    test: impl Fn(&Cells, pawl_core::CellId, &dyn Fn(NodeId) -> bool) -> bool,
) -> bool {
    let votes = |it| it != node && survey.process_state(it) == Some(ProcessState::Admitted);
    survey
        .cells()
        .is_some_and(|cells| cells.cell_of(node).is_some_and(|it| test(cells, it, &votes)))
}

/// One of the node's rack comes first. Only a person can bring a notary machine into the site.
pub(super) fn choose_spare(
    survey: &Survey,
    node: NodeId,
    named: Option<NodeId>,
) -> anyhow::Result<NodeId> {
    let manifest = &survey.roster.manifest;
    let mut spares = Vec::from_iter(manifest.spares().filter(|&it| named.is_none_or(|n| n == it)));
    let is_remote = manifest.belongs_off_site(node);
    let mates = |spare| {
        let nodes = manifest.active_node_ids().filter(|&it| !manifest.is_spare(it));
        nodes.filter(|&it| manifest.rack(it) == manifest.rack(spare)).count()
    };
    spares.sort_by_cached_key(|&it| {
        let is_unlike = manifest.is_off_site(it) != manifest.is_notary_machine(node);
        (manifest.rack(it) != manifest.rack(node), is_unlike, mates(it))
    });
    let mut faults = Vec::new();
    for spare in spares {
        if is_remote && named.is_none() && !manifest.is_off_site(spare) {
            faults.push(format!(
                "node {spare} is in a rack that has replicas, where a notary machine would not outlast the site's loss"
            ));
            continue;
        }
        match check_spare(survey, node, spare) {
            Ok(()) => return Ok(spare),
            Err(fault) => faults.push(format!("node {spare} cannot be used: {fault}")),
        }
    }
    match named {
        _ if !faults.is_empty() => bail!("no spare is ready, since {}", faults.join("; ")),
        Some(other) => bail!("node {other} is not a spare"),
        None => bail!(
            "there is no spare: run `{}`, and start that node",
            words::command("add --spare", &survey.roster.dir)
        ),
    }
}

fn check_spare(survey: &Survey, node: NodeId, spare: NodeId) -> anyhow::Result<()> {
    let status = survey.status(spare).map_err(|cause| anyhow!("{cause}"))?;
    ensure!(!status.is_stopping, "it is stopping");
    ensure!(!survey.has_disk_alarm(spare), "its disk is failing");
    let reaches = |peer| !status.absent_peers.contains(&peer);
    let is_in_reach = |&shard: &ShardId| {
        let mut peers = survey.serving(shard);
        peers.retain(|&it| it != node && reaches(it));
        survey.membership(shard).is_read_quorum(|it| peers.contains(&it))
    };
    let mut recoverable = shards_of(survey, node).filter(|&it| recovers(survey, it, node));
    ensure!(recoverable.all(|it| is_in_reach(&it)), "it reaches too few of the other nodes");
    let needed: u64 = shards_of(survey, node).map(|it| survey.shard_size(it).memory_bytes()).sum();
    (needed < status.quota_bytes).then_some(()).with_context(|| {
        format!("it would need {} MiB, which is above its --max-memory", needed.div_ceil(1 << 20))
    })
}
