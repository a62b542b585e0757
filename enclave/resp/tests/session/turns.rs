//! A popular key, a slow write or a sick shard holds up no work on a connection's other keys.

use pawl_core::{Failure, LONGEST_UNREAD, Operation, Outcome};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::node::{Client, encode};
use crate::ordering::words;

fn node_and_proxy() -> [Client; 2] {
    [false, true].map(|is_proxy| {
        let mut client = Client::new();
        client.node.is_proxy = is_proxy;
        client
    })
}

/// Ends the running operations that are `chosen`, and any such that they lead to. Gives their number.
fn apply_all(client: &mut Client, chosen: impl Fn(&Operation) -> bool) -> usize {
    let mut count = 0;
    while let Some(index) = client.node.running.iter().position(|(.., it)| chosen(it)) {
        client.apply(index);
        count += 1;
    }
    count
}

#[test]
fn reads_of_a_popular_key_hold_up_no_write_and_wait_for_none() {
    for mut client in node_and_proxy() {
        for key in 0..100 {
            client.send(encode(&format!("SET {key} 1")));
            client.send(encode("GET hot"));
        }
        assert_eq!(client.node.running.len(), 100 + 1);
        // The first began before the others came, and the second does for all of those.
        assert_eq!(apply_all(&mut client, |it| !it.is_write()), 2);
        assert!(client.out.is_empty());
        assert_eq!(apply_all(&mut client, Operation::is_write), 100);
        assert_eq!(client.settle(), "+OK\r\n$-1\r\n".repeat(100));
    }
}

#[test]
fn pairs_of_commands_on_their_own_keys_run_side_by_side() {
    for (first, second) in [("SET key 1", "GET key"), ("GET key", "SET key 1")] {
        for mut client in node_and_proxy() {
            for key in 0..100 {
                client.send(encode(&format!("{first};{second}").replace("key", &key.to_string())));
            }
            assert_eq!(client.node.running.len(), 100);
            // From the last to the first, so that none has its reply before the end.
            (0..100).rev().for_each(|index| client.apply(index));
            assert_eq!(client.node.running.len(), 100);
        }
    }
}

#[test]
fn a_sick_shards_popular_key_and_a_ping_hold_up_no_other_key() {
    for mut client in node_and_proxy() {
        for key in 0..300 {
            client.send(encode(&format!("GET sick;PING;SET {key} 1")));
            assert_eq!(apply_all(&mut client, Operation::is_write), 1);
        }
        client.node.clock += 2 * LONGEST_UNREAD;
        client.end(0, Outcome::Failed(Failure::NoQuorum));
        assert_eq!(words(&mut client), ["-TRYAGAIN +PONG +OK"; 300].join(" "));
    }
}

#[test]
fn a_proxys_delete_of_several_keys_holds_only_those_from_its_reads_to_its_end() {
    let [_, mut client] = node_and_proxy();
    client.ask("SET a 1");
    client.send(encode("SET slow 1;DEL a b;GET a;SET c 1"));
    assert_eq!(client.node.running.len(), 1 + 2 + 1);
    assert_eq!(apply_all(&mut client, |it| !it.is_write()), 2);
    assert_eq!(client.node.running.len(), 1 + 1 + 2);
    assert_eq!(words(&mut client), "+OK :1 $-1 +OK");
}

#[test]
fn it_deletes_nothing_if_a_read_fails_or_its_client_gives_up_meanwhile() {
    for (failure, expected) in [
        (Some(Failure::Forbidden), "-NOPERM :1"),
        (Some(Failure::NoQuorum), "-TRYAGAIN -TRYAGAIN"),
        (None, "-TRYAGAIN -TRYAGAIN"),
    ] {
        let [_, mut client] = node_and_proxy();
        client.ask("SET a 1");
        client.send(encode("DEL a b;EXISTS a"));
        match failure {
            Some(failure) => client.end(1, Outcome::Failed(failure)),
            None => client.session.on_held_up(),
        }
        assert_eq!(words(&mut client), expected);
        client.expect(&[("EXISTS a", ":1")]);
    }
}

#[test]
fn what_waits_for_its_turn_is_bounded() {
    for (command, most) in [(format!("SET a {}", "v".repeat(4096)), 17), ("GET a".into(), 1024)] {
        let mut client = Client::new();
        while client.session.wants_input() {
            client.send(encode(&command));
            assert!(client.session.unanswered() <= most);
        }
    }
}

#[test]
fn an_overload_that_begins_while_they_wait_sheds_all_but_a_share() {
    let mut client = Client::new();
    client.send(encode(&["EXISTS a"; 100].join(";")));
    client.node.is_shedding = true;
    let replies = client.settle();
    let count = |start| replies.lines().filter(|it| it.starts_with(start)).count();
    assert_eq!([count(":0"), count("-TRYAGAIN too many")], [16, 84]);
}

#[test]
fn so_is_what_has_ended_and_waits_for_its_reply() {
    let names = vec!["n".repeat(4000); 4].join(" ");
    for command in [
        format!("HMGET hash {names}"),
        format!("SET a {} GET", "v".repeat(4096)),
        "PAWL.INFO a".into(),
    ] {
        let [_, mut client] = node_and_proxy();
        client.ask(&format!("SET a {}", "v".repeat(4096)));
        client.send(encode("GET slow"));
        while client.session.wants_input() {
            client.send(encode(&command));
            (1..client.node.running.len()).for_each(|_| client.apply(1));
            assert!(client.session.unanswered() <= 256 + 16, "{command:.10}");
        }
    }
}

