//! The bytes of this peer format, which are kept in `pinned.txt`.
//!
//! If they change after a release, the format's number must rise and the old bytes must still be
//! spoken. To write the file anew, run `UPDATE_PINNED=1 cargo test -p pawl-wire --test pinned`.

use std::fmt::Write;
use std::{env, fs};

use borsh::BorshSerialize;
use pawl_core::{
    Action, Answer, Changes, Condition, Confirmation, Descent, Difference, Exposure, Finding,
    Found, HashRange, Inquiry, Key, Limits, Membership, Message, Newest, Order, Outcome, Outline,
    Page, Parent, Prepare, Probe, Promise, Promised, Proposal, Pull, Question, RangeAnswer,
    Reading, Record, RecordHeader, Refusal, Relay, Report, Request, Revision, Run, Settings,
    Source, Standing, StatusPoll, Tag, Usage,
};
use pawl_trust::{Amendment, Manifest, Signed, SignedAccess};
use pawl_wire::{
    Alarm, Dismissal, FORMAT_VERSION, Frame, Hello, Lane, Orders, Status, decode, encode,
};
use serde_json::json;

const PROPOSAL: Proposal = Proposal { counter: 7, writer: 8 };
const TAG: Tag = Tag { epoch: 1, version: 2, counter: 3, writer: 4 };
const PROBE: Probe = Probe {
    sent_at: 1,
    condition: Condition { pressure: 2, is_away: true, queue_ms: 4 },
    hot_shard: Some(3),
    calls_roll: true,
};
const POSITION: pawl_core::FeedPosition = pawl_core::FeedPosition { feed: 5, count: 6 };
const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pinned.txt");

#[test]
fn hellos_and_frames_have_the_pinned_bytes() {
    let mut found = format!("format {FORMAT_VERSION}\n");
    let mut note = |name: &str, bytes| writeln!(found, "{name} {}", hex::encode(bytes)).unwrap();
    hellos().iter().for_each(|hello| note("hello", encoded(hello)));
    for frame in frames().into_iter().chain(messages().map(Frame::Message)) {
        let bytes = encoded(&frame);
        assert_eq!(encoded(&decode::<Frame>(&mut &bytes[..]).unwrap().unwrap()), bytes);
        note(name(&frame), bytes);
    }
    for message in
        messages().filter(|it| pawl_core::FlatStream::batch_for(it).is_some()).map(Frame::Message)
    {
        let (mut encoder, mut twice) = (pawl_wire::Encoder::default(), Vec::new());
        (0..2).for_each(|_| encoder.encode(&message, &mut twice));
        note("batch", twice);
    }
    if env::var_os("UPDATE_PINNED").is_some() {
        fs::write(PINNED, &found).unwrap();
    }
    let pinned = fs::read_to_string(PINNED).unwrap();
    let advice = "the peer format has changed: see the top of enclave/wire/tests/pinned.rs";
    found.lines().zip(pinned.lines()).for_each(|(is, was)| assert_eq!(is, was, "{advice}"));
    assert_eq!(found.len(), pinned.len(), "{advice}");
}

/// A new kind of frame does not compile here until it has a name. Give it a sample too, as you should
/// a new kind of message.
fn name(frame: &Frame) -> &'static str {
    match frame {
        Frame::Message(_) => "message",
        Frame::Survey => "survey",
        Frame::Status(_) => "status",
        Frame::Orders(_) => "orders",
        Frame::Access(_) => "access",
        Frame::ListLost { .. } => "list-lost",
        Frame::LostKeys(_) => "lost-keys",
        Frame::Probe(_) => "probe",
        Frame::Echo(_) => "echo",
        Frame::Manifest(_) => "manifest",
        Frame::Amendment(_) => "amendment",
        Frame::Drain { .. } => "drain",
        Frame::Drained { .. } => "drained",
        Frame::Claim { .. } => "claim",
        Frame::Turn { .. } => "turn",
        Frame::Mark => "mark",
        Frame::Marked => "marked",
        Frame::Leaving => "leaving",

        Frame::Dismissal(_) => "dismissal",

        Frame::Inquiry { .. } => "inquiry",
        Frame::Finding(_) => "finding",
        Frame::Admission(_) => "admission",
        Frame::Vector(_) => "vector",
        Frame::StatusPoll(_) => "status-poll",
        Frame::Changes(_) => "changes",
        Frame::AskKeys => "ask-keys",
        Frame::Keys(_) => "keys",
        Frame::KeyProof(_) => "key-proof",
        Frame::Lineage(_) => "lineage",
    }
}

