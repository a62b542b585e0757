//! The pipelining rule, and the bounds on what one connection may have under way.

use pawl_core::{FIRST_ERA, Failure, LONGEST_UNREAD, Operation, Outcome, Period, Write};
use pawl_resp::{Arrivals, Binding, Epochs, Unread};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::node::{Client, encode};

#[test]
fn different_keys_run_together_and_are_answered_in_order() {
    let mut client = Client::new();
    client.send(encode("SET a 1;GET b;DEL c"));
    client.apply(2);
    client.apply(1);
    assert!(client.out.is_empty() && client.session.wants_input());
    assert_eq!(client.settle(), "+OK\r\n$-1\r\n:0\r\n");
}

#[test]
fn a_read_waits_even_for_a_read_of_its_key() {
    let mut client = Client::new();
    client.send(encode("GET a;MGET b a"));
    assert_eq!(client.node.running.len(), 1);
    client.apply(0);
    assert_eq!(client.node.running.len(), 2);
}

#[test]
fn reads_of_one_key_that_came_together_share_an_operation() {
    let mut client = Client::new();
    client.ask("SET a 1");
    client.send(encode("GET a;GET b;GET a;EXISTS a"));
    assert!(client.session.wants_input());
    client.apply(0);
    assert_eq!(client.node.running.len(), 1);
    assert_eq!(client.settle(), "$1\r\n1\r\n$-1\r\n$1\r\n1\r\n:1\r\n");
}

#[test]
fn a_read_shares_none_that_began_before_it_came() {
    let mut client = Client::new();
    client.ask("SET a 1");
    client.send(encode("GET a"));
    client.send(encode("GET a"));
    // As if the register had been written between the two.
    client.end(0, Outcome::Read(None));
    assert_eq!(client.settle(), "$-1\r\n$1\r\n1\r\n");
}

#[test]
fn a_read_shares_none_from_before_a_write_of_its_key() {
    assert_eq!(Client::new().ask("GET a;SET a 1;GET a"), "$-1\r\n+OK\r\n$1\r\n1\r\n");
}

#[test]
fn a_read_is_refused_with_the_command_before_it_on_its_key() {
    for first in ["GET a", "MGET b a"] {
        let mut client = Client::new();
        client.send(encode(&format!("{first};GET a;SET a 1")));
        client.end(0, Outcome::Failed(Failure::NoQuorum));
        assert_eq!(words(&mut client), "-TRYAGAIN -TRYAGAIN -TRYAGAIN");
    }
}

#[test]
fn a_client_that_does_not_read_gets_about_a_megabyte() {
    let mut client = Client::new();
    let value = "v".repeat(4096);
    (0..1000).for_each(|key| _ = client.ask(&format!("SET {key} {value}")));
    let reads: String = (0..1000).map(|key| format!("GET {key}\n")).collect();
    for (flood, replies) in [(reads, 1000 * 2), ("CLUSTER INFO\n".repeat(20_000), 20_000 * 11)] {
        client.send(flood);
        while !client.node.running.is_empty() {
            client.apply(0);
        }
        assert!(client.out.len() < 1_200_000 && !client.session.wants_input());
        assert_eq!(client.settle().lines().count(), replies);
    }
}

#[test]
fn an_idle_session_is_small() {
    assert!(size_of::<pawl_resp::Session>() <= 256);
}

#[test]
fn shed_commands_do_nothing_keep_their_places_and_are_bounded() {
    let mut client = Client::new();
    client.send(encode("SET a 1"));
    client.node.is_shedding = true;
    client.send(encode(&["SET a 2"; 2000].join(";")));
    assert!(client.out.is_empty() && !client.session.wants_input());

    let replies = client.settle();
    assert!(replies.starts_with("+OK\r\n"));
    assert_eq!(replies.lines().filter(|line| line.starts_with("-TRYAGAIN")).count(), 2000);
    client.node.is_shedding = false;
    assert_eq!(client.ask("GET a"), "$1\r\n1\r\n");
}

