//! What each command answers.

use pawl_core::{Failure, Outcome};

use crate::node::{Client, encode};

#[test]
fn plain_registers() {
    Client::new().expect(&[
        ("GET a", "$-1\r\n"),
        ("set a 1", "+OK\r\n"),
        ("SET empty ", "+OK\r\n"),
        ("MGET a b empty a", "*4\r\n$1\r\n1\r\n$-1\r\n$0\r\n\r\n$1\r\n1\r\n"),
        ("EXISTS a a b", ":2\r\n"),
        ("TYPE a;TYPE b;STRLEN a;STRLEN b", "+string\r\n+none\r\n:1\r\n:0\r\n"),
        ("TTL a;PTTL b", ":-1\r\n:-2\r\n"),
        ("DEL a a b", ":1\r\n"),
        ("EXISTS a", ":0\r\n"),
        ("UNLINK a empty;GET empty", ":1\r\n$-1\r\n"),
    ]);
}

#[test]
fn versioned_registers() {
    Client::new().expect(&[
        ("PAWL.GET k", "*2\r\n:0\r\n$-1\r\n"),
        ("PAWL.SET k 8 new", "+OK"),
        ("PAWL.SET k 7 old", "-STALE version 8 "),
        ("SET k old", "-STALE version 8 "),
        ("PAWL.GET k", "*2\r\n:8\r\n$3\r\nnew\r\n"),
        ("PAWL.SET k 0 v", "-ERR the version"),
        ("PAWL.SET k -1 v", "-ERR the version"),
        ("PAWL.DEL k 9223372036854775808", "-ERR the version"),
        ("PAWL.DEL k 9223372036854775807", "+OK"),
        ("PAWL.GET k", "*2\r\n:9223372036854775807\r\n$-1\r\n"),
    ]);
}

#[test]
fn set_with_a_version_is_a_versioned_write() {
    Client::new().expect(&[
        ("SET k new VERSION 8", "+OK"),
        ("SET k old version 7", "-STALE version 8 "),
        ("SET k plain VERSION 0", "-ERR the version"),
        ("SET k plain VERSION", "-ERR SET takes no options"),
        ("SET k brief VERSION 9 EX 5", "-ERR syntax error: VERSION goes with no other"),
        ("PAWL.GET k", "*2\r\n:8\r\n$3\r\nnew\r\n"),
    ]);
}

#[test]
fn a_large_version_is_an_integer_only_for_a_client_that_will_not_round_it() {
    for (greeting, start) in [
        ("PING", ":"),
        ("HELLO 3;CLIENT SETINFO LIB-NAME redis-py", ":"),
        ("HELLO 3", "("),
        ("HELLO 3;CLIENT SETINFO LIB-NAME GlideJS", "("),
        ("INFO", "$16\r\n"),
    ] {
        let mut client = Client::new();
        client.ask(greeting);
        client.ask("PAWL.SET small 9007199254740991 v;PAWL.SET large 9007199254740993 v");
        client.expect(&[
            ("PAWL.GET small", "*2\r\n:9007199254740991\r\n"),
            ("PAWL.GET large", &format!("*2\r\n{start}9007199254740993\r\n")),
        ]);
    }
}

#[test]
fn the_connection_commands() {
    let mut client = Client::new();
    client.expect(&[
        ("HELLO 4", "-NOPROTO"),
        ("HELLO 3 SETNAME", "-ERR syntax"),
        ("GET a", "$-1\r\n"),
        ("HELLO 3 SETNAME app", "%7\r\n"),
        ("GET a", "_\r\n"),
        ("CLIENT GETNAME", "$3\r\napp\r\n"),
        ("CLIENT ID", ":7\r\n"),
        ("CLIENT SETINFO LIB-NAME x", "+OK"),
        ("CLIENT MAINT_NOTIFICATIONS ON", "-ERR unknown subcommand"),
        ("INFO persistence", "=30\r\ntxt:# Persistence\r\nloading:0\r\n\r\n"),
        ("CONFIG GET save", "%1\r\n$4\r\nsave\r\n$0\r\n\r\n"),
        ("RESET", "+RESET"),
        ("CLIENT GETNAME", "$-1\r\n"),
        ("SELECT 0;READONLY;PING;ECHO hi", "+OK\r\n+OK\r\n+PONG\r\n$2\r\nhi\r\n"),
        ("SELECT 1", "-ERR"),
        ("COMMAND INFO mget", "*1\r\n*10\r\n$4\r\nmget\r\n:-2\r\n*1\r\n+readonly\r\n:1\r\n:-1\r\n"),
        ("COMMAND GETKEYS PAWL.SET k 1 v", "*1\r\n$1\r\nk\r\n"),
    ]);
    assert_eq!(client.ask("GET a;QUIT;SET a 1"), "$-1\r\n+OK\r\n");
    assert!(client.session.should_close() && client.node.registers.is_empty());
}

