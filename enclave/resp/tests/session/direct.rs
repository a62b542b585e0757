//! A connection that has left RESP with `PAWL.DIRECT`.

use pawl_core::{
    Advice, Ask, BUCKETS, Call, CallId, CallReply, Condition, Failure, Key, MAX_VALUE_BYTES,
    MAX_VERSION, Membership, Operation, Outcome, Period,
};
use pawl_plan::OperatorFolder;
use pawl_resp::client::{Reply, parse_reply};
use pawl_resp::{Welcome, decode_frame, encode_frame, shard_of, slot};
use pawl_trust::Role;
use tempfile::TempDir;

use crate::logins::secured;
use crate::node::{Client, encode};

const ID: CallId = 77;
const WRITTEN: CallReply = CallReply::Ran(Outcome::Written { existed: false });
const FORBIDDEN: CallReply = CallReply::Ran(Outcome::Failed(Failure::Forbidden));
const OVERLOADED: CallReply = CallReply::Ran(Outcome::Failed(Failure::Overloaded));

fn entered(mut client: Client) -> Client {
    client.expect(&[("PAWL.DIRECT 7", "$")]);
    client
}

/// Its user has this role under `m:`.
fn entered_as(role: Role) -> (Client, OperatorFolder, TempDir) {
    let (mut client, password, operator, dir) = secured(role);
    client.expect(&[(&format!("AUTH app {password}"), "+OK")]);
    (entered(client), operator, dir)
}

fn revoke(client: &mut Client, operator: &mut OperatorFolder) {
    operator.remove_user("app").unwrap();
    client.node.access = Some((*operator.access).clone());
}

fn call(key: &str, ask: impl FnOnce(Key) -> Ask) -> Call {
    let key = Key::new(key.as_bytes());
    Call { id: ID, shard: shard_of(slot(&key), 4), edition: 0, ask: ask(key) }
}

fn ping() -> Call {
    call("k", |_| Ask::Ping)
}

fn read(key: &str) -> Call {
    call(key, |key| Ask::Run(Operation::Read { key }))
}

fn write(key: &str, version: u64, bytes: usize) -> Call {
    call(key, |key| {
        let write = pawl_core::Write::new(&key, version, Some(&vec![0; bytes]));
        Ask::Run(pawl_core::Write { last_epoch: Some(pawl_core::Period::FIRST), ..write }.into())
    })
}

fn list(shard: u16, bucket: u16) -> Call {
    Call { id: ID, shard, edition: 0, ask: Ask::Run(Operation::List { bucket }) }
}

fn frames<'a>(calls: impl IntoIterator<Item = &'a Call>) -> Vec<u8> {
    let mut bytes = Vec::new();
    calls.into_iter().for_each(|call| encode_frame(&mut bytes, call));
    bytes
}

fn replies(client: &mut Client) -> Vec<CallReply> {
    let mut replies = Vec::new();
    while let Some(((id, reply), length)) =
        decode_frame::<(CallId, _)>(&client.out, usize::MAX).unwrap()
    {
        assert_eq!(id, if matches!(reply, CallReply::Advice(_)) { 0 } else { ID });
        client.out.drain(..length);
        replies.push(reply);
    }
    assert!(client.out.is_empty());
    replies
}

#[test]
fn the_welcome_waits_for_a_read_by_a_quorum_and_so_do_the_calls_behind_it() {
    let mut client = Client::new();
    client.send([encode("PAWL.DIRECT 7"), frames(&[ping()])].concat());
    assert!(matches!(client.node.running[..], [(_, _, Operation::Read { .. })]));
    assert_eq!(client.out, b"");

    client.apply(0);
    let Ok(Some((Reply::Bulk(welcome), length))) = parse_reply(&client.out) else { panic!() };
    let welcome = Welcome::decode(welcome).unwrap();
    assert_eq!((welcome.node, &welcome.routes), (6, &client.node.memberships.clone().into()));
    client.out.drain(..length);
    assert_eq!(replies(&mut client), [CallReply::Pong]);
}

