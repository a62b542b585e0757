//! `pawl dev`, from the first run to one after a kill.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use pawl_chaos::cluster::Ports;
use pawl_core::{Record, Tag};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use rustix::pty::{self, OpenptFlags};

use crate::reset::decide_reset;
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

#[test]
fn the_folder_of_a_cluster_on_other_hosts_is_refused() {
    let home = tempfile::tempdir().unwrap();
    let hosts = String::from_iter(ALL.map(|node| format!("node-{node}.invalid\n")));
    std::fs::write(home.path().join("hosts"), hosts).unwrap();
    run(home.path(), "plan --dir pawl-dev --hosts hosts").unwrap();
    assert_says(&run(home.path(), "dev").unwrap_err(), "with a node on node-0.invalid");
    assert!(!home.path().join("pawl-dev/node-0.log").exists());
}

#[test]
fn the_exit_code_of_a_read_or_a_write_says_what_became_of_it() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    let code = |command: &str| {
        pawl(home.path()).args(command.split(' ')).stdout(full_disk()).status().unwrap().code()
    };
    for (command, expected) in [
        ("set lock mine --if-absent", 0),
        ("set lock mine --if-absent", 1),
        ("get lock", 3),
        ("del lock --if-equals mine", 0),
        ("get lock", 1),
    ] {
        assert_eq!(code(command), Some(expected), "{command}");
    }
    dev.press_ctrl_c();
    assert_eq!(code("get lock"), Some(3));
}

/// The README's other commands are `dev` itself, `./test`, and a scenario that `tools/cli/tests/chaos.rs` runs.
#[test]
fn the_session_in_the_readme_is_true() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let built = home.path().join("target/release");
    std::fs::create_dir_all(&built).unwrap();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_pawl"), built.join("pawl")).unwrap();
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");

    let (_, session) = include_str!("../../../../README.md").split_once("```console\n$ ").unwrap();
    for exchange in session.split_once("```").unwrap().0.split("$ ") {
        let (command, shown) = exchange.split_once('\n').unwrap();
        let mut shell = Command::new("sh");
        let output = shell.args(["-c", &format!("{command} 2>&1")]).current_dir(&home).output();
        assert_eq!(String::from_utf8_lossy(&output.unwrap().stdout), shown, "{command}");
    }
    dev.press_ctrl_c();
}

#[test]
fn the_suggested_commands_work_in_their_order() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    let lines = (&mut dev.output).lines().map(Result::unwrap);
    let lines: Vec<_> = lines.take_while(|line| !line.contains("status page")).collect();
    let commands: Vec<_> = lines.iter().filter_map(|line| line.trim().strip_prefix(PAWL)).collect();
    assert!(commands.iter().any(|command| command.contains("bench")));
    commands.iter().for_each(|command| drop(run(home.path(), command).unwrap()));
    dev.press_ctrl_c();
}

#[test]
fn del_deletes_and_keeps_to_versions() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    let run = |command| run(home.path(), command);
    run("set plain on").unwrap();
    run("set versioned on --version 7").unwrap();

    assert_eq!(run("del plain").unwrap(), "OK\n");
    assert_says(&run("del versioned").unwrap_err(), "STALE version 7");
    assert_says(&run("del versioned --version 6").unwrap_err(), "STALE version 7");
    assert_eq!(run("del versioned --version 8").unwrap(), "OK\n");
    assert_says(&run("get plain").unwrap_err(), "holds no value");
    assert_says(&run("get versioned").unwrap_err(), "holds no value");
    assert_says(&run("set versioned on --version 7").unwrap_err(), "STALE version 8");
}

#[test]
fn every_operator_command_finds_the_folder_of_dev() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    let run = |command| run(home.path(), command);
    assert_says(&run("init").unwrap_err(), "initialised already");
    for command in ["user list", "user remove reader", "certificate --node 0 --host localhost"] {
        let (Ok(said) | Err(said)) = run(command);
        assert!(!said.contains("required arguments"), "{said}");
    }
    for command in ["status", "salvage", "resume", "stop"] {
        run(command).unwrap();
    }
}

#[test]
fn ctrl_c_with_three_nodes_down_keeps_the_data() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    run(home.path(), "set key remembered").unwrap();
    dev.kill_nodes(3);
    dev.press_ctrl_c();

    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Resumed");
    assert_eq!(run(home.path(), "get key").unwrap(), "remembered\n");
}

