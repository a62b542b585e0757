//! The keeper's replacements. Each runs in a process of its own, which ends by itself.
//!
//! So the notes go on meanwhile, and a keeper that is paused or killed leaves no lock taken.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use pawl_core::NodeId;

use super::metrics::Meter;
use super::{ROUND, Trouble, right_of_way};
use crate::command_log::{self, Invocation};
use crate::ledgers::{self, Busy};
use crate::output::println;
use crate::replace;
use crate::survey::Survey;

/// The exit codes of an attempt that has found another command running, and of one that is [`Needless`].
const PUT_OFF: i32 = 75;
const NEEDLESS: i32 = 76;
/// For an attempt, and for the pause after one that has failed.
const LONGEST: Duration = Duration::from_micros(pawl_core::MINUTE);

pub struct Replacer {
    dir: PathBuf,
    running: Option<(NodeId, Instant, Child)>,
    setbacks: BTreeMap<NodeId, Setback>,
}

#[derive(Debug, thiserror::Error)]
#[error("the node answers, or another command has replaced it")]
pub struct Needless;

#[derive(Default)]
struct Setback {
    trouble: Trouble,
    /// When the last attempt failed. Each failure doubles the pause, since it adds a line to `pawl history`.
    failed_at: Option<Instant>,
    pause: Duration,
}

impl Replacer {
    pub fn new(dir: &Path) -> Replacer {
        Replacer { dir: dir.into(), running: None, setbacks: BTreeMap::new() }
    }

    /// Begins to replace the first of the `due` nodes that can be, unless an attempt is under way.
    pub fn step(&mut self, survey: &Survey, due: &[NodeId], meter: &mut Meter) {
        self.setbacks.retain(|node, _| due.contains(node));
        if let Some((node, began, mut child)) = self.running.take() {
            if began.elapsed() > LONGEST {
                child.kill().ok();
            }
            match child.try_wait() {
                Ok(None) => self.running = Some((node, began, child)),
                _ => self.conclude(node, child, meter),
            }
            // This survey may be from before it.
            return;
        }
        for &node in due {
            let setback = self.setbacks.entry(node).or_default();
            if setback.failed_at.is_some_and(|at| at.elapsed() < setback.pause) {
                continue;
            }
            let is_begun = replace::unfinished(survey) == Some(node);
            let allowed =
                if is_begun { Ok(()) } else { replace::can_replace(survey, node).map(drop) };
            let machine = survey.roster.manifest.machine_of(node);
            let spawned = allowed.and_then(|()| spawn(&self.dir, node, machine));
            if let Some(child) =
                setback.trouble.note(&format!("cannot replace node {node}"), spawned)
            {
                self.running = Some((node, Instant::now(), child));
                return;
            }
        }
    }

    fn conclude(&mut self, node: NodeId, child: Child, meter: &mut Meter) {
        let Ok(output) = child.wait_with_output() else { return };
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        match output.status.code() {
            Some(PUT_OFF) => return,
            Some(NEEDLESS) => tracing::info!("left node {node} alone, since {Needless}"),
            Some(0) => {
                meter.replacements += 1;
                return tracing::info!("{}", text(&output.stdout));
            }
            _ => {
                meter.failures += 1;
                let (status, cause) = (output.status.to_string(), text(&output.stderr));
                tracing::warn!(status, cause, "an attempt to replace node {node} has failed");
            }
        }
        let setback = self.setbacks.entry(node).or_default();
        setback.failed_at = Some(Instant::now());
        setback.pause = (2 * setback.pause).clamp(ROUND, LONGEST);
    }
}

/// It is this very program, even if that has been upgraded since. Its own group spares it a terminal's Ctrl-Z.
fn spawn(dir: &Path, node: NodeId, machine: NodeId) -> anyhow::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::args_os().next().unwrap_or("pawl".into())).process_group(0);
    command.args(["keep", &format!("--replace={node}"), &format!("--machine={machine}"), "--dir"]);
    command.arg(dir).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.spawn().context("cannot start a process")
}

/// What that process does.
pub fn attempt(dir: &Path, node: NodeId, machine: NodeId) -> anyhow::Result<()> {
    if !right_of_way::claim(dir)? || ledgers::are_locked(dir)? {
        process::exit(PUT_OFF);
    }
    let arguments = vec!["replace".into(), format!("--node={node}")];
    let outcome =
        command_log::record(dir, Invocation { command: "keep".into(), arguments }, || {
            Ok(replace::replace_silent(dir, node, machine)?.ok_or(Needless)?)
        });
    let spare = match outcome {
        Err(error) if error.is::<Needless>() => process::exit(NEEDLESS),
        Err(error) if error.is::<Busy>() => process::exit(PUT_OFF),
        other => other?,
    };
    println!("replaced node {node}, which now runs from the folder node-{spare}");
    Ok(())
}
