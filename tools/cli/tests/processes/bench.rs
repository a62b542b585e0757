//! `pawl bench` in each of its ways, and on clusters that hold other data.

use std::fs::File;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;

use pawl_chaos::cluster::{Cluster, Plan, Ports};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::Value;

use crate::support::*;

const PRELOAD: &str = "bench --merchants 200 --preload --duration 0";

/// Reads, fetches, writes and deletes that often meet on one register.
const LOAD: &str = concat!(
    "bench --json --preload --merchants 20 --rate 1000 --threads 2 --warmup 0.5 --duration 2 ",
    "--workload ",
    env!("CARGO_MANIFEST_DIR"),
    "/../../testing/workloads/deletes.toml"
);

#[test]
fn stock_clients_yield_a_checked_history() {
    let report = checked_report(&launch_with_tls(), &format!("{LOAD} --connections 40"));
    assert!(report["costs"]["library"].is_null());
}

#[test]
fn stock_clients_take_their_load_to_a_node_that_is_added_meanwhile() {
    let cluster = Cluster::launch(&Plan { shards: 12, insecure_clients: false, ..plan(&[]) });
    let cluster = cluster.unwrap();
    let load = "bench --merchants=200 --rate=500 --connections=60 --threads=2 --duration=600";
    let bench = cluster.begin(&Vec::from_iter(load.split(' '))).unwrap();
    eventually("the load to begin", || bench.stderr().contains("measuring"));

    let added = cluster.add(&[]).unwrap();
    start(&cluster, &[added]);
    succeeds(&cluster, "rebalance --yes");
    let metric = |node, name| cluster.metric(node, name).unwrap();
    eventually("reads at the new node", || metric(added, "pawl_reads_total") > 100);
    eventually("an equal share of the connections at each node", || {
        // The load also asks the nodes for their costs and their slot maps.
        cluster.nodes().all(|node| (10..=12).contains(&metric(node, "pawl_clients")))
    });
}

#[test]
fn the_library_yields_a_checked_history() {
    let cluster = launch_with_tls();
    let open_loop = checked_report(&cluster, &format!("{LOAD} --instances 7"));
    assert_eq!(open_loop["connections"], 7 * 5);
    assert!(open_loop["costs"]["nodes"]["connections_of_each"][0].as_u64() >= Some(7));
    assert!(open_loop["costs"]["library"]["direct"].as_u64() > Some(0));
    let rate = |report: &Value| report["served_per_s"].as_f64().unwrap();
    assert!(rate(&open_loop) < 1_500.0);

    // A closed loop pays no heed to the rate.
    let slow = LOAD.replace("--rate 1000", "--rate 1");
    let closed =
        checked_report(&cluster, &format!("{slow} --instances 3 --closed-loop --pipeline 4"));
    assert!(rate(&closed) > 20.0);
}

#[test]
fn merchants_that_are_hashes_yield_a_checked_history() {
    const HASHES: &str = r#"
        delete_share = 0.2
        registers = [
            { name = "whole", weight = 1, bytes = [64, 16000], versioned = true, fields = ["a", "b"] },
            { name = "plain", weight = 1, bytes = [64, 64], versioned = false, fields = ["a", "b"] },
        ]"#;
    let cluster = launch_with_tls();
    let workload = cluster.dir().join("hashes.toml");
    std::fs::write(&workload, HASHES).unwrap();
    let load =
        format!("{}--workload {}", LOAD.split_once("--workload").unwrap().0, workload.display());
    for way in ["--connections 40", "--instances 3"] {
        checked_report(&cluster, &format!("{load} {way}"));
    }
}

#[test]
fn instances_that_restart_yield_a_checked_history_and_stock_clients_cannot() {
    let cluster = launch_with_tls();
    let workload = cluster.dir().join("restarts.toml");
    std::fs::write(&workload, "phases = [{ from_s = 1, restart_over_s = 0.5 }]").unwrap();
    let load =
        format!("{}--workload {}", LOAD.split_once("--workload").unwrap().0, workload.display());
    checked_report(&cluster, &format!("{load} --instances 4"));
    assert_says(&fails(&cluster, &format!("{load} --connections 4")), "needs --instances");
}

