//! The rack event.

use super::all;
use crate::cluster::Disk;
use crate::stage::{Stage, Wanted};

pub fn with_old_disks(stage: &mut Stage) -> anyhow::Result<()> {
    let disks = stage.old_disks(&stage.layout.rack)?;
    play(stage, &disks)
}

pub fn with_empty_disks(stage: &mut Stage) -> anyhow::Result<()> {
    stage.snapshots(&[])?;
    play(stage, &all(Disk::Empty, &stage.layout.rack))
}

fn play(stage: &mut Stage, disks: &[Disk]) -> anyhow::Result<()> {
    let layout = stage.layout;
    let spared = layout.spared_by(&layout.rack);
    stage.notes.hit = layout.shards().into_iter().filter(|shard| !spared.contains(shard)).collect();
    stage.wait(1)?;

    let off = stage.power_off(&layout.rack);
    stage.wait(4)?;
    stage.demand(Wanted::Reads, &layout.shards(), off, "while the power was off");

    let on = stage.power_on(&layout.rack, disks)?;
    stage.expect_healing(on)?;
    stage.demand(Wanted::Reads, &layout.shards(), on, "during recovery");
    stage.wait(1)?;
    let service = Wanted::Service { except_at: Vec::new() };
    stage.demand(service, &spared, off, "from the power cut to the end");
    Ok(())
}
