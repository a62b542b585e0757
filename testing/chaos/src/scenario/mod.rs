//! The scenarios. Each begins and ends with a whole cluster under load.
//!
//! With a write quorum of W and no notaries, a shard heals by itself if at most W - 1 replicas lose
//! their memory at once, and salvage loses nothing if at most W - 1 disks are rolled back. Scenarios
//! for counted quorums are written in those terms, so that they press on the bound for either W.

mod all_five;
mod maintenance;
mod moves;
mod planned_stop;
mod power_cut;
mod rack;
mod random;
mod replay;
mod restart_loop;
mod spares;
mod stale_majority;
mod unreachable;
mod upgrade;

use std::net::SocketAddr;
use std::time::Duration;

use clap::ValueEnum;
use pawl_load::{Way, Workload};

use crate::Args;
use crate::cluster::{Disk, End};
use crate::layout::{Layout, Shape};
use crate::stage::Stage;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// A rack loses power, takes all but a read quorum of 30% of the shards, and returns rolled back
    RackEvent,
    /// The rack event with every register at 4 KB, and the disks come back empty
    RackEventEmpty,
    /// The rack event with notaries, which were placed without knowing of the rack
    UndeclaredRack,
    /// The rack event with the rack declared, and the hottest merchants under it: nothing is refused
    DeclaredRack,
    /// One of three zones loses power and returns rolled back: nothing is refused
    ZoneOutage,
    /// A node, then a zone, is frozen, silent or cut off: the library fails no read and no PAWL.SET
    Unreachable,
    /// Writes reach only two replicas while the rack is off, and both of those roll back
    WriteInOutage,
    /// All five replicas of 30% of the shards lose power, and heal from their notaries
    AllFiveHonest,
    /// All five replicas lose power, and three of them return rolled back
    AllFiveThreeOld,
    /// A restart loop sweeps through all five replicas, faster and faster
    AllFiveLoop,
    /// All five replicas return from old snapshots, and the notaries supply what was written since
    AllFiveOld,
    /// All five replicas return empty, and the notaries supply every register
    AllFiveEmpty,
    /// All five replicas and two notaries restart, so the shard must halt and be salvaged
    AllFiveAndNotaries,
    /// A write reaches exactly a write quorum, and all but one of those replicas roll back
    StaleMajority,
    /// Replicas restart again and again in mid-recovery, while just enough witnesses remain
    RestartLoop,
    /// The restart loop takes one witness too many, so the shard must halt
    RestartStorm,
    /// All five replicas of a shard return from matching old snapshots, and then with empty disks
    TotalRollback,
    /// A planned stop and its resumption, with a restart in the middle of each and old disks between
    PlannedStop,
    /// The host hides that a resume succeeded, lets writes in, and brings back the stopped disks
    DroppedReply,
    /// The whole cluster loses power, and is salvaged from honest disks
    PowerCut,
    /// The whole cluster loses power, and is salvaged with as many disks rolled back as it can bear
    PowerCutRollback,
    /// A salvage is cut short by a restart and by the death of the command, and is run again
    SalvageInterrupted,
    /// Every machine of a shard is replaced in turn by one with an empty disk
    ReplaceMachines,
    /// Spares replace two dead nodes, a frozen one and a running one, and the old machines come back
    Spares,
    /// Every node is restarted in turn, as soon as status says that it can be spared
    RollingRestart,
    /// The cluster grows and then loses its oldest nodes: nothing is refused, and reads stay fast
    GrowAndShrink,
    /// The same, with the operator's command killed at every step: nothing is refused
    MoveInterrupted,
    /// Each zone loses power in the middle of a move and returns rolled back: nothing is refused
    MoveInOutage,
    /// The host brings back old disks, manifests, orders and retired nodes, during a move and after
    MoveReplayed,
    /// Every node in turn is upgraded to a later peer format, and the older build is then shut out
    Upgrade,
    /// Seeded rollbacks, pauses, cuts and slow links, now and then past the bound
    Random,
    /// The same faults in three zones, while one node after another is replaced by a new one
    RandomMoves,
}