#[test]
fn ctrl_c_with_four_nodes_down_says_that_a_salvage_is_needed() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::spawn(dev_command(home.path(), &ports).stderr(Stdio::piped()));
    dev.await_line("Pawl is ready");
    dev.kill_nodes(4);
    dev.interrupt();
    let said = std::io::read_to_string(dev.process.stderr.take().unwrap()).unwrap();
    assert!(!dev.process.wait().unwrap().success() && !said.contains("Nothing was changed"));
    assert_says(&said, "killed");
    assert_says(&said, "salvage");
}

#[test]
fn ctrl_c_waits_for_another_command_and_hang_ups_do_not_cut_that_short() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    let lock = File::open(home.path().join("pawl-dev/operator/ledgers.lock")).unwrap();
    lock.lock().unwrap();
    dev.interrupt();
    dev.await_line("Waiting for another command");
    kill_process(Pid::from_child(&dev.process), Signal::HUP).unwrap();
    drop(lock);
    dev.await_line("Stopped");
}

#[test]
fn a_signal_that_comes_twice_at_once_is_no_second_ctrl_c() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    // Two of one kind might be merged into one.
    for signal in [Signal::STOP, Signal::TERM, Signal::INT, Signal::CONT] {
        kill_process(Pid::from_child(&dev.process), signal).unwrap();
    }
    dev.await_line("Stopped");
}

#[test]
fn a_second_ctrl_c_does_not_wait_for_the_stop() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    let lock = File::open(home.path().join("pawl-dev/operator/ledgers.lock")).unwrap();
    lock.lock().unwrap();
    eventually("its end", || {
        dev.interrupt();
        dev.process.try_wait().unwrap().is_some()
    });
}

#[test]
fn ctrl_c_after_a_reset_that_was_cut_short_keeps_the_data() {
    for nodes_down in [0, 2] {
        let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
        let mut dev = Dev::start(home.path(), &ports);
        dev.await_line("Pawl is ready");
        run(home.path(), "set key nine --version 9").unwrap();
        let record = Record::new(b"key", Tag { version: 1, ..Tag::NONE }, Some(b"one"));
        decide_reset(&home.path().join("pawl-dev"), record);
        dev.kill_nodes(nodes_down);
        dev.press_ctrl_c();

        let mut dev = Dev::start(home.path(), &ports);
        dev.await_line("Resumed");
        assert_eq!(run(home.path(), "get key").unwrap(), "one\n");
    }
}

#[test]
fn ctrl_c_does_not_wait_for_a_paused_node_that_a_frozen_shard_can_do_without() {
    for killed in [0, 1] {
        let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
        let mut dev = Dev::start(home.path(), &ports);
        dev.await_line("Pawl is ready");
        let record = Record::new(b"key", Tag { version: 1, ..Tag::NONE }, Some(b"one"));
        decide_reset(&home.path().join("pawl-dev"), record);
        kill_process(dev.nodes()[4], Signal::STOP).unwrap();
        dev.kill_nodes(killed);
        let interrupted_at = Instant::now();
        dev.interrupt();
        let mut said = String::new();
        dev.output.read_to_string(&mut said).unwrap();
        // It has to wait for the killed node to start again, and its limit for that is a minute.
        let waited = if killed == 0 {
            said.contains("Too few nodes")
        } else {
            interrupted_at.elapsed() > Duration::from_secs(55)
        };
        assert!(said.contains("Stopped") && !waited, "{said}");
    }
}

#[test]
fn ctrl_c_does_not_wait_for_a_paused_node_once_a_stop_is_on_record() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    kill_process(dev.nodes()[4], Signal::STOP).unwrap();
    run(home.path(), "stop").unwrap();
    let interrupted_at = Instant::now();
    dev.press_ctrl_c();
    assert!(interrupted_at.elapsed() < Duration::from_secs(55), "it waited out its minute");
}