// Neighbouring fields of one type have different values throughout, so that a swap shows.

fn hellos() -> [Hello; 3] {
    [Lane::Worker(3), Lane::Status, Lane::Recovery(4)].map(|lane| {
        let access = (lane == Lane::Status).then(access);
        let [client, peer, http] =
            [6, 7, 8].map(|port| pawl_trust::Address { host: "h".into(), port });
        let moved = (4, (5, pawl_trust::NodeAddresses { client, peer, http }));
        let outlook = pawl_wire::Outlook {
            lineage: pawl_core::Lineage {
                serial: 1,
                history: 9,
                ancestors: vec![0, 4],
                last_epoch: 3,
            },

            relocations: pawl_trust::Relocations([moved].into()),
            is_disputed: true,
        };
        Hello { manifest_serial: 1, incarnation: 2, lane, access, outlook }
    })
}

fn process(node: u16) -> pawl_core::Process {
    let cell = pawl_core::Cell { nodes: vec![1, 2, node], ..pawl_core::Cell::of_equals([2]) };
    let cells = pawl_core::Cells::new(pawl_core::Defence::Majority, vec![cell]);
    let mut process = pawl_core::Process::new(node, u128::from(node) + 5, 9);
    process.adopt(Some(&cells));
    process
}

fn frames() -> Vec<Frame> {
    let [mut before, after] = [7, 8].map(manifest);
    before.nodes[6].retired = false;
    let amendment = Amendment::between(&before, &signed(after.clone())).unwrap();
    let proposal = Proposal { counter: 5, writer: 6 };
    let id = pawl_core::OfferId { proposal, slot: 7, place: 8 };
    let offer = pawl_core::Offer {
        id,
        period: 4.into(),
        count: 1,
        old: Some([9].into()),
        attempts: vec![proposal],
    };
    let write = pawl_core::Write {
        last_epoch: Some(4.into()),
        relayed: Some(pawl_core::Relayed { accepts: Some(Box::new(id)), attempts: vec![proposal] }),
        ..pawl_core::Write::new(&key(), 0, Some(&[6]))
    };
    let header = RecordHeader {
        key: key(),
        tag: TAG,
        first_tag: Tag::NONE,
        password: 5,
        is_revoked: true,
        content: pawl_core::Content::Tombstone,
        value_hash: [6; 16],
    };
    let rest =
        Inquiry::List { buckets: vec![6], after: Some(key()), only_revoked: true, kept: Some(7) };
    let request = process(1).poll(3).remove(0).1;
    let vote = process(2).receive(1, request.clone(), 4).unwrap();
    let vector = pawl_core::CrashVector::from_iter([(1, process(1).report(0).number)]);
    vec![
        Frame::Admission(Box::new(request)),
        Frame::Admission(Box::new(vote)),
        Frame::Vector(vector.clone()),
        Frame::StatusPoll(Box::new(StatusPoll {
            known: Revision { process: 1, number: 2 },
            announced: Revision { process: 3, number: 4 },
            sent_at: 5,
        })),
        Frame::Changes(Box::new(changes())),
        relay(Relay::Outcome(1, Box::new(Outcome::Offer(Box::new(offer))))),
        relay(Relay::Outcome(1, Box::new(Outcome::Resolved(Some(proposal))))),
        Frame::AskKeys,
        Frame::Lineage(Box::new(manifest(7).lineage())),
        Frame::Keys(Some(Box::new(pawl_trust::KeyReport {
            operator: pawl_trust::PublicKey([1; 32]),
            next_operator: Some(pawl_trust::PublicKey([2; 32])),
            peer_key: Some(pawl_trust::PublicKey([3; 32])),
            certificates: vec![vec![4, 5]],
            disk_keys: vec![[6; 32]],
            needs_former_disk_keys: false,
            refusal: Some("why".into()),
        }))),
        Frame::KeyProof(borsh::from_slice(&Vec::from_iter(0..96)).unwrap()),
        Frame::Survey,
        Frame::Status(Box::new(status())),
        Frame::Orders(Box::new(signed(orders()))),
        Frame::Access(Box::new(access())),
        Frame::ListLost { shard: 1, after: Some(key()) },
        Frame::LostKeys(Some(vec![key()])),
        Frame::Probe(PROBE),
        Frame::Echo(PROBE),
        Frame::Manifest(Box::new(signed(after))),
        Frame::Amendment(Box::new(amendment)),
        Frame::Drain { begins: Some(vector) },
        Frame::Drained { begun: 2, ended: 1 },
        Frame::Inquiry { shard: 1, inquiry: Box::new(Inquiry::Outline { kept: Some(2) }) },
        Frame::Inquiry {
            shard: 1,
            inquiry: Box::new(Inquiry::Values { kept: None, keys: vec![key()] }),
        },
        Frame::Inquiry { shard: 1, inquiry: Box::new(Inquiry::Kept) },
        Frame::Inquiry { shard: 1, inquiry: Box::new(Inquiry::Records(vec![key()])) },
        Frame::Finding(Some(Box::new((
            1,
            Finding::Outline(pawl_core::DiskOutline {
                fingerprints: vec![2],
                horizon: TAG,
                epoch: 3,
                gathered: 4,
            }),
        )))),
        Frame::Finding(Some(Box::new((1, Finding::Values(vec![record()]))))),
        Frame::Finding(Some(Box::new((
            1,
            Finding::Kept(vec![pawl_core::Kept { salvage: 2, is_unread: true }]),
        )))),
        Frame::Finding(Some(Box::new((1, Finding::Reading)))),
        Frame::Finding(Some(Box::new((1, Finding::Records(vec![header], Some(rest)))))),
        Frame::Mark,
        Frame::Marked,
        Frame::Leaving,
        relay(Relay::Decline(Box::new(id))),
        Frame::Dismissal(Box::new(signed(Dismissal { process: 1, ballots: vec![2, 3] }))),
        Frame::Claim {
            claim: pawl_core::Claim { subject: pawl_core::Subject::Users, folder: 1 },
            dates: pawl_core::Dates { poll: 3, signature: 4 },
            access_version: 2,
        },
        Frame::Turn {
            is_granted: true,
            latest: pawl_core::Dates { poll: 2, signature: 3 },
            unix_time: 1,
        },
        relay(Relay::Write(Box::new(pawl_core::Forward {
            number: 1,
            shard: 2,
            access_version: 3,
            write,
        }))),
        relay(Relay::Outcome(1, Box::new(Outcome::Stale { version: 2 }))),
    ]
}

