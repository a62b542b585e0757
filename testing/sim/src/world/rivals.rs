//! The host keeps a reader finishing another's write, while rival versions reach only some of the replicas.

use pawl_core::{Message, NodeId, Parent, Request};

use super::{SECOND, World};

impl World {
    /// A reader that is finishing a write goes on reading too, and that would nearly always answer it first.
    pub fn is_lost_among_rivals(&mut self, from: NodeId, message: &Message) -> bool {
        let (Some(loss), Message::Request { request, .. }) = (self.plan.rival_loss, message) else {
            return false;
        };
        let now = self.agenda.now();
        match request {
            Request::Read { .. } | Request::Compare { .. } => {
                self.finishers.get(&from).is_some_and(|&until| now < until) && self.misfortune(1.0)
            }
            Request::Store { parent: Parent::Unknown, .. } => {
                self.finishers.insert(from, now + SECOND);
                self.misfortune(loss)
            }
            Request::Store { .. } | Request::Query { .. } => self.misfortune(loss),
            _ => false,
        }
    }
}
