//! Tells the log when one of this node's shards gets into danger, and when it is out again.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;

use pawl_core::{
    Epoch, Membership, Micros, NodeId, Report, ShardId, ShardState, Standing, serving_peers,
};

use crate::state::Node;

/// A halt is told once it has lasted this long. Peers' reports are a tick old, and an operator's
/// command passes through states that look halted, so a shorter one is no news.
const HALT_GRACE: Micros = 2 * pawl_core::TICK;
/// A line names only the first so many of its shards.
const MOST_NAMED: usize = 256;

#[derive(Default)]
pub(super) struct DangerLog {
    histories: BTreeMap<ShardId, History>,
    /// The shards whose reports may have changed, or whose condition has yet to be told.
    pub due: BTreeSet<ShardId>,
    /// Since when nodes of this cell have waited for the operator, and whether the log has been told.
    unadmitted: Option<(Micros, bool)>,
}

#[derive(Default)]
struct History {
    seen: Condition,
    /// The highest in which a member was seen to serve.
    epoch: Epoch,
    seen_since: Micros,
    told: Condition,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Condition {
    #[default]
    HasSpareWitness,
    AtTheBound,
    /// Its members reopen together, but their reports come one by one and would look like danger.
    Reopening,
    Halted(Cause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Fenced,
    Empty,
    Restarted,
}

impl DangerLog {
    /// One line for each kind of change, since a rack's worth of shards change together.
    pub fn log_changes(&mut self, node: &Node, now: Micros) {
        self.log_unadmitted(node, now);
        let mut changes = BTreeMap::<Condition, Vec<ShardId>>::new();
        let settings = &node.layout().settings;
        for shard in std::mem::take(&mut self.due) {
            let reports = node.view.read().reports(shard, settings);
            let membership = settings.membership(shard);
            let Some(condition) = Condition::of(membership, &reports) else { continue };
            let (epoch, _) = serving_peers(&reports);
            let history = self.histories.entry(shard).or_default();
            if let Some(news) = history.look(condition, epoch, now) {
                changes.entry(news).or_default().push(shard);
            }
            self.due.extend((history.seen != history.told).then_some(shard));
        }
        for (condition, shards) in changes {
            let (count, shards) = (shards.len(), &shards[..shards.len().min(MOST_NAMED)]);
            match condition {
                Condition::HasSpareWitness => {
                    tracing::info!(?shards, count, "these shards have a witness to spare")
                }
                Condition::AtTheBound => {
                    tracing::warn!(?shards, count, "one more restart halts these shards")
                }
                Condition::Reopening => {}
                Condition::Halted(Cause::Fenced) => tracing::warn!(
                    ?shards,
                    count,
                    "these shards wait for the operator's command to finish; if it has failed, \
                     run it again"
                ),
                Condition::Halted(Cause::Empty) => log_halt(
                    shards,
                    count,
                    "too few nodes remember them, and none holds a register; run `pawl init` \
                     if the cluster is new, or else see `pawl status`",
                ),
                Condition::Halted(Cause::Restarted) => log_halt(
                    shards,
                    count,
                    "too many nodes restarted together to witness a recovery; run \
                     `pawl resume` after a planned stop, or else `pawl salvage`",
                ),
            }
        }
    }

    /// Only a process that stayed up says so. In a cluster that is new or stopped, they all wait.
    fn log_unadmitted(&mut self, node: &Node, now: Micros) {
        let (own, view) = (node.process.snapshot(), node.view.read());
        let is_admitted = |it| Some(view.status(it)?.process.state.was_admitted());
        let is_short =
            |&cell: &_| !own.cells.is_admission(cell, |it| is_admitted(it) == Some(true));
        let cell = own.cells.cell_of(node.id).filter(|cell| own.is_admitted && is_short(cell));
        let nodes = cell.into_iter().flat_map(|cell| own.cells.concerned(cell));
        let nodes = BTreeSet::from_iter(nodes.filter(|&it| is_admitted(it) == Some(false)));
        if nodes.is_empty() {
            self.unadmitted = None;
            return;
        }
        let (since, is_told) = self.unadmitted.get_or_insert((now, false));
        if now >= *since + HALT_GRACE && !replace(is_told, true) {
            tracing::error!(
                ?nodes,
                "too few of the voters that this node can reach have stayed up to admit those that \
                 restarted; mend any cut link, or else run `pawl readmit`"
            );
        }
    }
}

fn log_halt(shards: &[ShardId], count: usize, reason: &str) {
    tracing::error!(?shards, count, reason, "these shards are halted")
}

impl History {
    /// Takes what the reports say now, and gives what to tell the log.
    fn look(&mut self, condition: Condition, epoch: Epoch, now: Micros) -> Option<Condition> {
        let condition = match (self.seen, condition) {
            (Condition::Halted(_), Condition::AtTheBound) => Condition::Reopening,
            _ => condition,
        };
        // The first member to serve a new epoch still has its peers' reports from before it.
        let is_new_epoch = replace(&mut self.epoch, epoch) < epoch;
        if replace(&mut self.seen, condition) != condition || is_new_epoch {
            self.seen_since = now;
        }
        let is_ripe = match condition {
            Condition::Halted(_) => now >= self.seen_since + HALT_GRACE,
            Condition::Reopening => false,
            Condition::HasSpareWitness | Condition::AtTheBound => true,
        };
        (is_ripe && replace(&mut self.told, condition) != condition).then_some(condition)
    }
}

impl Condition {
    /// `None` if too few members can be reached to say.
    fn of(membership: &Membership, reports: &[(NodeId, Report)]) -> Option<Condition> {
        let (_, serving) = serving_peers(reports);
        match ShardState::of(membership, reports) {
            ShardState::Unavailable => None,
            ShardState::Halted => Some(Condition::Halted(Cause::of(reports))),
            _ if membership.restarts_to_halt(|node| serving.contains(&node)) > 1 => {
                Some(Condition::HasSpareWitness)
            }
            _ => Some(Condition::AtTheBound),
        }
    }
}

impl Cause {
    fn of(reports: &[(NodeId, Report)]) -> Cause {
        let mut reports = reports.iter().map(|(_, report)| report);
        if reports.clone().any(|report| matches!(report.standing, Standing::Fenced { .. })) {
            Cause::Fenced
        } else if reports.all(|report| report.usage.registers == 0) {
            Cause::Empty
        } else {
            Cause::Restarted
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Condition::*;
    use super::*;

    /// What is told, and at which look, when the looks are half a second apart.
    fn told(looks: &[Condition]) -> Vec<(u64, Condition)> {
        let mut history = History::default();
        let look = |(index, &seen)| Some((index, history.look(seen, 0, index * 500_000)?));
        (0..).zip(looks).filter_map(look).collect()
    }

    #[test]
    fn an_init_is_passed_over_in_silence() {
        let (empty, fenced) = (Halted(Cause::Empty), Halted(Cause::Fenced));
        assert_eq!(told(&[empty, empty, fenced, fenced, empty, AtTheBound, HasSpareWitness]), []);
    }

    #[test]
    fn reports_from_before_a_quick_salvage_are_not_told_after_it() {
        let (mut history, halted) = (History::default(), Halted(Cause::Restarted));
        let looks =
            [(halted, 0, 0), (halted, 2, 900), (halted, 2, 1400), (HasSpareWitness, 2, 1900)];
        let told = looks.map(|(seen, epoch, millis)| history.look(seen, epoch, millis * 1000));
        assert_eq!(told, [None; 4]);
    }

    #[test]
    fn danger_is_told_at_once_and_a_halt_after_a_second() {
        let halted = Halted(Cause::Restarted);
        assert_eq!(
            told(&[AtTheBound, halted, halted, halted, halted, AtTheBound, HasSpareWitness]),
            [(0, AtTheBound), (3, halted), (6, HasSpareWitness)]
        );
    }
}
