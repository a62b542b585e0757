//! A drain, in which a node waits out all that it has in hand, so that the operator can tell when no
//! write of a revoked password is left.
//!
//! Each event loop waits until its links have brought what was on its way, and then until its tasks have
//! ended. The node then waits until the records that it holds unsettled have been settled, which the
//! sweep for abandoned writes sees to. No request waits for any of this. `docs/protocol/keys.md` has the argument.

use crate::{Coordinator, CrashVector, Record, Replica, ShardId};

/// What a drain needs of a node.
pub trait Drainable {
    /// Takes a crash vector into the process's own.
    fn merge(&self, vector: &CrashVector);
    fn begin_drain(&self);
    /// How many have been begun.
    fn drains(&self) -> u64;
    /// Whether some event loop has yet to do its part in this one.
    fn await_loops(&self, drain: u64) -> bool;
    fn held_shards(&self) -> Vec<ShardId>;
    fn with_replica<T>(&self, shard: ShardId, action: impl FnOnce(&mut Replica) -> T) -> Option<T>;
}

/// What a drain needs of one event loop's links.
pub trait Marks {
    /// Asks every node at the other end of a link to show where its frames so far end.
    fn send_marks(&mut self);
    /// Whether any is still owed.
    fn await_marks(&mut self) -> bool;
    /// Drops the frames that wait for a dial, as a network might.
    fn drop_undialled(&mut self);
}

/// The node's part.
#[derive(Default)]
pub struct Drain {
    /// `None` until every loop has done its part.
    unsettled: Option<Vec<(ShardId, Vec<Record>)>>,
    ended: u64,
}

/// One event loop's part.
#[derive(Clone, Default)]
pub struct LoopDrain {
    /// The last that this loop has heard of.
    number: u64,
    awaited: Option<Awaited>,
}

/// In this order, since a frame that comes ahead of a mark can give a task a record to store.
#[derive(Clone)]
enum Awaited {
    Marks,
    Tasks,
}

impl Drain {
    /// Gives the numbers of the last drains that have begun and ended. It goes on only when it is
    /// asked, so one that the operator has given up costs nothing.
    ///
    /// One `begins` with the processes that the operator is draining. A node that had not heard of one of those would
    /// still take the stores of the copy that it replaced, which nobody drains.
    pub fn answer(&mut self, node: &impl Drainable, begins: Option<&CrashVector>) -> (u64, u64) {
        if let Some(drained) = begins {
            node.merge(drained);
            node.begin_drain();
            self.unsettled = None;
        }
        let begun = node.drains();
        if !node.await_loops(begun) && self.ended < begun && self.is_settled(node) {
            self.ended = begun;
        }
        (begun, self.ended)
    }

    fn is_settled(&mut self, node: &impl Drainable) -> bool {
        let unsettled = self.unsettled.get_or_insert_with(|| {
            let of_shard = |shard| Some((shard, node.with_replica(shard, Replica::unsettled)?));
            node.held_shards().into_iter().filter_map(of_shard).collect()
        });
        unsettled.retain_mut(|(shard, records)| {
            node.with_replica(*shard, |replica| records.retain(|it| !replica.has_settled(it)));
            !records.is_empty()
        });
        unsettled.is_empty()
    }
}

impl LoopDrain {
    pub fn is_new(&self, number: u64) -> bool {
        number > self.number
    }

    /// To be called at the end of each turn, when every frame that has been read has been handled, with the
    /// number of the node's last drain. Returns whether the loop has just done its part in that.
    pub fn follow(
        &mut self,
        number: u64,
        coordinator: &mut Coordinator,
        links: &mut impl Marks,
    ) -> bool {
        if self.is_new(number) {
            links.send_marks();
            *self = LoopDrain { number, awaited: Some(Awaited::Marks) };
        }
        if matches!(self.awaited, Some(Awaited::Marks)) && !links.await_marks() {
            coordinator.mark_tasks();
            self.awaited = Some(Awaited::Tasks);
        }
        let is_done =
            matches!(self.awaited, Some(Awaited::Tasks)) && !coordinator.has_marked_tasks();
        if is_done {
            links.drop_undialled();
            self.awaited = None;
        }
        is_done
    }
}
