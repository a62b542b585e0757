//! The commands on registers: from arguments to operations, and from outcomes to a reply.

use pawl_core::{
    Failure, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION, Operation, Outcome, Record, ShardId,
    Tag,
};
use smallvec::SmallVec;

use crate::command::{Keyed, is};
use crate::login::Login;
use crate::pipeline::Step;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{shard_of, slot, wire};

/// Checks the whole command first, so that a refusal means none of it ran.
pub fn operations<'a>(
    command: Keyed,
    arguments: &[&'a [u8]],
    login: &Login,
    shards: usize,
) -> Result<impl Iterator<Item = (ShardId, Operation)> + use<'a>, Refusal> {
    let (version, value) = match (command, arguments) {
        (Keyed::Set, [_, value]) => (0, Some(*value)),
        (Keyed::Set, [_, value, option, version]) if is(option, "VERSION") => {
            (parse_version(version)?, Some(*value))
        }
        (Keyed::Set, _) => return Err(Refusal::SetOptions),
        (Keyed::VersionedSet, [_, version, value]) => (parse_version(version)?, Some(*value)),
        (Keyed::VersionedDel, [_, version]) => (parse_version(version)?, None),
        _ => (0, None),
    };
    if let Some(value) = value.filter(|value| value.len() > MAX_VALUE_BYTES) {
        return Err(Refusal::ArgumentTooLarge(value.len()));
    }
    if command.writes() && !login.may_write() {
        return Err(Refusal::MayNotWrite);
    }
    let mut keys: SmallVec<[&[u8]; 4]> = command.keys(arguments).into();
    for key in &keys {
        if key.len() > MAX_KEY_BYTES {
            return Err(Refusal::KeyTooLarge(key.len()));
        } else if !login.covers(key) {
            return Err(Refusal::OutsidePrefixes);
        }
    }
    if command == Keyed::Del {
        // A key named twice counts once.
        keys.sort_unstable();
        keys.dedup();
    }
    Ok(keys.into_iter().map(move |key| {
        let shard = shard_of(slot(key), shards);
        match command.writes() {
            true => (shard, Operation::write(key, version, value)),
            false => (shard, Operation::Read { key: Key::new(key) }),
        }
    }))
}

pub fn answer(command: Keyed, steps: &[Step], replies: &mut Replies) -> Result<(), Refusal> {
    check(steps)?;
    match command {
        Keyed::Get => replies.bulk_or_nil(value(&steps[0])),
        Keyed::Mget => {
            replies.array(steps.len());
            steps.iter().for_each(|step| replies.bulk_or_nil(value(step)));
        }
        Keyed::VersionedGet => {
            let version = Tag::of(record(&steps[0])).version;
            replies.array(2).version(version).bulk_or_nil(value(&steps[0]));
        }
        Keyed::Type => replies.status(if value(&steps[0]).is_some() { "string" } else { "none" }),
        Keyed::Strlen => _ = replies.integer(value(&steps[0]).map_or(0, <[u8]>::len)),
        Keyed::Ttl => _ = replies.integer(if value(&steps[0]).is_some() { -1 } else { -2 }),
        Keyed::Exists => _ = replies.integer(steps.iter().filter_map(value).count()),
        Keyed::Del => {
            let existed = |step: &&Step| *step.outcome() == Outcome::Written { existed: true };
            replies.integer(steps.iter().filter(existed).count());
        }
        Keyed::Set | Keyed::VersionedSet | Keyed::VersionedDel => replies.ok(),
    }
    Ok(())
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
pub fn check_rights(reads: &[Step]) -> Result<(), Refusal> {
    let refusals = reads.iter().filter_map(refusal).filter(|it| !matches!(it, Refusal::Lost(_)));
    refusals.min_by_key(Refusal::is_open).map_or(Ok(()), Err)
}

fn refusal(step: &Step) -> Option<Refusal> {
    Refusal::of(step.outcome(), step.shard)
}

fn record(step: &Step) -> Option<&Record> {
    let Outcome::Read(record) = step.outcome() else { unreachable!("a read ends as one or fails") };
    record.as_ref()
}

fn value(step: &Step) -> Option<&[u8]> {
    record(step)?.value()
}

fn parse_version(digits: &[u8]) -> Result<u64, Refusal> {
    wire::number(digits).filter(|v| (1..=MAX_VERSION).contains(v)).ok_or(Refusal::BadVersion)
}