/// The first word of each reply's first line.
pub fn words(client: &mut Client) -> String {
    let replies = client.settle();
    Vec::from_iter(replies.lines().filter_map(|line| line.split([' ', '\t']).next())).join(" ")
}

#[test]
fn what_is_behind_a_failed_command_on_its_key_is_not_run() {
    for (failure, expected) in [
        (Failure::NoQuorum, "-TRYAGAIN -TRYAGAIN -TRYAGAIN +OK"),
        (Failure::Halted, "-CLUSTERDOWN -CLUSTERDOWN -CLUSTERDOWN +OK"),
        (Failure::Uncertain, "-UNCERTAIN -ERR -TRYAGAIN +OK"),
        (Failure::OutOfMemory, "-OOM $-1 +OK +OK"),
    ] {
        let mut client = Client::new();
        client.send(encode("SET a 1;GET a;SET a 2;SET b 1"));
        client.end(0, Outcome::Failed(failure));
        assert_eq!(words(&mut client), expected);
        client.expect(&[("SET a 1", "+OK")]);
    }
}

#[test]
fn nor_is_what_follows_a_delete_that_has_run_in_part() {
    let mut client = Client::new();
    client.send(encode("DEL a b;GET b;SET a 1"));
    client.apply(0);
    client.end(0, Outcome::Failed(Failure::NoQuorum));
    assert_eq!(words(&mut client), "-UNCERTAIN -ERR -TRYAGAIN");
}

/// The first words of the errors among the replies that a cluster client would not send again.
fn final_refusals(client: &mut Client) -> String {
    let replies = client.settle();
    Vec::from_iter(replies.lines().filter_map(|line| Some(line.split_once('\t')?.0))).join(" ")
}

fn client_of(library: &str) -> Client {
    let mut client = Client::new();
    client.ask(&format!("CLIENT SETINFO LIB-NAME {library};CLIENT SETINFO LIB-VER 1"));
    client
}

#[test]
fn a_client_that_shares_its_connection_is_given_no_refusal_that_it_would_send_again() {
    let mut client = client_of("ioredis");
    client.send(encode("SET a 1"));
    client.end(0, Outcome::Failed(Failure::Halted));
    assert_eq!(final_refusals(&mut client), "-CLUSTERDOWN");
    client.node.isolation = pawl_resp::Isolation::Total;
    client.send(encode("GET a;GET a;PAWL.SET b 1 v;PAWL.SET b 2 v;GET b;SET c 1;SET c 2"));
    assert_eq!(final_refusals(&mut client), ["-TRYAGAIN"; 7].join(" "));
}

#[test]
fn nor_is_any_library_whose_name_is_not_known() {
    let greetings = [
        "INFO",
        "CLUSTER SLOTS",
        "READONLY",
        "GET b;get b",
        "GET b;CLIENT SETINFO LIB-NAME novel",
        "CLIENT SETNAME app;RESET",
    ];
    for greeting in greetings {
        let mut client = Client::new();
        client.ask(greeting);
        client.send(encode("SET a 1"));
        client.end(0, Outcome::Failed(Failure::NoQuorum));
        assert_eq!(final_refusals(&mut client), "-TRYAGAIN", "{greeting}");
    }
}

#[test]
fn go_redis_is_given_no_refusal_for_which_it_would_run_a_pipeline_again() {
    for (failure, word) in [(Failure::NoQuorum, "-TRYAGAIN"), (Failure::Halted, "-CLUSTERDOWN")] {
        let mut client = client_of("go-redis(,go1.22)");
        client.send(encode("SET a 1"));
        client.end(0, Outcome::Failed(failure));
        client.send(encode("SET b 1"));
        assert_eq!(final_refusals(&mut client), word);
    }
}

