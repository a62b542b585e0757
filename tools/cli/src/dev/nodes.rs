//! The child processes of `pawl dev`.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::Context;
use pawl_operator::command_line;
use pawl_operator::output::println;
use pawl_plan::OperatorFolder;

use super::check_free;

const EXIT_TIMEOUT: Duration = Duration::from_micros(pawl_core::HEALING / 2);

/// Dropping it kills whichever nodes still run.
pub struct Nodes<'a> {
    folder: &'a OperatorFolder,
    /// Found once, because the answer is no longer a usable path after a rebuild.
    program: PathBuf,
    running: Vec<(PathBuf, Child)>,
}

impl<'a> Nodes<'a> {
    pub fn start(folder: &'a OperatorFolder) -> anyhow::Result<Self> {
        let mut nodes = Nodes { folder, program: env::current_exe()?, running: Vec::new() };
        for node in folder.manifest.active_node_ids() {
            let dir = folder.dir_of(node);
            let log = File::create(dir.with_extension("log"))?;
            nodes.spawn(dir, log)?;
        }
        Ok(nodes)
    }

    /// Starts the nodes that have ended, except those that the user has started again by hand.
    pub fn restart_missing(&mut self) -> anyhow::Result<()> {
        self.reap()?;
        // Nodes may have been added or retired since the start.
        let folder = OperatorFolder::open(&self.folder.dir)?;
        for node in folder.manifest.active_node_ids() {
            let addresses = &folder.addresses[usize::from(node)];
            let dir = folder.dir_of(node);
            let is_running = self.running.iter().any(|(running, _)| *running == dir);
            if !is_running && check_free([(&*addresses.peer.host, addresses.peer.port)]).is_ok() {
                println!("Starting {} again.", dir.display());
                let log = File::options().append(true).create(true).open(dir.with_extension("log"));
                self.spawn(dir, log?)?;
            }
        }
        Ok(())
    }

    /// Reports the nodes that have exited, and returns how many are left.
    pub fn reap(&mut self) -> io::Result<usize> {
        for index in (0..self.running.len()).rev() {
            if let Some(status) = self.running[index].1.try_wait()? {
                let dir = self.running.remove(index).0;
                let restart = command_line("node", &dir);
                println!("{} has ended ({status}). To restart it: {restart}", dir.display());
            }
        }
        Ok(self.running.len())
    }

    /// Gives nodes that were told to exit the time to do so.
    pub fn wait(&mut self) {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        for (_, child) in &mut self.running {
            while matches!(child.try_wait(), Ok(None)) && Instant::now() < deadline {
                thread::sleep(Duration::from_millis(10));
            }
        }
    }

    pub fn where_to_look(&self) -> String {
        format!("the cluster did not start; see {}/node-*.log", self.folder.dir.display())
    }

    fn spawn(&mut self, dir: PathBuf, log: File) -> anyhow::Result<()> {
        let child = Command::new(&self.program)
            .args(["node", "--tethered", "--dir"])
            .arg(&dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log)
            // Out of reach of the terminal's Ctrl-C, since a planned stop needs them alive.
            .process_group(0)
            .spawn()
            .context("cannot start a node")?;
        self.running.push((dir, child));
        Ok(())
    }
}

impl Drop for Nodes<'_> {
    fn drop(&mut self) {
        for (_, child) in &mut self.running {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
