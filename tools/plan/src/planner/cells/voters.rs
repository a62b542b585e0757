//! Who votes in each cell, and with what weight.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{Cell, NodeId, RackId, Side, Voter};
use pawl_trust::Manifest;

use super::CELL_SIZES;

/// Gives each group its voters, from those that `may_vote`. `shards` says where the shards are to be.
///
/// A node that is only a notary has two votes, so that three such nodes outvote five replicas that restart
/// together. Eleven voters do that anyway, so among them a node that merely happens to hold no replica has one.
pub fn with_voters<'a>(
    groups: &[Vec<NodeId>],
    manifest: &Manifest,
    shards: impl Iterator<Item = &'a Side> + Clone,
    may_vote: impl Fn(NodeId) -> bool,
) -> Vec<Cell> {
    let all = |part: fn(&Side) -> &[NodeId]| BTreeSet::from_iter(shards.clone().flat_map(part));
    let (only_notaries, racks) = (&all(Side::notaries) - &all(Side::replicas), manifest.rack_ids());
    let cell = |group: &Vec<NodeId>| {
        let mut nodes = group.clone();
        nodes.sort_unstable();
        let voter = |&node: &NodeId| Voter { node, votes: 1, rack: racks[usize::from(node)] };
        let mut voters = spread(nodes.iter().filter(|&&node| may_vote(node)).map(voter));
        let are_few = voters.len() < *CELL_SIZES.start();
        for Voter { node, votes, .. } in
            voters.iter_mut().filter(|it| only_notaries.contains(&it.node))
        {
            *votes += u8::from(are_few || manifest.is_notary_machine(*node));
        }
        outvote_largest_rack(&mut voters);
        Cell { nodes, voters }
    };
    groups.iter().map(cell).collect()
}

/// Takes them from each rack in turn.
fn spread(candidates: impl Iterator<Item = Voter>) -> Vec<Voter> {
    let mut candidates = Vec::from_iter((0..=NodeId::MAX).zip(candidates));
    // By the golden ratio, which also spreads them over racks that were not named, however those are listed.
    candidates.sort_by_key(|(rank, _)| rank.wrapping_mul(40_503));
    let mut taken = BTreeMap::<RackId, usize>::new();
    let mut turns = Vec::from_iter(candidates.into_iter().map(|(_, voter)| {
        let turn = taken.entry(voter.rack).or_default();
        *turn += 1;
        (*turn, voter)
    }));
    turns.sort_by_key(|&(turn, _)| turn);
    let mut voters = Vec::from_iter(turns.into_iter().take(*CELL_SIZES.start()).map(|it| it.1));
    voters.sort_by_key(|voter| voter.node);
    voters
}

/// Of three or more racks, none is to have half of the votes.
fn outvote_largest_rack(voters: &mut [Voter]) {
    loop {
        let mut votes = BTreeMap::<RackId, u32>::new();
        voters.iter().for_each(|it| *votes.entry(it.rack).or_default() += u32::from(it.votes));
        let total: u32 = votes.values().sum();
        if votes.len() < 3 || votes.values().all(|&of_rack| 2 * of_rack < total) {
            return;
        }
        let weakest = voters.iter_mut().min_by_key(|it| (votes[&it.rack], it.votes));
        weakest.expect("there are three racks").votes += 1;
    }
}
