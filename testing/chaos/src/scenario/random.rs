//! Seeded faults, in bouts. After each bout the faults stop, and the cluster must heal.
//!
//! Only as many nodes lose their memory in one bout as any shard can bear, so no bout should halt
//! a shard, however its other faults fall. Some bouts end by going past that on purpose.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use pawl_load::clock::now_ns;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::all;
use crate::cluster::{Disk, End, Link, Snapshot};
use crate::layout::zone_of;
use crate::stage::{Move, Stage};

/// One node of each zone. With moves, only these have proxies on their links, so they are never retired.
pub const PERMANENT: [usize; 3] = [0, 1, 2];

/// For each node: its first snapshot, and its latest.
type Shelf = HashMap<usize, Vec<Snapshot>>;

/// Whom the faults of one bout may strike.
struct Targets<'a> {
    /// These may be paused.
    nodes: &'a [usize],
    /// These may restart, on any disk.
    forgetful: &'a [usize],
    /// These may be cut off or slowed.
    proxied: &'a [usize],
}

pub fn play(stage: &mut Stage, duration: Duration) -> anyhow::Result<()> {
    let end = Instant::now() + duration;
    let (mut shelf, layout) = (Shelf::new(), stage.layout);
    let nodes = &Vec::from_iter(stage.cluster.nodes());
    while Instant::now() < end {
        let victims = &draw_victims(stage);
        let forgetful = &victims[1..layout.write_quorum];
        shelve(stage, &mut shelf, forgetful)?;
        let mut ended = bout(stage, &shelf, &Targets { nodes, forgetful, proxied: &layout.rack })?;
        if stage.rng.random_ratio(1, 6) {
            // Salvage needs a read quorum of true disks, so by rack only one rack's may be false.
            let mut disks = all(Disk::Honest, victims);
            for (disk, &node) in disks[1..].iter_mut().zip(forgetful) {
                if layout.racks.get(node) == layout.racks.get(forgetful[0]) {
                    *disk = draw_disk(stage, &shelf, node);
                }
            }
            stage.restart(victims, &disks)?;
            stage.expect_halt(victims, "past the bound")?;
            ended = stage.command(&["salvage", "--yes", "--no-redo"])?;
        }
        stage.expect_healing(ended)?;
    }
    Ok(())
}

/// One node after another is replaced by a new one. `pawl retire` runs only during the bouts, and
/// is killed at the end of each, so every step of every move meets faults.
pub fn play_with_moves(stage: &mut Stage, duration: Duration) -> anyhow::Result<()> {
    let (end, cluster) = (Instant::now() + duration, stage.cluster);
    let mut shelf = Shelf::new();
    let (mut replaced, mut bouts) = (0, 0);
    while Instant::now() < end {
        let newcomer = stage.add_node()?;
        stage.power_on(&[newcomer], &[Disk::Honest])?;
        let zone = stage.zone(zone_of(newcomer))?;
        let leaver =
            *zone.iter().find(|it| !PERMANENT.contains(it)).expect("the newcomer is there");
        let command = Move::retire(&[leaver]);
        while cluster.active_nodes()?.contains(&leaver) && Instant::now() < end {
            bout_in_a_move(stage, &mut shelf, &command)?;
            bouts += 1;
        }
        // The manifest that retires the node may not have reached everyone yet.
        stage.await_move(cluster.begin(&command.args())?)?;
        cluster.kill(&[leaver]);
        cluster.restore(leaver, &Disk::Empty)?;
        shelf.remove(&leaver);
        stage.expect_healing(now_ns())?;
        replaced += 1;
    }
    stage.find(
        None,
        true,
        format!("{replaced} nodes were replaced, through {bouts} bouts of faults"),
    );
    Ok(())
}

fn bout_in_a_move(stage: &mut Stage, shelf: &mut Shelf, command: &Move) -> anyhow::Result<()> {
    let nodes = &stage.cluster.active_nodes()?;
    // The placement keeps changing, but every shard can bear to lose one zone, or any two nodes.
    let zone = stage.rng.random_range(0..PERMANENT.len());
    let forgetful = &match stage.rng.random_ratio(1, 3) {
        true => stage.zone(zone)?,
        false => nodes.sample(&mut stage.rng, 2).copied().collect(),
    };
    shelve(stage, shelf, forgetful)?;
    let running = stage.cluster.begin(&command.args())?;
    let mut ended = bout(stage, shelf, &Targets { nodes, forgetful, proxied: &PERMANENT })?;
    drop(running);
    stage.mark(format!("the command is killed, at {:?}", stage.cluster.move_stages()?));
    if stage.rng.random_ratio(1, 6) {
        // A disk that is still being refilled would count as rolled back.
        stage.expect_healing(ended)?;
        let nodes = &stage.cluster.active_nodes()?;
        let disk = |&node: &usize| match zone_of(node) == zone {
            true => draw_disk(stage, shelf, node),
            false => Disk::Honest,
        };
        let disks: Vec<Disk> = nodes.iter().map(disk).collect();
        stage.restart(nodes, &disks)?;
        stage.await_settled()?;
        stage.expect_silence(&stage.layout.shards(), nodes, "past the bound")?;
        ended = stage.command(&["salvage", "--yes", "--no-redo"])?;
    }
    stage.expect_healing(ended)
}

