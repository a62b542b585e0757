//! Plans a whole cluster: first its cells, then a cell for each shard, and then each cell by itself.

use pawl_core::{NodeId, ShardId, Side};
use pawl_plan::{CELL_SIZES, Divider, Groups, Wanted, even_homes, nearest_home};
use pawl_trust::manifest::Position;

use super::{Plan, Refusal, Request, Scope, Site, Tenure, plan_cell};

/// `present` has the nodes of each cell. `agreed` has those of a plan that was cut short, if any.
pub fn plan(request: &Request, present: &Groups, agreed: &Groups) -> Result<Plan, Refusal> {
    request.count_nodes()?;
    let position = |site: &Site| Position { rack: site.rack, notary_only: site.notary_only };
    let positions = Vec::from_iter(request.sites.iter().map(position));
    let cells = regroup(request, &positions, if agreed.is_empty() { present } else { agreed });

    let members = Vec::from_iter(request.sides.iter().map(Side::members));
    let homes: Vec<_> = match request.scope {
        Scope::Everything => even_homes(&members, wanted(request).replicas, &cells, &positions)
            .into_iter()
            .map(Some)
            .collect(),
        // A shard that spanned cells before is left alone, unless it has a leaver.
        Scope::Leavers => Vec::from_iter(request.shards().map(|shard| {
            let has_all = |cell: &Vec<NodeId>| members[shard].iter().all(|it| cell.contains(it));
            let is_concerned =
                request.is_in_scope(shard) || present.iter().chain(&cells).any(has_all);
            is_concerned.then(|| nearest_home(members[shard], &cells))
        })),
    };

    let (mut routes, mut held_back) = (vec![Vec::new(); members.len()], Vec::new());
    for (home, cell) in cells.iter().enumerate() {
        let shards = Vec::from_iter(request.shards().filter(|&shard| homes[shard] == Some(home)));
        let sides = Vec::from_iter(shards.iter().map(|&shard| request.sides[shard].clone()));
        // To the shards of this cell, the nodes of the others are leaving.
        let site = |(node, &site): (NodeId, &Site)| match site.tenure {
            Tenure::Staying if !cell.contains(&node) => Site { tenure: Tenure::Leaving, ..site },
            _ => site,
        };
        let sites = Vec::from_iter((0..).zip(request.sites).map(site));
        let number = |rank: ShardId| shards[usize::from(rank)] as ShardId;
        let (own, held) = plan_cell(&Request { sites: &sites, sides: &sides, ..*request })
            .map_err(|refusal| match refusal {
                Refusal::TooFewRacks(all) => {
                    Refusal::TooFewRacks(all.into_iter().map(number).collect())
                }
                Refusal::NoWay(rank) => Refusal::NoWay(number(rank)),
                other => other,
            })?;
        shards.iter().zip(own).for_each(|(&shard, route)| routes[shard] = route);
        held_back.extend(held.into_iter().map(number));
    }
    held_back.sort_unstable();
    Ok(Plan { cells, routes, held_back })
}

/// The staying nodes of each cell.
fn regroup(request: &Request, positions: &[Position], start: &Groups) -> Groups {
    let staying = Vec::from_iter(request.staying());
    let mut groups = start.clone();
    groups.resize_with(groups.len().max(1), Vec::new);
    for &node in &staying {
        if !groups.iter().any(|group| group.contains(&node)) {
            let cell = pawl_plan::cell_for(node, &groups, positions);
            groups[cell].push(node);
        }
    }
    replace_leavers(request, &mut groups);
    groups.iter_mut().for_each(|group| group.retain(|node| staying.binary_search(node).is_ok()));

    let divider =
        Divider::new(positions, &staying, wanted(request), request.sides.iter().map(Side::members));
    match request.scope {
        Scope::Everything => divider.balance(groups),
        Scope::Leavers => divider.mend(groups),
    }
}

fn wanted(request: &Request) -> Wanted {
    let most = |count: &dyn Fn(usize) -> usize| request.shards().map(count).max().unwrap_or(0);
    Wanted {
        replicas: most(&|shard| request.sides[shard].replicas().len()),
        notaries: most(&|shard| request.notaries_for(shard)),
        has_named_racks: request.staying().any(|node| request.site(node).has_named_rack),
    }
}

/// A node that holds nothing may have been added to replace a leaver, so it goes to that leaver's cell.
fn replace_leavers(request: &Request, groups: &mut Groups) {
    let is_empty = |node: &NodeId| !request.sides.iter().any(|side| side.members().contains(node));
    let cell_of = |groups: &Groups, node| groups.iter().position(|group| group.contains(&node));
    let mut leavers = groups.concat();
    leavers.retain(|node| request.site(*node).tenure == Tenure::Leaving && !is_empty(node));
    let mut empty = Vec::from_iter(request.staying().filter(is_empty));
    for must_share_rack in [true, false] {
        leavers.retain(|&leaver| {
            let (old, Some(to)) = (request.site(leaver), cell_of(groups, leaver)) else {
                return false;
            };
            let choices = empty.iter().enumerate().filter_map(|(at, &node)| {
                let (new, from) = (request.site(node), cell_of(groups, node)?);
                let is_spare = from == to || groups[from].len() > *CELL_SIZES.start();
                let is_alike = new.notary_only == old.notary_only
                    && (new.rack == old.rack || !must_share_rack);
                (is_spare && is_alike).then_some((from != to, from, at))
            });
            let Some((_, from, at)) = choices.min() else { return true };
            let node = empty.remove(at);
            groups[from].retain(|&other| other != node);
            groups[to].push(node);
            false
        });
    }
}
