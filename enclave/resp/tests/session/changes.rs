//! Conditions, hashes and `PAWL.INFO`. `testing/clients` compares the replies that Valkey has too.

use pawl_core::{Ask, Call, Failure, MAX_HASH_BYTES, Outcome};
use pawl_resp::{DIRECT_FORMAT, encode_frame};
use pawl_trust::Role;

use crate::logins::secured;
use crate::node::{Client, encode};

/// So many fields with names of two bytes.
fn fields(count: usize, value: &str) -> String {
    let name = |it: usize| [it / 60, it % 60].map(|digit| char::from(b'@' + digit as u8));
    (0..count).map(|it| format!(" {}{value}", String::from_iter(name(it)))).collect()
}

#[test]
fn conditions() {
    Client::new().expect(&[
        ("SET k a XX;SET k a IFEQ a;SET k a nx;SET k b NX", "$-1\r\n$-1\r\n+OK\r\n$-1\r\n"),
        ("SET k b NX GET;SET k b GET IFEQ a;GET k", "$1\r\na\r\n$1\r\na\r\n$1\r\nb\r\n"),
        ("SETNX k c;DELIFEQ k c;DELEX k IFEQ b;DELEX k", ":0\r\n:0\r\n:1\r\n:0\r\n"),
        ("SETNX k c;DELEX k;SET k d GET;DELIFEQ k d", ":1\r\n:1\r\n$-1\r\n:1\r\n"),
        ("SET k v NX XX", "-ERR syntax error"),
        ("SET k v NX VERSION 1", "-ERR syntax error"),
        ("DELEX k IFNE v", "-ERR syntax error"),
        ("EXISTS k", ":0"),
    ]);
}

#[test]
fn a_versioned_hash_is_only_ever_replaced_whole() {
    let mut client = Client::new();
    client.expect(&[
        ("PAWL.HGETALL k", "*2\r\n:0\r\n*0\r\n"),
        ("SET k string;PAWL.HSET k 7 a 1 b 2;PAWL.HSET k 7 b 2 a 1", "+OK\r\n+OK\r\n+OK\r\n"),
        ("PAWL.HSET k 7 a 1", "-STALE version 7 "),
        ("PAWL.HSET k 8 a 1 b", "-ERR wrong number"),
        ("PAWL.HSET k 0 a 1", "-ERR the version"),
        ("PAWL.GET k", "-WRONGTYPE"),
        ("PAWL.HSET k 8 c 3;PAWL.HGETALL k", "+OK\r\n*2\r\n:8\r\n*2\r\n$1\r\nc\r\n$1\r\n3\r\n"),
        ("HELLO 3", "%7"),
        ("PAWL.HGETALL k", "*2\r\n:8\r\n%1\r\n$1\r\nc\r\n$1\r\n3\r\n"),
    ]);
    for write in ["HSET k c 4", "HSETNX k d 4", "HDEL k c", "SET k v XX", "SETNX k v", "DELEX k"] {
        client.expect(&[(write, "-STALE version 8 ")]);
    }
    client.expect(&[("PAWL.SET k 9 v;PAWL.HGETALL k", "+OK\r\n-WRONGTYPE")]);
}

#[test]
fn a_hash_past_its_limit_is_refused_and_stays_as_it_was() {
    let text = |length| "x".repeat(length);
    Client::new().expect(&[
        (&format!("HSET k f {}", text(MAX_HASH_BYTES - 4)), "-ERR hash too large"),
        (&format!("HSET k f {}", text(1 << 20)), "-ERR hash too large"),
        (&format!("HSET k f {}", text(MAX_HASH_BYTES - 5)), ":1"),
        ("HSET k g ", "-ERR hash too large"),
        ("HLEN k;HGET k f", ":1\r\n$16379\r\n"),
        (&format!("HMGET k{}", " f".repeat(1000)), "-ERR reply too large"),
        (&format!("HDEL k f {}", text(MAX_HASH_BYTES - 4)), "-ERR hash too large"),
        (&format!("PAWL.HSET many 1{}", fields(2731, " ")), "-ERR hash too large"),
        (&format!("HSET many{}", fields(2730, " ")), ":2730"),
        (&format!("HDEL many{};TYPE many", fields(2730, "")), ":2730\r\n+none"),
    ]);
}

