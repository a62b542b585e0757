//! Spares take nodes' numbers. A process is of the machine that has its number under its first manifest.

use pawl_core::Replacement;
use pawl_sim::Dice;
use pawl_sim::script::Script;

use super::*;
use crate::clones::{DEFENCES, defended, heal};
use crate::{WRITTEN, value};

/// No process runs under these numbers, since a spare starts afresh when it takes another.
const J: NodeId = 20;
const K: NodeId = 21;
const OTHERS: [Index; 4] = [B, C, D, E];

/// What a copy of the operator's folder signs, if it has `cells`.
fn replacing(cells: &Cells, node: Index, spare: NodeId, serial: u64) -> Cells {
    let mut next = cells.clone();
    next.machines.spares.insert(spare);
    assert!(next.machines.replace(Replacement { node: node as NodeId, spare, serial }));
    next
}

impl Cluster {
    /// Starts the machine that has this number under `cells`. No other process hears of them.
    fn start_under(&mut self, cells: &Cells, node: Index) -> Index {
        self.issue(cells.clone(), &[]);
        self.start(node)
    }

    /// Gives it all the time that it could want, with no other copy of its node in earshot.
    fn lets_in(&mut self, process: Index, voters: &[Index]) -> bool {
        let group = [voters, &[process]].concat();
        self.run(TAKEOVER, &[&group]);
        self.acts(process, &group)
    }
}

fn of_five(defence: Defence) -> Cluster {
    Cluster::of(defence, vec![cell(FIVE, FIVE)])
}

#[test]
fn a_node_that_never_hears_of_its_replacement_is_no_part_of_a_read_quorum() {
    for defence in DEFENCES {
        let mut shard = defended(Script::serving(5, 4), defence);
        shard.stop_cell_clock(0);
        shard.issue_cells(replacing(shard.cells(), A, J, 1), &[1, 2, 3, 4]);
        let mut old = shard.clone_node(0);
        shard.restart(0, pawl_sim::script::EMPTY);
        heal(&mut shard, &[0, 1, 2, 3, 4]);
        assert_eq!(shard.write(0, "new", &[0, 2, 3, 4]), WRITTEN);
        shard.swap(&mut old);
        assert_eq!(shard.read(&[0, 1]), None);
        assert_eq!(shard.read(&[0, 1, 2]), value("new"));
    }
}

#[test]
fn a_process_ends_with_a_manifest_that_gives_its_number_to_another_machine() {
    for defence in [Defence::Majority, Defence::CloneSafe, Defence::TrustSingleCopies] {
        let mut cluster = of_five(defence);
        cluster.issue(replacing(&cluster.cells, A, J, 1), &FIVE);
        assert!(cluster.has_ended(A) && !cluster.acts(A, &FIVE) && cluster.all_act(&OTHERS));
    }
}

/// The later manifest gives it the number of B, and leaves out that it had taken A's.
#[test]
fn a_spare_that_two_rival_manifests_name_keeps_only_the_later_number() {
    let mut cluster = Cluster::new(5, 5);
    let [first, second] = [(A, 1), (B, 2)].map(|it| replacing(&cluster.cells, it.0, J, it.1));
    let as_a = cluster.start_under(&first, A);
    assert!(cluster.lets_in(as_a, &[C, D, E]));
    let as_b = cluster.start_under(&second, B);
    cluster.issue(second, &[as_a, C, D, E]);
    assert!(cluster.lets_in(as_b, &[C, D, E]) && cluster.has_ended(as_a));
}

/// The host has held back a rival manifest, which outranks the replacement and lacks it.
#[test]
fn a_machine_that_was_replaced_is_never_admitted_again_whatever_the_manifest() {
    for defence in DEFENCES {
        let mut cluster = of_five(defence);
        let rival = cluster.cells.clone();
        let spare = cluster.start_under(&replacing(&rival, A, J, 1), A);
        assert!(cluster.lets_in(spare, &OTHERS));
        let old = cluster.start_under(&rival, A);
        assert!(!cluster.lets_in(old, &OTHERS));
        assert_eq!(cluster.state(old), ProcessState::Replaced);
        assert!(cluster.acts(spare, &[spare, B, C]));

        let again = cluster.start_under(&replacing(&rival, A, K, 3), A);
        assert!(cluster.lets_in(again, &OTHERS));
    }
}

