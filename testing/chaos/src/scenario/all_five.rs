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
/// Long enough for notaries to forget the values that are on enough disks.
const FORGETTING: Duration = Duration::from_secs(2);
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
    let (disks, taken_ns) = (stage.old_disks(&stage.layout.rack)?, stage.snapshots_began_ns);
    lose_registers(stage, &disks, taken_ns, "on old disks")
}

pub fn with_empty_disks(stage: &mut Stage) -> anyhow::Result<()> {
    stage.snapshots(&[])?;
    lose_registers(stage, &all(Disk::Empty, &stage.layout.rack), 0, "on empty disks")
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

/// The `disks` lack all that was written since `taken_ns`.
fn lose_registers(
    stage: &mut Stage,
    disks: &[Disk],
    taken_ns: u64,
    when: &str,
) -> anyhow::Result<()> {
    let (five, hit) = (&stage.layout.rack, hit_shards(stage));
    stage.sleep(FORGETTING)?;
    let began = stage.power_off(five);
    stage.allow_loss(&hit, taken_ns..now_ns());
    let true_disks = stage.copy_disks(five)?;
    let on = stage.power_on(five, disks)?;
    let serving_after_s = stage.expect_service(on)?;
    stage.await_whole(on, serving_after_s)?;
    let first = stage.audit(&hit, None, when)?;
    stage.expect_deleted(&hit, when)?;
    stage.expect_writes_to_mend(&hit[..hit.len() / 2], &first)?;
    demand_service_beside(stage, began, "beside the five");

    // The stop would refuse any of those requests that had not ended.
    stage.sleep(LONGEST_REQUEST)?;
    stage.stop()?;
    let nodes = Vec::from_iter(stage.cluster.nodes());
    stage.power_on(&nodes, &all(Disk::Honest, &nodes))?;
    stage.await_settled()?;
    let given = stage.command(&["resume"])?;
    let serving_after_s = stage.expect_service(given)?;
    stage.await_whole(given, serving_after_s)?;
    let when = "across stop and resume";
    stage.audit(&hit, Some(&first), when)?;
    stage.expect_deleted(&hit, when)?;

    // A record may have missed any one disk, so it takes two to be sure of them all.
    let lost = stage.cluster.status()?.lost();
    let began = now_ns();
    let on = stage.restart(&five[..1], &true_disks[..1])?;
    let left = stage.await_news(|status| status.is_whole() && status.lost() < lost / 2)?.lost();
    let text = format!("one true disk brought the lost registers down from {lost} to {left}");
    stage.find(None, left < lost / 2, text);
    let serving_after_s = stage.expect_service(on)?;
    stage.await_whole(on, serving_after_s)?;
    stage.restart(&five[1..2], &true_disks[1..2])?;
    stage.cluster.wait_until_whole()?;
    stage.expect_nothing_lost("with two true disks back")?;
    stage.end_loss();
    demand_service_beside(stage, began, "while the true disks came back");
    Ok(())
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
