//! A salvage that skips its lift must keep every version that one which lifts would keep, even past the bound.

use pawl_core::NodeId;
use pawl_operator_core::{Goal, SalvageChoices, Step};
use pawl_sim::dice::Dice;
use pawl_sim::script::*;

use crate::{abandon_salvage, force_a_lift, without_stamps};

const STEPS: u64 = 14;

#[test]
fn a_skipped_lift_loses_no_version_that_was_read() {
    let seeds = std::env::var("SALVAGE_SEEDS").map_or(600, |count| count.parse().unwrap());
    let (mut losses, mut worse, mut better) = (0, Vec::new(), Vec::new());
    for seed in 0..seeds {
        let [skipping, lifting] = [false, true].map(|lifts| versions_read(seed, lifts));
        losses += u32::from(!lifting.is_sorted());
        // After the first difference, clients would not write the same.
        if let Some(step) = (0..skipping.len()).find(|&it| skipping[it] != lifting[it]) {
            let was_read = |it: &u64| skipping[..step].contains(it);
            let (one, other) = (skipping[step], lifting[step]);
            worse.extend((one < other && was_read(&other)).then_some((seed, step)));
            better.extend((other < one && was_read(&one)).then_some((seed, step)));
        }
    }
    println!("{losses} chains lost a version. Skipping was better in {better:?}");
    assert!(u64::from(losses) > seeds / 10);
    assert_eq!(worse, []);
}

/// Plays a chain in which any disk may be old, blank or damaged. Gives the version that is read after each step.
fn versions_read(seed: u64, always_lifts: bool) -> Vec<u64> {
    let (mut shard, mut dice) = (Script::serving(5, 4), Dice::new(seed));
    let (mut snapshots, mut read) = (Vec::new(), vec![0]);
    for _ in 0..STEPS {
        snapshots.push(shard.disks());
        let version = read[read.len() - 1] + 1;
        let count = 4 + dice.below(2);
        let running = dice.nodes(count, ALL.len());
        let kind = dice.below(8);
        match kind {
            0 | 1 => _ = shard.write(version, &version.to_string(), &running),
            2 | 3 => {
                let version = version + 1 + dice.below(3) as u64;
                let write = shard.begin_write(version, &version.to_string(), &ALL);
                shard.deliver(Round::Store, &running[..1]);
                shard.lose_messages();
                shard.give_up(write);
                snapshots.push(shard.disks());
                let others = Vec::from_iter(ALL.into_iter().filter(|&it| it != running[0]));
                for goal in [Goal::Stop, Goal::Resume] {
                    assert_eq!(shard.operate(goal, &others), Step::Done);
                }
            }
            _ => {
                let share_of_bad_disks = dice.pick(&[0.3, 0.8, 1.0]);
                for node in ALL {
                    let number = dice.below(snapshots.len());
                    let old = snapshots[number][usize::from(node)].clone();
                    let how = dice.chance(share_of_bad_disks).then(|| dice.below(8));
                    let disk = match how {
                        None => shard.disk(node),
                        Some(0) => EMPTY,
                        Some(1) => without_stamps(old),
                        Some(_) => old,
                    };
                    shard.restart(node, disk);
                }
                if always_lifts {
                    force_a_lift(&mut shard);
                }
                if dice.chance(0.2) {
                    abandon_salvage(&mut shard);
                    snapshots.push(shard.disks());
                }
                let redo = dice.chance(0.5);
                salvage(&mut shard, redo, &running);
            }
        }
        (0..3).for_each(|_| shard.connect(&ALL));
        let value = shard.read(&ALL).expect("the shard serves");
        read.push(value.parse().unwrap_or(0));
    }
    read
}

fn salvage(shard: &mut Script, is_redone: bool, nodes: &[NodeId]) {
    let choices = SalvageChoices { redo: Some(is_redone), ..SalvageChoices::default() };
    assert_eq!(
        shard.carry_on(&mut choices.procedure(shard.membership(), 0, &[]), nodes),
        Step::Done
    );
}
