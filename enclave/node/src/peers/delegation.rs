//! Writes that this node has handed to a peer, and those that peers have handed to it.
//!
//! A node may have lost too many of a shard's members to write it, while a peer still hears them. A stock
//! client stays with such a node, and nothing makes it leave without breaking the order of its commands. So the
//! node does what the library would. It finds the register's floor, which takes only a read quorum, fixes
//! the write's rank, and has that peer coordinate it. The write is sent once, and is never handed on again.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;

use pawl_core::{DEADLINE, Failure, Micros, NodeId, Operation, Outcome, ShardId, Ticket};
use pawl_wire::Frame;
use slab::Slab;

use super::{Links, Route};
use crate::state::{Node, Prospect};

/// This many of the largest writes fit in what a link may have unsent.
const MAX_HANDED: usize = 2_048;
/// The coordinator's tickets for floors, and for peers' writes. No client's ticket has either bit.
const FLOOR: Ticket = 1 << 63;
const ERRAND: Ticket = 1 << 62;

#[derive(Default)]
pub(super) struct Delegation {
    /// By number, which is also the order of their deadlines.
    handed: BTreeMap<u64, Handed>,
    count: u64,
    /// Where to send the outcome of each write that this loop is making for a peer, and its number there.
    errands: Slab<(Route, u64)>,
    outcomes: Vec<(Ticket, Outcome)>,
}

struct Handed {
    ticket: Ticket,
    shard: ShardId,
    access_serial: u64,
    began: Micros,
    /// A direct client has ranked it, and will do so again if it is given a floor.
    was_ranked: bool,
    stage: Stage,
}

enum Stage {
    FindingFloor(Operation),
    SentTo(NodeId),
}

impl Delegation {
    /// Gives what the coordinator is to run first, and under which ticket. `None` if there is no room.
    pub fn begin(
        &mut self,
        ticket: Ticket,
        shard: ShardId,
        write: Operation,
        access_serial: u64,
        now: Micros,
    ) -> Option<(Ticket, Operation)> {
        let Some(key) = write.key().filter(|_| self.handed.len() < MAX_HANDED).cloned() else {
            self.outcomes.push((ticket, Outcome::Failed(Failure::Overloaded)));
            return None;
        };
        self.count += 1;
        let was_ranked = matches!(write, Operation::RankedWrite { .. });
        let stage = Stage::FindingFloor(write);
        self.handed.insert(
            self.count,
            Handed { ticket, shard, access_serial, began: now, was_ranked, stage },
        );
        Some((FLOOR | self.count, Operation::FindFloor { key }))
    }

    /// Gives the coordinator's ticket for a peer's write.
    pub fn take_on(&mut self, route: Route, number: u64, node: &Node) -> Ticket {
        node.errands.fetch_add(1, SeqCst);
        node.has_deputised.store(true, SeqCst);
        ERRAND | self.errands.insert((route, number)) as Ticket
    }

    pub fn on_answer(&mut self, from: NodeId, number: u64, outcome: Outcome) {
        if let Some(handed) = self.handed.get(&number).filter(|it| it.is_at(from)) {
            let outcome = match outcome {
                Outcome::Written { .. } | Outcome::Stale { .. } | Outcome::Failed(_) => outcome,
                // The rank was a guess, and nothing was stored.
                Outcome::Floor(..) if handed.was_ranked => outcome,
                Outcome::Floor(..) => Outcome::Failed(Failure::NoQuorum),
                Outcome::Read(_) | Outcome::Listed(_) => Outcome::Failed(Failure::Uncertain),
            };
            self.end(number, outcome);
        }
    }

    pub fn on_link_failed(&mut self, peer: NodeId) {
        let lost = self.handed.extract_if(.., |_, it| it.is_at(peer));
        self.outcomes.extend(lost.map(|(_, it)| (it.ticket, Outcome::Failed(Failure::Uncertain))));
    }

    pub fn wake_at(&self) -> Option<Micros> {
        self.handed.values().next().map(|first| first.began + DEADLINE)
    }

    pub fn tick(&mut self, now: Micros) {
        while let Some(due) =
            self.handed.first_entry().filter(|it| now >= it.get().began + DEADLINE)
        {
            let Handed { ticket, stage, .. } = due.remove();
            let failure = match stage {
                Stage::FindingFloor(_) => Failure::NoQuorum,
                Stage::SentTo(_) => Failure::Uncertain,
            };
            self.outcomes.push((ticket, Outcome::Failed(failure)));
        }
    }