#[test]
fn the_redis_crate_is_given_no_refusal_for_which_it_would_run_a_pipeline_again() {
    for (first, expected) in [("PING", "-TRYAGAIN"), ("READONLY", "-TRYAGAIN"), ("GET a;PING", "")]
    {
        for is_proxy in [false, true] {
            let mut client = Client::new();
            client.node.is_proxy = is_proxy;
            client.ask("CLIENT SETINFO LIB-NAME redis-rs");
            client.ask(first);
            assert_eq!(refuse_a_lone_write(&mut client), expected);
        }
    }
}

#[test]
fn redis_py_may_be_a_cluster_client_at_any_node_but_not_at_a_proxy() {
    for (is_proxy, expected) in [(false, "-TRYAGAIN"), (true, "")] {
        let mut client = Client::new();
        client.node.is_proxy = is_proxy;
        client.ask("CLUSTER SLOTS");
        client.session = pawl_resp::Session::new(8);
        client.ask("CLIENT SETINFO LIB-NAME redis-py");
        assert_eq!(refuse_a_lone_write(&mut client), expected);
    }
}

/// Gives what comes before the refusal's tab, if it has one.
fn refuse_a_lone_write(client: &mut Client) -> String {
    client.send(encode("SET a 1"));
    client.end(0, Outcome::Failed(Failure::NoQuorum));
    client.settle().split_once('\t').unwrap_or_default().0.to_owned()
}

#[test]
fn a_client_that_sends_nothing_again_is_refused_with_a_space_after_the_first_word() {
    let named = ["jedis", "node-redis"].map(client_of);
    for mut client in named.into_iter().chain([Client::new()]) {
        for (failure, start) in
            [(Failure::NoQuorum, "-TRYAGAIN "), (Failure::Halted, "-CLUSTERDOWN ")]
        {
            let key = &start[1..4];
            client.send(encode(&format!("SET {key} 1;GET {key}")));
            client.end(0, Outcome::Failed(failure));
            let replies = client.settle();
            assert_eq!(replies.lines().filter(|it| it.starts_with(start)).count(), 2, "{replies}");
        }
    }
}

#[test]
fn nor_is_redis_py_unless_the_command_came_alone() {
    let (write, read) = (encode("SET a 1"), encode("GET b"));
    let mut client = Client::new();
    client.node.is_proxy = true;
    client.ask("CLIENT SETINFO LIB-NAME redis-py(lib_v8)");
    for (pieces, expected) in [
        (vec![[&write[..], &read].concat()], "-TRYAGAIN"),
        (vec![write.clone()], ""),
        (vec![write.clone(), read.clone()], "-TRYAGAIN"),
        (vec![write[..5].to_vec(), write[5..].to_vec()], ""),
        (vec![write.clone(), read[..5].to_vec()], "-TRYAGAIN"),
    ] {
        pieces.iter().for_each(|piece| client.send(piece));
        client.end(0, Outcome::Failed(Failure::NoQuorum));
        assert!(client.out.starts_with(b"-TRYAGAIN"));
        let replies = String::from_utf8(client.out.clone()).unwrap();
        assert_eq!(replies.split_once('\t').unwrap_or_default().0, expected);
        if pieces.concat().ends_with(&read[..5]) {
            client.send(&read[5..]);
        }
        client.settle();
    }
    // One is refused before the next has been looked at, and that one ends after the connection has fallen idle.
    client.node.is_shedding = true;
    client.send([&read[..], &write[..5]].concat());
    client.send(&write[5..]);
    assert_eq!(final_refusals(&mut client), "-TRYAGAIN -TRYAGAIN");
}

#[test]
fn a_failed_command_bars_all_its_keys_and_so_does_one_that_it_bars() {
    let mut client = Client::new();
    client.send(encode("MGET a b"));
    client.apply(1);
    client.send(encode("SET b 1;MGET a c;SET c 1"));
    client.end(0, Outcome::Failed(Failure::NoQuorum));
    assert_eq!(words(&mut client), ["-TRYAGAIN"; 4].join(" "));
}

