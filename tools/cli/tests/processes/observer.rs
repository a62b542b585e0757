//! A host that has got hold of the observer's folder.

use std::fs;
use std::io::Write;

use pawl_chaos::cluster::{Cluster, Plan};
use pawl_core::Digest;
use pawl_plan::{OBSERVER, OperatorFolder};
use pawl_trust::{Role, Roster};
use pawl_wire::{Channel, Frame, Hello, Lane, MAX_FRAME_BYTES, SHORT_FRAME_BYTES};

use crate::support::*;

/// A digest is an XOR, so among more changes to it than it has bits, some cancel.
#[test]
fn the_observer_cannot_find_writes_that_a_resume_would_not_miss() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    let (client, watcher) =
        (&mut connect(&cluster, 0), &mut link_to(&observer(&cluster), 0).unwrap());
    let (mut changes, mut digest) = (Vec::new(), 0);
    for key in 0..=Digest::BITS {
        heals(client, &format!("PAWL.SET k{key:03} 1 value"), "OK");
        // So that the record has a frame of the log to itself.
        eventually("a flush", || frames(&log(&cluster).1).len() > key as usize);
        let before = std::mem::replace(&mut digest, survey(watcher).reports[0].digest);
        changes.push(before ^ digest);
    }
    let victims = cancelling(&changes);
    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());

    let (path, mut bytes) = log(&cluster);
    let frames = frames(&bytes);
    victims.iter().for_each(|&key| bytes[frames[key].clone()].fill(0));
    fs::write(path, bytes).unwrap();
    start(&cluster, &ALL);
    succeeds(&cluster, "resume");
    let client = &mut connect(&cluster, 1);
    cluster.wait_until_whole().unwrap();
    let is_gone = |key: &&usize| ask(client, &format!("GET k{key:03}")) != "value";
    assert_eq!(victims.iter().filter(is_gone).count(), 0, "acknowledged writes have vanished");
}

#[test]
fn a_resume_that_began_before_the_observer_was_replaced_does_not_let_the_old_one_back() {
    let cluster = launch();
    let (old_observer, old_manifest) = (observer(&cluster), cluster.operators_manifest().unwrap());
    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    let mut resume = cluster.begin(&["resume"]).unwrap();
    eventually("the resume to wait for nodes", || resume.stderr().contains("Waiting"));

    resume.pause();
    start(&cluster, &ALL);
    succeeds(&cluster, "observer");
    cluster.kill(&ALL);
    for node in ALL {
        cluster.give_manifest(node, &old_manifest).unwrap();
        fs::write(cluster.state_dir(node).join("manifest.json"), &old_manifest).unwrap();
    }
    start(&cluster, &ALL);
    resume.unpause();
    resume.finish().unwrap().success().unwrap();

    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    assert!(link_to(&old_observer, 0).is_err(), "the old observer is let in");
}

#[test]
fn the_observer_cannot_fill_a_nodes_memory() {
    let cluster = launch();
    let (observer, before) = (observer(&cluster), cluster.usage(0).memory_bytes);
    let mut unfinished = vec![0; MAX_FRAME_BYTES];
    unfinished[..4].copy_from_slice(&(MAX_FRAME_BYTES as u32).to_le_bytes());
    let hold = |_| {
        let mut channel = link_to(&observer, 0).unwrap();
        send_bytes(&mut channel, &unfinished);
        channel
    };
    let _held = Vec::from_iter((0..64).map(hold));
    survey(&mut link_to(&observer, 0).unwrap());
    let grown_mib = cluster.usage(0).memory_bytes.saturating_sub(before) >> 20;
    assert!(grown_mib < 64, "it grew by {grown_mib} MiB");
}

#[test]
fn the_observer_may_not_open_with_a_long_hello() {
    let cluster = launch();
    let mut operator = OperatorFolder::open(&cluster.dir()).unwrap();
    operator.add_user("long", Role::Reader, vec!["p".repeat(SHORT_FRAME_BYTES)]).unwrap();
    let access = Some(operator.access.signed().clone());
    let hello = Hello {
        manifest_serial: 0,
        incarnation: 0,
        lane: Lane::Status,
        access,
        outlook: Default::default(),
    };
    if let Ok((mut channel, _)) = Channel::dial(&observer(&cluster), 0, &hello) {
        await_closing(&mut channel);
    }
    survey(&mut Channel::dial(&operator, 0, &hello).unwrap().0);
}

#[test]
fn the_observer_cannot_take_a_nodes_files_or_its_time() {
    let cluster = launch();
    let link = || {
        let mut channel = link_to(&observer(&cluster), 0).unwrap();
        survey(&mut channel);
        channel
    };
    let mut links = Vec::from_iter((0..64).map(|_| link()));
    await_closing(&mut links[0]);

    let (newest, mut surveys) = (&mut links[63], Vec::new());
    (0..100).for_each(|_| pawl_wire::encode(&Frame::Survey, &mut surveys));
    survey(newest);
    send_bytes(newest, &surveys);
    await_closing(newest);
}

fn observer(cluster: &Cluster) -> Roster {
    pawl_plan::open_observer(&cluster.dir().join(OBSERVER)).unwrap().unwrap()
}

/// Gives up if the node hangs up.
fn send_bytes(channel: &mut Channel, bytes: &[u8]) {
    channel.tls.writer().write_all(bytes).unwrap();
    while channel.tls.wants_write() && channel.tls.write_tls(&mut channel.socket).is_ok() {}
}

/// The places of some of these whose XOR is 0, by Gaussian elimination.
fn cancelling(changes: &[Digest]) -> Vec<usize> {
    let mut basis: Vec<(Digest, Vec<bool>)> = Vec::new();
    for (place, mut change) in changes.iter().copied().enumerate() {
        let mut parts = Vec::from_iter((0..changes.len()).map(|other| other == place));
        for (known, its_parts) in &basis {
            if change ^ known < change {
                change ^= known;
                parts.iter_mut().zip(its_parts).for_each(|(part, other)| *part ^= other);
            }
        }
        if change == 0 {
            return (0..changes.len()).filter(|&place| parts[place]).collect();
        }
        basis.push((change, parts));
    }
    unreachable!("there are more changes than bits")
}

/// Node 0's one segment.
fn log(cluster: &Cluster) -> (std::path::PathBuf, Vec<u8>) {
    let mut files = fs::read_dir(cluster.state_dir(0)).unwrap().map(|file| file.unwrap().path());
    let path = files.find(|path| path.extension().is_some_and(|it| it == "seg"));
    path.map(|path| (path.clone(), fs::read(path).unwrap())).unwrap_or_default()
}

/// Where the frames of a segment are, but for the first, which only stamps the epoch.
/// Their markers and lengths are not sealed.
fn frames(segment: &[u8]) -> Vec<std::ops::Range<usize>> {
    const HEADER_BYTES: usize = 88;
    let frame_at = |start: usize| {
        let length = u32::from_le_bytes(*segment.get(start + 4..)?.first_chunk()?) as usize;
        (length > 0).then_some(start..start + 8 + length)
    };
    std::iter::successors(frame_at(HEADER_BYTES), |frame| frame_at(frame.end)).skip(1).collect()
}
