//! The registers that this node and others keep outbidding each other for.
//!
//! Coordinators take turns at a register, and each turn takes several round trips. With many of them, or a slow
//! network, the last would run out of time. So they all [forward](crate::Forwarder) its plain writes to one node,
//! where those share rounds.

use super::work::Work;
use super::{Coordinator, Task, Ticket};
use crate::{Contests, Failure, Micros, NodeId, Outbox, Outcome, ShardId, Write};

/// A write that the coordinator has dropped, and will give no outcome for. Nothing that it stored can take effect.
pub struct HandedOver {
    pub ticket: Ticket,
    pub peer: NodeId,
    pub shard: ShardId,
    pub write: Write,
    /// Its deadline counts from then.
    pub began: Micros,
}

impl Coordinator {
    /// Whether a new write is better forwarded to where its rivals go.
    pub fn is_contested(&mut self, write: &Write, now: Micros) -> bool {
        should_forward(write, &mut self.shared.contests, now)
    }

    /// Whether other coordinators have lately outbid this one for the register.
    pub fn has_rivals(&mut self, key: &crate::Key, now: Micros) -> bool {
        self.shared.contests.touch(key, now).is_some()
    }

    /// Drops the contested writes of the shards that have a `peer_for` them. One that has stored something stops
    /// bidding, and is dropped by a later call, once a rival's record has shown that it never took effect.
    pub fn hand_over(
        &mut self,
        peer_for: impl Fn(ShardId) -> Option<NodeId>,
        now: Micros,
        out: &mut dyn Outbox,
    ) -> Vec<HandedOver> {
        let (mut dropped, mut slots, mut shards) = (Vec::new(), Vec::new(), Vec::new());
        if !self.shared.contests.take_news() {
            return dropped;
        }
        for (slot, task) in self.tasks.iter_mut().filter(|(_, it)| it.may_be_handed_over()) {
            let is_contested =
                task.work.writes().all(|it| should_forward(it, &mut self.shared.contests, now));
            let Some(peer) = is_contested.then(|| peer_for(task.shard)).flatten() else { continue };
            match &mut task.work {
                Work::Write(writing) if writing.may_take_effect() || writing.is_finishing() => {
                    writing.is_leaving = true
                }
                work => {
                    let (shard, began) = (task.shard, task.started);
                    let tickets = [&mut task.ticket].into_iter().chain(&mut task.riders);
                    dropped.extend(tickets.zip(work.writes().cloned()).filter_map(
                        |(ticket, write)| {
                            Some(HandedOver { ticket: ticket.take()?, peer, shard, write, began })
                        },
                    ));
                    slots.push(slot);
                }
            }
        }
        for slot in slots {
            self.release_reservations(slot, out);
            shards.push(self.end(slot, Outcome::Failed(Failure::Withdrawn)).0.shard);
        }
        shards.into_iter().for_each(|shard| self.admit_writes(shard, now, out));
        dropped
    }
}

impl Task {
    fn may_be_handed_over(&self) -> bool {
        let has_all_its_writes = self.work.writes().count() == 1 + self.riders.len();
        has_all_its_writes && !(self.is_called_off || self.has_old_rights)
    }
}

/// A relayed write has come to the right node.
fn should_forward(write: &Write, contests: &mut Contests, now: Micros) -> bool {
    write.version == 0 && write.relayed.is_none() && contests.touch(&write.key, now).is_some()
}