/// Lets `millis` pass with this much in the socket.
fn wait(client: &mut Client, millis: u64, in_socket: usize) {
    for _ in 0..millis {
        client.withholds_until(in_socket);
        client.now += 1_000;
    }
}

fn with_a_refused_write() -> Client {
    let mut client = Client::new();
    client.send(encode("SET a 1"));
    client.end(0, Outcome::Failed(Failure::NoQuorum));
    client
}

#[test]
fn a_bar_lasts_until_the_input_that_was_waiting_has_been_read() {
    let (mut client, rest) = (with_a_refused_write(), encode("GET a"));
    client.send(&rest);
    client.send(&rest[..5]);
    wait(&mut client, 20, 0);
    client.send(&rest[5..]);
    assert_eq!(words(&mut client), ["-TRYAGAIN"; 3].join(" "));
}

#[test]
fn a_bar_ends_with_what_had_arrived_although_the_input_is_never_empty() {
    let (mut client, waiting) = (with_a_refused_write(), encode("GET hot;SET a 2"));
    client.session.on_held_up();
    client.send(encode("GET hot;GET hot"));
    wait(&mut client, 20, waiting.len());
    client.send([waiting, encode("GET hot;SET a 3")].concat());
    assert_eq!(words(&mut client), "-TRYAGAIN $-1 $-1 $-1 -TRYAGAIN $-1 +OK");
}

#[test]
fn a_bar_reaches_the_end_of_a_pipeline_that_is_slow_to_arrive() {
    let mut client = with_a_refused_write();
    for piece in encode(&format!("SET b {};GET a", "v".repeat(4000))).chunks(100) {
        wait(&mut client, if piece.starts_with(b"*") { 5 } else { 30 }, 0);
        client.send(piece);
    }
    assert_eq!(words(&mut client), "-TRYAGAIN +OK -TRYAGAIN");
    client.expect(&[("GET a", "$-1")]);
}

#[test]
fn a_bar_reaches_the_end_of_a_tls_record_that_has_partly_come() {
    let (ping, read) = (encode("PING"), encode("GET a"));
    // The read is in the rest of a record that is cut short, or in a start that is as long as both.
    for (in_socket, undecrypted) in [(0, 1), (1, ping.len() + read.len())] {
        let mut client = with_a_refused_write();
        for _ in 0..30 {
            client.session.withholds_until(|| Unread { in_socket, undecrypted }, client.now);
            client.now += 1_000;
        }
        client.send([&ping[..], &read].concat());
        assert_eq!(words(&mut client), "-TRYAGAIN +PONG -TRYAGAIN");
    }
}

#[test]
fn a_bar_reaches_past_a_full_socket_but_not_for_ever() {
    let full = encode(&["PING"; 4000].join(";"));
    for (millis, expected) in [(2_000, "-TRYAGAIN"), (3_000, "$-1")] {
        let mut client = with_a_refused_write();
        wait(&mut client, millis, full.len());
        client.send([full.clone(), encode("GET a")].concat());
        assert!(words(&mut client).ends_with(expected));
    }
}

#[test]
fn a_bar_reaches_the_end_of_any_pipeline_on_a_connection_that_has_one_caller() {
    let (mut client, full) = (Client::new(), encode(&["PING"; 4000].join(";")));
    client.ask("CLIENT SETINFO LIB-NAME redis-py");
    client.send(encode("SET a 1"));
    client.end(0, Outcome::Failed(Failure::NoQuorum));
    wait(&mut client, 30_000, full.len());
    client.send([full, encode("GET a")].concat());
    assert!(words(&mut client).ends_with("-TRYAGAIN"));
}

/// An open bug: see `journal/bug-bar-ends-at-the-wrong-place.md`.
#[test]
#[should_panic = "the read ran ahead"]
fn a_bar_reaches_the_end_of_any_pipeline_of_an_unknown_library() {
    let (mut client, full) = (with_a_refused_write(), encode(&["PING"; 4000].join(";")));
    wait(&mut client, 3_000, full.len());
    client.send([full, encode("GET a")].concat());
    assert!(words(&mut client).ends_with("-TRYAGAIN"), "the read ran ahead");
}

