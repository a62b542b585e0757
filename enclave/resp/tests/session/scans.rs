//! `SCAN`, `PAWL.SCAN` and `DBSIZE`.

use pawl_core::{BRIEF_WAIT, Failure, Key, Listing, Outcome, Presence, Size};

use crate::node::{Client, encode};

/// The keys that a whole scan lists, in order, and how many calls it took.
fn scan(client: &mut Client, command: &str, options: &str) -> (Vec<String>, usize) {
    let (mut cursor, mut listed, mut calls) = ("0".to_owned(), Vec::new(), 0);
    while calls == 0 || cursor != "0" {
        let reply = client.ask(&format!("{command} {cursor} {options}"));
        listed.extend(reply.lines().skip(5).step_by(2).map(String::from));
        cursor = reply.lines().nth(2).expect(&reply).to_owned();
        calls += 1;
    }
    listed.sort();
    (listed, calls)
}

fn store(client: &mut Client, prefix: &str) -> Vec<String> {
    let keys: Vec<_> = (100..400).map(|number| format!("{prefix}{number}")).collect();
    keys.iter().for_each(|key| _ = client.ask(&format!("SET {key} v")));
    keys
}

#[test]
fn a_scan_lists_every_key_once() {
    let mut client = Client::new();
    let keys = store(&mut client, "key");
    assert_eq!(scan(&mut client, "PAWL.SCAN", "COUNT 7").0, keys);
    assert_eq!(scan(&mut client, "PAWL.SCAN", "MATCH *").0, keys);
    assert_eq!(scan(&mut client, "PAWL.SCAN", "COUNT 7 MATCH key2*").0, keys[100..200]);
    client.expect(&[("PAWL.SCAN 99999999", "-ERR"), ("PAWL.SCAN 0 COUNT 0", "-ERR")]);
}

#[test]
fn a_scan_for_one_hash_tag_lists_one_shard_in_four_calls() {
    let mut client = Client::new();
    let merchants = ["a", "b", "c", "acme", "acme2"].map(|name| format!("m:{{{name}}}:"));
    let stored = merchants.each_ref().map(|prefix| store(&mut client, prefix));
    for (prefix, keys) in merchants.iter().zip(&stored) {
        assert_eq!(scan(&mut client, "PAWL.SCAN", &format!("MATCH {prefix}*")), (keys.clone(), 4));
    }
    assert_eq!(scan(&mut client, "PAWL.SCAN", "MATCH m:{acme*").0.len(), 600);
    // The slot of this tag is in the first shard, and the cursor in the second.
    client.expect(&[("PAWL.SCAN 256 MATCH {3560}*", "-ERR")]);
}

#[test]
fn a_scan_gives_the_buckets_before_one_that_failed_and_then_asks_for_no_more_than_it_got() {
    let (mut client, late) = (Client::new(), Outcome::Failed(Failure::Overloaded));
    client.send(encode("PAWL.SCAN 10 MATCH k*"));
    client.end(3, late.clone());
    assert_eq!(client.settle(), "*2\r\n$2\r\n13\r\n*0\r\n");
    client.send(encode("PAWL.SCAN 13 MATCH k*"));
    assert_eq!(client.node.running.len(), 3);
    client.end(0, late);
    assert!(client.settle().starts_with("-TRYAGAIN"));
    assert!(scan(&mut client, "PAWL.SCAN", "MATCH k*").1 < 30, "its calls stayed short");
}

#[test]
fn a_scan_ends_its_reply_early_rather_than_outgrow_the_budget_for_slow_clients() {
    let mut client = Client::new();
    client.send(encode("PAWL.SCAN 0 MATCH k*"));
    let bucket =
        Outcome::Listed(vec![pawl_core::Key::new(&[b'k'; 512]); 2048].into_iter().collect());
    (0..64).for_each(|_| client.end(0, bucket.clone()));
    assert!(client.settle().starts_with("*2\r\n$1\r\n4\r\n*8192\r\n"));
}

#[test]
fn a_scan_takes_escapes_and_refuses_a_pattern_that_is_no_prefix() {
    let mut client = Client::new();
    let keys = store(&mut client, r"a*?[\");
    store(&mut client, "ab");
    assert_eq!(scan(&mut client, "PAWL.SCAN", r"MATCH \a\*\?\[\\*").0, keys);
    for pattern in ["", "ab100", "*100", "a*1*", "a?*", "[ab]*", r"a\*", "a\\"] {
        client.expect(&[(&format!("PAWL.SCAN 0 MATCH {pattern}"), "-ERR")]);
    }
}

#[test]
fn scan_takes_any_pattern_and_leaves_deleted_keys_out() {
    let mut client = Client::new();
    let keys = store(&mut client, "key");
    client.ask("DEL key100");
    assert_eq!(scan(&mut client, "SCAN", "COUNT 7 TYPE string").0, keys[1..]);
    assert_eq!(scan(&mut client, "SCAN", "COUNT 1000"), (keys[1..].to_vec(), 4));
    assert_eq!(scan(&mut client, "SCAN", "MATCH *[12]?0").0.len(), 19);
    assert_eq!(scan(&mut client, "SCAN", "TYPE list"), (vec![], 1));
    assert_eq!(scan(&mut client, "PAWL.SCAN", "MATCH *").0, keys);
    client.expect(&[("SCAN x", "-ERR invalid cursor"), ("SCAN 0 MATCH", "-ERR syntax")]);
}

#[test]
fn a_call_of_scan_is_short_in_a_large_shard_and_in_a_slow_one() {
    for (registers, taken, cursor) in [(2_500_000, 0, 1), (500_000, 0, 2), (9, BRIEF_WAIT, 1)] {
        let mut client = Client::new();
        client.send(encode("SCAN 0 COUNT 1000000000"));
        client.node.clock += taken;
        let size = Size { registers, live: 0 };
        client.end(0, Outcome::Listed(Listing { keys: Vec::new(), size }));
        assert_eq!(client.settle(), format!("*2\r\n$1\r\n{cursor}\r\n*0\r\n"));
    }
}

#[test]
fn scan_reads_the_keys_of_which_a_listing_is_unsure() {
    for (failure, expected) in [
        (Failure::Lost, "*2\r\n$1\r\n1\r\n*2\r\n$1\r\na\r\n$1\r\nc\r\n"),
        (Failure::NoQuorum, "-TRYAGAIN"),
    ] {
        let mut client = Client::new();
        client.ask("SET a 1;SET b 1;DEL b");
        client.send(encode("SCAN 0 COUNT 1;DEL a"));
        let keys = [b"a", b"b", b"c"].map(|key| (Key::new(key), Presence::Unsure)).into();
        client.end(0, Outcome::Listed(Listing { keys, size: Size { registers: 999, live: 0 } }));
        client.end(2, Outcome::Failed(failure));
        let replies = client.settle();
        assert!(replies.starts_with(expected) && replies.ends_with(":1\r\n"), "{replies}");
    }
}

#[test]
fn dbsize_counts_the_live_keys_of_every_shard_or_fails() {
    let mut client = Client::new();
    client.node.memberships = vec![client.node.memberships[0].clone(); 200];
    client.node.is_proxy = true;
    store(&mut client, "key");
    client.expect(&[("DEL key100;DBSIZE", ":1\r\n:299\r\n")]);
    client.send(encode("DBSIZE"));
    client.end(9, Outcome::Failed(Failure::Halted));
    assert!(client.settle().starts_with("-CLUSTERDOWN"));
}
