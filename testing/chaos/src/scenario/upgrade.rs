//! An upgrade to a build with a later peer format, and the host's attempts to undo it.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use pawl_load::clock::now_ns;

use crate::cluster::{Disk, wait_for};
use crate::stage::{Move, Stage, Wanted};

const FORMAT_AFTER_0_2: u64 = 9;

pub fn play(stage: &mut Stage, new: Option<&Path>) -> anyhow::Result<()> {
    let (cluster, shards) = (stage.cluster, stage.layout.shards());
    let (old, new) = (&cluster.binary(), new.context("it needs --upgrade-to")?);
    let (first_manifest, first_disk) = (cluster.operators_manifest()?, stage.old_disks(&[0])?);
    let (began, half) = (now_ns(), cluster.nodes().end / 2);
    (0..half).try_for_each(|node| restart_as(stage, node, new, Disk::Honest))?;
    work_with_both_builds(stage, old, new)?;
    (half..cluster.nodes().end).try_for_each(|node| restart_as(stage, node, new, Disk::Honest))?;
    expect_formats(stage, 1, "after the upgrade")?;

    // Until it is shut out, the older build can come back.
    restart_as(stage, 0, old, Disk::Honest)?;
    expect_formats(stage, 2, "when the host had put the older build back")?;
    restart_as(stage, 0, new, Disk::Honest)?;
    let (old_manifest, old_disk) = (cluster.operators_manifest()?, stage.old_disks(&[0])?);
    // The program of 0.2.0 must be told the format, as the runbook says. Later ones see for themselves.
    let format = cluster.status()?.more["nodes"][0]["peer_format"].as_u64().context("no format")?;
    let named = (format == FORMAT_AFTER_0_2).then(|| format.to_string());
    cluster.set_binary(old);
    let words = Vec::from_iter(["require-format"].into_iter().chain(named.as_deref()));
    let is_refused = !cluster.operate(&words)?.status.success();
    stage.find(None, is_refused, "the older operator's program could not end the upgrade");
    cluster.set_binary(new);
    stage.command(&["require-format"])?;
    stage.wait(2)?;
    let service = Wanted::Service { except_at: Vec::new() };
    stage.demand(service, &shards, began, "through the upgrade");

    stage.terminate(0)?;
    cluster.set_binary(old);
    stage.power_on(&[0], &[Disk::Honest])?;
    cluster.wait_for_exit(0)?;
    let has_refused = cluster.failure(0).is_some() && cluster.log(0).contains("a later release");
    stage.find(None, has_refused, "the older build refused to start under the new manifest");
    cluster.kill(&[0]);

    // It refuses the keys of the nodes that were added since, so they hand it the new manifest.
    let refusals = || cluster.log(0).matches("a later release").count();
    let refusals_before = refusals();
    cluster.give_manifest(0, &first_manifest)?;
    stage.power_on(&[0], &first_disk)?;
    cluster.wait_for_exit(0)?;
    let has_learnt = cluster.failure(0).is_some() && refusals() > refusals_before;
    stage.find(
        None,
        has_learnt,
        "with its first manifest and disk, it learnt the truth and exited",
    );
    cluster.kill(&[0]);

    // This manifest names every node, so only the peer format keeps it out.
    let warnings = || cluster.log(0).matches("upgrade this one").count();
    let warnings_before = warnings();
    cluster.give_manifest(0, &old_manifest)?;
    stage.power_on(&[0], &old_disk)?;
    cluster.set_binary(new);
    stage.wait(2)?;
    stage.write_canaries()?;
    stage.expect_refusals(&shards, &[0], "with the older build, manifest and disk")?;
    let is_shut_out = cluster.pid(0).is_some() && warnings() > warnings_before;
    stage.find(None, is_shut_out, "its peers told the older build that it must be upgraded");
    let on = stage.restart(&[0], &[Disk::Honest])?;
    stage.expect_healing(on)
}

/// Recovery, moves and the operator's commands must all work across the two formats.
fn work_with_both_builds(stage: &mut Stage, old: &Path, new: &Path) -> anyhow::Result<()> {
    let last = stage.cluster.nodes().end - 1;
    restart_as(stage, last, old, Disk::Empty)?;
    expect_formats(stage, 2, "half-way, to the older operator's program")?;
    restart_as(stage, 0, new, Disk::Empty)?;
    expect_formats(stage, 2, "half-way, to the newer one")?;
    let is_refused = !stage.cluster.operate(&["require-format"])?.status.success();
    stage.find(None, is_refused, "require-format was refused while the older build ran");
    stage.add_nodes()?;
    stage.make_move(&Move::rebalance())
}

/// As the runbook has it. The operator's commands are then of this build too.
fn restart_as(stage: &mut Stage, node: usize, binary: &Path, disk: Disk) -> anyhow::Result<()> {
    let cluster = stage.cluster;
    wait_for(&format!("leave to stop node {node}"), || Ok(cluster.can_stop(node)?.then_some(())))?;
    stage.terminate(node)?;
    cluster.set_binary(binary);
    let on = stage.power_on(&[node], &[disk])?;
    stage.expect_healing(on)
}

fn expect_formats(stage: &mut Stage, count: usize, when: &str) -> anyhow::Result<()> {
    let status = stage.cluster.status()?;
    let nodes = status.more["nodes"].as_array().context("the status lists no nodes")?;
    let formats = BTreeSet::from_iter(nodes.iter().filter_map(|it| it["peer_format"].as_u64()));
    let text = format!("status showed the peer formats {formats:?} {when}");
    stage.find(None, formats.len() == count, text);
    Ok(())
}