#[test]
fn a_bar_that_has_spread_to_other_keys_ends_with_the_first() {
    let (mut client, waiting) = (with_a_refused_write(), encode("MGET a b"));
    wait(&mut client, 20, waiting.len());
    client.send([waiting, encode("GET b")].concat());
    assert_eq!(words(&mut client), "-TRYAGAIN -TRYAGAIN $-1");
}

#[test]
fn a_shed_command_bars_its_key_until_its_refusal_has_been_given() {
    let mut client = Client::new();
    client.send(encode("GET slow"));
    client.node.is_shedding = true;
    client.send(encode("SET a 1"));
    client.node.is_shedding = false;
    wait(&mut client, 100, 0);
    client.send(encode("GET a"));
    assert_eq!(words(&mut client), "$-1 -TRYAGAIN -TRYAGAIN");
    client.expect(&[("GET a", "$-1")]);
}

#[test]
fn a_refusal_is_withheld_until_the_input_pauses_but_not_for_long() {
    let mut client = Client::new();
    client.send(encode("GET a"));
    client.apply(0);
    assert_eq!(client.withholds_until(0), None);

    client.node.is_shedding = true;
    for now in (0..50_000).step_by(5_000) {
        client.send(encode("SET a 1"));
        client.now = now;
        assert_eq!(client.withholds_until(0), Some((now + 10_000).min(50_000)));
    }
    client.now = 50_000;
    assert_eq!(client.withholds_until(0), None);
}

#[test]
fn there_is_no_limit_to_the_keys_that_are_barred() {
    let mut client = Client::new();
    client.node.is_shedding = true;
    for key in 0..2000 {
        client.send(encode(&format!("SET {key} 1")));
        client.out.clear();
    }
    client.node.is_shedding = false;
    client.expect(&[("GET 1999", "-TRYAGAIN"), ("GET 1999", "$-1")]);
}

#[test]
fn however_many_keys_are_barred_others_are_not() {
    let mut client = Client::new();
    client.node.is_shedding = true;
    for key in 0..2000 {
        client.send(encode(&format!("SET {key} 1")));
        client.out.clear();
    }
    client.node.is_shedding = false;
    client.send(encode("SET other 1;GET 0;GET 1999"));
    assert_eq!(words(&mut client), "+OK -TRYAGAIN -TRYAGAIN");
}

#[test]
fn failures_cost_a_load_on_a_unix_socket_only_what_it_had_sent() {
    let (sent, later) = (encode("SET b 1"), encode("SET c 1"));
    for (mut client, has_stalled, last) in [
        (Client::new(), false, "+OK"),
        (Client::new(), true, "-TRYAGAIN"),
        (client_of("ioredis"), false, "-TRYAGAIN"),
    ] {
        client.send(encode("SET a 1;SELECT 0"));
        client.node.clock += 2 * LONGEST_UNREAD;
        if has_stalled {
            client.session.on_held_up();
        }
        client.end(0, Outcome::Failed(Failure::NoQuorum));
        client.session.on_nothing_in_transit(sent.len());
        client.send([&sent[..], &later].concat());
        assert_eq!(words(&mut client), format!("-TRYAGAIN +OK -TRYAGAIN {last}"));
    }
}

#[test]
fn writes_that_may_have_waited_long_are_refused() {
    let mut client = Client::new();
    client.send(encode("SET a 1;SET a 2"));
    client.session.on_held_up();
    client.send(encode("GET b;PAWL.SET c 1 v"));
    assert_eq!(words(&mut client), "+OK -TRYAGAIN $-1 -TRYAGAIN");
    client.expect(&[("SET a 2", "+OK")]);
}

