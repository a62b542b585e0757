//! `pawl dev`, from the first run to one after a kill.

use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use pawl_chaos::cluster::Ports;
use rustix::process::{Pid, Signal, kill_process_group};

use crate::support::*;

#[test]
fn ctrl_c_keeps_the_data_and_a_kill_is_explained() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let client = redis::Client::open(format!("redis://{}", ports.address(0))).unwrap();

    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    assert_eq!(ask(&mut open(&client), "SET key first"), "OK");
    dev.press_ctrl_c();

    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    assert_eq!(ask(&mut open(&client), "GET key"), "first");
    assert_eq!(ask(&mut open(&client), "SET key second"), "OK");
    drop(dev);
    let is_closed = |offset| TcpStream::connect(ports.address(offset)).is_err();
    eventually("the nodes to follow their parent", || (0..15).all(is_closed));

    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("start afresh");
    heals(&mut open(&client), "GET key", "CLUSTERDOWN");
    let salvage = ["salvage", "--dir", "pawl-dev", "--yes"];
    assert!(pawl(home.path()).args(salvage).output().unwrap().status.success());
    dev.await_line("Pawl is ready");
    assert_eq!(ask(&mut open(&client), "GET key"), "second");
    dev.press_ctrl_c();
}

/// The README's other commands are `dev` itself, `./test`, and a scenario that `tests/chaos.rs` runs.
#[test]
fn the_session_in_the_readme_is_true() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let built = home.path().join("target/release");
    std::fs::create_dir_all(&built).unwrap();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_pawl"), built.join("pawl")).unwrap();
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");

    let (_, session) = include_str!("../../README.md").split_once("```console\n$ ").unwrap();
    for exchange in session.split_once("```").unwrap().0.split("$ ") {
        let (command, shown) = exchange.split_once('\n').unwrap();
        let mut shell = Command::new("sh");
        let output = shell.args(["-c", &format!("{command} 2>&1")]).current_dir(&home).output();
        assert_eq!(String::from_utf8_lossy(&output.unwrap().stdout), shown, "{command}");
    }
    dev.press_ctrl_c();
}

#[test]
fn a_busy_port_is_named_and_nothing_is_made() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let _squatter = TcpListener::bind(ports.address(7)).unwrap();
    let output = dev_command(home.path(), &ports).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_says(&said, &format!("--base-port: port {}", ports.base() + 7));
    assert!(!output.status.success() && !home.path().join("pawl-dev").exists());
}

/// Dropping it is `kill -9`.
struct Dev {
    process: Child,
    output: BufReader<ChildStdout>,
}

impl Dev {
    fn start(home: &Path, ports: &Ports) -> Dev {
        let mut process =
            dev_command(home, ports).stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        Dev { output: BufReader::new(process.stdout.take().unwrap()), process }
    }

    fn await_line(&mut self, phrase: &str) {
        let mut lines = (&mut self.output).lines();
        assert!(lines.any(|line| line.unwrap().contains(phrase)), "it never said {phrase:?}");
    }

    /// A terminal signals the whole foreground group.
    fn press_ctrl_c(mut self) {
        kill_process_group(Pid::from_child(&self.process), Signal::INT).unwrap();
        self.await_line("Stopped");
        assert!(self.process.wait().unwrap().success());
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn pawl(home: &Path) -> Command {
    let mut command = Command::new(PAWL);
    command.current_dir(home);
    command
}

fn dev_command(home: &Path, ports: &Ports) -> Command {
    let mut command = pawl(home);
    command.args(["dev", "--base-port", &ports.base().to_string()]);
    command
}
