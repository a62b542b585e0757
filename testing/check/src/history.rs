//! What clients asked and were told, in a form small enough to keep for every request.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// The value that a delete writes and that a read of an absent register returns.
pub const NIL: u64 = 0;

/// Every request made of some registers, in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub initial: Initial,
    pub ops: Vec<Op>,
}

/// What the registers held before the first request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Initial {
    /// Nothing: every write ever made is in the history.
    #[default]
    Empty,
    /// Any one value and version for each register, with no earlier write still under way.
    Unknown,
}

/// One request on one register. An `MGET` is one `Op` for each key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Op {
    /// Names the register.
    pub key: u32,
    pub kind: Kind,
    pub outcome: Outcome,
    /// The version written, or returned by a [`Kind::VersionedRead`]. Otherwise 0.
    pub version: u64,
    /// Names the value written or returned, or is [`NIL`]. Two writes to one register share a
    /// value only if one re-sends the other's versioned write.
    pub value: u64,
    /// Taken before the request was sent. Histories that will be merged count from the Unix epoch.
    pub invoked_ns: u64,
    /// Taken after the reply came, or when the client gave up.
    pub completed_ns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// `GET` or `MGET`, which do not show the version.
    Read,
    /// `PAWL.GET`.
    VersionedRead,
    /// `SET` or `DEL` if the version is 0, else `PAWL.SET` or `PAWL.DEL`.
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    Ok,
    /// An error that promises that nothing was written and nothing will be.
    Refused,
    /// A write answered with `STALE`.
    Stale,
    /// `UNCERTAIN`, a lost connection or a timeout. Such a write may take effect at any later time.
    Uncertain,
    /// `UNCERTAIN` from the library or the proxy. Unless it has a higher version, such a write cannot take effect
    /// after one that began once it had ended, and was acknowledged.
    GivenUp,
    /// A plain delete that counted 1. It is `Ok` if its count is not known.
    Deleted,
    /// A plain delete that counted 0.
    Absent,
}

/// A file is this line, the [`Initial`], and then operations until it ends, all in Borsh.
/// Old files stay readable as long as new variants go last.
const MAGIC: &[u8; 15] = b"pawl history 1\n";

impl History {
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write = || {
            let mut file = BufWriter::with_capacity(1 << 20, File::create(path)?);
            file.write_all(MAGIC)?;
            borsh::to_writer(&mut file, &self.initial)?;
            self.ops.iter().try_for_each(|op| borsh::to_writer(&mut file, op))?;
            file.flush()
        };
        write().with_context(|| format!("cannot write the history {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
            let mut magic = [0; MAGIC.len()];
            file.read_exact(&mut magic)?;
            ensure!(&magic == MAGIC, "it was not recorded by this version of `pawl bench`");
            let initial = Initial::deserialize_reader(&mut file)?;
            let mut ops = Vec::new();
            while !file.fill_buf()?.is_empty() {
                let op = Op::deserialize_reader(&mut file)?;
                ensure!(op.invoked_ns <= op.completed_ns, "an operation ends before it begins");
                ops.push(op);
            }
            Ok(Self { initial, ops })
        };
        read().with_context(|| format!("cannot read the history {}", path.display()))
    }

    /// Joins histories whose clocks differ from each other by at most `skew_ns`.
    ///
    /// Each operation is stretched by the allowance, which can hide a stale read that close to a
    /// write but never invents one. If any part began on empty registers, so did the whole.
    pub fn merge(parts: impl IntoIterator<Item = Self>, skew_ns: u64) -> Self {
        let mut whole = Self { initial: Initial::Unknown, ops: Vec::new() };
        for part in parts {
            if part.initial == Initial::Empty {
                whole.initial = Initial::Empty;
            }
            whole.ops.extend(
                part.ops
                    .into_iter()
                    .map(|op| Op { completed_ns: op.completed_ns.saturating_add(skew_ns), ..op }),
            );
        }
        whole
    }
}

impl Outcome {
    pub fn is_ok(self) -> bool {
        matches!(self, Self::Ok | Self::Deleted | Self::Absent)
    }

    pub fn is_uncertain(self) -> bool {
        matches!(self, Self::Uncertain | Self::GivenUp)
    }
}

impl Op {
    pub(crate) fn found_nil(&self) -> bool {
        self.outcome == Outcome::Absent
            || self.kind != Kind::Write && (self.outcome, self.value) == (Outcome::Ok, NIL)
    }

    pub(crate) fn may_have_written(&self) -> bool {
        self.kind == Kind::Write
            && !matches!(self.outcome, Outcome::Refused | Outcome::Stale | Outcome::Absent)
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Op { version, outcome, .. } = self;
        let value = if self.value == NIL { "nil".into() } else { format!("#{:x}", self.value) };
        match (self.kind, version) {
            (Kind::Read, _) => write!(f, "read -> {value}"),
            (Kind::VersionedRead, _) => write!(f, "read -> {value} at version {version}"),
            (Kind::Write, 0) => write!(f, "write {value} -> {outcome:?}"),
            (Kind::Write, _) => write!(f, "write {value} at version {version} -> {outcome:?}"),
        }
    }
}
