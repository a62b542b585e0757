//! Puts a request into the terms of the history checker for conditional writes and hashes.

use pawl_check::changes::{self, Call, Held, Reply};
use pawl_check::{Kind, NIL};

use super::{Intent, Request};

impl Request {
    pub(super) fn as_call(&self) -> Call {
        let command = match self.intent {
            Intent::Change(command) => command,
            Intent::Write { version, value } => {
                let value = if value == NIL { Held::Nothing } else { Held::String(value) };
                changes::Command::Put { version, value }
            }
            Intent::Read | Intent::List => changes::Command::Read,
        };
        let reply = match self.op.outcome {
            pawl_check::Outcome::Ok => self.reply,
            pawl_check::Outcome::Stale => Reply::Stale,
            pawl_check::Outcome::Uncertain if self.op.kind == Kind::Write => Reply::Uncertain,
            _ => Reply::Refused,
        };
        Call { command, reply, invoked_ns: self.op.invoked_ns, completed_ns: self.op.completed_ns }
    }
}
