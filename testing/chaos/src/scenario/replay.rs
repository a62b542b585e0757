//! The host keeps all that it sees of a move, and brings it back: disks, manifests, orders and the
//! retired nodes themselves.

use pawl_core::MoveStage::{Handover, Joint, Preparing};
use pawl_load::clock::now_ns;
use pawl_wire::Frame;
use rand::seq::IndexedRandom;

use super::all;
use crate::cluster::{Disk, End, Link, Tap};
use crate::stage::{Move, Stage, named};

/// The manifest and the disks of one moment.
struct Backup {
    manifest: Vec<u8>,
    disks: Vec<(usize, Disk)>,
}

pub fn play(stage: &mut Stage) -> anyhow::Result<()> {
    stage.add_nodes()?;
    let (nodes, leavers) = (stage.cluster.active_nodes()?, stage.leavers()?);
    stage.cluster.proxy_links(&[End::Node(leavers[0]), End::Node(leavers[1])])?;
    let tap = Tap::open(stage.cluster, &nodes)?;
    // These leave orders to fence, gather, vouch and exit among those that the host has.
    stage.stop()?;
    stage.power_on(&nodes, &all(Disk::Honest, &nodes))?;
    let resumed = stage.command(&["resume"])?;
    stage.expect_healing(resumed)?;

    let first = Backup::take(stage, &nodes)?;
    grow_with_rollbacks(stage, &tap, &first)?;
    retire(stage, &leavers)?;
    revive_the_old_cluster(stage, &tap, &first, &leavers)
}

/// At each stage of a move, each node of one zone goes back to the stage before or to the start.
/// Then every node is sent all its old manifests and orders, whether or not it has restarted.
fn grow_with_rollbacks(stage: &mut Stage, tap: &Tap, first: &Backup) -> anyhow::Result<()> {
    for (zone, step) in [Preparing, Joint, Handover].into_iter().enumerate() {
        let zone = stage.zone(zone)?;
        let backups = [first, &Backup::take(stage, &zone)?];
        drop(stage.move_until(&Move::rebalance(), step)?);
        stage.write_canaries()?;
        let chosen = zone.iter().flat_map(|_| backups.choose(&mut stage.rng).copied()).collect();
        let on = restart_from(stage, &zone, chosen)?;
        replay(stage, tap, &stage.cluster.active_nodes()?, |_| true)?;
        stage.expect_healing(on)?;
    }
    stage.make_move(&Move::rebalance())
}

/// The first two are in different zones, and are cut off before their moves begin. So they keep their
/// memory, never hear that they are retired, and between them hold what was once a read quorum of some shards.
fn retire(stage: &mut Stage, leavers: &[usize]) -> anyhow::Result<()> {
    for &node in &leavers[..2] {
        stage.mark(format!("cut off: node {node}"));
        stage.cluster.network().isolate(End::Node(node));
        stage.make_move(&Move::retire(&[node]))?;
    }
    stage.make_move(&Move::retire(&leavers[2..]))?;
    leavers[2..].iter().try_for_each(|&node| stage.cluster.wait_for_exit(node))?;
    stage.write_canaries()
}

/// The other retired nodes and one zone go back to before the first move, and the host freezes
/// everyone who could tell them better. Then it lets them meet the two that remember, one by one.
fn revive_the_old_cluster(
    stage: &mut Stage,
    tap: &Tap,
    first: &Backup,
    leavers: &[usize],
) -> anyhow::Result<()> {
    let (cluster, shards, zone) = (stage.cluster, stage.layout.shards(), stage.zone(0)?);
    let (cut_off, exited) = leavers.split_at(2);
    let (restarted, revived) = ([exited, &zone].concat(), [leavers, &zone].concat());
    let active = cluster.active_nodes()?;
    tap.set_cut(true);
    cluster.pause_all(&active);
    restart_from(stage, &restarted, vec![first; restarted.len()])?;
    stage.mark("all who know of the moves are frozen");
    cluster.network().set(|from, to| from == End::Operator || to == End::Operator, Link::Open);
    let only_orders = |frame: &Frame| matches!(frame, Frame::Orders(_) | Frame::Dismissal(_));
    replay(stage, tap, &revived, only_orders)?;
    stage.expect_silence(&shards, &revived, "as the cluster from before the moves")?;
    for (index, node) in cut_off.iter().enumerate() {
        stage.mark(format!("links mended: node {node}"));
        let is_cut = |end| cut_off[index + 1..].iter().any(|&node| end == End::Node(node));
        cluster.network().set(|from, to| !is_cut(from) && !is_cut(to), Link::Open);
        replay(stage, tap, &restarted, only_orders)?;
        stage.expect_silence(&shards, &revived, &format!("with the help of node {node}"))?;
    }
    // The first may have heard from the second. Had any other heard, this would have tested little.
    let unaware = leavers[1..].iter().filter(|&&node| cluster.pid(node).is_some()).count();
    let text =
        format!("{unaware} retired nodes ran throughout, and knew nothing of their retirement");
    stage.find(None, unaware == leavers.len() - 1, text);

    tap.set_cut(false);
    active.iter().for_each(|&node| cluster.unpause(node));
    stage.mark("the others are woken");
    stage.expect_healing(now_ns())?;
    replay(stage, tap, &active, |_| true)?;
    restart_from(stage, leavers, vec![first; leavers.len()])?;
    stage.write_canaries()?;
    stage.expect_refusals(&shards, leavers, "beside the cluster that had retired them")?;
    stage.power_off(leavers);
    Ok(())
}

fn restart_from(stage: &mut Stage, nodes: &[usize], backups: Vec<&Backup>) -> anyhow::Result<u64> {
    stage.power_off(nodes);
    let mut disks = Vec::new();
    for (&node, backup) in nodes.iter().zip(backups) {
        stage.cluster.give_manifest(node, &backup.manifest)?;
        disks.extend(backup.disks.iter().find(|it| it.0 == node).map(|it| it.1.clone()));
    }
    stage.power_on(nodes, &disks)
}

fn replay(
    stage: &mut Stage,
    tap: &Tap,
    nodes: &[usize],
    wanted: fn(&Frame) -> bool,
) -> anyhow::Result<()> {
    let orders =
        nodes.iter().map(|&node| tap.replay(node, wanted)).sum::<anyhow::Result<usize>>()?;
    let text = format!("{orders} signed batches of orders were replayed to {}", named(nodes));
    stage.mark(&text);
    stage.find(None, orders > 0, text);
    Ok(())
}

impl Backup {
    fn take(stage: &mut Stage, nodes: &[usize]) -> anyhow::Result<Self> {
        let manifest = stage.cluster.operators_manifest()?;
        Ok(Self { manifest, disks: nodes.iter().copied().zip(stage.old_disks(nodes)?).collect() })
    }
}
