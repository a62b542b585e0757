//! The host holds a write up at any step of its way, for longer than its client waits.

use pawl_core::{DEADLINE, Micros, NodeId};

use super::{SECOND, World};

impl World {
    /// How much longer something that a write sends to or from `node` takes. That is usually nothing.
    /// The node may pause for as long, since it would otherwise soon send its messages again.
    pub fn hold_write_at(&mut self, node: NodeId) -> Micros {
        if !self.plan.holds.is_some_and(|chance| self.misfortune(chance)) {
            return 0;
        }
        let now = self.agenda.now();
        let time = self.dice.span(3 * DEADLINE).min(self.plan.calm_at.saturating_sub(now));
        if self.dice.chance(0.5) {
            let paused_until = &mut self.machine(node).paused_until;
            *paused_until = (now + time).max(*paused_until);
        }
        if self.dice.chance(0.5) {
            self.calls_held_until = (now + time + SECOND).min(self.plan.calm_at);
        }
        time
    }

    /// The same for a client's call. While one write is held, others may be too, or its client would soon have
    /// another node settle it.
    pub fn hold_call_to(&mut self, node: NodeId) -> Micros {
        self.calls_held_until.saturating_sub(self.agenda.now()).max(self.hold_write_at(node))
    }
}
