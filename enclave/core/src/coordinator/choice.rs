//! Which members a coordinator asks first. Nothing here bears on safety.

use smallvec::SmallVec;

use crate::cell::tally::Tally;
use crate::flow::timing::{DEADLINE, GRANULE, INTERVAL, MEMORY, Path, Peers, SLOW_ROUND, is_due};
use crate::protocol::voters::Voters;
use crate::{CellId, Membership, Micros, NodeId, Outbox, RoundId, Settings, ShardId};

/// How long a replica that has said it is not serving is left alone. It outlasts one retry.
const REFUSAL_MEMORY: Micros = INTERVAL * 3 / 2;

/// Whom a read asks, last first, each with whether its reply is needed.
pub(super) type Route = SmallVec<[(NodeId, bool); 4]>;

#[derive(Clone)]
pub(super) struct Choice {
    pub peers: Peers,
    /// For each shard, the way that its last read went, and when that was chosen.
    routes: Vec<Option<(Route, Micros)>>,
    /// Indexed by node.
    links: Vec<Link>,
    /// For each shard, the members that have said anything of their part in it.
    seats: Vec<Vec<(NodeId, Seat)>>,
}

/// The last that one member said about one shard.
#[derive(Clone, Copy)]
enum Seat {
    /// It is not serving, and is avoided until this time.
    Refusing(Micros),
    /// It stored a record, when its link had failed this many times.
    Ready(u32),
    /// It has refused a request, so a write should ask first.
    Doubtful,
    /// Its disk takes no writes, and is not counted on for any until this time.
    Backlogged(Micros),
}

#[derive(Clone, Default)]
struct Link {
    /// When it last failed, if that is since the node's last reply.
    broken_at: Option<Micros>,
    failures: u32,
    /// When the first reply came after its last failure. An earlier request may have been lost.
    mended_at: Micros,
    /// When it last stored a record of any shard, unless it has since lacked memory or been backlogged.
    stored_at: Option<Micros>,
    /// When the node said on it that it is stopping.
    leaving_since: Option<Micros>,
    /// While all are well, the checks of its cell ask it.
    is_usual_voter: bool,
}

impl Choice {
    pub fn new(settings: &Settings) -> Choice {
        let seats = vec![Vec::new(); settings.memberships.len()];
        let mut choice =
            Choice { peers: Peers::default(), routes: Vec::new(), links: Vec::new(), seats };
        choice.on_new_memberships(settings);
        choice
    }

    pub fn on_new_memberships(&mut self, settings: &Settings) {
        self.routes = vec![None; settings.memberships.len()];
        // A move goes on once its newcomers have recovered, which is too soon for their refusals to have lapsed.
        self.seats.iter_mut().for_each(|it| it.retain(|it| !matches!(it.1, Seat::Refusing(_))));
        let members = settings.memberships.iter().flat_map(Membership::members);
        self.make_room_for(members.max().map_or(0, |&last| usize::from(last) + 1));
    }

    pub fn on_new_cells(&mut self, tally: &Tally, me: NodeId) {
        self.make_room_for(tally.node_count());
        self.links.iter_mut().for_each(|link| link.is_usual_voter = false);
        for cell in tally.snapshot().cells.ids() {
            let mut ranked =
                Vec::from_iter(tally.voters_of(cell).iter().copied().filter(|&it| it != me));
            ranked.sort_unstable_by_key(|&node| node ^ me);
            for &node in &ranked[..fewest_for_a_check(tally, cell, me, &ranked)] {
                self.links[usize::from(node)].is_usual_voter = true;
            }
        }
    }

    fn make_room_for(&mut self, nodes: usize) {
        self.links.resize(nodes.max(self.links.len()), Link::default());
    }

    pub fn on_reply(&mut self, node: NodeId, round: RoundId, now: Micros) {
        let Some(link) = self.links.get_mut(usize::from(node)) else { return };
        if link.broken_at.take().is_some() {
            link.mended_at = now;
        }
        self.peers.on_reply(node, round, now);
    }

    pub fn on_refusal(&mut self, shard: ShardId, node: NodeId, now: Micros) {
        self.set_seat(shard, node, Seat::Refusing(now.saturating_add(REFUSAL_MEMORY)));
    }