#[test]
fn there_is_no_welcome_without_a_quorum_or_for_another_format() {
    let mut client = Client::new();
    client.send(encode("PAWL.DIRECT 7"));
    client.end(0, Outcome::Failed(Failure::NoQuorum));
    assert!(client.settle().starts_with("-TRYAGAIN"));
    client.expect(&[("PAWL.DIRECT 0", "-ERR"), ("PAWL.DIRECT", "-ERR"), ("PING", "+PONG")]);
}

#[test]
fn there_is_no_welcome_for_a_stranger_or_if_the_quorum_brings_a_revocation() {
    let (mut client, password, mut operator, _dir) = secured(Role::Reader);
    client.expect(&[("PAWL.DIRECT 7", "-NOAUTH"), (&format!("AUTH app {password}"), "+OK")]);
    client.send(encode("PAWL.DIRECT 7"));
    revoke(&mut client, &mut operator);
    assert!(client.settle().starts_with("-NOAUTH"));
}

/// Enters as a client that has a map already.
fn rejoin(client: &mut Client, digest: &str) -> Welcome {
    client.send(encode(&format!("PAWL.DIRECT 7 {digest}")));
    let Ok(Some((Reply::Bulk(welcome), _))) = parse_reply(&client.out) else { panic!() };
    let welcome = Welcome::decode(welcome).unwrap();
    client.out.clear();
    welcome
}

#[test]
fn a_client_that_has_a_map_is_welcomed_at_once_and_is_sent_only_another_map() {
    let whole = rejoin(&mut Client::new(), "another");
    assert_eq!(whole.routes.len(), 4);
    let brief = rejoin(&mut Client::new(), &whole.digest);
    assert_eq!(brief, Welcome { node: 6, digest: whole.digest, ..Welcome::default() });
}

#[test]
fn a_client_that_has_asked_for_the_epochs_is_told_of_each_new_era_once() {
    let mut client = entered(Client::new());
    let open = |client: &mut Client, shard, epoch, era| {
        client.node.epochs.on_report(0, shard, Period { epoch, era });
        client.session.give_new_eras(&client.node, &mut client.out);
        let sent = std::mem::take(&mut client.out);
        decode_frame::<(CallId, CallReply)>(&sent, usize::MAX).unwrap().map(|((_, it), _)| it)
    };
    let news = |shard, epoch, era| CallReply::Epochs(vec![(shard, (Period { epoch, era }, 0))]);
    assert_eq!(open(&mut client, 1, 2, 70), None);
    client.node.clock = pawl_core::MINUTE;
    client.send(frames(&[call("k", |_| Ask::Epochs)]));
    assert_eq!(replies(&mut client), [news(1, 2, 70)]);
    assert_eq!(open(&mut client, 1, 3, 70), None, "that is a resume");
    assert_eq!(open(&mut client, 2, 4, 80), Some(news(2, 4, 80)));
    assert_eq!(open(&mut client, 2, 4, 80), None);
}

#[test]
fn its_reads_show_nothing_if_their_quorum_brings_a_revocation() {
    let (mut client, password, mut operator, _dir) = secured(Role::Reader);
    client.expect(&[(&format!("AUTH app {password}"), "+OK")]);
    rejoin(&mut client, "any");
    client.send(frames(&[read("m:1")]));
    revoke(&mut client, &mut operator);
    client.apply(0);
    assert_eq!(replies(&mut client), [CallReply::Ran(Outcome::Failed(Failure::Withdrawn))]);
}

#[test]
fn nor_if_it_takes_their_prefix_away() {
    let (mut client, ..) = entered_as(Role::Reader);
    client.send(frames(&[read("m:1")]));
    let access = client.node.access.as_mut().unwrap();
    access.version += 1;
    access.users.iter_mut().for_each(|user| user.prefixes = ["other:".into()].into());
    client.apply(0);
    assert_eq!(replies(&mut client), [CallReply::Ran(Outcome::Failed(Failure::Withdrawn))]);
}

