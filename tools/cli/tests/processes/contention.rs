//! Sixteen writers of one key, at different nodes.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use pawl_chaos::cluster::{Cluster, Disk};
use pawl_check::NIL;
use pawl_check::changes::{Call, Command, Held, Reply, Test, is_linearizable};

use crate::support::*;

const WRITERS: usize = 16;

#[test]
fn without_faults_every_change_is_answered() {
    let cluster = launch_with_notaries();
    for (key, write) in [("swapped", swap as fn(_) -> _), ("rotated", rotate)] {
        let calls = contend(&cluster, key, write, |wait| wait(2_000));
        assert!(!calls.iter().any(|it| matches!(it.reply, Reply::Uncertain | Reply::Refused)));
        assert_linearizable(&calls);
    }
}

#[test]
fn no_change_is_lost_or_doubled_when_the_replicas_that_promised_it_restart() {
    let cluster = launch();
    let calls = contend(&cluster, "swapped", swap, |wait| {
        for nodes in [[0, 1, 2], [2, 3, 4]] {
            wait(500);
            cluster.kill(&nodes);
            nodes.iter().for_each(|&node| cluster.restart(node, &Disk::Empty).unwrap());
            cluster.wait_until_whole().unwrap();
        }
        wait(500);
    });
    assert!(calls.iter().filter(|it| matches!(it.reply, Reply::Counted { .. })).count() > 1_000);
    assert_linearizable(&calls);
}

fn assert_linearizable(calls: &[Call]) {
    let verdict = is_linearizable(calls);
    if verdict != Some(true) {
        let path = format!("{}/calls-{}", env!("CARGO_TARGET_TMPDIR"), std::process::id());
        let lines = String::from_iter(calls.iter().map(|call| format!("{call:?}\n")));
        std::fs::write(&path, lines).unwrap();
        panic!("the verdict is {verdict:?}, and the history is in {path}");
    }
}

/// The options of a `SET` of this value, and what it means.
fn swap(number: u64) -> (String, Command) {
    (
        "GET".into(),
        Command::PutIf { test: Test::Always, value: Held::String(number), returns_old: true },
    )
}

/// Four values contest each version.
fn rotate(number: u64) -> (String, Command) {
    let version = 1 + number / 4;
    (format!("VERSION {version}"), Command::Put { version, value: Held::String(number) })
}

/// Writes until `meanwhile` returns. That is given a way to wait for so many more writes to begin.
fn contend(
    cluster: &Cluster,
    key: &str,
    write: fn(u64) -> (String, Command),
    meanwhile: impl FnOnce(&dyn Fn(u64)) + Send,
) -> Vec<Call> {
    let (began, count, is_over) = (Instant::now(), AtomicU64::new(1), AtomicBool::new(false));
    let now = || began.elapsed().as_nanos() as u64;
    let writer = |node| {
        let (mut client, mut calls) = (connect(cluster, node), Vec::new());
        while !is_over.load(Relaxed) {
            let (number, invoked_ns) = (count.fetch_add(1, Relaxed), now());
            let (options, command) = write(number);
            let reply = match &*ask(&mut client, &format!("SET {key} {number} {options}")) {
                "OK" => Reply::Written,
                "STALE" => Reply::Stale,
                "TRYAGAIN" => Reply::Refused,
                "UNCERTAIN" | "disconnected" => Reply::Uncertain,
                "nil" => Reply::Counted { count: 1, old: NIL },
                old => Reply::Counted { count: 1, old: old.parse().expect(old) },
            };
            calls.push(Call { command, reply, invoked_ns, completed_ns: now() });
            if reply == Reply::Uncertain {
                client = connect(cluster, node);
            }
        }
        calls
    };
    let wait = |more| {
        let goal = count.load(Relaxed) + more;
        eventually("more writes", || count.load(Relaxed) >= goal);
    };
    std::thread::scope(|scope| {
        let nodes = cluster.nodes().cycle().take(WRITERS);
        let writers = Vec::from_iter(nodes.map(|node| scope.spawn(move || writer(node))));
        let ending = scope.spawn(|| meanwhile(&wait)).join();
        is_over.store(true, Relaxed);
        ending.unwrap();
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    })
}
