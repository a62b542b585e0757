//! Runs a [`Mover`] for a few shards at a time, all in step, so that a step costs one manifest and
//! one poll.

use std::collections::{BTreeMap, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use pawl_core::{Membership, MoveStage, NodeId, ShardId, Side};
use pawl_operator_core::{MoveStep, Mover};
use pawl_wire::Orders;

use super::waiting::{self, Leaving};
use crate::fleet::{Fleet, PACE};
use crate::ledgers::Ledgers;
use crate::output::eprintln;
use crate::words;

/// Progress is printed no more often than this.
const PROGRESS_INTERVAL: Duration = Duration::from_micros(4 * pawl_core::TICK);
/// After this long with no step forward, it says why.
const STALL: Duration = Duration::from_micros(pawl_core::HEALING / 2);

/// Every node stops to verify and adopt each manifest. So a shard that is ready for its next step
/// waits up to this long for the others, and they take it together.
const LONGEST_WAIT_FOR_OTHERS: Duration = Duration::from_micros(pawl_core::TICK);

pub struct Pace {
    pub at_once: usize,
    pub patience: Duration,
}

struct Moves<'a> {
    leaving: &'a Leaving,
    /// The sides that each unfinished shard has yet to set out for.
    routes: BTreeMap<ShardId, VecDeque<Side>>,
    running: BTreeMap<ShardId, Mover>,
    /// The next membership of each running shard that is ready for it, and since when.
    ready: BTreeMap<ShardId, (Membership, Instant)>,
}

/// Finishes the moves that the manifest shows, and takes each shard along its route.
pub fn run(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    routes: Vec<Vec<Side>>,
    leaving: &Leaving,
    pace: &Pace,
) -> anyhow::Result<()> {
    // The nodes must hear of what the caller has changed, even if nothing is left to move.
    fleet.poll();
    let mut moves = Moves::new(fleet, routes, leaving);
    let (total, began) = (moves.routes.len(), Instant::now());
    let (mut advanced_at, mut printed_at, mut printed) = (began, began, String::new());
    while !moves.routes.is_empty() {
        // A node that is away may have been given a new address.
        if !fleet.survey.is_complete() {
            fleet.look_for_new_addresses()?;
        }
        ledgers.saved().refuse_if_old(&fleet.survey)?;
        moves.outrank_abandonments(fleet)?;
        let orders = moves.step(fleet, ledgers)?;
        let mut next = moves.take_ready(fleet);
        let room = pace.at_once.saturating_sub(moves.still_moving(fleet, &next));
        next.extend(moves.begin_more(fleet, room)?);
        if !next.is_empty() {
            advanced_at = Instant::now();
        }
        issue(fleet, next)?;

        let mut progress = format!("Moved {} of {total} shards.", total - moves.routes.len());
        if advanced_at.elapsed() > STALL.min(pace.patience) {
            progress += &moves.explain(fleet);
            ensure!(
                advanced_at.elapsed() < pace.patience,
                "no move has advanced for {} s. {progress}\nRun this again to carry on, or `{}` to \
                 call it off",
                pace.patience.as_secs(),
                words::command("rebalance --abandon", &fleet.folder().dir)
            );
        }
        if progress != printed && printed_at.elapsed() > PROGRESS_INTERVAL {
            eprintln!("{progress}");
            (printed, printed_at) = (progress, Instant::now());
        }
        fleet.send(orders);
        thread::sleep(PACE);
    }
    if total > 0 {
        eprintln!("Moved {total} of {total} shards in {:.1} s.", began.elapsed().as_secs_f64());
    }
    Ok(())
}

/// Returns once the memberships are on disk. No node hears of one before that.
pub fn issue(fleet: &mut Fleet, next: Vec<(ShardId, Membership)>) -> anyhow::Result<()> {
    if next.is_empty() {
        return Ok(());
    }
    fleet.change_manifest(|manifest| {
        next.into_iter().for_each(|(shard, it)| manifest.set_membership(shard, it));
        Ok(())
    })
}

fn mover(shard: ShardId, leaving: &Leaving) -> Mover {
    Mover::new(shard).writing_off(leaving.iter().copied())
}