/// As a reset does.
fn open_epoch(client: &mut Client, epoch: u64) {
    let period = Period { epoch, era: epoch };
    (0..4).for_each(|shard| _ = client.node.epochs.on_report(0, shard, period));
}

#[test]
fn a_connection_writes_only_in_the_epoch_that_it_began_in() {
    for is_known_in_time in [true, false] {
        let mut client = Client::new();
        open_epoch(&mut client, 1);
        client.node.clock = LONGEST_UNREAD;
        open_epoch(&mut client, 2);
        client.session.on_connected(client.node.epochs.sightings());
        client.node.clock += 1;
        client.send(encode("SET a 1"));
        assert!(matches!(
            client.node.running[0].2,
            Operation::Write(Write { last_epoch: Some(Period { epoch: 2, era: 2 }), .. })
        ));
        open_epoch(&mut client, 3);
        if is_known_in_time {
            assert_eq!(words(&mut client), "+OK");
            client.expect(&[("GET b", "$-1")]);
            client.send(encode("GET b;SET a 2;GET a;PING"));
            assert_eq!(words(&mut client), "$-1 -TRYAGAIN -TRYAGAIN +PONG");
        } else {
            client.end(0, Outcome::Failed(Failure::NoQuorum));
            assert!(client.settle().contains("connect again"));
        }
        assert!(client.session.should_close());
    }
}

#[test]
fn a_connection_from_just_before_a_reset_writes_nothing_after_it() {
    for wait in [0, 3 * LONGEST_UNREAD] {
        let mut client = Client::new();
        client.node.clock = 1;
        open_epoch(&mut client, 2);
        client.node.clock += wait;
        assert!(client.ask("SET a 1").contains("connect again"));
    }
}

#[test]
fn a_write_waits_only_so_long_behind_all_the_watches_before_it() {
    const WATCH: &str = "PAWL.WATCH 600 fence 0";
    let end_watch = |client: &mut Client, in_socket| {
        client.node.clock += 600_000;
        client.session.end_watch(Ok(Ok(Vec::new())), &mut client.node, &mut client.out);
        client.withholds_until(in_socket);
    };
    let mut client = Client::new();
    client.send(encode(&format!("{WATCH};PING;{WATCH};SET a 1")));
    (0..2).for_each(|_| end_watch(&mut client, 0));
    assert_eq!(words(&mut client), "*0 +PONG *0 -TRYAGAIN");

    // The write is still in the socket at the end of the first watch, or has yet to come.
    let write = encode("SET a 1");
    for (in_socket, expected) in [(write.len(), "*0 *0 -TRYAGAIN"), (0, "*0 *0 +OK")] {
        let mut client = Client::new();
        client.send(encode(&format!("{WATCH};{WATCH}")));
        end_watch(&mut client, in_socket);
        client.send(&write);
        end_watch(&mut client, 0);
        assert_eq!(words(&mut client), expected);
    }
}

#[test]
fn a_write_waits_only_so_long_behind_failures_but_a_bulk_load_may_take_its_time() {
    for (is_failing, last) in [(true, "-TRYAGAIN"), (false, "+OK")] {
        let mut client = Client::new();
        client.send(encode("SET a 1;SELECT 0;SET b 1;SELECT 0;SET c 1"));
        for _ in 0..2 {
            client.node.clock += 600_000;
            if is_failing {
                client.end(0, Outcome::Failed(Failure::NoQuorum))
            } else {
                client.apply(0)
            }
        }
        assert!(words(&mut client).ends_with(&format!("+OK {last}")));
    }
}

#[test]
fn an_epoch_that_is_first_seen_late_may_be_newer_than_the_connection() {
    let mut client = Client::new();
    client.node.clock = 2 * LONGEST_UNREAD;
    client.send(encode("SET a 1"));
    assert!(matches!(
        client.node.running[0].2,
        Operation::Write(Write { last_epoch: Some(Period::FIRST), .. })
    ));
    open_epoch(&mut client, 1);
    client.expect(&[("SET a 2", "+OK\r\n+OK")]);

    let mut client = Client::new();
    client.node.clock = 2 * LONGEST_UNREAD;
    open_epoch(&mut client, 2);
    assert!(client.ask("SET a 1").contains("connect again"));
}

