//! Everyday work on a cluster that stays in service.

use pawl_load::clock::now_ns;

use super::all;
use crate::cluster::{Disk, wait_for};
use crate::stage::{Stage, Wanted};

/// At the end, no disk or memory that first held the shard is left.
pub fn replace_machines(stage: &mut Stage) -> anyhow::Result<()> {
    stage.snapshots(&[])?;
    let began = now_ns();
    for node in stage.layout.target() {
        stage.power_off(&[node]);
        stage.wait(1)?;
        let on = stage.power_on(&[node], &[Disk::Empty])?;
        stage.expect_healing(on)?;
    }
    let service = Wanted::Service { except_at: Vec::new() };
    stage.demand(service, &stage.layout.shards(), began, "while machines were replaced");
    Ok(())
}

/// Goes as fast as `--can-stop` allows, so any refusal means that it gave its word too soon.
pub fn rolling_restart(stage: &mut Stage) -> anyhow::Result<()> {
    let (cluster, layout) = (stage.cluster, stage.layout);
    stage.snapshots(&[])?;

    // With every spare replica of a shard off, the next must not be given leave.
    let replicas = layout.target();
    let (needed, spare) = replicas.split_at(layout.write_quorum);
    let is_one_too_many = |node: &&usize| {
        !layout.spared_by(&[spare, &[**node]].concat()).contains(&layout.target_shard())
    };
    let next = *needed.iter().find(is_one_too_many).expect("the replicas are in several racks");
    let began = stage.power_off(spare);
    let refused = !cluster.can_stop(next)?;
    let verb = if refused { "refused" } else { "ALLOWED" };
    stage.find(None, refused, format!("status {verb} a stop that would have cost a write quorum"));
    let mut last = stage.power_on(spare, &all(Disk::Honest, spare))?;

    for node in cluster.nodes() {
        wait_for(&format!("leave to stop node {node}"), || {
            Ok(cluster.can_stop(node)?.then_some(()))
        })?;
        stage.terminate(node)?;
        last = stage.power_on(&[node], &[Disk::Honest])?;
    }
    stage.expect_healing(last)?;
    let service = Wanted::Service { except_at: Vec::new() };
    stage.demand(service, &layout.shards(), began, "during the rolling restart");
    Ok(())
}