impl<'a> Moves<'a> {
    fn new(fleet: &Fleet, routes: Vec<Vec<Side>>, leaving: &'a Leaving) -> Moves<'a> {
        let is_moving = |shard| fleet.survey.membership(shard).moving().is_some();
        let mut routes = BTreeMap::from_iter((0..).zip(routes.into_iter().map(VecDeque::from)));
        routes.retain(|&shard, route| is_moving(shard) || !route.is_empty());
        let moving = routes.keys().copied().filter(|&shard| is_moving(shard));
        let running = moving.map(|shard| (shard, mover(shard, leaving))).collect();
        Moves { leaving, running, routes, ready: BTreeMap::new() }
    }

    /// Another copy may have called a move off, and not yet told the nodes. So Committed counts as complete only
    /// under a manifest that outranks all that other copies have signed.
    fn outrank_abandonments(&mut self, fleet: &mut Fleet) -> anyhow::Result<()> {
        let is_committed = |it: &Membership| matches!(it.moving(), Some((MoveStage::Committed, _)));
        if !fleet.folder().manifest.memberships().iter().any(is_committed)
            || fleet.was_last_to_sign()
        {
            return Ok(());
        }
        self.ready.clear();
        self.running.iter_mut().for_each(|(&shard, it)| *it = mover(shard, self.leaving));
        // Without a write quorum no signature could be known to be the last, and no move advances.
        if fleet.survey.meets_every_command(|_| true) {
            fleet.change_manifest(|_| Ok(()))
        } else {
            Ok(())
        }
    }

    /// Returns the orders to send, with their ballots on disk.
    fn step(
        &mut self,
        fleet: &Fleet,
        ledgers: &mut Ledgers,
    ) -> anyhow::Result<BTreeMap<NodeId, Orders>> {
        let (survey, mut changed) = (&fleet.survey, ledgers.shards().to_vec());
        let mut orders = BTreeMap::<NodeId, Orders>::new();
        self.running.retain(|&shard, mover| {
            if waiting::for_newcomers(survey, shard, self.leaving).is_some() {
                self.ready.remove(&shard);
                return true;
            }
            if self.ready.contains_key(&shard) {
                return true;
            }
            let mut reports = survey.reports(shard);
            reports.retain(|&(node, _)| survey.is_linked(node, shard));
            let ledger = &mut changed[usize::from(shard)];
            mover.set_issuer(fleet.issuer());
            mover.set_failing_disks(survey.failing_disks());
            match mover.step(ledger, survey.membership(shard), &reports) {
                MoveStep::Send(sends) => {
                    for (node, order) in sends {
                        orders.entry(node).or_default().replicas.push(order);
                    }
                }
                MoveStep::Issue(next) => drop(self.ready.insert(shard, (next, Instant::now()))),
                MoveStep::Done => return false,
            }
            true
        });
        self.ready.retain(|&shard, (next, _)| waiting::would_serve(survey, shard, next));
        self.routes.retain(|shard, route| !route.is_empty() || self.running.contains_key(shard));
        ledgers.save(changed)?;
        Ok(orders)
    }

    /// The memberships to issue now: all that are ready, or none.
    fn take_ready(&mut self, fleet: &Fleet) -> Vec<(ShardId, Membership)> {
        let is_on_its_way = |shard: &ShardId| {
            !self.ready.contains_key(shard) && fleet.survey.membership(*shard).moving().is_some()
        };
        let is_overdue = self.ready.values().any(|it| it.1.elapsed() >= LONGEST_WAIT_FOR_OTHERS);
        if self.running.keys().any(is_on_its_way) && !is_overdue {
            return Vec::new();
        }
        std::mem::take(&mut self.ready).into_iter().map(|(shard, it)| (shard, it.0)).collect()
    }

    /// Counts no shard whose last membership is being issued, so that the same manifest can begin
    /// the next move.
    fn still_moving(&self, fleet: &Fleet, next: &[(ShardId, Membership)]) -> usize {
        let latest = |shard| match next.iter().find(|it| it.0 == shard) {
            Some((_, membership)) => membership,
            None => fleet.survey.membership(shard),
        };
        self.running.keys().filter(|&&shard| latest(shard).moving().is_some()).count()
    }

    /// A shard that could not get far is passed over, so that it holds up no other.
    fn begin_more(
        &mut self,
        fleet: &Fleet,
        room: usize,
    ) -> anyhow::Result<Vec<(ShardId, Membership)>> {
        let mut begun = Vec::new();
        for (&shard, route) in &mut self.routes {
            if begun.len() < room
                && !self.running.contains_key(&shard)
                && waiting::to_begin(&fleet.survey, shard, &route[0], self.leaving).is_none()
                && let Some(side) = route.pop_front()
            {
                begun.push((shard, fleet.survey.membership(shard).preparing_for(&side)?));
                self.running.insert(shard, mover(shard, self.leaving));
            }
        }
        Ok(begun)
    }

    fn explain(&self, fleet: &Fleet) -> String {
        let reason = |(&shard, route): (&ShardId, &VecDeque<Side>)| {
            if self.running.contains_key(&shard) {
                Some((shard, waiting::to_advance(&fleet.survey, shard, self.leaving)))
            } else {
                Some((
                    shard,
                    waiting::to_begin(&fleet.survey, shard, route.front()?, self.leaving)?,
                ))
            }
        };
        let line =
            |(reason, shards)| format!("\n  Waiting, {}: {reason}.", words::list("shard", shards));
        words::group(self.routes.iter().filter_map(reason)).into_iter().map(line).collect()
    }
}
