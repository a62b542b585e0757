//! Passwords, roles and prefixes.

use pawl_core::{Failure, Outcome};
use pawl_plan::{OperatorFolder, PlanArgs, plan};
use pawl_trust::Role;
use tempfile::TempDir;

use crate::node::{Client, encode};

/// A client of a cluster whose user `app` has this role under `m:`, and that user's password.
pub fn secured(role: Role) -> (Client, String, OperatorFolder, TempDir) {
    let temporary = TempDir::new().unwrap();
    let dir = temporary.path().join("plan");
    plan(&PlanArgs::loopback(&dir, 5, 1, 7000)).unwrap();
    let mut operator = OperatorFolder::open(&dir).unwrap();
    let password = operator.add_user("app", role, vec!["m:".into()]).unwrap();
    let mut client = Client::new();
    client.node.access = Some((*operator.access).clone());
    (client, password, operator, temporary)
}

#[test]
fn a_stranger_learns_nothing_and_is_given_little_room() {
    let (mut client, password, ..) = secured(Role::Reader);
    client.expect(&[
        ("GET m:1", "-NOAUTH"),
        (&format!("SET m:1 {}", "v".repeat(4096)), "-NOAUTH"),
        ("CLUSTER SLOTS", "-NOAUTH"),
        ("PAWL.SCAN 0", "-NOAUTH"),
        ("HELLO 3", "-NOAUTH"),
        ("HELLO 3 AUTH app wrong", "-WRONGPASS"),
        (&format!("AUTH writer {password}"), "-WRONGPASS"),
        (&format!("AUTH {0} {0}", "x".repeat(4000)), "-ERR request too large"),
        (&format!("HELLO 3 AUTH app {password};GET m:1"), "%7"),
        ("GET m:1", "_"),
        ("SET m:1 v", "-NOPERM"),
        ("PAWL.DEL m:1 1", "-NOPERM"),
        ("RESET;GET m:1", "+RESET\r\n-NOAUTH"),
    ]);
}

#[test]
fn a_password_is_called_wrong_only_once_a_quorum_has_answered() {
    let failures = [Failure::NoQuorum, Failure::Halted].map(|it| (Outcome::Failed(it), "-LOADING"));
    for (outcome, reply) in failures.into_iter().chain([(Outcome::Read(None), "-WRONGPASS")]) {
        let (mut client, ..) = secured(Role::Reader);
        client.send(encode("AUTH app wrong"));
        client.end(0, outcome);
        client.expect(&[("PING", reply)]);
    }
}

/// The read may itself bring a list that this worker has yet to take.
#[test]
fn nor_by_a_node_that_knows_that_it_may_lack_users() {
    for outcome in [Outcome::Read(None), Outcome::Failed(Failure::Halted)] {
        let (mut client, ..) = secured(Role::Reader);
        client.send(encode("AUTH app wrong"));
        client.node.may_lack_users = true;
        client.end(0, outcome);
        client.expect(&[("PING", "-LOADING"), ("AUTH app wrong", "-LOADING")]);
    }
}

#[test]
fn one_key_outside_the_prefixes_stops_the_whole_command() {
    let (mut client, password, ..) = secured(Role::Writer);
    client.expect(&[
        (&format!("AUTH {password}"), "+OK"),
        ("SET m:1 v", "+OK"),
        ("DEL m:1 other", "-NOPERM"),
        ("MGET m:1 other", "-NOPERM"),
        ("EXISTS m:1", ":1"),
    ]);
}

#[test]
fn a_scan_shows_only_the_users_prefixes() {
    let (mut client, password, ..) = secured(Role::Reader);
    client.expect(&[(&format!("AUTH {password}"), "+OK")]);
    client.send("PAWL.SCAN 0 COUNT 1\n");
    let keys = [&b"m:1"[..], b"other"].map(pawl_core::Key::new);
    client.end(0, pawl_core::Outcome::Listed(keys.into_iter().collect()));
    assert_eq!(client.settle(), "*2\r\n$1\r\n1\r\n*1\r\n$3\r\nm:1\r\n");
    client.send("PAWL.SCAN 0 MATCH other* COUNT 1\n");
    client
        .end(0, pawl_core::Outcome::Listed([pawl_core::Key::new(b"other")].into_iter().collect()));
    assert_eq!(client.settle(), "*2\r\n$1\r\n1\r\n*0\r\n");
    client.send("SCAN 0\n");
    let keys = [&b"m:1"[..], b"other"].map(pawl_core::Key::new);
    client.end(0, pawl_core::Outcome::Listed(keys.into_iter().collect()));
    assert_eq!(client.settle(), "*2\r\n$3\r\n256\r\n*1\r\n$3\r\nm:1\r\n");
}

#[test]
fn an_open_connection_outlives_a_rotation_but_not_its_end() {
    let (mut client, password, mut operator, _dir) = secured(Role::Writer);
    client.expect(&[(&format!("AUTH app {password}"), "+OK")]);
    operator.rotate_user("app").unwrap();
    operator.deliver_password("app").unwrap();
    client.node.access = Some((*operator.access).clone());
    client.expect(&[("SET m:1 v", "+OK")]);
    operator.finish_rotation("app").unwrap();
    client.node.access = Some((*operator.access).clone());
    client.expect(&[("GET m:1", "-NOAUTH")]);
}

#[test]
fn a_revocation_withholds_a_read_under_way_but_not_the_news_of_a_write() {
    let (mut client, password, mut operator, _dir) = secured(Role::Writer);
    client.expect(&[(&format!("AUTH app {password}"), "+OK"), ("SET m:1 secret", "+OK")]);
    client.send("GET m:1\nSET m:2 v\n");
    operator.remove_user("app").unwrap();
    client.node.access = Some((*operator.access).clone());
    assert_eq!(client.settle(), "-NOAUTH Authentication required.\r\n+OK\r\n");
}

#[test]
fn a_write_that_waits_for_its_turn_is_refused_once_its_password_is_revoked() {
    let (mut client, password, mut operator, _folder) = secured(Role::Writer);
    client.ask(&format!("AUTH {password}"));
    client.send(encode("SET m:1 first;SET m:1 second"));
    operator.remove_user("app").unwrap();
    client.node.access = Some((*operator.access).clone());
    client.apply(0);
    assert!(client.node.running.is_empty());
    assert!(client.settle().starts_with("+OK\r\n-NOAUTH"));
}
