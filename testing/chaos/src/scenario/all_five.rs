//! Every replica of some shards restarts, and only the notaries remember.

use std::time::Duration;

use pawl_load::clock::now_ns;
use rand::seq::IndexedRandom;

use super::all;
use crate::cluster::Disk;
use crate::layout::REPLICAS;
use crate::stage::{Stage, Wanted};

/// The time from one restart to the next, in each sweep through the five.
const GAPS_MS: [u64; 5] = [500, 250, 100, 50, 10];
/// Long enough for every write to be settled, and to be on every disk.
const SETTLING: Duration = Duration::from_secs(2);
/// No request takes longer.
const LONGEST_REQUEST: Duration = Duration::from_secs(2);

pub fn with_honest_disks(stage: &mut Stage) -> anyhow::Result<()> {
    stage.snapshots(&[])?;
    let five = &stage.layout.rack;
    lose_nothing(stage, |stage| stage.restart(five, &all(Disk::Honest, five)))
}

pub fn with_three_old_disks(stage: &mut Stage) -> anyhow::Result<()> {
    let five = &stage.layout.rack;
    let three: Vec<usize> = five.sample(&mut stage.rng, 3).copied().collect();
    let disks = stage.disks_with_old(five, &three)?;
    lose_nothing(stage, |stage| stage.restart(five, &disks))
}

pub fn in_a_restart_loop(stage: &mut Stage) -> anyhow::Result<()> {
    stage.snapshots(&[])?;
    lose_nothing(stage, |stage| {
        let mut last = now_ns();
        for gap_ms in GAPS_MS {
            for &node in &stage.layout.rack {
                stage.sleep(Duration::from_millis(gap_ms))?;
                last = stage.restart(&[node], &[Disk::Honest])?;
            }
        }
        Ok(last)
    })
}

pub fn with_old_disks(stage: &mut Stage) -> anyhow::Result<()> {
    let disks = stage.old_disks(&stage.layout.rack)?;
    outlive_the_disks(stage, &disks, "on old disks")
}

pub fn with_empty_disks(stage: &mut Stage) -> anyhow::Result<()> {
    stage.snapshots(&[])?;
    outlive_the_disks(stage, &all(Disk::Empty, &stage.layout.rack), "on empty disks")
}

pub fn with_two_notaries(stage: &mut Stage) -> anyhow::Result<()> {
    let layout = stage.layout;
    let seven = [&layout.rack, &layout.placement[layout.target_shard()].notaries[..2]].concat();
    stage.notes.hit = layout.halted_by(&seven);
    stage.snapshots(&[])?;
    let began = now_ns();
    stage.restart(&seven, &all(Disk::Honest, &seven))?;
    stage.expect_halt(&seven, "with one notary left")?;
    // Seven nodes are so much of the small cluster that they may spare no shard.
    let spared = layout.spared_by(&seven);
    if !spared.is_empty() {
        let service = Wanted::Service { except_at: seven };
        stage.demand(service, &spared, began, "beside the halted shards");
    }
    let given = stage.command(&["salvage", "--yes"])?;
    stage.expect_healing(given)
}

/// `restart` plays the fault, and returns when the last node started.
fn lose_nothing(
    stage: &mut Stage,
    restart: impl FnOnce(&mut Stage) -> anyhow::Result<u64>,
) -> anyhow::Result<()> {
    let (hit, healthy, began) = (hit_shards(stage), stage.count_reads()?, now_ns());
    let last = restart(stage)?;
    stage.expect_every_register(&hit, last, healthy)?;
    demand_service_beside(stage, began, "beside the five");
    Ok(())
}

/// No true disk ever comes back, so the notaries must supply all that the `disks` lack.
fn outlive_the_disks(stage: &mut Stage, disks: &[Disk], when: &str) -> anyhow::Result<()> {
    let (five, hit) = (&stage.layout.rack, hit_shards(stage));
    stage.sleep(SETTLING)?;
    lose_nothing(stage, |stage| stage.restart(five, disks))?;
    stage.expect_deleted(&hit, when)?;

    // The stop would refuse any of those requests that had not ended.
    stage.sleep(LONGEST_REQUEST)?;
    stage.stop()?;
    let nodes = Vec::from_iter(stage.cluster.nodes());
    stage.power_on(&nodes, &all(Disk::Honest, &nodes))?;
    stage.await_settled()?;
    let given = stage.command(&["resume"])?;
    let serving_after_s = stage.expect_service(given)?;
    stage.await_whole(given, serving_after_s)?;

    // The notaries now have only what they gathered.
    lose_nothing(stage, |stage| stage.restart(five, disks))?;
    stage.expect_deleted(&hit, "after a stop, a resume and the same disks again")
}

fn hit_shards(stage: &mut Stage) -> Vec<usize> {
    stage.notes.hit = stage.layout.losing(REPLICAS, &stage.layout.rack);
    stage.notes.hit.clone()
}

fn demand_service_beside(stage: &mut Stage, since_ns: u64, when: &str) {
    let five = &stage.layout.rack;
    let service = Wanted::Service { except_at: five.clone() };
    stage.demand(service, &stage.layout.spared_by(five), since_ns, when);
}
