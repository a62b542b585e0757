//! `PAWL.WATCH`: from its arguments to the keys to watch, and from an answer to its reply.

use pawl_core::{
    Change, Cursor, Fields, Key, Kind, LastAnswer, MAX_KEY_BYTES, Micros, Record, ShardId, Tag,
    WatchAnswer,
};

use crate::login::Login;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{shard_of, slot, wire};

/// So that the watches of a client that has vanished do end.
pub const MAX_WATCH_TIMEOUT_MS: u64 = 3_600_000;

/// What a client waits for.
pub struct WatchRequest<'a> {
    pub user: &'a str,
    pub keys: Vec<(ShardId, Key, Option<Cursor>)>,
    pub timeout: Micros,
    pub last_answer: LastAnswer,
}

/// `arguments` are the timeout, and then pairs.
pub fn parse<'a>(
    arguments: &[&[u8]],
    login: &'a Login,
    shards: usize,
    last_answer: LastAnswer,
) -> Result<WatchRequest<'a>, Refusal> {
    let timeout_ms = wire::number(arguments[0]).filter(|&it| it <= MAX_WATCH_TIMEOUT_MS);
    let timeout = timeout_ms.ok_or(Refusal::BadTimeout)? * 1_000;
    let watch = |&[key, cursor]: &[&[u8]; 2]| {
        if key.len() > MAX_KEY_BYTES {
            return Err(Refusal::KeyTooLarge(key.len()));
        } else if !login.covers(key) {
            return Err(Refusal::OutsidePrefixes);
        }
        let cursor = (cursor != b"0").then(|| Cursor::parse(cursor).ok_or(Refusal::BadCursor));
        Ok((shard_of(slot(key), shards), Key::new(key), cursor.transpose()?))
    };
    let keys = arguments[1..].as_chunks().0.iter().map(watch).collect::<Result<_, _>>()?;
    Ok(WatchRequest { user: login.user(), keys, timeout, last_answer })
}

/// After an error it has written nothing.
pub fn answer(answer: WatchAnswer, replies: &mut Replies) -> Result<(), Refusal> {
    let changes = answer.map_err(|(shard, failure)| Refusal::of_failure(failure, shard))?;
    replies.array(changes.len());
    for Change { key, cursor, record } in &changes {
        let record = record.as_ref();
        replies.array(4).bulk(&**key).bulk(cursor.to_string()).version(Tag::of(record).version);
        match Fields::of(record.filter(|it| it.kind() == Kind::Hash)).filter(|it| !it.is_empty()) {
            Some(fields) => crate::answer::put_all(&fields, replies),
            None => replies.bulk_or_nil(record.and_then(Record::value)),
        }
    }
    Ok(())
}
