//! One request to a canary: its command, and its place in the history.

use pawl_check::{Kind, NIL, Op, Outcome};
use pawl_core::{Key, Operation, Record, ShardId};
use pawl_load::clock::now_ns;
use pawl_resp::Refusal;

use crate::cluster::Answer;

/// Above the load's own key numbers.
const FIRST_KEY: u32 = u32::MAX - (1 << 20);
/// Stands for an answer that no write could explain.
const GARBLED: u64 = u64::MAX;

pub const WATCHED: [Canary; 3] = [Canary::Replaced, Canary::Deleted, Canary::Versioned];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Canary {
    Replaced,
    Deleted,
    /// Its values count upwards, and each is its own version.
    Versioned,
    /// Written to see whether a shard serves, so that doing so cannot cover up a lost write.
    Probe,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub shard: usize,
    pub canary: Canary,
    /// What to write, or `None` to read.
    pub value: Option<u64>,
}

/// A read of each of these canaries in each of these shards.
pub fn every(shards: &[usize], canaries: &[Canary]) -> Vec<Request> {
    let of = |&shard| canaries.iter().map(move |&canary| Request { shard, canary, value: None });
    shards.iter().flat_map(of).collect()
}

pub fn is_served(answer: &Option<Answer>) -> bool {
    !matches!(answer, None | Some(Answer::Error(_)))
}

pub fn is_lost(answer: &Option<Answer>) -> bool {
    matches!(answer, Some(Answer::Error(text)) if text.starts_with("LOST"))
}

impl Request {
    /// The register's number in the history.
    pub fn key(&self) -> u32 {
        FIRST_KEY + (self.shard as u32) * 4 + self.canary as u32
    }

    pub fn name(&self, tag: u32) -> String {
        format!("canary:{{{tag}}}:{:?}", self.canary)
    }

    pub fn command(&self, tag: u32) -> Vec<String> {
        let key = self.name(tag);
        match (self.value, self.canary) {
            (None, _) => vec!["GET".into(), key],
            (Some(NIL), _) => vec!["DEL".into(), key],
            (Some(value), Canary::Versioned) => {
                vec!["PAWL.SET".into(), key, value.to_string(), value.to_string()]
            }
            (Some(value), _) => vec!["SET".into(), key, value.to_string()],
        }
    }

    /// What [`Request::command`] asks for.
    pub fn operation(&self, tag: u32) -> Operation {
        let key = Key::new(self.name(tag).as_bytes());
        let Some(number) = self.value else { return Operation::Read { key } };
        let value = (number != NIL).then(|| number.to_string().into_bytes());
        Operation::write(&key, self.version(), value.as_deref())
    }

    /// What a Redis client would have been told.
    pub fn answer(&self, outcome: pawl_core::Outcome) -> Answer {
        match (Refusal::of(&outcome, self.shard as ShardId), outcome) {
            (Some(refusal), _) => Answer::Error(refusal.to_string()),
            (None, pawl_core::Outcome::Read(record)) => record
                .as_ref()
                .and_then(Record::value)
                .map_or(Answer::Nil, |it| Answer::Text(it.into())),
            (None, _) => Answer::Text(b"OK".into()),
        }
    }

    /// The operation, as it stands now that `answer` has come or the client has given up.
    pub fn op(&self, invoked_ns: u64, answer: Option<&Answer>) -> Op {
        let outcome = match answer {
            None => Outcome::Uncertain,
            Some(Answer::Error(text)) if text.starts_with("UNCERTAIN") => Outcome::Uncertain,
            Some(Answer::Error(text)) if text.starts_with("STALE") => Outcome::Stale,
            Some(Answer::Error(_)) => Outcome::Refused,
            Some(_) => Outcome::Ok,
        };
        let read = || match answer {
            Some(Answer::Nil) => NIL,
            Some(Answer::Text(text)) => String::from_utf8_lossy(text).parse().unwrap_or(GARBLED),
            _ => GARBLED,
        };
        Op {
            key: self.key(),
            kind: if self.value.is_some() { Kind::Write } else { Kind::Read },
            outcome,
            version: self.version(),
            value: self.value.unwrap_or_else(read),
            invoked_ns,
            completed_ns: now_ns(),
        }
    }

    fn version(&self) -> u64 {
        self.value.filter(|_| self.canary == Canary::Versioned).unwrap_or(0)
    }
}