fn relay(relay: Relay) -> Frame {
    Frame::Message(Message::Relay(relay))
}

fn messages() -> impl Iterator<Item = Message> {
    let (round, shard) = (21, 22);
    let process = borsh::from_slice(&borsh::to_vec(&[3u64, 4, 5]).unwrap()).unwrap();
    let voter = pawl_core::Credentials { process, is_admitted: true, cells: 7 };
    let vector = pawl_core::CrashVector::from_iter([(2, process)]);
    let request = move |request| Message::Request { round, shard, membership: 23, request };
    let refusals = [Refusal::Recovering, Refusal::Stranded, Refusal::Outdated, Refusal::Backlogged];
    let replies = answers().map(|answer| Ok((24, answer))).into_iter().chain(refusals.map(Err));
    let pulls = [
        (Source::Serving { epoch: 5, membership: 6 }, Pull::Fingerprint),
        (
            Source::Fenced { ballot: 5 },
            Pull::Ranges(vec![(HashRange::new(1 << 63, 6), Question::Parts { bits: 2 })], 2),
        ),
        (Source::Any, Pull::Promise(5)),
        (Source::Any, Pull::Ranges(vec![(HashRange::ALL, Question::Records { held: vec![7] })], 2)),
    ];
    let notices = [
        Message::Settle { shard, epoch: 5, key: key(), tag: TAG, limits: Limits::default() },
        Message::Retract { shard, key: key(), attempt: 5 },
        Message::Release { shard, key: key(), proposals: vec![Default::default()] },
        Message::Hint { shard, keys: vec![key()] },
        Message::Check(pawl_core::CheckRequest {
            id: round,
            digest: 6,
            vector: Some(vector.clone()),
        }),
        Message::Vote(pawl_core::Vote { id: round, voter, vector: Some(vector) }),
    ];
    (requests().map(request).into_iter())
        .chain(replies.map(move |reply| Message::Reply { round, reply }))
        .chain(notices)
        .chain(pulls.map(|(source, pull)| Message::Pull {
            round,
            shard,
            generation: 9,
            source,
            pull,
        }))
        .chain(pages().map(|page| Message::Page { round, shard, generation: 9, page: Some(page) }))
}

