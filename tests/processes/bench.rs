//! `pawl bench` on clusters that hold other data, and on clusters that do not.

use std::fs::File;
use std::io::Write;
use std::process::Command;

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::support::*;

const PRELOAD: &str = "bench --merchants 200 --preload --duration 0";

#[test]
fn a_real_register_can_still_be_rotated_after_a_load() {
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    succeeds(&cluster, PRELOAD);
    assert_eq!(ask(client, "PAWL.SET m:{0}:key-version 7 key-seven"), "OK");
    assert_eq!(ask(client, "EXISTS bench:{0}:key-version"), "1");
}

#[test]
fn only_other_data_calls_for_a_yes() {
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    assert_eq!(ask(client, "SET m:{0}:fence on"), "OK");
    let refusal = fails(&cluster, PRELOAD);
    assert_says(&refusal, "m:{0}:fence");
    assert_says(&refusal, "--yes");
    assert_eq!(ask(client, "EXISTS bench:{0}:fence"), "0");

    succeeds(&cluster, &format!("{PRELOAD} --yes"));
    assert_eq!(ask(client, "GET m:{0}:fence"), "on");
    fails(&cluster, PRELOAD);

    // A node that is down does not hide what the cluster holds, and a deleted key is not data.
    assert_eq!(ask(client, "DEL m:{0}:fence"), "1");
    cluster.kill(&[0]);
    succeeds(&cluster, PRELOAD);
}

#[test]
fn a_terminal_is_asked() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET greeting hello"), "OK");
    for (answer, goes_ahead) in [("\n", false), ("yes\n", true)] {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut keyboard = File::from(openpt(flags).unwrap());
        unlockpt(&keyboard).unwrap();
        let terminal = ioctl_tiocgptpeer(&keyboard, flags).unwrap();
        keyboard.write_all(answer.as_bytes()).unwrap();
        let mut bench = Command::new(PAWL);
        bench.args(PRELOAD.split(' ')).args(["--nodes", &cluster.client_address(0).to_string()]);
        let output = bench.stdin(terminal).output().unwrap();
        assert_says(&String::from_utf8_lossy(&output.stderr), "Type yes");
        assert_eq!(output.status.success(), goes_ahead);
    }
}
