//! The commands on registers: from arguments to operations, and from outcomes to a refusal.

use pawl_core::{Command, Failure, Key, MAX_KEY_BYTES, Operation, Outcome, ShardId, Write};
use smallvec::SmallVec;

use crate::command::Keyed;
use crate::login::Login;
use crate::pipeline::Step;
use crate::refusal::Refusal;
use crate::{Server, shard_of, slot, writes};

/// What a reply depends on, beside the outcomes.
pub struct Asked {
    pub verb: Keyed,
    /// 0 unless it is a write with a version.
    pub version: u64,
    /// It is a `SET` with `GET`.
    pub returns_old: bool,
    /// The fields that a read names. They are encoded, so that many short ones take little memory.
    names: Box<[u8]>,
}

impl Asked {
    pub fn names(&self) -> Vec<Vec<u8>> {
        borsh::from_slice(&self.names).expect("the command names fields")
    }
}

pub type Operations = SmallVec<[(ShardId, Operation); 1]>;

/// Checks the whole command first, so that a refusal means none of it ran.
pub fn parse(
    command: Keyed,
    arguments: &[&[u8]],
    login: &Login,
    server: &impl Server,
) -> Result<(Asked, Operations), Refusal> {
    let mut write = writes::parse(command, &arguments[1..])?;
    let returns_old = matches!(write, Some((_, Command::PutIf { returns_old: true, .. })));
    let version = write.as_ref().map_or(0, |&(version, _)| version);
    let mut asked = Asked { verb: command, version, returns_old, names: Box::default() };
    if matches!(command, Keyed::Hget | Keyed::Hmget | Keyed::Hexists) {
        writes::check_names(&arguments[1..])?;
        asked.names = borsh::to_vec(&arguments[1..]).expect("it is plain data").into();
    }
    let mut keys: SmallVec<[&[u8]; 4]> = command.keys(arguments).into();
    for key in &keys {
        if key.len() > MAX_KEY_BYTES {
            return Err(Refusal::KeyTooLarge(key.len()));
        }
        check_access(login, command.writes(), key)?;
    }
    if command == Keyed::Del {
        // A key named twice counts once.
        keys.sort_unstable();
        keys.dedup();
    }
    let operations = keys.iter().map(|&key| {
        let write = if keys.len() == 1 { write.take() } else { write.clone() };
        let operation = match write {
            Some((version, command)) => Write::of(key, version, command).into(),
            None if command == Keyed::Info && server.is_proxy() => {
                Operation::Inspect { key: Key::new(key) }
            }
            None => Operation::Read { key: Key::new(key) },
        };
        (shard_of(slot(key), server.shard_count()), operation)
    });
    Ok((asked, operations.collect()))
}

pub fn check_access(login: &Login, writes: bool, key: &[u8]) -> Result<(), Refusal> {
    if writes && !login.may_write() {
        Err(Refusal::MayNotWrite)
    } else if !login.covers(key) {
        Err(Refusal::OutsidePrefixes)
    } else {
        Ok(())
    }
}

/// A command fails if any step does. It may say that nothing was written only if no step wrote.
pub fn check(steps: &[Step]) -> Result<(), Refusal> {
    let Some(refusal) = steps.iter().find_map(refusal) else { return Ok(()) };
    let uncertain = |step: &&Step| *step.outcome() == Outcome::Failed(Failure::Uncertain);
    Err(if let Some(step) = steps.iter().find(uncertain) {
        Refusal::Uncertain(step.shard)
    } else if steps.iter().any(|step| matches!(step.outcome(), Outcome::Written { .. })) {
        Refusal::PartlyDeleted(Box::new(refusal))
    } else {
        refusal
    })
}

/// Whether reads of a command's keys show that its user may touch them all. A lost register does.
pub fn check_rights<'a>(reads: impl Iterator<Item = &'a Step>) -> Result<(), Refusal> {
    let refusals = reads.filter_map(refusal).filter(|it| !matches!(it, Refusal::Lost(_)));
    refusals.min_by_key(Refusal::is_open).map_or(Ok(()), Err)
}

fn refusal(step: &Step) -> Option<Refusal> {
    Refusal::of(step.outcome(), step.shard)
}
