//! The rack event, and the loss of a zone.

use pawl_load::clock::now_ns;

use super::all;
use crate::Args;
use crate::cluster::Disk;
use crate::layout::REPLICAS;
use crate::stage::{Stage, Wanted, named};

pub fn with_old_disks(stage: &mut Stage) -> anyhow::Result<()> {
    let disks = stage.old_disks(&stage.layout.rack)?;
    play(stage, &disks)
}

pub fn with_empty_disks(stage: &mut Stage) -> anyhow::Result<()> {
    stage.snapshots(&[])?;
    play(stage, &all(Disk::Empty, &stage.layout.rack))
}

/// The rack or zone is declared, so every shard must carry on without it.
pub fn declared(stage: &mut Stage) -> anyhow::Result<()> {
    let layout = stage.layout;
    stage.notes.hit = layout.losing(2, &layout.rack);
    let disks = stage.old_disks(&layout.rack)?;
    let began = now_ns();
    stage.wait(1)?;
    stage.power_off(&layout.rack);
    stage.wait(4)?;
    let on = stage.power_on(&layout.rack, &disks)?;
    stage.expect_healing(on)?;
    stage.wait(1)?;
    let unbroken = Wanted::Unbroken { lost: layout.rack.clone(), back_ns: on };
    stage.demand(unbroken, &layout.shards(), began, "through the outage and the recovery");
    Ok(())
}

/// Writes that are made while the rack is off reach two disks, and then both forget them. The first
/// time those two must recover with the rack still off, and the second time they start with it.
pub fn write_in_outage(stage: &mut Stage, args: &Args) -> anyhow::Result<()> {
    let (rack, pair) = (&stage.layout.rack, &stage.layout.target()[3..]);
    stage.notes.hit = stage.layout.losing(3, rack);
    let needs_readmit = super::needs_readmission(stage, args, rack.len() + pair.len());
    let readmit = |stage: &mut Stage| stage.command(&["readmit", "--yes"]);
    for rack_returns_late in [true, false] {
        stage.power_off(rack);
        let old = stage.old_disks(pair)?;
        stage
            .mark(format!("writes acknowledged that are on no disks but those of {}", named(pair)));
        let on = stage.restart(pair, &old)?;
        if rack_returns_late {
            let on = if needs_readmit { readmit(stage)? } else { on };
            stage.expect_service(on)?;
            stage.read_canaries()?;
        }
        let on = stage.power_on(rack, &all(Disk::Honest, rack))?;
        let on = if needs_readmit && !rack_returns_late { readmit(stage)? } else { on };
        stage.expect_healing(on)?;
    }
    Ok(())
}

fn play(stage: &mut Stage, disks: &[Disk]) -> anyhow::Result<()> {
    let layout = stage.layout;
    stage.notes.hit = layout.losing(REPLICAS + 1 - layout.write_quorum, &layout.rack);
    let spared = layout.spared_by(&layout.rack);
    stage.wait(1)?;

    let off = stage.power_off(&layout.rack);
    stage.wait(4)?;
    let on = stage.power_on(&layout.rack, disks)?;
    stage.expect_healing(on)?;
    stage.demand_reads_without_the_rack(on);
    stage.wait(1)?;
    let service = Wanted::Service { except_at: Vec::new() };
    stage.demand(service, &spared, off, "from the power cut to the end");

    // Without notaries these shards would be spared, and notaries must not make the event worse.
    let mut rest = layout.shards();
    rest.retain(|shard| !spared.contains(shard) && !stage.notes.hit.contains(shard));
    if !rest.is_empty() {
        let service = Wanted::Service { except_at: Vec::new() };
        stage.demand(service, &rest, off, "with two of their notaries in the rack");
    }
    Ok(())
}
