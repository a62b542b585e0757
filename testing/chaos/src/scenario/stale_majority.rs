//! An acknowledged write that only one replica still remembers.

use crate::cluster::{Disk, End};
use crate::stage::{Stage, named};

pub fn play(stage: &mut Stage) -> anyhow::Result<()> {
    let (cluster, replicas) = (stage.cluster, stage.layout.target());
    let (holders, left_out) = replicas.split_at(stage.layout.write_quorum);
    let (&fresh, forgetful) = holders.split_last().expect("a quorum is not empty");
    stage.notes.hit = stage.layout.losing(holders.len(), holders);
    let old = stage.old_disks(forgetful)?;

    stage.mark(format!("cut off: {}", named(left_out)));
    left_out.iter().for_each(|&node| cluster.network().isolate(End::Node(node)));
    // The coordinator is one of those that will die, so no copy of the write waits in a queue.
    stage.write_through(forgetful[0], 0)?;
    stage.mark(format!("write acknowledged by exactly {}", named(holders)));
    stage.wait(1)?;

    stage.mark(format!("pause: node {fresh}, which will be the only one to remember"));
    cluster.pause(fresh);
    stage.power_off(forgetful);
    cluster.network().heal();
    stage.power_on(forgetful, &old)?;
    stage.expect_silence(
        &stage.notes.hit.clone(),
        forgetful,
        "while the fresh replica was paused",
    )?;

    let woken = stage.mark(format!("wake: node {fresh}"));
    cluster.unpause(fresh);
    stage.expect_healing(woken)?;

    // The others must have learnt the write, and not merely be outvoted by its last holder.
    stage.power_off(&[fresh]);
    let on = stage.power_on(&[fresh], &[Disk::Empty])?;
    stage.expect_healing(on)
}