    pub fn on_backlog(&mut self, shard: ShardId, node: NodeId, now: Micros) {
        self.set_seat(shard, node, Seat::Backlogged(now.saturating_add(REFUSAL_MEMORY)));
    }

    pub fn on_store_reply(&mut self, shard: ShardId, node: NodeId, has_stored: bool) {
        let failures = self.links[usize::from(node)].failures;
        self.set_seat(shard, node, if has_stored { Seat::Ready(failures) } else { Seat::Doubtful });
    }

    /// The slowest member's store replies all come after their writes have ended, and must count too.
    pub fn on_room(&mut self, node: NodeId, has_room: bool, now: Micros) {
        if let Some(link) = self.links.get_mut(usize::from(node)) {
            link.stored_at = has_room.then_some(now);
        }
    }

    pub fn on_unreachable(&mut self, node: NodeId, now: Micros) {
        if let Some(link) = self.links.get_mut(usize::from(node)) {
            (link.broken_at, link.failures) = (Some(now), link.failures.wrapping_add(1));
            link.leaving_since = None;
        }
    }

    pub fn on_leaving(&mut self, node: NodeId, now: Micros) {
        if let Some(link) = self.links.get_mut(usize::from(node)) {
            link.leaving_since = Some(now);
        }
    }

    pub fn was_leaving_before(&self, node: NodeId, time: Micros) -> bool {
        self.links[usize::from(node)].leaving_since.is_some_and(|since| since < time)
    }

    /// The members, best first for a read. Among the replicas that are within a factor of two of the
    /// fastest the order is fixed, so that a node's reads travel to the same peers as its checks do. A
    /// replica goes by a distance that is the same from both ends, so that those packets also carry its
    /// replies to that peer's reads. Notaries come after every replica that is not absent.
    pub fn rank(
        &self,
        shard: ShardId,
        membership: &Membership,
        me: NodeId,
        now: Micros,
    ) -> SmallVec<[NodeId; 8]> {
        let mut ranked = SmallVec::from_slice(membership.replicas());
        if ranked.contains(&me) {
            ranked.sort_unstable_by_key(|&node| node ^ me);
        } else {
            ranked.rotate_left(usize::from(me) % membership.replicas().len());
        }
        ranked.sort_by_key(|&node| !self.links[usize::from(node)].is_usual_voter);
        let is_rival = |&&node: &&NodeId| node != me && !self.is_absent(shard, node, now);
        let fastest =
            ranked.iter().filter(is_rival).map(|&node| self.peers.feared(node, now)).min();
        let good = 2 * fastest.unwrap_or(0) + GRANULE / 4;
        ranked.extend_from_slice(membership.notaries());
        let mut scored = SmallVec::<[_; 8]>::new();
        for (seat, &node) in ranked.iter().enumerate() {
            let time = if node == me { 0 } else { good.max(self.peers.feared(node, now)) };
            let is_notary = seat >= membership.replicas().len();
            scored.push(((self.is_absent(shard, node, now), is_notary, time), node));
        }
        scored.sort_by_key(|&(score, _)| score);
        ranked.iter_mut().zip(scored).for_each(|(place, (_, node))| *place = node);
        ranked
    }

    /// Whom a check asks, and how many of them it needs. It counts on the voters that have lately been quickest.
    /// Among those within a factor of two and not [behind](Choice::is_behind), it prefers the `addressed`, which are
    /// being sent a packet anyway, and then the same peers as [`Choice::rank`] does.
    pub fn voters(
        &self,
        tally: &Tally,
        cell: CellId,
        me: NodeId,
        addressed: &Voters,
        wants_all: bool,
        now: Micros,
    ) -> (SmallVec<[NodeId; 16]>, usize) {
        let score = |node| {
            let time =
                self.peers.feared(node, now).max(self.peers.silence(node, now).min(DEADLINE));
            let is_out = tally.has_abstained(node) || self.is_gone(node, now);
            (is_out, time, self.is_behind(node, now), !addressed.contains(node), node ^ me)
        };
        let mut scored: SmallVec<[_; 16]> =
            tally.voters_of(cell).iter().copied().filter(|&node| node != me).map(score).collect();
        let good = 2 * scored.iter().min().map_or(0, |fastest| fastest.1) + GRANULE / 4;
        scored.sort_unstable_by_key(|it| (it.0, it.1.max(good), it.2, it.3, it.4));
        let mut ranked: SmallVec<[_; 16]> = scored.iter().map(|it| it.4 ^ me).collect();
        let needed = fewest_for_a_check(tally, cell, me, &ranked);
        let mut place = 0;
        ranked.retain(|&mut node| {
            place += 1;
            wants_all
                || place <= needed
                || addressed.contains(node)
                || self.is_due_for_probe(node, now)
        });
        (ranked, needed)
    }

