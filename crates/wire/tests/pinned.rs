//! The bytes of this peer format, which are kept in `pinned.txt`.
//!
//! If they change after a release, the format's number must rise and the old bytes must still be
//! spoken. To write the file anew, run `UPDATE_PINNED=1 cargo test -p pawl-wire --test pinned`.

use std::fmt::Write;
use std::{env, fs};

use borsh::BorshSerialize;
use pawl_core::{Action, Key, Message, Order, Page, Record, Report, Standing, Tag, Usage};
use pawl_trust::{Access, Amendment, Manifest, Signed};
use pawl_wire::{Alarm, FORMAT_VERSION, Frame, Hello, Lane, Orders, Status, decode, encode};
use serde_json::json;

const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pinned.txt");

#[test]
fn hellos_and_frames_have_the_pinned_bytes() {
    let mut found = format!("format {FORMAT_VERSION}\n");
    let mut note = |name: &str, bytes| writeln!(found, "{name} {}", hex::encode(bytes)).unwrap();
    hellos().iter().for_each(|hello| note("hello", encoded(hello)));
    for frame in frames() {
        let bytes = encoded(&frame);
        assert_eq!(encoded(&decode::<Frame>(&mut &bytes[..]).unwrap().unwrap()), bytes);
        note(name(&frame), bytes);
    }
    if env::var_os("UPDATE_PINNED").is_some() {
        fs::write(PINNED, &found).unwrap();
    }
    let pinned = fs::read_to_string(PINNED).unwrap();
    let advice = "the peer format has changed: see the top of crates/wire/tests/pinned.rs";
    found.lines().zip(pinned.lines()).for_each(|(is, was)| assert_eq!(is, was, "{advice}"));
    assert_eq!(found.len(), pinned.len(), "{advice}");
}

/// A new kind of frame does not compile here until it has a name. Give it a sample too.
fn name(frame: &Frame) -> &'static str {
    match frame {
        Frame::Message(_) => "message",
        Frame::Survey => "survey",
        Frame::Status(_) => "status",
        Frame::Orders(_) => "orders",
        Frame::Access(_) => "access",
        Frame::ListLost { .. } => "list-lost",
        Frame::LostKeys(_) => "lost-keys",
        Frame::Ping { .. } => "ping",
        Frame::Pong => "pong",
        Frame::Manifest(_) => "manifest",
        Frame::Amendment(_) => "amendment",
    }
}

// Neighbouring fields of one type have different values throughout, so that a swap shows.

fn hellos() -> [Hello; 4] {
    [Lane::Worker(3), Lane::Writes, Lane::Status, Lane::Recovery(4)].map(|lane| {
        let access = (lane == Lane::Status).then(access);
        Hello { manifest_serial: 1, incarnation: 2, lane, access }
    })
}

fn frames() -> Vec<Frame> {
    let page = Some(Page::Records(vec![(record(), true)]));
    let [mut before, after] = [7, 8].map(manifest);
    before.nodes[6].retired = false;
    let amendment = Amendment::between(&before, &signed(after.clone())).unwrap();
    vec![
        Frame::Message(Message::Page { round: 1, shard: 2, page }),
        Frame::Survey,
        Frame::Status(Box::new(status())),
        Frame::Orders(Box::new(signed(orders()))),
        Frame::Access(Box::new(access())),
        Frame::ListLost { shard: 1, after: Some(Key::new(b"k")) },
        Frame::LostKeys(Some(vec![Key::new(b"k")])),
        Frame::Ping { calls_roll: true },
        Frame::Pong,
        Frame::Manifest(Box::new(signed(after))),
        Frame::Amendment(Box::new(amendment)),
    ]
}

fn record() -> Record {
    Record::new(b"k", Tag { epoch: 1, version: 2, counter: 3, writer: 4 }, Some(b"v"))
}

fn status() -> Status {
    let report = |standing| Report {
        shard: 1,
        incarnation: 2,
        standing,
        membership: 3,
        obeyed: 4,
        digest: 5,
        usage: Usage { registers: 6, bytes: 7 },
        highest_epoch: 8,
        lost: 9,
        kept_values: 10,
    };
    let standings = [
        Standing::Loading,
        Standing::Recovering { percent: 50, lacks_witnesses: true },
        Standing::Serving { epoch: 11, writable: true },
        Standing::Fenced { ballot: 12, intact: Some(11), gathered: false },
    ];
    Status {
        incarnation: 13,
        reports: standings.map(report).into(),
        alarms: vec![
            Alarm::Cloned(1),
            Alarm::Flapping(2),
            Alarm::DiskFailing(3),
            Alarm::AtMemoryQuota(4),
        ],
        access_serial: 14,
        manifest_serial: 15,
        release: "1.2.3".into(),
        format: 16,
        quota_bytes: 17,
        is_stopping: true,
    }
}

fn orders() -> Orders {
    let actions = [
        Action::Fence { abandoned: vec![4] },
        Action::Gather { sources: vec![5], lift_below: Some(6), reset: Some(record()) },
        Action::Vouch { digest: 7 },
        Action::Confirm { membership: 8 },
        Action::Copy { membership: 9 },
    ];
    let order = |action| Order { shard: 1, incarnation: 2, ballot: 3, action };
    Orders { replicas: actions.map(order).into(), exit: Some(10) }
}

fn access() -> Signed<Access> {
    let user = json!({
        "name": "n", "role": "writer", "prefixes": ["p"],
        "password": "01".repeat(32), "previous_password": "02".repeat(32),
    });
    signed(serde_json::from_value(json!({"serial": 3, "users": [user]})).unwrap())
}

/// Its one shard is in the middle of a move, under a membership with the same number.
fn manifest(serial: u64) -> Manifest {
    let node = |node: usize| {
        let addresses = (node == 7).then(|| json!({"client": "h:1", "peer": "h:2", "http": "h:3"}));
        json!({
            "key": format!("{node:064x}"), "rack": node.to_string(), "addresses": addresses,
            "notary_only": node == 5, "retired": node == 6,
        })
    };
    let counted = json!({"counted": {"write": 2}});
    let other_side =
        json!({"replicas": [0, 1, 7], "notaries": [], "rule": counted, "racks": [0, 1, 7]});
    let shard = json!({
        "number": serial, "replicas": [0, 1, 2], "notaries": [3, 4, 5], "rule": "by-rack",
        "racks": [0, 1, 2, 3, 4, 5], "moving": {"stage": "joint", "other_side": other_side},
    });
    let manifest = json!({
        "cluster": "cc".repeat(16), "serial": serial, "insecure_clients": true,
        "lowest_peer_format": 9, "observer": "0b".repeat(32),
        "nodes": Vec::from_iter((0..8).map(node)), "shards": [shard],
    });
    serde_json::from_value(manifest).unwrap()
}

/// With a signature that nobody checks.
fn signed<T: BorshSerialize + borsh::BorshDeserialize>(body: T) -> Signed<T> {
    borsh::from_slice(&borsh::to_vec(&([0xcc_u8; 16], body, [0x55_u8; 64])).unwrap()).unwrap()
}

fn encoded(body: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(body, &mut bytes);
    bytes
}
