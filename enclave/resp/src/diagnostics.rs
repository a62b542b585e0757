//! `SLOWLOG` and `PAWL.HOTKEYS`.
//!
//! They show keys that other connections have named. All of a proxy's clients act as one user, so a proxy
//! answers them. A node has many users, and does not.

use std::net::SocketAddr;

use pawl_core::{Key, Micros};

use crate::command::is;
use crate::refusal::Refusal;
use crate::reply::Replies;
use crate::{Server, shard_of, slot, wire};

/// Redis's name for the setting, and its bounds on the log and on a word of an entry.
pub(crate) const THRESHOLD_SETTING: &str = "slowlog-log-slower-than";
pub const MAX_SLOW_COMMANDS: usize = 128;
const MAX_WORD_BYTES: usize = 128;
const DEFAULT_COUNT: usize = 10;

pub trait Diagnostics {
    /// The newest first.
    fn slow_commands(&self) -> Vec<SlowCommand>;

    fn forget_slow_commands(&self);

    /// A command that takes this many microseconds is logged. None is if it is negative.
    fn slow_threshold(&self) -> i64;

    fn set_slow_threshold(&self, micros: i64);

    /// The busiest first.
    fn hot_keys(&self) -> Vec<HotKey>;
}

/// All that may be shown of a command. That is no value, condition or field.
#[derive(Clone)]
pub struct CommandOutline {
    pub name: &'static str,
    /// The one that it waited for last.
    pub key: Key,
    pub other_keys: usize,
    pub client_address: Option<SocketAddr>,
    pub client_name: Box<str>,
}

#[derive(Clone)]
pub struct SlowCommand {
    pub id: u64,
    pub unix_seconds: u64,
    pub took: Micros,
    pub command: CommandOutline,
    /// Where it was sent, in words.
    pub route: String,
}

pub struct HotKey {
    pub key: Key,
    pub per_second: u64,
    /// Of all the keys that commands have named.
    pub percent: u64,
}

pub(crate) fn slowlog(
    arguments: &[&[u8]],
    server: &impl Server,
    replies: &mut Replies,
) -> Result<(), Refusal> {
    let log = server.diagnostics().ok_or(Refusal::OnlyAtAProxy("SLOWLOG"))?;
    match (&arguments[0].to_ascii_uppercase()[..], &arguments[1..]) {
        (b"GET", count @ ([] | [_])) => {
            let count = match count.first().map(|it| signed(it)) {
                None => DEFAULT_COUNT,
                Some(Some(count @ -1..)) => usize::try_from(count).unwrap_or(usize::MAX),
                Some(_) => {
                    return Err(Refusal::Invalid("the count must be a number, or -1 for all"));
                }
            };
            let mut entries = log.slow_commands();
            entries.truncate(count);
            replies.array(entries.len());
            entries.iter().for_each(|entry| put_entry(entry, replies));
        }
        (b"LEN", []) => _ = replies.integer(log.slow_commands().len()),
        (b"RESET", []) => {
            log.forget_slow_commands();
            replies.ok();
        }
        (b"GET" | b"LEN" | b"RESET", _) => return Err(Refusal::Arity("slowlog")),
        _ => return Err(Refusal::unknown_subcommand(arguments[0])),
    }
    Ok(())
}

/// Libraries expect just Redis's six members, so the route goes last among the command's words. Some split the
/// address at a colon, so a Unix socket's has one, as in Redis.
fn put_entry(entry: &SlowCommand, replies: &mut Replies) {
    let CommandOutline { name, key, other_keys, client_address, client_name } = &entry.command;
    let mut key = key.to_vec();
    if key.len() > MAX_WORD_BYTES {
        let rest = key.split_off(MAX_WORD_BYTES).len();
        key.extend(format!("... ({rest} more bytes)").bytes());
    }
    let mut words = vec![name.to_ascii_uppercase().into_bytes(), key];
    words.extend((*other_keys > 0).then(|| format!("... ({other_keys} more keys)").into()));
    words.push(format!("({})", entry.route).into());
    replies.array(6).integer(entry.id).integer(entry.unix_seconds).integer(entry.took);
    words.iter().fold(replies.array(words.len()), Replies::bulk);
    replies.bulk(client_address.map_or("unix:0".into(), |it| it.to_string()));
    replies.bulk(&**client_name);
}

pub(crate) fn hot_keys(server: &impl Server, replies: &mut Replies) -> Result<(), Refusal> {
    let keys = server.diagnostics().ok_or(Refusal::OnlyAtAProxy("PAWL.HOTKEYS"))?.hot_keys();
    replies.array(keys.len());
    for HotKey { key, per_second, percent } in keys {
        // A proxy that has not joined its cluster knows of no shards.
        let shard = shard_of(slot(&key), server.shard_count().max(1));
        replies.map(4).bulk("key").bulk(&*key).bulk("shard").integer(shard);
        replies.bulk("per-second").integer(per_second).bulk("percent").integer(percent);
    }
    Ok(())
}

/// `CONFIG SET`, whose `arguments` these are.
pub(crate) fn configure(arguments: &[&[u8]], log: &dyn Diagnostics) -> Result<(), Refusal> {
    let micros = match arguments {
        [name, value] if is(name, THRESHOLD_SETTING) => signed(value),
        _ => None,
    };
    let usage = Refusal::Invalid("CONFIG SET takes only slowlog-log-slower-than and microseconds");
    log.set_slow_threshold(micros.ok_or(usage)?);
    Ok(())
}

fn signed(word: &[u8]) -> Option<i64> {
    let (sign, digits) = word.strip_prefix(b"-").map_or((1, word), |digits| (-1, digits));
    Some(sign * i64::try_from(wire::number(digits)?).ok()?)
}