#[test]
fn a_ping_overtakes_a_write_and_frames_may_come_in_pieces() {
    let mut client = entered(Client::new());
    for byte in frames(&[write(&"k".repeat(512), MAX_VERSION, MAX_VALUE_BYTES), ping()]) {
        client.send([byte]);
    }
    client.apply(0);
    assert_eq!(replies(&mut client), [CallReply::Pong, WRITTEN]);
    assert!(client.session.is_idle());
}

#[test]
fn new_addresses_come_once_ahead_of_a_move() {
    let mut client = entered(Client::new());
    let (call, new) = (ping(), Membership::counted(&[1, 2, 3, 4, 7], 4).unwrap());
    let membership = &mut client.node.memberships[usize::from(call.shard)];
    *membership = membership.preparing_for(new.side()).unwrap();
    let answer = [CallReply::Moved(call.shard, Box::new((&*membership).into())), CallReply::Pong];
    client.node.node_count = 8;

    client.send(frames([&call, &call]));
    let addresses = (7000..7008).map(|port| ("10.0.0.1".into(), port)).collect();
    assert_eq!(
        replies(&mut client),
        [&[CallReply::Addresses(addresses)][..], &answer, &answer].concat()
    );
}

#[test]
fn advice_comes_ahead_of_a_reply_when_it_has_changed() {
    let mut client = Client::new();
    client.expect(&[("PAWL.DIRECT 7", "$")]);
    for advice in [Advice::from_iter([(3, Condition::AWAY)]), Advice::default()] {
        client.node.advice = advice.clone().into();
        client.send(frames(&[ping(), ping()]));
        let told = [CallReply::Advice(advice), CallReply::Pong, CallReply::Pong];
        assert_eq!(replies(&mut client), told);
    }
}

#[test]
fn an_older_library_is_told_which_format_is_spoken() {
    for greeting in
        ["PAWL.DIRECT 2", "PAWL.DIRECT 3", "PAWL.DIRECT 3 0", "PAWL.DIRECT 5", "PAWL.DIRECT 6"]
    {
        Client::new().expect(&[(greeting, "-ERR this node speaks only format 7")]);
    }
}

#[test]
fn a_reader_may_not_write() {
    let (mut client, ..) = entered_as(Role::Reader);
    client.send(frames(&[write("m:1", 0, 1), write("m:1", 1, 1), read("m:1")]));
    assert_eq!((replies(&mut client), client.node.running.len()), (vec![FORBIDDEN; 2], 1));
}

#[test]
fn nothing_outside_the_users_prefixes_is_shown_or_written() {
    let (mut client, ..) = entered_as(Role::Writer);
    client.send(frames(&[read("other"), write("other", 1, 1), list(0, 0)]));
    assert_eq!(replies(&mut client), [FORBIDDEN, FORBIDDEN]);

    client.end(0, Outcome::Listed([Key::new(b"m:1"), Key::new(b"other")].into_iter().collect()));
    let [CallReply::Ran(Outcome::Listed(listing))] = &replies(&mut client)[..] else { panic!() };
    assert_eq!(listing.clone().into_keys(), [Key::new(b"m:1")]);
}

fn follow(shard: u16) -> Call {
    Call { id: ID, shard, edition: 0, ask: Ask::Run(Operation::Follow(Box::default())) }
}

fn followed(keys: &[&[u8]]) -> Outcome {
    let keys = Some(keys.iter().map(|key| Key::new(key)).collect());
    Outcome::Followed(Box::new(pawl_core::Followed { bookmarks: Vec::new(), keys }))
}

#[test]
fn a_watcher_hears_of_no_key_outside_its_prefixes() {
    let (mut client, ..) = entered_as(Role::Reader);
    client.send(frames(&[follow(0)]));
    client.end(0, followed(&[b"m:1", b"other"]));
    assert_eq!(replies(&mut client), [CallReply::Ran(followed(&[b"m:1"]))]);

    let (mut out, keys) = (Vec::new(), vec![Key::new(b"other"), Key::new(b"m:1")]);
    client.session.give_hint(0, keys, &client.node, &mut out);
    let hint = pawl_resp::decode_frame::<(u64, CallReply)>(&out, 99).unwrap().unwrap().0.1;
    assert_eq!(hint, CallReply::Hint(0, vec![Key::new(b"m:1")]));
}

