//! The scenarios. Each begins and ends with a whole cluster under load.
//!
//! With a write quorum of W, a shard heals by itself if at most W - 1 replicas lose their memory
//! at once, and salvage loses nothing if at most W - 1 disks are rolled back. Scenarios are
//! written in those terms, so that they press on the bound for either quorum.

mod maintenance;
mod planned_stop;
mod power_cut;
mod rack;
mod random;
mod restart_loop;
mod stale_majority;

use std::time::Duration;

use clap::ValueEnum;
use pawl_bench::Workload;

use crate::Args;
use crate::cluster::{Disk, End};
use crate::layout::Layout;
use crate::stage::Stage;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// A rack loses power, takes all but a read quorum of 30% of the shards, and returns rolled back
    RackEvent,
    /// The rack event with every register at 4 KB, and the disks come back empty
    RackEventEmpty,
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
    /// Every node is restarted in turn, as soon as status says that it can be spared
    RollingRestart,
    /// Seeded rollbacks, pauses, cuts and slow links, now and then past the bound
    Random,
}

impl Scenario {
    pub fn play(self, stage: &mut Stage, args: &Args) -> anyhow::Result<()> {
        match self {
            Self::RackEvent => rack::with_old_disks(stage),
            Self::RackEventEmpty => rack::with_empty_disks(stage),
            Self::StaleMajority => stale_majority::play(stage),
            Self::RestartLoop => restart_loop::within_the_bound(stage),
            Self::RestartStorm => restart_loop::past_the_bound(stage),
            Self::TotalRollback => power_cut::total_rollback(stage),
            Self::PlannedStop => planned_stop::with_faults(stage),
            Self::DroppedReply => planned_stop::with_a_dropped_reply(stage),
            Self::PowerCut => power_cut::with_honest_disks(stage),
            Self::PowerCutRollback => power_cut::with_old_disks(stage),
            Self::SalvageInterrupted => power_cut::with_an_interrupted_salvage(stage),
            Self::ReplaceMachines => maintenance::replace_machines(stage),
            Self::RollingRestart => maintenance::rolling_restart(stage),
            Self::Random => random::play(stage, Duration::from_secs(args.duration)),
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
            _ => Vec::new(),
        }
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

/// The same kind of disk for each of the nodes.
fn all(disk: Disk, nodes: &[usize]) -> Vec<Disk> {
    vec![disk; nodes.len()]
}
