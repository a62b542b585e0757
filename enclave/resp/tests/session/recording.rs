//! The library's protocol only ever gains messages. `recording.txt` has each one's bytes, in both directions, and
//! clients that were built from them are in use. Add lines to it, and never change or remove one.

use pawl_core::{
    Advice, Ask, Authorship, Bookmark, Call, CallId, CallReply, Command, Condition, Failure,
    FeedPosition, Fields, Follow, Followed, Interest, Key, Listing, Offer, OfferId, Operation,
    Outcome, Period, Presence, Proposal, Record, Relayed, Room, Route, Routes, Seat, Size, Tag,
    Test, Value, Write,
};
use pawl_resp::{Frame, Welcome, decode_frame, encode_frame};

const PERIOD: Period = Period { epoch: 0x11, era: 0x12 };
const ATTEMPT: Proposal = Proposal { counter: 0x21, writer: 0x22 };
const OFFER: OfferId = OfferId { proposal: ATTEMPT, slot: 0x23, place: 0x24 };
const BOOKMARK: Bookmark =
    Bookmark { node: 0x31, position: FeedPosition { feed: 0x32, count: 0x33 }, is_proven: true };
const TAG: Tag = Tag { epoch: 0x41, version: 7, counter: 0x42, writer: 0x43 };
const AUTHORSHIP: Authorship = Authorship { password: 0, time: 0x44 };

fn key() -> Key {
    Key::new(b"key")
}

fn fields() -> Fields {
    Fields::new([(&b"name"[..], &b"value"[..])]).unwrap()
}

fn route() -> Route {
    let seat = |node| Seat { node, rack: 0x51, cell: 0x52 };
    Route { edition: 0x53, replicas: vec![seat(1), seat(2)], others: vec![seat(3)] }
}

fn advice() -> Advice {
    let advice = Advice::from_iter([
        (1, Condition::AWAY),
        (3, Condition { pressure: 150, is_away: false, queue_ms: 9 }),
    ]);
    advice.with_hot_shards(vec![5]).for_a_crowd_of(512).with_room(Room::Ample)
}

fn welcome() -> Welcome {
    let (routes, addresses) = (Routes::from_iter([&route(); 4]), vec![("host".into(), 7000)]);
    Welcome {
        node: 2,
        round_trip_ms: 60,
        advice: advice(),
        digest: "abc".into(),
        routes,
        addresses,
        cluster: None,
    }
}

fn calls() -> Vec<(&'static str, Call)> {
    let first = |version, command| Write {
        relayed: Some(Relayed::default()),
        ..Write::of(b"key", version, command)
    };
    let write = |command| Ask::Run(first(0, command).into());
    let put_if =
        |test| write(Command::PutIf { test, value: Some(b"new"[..].into()), returns_old: true });
    let string = || Command::Put(Some(Value::String(b"value"[..].into())));
    let relayed = Some(Relayed { accepts: Some(OFFER.into()), attempts: vec![ATTEMPT] });
    let follow =
        Follow { bookmarks: vec![BOOKMARK], interest: Interest::of([&b"key"[..]].into_iter()) };
    let asks = [
        ("ping", Ask::Ping),
        ("epochs", Ask::Epochs),
        ("read", Ask::Run(Operation::Read { key: key() })),
        ("inspect", Ask::Run(Operation::Inspect { key: key() })),
        ("list", Ask::Run(Operation::List { bucket: 9 })),
        ("follow", Ask::Run(Operation::Follow(follow.into()))),
        ("follow-all", Ask::Run(Operation::Follow(Box::default()))),
        ("seek-epoch", Ask::Run(first(7, string()).into())),
        ("rotate", Ask::Run(Write { last_epoch: Some(PERIOD), ..first(7, string()) }.into())),
        (
            "accept",
            Ask::Run(Write { last_epoch: Some(PERIOD), relayed, ..first(0, string()) }.into()),
        ),
        ("delete", write(Command::Put(None))),
        ("put-hash", write(Command::Put(Some(Value::Hash(fields()))))),
        ("put-always", put_if(Test::Always)),
        ("put-if-absent", put_if(Test::Absent)),
        ("put-if-present", put_if(Test::Present)),
        ("put-if-equal", put_if(Test::Equals(b"old"[..].into()))),
        ("set-fields", write(Command::SetFields { fields: fields(), overwrites: true })),
        ("delete-fields", write(Command::DeleteFields(vec![b"name"[..].into()]))),
    ];
    asks.map(|(name, ask)| (name, Call { id: 0x61, shard: 3, edition: 0x53, ask })).into()
}

