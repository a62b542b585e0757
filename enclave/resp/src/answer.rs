//! From the outcomes of a command on registers to its reply.

use std::collections::BTreeMap;

use pawl_core::{Authorship, Fields, Kind, MAX_HASH_BYTES, Outcome, Record, Tag};
use pawl_trust::Access;

use crate::command::Keyed;
use crate::keyed::{Asked, check};
use crate::pipeline::Step;
use crate::refusal::Refusal;
use crate::reply::Replies;

/// Only an `HMGET` that names a field again and again can pass this.
const MAX_HMGET_BYTES: usize = 4 * MAX_HASH_BYTES;
const TOO_MANY_REPEATS: Refusal = Refusal::Invalid("reply too large: name each field only once");

/// After an error it has written nothing.
pub fn answer(
    asked: &Asked,
    steps: &[Step],
    access: Option<&Access>,
    replies: &mut Replies,
) -> Result<(), Refusal> {
    check(steps)?;
    let first = steps[0].outcome();
    let kinds = || steps.iter().map(|step| kind(record(step.outcome())));
    let version = || Tag::of(record(first)).version;
    let fields = || Fields::of(record(first)).ok_or(Refusal::WrongType);
    match (asked.verb, first) {
        (Keyed::Get, _) => replies.bulk_or_nil(string(first)?),
        (Keyed::Mget, _) => {
            replies.array(steps.len());
            steps.iter().for_each(|it| replies.bulk_or_nil(string(it.outcome()).unwrap_or(None)));
        }
        (Keyed::VersionedGet, _) => {
            let value = string(first)?;
            replies.array(2).version(version()).bulk_or_nil(value);
        }
        (Keyed::Strlen, _) => _ = replies.integer(string(first)?.map_or(0, <[u8]>::len)),
        (Keyed::Type, _) => replies.status(type_name(record(first))),
        (Keyed::Ttl, _) => _ = replies.integer(kind(record(first)).map_or(-2, |_| -1)),
        (Keyed::Exists, _) => _ = replies.integer(kinds().flatten().count()),
        (Keyed::Info, Outcome::Inspected { user, .. }) => {
            put_info(record(first), user.as_deref(), replies)
        }
        (Keyed::Info, _) => put_info(record(first), author(record(first), access), replies),

        (Keyed::Hget, _) => replies.bulk_or_nil(fields()?.get(&asked.names()[0])),
        (Keyed::Hexists, _) => {
            replies.integer(u8::from(fields()?.get(&asked.names()[0]).is_some()));
        }
        (Keyed::Hmget, _) => put_named(&fields()?, &asked.names(), replies)?,
        (Keyed::Hlen, _) => _ = replies.integer(fields()?.len()),
        (Keyed::Hkeys | Keyed::Hvals, _) => {
            let (fields, wants_names) = (fields()?, asked.verb == Keyed::Hkeys);
            let parts = fields.iter().map(|(name, value)| if wants_names { name } else { value });
            parts.fold(replies.array(fields.len()), Replies::bulk);
        }
        (Keyed::Hgetall, _) => put_all(&fields()?, replies),
        (Keyed::VersionedHgetall, _) => put_all(&fields()?, replies.array(2).version(version())),

        (Keyed::Del, _) => {
            let existed = |step: &&Step| *step.outcome() == Outcome::Written { existed: true };
            replies.integer(steps.iter().filter(existed).count());
        }
        (Keyed::Set, Outcome::Changed { old, .. }) if asked.returns_old => {
            replies.bulk_or_nil(old.as_deref())
        }
        (Keyed::Set, Outcome::Changed { count: 0, .. }) => replies.bulk_or_nil(None),
        (Keyed::Set | Keyed::Hmset, _)
        | (Keyed::VersionedSet | Keyed::VersionedDel | Keyed::VersionedHset, _) => replies.ok(),
        (Keyed::Setnx | Keyed::Delifeq | Keyed::Delex, _)
        | (Keyed::Hset | Keyed::Hsetnx | Keyed::Hdel, _) => {
            let Outcome::Changed { count, .. } = first else {
                unreachable!("a change ends as one or fails")
            };
            replies.integer(*count);
        }
    }
    Ok(())
}

/// As `TYPE` gives it.
pub fn type_name(record: Option<&Record>) -> &'static str {
    match kind(record) {
        None => "none",
        Some(Kind::String) => "string",
        Some(Kind::Hash) => "hash",
    }
}

/// The user who wrote it, if the record names one.
pub fn author<'a>(record: Option<&Record>, access: Option<&'a Access>) -> Option<&'a str> {
    access?.user_of(record?.authorship().password)
}

/// The time is in milliseconds since the Unix epoch.
fn put_info(record: Option<&Record>, user: Option<&str>, replies: &mut Replies) {
    replies.map(4).bulk("type").bulk(type_name(record));
    replies.bulk("version").version(Tag::of(record).version);
    replies.bulk("user").bulk_or_nil(user.map(str::as_bytes));
    match record.map(Record::authorship).and_then(Authorship::unix_millis) {
        Some(time) => _ = replies.bulk("time").integer(time),
        None => replies.bulk("time").bulk_or_nil(None),
    }
}

pub fn put_all(fields: &Fields, replies: &mut Replies) {
    replies.map(fields.len());
    fields.iter().for_each(|(name, value)| _ = replies.bulk(name).bulk(value));
}

fn put_named(fields: &Fields, names: &[Vec<u8>], replies: &mut Replies) -> Result<(), Refusal> {
    let by_name = BTreeMap::from_iter(fields.iter());
    let values = Vec::from_iter(names.iter().map(|name| by_name.get(&name[..]).copied()));
    if values.iter().flatten().map(|value| value.len()).sum::<usize>() > MAX_HMGET_BYTES {
        return Err(TOO_MANY_REPEATS);
    }
    replies.array(values.len());
    values.into_iter().for_each(|value| replies.bulk_or_nil(value));
    Ok(())
}

fn record(outcome: &Outcome) -> Option<&Record> {
    let (Outcome::Read(record) | Outcome::Inspected { record, .. }) = outcome else {
        unreachable!("a read ends as one or fails")
    };
    record.as_ref()
}

/// `None` if the register is absent.
fn kind(record: Option<&Record>) -> Option<Kind> {
    record.filter(|record| record.value().is_some()).map(Record::kind)
}

fn string(outcome: &Outcome) -> Result<Option<&[u8]>, Refusal> {
    match record(outcome) {
        Some(record) if record.kind() == Kind::Hash => Err(Refusal::WrongType),
        record => Ok(record.and_then(Record::value)),
    }
}
