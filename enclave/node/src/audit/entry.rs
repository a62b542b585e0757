//! What the audit log says, and its form as a line. No type here has room for a value.

use std::io;
use std::net::SocketAddr;

use pawl_core::{Command, Failure, Key, Micros, NodeId, Outcome, PasswordId, Value, Write};
use pawl_resp::{Denial, DenialReason};
use serde::Serialize;

pub(crate) struct Entry {
    pub(super) time: Micros,
    pub(super) source: Option<Source>,
    pub(super) event: Event,
}

#[derive(Clone, Copy)]
pub(crate) enum Source {
    Client(SocketAddr),
    /// A node that has forwarded its client's write.
    Peer(NodeId),
}

pub(super) enum Event {
    Start {
        after_gap: bool,
    },
    Stop,
    Dropped {
        count: u64,
    },
    Write {
        attempt: Attempt,
        outcome: &'static str,
    },
    Denied {
        reason: DenialReason,
        user: Option<Box<str>>,
        command: Option<&'static str>,
        key: Option<Key>,
    },
}

/// A write that has no outcome yet.
pub(crate) struct Attempt {
    pub(super) time: Micros,
    password: PasswordId,
    key: Key,
    version: u64,
    command: &'static str,
    /// It writes even if it counts no new field.
    overwrites: bool,
}

#[derive(Default, Serialize)]
struct Line<'a> {
    time: u64,
    node: NodeId,
    event: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    user: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    client: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    forwarded_by: Option<NodeId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    command: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_hex: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    count: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    after_gap: bool,
}

/// Escapes all but printable ASCII, so that no key can steer a terminal or look like the end of a line.
struct Ascii;

impl Attempt {
    pub fn of(write: &Write) -> Attempt {
        let command = match &write.command {
            Command::Put(Some(Value::String(_))) => "set",
            Command::Put(Some(Value::Hash(_))) => "set-hash",
            Command::Put(None) => "delete",
            Command::PutIf { value: Some(_), .. } => "set-if",
            Command::PutIf { value: None, .. } => "delete-if",
            Command::SetFields { .. } => "set-fields",
            Command::DeleteFields(_) => "delete-fields",
        };
        Attempt {
            time: write.authorship.time,
            password: write.authorship.password,
            key: write.key.clone(),
            version: write.version,
            command,
            overwrites: matches!(write.command, Command::SetFields { overwrites: true, .. }),
        }
    }

    /// `None` if this copy of the write has stored nothing, and leads to another.
    pub fn end(self, outcome: &Outcome, source: Option<Source>) -> Option<Entry> {
        let outcome = match outcome {
            Outcome::Changed { count: 0, .. } if !self.overwrites => "unchanged",
            Outcome::Written { .. } | Outcome::Changed { .. } | Outcome::Resolved(Some(_)) => "ok",
            Outcome::Stale { .. } => "stale",
            Outcome::Failed(Failure::Uncertain) => "uncertain",
            // It was stored and outbid, and its client may never come back.
            Outcome::Offer(offer) if !offer.attempts.is_empty() => "uncertain",
            Outcome::Failed(Failure::NoQuorum) => "no-quorum",
            Outcome::Failed(Failure::Overloaded) => "overloaded",
            Outcome::Failed(Failure::Halted) => "halted",
            Outcome::Failed(Failure::Lost) => "lost",
            Outcome::Failed(Failure::OutOfMemory | Failure::NoRoomInReach) => "out-of-memory",
            Outcome::Failed(Failure::Withdrawn | Failure::Forbidden) => "withdrawn",
            Outcome::Failed(Failure::WrongType) => "wrong-type",
            Outcome::Failed(Failure::HashTooLarge) => "too-large",
            _ => return None,
        };
        Some(Entry { time: self.time, source, event: Event::Write { attempt: self, outcome } })
    }
}

impl Entry {
    pub(super) fn now(event: Event) -> Entry {
        Entry { time: super::unix_time(), source: None, event }
    }

    pub(super) fn of_denial(Denial { reason, user, command, key }: Denial, time: Micros) -> Entry {
        let (user, key) = (user.map(Box::from), key.map(Key::new));
        Entry { time, source: None, event: Event::Denied { reason, user, command, key } }
    }

    /// Whether it took no password to cause it.
    pub(super) fn is_of_a_stranger(&self) -> bool {
        use DenialReason::{NotLoggedIn, UnknownPassword, WrongPassword};
        matches!(
            self.event,
            Event::Denied { reason: NotLoggedIn | UnknownPassword | WrongPassword, .. }
        )
    }

    pub(super) fn password(&self) -> Option<PasswordId> {
        if let Event::Write { attempt, .. } = &self.event { Some(attempt.password) } else { None }
    }

    /// `author` is the user of [`Self::password`].
    pub(super) fn write_line(&self, node: NodeId, author: Option<&str>, out: &mut Vec<u8>) {
        let mut line = Line { time: self.time / 1_000, node, ..Line::default() };
        match self.source {
            Some(Source::Client(address)) => {
                line.client = Some((address.ip().to_canonical(), address.port()).into());
            }
            Some(Source::Peer(peer)) => line.forwarded_by = Some(peer),
            None => {}
        }
        match &self.event {
            Event::Start { after_gap } => (line.event, line.after_gap) = ("start", *after_gap),
            Event::Stop => line.event = "stop",
            Event::Dropped { count } => (line.event, line.count) = ("dropped", Some(*count)),
            Event::Write { attempt, outcome } => {
                (line.event, line.user, line.outcome) = ("write", author, Some(*outcome));
                line.command = Some(attempt.command);
                line.version = Some(attempt.version).filter(|&version| version > 0);
                line.set_key(&attempt.key);
            }
            Event::Denied { reason, user, command, key } => {
                (line.event, line.user, line.command) = ("denied", user.as_deref(), *command);
                line.reason = Some(match reason {
                    DenialReason::WrongPassword => "wrong-password",
                    DenialReason::UnknownPassword => "unknown-password",
                    DenialReason::NotLoggedIn => "not-logged-in",
                    DenialReason::ReadOnly => "read-only",
                    DenialReason::OutsidePrefixes => "outside-prefixes",
                });
                key.iter().for_each(|key| line.set_key(key));
            }
        }
        let serializer = &mut serde_json::Serializer::with_formatter(&mut *out, Ascii);
        line.serialize(serializer).expect("writing to memory succeeds");
        out.push(b'\n');
    }
}

/// Whether the node's last whole line in this text is anything but its `stop`.
pub(super) fn ends_in_a_gap(text: &[u8], node: NodeId) -> bool {
    let mut lines =
        text.rsplit(|&it| it == b'\n').flat_map(serde_json::from_slice::<serde_json::Value>);
    lines.find(|line| line["node"] == node).is_some_and(|line| line["event"] != "stop")
}

impl<'a> Line<'a> {
    fn set_key(&mut self, key: &'a [u8]) {
        match str::from_utf8(key) {
            Ok(text) => self.key = Some(text),
            Err(_) => self.key_hex = Some(hex::encode(key)),
        }
    }
}

impl serde_json::ser::Formatter for Ascii {
    fn write_string_fragment<W: ?Sized + io::Write>(
        &mut self,
        out: &mut W,
        fragment: &str,
    ) -> io::Result<()> {
        if fragment.bytes().all(|byte| byte < 0x7f) {
            return out.write_all(fragment.as_bytes());
        }
        fragment.encode_utf16().try_for_each(|unit| match unit {
            ..0x7f => out.write_all(&[unit as u8]),
            _ => write!(out, "\\u{unit:04x}"),
        })
    }
}
