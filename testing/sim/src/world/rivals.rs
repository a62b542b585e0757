//! The host keeps a reader finishing another's write, while rival versions reach only some of the replicas.

use pawl_core::{Message, NodeId, Parent, Request};

use super::{SECOND, World};

impl World {
    /// A reader that is finishing a write goes on reading too, and that would nearly always answer it first.
    pub fn is_lost_among_rivals(&mut self, from: NodeId, to: NodeId, message: &Message) -> bool {
        let Some(loss) = self.plan.rival_loss else { return false };
        let Message::Request { request, .. } = message else {
            return matches!(message, Message::Settle { .. }) && self.misfortune(0.7);
        };
        let now = self.agenda.now();
        match request {
            Request::Read { .. } | Request::Compare { .. } => {
                self.finishers.get(&from).is_some_and(|&until| now < until) && self.misfortune(1.0)
            }
            // Every fourth version reaches one node alone.
            Request::Store { record, .. } if record.tag().version % 4 == 3 => {
                record.tag().version / 4 % 5 != u64::from(to) && self.misfortune(1.0)
            }
            Request::Store { parent: Parent::Unknown, .. } => {
                self.finishers.insert(from, now + 2 * SECOND);
                self.misfortune(loss)
            }
            Request::Store { .. } | Request::Query { .. } => self.misfortune(loss),
            _ => false,
        }
    }
}
