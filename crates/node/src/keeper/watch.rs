//! Tells the log when one of this node's shards gets into danger, and when it is out again.

use std::collections::BTreeMap;

use pawl_core::{NodeId, Quorums, Report, ShardId, ShardState, Standing, serving_peers};

use crate::node::Node;

/// Each shard's condition at the last look.
#[derive(Default)]
pub(super) struct Watch(BTreeMap<ShardId, Condition>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Condition {
    HasSpareWitness,
    AtTheBound,
    /// Its replicas reopen together, but their reports come one by one and would look like danger.
    Reopening,
    Halted(Cause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Fenced,
    Empty,
    Restarted,
}

impl Watch {
    /// One line for each kind of change, since a rack's worth of shards change together.
    pub fn log_changes(&mut self, node: &Node) {
        let mut changes = BTreeMap::<Condition, Vec<ShardId>>::new();
        for &shard in node.shards.held() {
            let reports = node.view.read().reports(shard, node.settings.replicas(shard));
            let Some(now) = Condition::of(node.settings.quorums, &reports) else { continue };
            let before = self.0.entry(shard).or_insert(Condition::HasSpareWitness);
            let now = match (*before, now) {
                (Condition::Halted(_), Condition::AtTheBound) => Condition::Reopening,
                _ => now,
            };
            if std::mem::replace(before, now) != now {
                changes.entry(now).or_default().push(shard);
            }
        }
        for (condition, shards) in changes {
            match condition {
                Condition::HasSpareWitness => {
                    tracing::info!(?shards, "these shards have a witness to spare")
                }
                Condition::AtTheBound => {
                    tracing::warn!(?shards, "one more restart halts these shards")
                }
                Condition::Reopening => {}
                Condition::Halted(cause) => {
                    tracing::error!(?shards, reason = cause.explain(), "these shards are halted")
                }
            }
        }
    }
}

impl Condition {
    /// `None` if too few replicas can be reached to say.
    fn of(quorums: Quorums, reports: &[(NodeId, Report)]) -> Option<Condition> {
        match ShardState::of(quorums, reports) {
            ShardState::Unavailable => None,
            ShardState::Halted => Some(Condition::Halted(Cause::of(reports))),
            _ if serving_peers(reports).1.len() > quorums.witnesses() => {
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

    fn explain(self) -> &'static str {
        match self {
            Cause::Fenced => "the operator has fenced them; if that command failed, run it again",
            Cause::Empty => {
                "too few replicas remember them, and none holds a register; run `pawl init` if \
                 the cluster is new, or else see `pawl status`"
            }
            Cause::Restarted => {
                "too many replicas restarted together to witness a recovery; run `pawl resume` \
                 after a planned stop, or else `pawl salvage`"
            }
        }
    }
}
