//! Answers that wait for a check of their process, and the promise that no replaced process passes a new one.

use pawl_core::{CallReply, Message, NodeId, ProcessId, Released};

use super::World;
use super::direct::Caller;
use super::events::Timer;
use crate::node::Sent;

#[derive(Clone)]
pub enum Held {
    /// With the process that was its asker's latest, since no other's request is handled.
    Message(NodeId, ProcessId, Message),
    Reply(Caller, CallReply),
}

impl World {
    /// Gives it back in a cluster without leases.
    pub fn hold(&mut self, id: NodeId, answer: Held) -> Option<Held> {
        let machine = self.machine(id);
        let Some(check) = machine.node.leasing.want_next_check() else { return Some(answer) };
        machine.unchecked.hold(check, answer);
        None
    }

    /// Gives those of these messages that need not wait, and those whose wait is over.
    pub fn pass_through_checks(&mut self, id: NodeId, made: Sent) -> Sent {
        let mut out = Sent::new();
        for (to, message) in made {
            let asker = self.machine(id).node.leasing.latest(to);
            if !message.needs_a_check(to == id) {
                out.push((to, message));
            } else if let Some(Held::Message(.., it)) =
                self.hold(id, Held::Message(to, asker, message))
            {
                out.push((to, it));
            }
        }
        if self.machine(id).unchecked.count() > 0 {
            self.send_probes(id);
        }
        let gate = self.machine(id).node.leasing.gate();
        while let Some(Released { answer, has_passed }) = self.machine(id).unchecked.release(gate) {
            match answer {
                Held::Message(to, asker, it) => {
                    let is_latest = self.machine(id).node.leasing.is_latest(to, asker);
                    out.extend(it.after_check(has_passed, is_latest).map(|it| (to, it)))
                }
                Held::Reply(caller, reply) => self.reply_to(
                    caller,
                    id,
                    if has_passed { reply } else { CallReply::Peeked(None) },
                ),
            }
        }
        let (now, machine) = (self.agenda.now(), self.machine(id));
        if let Some(delay) = machine.node.leasing.until_next_check()
            && !(now + 1..=now + delay).contains(&machine.check_at)
        {
            machine.check_at = now + delay;
            self.set_timer(id, delay, Timer::Check);
        }
        out
    }

    pub fn answer_caller(&mut self, caller: Caller, id: NodeId, reply: CallReply) {
        if let Some(Held::Reply(_, reply)) = self.hold(id, Held::Reply(caller, reply)) {
            self.reply_to(caller, id, reply);
        }
    }
}