#[test]
fn in_a_halt_an_outdated_connection_is_told_of_the_halt_and_stays_outdated() {
    for is_known_in_time in [true, false] {
        let mut client = Client::new();
        open_epoch(&mut client, 1);
        client.node.clock = 2 * LONGEST_UNREAD;
        open_epoch(&mut client, 1 + u64::from(is_known_in_time));
        client.send(encode("SET a 1"));
        if !is_known_in_time {
            open_epoch(&mut client, 2);
            client.end(0, Outcome::Failed(Failure::NoQuorum));
        }
        assert!(matches!(client.node.running[..], [(_, _, Operation::Read { .. })]));
        client.end(0, Outcome::Failed(Failure::Halted));
        assert_eq!(words(&mut client), "-CLUSTERDOWN");
        assert!(!client.session.should_close());

        assert!(client.ask("DEL a b").contains("connect again"));
        assert!(client.session.should_close() && client.node.registers.is_empty());
    }
}

#[test]
fn a_write_that_has_taken_long_is_refused_without_a_read() {
    let mut client = Client::new();
    client.node.clock = 2 * LONGEST_UNREAD;
    client.send(encode("SET a 1"));
    client.node.clock += LONGEST_UNREAD + 1;
    open_epoch(&mut client, 2);
    client.end(0, Outcome::Failed(Failure::NoQuorum));
    assert!(client.node.running.is_empty() && client.settle().contains("connect again"));
}

#[test]
fn a_proxy_deletes_nothing_once_its_reads_of_the_keys_have_taken_long() {
    for (taken, expected) in
        [(LONGEST_UNREAD, ":0 $-1"), (LONGEST_UNREAD + 1, "-TRYAGAIN -TRYAGAIN")]
    {
        let mut client = Client::new();
        client.node.is_proxy = true;
        client.send(encode("DEL a b;GET a"));
        client.node.clock += taken;
        assert_eq!(words(&mut client), expected);
    }
}

#[test]
fn a_proxys_deletes_have_only_the_time_that_its_reads_of_the_keys_have_left() {
    let mut client = Client::new();
    (client.node.is_proxy, client.node.clock) = (true, 7);
    client.send(encode("DEL a b;DEL c"));
    client.node.clock += LONGEST_UNREAD;
    assert_eq!(words(&mut client), ":0 :0");
    assert_eq!(client.node.dated_back, [(2, 7)]);
}

#[test]
fn a_server_that_is_out_of_time_answers_what_has_not_started_at_once() {
    let mut client = Client::new();
    client.send(encode("SET a 1;SET a 2;GET a;PAWL.SCAN 0"));
    client.node.is_out_of_time = true;
    client.apply(0);
    assert!(client.session.is_idle());
    assert_eq!(words(&mut client), "+OK -TRYAGAIN -TRYAGAIN -TRYAGAIN");
}

fn command() -> impl Strategy<Value = String> {
    let pattern = "GET [a-d]|SET [a-d] [0-9]|(MGET|DEL|EXISTS)( [a-d]){1,3}|PAWL\\.GET [a-d]|\
                   PAWL\\.SET [a-d] [0-9] v|PING|HELLO [23]|INCR a";
    prop_oneof![
        20 => prop::string::string_regex(pattern).unwrap(),
        1 => Just(format!("SET a {} NX", "v".repeat(5000))),
    ]
}

