//! What the protocol costs in simulated time: messages, repeated reads, and service in an outage.

#[path = "../tests/testbed/mod.rs"]
mod testbed;

use pawl_core::{Micros, NodeId, Outcome, ReadCounts};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use testbed::Testbed;

const REGISTERS: u64 = 1_000;
const TRIALS: u64 = 200;

fn main() {
    for write_quorum in [4, 3] {
        println!("write quorum {write_quorum}");
        lone_writes(write_quorum);
        for flush_time in [200, 2_000, 20_000] {
            reads_under_load(write_quorum, flush_time);
            outage(write_quorum, flush_time);
        }
        for (off, restarted) in [(0, 1), (1, 1), (2, 1), (1, 2), (0, 2), (0, 3)] {
            recovery(write_quorum, off, restarted);
        }
    }
    for order in [[0, 1, 2, 3], [0, 3, 1, 2]] {
        rack_then_one_more(order);
    }
}

fn lone_writes(write_quorum: usize) {
    let (mut bed, mut time) = (Testbed::new(write_quorum, 2_000, 0), 0);
    for register in 0..REGISTERS {
        let began = bed.now;
        bed.submit((register % 5) as NodeId, register, true);
        while bed.outcomes.pop().is_none() {
            bed.wait(50);
        }
        time += bed.now - began;
        bed.wait(10_000);
    }
    let messages = bed.sent as f64 / REGISTERS as f64;
    println!(
        "  a lone write: {messages:.1} messages, {} us with a 2000 us flush",
        time / REGISTERS
    );
}

/// 20,000 requests a second, one in twenty a write, on registers chosen by Zipf 0.99.
fn load(bed: &mut Testbed, time: Micros) {
    let weights = (1..=REGISTERS).map(|rank| (rank as f64).powf(-0.99));
    let zipf = WeightedIndex::new(weights).expect("the weights are positive");
    for _ in 0..time / 50 {
        let (id, is_write) = (bed.rng.random_range(0..5), bed.rng.random_bool(0.05));
        let register = bed.rng.sample(&zipf) as u64;
        bed.submit(id, register, is_write);
        bed.wait(50);
    }
}

fn reads_under_load(write_quorum: usize, flush_time: Micros) {
    let mut bed = Testbed::new(write_quorum, flush_time, 0);
    load(&mut bed, 10_000_000);
    let counts: Vec<_> =
        bed.nodes.iter_mut().flatten().map(|node| node.coordinator.take_read_counts()).collect();
    let sum = |of: fn(&ReadCounts) -> u64| counts.iter().map(of).sum::<u64>() as f64;
    let (repeated, finishing) = (sum(|it| it.repeated), sum(|it| it.finishing));
    let percent = 100.0 / (sum(|it| it.one_round) + repeated + finishing);
    let (repeated, finishing) = (repeated * percent, finishing * percent);
    println!(
        "  flush {flush_time} us: {repeated:.2}% of reads ask again, {finishing:.2}% finish a write"
    );
}

/// All but a read quorum lose power under load, and then every register is read once.
fn outage(write_quorum: usize, flush_time: Micros) {
    let mut unreadable = 0;
    for seed in 0..TRIALS {
        let mut bed = Testbed::new(write_quorum, flush_time, seed);
        load(&mut bed, 100_000);
        bed.nodes[..write_quorum - 1].fill(None);
        bed.wait(2_000_000);
        bed.outcomes.clear();
        (0..REGISTERS).for_each(|register| bed.submit(4, register, false));
        bed.wait(2_000_000);
        assert_eq!(bed.outcomes.len() as u64, REGISTERS);
        unreadable +=
            bed.outcomes.iter().filter(|(_, it)| matches!(it, Outcome::Failed(_))).count();
    }
    let mean = unreadable as f64 / TRIALS as f64;
    println!("    {mean:.2} registers unreadable with {} off", write_quorum - 1);
}

fn recovery(write_quorum: usize, off: NodeId, restarted: NodeId) {
    let mut bed = Testbed::new(write_quorum, 2_000, 0);
    bed.nodes[..off.into()].fill(None);
    (off..off + restarted).for_each(|id| bed.restart(id));
    // Recovery begins at the first poll.
    bed.wait(100_000);
    let is_done = |bed: &Testbed| (off..off + restarted).all(|id| bed.is_serving(id));
    while !is_done(&bed) && bed.now < 10_000_000 {
        bed.wait(50);
    }
    let result = if is_done(&bed) { format!("{} us", bed.now - 100_000) } else { "never".into() };
    println!("  {off} off, {restarted} restarted, empty shard: recovered in {result}");
}

/// Three lose power and come back one by one, and at some point a survivor restarts.
fn rack_then_one_more(order: [NodeId; 4]) {
    let mut bed = Testbed::new(4, 2_000, 0);
    bed.nodes[..3].fill(None);
    for id in order {
        bed.restart(id);
        bed.wait(10_000_000);
    }
    let serving = (0..5).filter(|&id| bed.is_serving(id)).count();
    println!("0, 1 and 2 off, then starts in the order {order:?}: {serving} serve");
}