fn shelve(stage: &mut Stage, shelf: &mut Shelf, nodes: &[usize]) -> anyhow::Result<()> {
    for (&node, snapshot) in nodes.iter().zip(stage.snapshots(nodes)?) {
        let kept = shelf.entry(node).or_default();
        kept.truncate(1);
        kept.push(snapshot);
    }
    Ok(())
}

/// Injects some faults, ends them all, and returns when.
fn bout(stage: &mut Stage, shelf: &Shelf, targets: &Targets) -> anyhow::Result<u64> {
    for _ in 0..stage.rng.random_range(4..12) {
        inject(stage, shelf, targets)?;
        let gap_ms = stage.rng.random_range(0..800);
        stage.sleep(Duration::from_millis(gap_ms))?;
    }
    let mut off = stage.cluster.active_nodes()?;
    off.retain(|&node| stage.cluster.pid(node).is_none());
    if !off.is_empty() {
        let disks: Vec<Disk> = off.iter().map(|&node| draw_disk(stage, shelf, node)).collect();
        stage.power_on(&off, &disks)?;
    }
    mend(stage);
    Ok(stage.mark("faults stop"))
}

/// Enough members of some shard to halt it, in any order.
fn draw_victims(stage: &mut Stage) -> Vec<usize> {
    let shard = stage.layout.placement.choose(&mut stage.rng).expect("there are shards");
    let mut victims =
        Vec::from_iter(shard.replicas.iter().chain(shard.notaries.iter().skip(1)).copied());
    victims.shuffle(&mut stage.rng);
    if !stage.layout.has_notaries() {
        victims.truncate(stage.layout.write_quorum);
    }
    victims
}

fn inject(stage: &mut Stage, shelf: &Shelf, targets: &Targets) -> anyhow::Result<()> {
    let (cluster, rng, forgetful) = (stage.cluster, &mut stage.rng, targets.forgetful);
    let victim = *forgetful.choose(rng).expect("some nodes may restart");
    let anyone = targets.nodes[rng.random_range(0..targets.nodes.len())];
    let proxied = *targets.proxied.choose(rng).expect("some nodes have proxies");
    let delay = Duration::from_millis(rng.random_range(5..200));
    let (network, end) = (cluster.network(), End::Node(proxied));
    let text = match rng.random_range(0..12) {
        0..=2 => {
            let disk = draw_disk(stage, shelf, victim);
            return stage.restart(&[victim], &[disk]).map(drop);
        }
        3 => {
            let disks: Vec<Disk> = forgetful.iter().map(|&n| draw_disk(stage, shelf, n)).collect();
            return stage.restart(forgetful, &disks).map(drop);
        }
        4 => {
            stage.power_off(&[victim]);
            return Ok(());
        }
        5 => {
            cluster.pause(anyone);
            format!("pause: node {anyone}")
        }
        6 => {
            network.isolate(end);
            format!("cut off: node {proxied}")
        }
        7 => {
            network.set_outgoing(end, Link::Cut);
            format!("cut off: what node {proxied} sends")
        }
        8 => {
            network.set_incoming(end, Link::Cut);
            format!("cut off: what node {proxied} is sent")
        }
        9 => {
            network.set_outgoing(end, Link::Slow(delay));
            format!("slow: node {proxied}, by {delay:?}")
        }
        _ => {
            mend(stage);
            "links mended, paused nodes woken".to_owned()
        }
    };
    stage.mark(text);
    Ok(())
}

fn mend(stage: &Stage) {
    stage.cluster.network().heal();
    stage.cluster.nodes().for_each(|node| stage.cluster.unpause(node));
}

fn draw_disk(stage: &mut Stage, shelf: &Shelf, node: usize) -> Disk {
    match shelf.get(&node).and_then(|kept| kept.choose(&mut stage.rng)) {
        Some(old) => stage.any_disk(old),
        None => Disk::Honest,
    }
}
