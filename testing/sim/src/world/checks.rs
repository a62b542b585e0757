//! Answers that wait for a check of their process, and the promise that no replaced process passes a new one.

use pawl_core::{CallReply, NodeId, Released};

use super::World;
use super::direct::Caller;
use super::events::Timer;

pub type Held = (Caller, CallReply);

impl World {
    /// Gives it back in a cluster without leases.
    pub fn hold(&mut self, id: NodeId, answer: Held) -> Option<Held> {
        let machine = self.machine(id);
        let Some(check) = machine.node.leasing.want_next_check() else { return Some(answer) };
        machine.unchecked.hold(check, answer);
        None
    }

    pub fn release_peeks(&mut self, id: NodeId) {
        if self.machine(id).unchecked.count() > 0 {
            self.send_probes(id);
        }
        let gate = self.machine(id).node.leasing.gate();
        while let Some(Released { answer, has_passed }) = self.machine(id).unchecked.release(gate) {
            let (caller, reply) = answer;
            self.reply_to(caller, id, if has_passed { reply } else { CallReply::Peeked(None) });
        }
        let (now, machine) = (self.agenda.now(), self.machine(id));
        if let Some(delay) = machine.node.leasing.until_next_check()
            && !(now + 1..=now + delay).contains(&machine.check_at)
        {
            machine.check_at = now + delay;
            self.set_timer(id, delay, Timer::Check);
        }
    }

    pub fn answer_caller(&mut self, caller: Caller, id: NodeId, reply: CallReply) {
        if let Some((_, reply)) = self.hold(id, (caller, reply)) {
            self.reply_to(caller, id, reply);
        }
    }
}