#[test]
fn voters_that_restart_learn_which_machines_have_been_replaced() {
    let mut cluster = Cluster::new(5, 5);
    let rival = cluster.cells.clone();
    let spare = cluster.start_under(&replacing(&rival, A, J, 1), A);
    assert!(cluster.lets_in(spare, &[C, D, E]));
    let mut voters = OTHERS.to_vec();
    for node in OTHERS {
        voters.remove(0);
        let next = cluster.start_under(&rival, node);
        assert!(cluster.lets_in(next, &voters));
        voters.push(next);
    }
    let old = cluster.start_under(&rival, A);
    assert!(!cluster.lets_in(old, &voters));
}

#[test]
fn of_two_spares_for_one_number_the_later_wins_in_whichever_order_they_ask() {
    for later_asks_first in [false, true] {
        let mut cluster = Cluster::new(5, 5);
        let [first, second] = [(J, 1), (K, 2)].map(|it| replacing(&cluster.cells, A, it.0, it.1));
        let (j, k) = (cluster.start_under(&first, A), cluster.start_under(&second, A));
        assert!(later_asks_first || cluster.lets_in(j, &[B, C, D]));
        assert!(cluster.lets_in(k, &[C, D, E]));
        let j = cluster.start_under(&first, A);
        assert!(!cluster.lets_in(j, &[B, C, D]) && cluster.acts(k, &[k, D, E]));
    }
}

#[test]
fn a_manifest_whose_spare_never_asked_shuts_nobody_out() {
    let mut cluster = Cluster::new(5, 5);
    let rival = cluster.cells.clone();
    cluster.issue(replacing(&rival, A, J, 1), &OTHERS);
    cluster.issue(rival, &OTHERS);
    let next = cluster.start(A);
    assert!(cluster.lets_in(next, &OTHERS));
}

/// E has missed the restore, and B started just before it.
#[test]
fn a_restore_from_before_a_replacement_lets_the_old_machine_in() {
    let mut cluster = Cluster::new(5, 5);
    let backup = cluster.cells.clone();
    let spare = cluster.start_under(&replacing(&backup, A, J, 1), A);
    assert!(cluster.lets_in(spare, &OTHERS));
    let [b, c, d] = [B, C, D].map(|node| cluster.start_under(&backup, node));
    cluster.ask(b, &[E]);
    cluster.issue(backup.with_new_generation(&cluster.reports(&[b, c, d]), 0), &[b, c, d]);
    let old = cluster.start(A);
    cluster.ask(old, &[E]);
    assert!(cluster.lets_in(old, &[b, c, d]));
}

/// Copies of the folder sign rival replacements from any manifest. The host starts any machine at any time, and
/// chooses who hears whom. No manifest passes from one process to another, so the votes alone order them.
#[test]
fn in_seeded_runs_no_machine_is_admitted_after_a_later_one() {
    let (mut takeovers, mut refusals) = (0, 0);
    for seed in 0..300 {
        let (dice, mut cluster) = (&mut Dice::new(seed), of_five(DEFENCES[seed as usize % 2]));
        let (mut manifests, mut latest) = (vec![cluster.cells.clone()], FIVE);
        // For each process, the serial of the replacement that gave its machine the number.
        let mut serials = vec![0; FIVE.len()];
        for serial in 1..30 {
            let (node, mut cells) = (dice.below(5), manifests[dice.below(manifests.len())].clone());
            if dice.chance(0.3) {
                cells = replacing(&cells, node, J + serial as NodeId, serial);
                manifests.push(cells.clone());
            }
            let last = cells.machines.replacements.iter().rfind(|it| usize::from(it.node) == node);
            serials.push(last.map_or(0, |it| it.serial));
            let new = cluster.start_under(&cells, node);
            let copies = |of: Index, all: &Cluster| {
                Vec::from_iter((0..new).filter(|&it| usize::from(all.processes[it].0) == of))
            };
            let mut voters = Vec::from_iter(FIVE.into_iter().filter(|&it| it != node).map(|it| {
                if dice.chance(0.9) { latest[it] } else { dice.pick(&copies(it, &cluster)) }
            }));
            voters.retain(|_| dice.chance(0.9));
            if cluster.lets_in(new, &voters) {
                assert!(serials[new] >= serials[latest[node]], "seed {seed}");
                takeovers += usize::from(serials[new] > serials[latest[node]]);
                latest[node] = new;
            }
            refusals += usize::from(cluster.state(new) == ProcessState::Replaced);
        }
    }
    assert!(takeovers > 300 && refusals > 300, "{takeovers} and {refusals}");
}
