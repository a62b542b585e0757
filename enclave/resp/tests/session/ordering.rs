//! The pipelining rule, and the bounds on what one connection may have under way.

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
    assert!(!client.session.wants_input());
    client.apply(0);
    assert_eq!(client.node.running.len(), 2);
}

#[test]
fn a_client_that_does_not_read_gets_about_a_megabyte() {
    let mut client = Client::new();
    let value = "v".repeat(4096);
    (0..1000).for_each(|key| _ = client.ask(&format!("SET {key} {value}")));
    let reads: String = (0..1000).map(|key| format!("GET {key}\n")).collect();
    for (flood, replies) in [(reads, 1000 * 2), ("CLUSTER INFO\n".repeat(20_000), 20_000 * 9)] {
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
