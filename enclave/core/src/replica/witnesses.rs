//! Copying a read quorum of the other members, one after another.

use super::Context;
use super::pull::{Arrival, Progress, Puller};
use super::transfer::{Target, Transfer};
use crate::protocol::voters::Voters;
use crate::table::Table;
use crate::{Epoch, HashRange, NodeId, Pull, Report};

/// After this many failed passes, a member tries witnesses of the other kind, and so on in turn.
const FAILURES_WITH_ONE_KIND: u32 = 4;

#[derive(Clone, Default, Hash)]
pub(super) struct Witnesses {
    /// Those whose whole state has been copied.
    heard: Voters,
    /// The member itself, if it serves. Without it a side that has lost a replica may be too few.
    given: Voters,
    transfer: Option<Transfer>,
    failures: u32,
    /// How often it has left a slow witness, and so wasted a page.
    departures: u32,
    /// See [`Transfer::restarts`].
    restarts: u8,
    found_slow: Voters,
    are_too_few: bool,
    /// Each must first promise to store no plain record up to this counter.
    promise: Option<u64>,
}

impl Witnesses {
    /// For a member that serves, and so is a witness itself.
    pub fn including(me: NodeId) -> Witnesses {
        let mut given = Voters::default();
        given.insert(me);
        Witnesses { heard: given.clone(), given, ..Witnesses::default() }
    }

    /// `me` is a replica, which promises once it has copied the rest.
    pub fn promising(counter: u64, me: Option<NodeId>) -> Witnesses {
        Witnesses { promise: Some(counter), ..me.map(Witnesses::including).unwrap_or_default() }
    }

    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn are_too_few(&self) -> bool {
        self.are_too_few
    }

    pub fn is_between_passes(&self) -> bool {
        self.transfer.is_none()
    }

    pub fn is_copying(&self, peer: NodeId) -> bool {
        self.transfer.as_ref().is_some_and(|it| it.peer() == peer)
    }

    /// Of the first pass, which is nearly all the work.
    pub fn percent(&self) -> u128 {
        let all = HashRange::ALL.width();
        let left = self.transfer.as_ref().map_or(all, Transfer::positions_left);
        if self.heard.is_empty() { 100 * (all - left) / all } else { 100 }
    }

    pub fn on_page(&mut self, arrival: &mut Arrival, target: &mut impl Target) {
        if let Some(transfer) = &mut self.transfer {
            transfer.on_page(arrival, target);
            self.restarts = transfer.restarts;
        }
    }

    /// True once a read quorum that serves in `epoch` has been copied.
    pub fn poll(
        &mut self,
        epoch: Epoch,
        peers: &[(NodeId, Report)],
        table: &Table,
        context: &mut Context,
    ) -> bool {
        let mut left = self.witness_to_leave(epoch, peers, context);
        if let Some(slow) = left {
            self.found_slow.insert(slow);
            (self.transfer, self.departures) = (None, self.departures + 1);
        }
        while !context.membership.is_read_quorum(|node| self.heard.contains(node)) {
            if self.transfer.is_none() {
                self.transfer = self.choose(epoch, peers, left.take(), context).map(|peer| {
                    let puller = Puller::new(peer, context.serving_in(epoch), self.failures);
                    Transfer::opening_with(
                        self.promise.map_or(Pull::Fingerprint, Pull::Promise),
                        puller,
                    )
                });
            }
            let Some(transfer) = &mut self.transfer else { return false };
            transfer.restarts = self.restarts;
            match transfer.poll(table, context) {
                Progress::Running => return false,
                Progress::Refused | Progress::TimedOut => {
                    self.failures = self.failures.wrapping_add(1)
                }
                Progress::Done => self.heard.insert(transfer.peer()),
            }
            self.transfer = None;
        }
        true
    }

    fn witness_to_leave(
        &self,
        epoch: Epoch,
        peers: &[(NodeId, Report)],
        context: &Context,
    ) -> Option<NodeId> {
        let slow = self.transfer.as_ref()?.puller();
        // It may have been chosen before the others had reported.
        if self.avoids(slow.peer, peers)
            && self.next(epoch, peers, None, context).is_some_and(|it| !self.avoids(it, peers))
        {
            return Some(slow.peer);
        }
        slow.is_slow(self.departures, context).then_some(())?;
        // With too few in sight it must find that it lacks witnesses, and say so.
        let Some(next) = self.next(epoch, peers, Some(slow.peer), context) else {
            return Some(slow.peer);
        };
        slow.quicker([next].into_iter(), self.departures, context).map(|_| slow.peer)
    }

    /// Starts only when the end is in sight, so that a disk which the operator may need as it is
    /// does not change while the shard is halted.
    fn choose(
        &mut self,
        epoch: Epoch,
        peers: &[(NodeId, Report)],
        left: Option<NodeId>,
        context: &Context,
    ) -> Option<NodeId> {
        let next = self.next(epoch, peers, left, context);
        self.are_too_few = next.is_none();
        if self.are_too_few {
            // Credit from a witness that has since restarted could still bring this member back,
            // after its report had helped to declare the shard halted. The records are kept.
            self.heard = self.given.clone();
        }
        next
    }

    /// The first of those that would complete a read quorum. After it has `left` one, the idle and untried come first.
    fn next(
        &self,
        epoch: Epoch,
        peers: &[(NodeId, Report)],
        left: Option<NodeId>,
        context: &Context,
    ) -> Option<NodeId> {
        let Context { me, membership, .. } = context;
        let serving = peers.iter().filter(|it| it.1.standing.serving_epoch() == Some(epoch));
        let mut serving = Vec::from_iter(serving.map(|it| it.0));
        serving.retain(|&peer| peer != me.node && !self.heard.contains(peer));
        // Each kind turns to its own, so that refilling a notary takes nothing from the replicas.
        let wants_notaries =
            me.is_notary == (self.failures / FAILURES_WITH_ONE_KIND).is_multiple_of(2);
        let is_preferred = |peer| membership.is_notary(peer) == wants_notaries;
        context.prefer(&mut serving, self.failures as usize, is_preferred);
        if let Some(left) = left {
            let is_busy = |peer| context.out.owes_a_page(peer);
            serving.sort_by_key(|&it| (it == left, is_busy(it), self.found_slow.contains(it)));
        }
        serving.sort_by_key(|&it| self.avoids(it, peers));
        let needed = membership.complete_read_quorum(|node| self.heard.contains(node), &serving);
        needed?.first().copied()
    }

    /// A member whose disk takes no writes falls ever further behind, and would send each outdated record whole.
    /// It has its turn once others have failed a few times.
    fn avoids(&self, peer: NodeId, peers: &[(NodeId, Report)]) -> bool {
        self.failures < FAILURES_WITH_ONE_KIND
            && peers.iter().any(|it| it.0 == peer && it.1.standing.is_read_only())
    }
}
