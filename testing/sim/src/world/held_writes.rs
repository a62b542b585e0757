//! The host holds a write up at any step of its way, for longer than its client waits.

use pawl_core::{DEADLINE, Micros, NodeId};

use super::World;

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
        time
    }
}
