//! A genuine plan, and a genuine example of each thing that is sent.

use std::sync::LazyLock;

use pawl_core::{
    Action, Answer, CallReply, Difference, Exposure, Key, Limits, Membership, Message, Order,
    Outcome, Page, Parent, QuorumRule, RangeAnswer, Reading, Record, Report, Request, Run,
    Side, Standing, Tag,
};
use pawl_plan::{OperatorFolder, PlanArgs};
use pawl_trust::{Amendment, Manifest, Member, PublicKey};
use pawl_wire::{Alarm, Frame, Hello, Lane, Orders, Status};


/// Eight nodes, with notaries and quorums by rack. `testing/fuzz/run` removes its folder.
pub static PLAN: LazyLock<OperatorFolder> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap().keep();
    let racks = "a a b b c c d d".split(' ').map(String::from).collect();
    pawl_plan::plan(&PlanArgs { racks, ..PlanArgs::loopback(&dir, 8, 2, 7000) }).unwrap();
    OperatorFolder::open(&dir).unwrap()
});

const TAG: Tag = Tag { epoch: 1, version: 1, counter: 0, writer: 1 };

pub fn at_rest() -> Membership {
    Membership::new(&[0, 1, 2, 3, 4], &[5, 6, 7], QuorumRule::ByRack, |node| node / 2).unwrap()
}

pub fn moving() -> Membership {
    let new = Side::new(&[2, 3, 8], &[], QuorumRule::Counted { write: 2 }, |_| 0).unwrap();
    at_rest().preparing_for(&new).unwrap()
}

/// The one after the plan's. It adds a node and begins a move.
pub fn next_manifest() -> Manifest {
    let mut manifest = Manifest::clone(&PLAN.manifest);
    let added = Member::planned(PublicKey([9; 32]), "e".into(), false);
    manifest.nodes.push(Member { addresses: Some(PLAN.addresses[0].clone()), ..added });
    manifest.set_membership(0, moving());
    manifest.serial += 1;
    manifest
}

pub fn amendment() -> Amendment {
    Amendment::between(&PLAN.manifest, &PLAN.sign(next_manifest())).unwrap()
}

pub fn orders() -> Orders {
    let actions = [
        Action::Fence { opened: 9, abandoned: pawl_core::Abandoned { salvages: vec![3], epochs: vec![1..6, 7..8], keep: pawl_core::Keep::Always } },
        Action::Gather { sources: vec![1], base: Some(pawl_core::Base { epoch: 1, outdated: vec![2], outcomes: 1 }), resets: vec![record()], erased: Default::default(), may_open: true, any_will_do: false },
        Action::Resolve { from: 0, outcomes: vec![record()] },
        Action::Confirm { membership: 1 },
        Action::Copy { membership: 1 },
        Action::Vouch { digest: 1,  era: 1, keeping: Default::default() },
    ];
    let order = |action| Order { shard: 0, incarnation: 1, ballot: 2, action };
    Orders { replicas: actions.map(order).into() }
}

pub fn hello() -> Hello {
    let access = Some(PLAN.access.signed().clone());
    Hello { manifest_serial: 0, incarnation: 1, lane: Lane::Status, access, outlook: Default::default() }
}

pub fn follow() -> pawl_core::Follow {
    let position = pawl_core::FeedPosition { feed: 1, count: 2 };
    let bookmarks = vec![pawl_core::Bookmark { node: 0, position, is_proven: true }];
    pawl_core::Follow { bookmarks, interest: pawl_core::Interest::of([&b"a"[..]].into_iter()) }
}

pub fn replies() -> [CallReply; 8] {
    [
        CallReply::Pong,
        CallReply::Ran(Outcome::Read(Some(record()))),
        CallReply::Ran(Outcome::Written { existed: true }),
        CallReply::Ran(Outcome::Listed([Key::new(b"a")].into_iter().collect())),
        CallReply::Ran(Outcome::Followed(Box::new(pawl_core::Followed { bookmarks: follow().bookmarks, keys: None }))),
        CallReply::Hint(0, vec![Key::new(b"a")]),
        CallReply::Moved(0, Box::new((&moving()).into())),
        CallReply::Addresses(vec![(String::new(), 0); 12]),
    ]
}

pub fn frames() -> Vec<Frame> {
    let (round, shard, key) = (1, 0, || Key::new(b"a"));
    let difference = Difference { settled: Run::of(&[record()]), unsettled: vec![record()], lacked: vec![1], rest: 1 };
    let page = |page| Message::Page { round, shard, generation: 1, page: Some(page) };
    let store = Request::Store { epoch: 1, record: record(), parent: Parent::None, limits: Limits::default() };
    let messages = [
        Message::Request { round, shard, membership: 0, request: store },
        Message::Request { round, shard, membership: 0, request: Request::Follow { since: None, interest: follow().interest, wants_hints: true } },
        Message::Hint { shard, keys: vec![key()] },
        Message::Reply { round, reply: Ok((1, Answer::Read(reading()))) },
        page(Page::Ranges(vec![RangeAnswer::Parts(vec![1, 2]), RangeAnswer::Records(difference)], pawl_core::Tag::MAX)),
    ];
    let report = Report {
        shard,
        incarnation: 1,
        standing: Standing::Fenced { ballot: 2, intact: Some(1), gathered: true },
        membership: 0,
        obeyed: 0,
        lost_page_from: None,
        digest: 1,
        usage: Default::default(),
        highest_epoch: 1,
        lost: 1,
        kept_values: 0,
        written_epoch: 0,
        disk_epoch: 0,
        horizon_epoch: 0,
        keeping: Default::default(),
        has_kept: false,
        has_kept_unread: false,
        has_unread_files: false,
        outcomes: None,
        is_disk_behind: false,
disk_progress: Default::default(),
        era: 0,
        fingerprint: 0,
    };
    let status = Status {
        incarnation: 1,
        reports: vec![report],
        alarms: vec![Alarm::Cloned(1)],
        access_serial: 1,
        has_saved_both: true,
        logged_access_version: 0,
revoked_passwords: 2,
        manifest_serial: 1,
        release: "0.2.0".into(),
        format: pawl_wire::FORMAT_VERSION,
        quota_bytes: u64::MAX,
        is_stopping: false,
        has_foreign_files: true,
appended: 0,
flushed: 0,
        absent_peers: vec![3],
        unix_time: 1_700_000_000_000_000,
        traffic: pawl_core::Traffic {
            peers: vec![pawl_core::PeerLatency { peer: 4, mean: 5, longest: 6, is_slow: true }],
            reads_per_second: vec![(1, 7)],
        },
process: pawl_core::Process::new(0, 1, 0).report(0),
    };
    let others = [
        Frame::Status(Box::new(status)),
        Frame::Orders(Box::new(PLAN.sign(orders()))),
        Frame::Access(Box::new(PLAN.access.signed().clone())),
        Frame::LostKeys(Some(vec![key()])),
        Frame::Vector([(0, pawl_core::Process::new(0, 1, 0).snapshot().own)].into_iter().collect()),
        Frame::Manifest(Box::new(PLAN.sign(next_manifest()))),
        Frame::Amendment(Box::new(amendment())),
    ];
    messages.into_iter().map(Frame::Message).chain(others).collect()
}

pub fn record() -> Record {
    Record::new(&[0], TAG, Some(b"value"))
}

fn reading() -> Reading {
    Reading { exposed: Exposure::firm(TAG), settled: Some(record()), ..Reading::default() }
}
