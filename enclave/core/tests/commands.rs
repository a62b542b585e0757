//! What each command does to a register.

use pawl_core::{
    Authorship, Command, Contents, FIELD_OVERHEAD_BYTES, Failure, Fields, MAX_HASH_BYTES, Outcome,
    Tag, Test, Value,
};

const WRONG_TYPE: Outcome = Outcome::Failed(Failure::WrongType);

#[test]
fn a_condition_decides_whether_the_value_is_set() {
    let equals = |text: &str| Test::Equals(text.as_bytes().into());
    for (test, if_absent, if_old) in [
        (Test::Always, true, true),
        (Test::Absent, true, false),
        (Test::Present, false, true),
        (equals("old"), false, true),
        (equals(""), false, false),
    ] {
        for (before, passes) in [(None, if_absent), (string("old"), if_old)] {
            let old = before.as_ref().map(|it| it.as_bytes().into());
            let after = if passes { string("new") } else { before.clone() };
            let outcome = Outcome::Changed { count: passes.into(), old };
            assert_eq!(apply(before, &put_if(test.clone(), true)), (outcome, after));
        }
    }
}

#[test]
fn only_a_command_that_reads_the_value_minds_its_kind() {
    let held = hash(&[("a", "1")]);
    assert_eq!(apply(held.clone(), &put_if(Test::Absent, false)), (counted(0), held.clone()));
    assert_eq!(apply(held.clone(), &put_if(Test::Present, false)), (counted(1), string("new")));
    for reader in [put_if(Test::Always, true), put_if(Test::Equals([].into()), false)] {
        assert_eq!(apply(held.clone(), &reader), (WRONG_TYPE, held.clone()));
    }
    for command in [set(&[("a", "1")], true), delete(&["a"])] {
        assert_eq!(apply(string("old"), &command), (WRONG_TYPE, string("old")));
    }
}

#[test]
fn fields_keep_their_places_and_the_last_one_takes_the_register_with_it() {
    let (held, given) = (hash(&[("b", "1"), ("a", "2")]), [("c", "3"), ("b", "4"), ("c", "5")]);
    for (command, count, after) in [
        (set(&given, true), 1, hash(&[("b", "4"), ("a", "2"), ("c", "5")])),
        (set(&given, false), 1, hash(&[("b", "1"), ("a", "2"), ("c", "5")])),
        (set(&[("a", "6")], true), 0, hash(&[("b", "1"), ("a", "6")])),
        (delete(&["b", "b", "c"]), 1, hash(&[("a", "2")])),
        (delete(&["a", "b"]), 2, None),
    ] {
        assert_eq!(apply(held.clone(), &command), (counted(count), after));
    }
}

#[test]
fn a_hash_that_would_pass_its_limit_stays_as_it_was() {
    let full = hash(&[("a", &"x".repeat(MAX_HASH_BYTES - 1 - FIELD_OVERHEAD_BYTES))]);
    let refusal = Outcome::Failed(Failure::HashTooLarge);
    assert_eq!(apply(full.clone(), &set(&[("", "")], true)), (refusal, full.clone()));
    assert_eq!(apply(full, &set(&[("b", "1"), ("a", "")], true)).0, counted(1));
}

#[test]
fn a_version_blocks_all_but_a_higher_one_and_its_own_value_in_any_order() {
    let held = Contents { version: 7, value: hash(&[("a", "1"), ("b", "2")]) };
    let stale = Outcome::Stale { version: 7 };
    for (version, command, outcome) in [
        (0, set(&[("a", "1")], true), stale.clone()),
        (6, Command::Put(held.value.clone()), stale.clone()),
        (7, Command::Put(hash(&[("a", "1")])), stale),
        (7, Command::Put(hash(&[("b", "2"), ("a", "1")])), Outcome::Written { existed: true }),
    ] {
        let mut contents = held.clone();
        let applied = contents.apply(version, &command);
        assert_eq!((applied.outcome, applied.has_written, &contents), (outcome, false, &held));
    }
}

#[test]
fn a_write_that_raises_the_version_has_no_other_condition() {
    for command in [put_if(Test::Absent, false), set(&[("a", "1")], true), delete(&["a"])] {
        assert!(command.is_well_formed(0) && !command.is_well_formed(1));
    }
}

#[test]
fn fields_from_the_network_must_be_whole_and_distinct() {
    let decode = |bytes: &[u8]| borsh::from_slice::<Fields>(&borsh::to_vec(bytes).unwrap()).ok();
    let bytes = b"\x01\0a\x02\0bc";
    assert_eq!(decode(bytes), Some(fields(&[("a", "bc")])));
    assert!((1..bytes.len()).all(|length| decode(&bytes[..length]).is_none()));
    assert_eq!(decode(&bytes.repeat(2)), None);
}

/// The value passes through a record on its way out.
fn apply(value: Option<Value>, command: &Command) -> (Outcome, Option<Value>) {
    let mut contents = Contents { version: 0, value: value.clone() };
    let applied = contents.apply(0, command);
    assert!(applied.has_written || contents.value == value);
    (applied.outcome, Value::of(&contents.to_record(b"key", Tag::NONE, Authorship::default())))
}

fn counted(count: u32) -> Outcome {
    Outcome::Changed { count, old: None }
}

fn string(text: &str) -> Option<Value> {
    Some(Value::String(text.as_bytes().into()))
}

fn fields(pairs: &[(&str, &str)]) -> Fields {
    Fields::new(pairs.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes()))).unwrap()
}

fn hash(pairs: &[(&str, &str)]) -> Option<Value> {
    Some(Value::Hash(fields(pairs)))
}

fn put_if(test: Test, returns_old: bool) -> Command {
    Command::PutIf { test, value: Some(b"new"[..].into()), returns_old }
}

fn set(pairs: &[(&str, &str)], overwrites: bool) -> Command {
    Command::SetFields { fields: fields(pairs), overwrites }
}

fn delete(names: &[&str]) -> Command {
    Command::DeleteFields(names.iter().map(|name| name.as_bytes().into()).collect())
}
