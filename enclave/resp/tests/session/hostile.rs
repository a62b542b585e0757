//! Input that is too large, or is not the protocol at all.

use pawl_resp::{Lag, Transport};
use proptest::prelude::*;

use crate::node::{Client, encode};

#[test]
fn the_limits_are_exact_and_keep_the_connection() {
    let text = |length| "x".repeat(length);
    let mut client = Client::new();
    client.expect(&[
        (&format!("SET {} v", text(513)), "-ERR key too large: 513 bytes"),
        (&format!("DEL a {}", text(513)), "-ERR key too large"),
        (&format!("SET k {}", text(4097)), "-ERR argument too large: 4097 bytes"),
        (&format!("DEL{}", " k".repeat(1025)), "-ERR too many arguments"),
        (&format!("DEL{}", format!(" {}", text(500)).repeat(1000)), "-ERR request too large"),
    ]);
    client.send(format!("SET k {}\n", text(4097)));
    assert!(client.settle().starts_with("-ERR argument too large"));
    client.send(format!("COMMAND DOCS{}\n", " del".repeat(1024)));
    assert!(client.settle().starts_with("-ERR too many arguments"));
    assert!(client.node.registers.is_empty());
    client.expect(&[
        (&format!("SET {} {}", text(512), text(4096)), "+OK"),
        (&format!("EXISTS{}", " k".repeat(1024)), ":0"),
    ]);
}

#[test]
fn commands_inside_an_oversized_value_do_not_run() {
    let mut client = Client::new();
    let bait = "SET evil 1\r\n".repeat(1000);
    client.send(format!("*3\r\n$3\r\nSET\r\n${}\r\n", 100 * bait.len()));
    assert!(client.settle().starts_with("-ERR argument too large"));
    (0..100).for_each(|_| client.send(&bait));
    client.send(format!("\r\n${}\r\n{bait}\r\n", bait.len()));
    assert_eq!(client.ask("EXISTS evil"), ":0\r\n");
}

#[test]
fn garbage_ends_the_connection_after_the_replies_that_are_due() {
    let endless = "x".repeat(300_000);
    for garbage in [
        "*1\r\n:1\r\n",
        "*-5\r\n",
        "*1\r\n$99999999999\r\n",
        "*1\r\n$1\r\nab\r\n",
        "GET \"open\n",
        "POST / HTTP/1.1\r\n",
        &endless,
    ] {
        let mut client = Client::new();
        client.send([&encode("GET a"), garbage.as_bytes(), b"\nSET a 1\n"].concat());
        assert!(client.settle().starts_with("$-1\r\n-ERR Protocol error"), "{garbage:.40}");
        assert!(client.session.should_close() && client.node.registers.is_empty());
    }
}

#[test]
fn values_that_wait_behind_a_slow_step_count_against_the_budget_and_can_be_discarded() {
    let mut client = Client::new();
    client.expect(&[(&format!("SET k {}", "x".repeat(4096)), "+OK")]);
    client.send(encode(&format!("SET slow 1;MGET{}", " k".repeat(100))));
    client.apply(1);
    assert!(lag(&client).is_none(), "an ordinary pipeline does not lag");
    (1..100).for_each(|_| client.apply(1));
    assert!(lag(&client).unwrap().held_bytes > 100 * 4096);
    client.session.discard_waiting();
    assert!(lag(&client).is_none());
    assert!(client.settle().starts_with("+OK\r\n-TRYAGAIN"));
}

#[test]
fn a_long_request_behind_a_slow_one_is_left_in_the_socket_and_is_no_fault() {
    let mut client = Client::new();
    let long = encode(&format!("EXISTS{}", format!(" {}", "k".repeat(200)).repeat(1000)));
    let mut pieces = long.chunks(16 << 10);
    client.send(encode("SET slow 1"));
    while client.session.wants_input() {
        client.send(pieces.next().unwrap());
    }
    assert!(lag(&client).is_none() && client.session.buffered_bytes() <= 64 << 10);
    client.apply(0);
    assert!(client.session.is_in_a_long_request());
    pieces.for_each(|piece| client.send(piece));
    assert_eq!(client.settle(), "+OK\r\n:0\r\n");
}

fn lag(Client { session, .. }: &Client) -> Option<Lag> {
    let transport = Transport { waiting_bytes: session.waiting_bytes(), ..Transport::default() };
    Lag::of(session, transport, None, 0)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_input_panics_or_hangs(chunks in prop::collection::vec(
        "(H?(GET|SET|DEL)|HM[GS]ET|H?SETNX|DEL(EX|IFEQ)|PAWL\\.(H?SET|DEL|SCAN|INFO|HGETALL)|\
         HELLO|AUTH|CLIENT|CLUSTER|COMMAND|CONFIG|INFO)\
         ( (GETKEYS|INFO|DOCS|GET|SET|COUNT|AUTH|SETNAME|KEYSLOT|NX|IFEQ|[0-9]{1,20}|\"\")){0,4}\n|\
         [*$]-?[0-9]{1,5}\r\n|[\"'\\\\\r\n a\u{e9}]{1,6}",
        1..20,
    )) {
        let mut client = Client::new();
        for chunk in chunks {
            client.send(chunk);
            client.settle();
        }
    }
}