impl Scenario {
    pub fn play(self, stage: &mut Stage, args: &Args) -> anyhow::Result<()> {
        match self {
            Self::RackEvent | Self::UndeclaredRack => rack::with_old_disks(stage),
            Self::RackEventEmpty => rack::with_empty_disks(stage),
            Self::DeclaredRack | Self::ZoneOutage => rack::declared(stage),
            Self::Unreachable => unreachable::play(stage),
            Self::WriteInOutage => rack::write_in_outage(stage, args),
            Self::AllFiveHonest => all_five::with_honest_disks(stage),
            Self::AllFiveThreeOld => all_five::with_three_old_disks(stage),
            Self::AllFiveLoop => all_five::in_a_restart_loop(stage),
            Self::AllFiveOld => all_five::with_old_disks(stage),
            Self::AllFiveEmpty => all_five::with_empty_disks(stage),
            Self::AllFiveAndNotaries => all_five::with_two_notaries(stage),
            Self::StaleMajority => stale_majority::play(stage),
            Self::RestartLoop => restart_loop::within_the_bound(stage),
            Self::RestartStorm => restart_loop::past_the_bound(stage),
            Self::TotalRollback => power_cut::total_rollback(stage, args),
            Self::PlannedStop => planned_stop::with_faults(stage),
            Self::DroppedReply => planned_stop::with_a_dropped_reply(stage),
            Self::PowerCut => power_cut::with_honest_disks(stage),
            Self::PowerCutRollback => power_cut::with_old_disks(stage),
            Self::SalvageInterrupted => power_cut::with_an_interrupted_salvage(stage),
            Self::ReplaceMachines => maintenance::replace_machines(stage),
            Self::Spares => spares::play(stage),
            Self::RollingRestart => maintenance::rolling_restart(stage),
            Self::GrowAndShrink => moves::grow_and_shrink(stage),
            Self::MoveInterrupted => moves::with_a_dying_command(stage),
            Self::MoveInOutage => moves::with_zone_outages(stage),
            Self::MoveReplayed => replay::play(stage),
            Self::Upgrade => upgrade::play(stage, args.upgrade_to.as_deref()),
            Self::Random => random::play(stage, Duration::from_secs(args.duration)),
            Self::RandomMoves => random::play_with_moves(stage, Duration::from_secs(args.duration)),
        }
    }

    /// The layout that the scenario is written for, if it cannot be played on others.
    pub fn shape(self) -> Option<Shape> {
        match self {
            Self::RackEvent
            | Self::RackEventEmpty
            | Self::StaleMajority
            | Self::RestartLoop
            | Self::RestartStorm
            | Self::TotalRollback => Some(Shape::Counted),
            Self::UndeclaredRack => Some(Shape::Undeclared),
            Self::DeclaredRack | Self::WriteInOutage => Some(Shape::Rack),
            Self::ZoneOutage | Self::Unreachable | Self::RandomMoves | Self::Spares => {
                Some(Shape::Zones)
            }
            Self::AllFiveHonest
            | Self::AllFiveThreeOld
            | Self::AllFiveLoop
            | Self::AllFiveOld
            | Self::AllFiveEmpty
            | Self::AllFiveAndNotaries => Some(Shape::AllFive),
            Self::GrowAndShrink
            | Self::MoveInterrupted
            | Self::MoveInOutage
            | Self::MoveReplayed
            | Self::Upgrade => Some(Shape::Growing),
            Self::PlannedStop
            | Self::DroppedReply
            | Self::PowerCut
            | Self::PowerCutRollback
            | Self::SalvageInterrupted
            | Self::ReplaceMachines
            | Self::RollingRestart
            | Self::Random => None,
        }
    }

    /// Proxies add latency, so only the links that will be tampered with get one.
    pub fn proxied(self, layout: &Layout) -> Vec<End> {
        match self {
            Self::StaleMajority => {
                layout.target()[layout.write_quorum..].iter().copied().map(End::Node).collect()
            }
            Self::PlannedStop | Self::DroppedReply | Self::SalvageInterrupted => {
                vec![End::Operator]
            }
            Self::Random => layout.rack.iter().copied().map(End::Node).collect(),
            Self::RandomMoves => random::PERMANENT.map(End::Node).into(),
            Self::Unreachable => {
                layout.rack.iter().copied().map(End::Node).chain([End::Clients]).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn way(self, args: &Args, proxies: &[SocketAddr]) -> Way {
        const INSTANCES: usize = 16;
        if !proxies.is_empty() {
            return Way::Proxy(proxies.into());
        }
        let instances = args.instances.or((self == Self::Unreachable).then_some(INSTANCES));
        instances.map_or(Way::Stock, |instances| Way::Library { instances })
    }

    pub fn adapt(self, mut workload: Workload) -> Workload {
        if self == Self::RackEventEmpty {
            workload.registers.iter_mut().for_each(|register| register.bytes = [4096; 2]);
        }
        workload
    }

    pub fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().to_owned()
    }

    pub fn summary(self) -> String {
        let value = self.to_possible_value().expect("none is skipped");
        value.get_help().expect("each has a comment").to_string()
    }
}

/// Five nodes are half of the small cluster, and each has one vote.
fn needs_readmission(stage: &Stage, args: &Args, restarts: usize) -> bool {
    !(args.trust_single_copies || args.clone_safe) && 2 * restarts >= stage.layout.nodes
}

/// The same kind of disk for each of the nodes.
fn all(disk: Disk, nodes: &[usize]) -> Vec<Disk> {
    vec![disk; nodes.len()]
}