#[test]
fn a_bookmark_is_good_only_under_the_prefixes_that_it_was_given_under() {
    let (mut client, mut operator, _dir) = entered_as(Role::Reader);
    let position = pawl_core::FeedPosition { feed: 7, count: 1 };
    let bookmarks = vec![pawl_core::Bookmark { node: 0, position, is_proven: true }];
    client.send(frames(&[follow(0)]));
    let made = pawl_core::Followed { bookmarks: bookmarks.clone(), keys: None };
    client.end(0, Outcome::Followed(Box::new(made)));
    let [CallReply::Ran(Outcome::Followed(given))] = &replies(&mut client)[..] else { panic!() };

    for (prefix, is_good) in [("m:", true), ("other:", false)] {
        operator.remove_user("app").unwrap();
        let password = operator.add_user("app", Role::Reader, vec![prefix.into()]).unwrap();
        let mut client = Client::new();
        client.node.access = Some((*operator.access).clone());
        client.expect(&[(&format!("AUTH app {password}"), "+OK")]);
        let mut client = entered(client);
        let next = pawl_core::Follow { bookmarks: given.bookmarks.clone(), ..Default::default() };
        client.send(frames(&[Call {
            ask: Ask::Run(Operation::Follow(Box::new(next))),
            ..follow(0)
        }]));
        let (.., Operation::Follow(run)) = &client.node.running[0] else { panic!() };
        assert_eq!(run.bookmarks == bookmarks, is_good);
    }
}

#[test]
fn a_client_has_only_a_few_follows_of_a_shard_at_once() {
    let (mut client, ..) = entered_as(Role::Reader);
    client.send(frames(&[0, 0, 0, 0, 0, 1].map(follow)));
    assert_eq!(replies(&mut client), [CallReply::Ran(Outcome::Failed(Failure::Overloaded))]);
    client.end(0, followed(&[]));
    client.send(frames(&[follow(0)]));
    assert_eq!(replies(&mut client), [CallReply::Ran(followed(&[]))]);
}

#[test]
fn a_call_that_no_client_should_make_closes_the_connection() {
    let astray = |call: Call| Call { shard: (call.shard + 1) % 4, ..call };
    let inquiry = |version, count| {
        let attempts = vec![Default::default(); count];
        let relayed = Some(pawl_core::Relayed { accepts: None, attempts });
        let ask = Ask::Run(
            pawl_core::Write { relayed, ..pawl_core::Write::new(b"k", version, None) }.into(),
        );
        Call { ask, ..read("k") }
    };
    let calls = [
        inquiry(0, pawl_core::MAX_ATTEMPTS + 1),
        inquiry(1, 1),
        astray(read("k")),
        astray(write("k", 1, 1)),
        write("k", 1, MAX_VALUE_BYTES + 1),
        write("k", MAX_VERSION + 1, 1),
        list(4, 0),
        Call { ask: Ask::Epochs, ..list(4, 0) },
        list(0, BUCKETS),
    ];
    let (oversized, garbled) = (19_457u32.to_le_bytes().to_vec(), vec![1, 0, 0, 0, 0]);
    for bytes in calls.iter().map(|call| frames([call])).chain([oversized, garbled]) {
        let mut client = entered(Client::new());
        client.send([bytes, frames(&[write("k", 1, 1)])].concat());
        assert!(client.session.should_close());
        assert_eq!((client.node.running.len(), client.out.len()), (0, 0));
    }
}

/// The loss of its prefixes would withhold a confined user's read by itself.
#[test]
fn a_revocation_withholds_the_read_of_a_user_who_had_no_prefix() {
    let (mut client, _, mut operator, _dir) = secured(Role::Reader);
    let password = operator.add_user("any", Role::Reader, Vec::new()).unwrap();
    client.node.access = Some((*operator.access).clone());
    client.expect(&[(&format!("AUTH any {password}"), "+OK")]);
    let mut client = entered(client);
    client.send(frames(&[read("m:1")]));
    operator.remove_user("any").unwrap();
    client.node.access = Some((*operator.access).clone());

    client.apply(0);
    let withdrawn = CallReply::Ran(Outcome::Failed(Failure::Withdrawn));
    assert_eq!(replies(&mut client).last(), Some(&withdrawn));
}

