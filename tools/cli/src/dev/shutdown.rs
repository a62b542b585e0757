//! What `pawl dev` does on Ctrl-C.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::bail;
use pawl_operator::command_log::{Invocation, record};
use pawl_operator::output::println;
use pawl_operator::{Busy, command_line, status, stop};

use super::TICK;
use super::nodes::Nodes;

const RECOVERY_TIMEOUT: Duration = Duration::from_micros(pawl_core::MINUTE);
const SECOND_CTRL_C: &str =
    "A second Ctrl-C kills all the nodes, and the data will then need a salvage.";

/// Makes a planned stop. If that fails, the nodes are killed, and the error says what that means.
pub fn run(mut nodes: Nodes, dir: &Path) -> anyhow::Result<()> {
    if let Err(failure) = record(dir, Invocation::of("stop"), || stop_in_turn(&mut nodes, dir)) {
        // The later lines advise on a cluster that keeps running, which this one does not.
        let failure = failure.to_string();
        let cause = failure.lines().next().unwrap_or_default().trim_end_matches('.');
        drop(nodes);
        bail!(
            "the planned stop failed: {cause}.\n\
             The nodes that `pawl dev` started have been killed. Their disks are kept, but nothing\n\
             proves that they are current. To serve that data, run `pawl dev` again and then\n\
             `{}`.",
            command_line("salvage", dir)
        );
    }
    nodes.wait();
    println!("\nStopped. The next `pawl dev` carries on with this data.");
    Ok(())
}

/// Another command may be waiting for a yes, or moving shards. Neither is a reason to give up the data.
fn stop_in_turn(nodes: &mut Nodes, dir: &Path) -> anyhow::Result<()> {
    let mut has_explained = false;
    loop {
        regain_write_quorums(nodes, dir)?;
        match stop::quietly(dir) {
            Err(failure) if failure.is::<Busy>() => thread::sleep(TICK),
            other => return other.map(drop),
        }
        if !std::mem::replace(&mut has_explained, true) {
            println!(
                "\nWaiting for another command to end, which may be asking for a yes.\n{SECOND_CTRL_C}"
            );
        }
    }
}

/// A planned stop needs a write quorum, and the nodes that are left may be the only ones that
/// remember the data. So the others are started again to recover from them, until the shards
/// serve or that proves hopeless.
fn regain_write_quorums(nodes: &mut Nodes, dir: &Path) -> anyhow::Result<()> {
    // A shard that a command has left frozen counts as halted, but may lack only the missing nodes.
    let is_settled = || {
        status::health(dir)
            .map(|it| it.is_serving() || (it.is_halted() && !it.may_need_absent_nodes()))
    };
    if is_settled()? {
        return Ok(());
    }
    println!(
        "\nToo few nodes serve for a planned stop. Waiting up to {} seconds for them to recover.\n\
         {SECOND_CTRL_C}",
        RECOVERY_TIMEOUT.as_secs()
    );
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    nodes.restart_missing()?;
    while !is_settled()? && Instant::now() < deadline {
        nodes.reap()?;
        thread::sleep(TICK);
    }
    Ok(())
}