    /// Whether it has been silent for half as long again as its replies take. That is no sign of a fault, since a
    /// log's flush does as much. Where nodes are busy, asking another would cost packets that they need.
    pub fn is_behind(&self, node: NodeId, now: Micros) -> bool {
        let usual = self.peers.usual(node);
        usual > 0
            && self.peers.silence(node, now) > usual + usual / 2
            && self.peers.advice.is_all_well()
    }

    pub fn path_to(&self, voters: &[NodeId], me: NodeId, out: &dyn Outbox) -> Path {
        let most = |of: &dyn Fn(NodeId) -> Micros| voters.iter().map(|&it| of(it)).max();
        let link_pace = most(&|node| self.peers.advice.pace_between(me, node)).unwrap_or(0);
        Path {
            distance: most(&|node| out.distance_to(node)).unwrap_or(0),
            usual: most(&|node| self.peers.usual(node)).unwrap_or(0),
            // A packet may have to wait at each end of a paced link.
            patience: most(&|node| self.peers.hedge_after(node)).unwrap_or(INTERVAL)
                + 2 * link_pace,
            link_pace,
        }
    }

    /// Choosing a route takes longer than all the rest of a read, so one without probes is kept.
    pub fn remember_route(&mut self, shard: ShardId, route: &Route, now: Micros) {
        let is_plain = route.iter().all(|&(_, is_needed)| is_needed);
        self.routes[usize::from(shard)] = is_plain.then(|| (route.clone(), now));
    }

    /// `None` if it is old, or one of its members is late or absent.
    pub fn usual_route(&self, shard: ShardId, now: Micros) -> Option<Route> {
        let (route, chosen_at) = self.routes[usize::from(shard)].as_ref()?;
        let is_well = |&(node, _): &(NodeId, bool)| {
            !(self.peers.is_late(node, now) || self.is_absent(shard, node, now))
        };
        (now.abs_diff(*chosen_at) < SLOW_ROUND && route.iter().all(is_well)).then(|| route.clone())
    }

    /// Whether a replica that reads pass over should be timed again.
    pub fn is_due_for_probe(&self, node: NodeId, now: Micros) -> bool {
        self.peers.unasked_for(node, now) >= 2 * INTERVAL
    }

    /// Whether replies from `node` are still coming in, however old their requests.
    pub fn is_answering(&self, node: NodeId, now: Micros) -> bool {
        self.broken_at(node).is_none() && self.peers.is_answering(node, now)
    }

    /// The same, by the measure of a request that another node could answer as well.
    pub fn is_keeping_up(&self, node: NodeId, now: Micros) -> bool {
        self.is_answering(node, now)
            && self.peers.quiet_for(node, now) < self.peers.hedge_after(node)
    }

    /// Whether a request that left at this time, and has had no reply, is in a long queue.
    pub fn is_on_its_way(&self, node: NodeId, sent_at: Micros, now: Micros) -> bool {
        let link = &self.links[usize::from(node)];
        link.broken_at.is_none() && link.mended_at <= sent_at && self.peers.is_backed_up(node, now)
    }

    /// A link that is in use fails again with each dial. An old failure may be of a restart that this
    /// coordinator has slept through, so the new dial is given its time.
    pub fn is_unlinked(&self, node: NodeId, now: Micros) -> bool {
        let stands = |at| now.abs_diff(at) < MEMORY || self.peers.advice.of(node).is_away;
        self.broken_at(node).is_some_and(stands)
    }

