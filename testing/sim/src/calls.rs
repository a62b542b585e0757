//! Puts conditional writes and hashes into the terms of the history checker, and takes them out again.

use pawl_check::NIL;
use pawl_check::changes::{self, FIELDS, Held, Reply};
use pawl_core::{Command, Contents, Failure, Fields, Outcome, Test, Value};

/// Returns the version with it. A value is its number, repeated to fill `size_bytes`.
pub fn command_of(command: changes::Command, size_bytes: usize) -> (u64, Command) {
    let bytes = |number: u64| Box::from(number.to_le_bytes().repeat(size_bytes / 8));
    let fields = |values: [u64; FIELDS]| {
        let set = (0..).zip(values).filter(|(_, value)| *value != NIL);
        let set: Vec<(_, Box<[u8]>)> = set.map(|(name, value)| ([name], bytes(value))).collect();
        Fields::new(set.iter().map(|(name, value)| (&name[..], &**value))).expect("it is small")
    };
    let value_of = |held| match held {
        Held::Nothing => None,
        Held::String(number) => Some(Value::String(bytes(number))),
        Held::Hash(values) => Some(Value::Hash(fields(values))),
    };
    let plain = match command {
        changes::Command::Read => unreachable!("it is a write"),
        changes::Command::Put { version, value } => {
            return (version, Command::Put(value_of(value)));
        }
        changes::Command::PutIf { test, value, returns_old } => {
            let test = match test {
                changes::Test::Always => Test::Always,
                changes::Test::Absent => Test::Absent,
                changes::Test::Present => Test::Present,
                changes::Test::Equals(number) => Test::Equals(bytes(number)),
            };
            Command::PutIf {
                test,
                value: value_of(value).map(|it| it.as_bytes().into()),
                returns_old,
            }
        }
        changes::Command::SetField { field, value: NIL, .. } => {
            Command::DeleteFields(vec![[field as u8].into()])
        }
        changes::Command::SetField { field, value, overwrites } => {
            let values = std::array::from_fn(|index| if index == field { value } else { NIL });
            Command::SetFields { fields: fields(values), overwrites }
        }
    };
    (0, plain)
}

pub fn reply_of(outcome: &Outcome) -> Reply {
    let number = |bytes: Option<&[u8]>| {
        bytes.map_or(NIL, |it| u64::from_le_bytes(*it.first_chunk().expect("8 bytes")))
    };
    match outcome {
        Outcome::Read(record) => {
            let Contents { version, value } = Contents::of(record.as_ref());
            let held = value.map_or(Held::Nothing, |value| match value {
                Value::String(bytes) => Held::String(number(Some(&bytes))),
                Value::Hash(it) => {
                    Held::Hash(std::array::from_fn(|name| number(it.get(&[name as u8]))))
                }
            });
            Reply::Read(version, held)
        }
        Outcome::Changed { count, old } => {
            Reply::Counted { count: *count, old: number(old.as_deref()) }
        }
        Outcome::Failed(Failure::WrongType) => Reply::WrongType,
        _ => Reply::Written,
    }
}