#[test]
fn proxies_yield_a_checked_history() {
    let (cluster, ports) = (launch_with_tls(), Ports::find(2).unwrap());
    let addresses = [0, 1].map(|offset| ports.address(offset).to_string());
    let start = |address: &String| {
        let proxy = cluster.begin(&["proxy", "--threads=2", "--listen", address]).unwrap();
        eventually("the proxy to listen", || TcpStream::connect(address).is_ok());
        proxy
    };
    let _proxies = addresses.each_ref().map(start);
    let flags = format!("--connections 40 --proxies {}", addresses.join(","));
    let report = checked_report(&cluster, &format!("{LOAD} {flags}"));
    let costs = &report["costs"];
    assert_eq!(costs["proxies"]["connections_of_each"], serde_json::json!([20, 20]));
    assert!(costs["proxies"]["cores"].as_f64() > Some(0.0), "{costs}");
    // Every read shows in the counts, whichever thread of whichever proxy served it.
    let ways = ["direct", "relayed", "shared"].map(|way| costs["library"][way].as_u64().unwrap());
    assert!(Some(ways.iter().sum()) > report["read"]["served"].as_u64().map(|all| all * 3 / 4));
}

#[test]
fn a_value_that_nobody_wrote_is_caught_in_a_fetch_through_the_library() {
    let cluster = launch();
    let workload = cluster.dir().join("fetches.toml");
    std::fs::write(&workload, "merchants = 1\nwrites_per_s = 0\nwhole_merchant_share = 1.0")
        .unwrap();
    let flags = "--instances 1 --rate 100 --warmup 0 --duration 0.5";
    let load = format!("bench {flags} --workload {}", workload.display());
    succeeds(&cluster, &load);
    assert_eq!(ask(&mut connect(&cluster, 0), "SET bench:{0}:fence forged"), "OK");
    assert_says(&fails(&cluster, &load), "CORRUPT");
}

#[test]
fn the_recordings_of_two_machines_add_up() {
    let cluster = launch_with_tls();
    let files = [0, 1].map(|machine| format!("{}/{machine}.rec", cluster.dir().display()));
    let parts = [0, 1].map(|machine| {
        let flags = format!("--instances 2 --machine {machine} --save {}", files[machine]);
        report(&succeeds(&cluster, &format!("{LOAD} {flags}")))
    });
    let whole = checked_report(&cluster, &format!("bench --json --merge {}", files.join(" ")));
    let direct = |report: &Value| report["costs"]["library"]["direct"].as_u64().unwrap();
    assert_eq!(direct(&whole), parts.iter().map(direct).sum::<u64>());
    assert_eq!(whole["costs"]["nodes"]["cores_of_each"].as_array().unwrap().len(), 8);
}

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
    let refusal = lacks_consent(&cluster, PRELOAD);
    assert_says(&refusal, "m:{0}:fence");
    assert_says(&refusal, "--yes");
    assert_says(&succeeds(&cluster, &format!("{PRELOAD} --dry-run")), "m:{0}:fence");
    assert_eq!(ask(client, "EXISTS bench:{0}:fence"), "0");

    succeeds(&cluster, &format!("{PRELOAD} --yes"));
    assert_eq!(ask(client, "GET m:{0}:fence"), "on");
    fails(&cluster, PRELOAD);

    // A node that is down does not hide what the cluster holds, and a deleted key is not data.
    assert_eq!(ask(client, "DEL m:{0}:fence"), "1");
    cluster.kill(&[0]);
    assert_says(&succeeds(&cluster, &format!("{PRELOAD} --dry-run")), "Nothing was changed");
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
        assert_eq!(output.status.code(), Some(if goes_ahead { 0 } else { 2 }));
    }
}

fn launch_with_tls() -> Cluster {
    Cluster::launch(&Plan { insecure_clients: false, ..plan_with_notaries(&[]) }).unwrap()
}

fn report(output: &str) -> Value {
    serde_json::from_str(output.lines().next().unwrap()).unwrap()
}

/// The command fails by itself if an answer is wrong. This makes sure that there was much to check.
fn checked_report(cluster: &Cluster, command: &str) -> Value {
    let report = report(&succeeds(cluster, command));
    let count = |class: &str, field: &str| report[class][field].as_u64().unwrap();
    for class in ["read", "versioned_write", "plain_write"] {
        assert!(count(class, "served") > 0 && count(class, "failed") == 0, "{report}");
    }
    let requests = count("read", "served") + count("write", "served");
    assert!(report["check"]["operations"].as_u64() > Some(requests), "{report}");
    assert!(report["worst_read_second"]["p99_us"].as_u64() > Some(0), "{report}");
    for spender in ["load", "nodes"] {
        assert!(report["costs"][spender]["cores"].as_f64() > Some(0.0), "{report}");
    }
    report
}