    pub fn may_answer(&self, shard: ShardId, node: NodeId, now: Micros) -> bool {
        !(self.is_refusing(shard, node, now) || self.is_unlinked(node, now))
    }

    pub fn may_store(&self, shard: ShardId, node: NodeId, now: Micros) -> bool {
        let is_backlogged = matches!(self.seat(shard, node), Some(Seat::Backlogged(until)) if !is_due(until, REFUSAL_MEMORY, now));
        !is_backlogged && self.may_answer(shard, node, now)
    }

    pub fn is_absent(&self, shard: ShardId, node: NodeId, now: Micros) -> bool {
        self.is_refusing(shard, node, now) || self.is_gone(node, now)
    }

    fn is_gone(&self, node: NodeId, now: Micros) -> bool {
        self.broken_at(node).is_some()
            || self.was_leaving_before(node, now)
            || self.peers.is_away(node, now)
    }

    /// Whether there is good reason to think that this member would store a record. A restart
    /// breaks the link, so what it last said of the shard stands for as long as the link does. When too
    /// many fall silent, writes end as uncertain and not as refused until the heartbeat has found them.
    /// A node whose disk has failed still answers reads, so only a recent store shows that it has not.
    pub fn is_ready(&self, shard: ShardId, node: NodeId, now: Micros) -> bool {
        let link = &self.links[usize::from(node)];
        matches!(self.seat(shard, node), Some(Seat::Ready(then)) if then == link.failures)
            && link.stored_at.is_some_and(|at| now.abs_diff(at) < MEMORY)
            && !self.is_absent(shard, node, now)
    }

    fn is_refusing(&self, shard: ShardId, node: NodeId, now: Micros) -> bool {
        matches!(self.seat(shard, node), Some(Seat::Refusing(until)) if !is_due(until, REFUSAL_MEMORY, now))
    }

    fn broken_at(&self, node: NodeId) -> Option<Micros> {
        self.links[usize::from(node)].broken_at
    }

    fn seat(&self, shard: ShardId, node: NodeId) -> Option<Seat> {
        self.seats[usize::from(shard)].iter().find(|it| it.0 == node).map(|it| it.1)
    }

    fn set_seat(&mut self, shard: ShardId, node: NodeId, seat: Seat) {
        let seats = &mut self.seats[usize::from(shard)];
        match seats.iter_mut().find(|it| it.0 == node) {
            Some((_, held)) => *held = seat,
            None => seats.push((node, seat)),
        }
    }
}

/// How many of the `ranked` a check needs, beside this node.
fn fewest_for_a_check(tally: &Tally, cell: CellId, me: NodeId, ranked: &[NodeId]) -> usize {
    let cells = &tally.snapshot().cells;
    let is_enough =
        |&count: &usize| cells.is_check(cell, |it| it == me || ranked[..count].contains(&it));
    (0..ranked.len()).find(is_enough).unwrap_or(ranked.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::protocol::unique::Unique;

    #[test]
    fn only_a_failed_link_or_a_refusal_rules_a_replica_out() {
        let (replicas, slow) = ([0, 1, 2], 0);
        let settings = Settings::new(vec![Membership::counted(&replicas, 2).unwrap()], [0; 32]);
        let possible = |choice: &Choice, now| {
            replicas.iter().filter(|&&node| choice.may_answer(0, node, now)).count()
        };
        let (mut choice, mut unique) = (Choice::new(&settings), Unique::new(1));
        let (old, new) = (unique.draw(), unique.draw());
        replicas.iter().for_each(|&node| choice.peers.on_request(node, new, 0));
        choice.on_reply(slow, old, MEMORY);
        assert_eq!(possible(&choice, 2 * MEMORY), 3);
        choice.on_unreachable(slow, 2 * MEMORY);
        assert_eq!(possible(&choice, 2 * MEMORY), 2);
        choice.on_refusal(0, 1, 2 * MEMORY);
        assert_eq!(possible(&choice, 2 * MEMORY), 1);
        choice.on_reply(slow, new, 3 * MEMORY);
        assert_eq!(possible(&choice, 3 * MEMORY), 3);
    }
}
