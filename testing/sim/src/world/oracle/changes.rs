//! Puts a request into the terms of the history checker for conditional writes and hashes.

use pawl_check::changes::{self, Call, Held, Reply, Test};
use pawl_check::{Kind, NIL};
use pawl_core::{Failure, Outcome};

use super::{Intent, Request};

/// A plain delete's count must be right. And what any client gives up must replace nothing later, unless it has a version.
pub(super) fn reply_of(intent: Intent, outcome: &Outcome) -> Reply {
    match (intent, outcome) {
        (Intent::Write { version: 0, value: NIL }, &Outcome::Written { existed }) => {
            Reply::Counted { count: existed.into(), old: NIL }
        }
        (_, Outcome::Failed(Failure::Uncertain)) => Reply::GivenUp,
        _ => crate::calls::reply_of(outcome),
    }
}

impl Request {
    pub(super) fn as_call(&self) -> Call {
        let command = match self.intent {
            Intent::Change(command) => command,
            Intent::Write { .. } if matches!(self.reply, Reply::Counted { .. }) => {
                changes::Command::PutIf {
                    test: Test::Present,
                    value: Held::Nothing,
                    returns_old: false,
                }
            }
            Intent::Write { version, value } => {
                let value = if value == NIL { Held::Nothing } else { Held::String(value) };
                changes::Command::Put { version, value }
            }
            Intent::Read | Intent::List => changes::Command::Read,
        };
        let reply = match self.op.outcome {
            pawl_check::Outcome::Ok => self.reply,
            pawl_check::Outcome::Stale => Reply::Stale,
            _ if self.reply == Reply::GivenUp && self.op.version == 0 => Reply::GivenUp,
            pawl_check::Outcome::Uncertain if self.op.kind == Kind::Write => Reply::Uncertain,
            _ => Reply::Refused,
        };
        Call { command, reply, invoked_ns: self.op.invoked_ns, completed_ns: self.op.completed_ns }
    }
}