#[test]
fn a_discarded_read_is_told_to_try_again_only_if_nothing_behind_it_on_its_key_runs() {
    for (commands, ended, expected) in [
        ("GET a;SET b 2", 2, "-TRYAGAIN +OK"),
        ("GET a;GET a", 1, "-TRYAGAIN -TRYAGAIN"),
        ("GET a;SET a 2", 2, "-ERR +OK"),
        ("GET a;SET a 2", 1, "-ERR +OK"),
        ("GET a;DEL a slow", 1, "-ERR :2"),
        ("MGET a b;SET b 2", 1, "-ERR +OK"),
    ] {
        for mut client in node_and_proxy() {
            client.ask("SET a 1");
            client.send(encode(&format!("SET slow 1;{commands}")));
            (0..ended).for_each(|_| client.apply(1));
            client.session.discard_waiting();
            assert_eq!(client.session.waiting_bytes(), 0);
            assert_eq!(words(&mut client), format!("+OK {expected}"), "{commands}");
        }
    }
}

#[test]
fn a_deaf_client_is_given_few_copies_of_a_large_value() {
    let mut client = Client::new();
    client.ask(&format!("SET a {}", "v".repeat(4096)));
    client.send(encode(&["GET a"; 1000].join(";")));
    apply_all(&mut client, |_| true);
    assert!(client.out.len() < 150_000 && client.session.waits_for_output());
    assert_eq!(client.settle().lines().count(), 2000);
}

#[test]
fn a_read_shares_no_part_of_a_longer_command() {
    let mut client = Client::new();
    client.send(encode("MGET a b;GET a"));
    client.apply(0);
    client.end(0, Outcome::Failed(Failure::NoQuorum));
    assert_eq!(words(&mut client), "-TRYAGAIN -TRYAGAIN");
}

#[test]
fn a_waiting_command_is_refused_though_the_bar_has_ended_before_its_turn() {
    let mut client = Client::new();
    client.send(encode("SET a 1;SET b 1;MGET a b"));
    client.end(0, Outcome::Failed(Failure::Uncertain));
    while let Some(until) = client.withholds_until(0) {
        client.now = until;
    }
    client.send(encode("GET a"));
    assert_eq!(words(&mut client), "-UNCERTAIN +OK -ERR -ERR");
    client.expect(&[("GET a", "$-1")]);
}

proptest! {
    /// Whatever fails, and in whatever order: no key has two commands under way, and none runs behind a failure.
    #[test]
    fn commands_take_turns_on_each_key(
        commands in prop::collection::vec("GET [a-d]|SET [a-d] 1|(EXISTS|DEL)( [a-d]){1,3}|PING", 1..40),
        schedule in prop::collection::vec((any::<Index>(), prop::bool::weighted(0.1)), 240),
        is_proxy: bool,
    ) {
        let mut client = Client::new();
        client.node.is_proxy = is_proxy;
        client.send(encode(&commands.join(";")));
        for (operation, fails) in schedule {
            let running = &client.node.running;
            if running.is_empty() {
                break;
            }
            for (ticket, _, write) in running.iter().filter(|(.., it)| it.is_write()) {
                prop_assert!(running.iter().all(|(other, _, it)| other == ticket || it.key() != write.key()));
            }
            match operation.index(running.len()) {
                index if fails => client.end(index, Outcome::Failed(Failure::NoQuorum)),
                index => client.apply(index),
            }
        }
        let replies = client.settle();
        let replies = Vec::from_iter(replies.lines().filter(|it| *it != "1"));
        prop_assert_eq!(replies.len(), commands.len());
        let mut failed = Vec::new();
        for (command, reply) in commands.iter().zip(replies) {
            let keys = command.split(' ').filter(|it| ("a".."e").contains(it));
            if reply.starts_with('-') {
                failed.extend(keys);
            } else {
                prop_assert!(!keys.into_iter().any(|key| failed.contains(&key)), "{command} ran");
            }
        }
    }
}

#[test]
fn a_pipeline_goes_one_command_at_a_time_while_its_node_is_short_of_memory() {
    let mut client = Client::new();
    client.node.is_short_of_memory = true;
    client.send(encode("SET a 1;GET b;GET c;GET d"));
    client.apply(0);
    assert_eq!(client.node.running.len(), 1);
    client.node.is_short_of_memory = false;
    client.apply(0);
    assert_eq!(client.node.running.len(), 2);
    assert_eq!(client.settle(), "+OK\r\n$-1\r\n$-1\r\n$-1\r\n");
}

#[test]
fn a_command_on_many_keys_holds_no_fields_while_it_waits() {
    for (command, reply) in [("EXISTS", ":1\r\n"), ("MGET", "*2\r\n$-1\r\n$-1\r\n")] {
        let mut client = Client::new();
        client.ask(&format!("HSET hash field {}", "x".repeat(16_000)));
        client.send(encode(&format!("{command} hash missing")));
        client.apply(0);
        assert!((1..100).contains(&client.session.waiting_bytes()));
        assert_eq!(client.settle(), reply);
    }
}
