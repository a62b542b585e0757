//! Spares take the places of nodes that are dead, frozen or running, and the host tries to undo that.

use anyhow::Context;

use super::all;
use crate::cluster::{Disk, ShardState};
use crate::layout::{rack_name, zone_of};
use crate::stage::Stage;

/// They are in different zones.
const DEAD: [usize; 2] = [0, 1];
const FROZEN: usize = 2;
const RUNNING: usize = 3;

pub fn play(stage: &mut Stage) -> anyhow::Result<()> {
    let cluster = stage.cluster;
    let spare_for = |node| stage.add(&["--spare", "--rack", &rack_name(zone_of(node))]);
    let spares = [DEAD[0], DEAD[1], FROZEN, RUNNING].into_iter().map(spare_for);
    let spares = spares.collect::<anyhow::Result<Vec<_>>>()?;
    stage.power_on(&spares, &all(Disk::Honest, &spares))?;
    let (old_disks, old_manifest) = (stage.old_disks(&DEAD)?, cluster.operators_manifest()?);

    stage.power_off(&DEAD);
    let stopped = stage.await_news(|it| !it.shards_in(ShardState::ReadOnly).is_empty())?;
    stage.notes.hit = stopped.shards_in(ShardState::ReadOnly);
    let count = stage.notes.hit.len();
    stage.find(None, count > 0, format!("two dead nodes stopped the writes of {count} shards"));
    stage.wait(1)?;
    let began = stage.mark("pawl replace, which is killed once it has signed");
    drop(cluster.begin_step(&["replace", "--node=0", "--yes"])?.context("it signed nothing")?);
    replace(stage, DEAD[0])?;
    stage.expect_service(began)?;
    replace(stage, DEAD[1])?;

    stage.mark(format!("pause: node {FROZEN}"));
    cluster.pause(FROZEN);
    replace(stage, FROZEN)?;
    stage.write_canaries()?;
    stage.mark(format!("unpause: node {FROZEN}"));
    cluster.unpause(FROZEN);
    stage.read_canaries()?;
    replace(stage, RUNNING)?;

    // Nothing that these machines have tells of any replacement.
    stage.power_off(&spares[..1]);
    let returning = [DEAD[0], DEAD[1], spares[0]];
    returning.iter().try_for_each(|&it| cluster.give_manifest(it, &old_manifest))?;
    let on = stage.power_on(&returning, &[&old_disks[..], &[Disk::Empty]].concat())?;
    stage.expect_healing(on)?;
    [DEAD[0], DEAD[1], FROZEN, RUNNING].iter().try_for_each(|&it| cluster.wait_for_exit(it))?;
    let active = cluster.active_nodes()?;
    let is_right = active.len() == stage.layout.nodes && active[..4] == spares;
    stage.find(None, is_right, format!("the nodes then ran from the folders {active:?}"));
    Ok(())
}

fn replace(stage: &mut Stage, node: usize) -> anyhow::Result<u64> {
    stage.command(&["replace", &format!("--node={node}"), "--yes"])
}