/// With three nodes down the stop has something to say, and nowhere to say it.
#[test]
fn closing_the_terminal_keeps_the_data() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = pty::openpt(flags).unwrap();
    pty::unlockpt(&terminal).unwrap();
    let screen = pty::ioctl_tiocgptpeer(&terminal, flags).unwrap();
    let process = dev_command(home.path(), &ports).stdout(screen).spawn().unwrap();
    let mut dev = Dev { process, output: BufReader::new(Box::new(File::from(terminal))) };
    dev.await_line("keeps the data");
    run(home.path(), "set key remembered").unwrap();
    dev.kill_nodes(3);
    dev.output = BufReader::new(Box::new(std::io::empty()));
    kill_process(Pid::from_child(&dev.process), Signal::HUP).unwrap();
    assert!(dev.process.wait().unwrap().success());

    Dev::start(home.path(), &ports).await_line("Resumed");
}

#[test]
fn under_nohup_it_outlives_its_terminal() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let (mut nohup, plain) = (Command::new("nohup"), dev_command(home.path(), &ports));
    let mut dev = Dev::spawn(nohup.current_dir(&home).arg(PAWL).args(plain.get_args()));
    dev.await_line("keeps the data");
    kill_process(Pid::from_child(&dev.process), Signal::HUP).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    run(home.path(), "set key served").unwrap();
    dev.press_ctrl_c();
}

#[test]
fn an_output_on_a_full_disk_keeps_the_data() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut command = dev_command(home.path(), &ports);
    let process = command.stdout(full_disk()).stderr(full_disk()).process_group(0).spawn().unwrap();
    let mut dev = Dev { process, output: BufReader::new(Box::new(std::io::empty())) };
    eventually("a write", || {
        assert_eq!(dev.process.try_wait().unwrap(), None);
        run(home.path(), "set key remembered").is_ok()
    });
    dev.interrupt();
    assert!(dev.process.wait().unwrap().success());

    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Resumed");
    assert_eq!(run(home.path(), "get key").unwrap(), "remembered\n");
}

/// A full pipe holds `pawl dev` just after its resume, until it has had its Ctrl-C and lost three nodes.
#[test]
fn ctrl_c_during_the_start_keeps_the_data() {
    let (home, ports) = (tempfile::tempdir().unwrap(), Ports::find(15).unwrap());
    let mut dev = Dev::start(home.path(), &ports);
    dev.await_line("Pawl is ready");
    dev.press_ctrl_c();

    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&vec![b'\n'; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    let process = dev_command(home.path(), &ports).stdout(writer).process_group(0).spawn().unwrap();
    let mut dev = Dev { process, output: BufReader::new(Box::new(reader)) };
    eventually("every replica to serve", || {
        run(home.path(), "status --json")
            .is_ok_and(|it| !it.contains("recovering") && !it.contains("unreachable"))
    });
    dev.interrupt();
    dev.nodes().iter().take(3).for_each(|&node| kill_process(node, Signal::KILL).unwrap());
    eventually("their loss", || run(home.path(), "status").is_err());
    dev.await_line("Stopped");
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
    output: BufReader<Box<dyn Read>>,
}

impl Dev {
    fn start(home: &Path, ports: &Ports) -> Dev {
        Dev::spawn(&mut dev_command(home, ports))
    }

    fn spawn(command: &mut Command) -> Dev {
        let mut process = command.stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        Dev { output: BufReader::new(Box::new(process.stdout.take().unwrap())), process }
    }

    fn await_line(&mut self, phrase: &str) {
        let mut lines = (&mut self.output).lines();
        assert!(lines.any(|line| line.unwrap().contains(phrase)), "it never said {phrase:?}");
    }

    fn nodes(&self) -> Vec<Pid> {
        let children = format!("/proc/{0}/task/{0}/children", self.process.id());
        let pid = |child: &str| Pid::from_raw(child.parse().unwrap()).unwrap();
        std::fs::read_to_string(children).unwrap().split_whitespace().map(pid).collect()
    }

    fn kill_nodes(&mut self, count: usize) {
        for node in self.nodes().into_iter().take(count) {
            kill_process(node, Signal::KILL).unwrap();
            self.await_line("has ended");
        }
    }

    /// A terminal signals the whole foreground group.
    fn interrupt(&self) {
        kill_process_group(Pid::from_child(&self.process), Signal::INT).unwrap();
    }

    fn press_ctrl_c(mut self) {
        self.interrupt();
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

/// Gives what the command printed, or its error.
fn run(home: &Path, command: &str) -> Result<String, String> {
    let output = pawl(home).args(command.split_whitespace()).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn dev_command(home: &Path, ports: &Ports) -> Command {
    let mut command = pawl(home);
    command.args(["dev", "--base-port", &ports.base().to_string()]);
    command
}