#[test]
fn a_node_takes_the_longest_calls_that_a_proxy_can_make() {
    let (key, string) = ("k".repeat(512), "x".repeat(4096));
    for command in [
        format!("PAWL.HSET {key} 1 f {}", "x".repeat(MAX_HASH_BYTES - 5)),
        format!("HDEL {key}{}", " ".repeat(MAX_HASH_BYTES / 4)),
        format!("SET {key} {string} IFEQ {string} GET"),
    ] {
        let (mut proxy, mut node, mut frame) = (Client::new(), Client::new(), Vec::new());
        proxy.send(encode(&command));
        let (_, shard, operation) = proxy.node.running.remove(0);
        encode_frame(&mut frame, &Call { id: 1, shard, edition: 0, ask: Ask::Run(operation) });
        node.ask(&format!("PAWL.DIRECT {DIRECT_FORMAT}"));
        node.send(frame);
        assert_eq!(node.node.running.len(), 1, "{command:.10}");
    }
}

#[test]
fn every_command_keeps_to_its_users_rights_and_shows_its_key() {
    let writes = "SET _ v NX;SETNX _ v;DELIFEQ _ v;DELEX _;HSET _ f v;HMSET _ f v;HSETNX _ f v;\
                  HDEL _ f g;PAWL.HSET _ 1 f v";
    let reads = "HGET _ f;HMGET _ f g;HEXISTS _ f;HLEN _;HKEYS _;HVALS _;HGETALL _;\
                 PAWL.HGETALL _;PAWL.INFO _";
    for role in [Role::Reader, Role::Writer] {
        let (mut client, password, ..) = secured(role);
        client.ask(&format!("AUTH {password}"));
        for command in writes.split(';').chain(reads.split(';')) {
            let is_allowed = role == Role::Writer || reads.contains(command);
            let (own, other) = (command.replace('_', "m:1"), command.replace('_', "other"));
            assert_eq!(client.ask(&own).starts_with('-'), !is_allowed, "{own}");
            client.expect(&[
                (&other, "-NOPERM"),
                (&format!("COMMAND GETKEYS {own}"), "*1\r\n$3\r\nm:1\r\n"),
            ]);
        }
    }
}

#[test]
fn a_change_behind_an_uncertain_write_is_not_invited_to_come_again() {
    for change in ["SET k v NX", "SET k v GET", "DELIFEQ k v", "HSET k f v", "HDEL k f"] {
        for (failure, expected) in
            [(Failure::Uncertain, "-ERR not run"), (Failure::NoQuorum, "-TRYAGAIN")]
        {
            let mut client = Client::new();
            client.send(encode(&format!("{change};{change}")));
            client.end(0, Outcome::Failed(failure));
            assert!(client.settle().lines().nth(1).unwrap().starts_with(expected), "{change}");
            assert!(client.node.registers.is_empty());
        }
    }
}

#[test]
fn info_names_the_user_of_the_write_in_force() {
    let (mut client, password, ..) = secured(Role::Writer);
    let info = |client: &mut Client| {
        let reply = client.ask("PAWL.INFO m:1");
        Vec::from_iter(reply.lines().filter(|it| !it.starts_with('$') || *it == "$-1")).join(" ")
    };
    client.ask(&format!("AUTH {password}"));
    assert_eq!(info(&mut client), "*8 type none version :0 user $-1 time $-1");
    client.ask("PAWL.HSET m:1 3 f v");
    assert_eq!(info(&mut client), "*8 type hash version :3 user app time $-1");
    client.ask("PAWL.DEL m:1 4");
    assert_eq!(info(&mut client), "*8 type none version :4 user app time $-1");
    client.node.is_proxy = true;
    assert!(info(&mut client).contains("user remote"));
}
