//! What is wrong with one shard's seats, by the standards that `pawl plan` keeps to.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{NOTARIES, NodeId, QuorumRule, RackId};

use super::draft::Seats;
use super::{Request, outlasts_a_rack, route};

const RACKS_FOR_QUORUMS: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flaws {
    pub grave: Grave,
    pub slight: Slight,
}

/// Worth a move to put right, from the gravest down.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Grave {
    is_out_of_reach: bool,
    vacancies: usize,
    racks_short: usize,
    stops_with_a_rack: bool,
    crowded_replicas: usize,
    crowded_notaries: usize,
    notaries_on_holders: usize,
}

/// These only decide between nodes, when a seat is to change anyway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slight {
    /// By how much two notaries are too close in the list of nodes.
    closeness: usize,
    notaries_beside_replicas: usize,
}

pub struct Standard<'a> {
    request: &'a Request<'a>,
    /// Whether seats are out of reach unless the route to them is safe from the loss of a rack.
    pub needs_safe_routes: bool,
    /// How many nodes of each rack can hold a replica.
    rack_sizes: Vec<usize>,
    /// With no rack named, neighbours in the list of nodes may share one.
    spacing: usize,
    /// By node, how many that stay are before it in that list.
    ranks: Vec<usize>,
    racks: usize,
    notaries_only: usize,
}

impl<'a> Standard<'a> {
    pub fn new(request: &'a Request<'a>) -> Standard<'a> {
        let mut sizes = BTreeMap::<RackId, usize>::new();
        request.holders().for_each(|node| *sizes.entry(request.site(node).rack).or_default() += 1);
        let has_names = request.staying().any(|node| request.site(node).has_named_rack);
        let spacing = if has_names { 0 } else { request.staying().count() / NOTARIES };
        let racks = BTreeSet::from_iter(request.staying().map(|it| request.site(it).rack)).len();
        let notaries_only = request.staying().count() - request.holders().count();
        let staying = Vec::from_iter(request.staying());
        let rank = |node| staying.partition_point(|&it| usize::from(it) < node);
        Standard {
            ranks: (0..request.sites.len()).map(rank).collect(),
            request,
            needs_safe_routes: true,
            rack_sizes: sizes.into_values().collect(),
            spacing,
            racks,
            notaries_only,
        }
    }

    pub fn has_racks_for_quorums(&self) -> bool {
        self.rack_sizes.len() >= RACKS_FOR_QUORUMS
    }

    /// No seats on these nodes can do better, so there is no use in searching.
    pub fn unavoidable(&self, shard: usize) -> Grave {
        let notaries = self.request.notaries_for(shard);
        Grave {
            racks_short: RACKS_FOR_QUORUMS.saturating_sub(self.rack_sizes.len()),
            stops_with_a_rack: self.racks < RACKS_FOR_QUORUMS,
            crowded_notaries: notaries.saturating_sub(self.racks),
            notaries_on_holders: notaries.saturating_sub(self.notaries_only),
            ..Grave::default()
        }
    }

    /// The flaws that a shard has already, and may keep when it replaces its leavers. Those that only a
    /// renaming of the racks would give it do not count, since its quorums still go by the old names.
    pub fn inherited(&self, shard: usize) -> Grave {
        let side = &self.request.sides[shard];
        let named = self.judge(shard, &Seats::of(side)).grave;
        Grave {
            vacancies: 0,
            racks_short: if side.rule() == QuorumRule::ByRack { 0 } else { named.racks_short },
            stops_with_a_rack: named.stops_with_a_rack && !outlasts_a_rack(side),
            ..named
        }
    }

    /// A quick test that rules out most exchanges: whether it would crowd a rack further.
    pub fn would_crowd(&self, seats: &Seats, old: NodeId, new: NodeId) -> bool {
        let (peers, limit) = match seats.replicas.contains(&old) {
            true => (&seats.replicas, self.least_per_rack(seats.replicas.len())),
            false => (&seats.notaries, 1),
        };
        self.request.site(old).rack != self.request.site(new).rack
            && !peers.contains(&new)
            && self.rack_mates(new, peers) >= limit
            && self.rack_mates(old, peers) <= limit
    }

    pub fn judge(&self, shard: usize, seats: &Seats) -> Flaws {
        let (request, Seats { replicas, notaries }) = (self.request, seats);
        let racks = replicas.len() - self.surplus(replicas, 1);
        let will_do =
            |route: Vec<_>| !self.needs_safe_routes || route::is_safe(request, shard, &route);
        let grave = Grave {
            is_out_of_reach: seats.changes_of_kind(&request.sides[shard]) > 0
                && !route::to(request, shard, seats).is_some_and(will_do),
            vacancies: request.vacancies(shard, seats),
            racks_short: RACKS_FOR_QUORUMS.saturating_sub(racks),
            stops_with_a_rack: !request.side(shard, seats).is_some_and(|it| outlasts_a_rack(&it)),
            crowded_replicas: self.surplus(replicas, self.least_per_rack(replicas.len())),
            crowded_notaries: self.surplus(notaries, 1),
            notaries_on_holders: notaries.iter().filter(|&&n| !request.site(n).notary_only).count(),
        };
        let rank = |at: usize| self.ranks[usize::from(notaries[at])];
        let gaps =
            (0..notaries.len()).flat_map(|at| (0..at).map(move |it| rank(it).abs_diff(rank(at))));
        let beside = notaries.iter().filter(|&&node| self.rack_mates(node, replicas) > 0);
        let slight = Slight {
            closeness: gaps.min().map_or(0, |gap| self.spacing.saturating_sub(gap)),
            notaries_beside_replicas: beside.count(),
        };
        Flaws { grave, slight }
    }

    /// How many of these would have to go for no rack to have more than `limit`.
    fn surplus(&self, nodes: &[NodeId], limit: usize) -> usize {
        (0..nodes.len()).filter(|&at| self.rack_mates(nodes[at], &nodes[..at]) >= limit).count()
    }

    fn rack_mates(&self, node: NodeId, others: &[NodeId]) -> usize {
        let rack = |node| self.request.site(node).rack;
        others.iter().filter(|&&other| rack(other) == rack(node)).count()
    }

    /// The lowest limit on the replicas in one rack that leaves room for them all.
    fn least_per_rack(&self, replicas: usize) -> usize {
        let sizes = || self.rack_sizes.iter().take(replicas);
        let fits = |&limit: &usize| sizes().map(|&it| it.min(limit)).sum::<usize>() >= replicas;
        (1..replicas).find(fits).unwrap_or(replicas)
    }
}