fn requests() -> [Request; 8] {
    let prepare = Prepare {
        proposal: PROPOSAL,
        is_a_change: true,
        reserves: false,
        limits: (5, Limits::default()),
        attempts: vec![PROPOSAL],
    };
    let confirmation = Confirmation { tag: TAG, attempt: 7, decider: Some(8) };
    [
        Request::Read { key: key(), have: TAG },
        Request::Query { key: key(), version: 5, size_bytes: 6, prepare: Some(prepare) },
        Request::Store {
            epoch: 5,
            record: record(),
            parent: Parent::Record(PROPOSAL),
            limits: Limits::default(),
        },
        Request::Confirm { epoch: 5, key: key(), incarnation: Some(6), confirmation },
        Request::List { bucket: 5, after: Some(key()) },
        Request::Follow {
            since: Some(POSITION),
            interest: pawl_core::Interest::of([&*key()].into_iter()),
            wants_hints: true,
        },
        Request::Compare { key: key(), have: TAG, digest: 5 },
        Request::RaiseLimits { epoch: 5, limits: Limits::default() },
    ]
}

fn answers() -> [Answer; 8] {
    let exposed = Exposure { firm: TAG, conditional: Some((Tag::MAX, 5)) };
    let reading = Reading {
        exposed,
        settled: Some(record()),
        unsettled: None,
        lacks: pawl_core::Lack::Value,
    };
    [
        Answer::Read(reading.clone()),
        Answer::Newest(Newest {
            tag: TAG,
            is_settled: true,
            no_room: true,
            found: Found::Record(record()),
            era: 5,
            promise: Promise::Given(Descent::From(PROPOSAL)),
            ..Newest::default()
        }),
        Answer::Stored { incarnation: 5, lacks_room: true },
        Answer::Confirmed,
        Answer::Excerpt(Box::new(pawl_core::Excerpt { end: POSITION, keys: Some(vec![key()]) })),
        Answer::Keys { page: [key()].into_iter().collect(), more: true },
        Answer::AtRest(reading, 6),
        Answer::Outbid(Promised { counter: 5, minimum: 6, reserved: PROPOSAL }),
    ]
}

fn pages() -> [Page; 2] {
    let difference = Difference {
        settled: Run::of(&[record()]),
        unsettled: vec![record()],
        lacked: vec![6],
        rest: 7,
    };
    let usage = Usage { registers: 6, bytes: 7 };
    [
        Page::Fingerprint {
            fingerprint: 5,
            usage,
            limits: Limits::default(),
            horizon: pawl_core::Tag::MAX,
        },
        Page::Ranges(
            vec![RangeAnswer::Parts(vec![5]), RangeAnswer::Records(difference)],
            pawl_core::Tag::MAX,
        ),
    ]
}

fn key() -> Key {
    Key::new(b"k")
}