proptest! {
    #[test]
    fn a_pipeline_answers_as_its_commands_would_one_by_one(
        commands in prop::collection::vec(command(), 1..40),
        schedule in prop::collection::vec((1..80usize, any::<Option<Index>>()), 0..200),
    ) {
        let mut patient = Client::new();
        let expected: String = commands.iter().map(|command| patient.ask(command)).collect();

        let mut client = Client::new();
        let bytes = encode(&commands.join(";"));
        let mut unsent = &bytes[..];
        for (length, operation) in schedule {
            if client.session.wants_input() {
                client.send(unsent.split_off(..length.min(unsent.len())).unwrap());
            }
            if let Some(operation) = operation.filter(|_| !client.node.running.is_empty()) {
                client.apply(operation.index(client.node.running.len()));
            }
        }
        client.send(unsent);
        prop_assert_eq!(client.settle(), expected);
    }
}

#[test]
fn a_connection_is_bound_to_a_lower_epoch_once_a_member_has_gone_back_to_it() {
    let mut epochs = Epochs::default();
    epochs.on_report(0, 0, 9.into());
    epochs.on_report(1, 0, 7.into());
    let first = epochs.sightings();
    assert_eq!(epochs.binding(0, first), Binding::To(9.into()), "node 1 only lags");
    epochs.on_report(1, 0, 2.into());
    let second = epochs.sightings();
    assert_eq!(epochs.binding(0, first), Binding::Outdated);
    assert_eq!(epochs.binding(0, second), Binding::To(2.into()));
    epochs.on_report(1, 0, 4.into());
    assert_eq!(epochs.binding(0, second), Binding::Outdated);
}

#[test]
fn a_connection_outlives_each_epoch_that_is_known_to_be_of_its_era() {
    let period = |epoch, era| Period { epoch, era };
    let cases: [(Option<Period>, &[Period], bool); 8] = [
        (None, &[period(3, FIRST_ERA)], true),
        (Some(period(4, 70)), &[period(6, 70), period(8, 70)], true),
        // A member of release 0.2 is heard first, or the epoch before was vouched for by that release.
        (Some(period(4, 70)), &[period(6, 0), period(6, 70), period(6, 0)], true),
        (Some(period(4, 0)), &[period(6, 4)], true),
        (None, &[period(3, 70)], false),
        (Some(period(4, 70)), &[period(6, 0)], false),
        (Some(period(4, 70)), &[period(6, 80), period(8, 80)], false),
        // After a restore from backups, a reset has opened the same number.
        (Some(period(4, 70)), &[period(4, 80)], false),
    ];
    for (earlier, later, may_write) in cases {
        let mut epochs = Epochs::default();
        earlier.into_iter().for_each(|period| _ = epochs.on_report(0, 0, period));
        let connected_at = epochs.sightings();
        later.iter().for_each(|&period| _ = epochs.on_report(0, 0, period));
        let binding =
            if may_write { Binding::To(epochs.news(None)[0].1) } else { Binding::Outdated };
        assert_eq!(epochs.binding(0, connected_at), binding, "{earlier:?}, then {later:?}");
    }
}

#[test]
fn an_era_that_a_node_knew_before_it_restarted_is_older_than_its_connections() {
    let mut before = Epochs::default();
    before.on_report(0, 1, Period { epoch: 4, era: 70 });
    for (era, may_write) in [(70, true), (80, false)] {
        let (mut epochs, period) = (Epochs::knowing(&before.eras()), Period { epoch: 8, era });
        epochs.on_report(0, 1, period);
        assert_eq!(epochs.binding(1, 0) == Binding::To(period), may_write);
    }
}

#[test]
fn a_handshake_that_was_held_across_a_reset_is_older_than_that() {
    let mut arrivals = Arrivals::new(1);
    for (sightings, now) in [(1, 5), (2, 10), (2, 15), (3, 20)] {
        arrivals.on_none_waiting(sightings, || now);
    }
    assert_eq!([0, 10, 11, 20, 21].map(|it| arrivals.sightings_before(it)), [1, 1, 2, 2, 3]);

    (4..1_000).for_each(|sightings| arrivals.on_none_waiting(sightings, || 10 * sightings));
    assert_eq!([21, 9_991].map(|it| arrivals.sightings_before(it)), [1, 999]);
}
