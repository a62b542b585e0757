use std::fs;
use std::io::Read;

use pawl_core::{Outcome, Write};
use pawl_resp::{Denial, DenialReason};
use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::Value;

use super::*;

fn write(key: &[u8]) -> Entry {
    let attempt = Attempt::of(&Write::new(key, 0, Some(b"value")));
    attempt.end(&Outcome::Written { existed: false }, None).unwrap()
}

fn denial(reason: DenialReason, time: Micros) -> Entry {
    Entry::of_denial(Denial { reason, user: None, command: None, key: None }, time)
}

fn parse(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn any_key_stays_on_one_line_of_printable_ascii_and_can_be_read_back() {
    let text = ["\"}\n{\"event\":\"stop\"}", "\x1b[2J\x7f\u{9b}\u{2028}\u{202e}\\", "clé🔑\0", ""];
    for key in text.map(str::as_bytes).into_iter().chain([&b"\xff\n"[..], &[0xc3; 512]]) {
        let mut line = Vec::new();
        write(key).write_line(0, Some("\u{85}ann"), &mut line);
        assert_eq!(line.pop(), Some(b'\n'));
        assert!(line.iter().all(|byte| (b' '..=b'~').contains(byte)), "{}", line.escape_ascii());
        let line: Value = serde_json::from_slice(&line).unwrap();
        let from_hex = || hex::decode(line["key_hex"].as_str().unwrap()).unwrap();
        assert_eq!(line["key"].as_str().map_or_else(from_hex, Vec::from), key);
        assert_eq!(line["user"], "\u{85}ann");
    }
}

#[test]
fn a_file_that_hangs_holds_up_nobody_and_every_entry_is_written_or_counted() {
    const ENTRIES: usize = 3 * MOST_QUEUED;
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("pipe");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let text = thread::scope(|scope| {
        let reader = scope.spawn(|| fs::File::open(&path).unwrap());
        let log = std::sync::Arc::new(AuditLog::open(&path, 0).unwrap());
        let (mut reader, writer) = (reader.join().unwrap(), log.clone());
        scope.spawn(move || writer.write_out(|_| None));
        // Far more than the pipe takes, and nobody reads it yet.
        log.add((0..MOST_QUEUED / 2).map(|_| write(b"key")));
        (MOST_QUEUED / 2..ENTRIES).for_each(|_| log.add([write(b"key")]));
        assert!(log.dropped() > 0);
        scope.spawn(move || drop(Closer(&log)));
        let mut text = String::new();
        reader.read_to_string(&mut text).unwrap();
        text
    });
    let lines = parse(&text);
    let dropped: u64 = lines.iter().filter_map(|line| line["count"].as_u64()).sum();
    let written = lines.iter().filter(|line| line["event"] == "write").count();
    assert_eq!(written + dropped as usize, ENTRIES);
    assert_eq!([&lines[0]["event"], &lines[lines.len() - 1]["event"]], ["start", "stop"]);
}

#[test]
fn refusals_leave_room_for_writes_and_strangers_leave_room_for_users() {
    let dir = tempfile::tempdir().unwrap();
    let log = AuditLog::open(&dir.path().join("log"), 0).unwrap();
    let lost = |entries: &mut dyn Iterator<Item = Entry>| {
        let before = log.dropped();
        log.add(entries);
        log.dropped() - before
    };
    let strangers =
        |time| (0..MOST_OF_STRANGERS + 7).map(move |_| denial(DenialReason::NotLoggedIn, time));
    assert_eq!([lost(&mut strangers(0)), lost(&mut strangers(REFUSALS_PERIOD))], [7, 7]);
    // Each is of another user, so that no user's own limit is reached.
    let of_user = |number: usize| {
        let (reason, user) = (DenialReason::ReadOnly, number.to_string());
        let denial = Denial { reason, user: Some(&user), command: None, key: None };
        Entry::of_denial(denial, REFUSALS_PERIOD)
    };
    let users = |count| (0..count).map(of_user);
    assert_eq!(lost(&mut users(100)), 0);
    assert!(lost(&mut users(MOST_QUEUED)) > 0);
    assert_eq!(lost(&mut (0..MOST_QUEUED / 2).map(|_| write(b"key"))), 0);
}

#[test]
fn lines_follow_the_name_through_each_kind_of_rotation_and_never_join_a_torn_line() {
    let dir = tempfile::tempdir().unwrap();
    let (path, old) = (dir.path().join("log"), dir.path().join("log.1"));
    fs::write(&path, "torn").unwrap();
    let mut file = LogFile::open(&path).unwrap();
    let mut append = |line: &str| {
        file.append(&mut line.as_bytes()).unwrap();
        fs::read_to_string(&path).unwrap()
    };
    assert_eq!(append("a\n"), "torn\na\n");
    fs::rename(&path, &old).unwrap();
    assert_eq!(append("b\n"), "b\n");
    fs::rename(&path, &old).unwrap();
    fs::write(&path, "").unwrap();
    assert_eq!(append("c\n"), "c\n");
    fs::write(&path, "").unwrap();
    assert_eq!(append("d\n"), "d\n");
    assert_eq!(fs::read_to_string(&old).unwrap(), "b\n");
}

#[test]
fn a_users_refusals_are_limited_and_hide_nobody_elses() {
    let dir = tempfile::tempdir().unwrap();
    let log = AuditLog::open(&dir.path().join("log"), 0).unwrap();
    for (user, time) in [("ann", REFUSALS_PERIOD), ("bob", REFUSALS_PERIOD), ("ann", 0)] {
        let denial =
            Denial { reason: DenialReason::ReadOnly, user: Some(user), command: None, key: None };
        let before = log.dropped();
        log.add((0..1_007).map(|_| Entry::of_denial(denial, time)));
        assert_eq!(log.dropped() - before, 7);
    }
}

#[test]
fn a_start_records_a_gap_only_if_that_node_did_not_stop() {
    let dir = tempfile::tempdir().unwrap();
    let (path, line) = (dir.path().join("log"), |node, event| {
        format!("{{\"node\":{node},\"event\":\"{event}\"}}\n")
    });
    for (before, has_gap) in [
        (String::new(), false),
        (line(0, "stop") + &line(1, "write"), false),
        (line(0, "write") + &line(1, "stop"), true),
        (line(0, "start") + "{\"node\":0,\"event\":\"stop\0\0\0", true),
    ] {
        fs::write(&path, &before).unwrap();
        let log = AuditLog::open(&path, 0).unwrap();
        log.queue.lock().is_closing = true;
        log.write_out(|_| None);
        let added = parse(fs::read_to_string(&path).unwrap()[before.len()..].trim());
        assert_eq!(added[0]["after_gap"] == true, has_gap, "{before}");
    }
}
