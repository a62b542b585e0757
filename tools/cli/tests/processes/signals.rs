//! Signals that a terminal, a log rotation or a crash brings.

use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};

use pawl_chaos::cluster::{Cluster, Ports};
use rustix::process::{Pid, Signal, kill_process};

use crate::proxy::Proxy;
use crate::support::*;

#[test]
fn a_hang_up_ends_no_node_and_no_proxy() {
    let cluster = launch();
    let mut proxy = Proxy::ready(&cluster, &[]);
    let client = &mut proxy.connect();
    ALL.iter().for_each(|&node| cluster.signal(node, Signal::HUP));
    proxy.process.signal(Signal::HUP);
    heals(client, "PAWL.SET key 7 seven", "OK");
    ALL.iter().for_each(|&node| heals(&mut connect(&cluster, node), "GET key", "seven"));
}

/// A limit on the size of cores would not do, since the kernel ignores it when they go to a pipe.
#[test]
fn a_crash_dumps_no_core_whatever_the_limit() {
    let (cluster, ports) = (Cluster::plan(&plan(&[])).unwrap(), Ports::find(1).unwrap());
    for (command, address) in [
        ("node --dir node-0".to_owned(), cluster.client_address(0)),
        (format!("proxy --dir . --listen {}", ports.address(0)), ports.address(0)),
    ] {
        let script = format!(r#"ulimit -c "$(ulimit -H -c)" && exec "$0" {command}"#);
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, PAWL]).current_dir(cluster.dir()).stderr(Stdio::null());
        let mut process = shell.spawn().unwrap();
        eventually("it to listen", || std::net::TcpStream::connect(address).is_ok());
        kill_process(Pid::from_child(&process), Signal::ABORT).unwrap();
        let end = process.wait().unwrap();
        assert!(
            end.signal() == Some(Signal::ABORT.as_raw()) && !end.core_dumped(),
            "{command}: {end}"
        );
    }
}
