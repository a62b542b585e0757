//! From the arguments of a command that writes to what it does to its register.

use pawl_core::{
    Command, FIELD_OVERHEAD_BYTES, Fields, MAX_HASH_BYTES, MAX_VALUE_BYTES, MAX_VERSION, Test,
    Value,
};

use crate::command::{Keyed, is};
use crate::refusal::Refusal;
use crate::wire;

const TWO_CONDITIONS: Refusal = Refusal::Syntax("SET takes only one of NX, XX and IFEQ");
const VERSION_AND_MORE: Refusal = Refusal::Syntax("VERSION goes with no other option");
const DELEX_USAGE: Refusal = Refusal::Syntax("the only condition of DELEX is IFEQ value");

/// Gives the version, which is 0 for a plain write, and the command. `None` for a read.
///
/// The `arguments` are those after the first key, and there are as many as the command needs.
pub fn parse(verb: Keyed, arguments: &[&[u8]]) -> Result<Option<(u64, Command)>, Refusal> {
    let put_if = |test, value| (0, Command::PutIf { test, value, returns_old: false });
    let set_fields =
        |overwrites| fields(arguments).map(|fields| (0, Command::SetFields { fields, overwrites }));
    Ok(Some(match (verb, arguments) {
        (Keyed::Set, [value, options @ ..]) => set(string(value)?, options)?,
        (Keyed::VersionedSet, [number, value]) => (version(number)?, put(string(value)?)),
        (Keyed::Del, _) => (0, Command::Put(None)),
        (Keyed::VersionedDel, [number]) => (version(number)?, Command::Put(None)),
        (Keyed::Setnx, [value]) => put_if(Test::Absent, Some(string(value)?)),
        (Keyed::Delifeq, [old]) => put_if(Test::Equals(string(old)?), None),
        (Keyed::Delex, []) => put_if(Test::Present, None),
        (Keyed::Delex, [word, old]) if is(word, "IFEQ") => put_if(Test::Equals(string(old)?), None),
        (Keyed::Delex, _) => return Err(DELEX_USAGE),
        (Keyed::Hset | Keyed::Hmset, _) => set_fields(true)?,
        (Keyed::Hsetnx, _) => set_fields(false)?,
        (Keyed::Hdel, names) => {
            check_names(names)?;
            (0, Command::DeleteFields(names.iter().copied().map(Box::from).collect()))
        }
        (Keyed::VersionedHset, [number, pairs @ ..]) => {
            (version(number)?, Command::Put(Some(Value::Hash(fields(pairs)?))))
        }
        _ => return Ok(None),
    }))
}

/// One command names no more fields than a hash could hold.
pub fn check_names(names: &[impl AsRef<[u8]>]) -> Result<(), Refusal> {
    let bytes: usize = names.iter().map(|name| FIELD_OVERHEAD_BYTES + name.as_ref().len()).sum();
    if bytes <= MAX_HASH_BYTES { Ok(()) } else { Err(Refusal::HashTooLarge) }
}

fn set(value: Box<[u8]>, mut options: &[&[u8]]) -> Result<(u64, Command), Refusal> {
    match options {
        [] => return Ok((0, put(value))),
        [word, number] if is(word, "VERSION") => return Ok((version(number)?, put(value))),
        _ => {}
    }
    let (mut test, mut returns_old) = (Test::Always, false);
    while let Some(word) = options.split_off_first() {
        let given = match (&word.to_ascii_uppercase()[..], options) {
            (b"GET", _) => {
                returns_old = true;
                continue;
            }
            (b"NX", _) => Test::Absent,
            (b"XX", _) => Test::Present,
            (b"IFEQ", [old, rest @ ..]) => {
                options = rest;
                Test::Equals(string(old)?)
            }
            (b"VERSION", [_, ..]) => return Err(VERSION_AND_MORE),
            _ => return Err(Refusal::SetOptions),
        };
        let is_repeated = given == test && !matches!(test, Test::Equals(_));
        if test != Test::Always && !is_repeated {
            return Err(TWO_CONDITIONS);
        }
        test = given;
    }
    Ok((0, Command::PutIf { test, value: Some(value), returns_old }))
}

fn put(value: Box<[u8]>) -> Command {
    Command::Put(Some(Value::String(value)))
}

fn string(value: &[u8]) -> Result<Box<[u8]>, Refusal> {
    let fits = value.len() <= MAX_VALUE_BYTES;
    fits.then(|| value.into()).ok_or(Refusal::ArgumentTooLarge(value.len()))
}

fn fields(pairs: &[&[u8]]) -> Result<Fields, Refusal> {
    let pairs = pairs.as_chunks().0.iter().map(|&[name, value]| (name, value));
    Fields::new(pairs).ok_or(Refusal::HashTooLarge)
}

fn version(digits: &[u8]) -> Result<u64, Refusal> {
    wire::number(digits).filter(|v| (1..=MAX_VERSION).contains(v)).ok_or(Refusal::BadVersion)
}
