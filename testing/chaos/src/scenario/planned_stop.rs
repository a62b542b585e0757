//! `pawl stop` and `pawl resume`, with a host that works against them.

use std::time::Duration;

use pawl_load::clock::now_ns;
use rand::RngExt;

use super::all;
use crate::cluster::{Disk, End, Link, ShardState};
use crate::stage::{Stage, Undone};

/// Draws a command's rounds out, so that a fault can fall between them.
const SLOW: Link = Link::Slow(Duration::from_millis(150));

pub fn with_faults(stage: &mut Stage) -> anyhow::Result<()> {
    let (nodes, rack) = (Vec::from_iter(stage.cluster.nodes()), &stage.layout.rack);
    let disks = stage.disks_with_old(&nodes, rack)?;

    if !disturb(stage, "stop", rack[0], &disks[rack[0]])? {
        stage.command(&["stop"])?;
    }
    // The node that restarted may have missed the word to exit.
    stage.restart(&nodes, &disks)?;
    stage.expect_halt(&nodes, "between stop and resume")?;

    let witness = stage.layout.target()[stage.layout.write_quorum];
    let mut given = now_ns();
    if !disturb(stage, "resume", witness, &Disk::Honest)? {
        stage.await_settled()?;
        given = stage.command(&["resume"])?;
    }
    stage.expect_healing(given)
}

/// If the operator could be made to vouch for the stopped state a second time, the writes that
/// were acknowledged after the first would be erased.
pub fn with_a_dropped_reply(stage: &mut Stage) -> anyhow::Result<()> {
    let (cluster, nodes) = (stage.cluster, Vec::from_iter(stage.cluster.nodes()));
    stage.snapshots(&[])?;
    stage.stop()?;
    let stopped_disks = stage.copy_disks(&nodes)?;
    let first_spell_began_ns = stage.power_on(&nodes, &all(Disk::Honest, &nodes))?;
    stage.await_settled()?;

    // Replies are held back, so the command dies after its vouch has landed but before it hears so.
    cluster.network().set_incoming(End::Operator, Link::Slow(Duration::from_millis(500)));
    stage.mark("pawl resume, with its replies held back");
    let mut command = cluster.begin(&["resume"])?;
    stage.await_any_write()?;
    let in_time = !command.has_exited();
    drop(command);
    let verb = if in_time { "was killed" } else { "could not be killed" };
    stage.find(None, in_time, format!("resume {verb} between its vouch and its end"));
    stage.mark("writes are acknowledged, and the operator is never told");
    cluster.network().heal();
    stage.wait(1)?;

    let resumed = stage.cluster.status()?.shards_in(ShardState::Serving);
    stage.power_off(&nodes);
    let true_disks = stage.copy_disks(&nodes)?;
    let rolled_back = stage.power_on(&nodes, &stopped_disks)?;
    drop(stopped_disks);
    stage.await_settled()?;
    stage.mark("pawl resume, again");
    let refused = !cluster.operate(&["resume"])?.status.success();
    let verb = if refused { "refused" } else { "ACCEPTED" };
    stage.find(None, refused, format!("a second resume {verb} the stopped disks"));
    stage.expect_silence(&resumed, &nodes, "on the stopped disks")?;

    // The first command may have been killed before it vouched for some shards. The second has then
    // rightly resumed those, and what they have been sent since is not on the true disks.
    let status = cluster.status()?;
    let reopened = status.shards_in(ShardState::Serving);
    let restored = stage.restart(&nodes, &true_disks)?;
    stage.notes.undone.push(Undone {
        first_spell_began_ns,
        resumed,
        period_ns: rolled_back..restored,
    });
    stage.await_settled()?;
    let mut salvage = vec!["salvage", "--yes"];
    if !reopened.is_empty() {
        // For those alone the true disks are a rollback, which a salvage can prove.
        let intact = (0..status.shards.len()).filter(|shard| !reopened.contains(shard));
        let flags = Vec::from_iter(intact.map(|shard| format!("--shard={shard}")));
        stage.command(&Vec::from_iter(
            salvage.iter().copied().chain(flags.iter().map(|it| &**it)),
        ))?;
        salvage.push("--accept-loss");
    }
    let given = stage.command(&salvage)?;
    stage.expect_healing(given)
}

/// Restarts a node in the middle of a command, and returns whether the command succeeded anyway.
fn disturb(stage: &mut Stage, command: &str, node: usize, disk: &Disk) -> anyhow::Result<bool> {
    stage.cluster.network().set_incoming(End::Operator, SLOW);
    stage.mark(format!("pawl {command}, over a slow link"));
    let running = stage.cluster.begin(&[command])?;
    let delay = Duration::from_millis(stage.rng.random_range(300..900));
    stage.sleep(delay)?;
    stage.restart(&[node], std::slice::from_ref(disk))?;
    let status = running.finish()?.status;
    stage.cluster.network().heal();
    stage.mark(format!("pawl {command} ends with {status}"));
    Ok(status.success())
}
