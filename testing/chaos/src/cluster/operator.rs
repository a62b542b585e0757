//! The operator's commands, run as an operator would run them.

use std::ffi::OsStr;
use std::fs;
use std::net::SocketAddr;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;

use super::{Answer, Client, Cluster, PATIENCE, wait_for};

/// A command under way. Dropping it kills the command.
pub struct Running {
    name: String,
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

#[derive(Debug)]
pub struct Finished {
    pub name: String,
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl Cluster {
    /// Runs `pawl ARGS --dir D` to its end, whatever its exit code.
    pub fn operate(&self, args: &[impl AsRef<OsStr>]) -> anyhow::Result<Finished> {
        self.begin(args)?.finish()
    }

    /// Starts `pawl proxy`, and waits until it can serve.
    pub fn start_proxy(&self, address: SocketAddr, clients: usize) -> anyhow::Result<Running> {
        let flags = [format!("--listen={address}"), format!("--max-clients={}", clients + 100)];
        let mut proxy = self.begin(&["proxy", &flags[0], &flags[1]])?;
        wait_for("a proxy to serve", || {
            ensure!(!proxy.has_exited(), "it has exited");
            let answer =
                Client::connect(address, PATIENCE).and_then(|mut it| it.call(&[b"GET", b"-"]));
            Ok(answer.ok().filter(|answer| *answer == Answer::Nil))
        })
        .with_context(|| format!("{} did not start, and said: {}", proxy.name, proxy.stderr()))?;
        Ok(proxy)
    }

    /// Starts `pawl ARGS --dir D`.
    pub fn begin(&self, args: &[impl AsRef<OsStr>]) -> anyhow::Result<Running> {
        let stdout = NamedTempFile::new_in(&self.folder)?;
        let stderr = NamedTempFile::new_in(&self.folder)?;
        let child = Command::new(self.binary())
            .args(args)
            .arg("--dir")
            .arg(self.dir())
            // Clusters from one stored fixture have the same name.
            .env("XDG_STATE_HOME", self.dir().with_file_name("operator-state"))
            .stdin(Stdio::null())
            .stdout(stdout.reopen()?)
            .stderr(stderr.reopen()?)
            .spawn()
            .with_context(|| format!("cannot run {}", self.binary().display()))?;
        let words: Vec<_> = args.iter().map(|arg| arg.as_ref().to_string_lossy()).collect();
        Ok(Running { name: format!("`pawl {}`", words.join(" ")), child, stdout, stderr })
    }
}

impl Running {
    pub fn finish(mut self) -> anyhow::Result<Finished> {
        let status = wait_for(&self.name, || Ok(self.child.try_wait()?))?;
        let (stdout, stderr) =
            (fs::read_to_string(&self.stdout)?, fs::read_to_string(&self.stderr)?);
        Ok(Finished { name: self.name.clone(), status, stdout, stderr })
    }

    /// What it has printed to standard error so far.
    pub fn stderr(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap_or_default()
    }

    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
    }

    pub fn unpause(&mut self) {
        self.signal(Signal::CONT);
    }

    /// Asks it to exit, as a service manager would.
    pub fn terminate(&mut self) {
        self.signal(Signal::TERM);
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    pub fn signal(&mut self, signal: Signal) {
        if !self.has_exited() {
            kill_process(Pid::from_child(&self.child), signal).expect("it is our own child");
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl Finished {
    /// Turns a failure into an error that quotes what the command said.
    pub fn success(self) -> anyhow::Result<Self> {
        let Self { name, status, stdout, stderr } = &self;
        ensure!(status.success(), "{name} failed ({status}):\n{stdout}{stderr}");
        Ok(self)
    }
}
