//! Asking whether the shard has really gone on without a member.
//!
//! A member that is left behind gives up what it remembers, which cannot be undone. Reports may be
//! of any age: after a pause they can be from before a fence that has stopped every member. So they
//! only say whom to ask, and a read quorum must answer as witnesses.

use super::Context;
use crate::flow::timing::{INTERVAL, is_due};
use crate::protocol::voters::Voters;
use crate::{Epoch, Message, Micros, NodeId, Pull, RoundId};

#[derive(Clone, Hash)]
pub(super) struct Successors {
    epoch: Epoch,
    round: RoundId,
    answered: Voters,
    ask_at: Micros,
}

impl Successors {
    /// Asks those of `serving` that have not answered. True once a read quorum has served in `epoch`
    /// since `asking` was last empty.
    pub fn poll(
        asking: &mut Option<Successors>,
        (epoch, serving): (Epoch, Vec<NodeId>),
        context: &mut Context,
    ) -> bool {
        asking.take_if(|it| it.epoch != epoch);
        let Successors { round, answered, ask_at, .. } = asking.get_or_insert_with(|| {
            let (round, answered) = (context.unique.draw(), Voters::default());
            Successors { epoch, round, answered, ask_at: context.now }
        });
        if context.membership.is_read_quorum(|node| answered.contains(node)) {
            return true;
        }
        if is_due(*ask_at, INTERVAL, context.now) {
            *ask_at = context.now.saturating_add(INTERVAL);
            let (shard, source) = (context.me.shard, context.serving_in(epoch));
            for node in serving.into_iter().filter(|&node| !answered.contains(node)) {
                let (round, generation, pull) =
                    (*round, context.generation, Pull::Ranges(Vec::new(), 0));
                context.out.send(node, Message::Pull { round, shard, generation, source, pull });
            }
        }
        false
    }

    /// For any page but a refusal.
    pub fn on_page(&mut self, from: NodeId, round: RoundId) {
        if round == self.round {
            self.answered.insert(from);
        }
    }
}
