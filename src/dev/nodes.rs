//! The child processes of `pawl dev`.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anstream::println;
use anyhow::Context;
use pawl_operator::command_line;
use pawl_trust::{OperatorFolder, node_dir};

const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Dropping it kills whichever nodes still run.
pub struct Nodes {
    dir: PathBuf,
    running: Vec<(PathBuf, Child)>,
}

impl Nodes {
    pub fn start(folder: &OperatorFolder) -> anyhow::Result<Nodes> {
        let mut nodes = Nodes { dir: folder.dir.clone(), running: Vec::new() };
        for node in folder.manifest.node_ids() {
            let dir = node_dir(&folder.dir, node);
            let log = File::create(dir.with_extension("log"))?;
            let child = Command::new(env::current_exe()?)
                .args(["node", "--tethered", "--dir"])
                .arg(&dir)
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .stderr(log)
                // Out of reach of the terminal's Ctrl-C, since a planned stop needs them alive.
                .process_group(0)
                .spawn()
                .context("cannot start a node")?;
            nodes.running.push((dir, child));
        }
        Ok(nodes)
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
        format!("the cluster did not start; see {}/node-*.log", self.dir.display())
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        for (_, child) in &mut self.running {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
