//! Which nodes form each cell.
//!
//! A cell that is too large is split, and one that is too small, or short of a rack, is merged with
//! another. A new plan is one cell that is split. A later change begins with the cells that there are,
//! and leaves alone those that will do. See journal/planning-cells.md.

mod homes;
mod split;
mod voters;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use pawl_core::{NodeId, RackId};
use pawl_trust::manifest::Position;

pub(super) use self::homes::shares;
pub use self::homes::{even_homes, nearest_home};
use self::split::Ties;
pub use self::voters::with_voters;
use super::placement::{self, Merit, Wanted};

/// Eleven voters heal from the restart of all five replicas of a shard. Twice as many nodes are two cells.
pub const CELL_SIZES: RangeInclusive<usize> = 11..=21;

/// The nodes of each cell.
pub type Groups = Vec<Vec<NodeId>>;

/// The nodes that are to be divided into cells, and the shards that they hold.
pub struct Divider<'a> {
    /// Indexed by node, so it may have more than are divided.
    positions: &'a [Position],
    wanted: Wanted,
    ties: Ties,
    /// How many of the nodes are of each class.
    mix: BTreeMap<Class, usize>,
    total: usize,
    /// What a shard could survive if it had the choice of all the nodes. No cell may offer less.
    merit: Option<Merit>,
    /// It is above the usual limit only if smaller cells would have less merit.
    largest: usize,
}

/// Whether a node is a notary only, and its rack if that is named.
type Class = (bool, Option<RackId>);

impl<'a> Divider<'a> {
    /// `shards` gives the members of each shard that is placed already.
    pub fn new<'s>(
        positions: &'a [Position],
        nodes: &[NodeId],
        wanted: Wanted,
        shards: impl IntoIterator<Item = &'s [NodeId]>,
    ) -> Divider<'a> {
        let mut divider = Divider {
            positions,
            wanted,
            ties: Ties::of(positions.len(), shards),
            mix: BTreeMap::new(),
            total: nodes.len(),
            merit: None,
            largest: *CELL_SIZES.end(),
        };
        divider.mix = divider.mix_of(nodes);
        divider.merit = divider.merit_of(nodes);
        let viable = |group: &[NodeId]| divider.is_viable(group);
        let largest = |(count, deal): (usize, Vec<_>)| {
            let groups = split::groups(&deal, count);
            groups.iter().all(|it| viable(it)).then(|| groups.iter().map(Vec::len).max())?
        };
        let needed = match divider.deal(nodes, &|group| divider.fits(group)) {
            Some(_) => 0,
            None => divider.deals(nodes).filter_map(largest).min().unwrap_or(nodes.len()),
        };
        divider.largest = divider.largest.max(needed);
        divider
    }

    /// Cells of the usual size, each with its share of every rack.
    pub fn balance(&self, present: Groups) -> Groups {
        let will_do = |group: &[NodeId]| self.fits(group) && self.has_its_share(group);
        self.regroup(present, &will_do, &will_do)
    }

    /// Changes only the cells that are too small, or that could not place a shard as well as the whole cluster.
    pub fn mend(&self, present: Groups) -> Groups {
        self.regroup(present, &|group| self.is_viable(group), &|group| self.fits(group))
    }

    fn regroup(&self, mut groups: Groups, may_stay: Test, may_be_made: Test) -> Groups {
        let settle = |group: &[NodeId]| match may_be_made(group) {
            true => Some(vec![group.to_vec()]),
            false => self.split(group, may_be_made),
        };
        groups.retain(|group| !group.is_empty());
        while let Some(at) = groups.iter().position(|group| !may_stay(group)) {
            let mut union = groups.remove(at);
            let mut settled = settle(&union);
            while settled.is_none() && !groups.is_empty() {
                // A merge moves no shard, so it is better than a merge and a split.
                let rank = |other: &Vec<NodeId>| {
                    let both = [&union[..], other].concat();
                    let can_split = || self.deal(&both, may_be_made).is_some();
                    let is_whole = may_be_made(&both);
                    (!is_whole, !is_whole && !can_split(), !self.is_viable(&both), other.len())
                };
                let partner = (0..groups.len()).min_by_key(|&other| rank(&groups[other]));
                union.extend(groups.remove(partner.expect("there is another")));
                settled = settle(&union);
            }
            let Some(settled) = settled else {
                groups = self.split(&union, &|group| self.fits(group)).unwrap_or(vec![union]);
                break;
            };
            let at = at.min(groups.len());
            groups.splice(at..at, settled);
        }
        groups.iter_mut().for_each(|group| group.sort_unstable());
        groups
    }

    fn is_viable(&self, group: &[NodeId]) -> bool {
        let is_as_good = || match (self.merit_of(group), &self.merit) {
            (Some(own), Some(best)) => own.is_as_good_as(best),
            _ => false,
        };
        group.len() == self.total || (group.len() >= *CELL_SIZES.start() && is_as_good())
    }

    fn fits(&self, group: &[NodeId]) -> bool {
        group.len() <= self.largest && self.is_viable(group)
    }

    /// Whether it is less than two nodes off its share of each class. The nodes of a rack that is short in a
    /// cell hold more than the others.
    fn has_its_share(&self, group: &[NodeId]) -> bool {
        let own = self.mix_of(group);
        self.mix.iter().all(|(class, &count)| {
            let own = own.get(class).copied().unwrap_or(0);
            (own * self.total).abs_diff(count * group.len()) < 2 * self.total
        })
    }

    fn merit_of(&self, group: &[NodeId]) -> Option<Merit> {
        let mut group = group.to_vec();
        group.sort_unstable();
        placement::merit(&placement::among(self.positions, &group), &self.wanted)
    }

    fn mix_of(&self, group: &[NodeId]) -> BTreeMap<Class, usize> {
        let mut mix = BTreeMap::new();
        group.iter().for_each(|&node| *mix.entry(self.class(node)).or_default() += 1);
        mix
    }

    fn class(&self, node: NodeId) -> Class {
        let Position { rack, notary_only } = self.positions[usize::from(node)];
        (notary_only, self.wanted.has_named_racks.then_some(rack))
    }
}

type Test<'a> = &'a dyn Fn(&[NodeId]) -> bool;

/// The cell for a node that is added: the one that has the fewest like it, and then the fewest of all.
pub fn cell_for<'a>(
    node: NodeId,
    groups: impl IntoIterator<Item = &'a Vec<NodeId>>,
    positions: &[Position],
) -> usize {
    let position = |node: NodeId| positions[usize::from(node)];
    let rank = |(_, group): &(usize, &Vec<NodeId>)| {
        let others = group.iter().map(|&other| position(other));
        let of_kind = others.filter(|other| other.notary_only == position(node).notary_only);
        (of_kind.clone().filter(|other| other.rack == position(node).rack).count(), of_kind.count())
    };
    groups.into_iter().enumerate().min_by_key(rank).map_or(0, |(cell, _)| cell)
}
