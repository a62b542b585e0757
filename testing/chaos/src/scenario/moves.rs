//! The cluster grows and shrinks: in peace, with the operator's command dying, and as zones fail.

use std::time::Duration;

use pawl_core::MoveStage::{Committed, Handover, Joint, Preparing};
use pawl_load::clock::now_ns;
use rand::RngExt;

use crate::layout::Size;
use crate::stage::{Move, Stage, Wanted};

/// How long the load is watched at each size of the cluster.
const STEADY_BEATS: u32 = 4;

pub fn grow_and_shrink(stage: &mut Stage) -> anyhow::Result<()> {
    let shards = stage.layout.shards();
    stage.snapshots(&[])?;
    let began = now_ns();
    stage.expect_clients_at_every_node(STEADY_BEATS)?;
    let healthy_ns = began..now_ns();
    let reads = |is_judged| Wanted::SteadyReads { healthy_ns: healthy_ns.clone(), is_judged };
    stage.demand(reads(false), &shards, began, "before any move");

    // A small run shares its cores with whatever else is being tested.
    let is_judged = stage.layout.size == Size::Full;
    stage.add_nodes()?;
    stage.wait(2)?;
    let mut since = stage.demand(reads(is_judged), &shards, healthy_ns.end, "as the nodes started");
    for (command, name) in
        [(Move::rebalance(), "growing"), (Move::retire(&stage.leavers()?), "shrinking")]
    {
        stage.make_move(&command)?;
        // Clients reload their maps.
        stage.wait(2)?;
        since = stage.demand(reads(is_judged), &shards, since, &format!("while {name}"));
        stage.expect_clients_at_every_node(STEADY_BEATS)?;
        since = stage.demand(reads(is_judged), &shards, since, &format!("after {name}"));
    }
    stage.expect_healing(since)?;
    stage.demand(Wanted::Everything, &shards, began, "from start to end");
    Ok(())
}

/// The command dies each time that it has issued a manifest: at once, before it has told any node,
/// or a little later, in the rounds that follow. Every shard is written and read before it runs again.
pub fn with_a_dying_command(stage: &mut Stage) -> anyhow::Result<()> {
    let (cluster, shards, began) = (stage.cluster, stage.layout.shards(), now_ns());
    stage.snapshots(&[])?;
    stage.add_nodes()?;
    for command in [Move::rebalance(), Move::retire(&stage.leavers()?)] {
        let (command, mut deaths) = (command.at_once(shards.len() / 2), Vec::new());
        while let Some(running) = cluster.begin_step(&command.args())? {
            if stage.rng.random() {
                let delay_ms = stage.rng.random_range(1..100);
                stage.sleep(Duration::from_millis(delay_ms))?;
            }
            drop(running);
            deaths.push(cluster.move_stages()?);
            stage.mark("the command is killed");
            stage.read_canaries()?;
            stage.write_canaries()?;
        }
        let counts = [Preparing, Joint, Committed, Handover]
            .map(|wanted| deaths.iter().filter(|stages| stages.contains(&wanted)).count());
        let [preparing, joint, committed, handover] = counts;
        let text = format!(
            "`pawl {}` was killed {} times: {preparing} with shards at Preparing, {joint} at Joint, \
             {committed} at Committed and {handover} at Handover",
            command.args()[0],
            deaths.len()
        );
        stage.find(None, !counts.contains(&0), text);
    }
    stage.expect_healing(now_ns())?;
    stage.demand(Wanted::Everything, &shards, began, "from start to end");
    Ok(())
}

/// Each zone in turn loses power under a move, each at another stage, and returns rolled back. The
/// command runs throughout, and must finish by itself.
pub fn with_zone_outages(stage: &mut Stage) -> anyhow::Result<()> {
    let began = now_ns();
    stage.add_nodes()?;
    let leavers = stage.leavers()?;
    let (first, last) = leavers.split_at(leavers.len() / 2);
    let moves = [
        (Move::rebalance(), Joint),
        (Move::retire(first), Handover),
        (Move::retire(last), Preparing),
    ];
    for (zone, (command, step)) in moves.into_iter().enumerate() {
        let zone = stage.zone(zone)?;
        let disks = stage.old_disks(&zone)?;
        let mut running = stage.move_until(&command, step)?;
        stage.power_off(&zone);
        running.unpause();
        stage.wait(2)?;
        stage.write_canaries()?;
        stage.wait(2)?;
        let on = stage.power_on(&zone, &disks)?;
        let serving_after_s = stage.expect_service(on)?;
        stage.read_canaries()?;
        stage.await_whole(on, serving_after_s)?;
        stage.await_move(running)?;
    }
    let service = Wanted::Service { except_at: Vec::new() };
    stage.demand(service, &stage.layout.shards(), began, "through three moves and three outages");
    Ok(())
}