#[test]
fn inline_commands() {
    let mut client = Client::new();
    client.send("\r\nSET k \"a b\"\nGET k\r\n");
    assert_eq!(client.settle(), "+OK\r\n$3\r\na b\r\n");
}

#[test]
fn what_a_register_cannot_do_is_refused() {
    let mut client = Client::new();
    client.expect(&[
        ("SET k v NX PX 5", "-ERR SET takes no options"),
        ("SET k v EX 5", "-ERR SET takes no options"),
        ("INCR k", "-ERR unknown command 'INCR'"),
        ("x\r\n+OK", "-ERR unknown command 'x\\r\\n+OK'"),
        ("SET k", "-ERR wrong number of arguments"),
    ]);
    assert!(client.node.registers.is_empty());
}

#[test]
fn nothing_in_a_transaction_is_written() {
    let mut client = Client::new();
    let replies = client.ask("MULTI;GET a;SET a 1;EXEC");
    assert!(replies.lines().all(|line| line.starts_with('-')), "{replies}");
    client.expect(&[("MULTI", "-ERR"), ("SET a 1", "-ERR not run"), ("EXEC", "-EXECABORT")]);
    assert!(client.node.registers.is_empty());
    client.expect(&[("SET a 1", "+OK")]);
}

/// go-redis reads no further once `MULTI` is refused, and uses the connection again unless more has come.
#[test]
fn the_refusal_of_multi_waits_for_a_command_that_is_on_its_way() {
    let (mut client, sent) = (Client::new(), encode("MULTI;SET a 1;EXEC"));
    let (start, rest) = sent.split_at(encode("MULTI").len() + 1);
    client.send(start);
    assert_eq!(client.settle(), "");
    client.send(rest);
    assert_eq!(client.settle().lines().filter(|line| line.starts_with('-')).count(), 3);
    assert!(client.node.registers.is_empty());
}

#[test]
fn a_read_that_comes_alone_does_not_end_a_transaction() {
    let mut client = Client::new();
    client.expect(&[("MULTI", "-ERR"), ("PING", "+PONG"), ("GET a", "$-1")]);
    client.expect(&[("SET a 1", "-ERR not run"), ("DISCARD", "-EXECABORT")]);
    assert!(client.node.registers.is_empty());
    client.expect(&[("SET a 2", "+OK")]);
}

#[test]
fn a_proxy_deletes_nothing_unless_its_user_may_delete_every_key() {
    let (forbidden, lost) = (Outcome::Failed(Failure::Forbidden), Outcome::Failed(Failure::Lost));
    for (found, reply, is_deleted) in [
        (forbidden, "-NOPERM", false),
        (Outcome::Failed(Failure::NoQuorum), "-TRYAGAIN", false),
        (lost, ":1", true),
    ] {
        let mut client = Client::new();
        client.node.is_proxy = true;
        client.ask("SET a 1");
        client.send(encode("DEL a b"));
        client.end(1, found);
        assert!(client.settle().starts_with(reply));
        assert_eq!(client.ask("GET a") == "$-1\r\n", is_deleted);
    }
}

#[test]
fn an_error_says_that_nothing_was_written_only_if_that_is_so() {
    use Failure::*;
    let written = || Outcome::Written { existed: false };
    let failed = Outcome::Failed;
    for (first, second, expected) in [
        (failed(NoQuorum), failed(Halted), "-TRYAGAIN "),
        (failed(Overloaded), failed(Overloaded), "-TRYAGAIN "),
        (failed(Halted), failed(Halted), "-CLUSTERDOWN shard 3 "),
        (failed(Lost), failed(Lost), "-LOST "),
        (failed(Lost), written(), "-UNCERTAIN "),
        (failed(OutOfMemory), failed(NoQuorum), "-OOM "),
        (Outcome::Stale { version: 3 }, failed(NoQuorum), "-STALE version 3 "),
        (failed(NoQuorum), failed(Uncertain), "-UNCERTAIN "),
        (failed(NoQuorum), written(), "-UNCERTAIN "),
        (written(), Outcome::Stale { version: 3 }, "-UNCERTAIN "),
    ] {
        let mut client = Client::new();
        client.send(encode("DEL a b"));
        client.end(0, first);
        assert!(client.out.is_empty(), "answered while a delete was under way");
        client.end(0, second);
        let reply = client.settle();
        assert!(reply.starts_with(expected), "{reply}");
    }
}

#[test]
fn a_lost_register_is_never_answered_as_missing() {
    for command in [
        "GET a",
        "MGET a b",
        "EXISTS a b",
        "PAWL.GET a",
        "PAWL.SET a 1 v",
        "SET a v",
        "HGETALL a",
        "HGET a f",
        "PAWL.INFO a",
        "SET a v NX",
    ] {
        let mut client = Client::new();
        client.send(encode(command));
        client.end(0, Outcome::Failed(Failure::Lost));
        let reply = client.settle();
        assert!(reply.starts_with("-LOST ") && reply.lines().count() == 1, "{command}: {reply}");
    }
}