fn replies() -> Vec<(&'static str, (CallId, CallReply))> {
    let string = |value| Some(Record::written(b"key", TAG, value, AUTHORSHIP));
    let old = || Some(b"old"[..].into());
    let keys = [Presence::Live, Presence::Deleted, Presence::Unsure].map(|it| (key(), it)).into();
    let outcomes = [
        ("uncertain", Outcome::Failed(Failure::Uncertain)),
        ("no-quorum", Outcome::Failed(Failure::NoQuorum)),
        ("overloaded", Outcome::Failed(Failure::Overloaded)),
        ("halted", Outcome::Failed(Failure::Halted)),
        ("lost", Outcome::Failed(Failure::Lost)),
        ("out-of-memory", Outcome::Failed(Failure::OutOfMemory)),
        ("withdrawn", Outcome::Failed(Failure::Withdrawn)),
        ("forbidden", Outcome::Failed(Failure::Forbidden)),
        ("wrong-type", Outcome::Failed(Failure::WrongType)),
        ("hash-too-large", Outcome::Failed(Failure::HashTooLarge)),
        ("absent", Outcome::Read(None)),
        ("deleted", Outcome::Read(string(None))),
        ("string", Outcome::Read(string(Some(b"value")))),
        ("hash", Outcome::Read(Some(Record::hash(b"key", TAG, fields().as_bytes(), AUTHORSHIP)))),
        ("inspected", Outcome::Inspected { record: string(Some(b"")), user: Some("app".into()) }),
        ("listed", Outcome::Listed(Listing { keys, size: Size { registers: 3, live: 2 } })),
        (
            "followed",
            Outcome::Followed(
                Followed { bookmarks: vec![BOOKMARK], keys: Some(vec![key()]) }.into(),
            ),
        ),
        ("written", Outcome::Written { existed: true }),
        ("changed", Outcome::Changed { count: 2, old: old() }),
        ("stale", Outcome::Stale { version: 8 }),
        ("epoch", Outcome::Epoch(PERIOD)),
        (
            "offer",
            Outcome::Offer(
                Offer { id: OFFER, period: PERIOD, count: 1, old: old(), attempts: vec![ATTEMPT] }
                    .into(),
            ),
        ),
        ("resolved", Outcome::Resolved(Some(ATTEMPT))),
    ];
    let others = [
        ("pong", CallReply::Pong),
        ("unsupported", CallReply::Unsupported),
        ("epochs", CallReply::Epochs(vec![(3, (PERIOD, 0x13))])),
        ("moved", CallReply::Moved(3, route().into())),
        ("addresses", CallReply::Addresses(welcome().addresses)),
        ("advice", CallReply::Advice(advice())),
        ("advice-empty", CallReply::Advice(Advice::default())),
        ("advice-tight", CallReply::Advice(Advice::default().with_room(Room::Tight))),
        ("advice-full", CallReply::Advice(Advice::default().with_room(Room::Full))),
        ("revoked", CallReply::Revoked),
        ("hint", CallReply::Hint(3, vec![key()])),
    ];
    let all = outcomes.map(|(name, it)| (name, CallReply::Ran(it))).into_iter().chain(others);
    all.map(|(name, reply)| (name, (0x61, reply))).collect()
}

/// The names and bytes of one direction's lines.
fn recorded(direction: &str) -> Vec<(&'static str, Vec<u8>)> {
    let line = |line: &'static str| {
        let (name, hex) = line.strip_prefix(direction)?.trim().split_once(' ')?;
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        Some((name, (0..hex.len()).step_by(2).map(byte).collect()))
    };
    include_str!("recording.txt").lines().filter_map(line).collect()
}

fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

fn decoded<T: Frame>(frame: &[u8]) -> Option<T> {
    let (message, length) = decode_frame(frame, usize::MAX).ok()?.expect("it is whole");
    assert_eq!(length, frame.len());
    Some(message)
}

/// What is sent today must begin as the recording does, and the recording must mean what it meant. So must the
/// same with a later release's fields behind it.
fn replay<T: Frame + PartialEq + std::fmt::Debug>(direction: &str, messages: Vec<(&str, T)>) {
    let recorded = recorded(direction);
    assert_eq!(recorded.len(), messages.len());
    for ((name, frame), (its_name, message)) in recorded.into_iter().zip(messages) {
        let mut sent = Vec::new();
        encode_frame(&mut sent, &message);
        assert!(
            name == its_name && sent[4..].starts_with(&frame[4..]),
            "{name} is now {sent:02x?}"
        );
        assert_eq!(decoded(&frame).as_ref(), Some(&message), "{name}");
        assert_eq!(decoded(&framed(&[&sent[4..], b"later"].concat())), Some(message), "{name}");
        assert!(
            (4..frame.len()).all(|end| decoded::<T>(&framed(&frame[4..end])).is_none()),
            "{name}"
        );
    }
}

#[test]
fn every_call_is_as_it_was_recorded() {
    replay("call", calls());
}

#[test]
fn every_reply_is_as_it_was_recorded() {
    replay("reply", replies());
}

#[test]
fn the_welcome_is_as_it_was_recorded() {
    let [(_, bytes)] = &recorded("welcome")[..] else { panic!("there is one") };
    assert!(welcome().encode().starts_with(bytes));
    for later in [&b""[..], b"later"] {
        assert_eq!(Welcome::decode(&[bytes, later].concat()).unwrap(), welcome());
    }
    let named = Welcome { cluster: Some(pawl_trust::ClusterId([7; 16])), ..welcome() };
    assert!(named.encode().starts_with(&[bytes, &[7; 16][..]].concat()));
    assert_eq!(Welcome::decode(&[&named.encode(), &b"later"[..]].concat()).unwrap(), named);
    assert_eq!(pawl_resp::DIRECT_FORMAT, "7");
}

#[test]
fn what_a_later_release_adds_is_skipped_or_claims_nothing() {
    let reply =
        |body: &[u8]| decoded::<(CallId, CallReply)>(&framed(&[&[0; 8], body].concat())).unwrap().1;
    assert_eq!(reply(&[200, 1, 2, 3]), CallReply::Unknown);
    assert_eq!(reply(&[3, 200]), CallReply::Ran(Outcome::Failed(Failure::Uncertain)));
    assert_eq!(reply(&[4, 200, 1, 2, 3]), CallReply::Ran(Outcome::Failed(Failure::WrongType)));
}
