//! Too many replicas lose their memory at once, and the operator salvages.

use std::time::Duration;

use rand::RngExt;

use super::all;
use crate::Args;
use crate::cluster::{Disk, End, Link, ShardState};
use crate::stage::{Stage, Wanted};

pub fn with_honest_disks(stage: &mut Stage) -> anyhow::Result<()> {
    cut(stage, &[])?;
    stage.mark("pawl salvage, without a yes");
    let code = stage.cluster.operate(&["salvage"])?.status.code();
    let verb = if code == Some(2) { "exited" } else { "did not exit" };
    stage.find(None, code == Some(2), format!("a salvage without a yes {verb} with 2"));
    let status = stage.cluster.status()?;
    let untouched = status.shards.iter().all(|shard| shard.state == ShardState::Halted);
    let verb = if untouched { "left every shard halted" } else { "changed a shard" };
    stage.find(None, untouched, format!("a salvage without a yes {verb}"));
    salvage(stage)
}

pub fn with_old_disks(stage: &mut Stage) -> anyhow::Result<()> {
    let layout = stage.layout;
    stage.notes.hit = layout.losing(layout.write_quorum - 1, &layout.rack);
    cut(stage, &layout.rack)?;
    salvage(stage)
}

pub fn with_an_interrupted_salvage(stage: &mut Stage) -> anyhow::Result<()> {
    let cluster = stage.cluster;
    cut(stage, &stage.layout.rack)?;
    // A slow link draws the command's rounds out, so that the faults fall between them.
    cluster.network().set_incoming(End::Operator, Link::Slow(Duration::from_millis(100)));
    for node in stage.layout.target().into_iter().rev().take(3) {
        stage.mark("pawl salvage --yes, soon to be killed");
        let command = cluster.begin(&["salvage", "--yes"])?;
        let [before, after] =
            [0; 2].map(|_| Duration::from_millis(stage.rng.random_range(100..600)));
        stage.sleep(before)?;
        stage.restart(&[node], &[Disk::Honest])?;
        stage.sleep(after)?;
        drop(command);
    }
    cluster.network().heal();
    stage.await_settled()?;
    salvage(stage)
}

/// Nothing inside the shard can tell that five matching disks are old, or that five empty ones
/// were ever full. Afterwards the host relents, and salvage finds the true disks.
pub fn total_rollback(stage: &mut Stage, args: &Args) -> anyhow::Result<()> {
    let nodes = stage.layout.target();
    stage.notes.hit = stage.layout.losing(stage.layout.write_quorum, &nodes);
    let old = stage.old_disks(&nodes)?;
    let off = stage.power_off(&nodes);
    let true_disks = stage.copy_disks(&nodes)?;

    stage.power_on(&nodes, &old)?;
    stage.expect_halt(&nodes, "on matching old disks")?;
    stage.restart(&nodes, &all(Disk::Empty, &nodes))?;
    stage.expect_halt(&nodes, "on empty disks")?;
    let service = Wanted::Service { except_at: nodes.clone() };
    if !super::needs_readmission(stage, args, nodes.len()) {
        stage.demand(service, &stage.layout.spared_by(&nodes), off, "beside the halted shards");
    }

    stage.restart(&nodes, &true_disks)?;
    stage.expect_halt(&nodes, "on their true disks")?;
    salvage(stage)
}

/// Every node loses power under load, and those in `rolled_back` return with old disks.
fn cut(stage: &mut Stage, rolled_back: &[usize]) -> anyhow::Result<()> {
    let nodes = Vec::from_iter(stage.cluster.nodes());
    let disks = stage.disks_with_old(&nodes, rolled_back)?;
    stage.restart(&nodes, &disks)?;
    stage.expect_halt(&nodes, "after the power cut")
}

fn salvage(stage: &mut Stage) -> anyhow::Result<()> {
    let given = stage.command(&["salvage", "--yes"])?;
    stage.expect_healing(given)
}