    /// Acts on those of `outcomes` that no client waits for, and adds those of the writes that were handed on.
    pub fn sift(&mut self, outcomes: &mut Vec<(Ticket, Outcome)>, node: &Node, links: &mut Links) {
        for (ticket, outcome) in outcomes.extract_if(.., |(it, _)| *it & (FLOOR | ERRAND) != 0) {
            if ticket & FLOOR != 0 {
                self.on_floor(ticket ^ FLOOR, outcome, node, links);
            } else {
                let (route, number) = self.errands.remove((ticket ^ ERRAND) as usize);
                links.reply(route, Frame::Delegated { number, outcome: Box::new(outcome) });
                node.errands.fetch_sub(1, SeqCst);
            }
        }
        outcomes.append(&mut self.outcomes);
    }

    fn on_floor(&mut self, number: u64, outcome: Outcome, node: &Node, links: &mut Links) {
        let Some(Handed { shard, access_serial, began, stage, .. }) = self.handed.get_mut(&number)
        else {
            return;
        };
        let (Stage::FindingFloor(write), Outcome::Floor(epoch, floor)) = (&*stage, &outcome) else {
            return self.end(number, outcome);
        };
        // What waits for a dial may be dropped. And a write that left late would still be out at its deadline.
        let merit =
            |&(peer, prospect): &(NodeId, Prospect)| Reverse((prospect, links.has_link(peer)));
        let deputy = node.deputies(*shard).into_iter().min_by_key(merit).map(|(peer, _)| peer);
        let deputy = deputy.filter(|_| links.now < *began + DEADLINE / 2);
        let Some((deputy, write)) = deputy.zip(write.ranked(*epoch, *floor, *began)) else {
            return self.end(number, Outcome::Failed(Failure::NoQuorum));
        };
        *stage = Stage::SentTo(deputy);
        let (shard, access_serial, write) = (*shard, *access_serial, Box::new(write));
        links.send_frame(deputy, Frame::Delegate { number, shard, access_serial, write });
    }

    fn end(&mut self, number: u64, outcome: Outcome) {
        self.outcomes.extend(self.handed.remove(&number).map(|it| (it.ticket, outcome)));
    }
}

impl Handed {
    fn is_at(&self, peer: NodeId) -> bool {
        matches!(self.stage, Stage::SentTo(deputy) if deputy == peer)
    }
}

#[cfg(test)]
mod tests {
    use pawl_core::{Key, Tag};

    use super::*;

    /// The write of ticket 1 has gone to node 3, and that of ticket 2 has no floor yet.
    fn two_writes() -> Delegation {
        let mut delegation = Delegation::default();
        for ticket in [1, 2] {
            let key = Key::new(b"key");
            let write = Operation::Write { key, version: 0, value: None, last_epoch: None };
            delegation.begin(ticket, 0, write, 0, 0).unwrap();
        }
        delegation.handed.get_mut(&1).unwrap().stage = Stage::SentTo(3);
        delegation
    }

    #[test]
    fn only_a_client_that_ranks_its_writes_is_given_the_floor_that_turned_a_guess_down() {
        let floor = Outcome::Floor(1.into(), Tag::NONE);
        for (was_ranked, told) in
            [(true, floor.clone()), (false, Outcome::Failed(Failure::NoQuorum))]
        {
            let mut delegation = two_writes();
            delegation.handed.get_mut(&1).unwrap().was_ranked = was_ranked;
            delegation.on_answer(3, 1, floor.clone());
            assert_eq!(delegation.outcomes, [(1, told)]);
        }
    }

    #[test]
    fn a_write_that_has_left_is_uncertain_unless_its_deputy_answers() {
        let uncertain = (1, Outcome::Failed(Failure::Uncertain));
        let mut late = two_writes();
        late.on_answer(4, 1, Outcome::Failed(Failure::NoQuorum));
        late.on_link_failed(4);
        late.tick(DEADLINE - 1);
        assert_eq!((late.outcomes.len(), late.wake_at()), (0, Some(DEADLINE)));
        late.tick(DEADLINE);
        assert_eq!(late.outcomes, [uncertain.clone(), (2, Outcome::Failed(Failure::NoQuorum))]);

        let mut broken = two_writes();
        broken.on_link_failed(3);
        broken.on_answer(3, 1, Outcome::Written { existed: false });
        assert_eq!(broken.outcomes, [uncertain]);
    }
}
