//! Replicas that restart again before they have recovered.

use std::time::Duration;

use pawl_load::clock::now_ns;

use crate::cluster::{Disk, Snapshot, Status};
use crate::stage::{Stage, Wanted};

/// How long the nodes live each time round: from a few seconds to too short to open a socket.
const LIVES_MS: [u64; 10] = [2_000, 2_000, 1_000, 1_000, 500, 250, 120, 60, 30, 10];

pub fn within_the_bound(stage: &mut Stage) -> anyhow::Result<()> {
    let flappers = Flappers::new(stage)?;
    let (spared, began) = (stage.layout.spared_by(&flappers.nodes), now_ns());
    for life_ms in LIVES_MS {
        flappers.restart(stage)?;
        stage.sleep(Duration::from_millis(life_ms))?;
    }
    let last = flappers.restart(stage)?;
    stage.expect_healing(last)?;
    let service = Wanted::Service { except_at: flappers.nodes };
    stage.demand(service, &spared, began, "beside the restart loop");
    Ok(())
}

pub fn past_the_bound(stage: &mut Stage) -> anyhow::Result<()> {
    let flappers = Flappers::new(stage)?;
    let victims = &stage.layout.target()[..stage.layout.write_quorum];
    let (witness, began) = (victims[victims.len() - 1], now_ns());
    for _ in 0..4 {
        flappers.restart(stage)?;
        stage.sleep(Duration::from_secs(1))?;
    }
    let all_named = |status: &Status| {
        let flapping = |&node: &usize| status.more["nodes"][node]["flapping"] == true;
        flappers.nodes.iter().all(flapping)
    };
    let warned = all_named(&stage.await_news(all_named)?);
    let verb = if warned { "named" } else { "did not name" };
    stage.find(None, warned, format!("status {verb} the flapping nodes before the shard halted"));

    // The witness keeps an honest disk, so that salvage stays within the static bound.
    stage.power_off(&flappers.nodes);
    stage.restart(&[witness], &[Disk::Honest])?;
    flappers.start(stage)?;
    for _ in 0..2 {
        stage.sleep(Duration::from_millis(500))?;
        flappers.restart(stage)?;
    }
    stage.expect_halt(victims, "with too few witnesses left")?;
    let service = Wanted::Service { except_at: victims.to_vec() };
    stage.demand(service, &stage.layout.spared_by(victims), began, "beside the halted shards");

    let salvaged = stage.command(&["salvage", "--yes"])?;
    stage.expect_healing(salvaged)
}

/// As many of a shard's nodes as can lose their memory together.
struct Flappers {
    nodes: Vec<usize>,
    snapshots: Vec<Snapshot>,
}

impl Flappers {
    fn new(stage: &mut Stage) -> anyhow::Result<Self> {
        let nodes = stage.layout.target()[..stage.layout.write_quorum - 1].to_vec();
        stage.notes.hit = stage.layout.losing(nodes.len(), &nodes);
        Ok(Self { snapshots: stage.snapshots(&nodes)?, nodes })
    }

    fn restart(&self, stage: &mut Stage) -> anyhow::Result<u64> {
        stage.power_off(&self.nodes);
        self.start(stage)
    }

    fn start(&self, stage: &mut Stage) -> anyhow::Result<u64> {
        let disks: Vec<Disk> = self.snapshots.iter().map(|old| stage.any_disk(old)).collect();
        stage.power_on(&self.nodes, &disks)
    }
}
