//! Deals a group of nodes into cells, so that few members of a shard are parted from the rest.

use std::collections::BTreeMap;

use pawl_core::NodeId;

use super::{CELL_SIZES, Divider, Groups, Test};

/// By node, how many shards it shares with each other node.
pub(super) struct Ties(Vec<BTreeMap<NodeId, i64>>);

/// Where one node of a group goes.
#[derive(Clone, Copy)]
pub(super) struct Dealt {
    node: NodeId,
    cell: usize,
}

impl Ties {
    pub fn of<'s>(nodes: usize, shards: impl IntoIterator<Item = &'s [NodeId]>) -> Ties {
        let mut ties = vec![BTreeMap::new(); nodes];
        for members in shards {
            for &node in members {
                for &other in members.iter().filter(|&&other| other != node) {
                    *ties[usize::from(node)].entry(other).or_default() += 1;
                }
            }
        }
        Ties(ties)
    }

    fn between(&self, node: NodeId, other: NodeId) -> i64 {
        self.0[usize::from(node)].get(&other).copied().unwrap_or(0)
    }

    /// Exchanges nodes of one lot while that keeps more ties inside cells. Returns how many it keeps.
    fn gather(&self, deal: &mut [Dealt], count: usize, lots: &[Vec<usize>]) -> i64 {
        // By node, its ties to each cell.
        let mut pull = vec![vec![0; count]; self.0.len()];
        let place = |pull: &mut [Vec<i64>], Dealt { node, cell }, sign| {
            for (&other, ties) in &self.0[usize::from(node)] {
                pull[usize::from(other)][cell] += sign * ties;
            }
        };
        deal.iter().for_each(|&dealt| place(&mut pull, dealt, 1));
        let mut has_gained = true;
        while std::mem::take(&mut has_gained) {
            let pairs = lots.iter().flat_map(|lot| {
                lot.iter().enumerate().flat_map(|(at, &a)| lot[..at].iter().map(move |&b| (a, b)))
            });
            for (a, b) in pairs {
                let (one, other) = (deal[a], deal[b]);
                let gain = |from: Dealt, to: Dealt| {
                    let pull = &pull[usize::from(from.node)];
                    pull[to.cell] - pull[from.cell]
                };
                if gain(one, other) + gain(other, one) > 2 * self.between(one.node, other.node) {
                    (deal[a].cell, deal[b].cell) = (other.cell, one.cell);
                    for (dealt, sign) in [(one, -1), (other, -1), (deal[a], 1), (deal[b], 1)] {
                        place(&mut pull, dealt, sign);
                    }
                    has_gained = true;
                }
            }
        }
        deal.iter().map(|dealt| pull[usize::from(dealt.node)][dealt.cell]).sum()
    }
}

impl Divider<'_> {
    /// `None` if no way of dealing the group gives cells that all pass the test.
    pub(super) fn split(&self, group: &[NodeId], will_do: Test) -> Option<Groups> {
        let (count, dealt) = self.deal(group, will_do)?;
        // The nodes of a lot may change places. With no rack named, a lot is one round of the deal, since
        // neighbours in the list may share a rack, and must stay in different cells.
        let mut lots = BTreeMap::<_, Vec<usize>>::new();
        for (at, it) in dealt.iter().enumerate() {
            let class = self.class(it.node);
            lots.entry((class, class.1.is_none().then_some(at / count))).or_default().push(at);
        }
        let lots = Vec::from_iter(lots.into_values());
        // Neighbours in a rack are likely to share shards, so exchanges also start from runs of them.
        let mut runs = dealt.clone();
        for lot in &lots {
            let mut cells = Vec::from_iter(lot.iter().map(|&at| dealt[at].cell));
            cells.sort_unstable();
            lot.iter().zip(cells).for_each(|(&at, cell)| runs[at].cell = cell);
        }
        let gathered = [runs, dealt.clone()].map(|mut deal| {
            let kept = self.ties.gather(&mut deal, count, &lots);
            (kept, groups(&deal, count))
        });
        let sound = gathered.into_iter().filter(|(_, it)| it.iter().all(|group| will_do(group)));
        Some(sound.max_by_key(|it| it.0).map_or_else(|| groups(&dealt, count), |it| it.1))
    }

    pub(super) fn deal(&self, group: &[NodeId], will_do: Test) -> Option<(usize, Vec<Dealt>)> {
        self.deals(group).find(|(count, deal)| groups(deal, *count).iter().all(|it| will_do(it)))
    }

    /// The ways to deal the group into two cells or more, rack by rack, from the best down.
    ///
    /// With no more racks than replicas, every shard draws on every rack, so a rack that is a node short in
    /// some cell is overworked there. The first ways therefore begin each rack at the first cell, which
    /// gives each cell whole rounds of the racks.
    pub(super) fn deals(&self, group: &[NodeId]) -> impl Iterator<Item = (usize, Vec<Dealt>)> {
        let mut order = group.to_vec();
        if !self.wanted.has_named_racks {
            order.sort_unstable();
        }
        let position = |node: NodeId| self.positions[usize::from(node)];
        order.sort_by_key(|&node| (position(node).notary_only, position(node).rack));
        let racks = self.mix.keys().filter(|(notary_only, _)| !notary_only).count();
        let (nodes, most) = (group.len(), group.len() / CELL_SIZES.start());
        let usual = nodes.div_ceil(*CELL_SIZES.end()).max(2)..=most;
        let in_rounds = usual.rev().filter(move |_| racks <= self.wanted.replicas);
        let ways = in_rounds.map(|it| (it, true)).chain((2..=most).rev().map(|it| (it, false)));
        ways.map(move |(count, in_rounds)| {
            let mut deal = Vec::new();
            for rack in order.chunk_by(|&a, &b| self.class(a) == self.class(b)) {
                let begins_anew = in_rounds && !position(rack[0]).notary_only;
                let first =
                    deal.last().filter(|_| !begins_anew).map_or(0, |it: &Dealt| it.cell + 1);
                deal.extend(
                    (first..).zip(rack).map(|(at, &node)| Dealt { node, cell: at % count }),
                );
            }
            (count, deal)
        })
    }
}

pub(super) fn groups(deal: &[Dealt], count: usize) -> Groups {
    let mut groups = vec![Vec::new(); count];
    deal.iter().for_each(|dealt| groups[dealt.cell].push(dealt.node));
    groups
}