#[test]
fn a_revocation_makes_a_stranger_and_withholds_all_but_the_news_of_a_write() {
    let (mut client, mut operator, _dir) = entered_as(Role::Writer);
    client.send(frames(&[read("m:1"), write("m:1", 1, 1)]));
    revoke(&mut client, &mut operator);
    client.send(frames(&[ping()]));
    assert!(client.session.is_anonymous());

    client.apply(0);
    client.apply(0);
    assert_eq!(
        replies(&mut client),
        [CallReply::Revoked, CallReply::Ran(Outcome::Failed(Failure::Withdrawn)), WRITTEN]
    );
}

#[test]
fn every_write_that_is_on_its_way_at_a_revocation_is_refused_cleanly() {
    let (mut client, mut operator, _dir) = entered_as(Role::Writer);
    revoke(&mut client, &mut operator);
    client.send(frames(&[ping(), write("m:1", 0, 1)]));
    client.send(frames(&[write("m:2", 1, 1)]));
    assert!(client.session.is_anonymous() && client.session.is_idle());
    let refusal = CallReply::Ran(Outcome::Failed(Failure::Withdrawn));
    assert_eq!(replies(&mut client), [CallReply::Revoked, refusal.clone(), refusal]);
}

#[test]
fn a_connection_with_too_many_calls_under_way_may_only_ping() {
    let mut client = entered(Client::new());
    client.send(frames(&vec![read("k"); 4_097]));
    client.send(frames(&[ping()]));
    assert_eq!(replies(&mut client), [OVERLOADED, CallReply::Pong]);
    assert_eq!(client.node.running.len(), 4_096);
}

#[test]
fn a_connection_has_room_for_far_fewer_listings_since_each_can_be_long() {
    let mut client = entered(Client::new());
    client.send(frames(&vec![list(0, 0); 257]));
    assert_eq!(replies(&mut client), [OVERLOADED]);

    client.apply(0);
    client.send(frames(&[list(0, 0), read("k")]));
    assert_eq!(client.node.running.len(), 257);
}

#[test]
fn a_node_that_sheds_load_still_answers_pings() {
    let mut client = entered(Client::new());
    client.node.is_shedding = true;
    client.send(frames(&[write("k", 1, 1), ping()]));
    assert_eq!(replies(&mut client), [OVERLOADED, CallReply::Pong]);
}

#[test]
fn a_client_that_reads_no_replies_is_not_read_either() {
    let mut client = entered(Client::new());
    client.send(frames(&vec![ping(); 10_000]));
    assert!(client.session.waits_for_output() && !client.session.wants_input());
    assert!(client.out.len() < 65 << 10);
}

#[test]
fn a_client_is_let_in_although_a_write_of_the_empty_key_has_been_caught() {
    let mut client = Client::new();
    client.send(encode("PAWL.DIRECT 7"));
    match &client.node.running[0].2 {
        Operation::Read { key } if key.is_empty() => {
            client.end(0, Outcome::Failed(Failure::NoQuorum))
        }
        _ => client.apply(0),
    }
    assert!(client.settle().starts_with('$'));
}

#[test]
fn a_call_of_a_later_release_is_refused_and_the_next_is_served() {
    let mut client = entered(Client::new());
    let mut unknown_command = frames(&[write("k", 1, 0)]);
    *unknown_command.iter_mut().rev().nth(2).unwrap() = 99;
    client.send(
        [frames(&[call("k", |_| Ask::Unknown)]), unknown_command, frames(&[ping()])].concat(),
    );
    assert_eq!(
        replies(&mut client),
        [CallReply::Unsupported, CallReply::Unsupported, CallReply::Pong]
    );
    assert!(client.session.is_idle() && !client.session.should_close());
}
