//! Seeded faults, in bouts. After each bout the faults stop, and the cluster must heal.
//!
//! Only as many nodes lose their memory in one bout as any shard can bear, so no bout should halt
//! a shard, however its other faults fall. Some bouts end by going past that on purpose.

use std::time::{Duration, Instant};

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::all;
use crate::cluster::{Disk, End, Link, Snapshot};
use crate::stage::Stage;

/// For each node: its first snapshot, and its latest.
type Shelf = Vec<Vec<Snapshot>>;

pub fn play(stage: &mut Stage, duration: Duration) -> anyhow::Result<()> {
    let end = Instant::now() + duration;
    let mut shelf: Shelf = vec![Vec::new(); stage.layout.nodes];
    while Instant::now() < end {
        let victims = &draw_victims(stage);
        let forgetful = &victims[1..stage.layout.write_quorum];
        for (&node, snapshot) in forgetful.iter().zip(stage.snapshots(forgetful)?) {
            shelf[node].truncate(1);
            shelf[node].push(snapshot);
        }

        for _ in 0..stage.rng.random_range(4..12) {
            inject(stage, &shelf, forgetful)?;
            let gap_ms = stage.rng.random_range(0..800);
            stage.sleep(Duration::from_millis(gap_ms))?;
        }
        let mut ended = lift(stage, &shelf)?;

        if stage.rng.random_ratio(1, 6) {
            // Salvage needs a read quorum of true disks, so by rack only one rack's may be false.
            let racks = &stage.layout.racks;
            let mut disks = all(Disk::Honest, victims);
            for (disk, &node) in disks[1..].iter_mut().zip(forgetful) {
                if racks.get(node) == racks.get(forgetful[0]) {
                    *disk = draw_disk(stage, &shelf, node);
                }
            }
            stage.restart(victims, &disks)?;
            stage.expect_halt(victims, "past the bound")?;
            ended = stage.command(&["salvage", "--yes"])?;
        }
        stage.expect_healing(ended)?;
    }
    Ok(())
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

fn inject(stage: &mut Stage, shelf: &Shelf, forgetful: &[usize]) -> anyhow::Result<()> {
    let (cluster, rng) = (stage.cluster, &mut stage.rng);
    let victim = *forgetful.choose(rng).expect("a quorum is at least 3");
    let anyone = rng.random_range(cluster.nodes());
    // The rack's links are the ones with proxies.
    let racked = *stage.layout.rack.choose(rng).expect("the rack has nodes");
    let delay = Duration::from_millis(rng.random_range(5..200));
    let (network, end) = (cluster.network(), End::Node(racked));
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
            format!("cut off: node {racked}")
        }
        7 => {
            network.set_outgoing(end, Link::Cut);
            format!("cut off: what node {racked} sends")
        }
        8 => {
            network.set_incoming(end, Link::Cut);
            format!("cut off: what node {racked} is sent")
        }
        9 => {
            network.set_outgoing(end, Link::Slow(delay));
            format!("slow: node {racked}, by {delay:?}")
        }
        _ => {
            mend(stage);
            "links mended, paused nodes woken".to_owned()
        }
    };
    stage.mark(text);
    Ok(())
}

/// Ends every fault, and returns when.
fn lift(stage: &mut Stage, shelf: &Shelf) -> anyhow::Result<u64> {
    let off: Vec<usize> =
        stage.cluster.nodes().filter(|&n| stage.cluster.pid(n).is_none()).collect();
    if !off.is_empty() {
        let disks: Vec<Disk> = off.iter().map(|&node| draw_disk(stage, shelf, node)).collect();
        stage.power_on(&off, &disks)?;
    }
    mend(stage);
    Ok(stage.mark("faults stop"))
}

fn mend(stage: &Stage) {
    stage.cluster.network().heal();
    stage.cluster.nodes().for_each(|node| stage.cluster.unpause(node));
}

fn draw_disk(stage: &mut Stage, shelf: &Shelf, node: usize) -> Disk {
    match shelf[node].choose(&mut stage.rng) {
        Some(old) => stage.any_disk(old),
        None => Disk::Honest,
    }
}