fn record() -> Record {
    Record::new(b"k", TAG, Some(b"v"))
}

fn changes() -> Changes {
    let shards = status().reports.iter().map(|it| usize::from(it.shard) + 1).max().unwrap();
    let settings =
        Settings::new(vec![Membership::counted(&[0, 1, 2], 2).unwrap(); shards], [0; 32]);
    let outline = Some(Outline::of(0, &status().reports, &settings));
    Changes { since: 1, until: 2, status: status(), outline, polled_at: 3 }
}

fn status() -> Status {
    let report = |standing| Report {
        shard: 1,
        incarnation: 2,
        standing,
        membership: 3,
        obeyed: 4,
        lost_page_from: Some(7),
        digest: 5,
        usage: Usage { registers: 6, bytes: 7 },
        highest_epoch: 8,
        lost: 9,
        kept_values: 10,
        written_epoch: 18,
        disk_epoch: 21,
        horizon_epoch: 22,
        keeping: pawl_core::Keeping { salvage: 23, confirmed: 24 },
        has_kept: true,
        has_kept_unread: false,
        has_unread_files: false,
        outcomes: Some(26),
        is_disk_behind: true,
        disk_progress: pawl_core::DiskProgress { process: [31, 32], position: 33 },
        era: 19,
        fingerprint: 20,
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
            Alarm::DiskUnread(5),
        ],
        access_serial: 14,
        has_saved_both: true,
        logged_access_version: 0,
        revoked_passwords: 19,
        manifest_serial: 15,
        release: "1.2.3".into(),
        format: 16,
        quota_bytes: 17,
        is_stopping: true,
        has_foreign_files: true,
        appended: 35,
        flushed: 34,
        absent_peers: vec![3],
        unix_time: 1_700_000_000_000_000,
        traffic: pawl_core::Traffic {
            peers: vec![pawl_core::PeerLatency { peer: 4, mean: 5, longest: 6, is_slow: true }],
            reads_per_second: vec![(1, 7)],
        },
        process: process(1).report(0),
    }
}

fn orders() -> Orders {
    let actions = [
        Action::Fence {
            opened: 9,
            abandoned: pawl_core::Abandoned {
                salvages: vec![3],
                epochs: vec![4..6, 7..8],
                keep: pawl_core::Keep::IfUnread,
            },
        },
        Action::Gather {
            sources: vec![5],
            resets: vec![record()],
            erased: vec![(7, ["m:"].into_iter().collect())],
            base: Some(pawl_core::Base { epoch: 7, outdated: vec![8], outcomes: 9 }),
            may_open: true,
            any_will_do: false,
        },
        Action::Vouch { digest: 7, era: 12, keeping: Default::default() },
        Action::Resolve { from: 5, outcomes: vec![record()] },
        Action::Discard,
        Action::Confirm { membership: 8 },
        Action::Copy { membership: 9 },
    ];
    let order = |action| Order { shard: 1, incarnation: 2, ballot: 3, action };
    Orders { replicas: actions.map(order).into() }
}

fn access() -> SignedAccess {
    let user = json!({
        "name": "n", "role": "writer", "prefixes": ["p"],
        "password": "01".repeat(32), "previous_password": "02".repeat(32),
    });
    let list = signed(
        serde_json::from_value(json!({"histories": [0, 2], "serial": 3, "users": [user]})).unwrap(),
    );
    let revocations = vec![signed(serde_json::from_value(json!({"n": [4]})).unwrap())];
    SignedAccess { list, revocations }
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
        "number": serial, "step": 2, "replicas": [0, 1, 2], "notaries": [3, 4, 5], "rule": "by-rack",
        "racks": [0, 1, 2, 3, 4, 5], "moving": {"stage": "joint", "other_side": other_side},
    });
    let manifest = json!({
        "cluster": "cc".repeat(16), "serial": serial, "history": 1, "ancestors": [0], "insecure_clients": true,
        "epochs": [{"first": 2, "last": serial, "cause": {"redo": {"of": 3}}, "shards": "0-4,6", "absent": [5]}],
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
