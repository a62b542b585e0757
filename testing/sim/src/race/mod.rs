//! Writers race on a few registers of one shard, while it moves or its members restart or stall.
//!
//! The seeded runs judge answers under any fault, so they must let a request fail. Here no message is lost and
//! the clients' nodes stay up, so every failure is counted. The answers are checked too.

mod clients;
mod cluster;

mod proxy;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use pawl_core::{Micros, NodeId, QuorumRule, Side};

pub use self::clients::Family;
use self::cluster::Cluster;

const MILLISECOND: Micros = 1_000;
/// Those that may be replicas. The notaries come after them.
const WITH_DISKS: NodeId = 12;
const NOTARIES: [NodeId; 3] = [12, 13, 14];
const NODES: NodeId = 15;
const FIRST_REPLICAS: [NodeId; 5] = [0, 1, 2, 3, 4];

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Race {
    pub upset: Upset,
    #[arg(long, default_value = "racks")]
    pub quorums: Quorums,
    /// Between any two nodes, as the plan also states
    #[arg(long, default_value_t = 0)]
    pub round_trip_ms: u16,
    /// Each node stands still for up to this long, a few times a second, as on a machine that lacks cores
    #[arg(long, default_value_t = 50)]
    pub stall_ms: u64,
    /// The register of plain SETs also gets DELs
    #[arg(long)]
    pub deletes: Option<Deletes>,
    /// Each message may also wait this long, as behind a busy relay. The plan knows nothing of it
    #[arg(long, default_value_t = 0)]
    pub queue_ms: u64,
    /// So many of the twelve clients go through a proxy of their own
    #[arg(long, default_value_t = 0)]
    pub proxies: NodeId,
    /// All requests are for one register, of this family
    #[arg(long)]
    pub only: Option<Family>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Deletes {
    OfOneKey,
    /// Each volley of requests has a new key.
    OfNewKeys,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Upset {
    None,
    /// As many members as writes can spare restart together.
    Restart,
    /// Two replicas' disks stall for longer than a deadline. Failures count only once the shard has had time to heal.
    Stall,
    /// One replica of the five is replaced.
    MoveOne,
    MoveThree,
    MoveAll,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Quorums {
    W3,
    W4,
    Racks,
}

#[derive(Default)]
pub struct Tally {
    /// How long each write took.
    times: Vec<Micros>,
    /// The seed of each request that failed, by its kind and its failure.
    pub failures: BTreeMap<String, Vec<u64>>,
    /// Registers whose calls had too many orders to try.
    pub unchecked: usize,
}

impl Race {
    pub fn new(upset: Upset, quorums: Quorums) -> Race {
        let (round_trip_ms, stall_ms, deletes, queue_ms, proxies, only) = Default::default();
        Race { upset, quorums, round_trip_ms, stall_ms, deletes, queue_ms, proxies, only }
    }

    pub fn play(self, seeds: Range<u64>) -> Tally {
        let mut tally = Tally::default();
        for seed in seeds {
            let (mut cluster, span) = (Cluster::open(self, seed), self.deadline());
            cluster.run_for(span / 2);
            match self.upset {
                Upset::None => {}
                Upset::Restart => cluster.restart(self.victims()),
                Upset::Stall => cluster.stall_disks(&[1, 2], span * 5 / 4),
                Upset::MoveOne => cluster.move_to(&self.side(&[6, 1, 2, 3, 4])),
                Upset::MoveThree => cluster.move_to(&self.side(&[6, 7, 8, 3, 4])),
                Upset::MoveAll => cluster.move_to(&self.side(&[6, 7, 8, 9, 10])),
            }
            cluster.run_for(span * 3 / 2);
            cluster.finish().judge(seed, &mut tally);
        }
        tally.times.sort_unstable();
        tally
    }

    fn deadline(self) -> Micros {
        pawl_core::deadline_for(self.round_trip_ms)
    }

    fn side(self, replicas: &[NodeId]) -> Side {
        let (rule, notaries) = match self.quorums {
            Quorums::W3 => (QuorumRule::Counted { write: 3 }, &[][..]),
            Quorums::W4 => (QuorumRule::Counted { write: 4 }, &[][..]),
            Quorums::Racks => (QuorumRule::ByRack, &NOTARIES[..]),
        };
        Side::new(replicas, notaries, rule, |node| node % 3).expect("there are three racks")
    }

    fn victims(self) -> &'static [NodeId] {
        match self.quorums {
            _ if self.upset != Upset::Restart => &[],
            Quorums::W3 => &[0, 3],
            Quorums::W4 => &[0],
            Quorums::Racks => &[0, 3, 12],
        }
    }
}

impl Tally {
    pub fn writes(&self) -> usize {
        self.times.len()
    }

    /// The time within which this percentage of the writes ended.
    pub fn percentile(&self, percent: usize) -> Micros {
        self.times.get(self.writes() * percent / 100).copied().unwrap_or(0)
    }

    pub fn failed(&self) -> usize {
        self.failures.values().map(Vec::len).sum()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (writes, failed, unchecked) = (self.writes(), self.failed(), self.unchecked);
        let [median, p99] = [50, 99].map(|it| self.percentile(it));
        writeln!(out, "{writes} writes, median {median} µs, p99 {p99} µs")?;
        writeln!(out, "{failed} requests failed, and {unchecked} registers were not checked")?;
        self.failures.iter().try_for_each(|(kind, seeds)| {
            writeln!(out, "{:8} {kind}, first in seed {}", seeds.len(), seeds[0])
        })
    }
}
