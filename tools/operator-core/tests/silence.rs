//! Whom the keeper replaces, under random outages.

use pawl_core::{Micros, NodeId, TICK};
use pawl_operator_core::{Sighting, Silences};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const PATIENCE: Micros = 10 * TICK;

/// Nine nodes in three racks, and a spare in the first.
fn cluster() -> Vec<Sighting> {
    let node = |node: NodeId| Sighting {
        node,
        machine: node,
        rack: Some(node % 3),
        is_spare: node == 9,
        answers_keeper: true,
        answers_a_peer: true,
    };
    (0..10).map(node).collect()
}

fn without(dead: &[NodeId]) -> Vec<Sighting> {
    let mut nodes = cluster();
    for it in nodes.iter_mut().filter(|it| dead.contains(&it.node)) {
        (it.answers_keeper, it.answers_a_peer) = (false, false);
    }
    nodes
}

fn overdue_in_the_end(nodes: &[Sighting]) -> Vec<NodeId> {
    let mut silences = Silences::new(PATIENCE);
    (0..100).fold(Vec::new(), |_, look| silences.judge(look * TICK, nodes, true).overdue)
}

#[test]
fn a_node_whose_rack_has_a_spare_comes_first_and_a_dead_spare_is_left() {
    assert_eq!(overdue_in_the_end(&without(&[1, 3])), [3, 1]);
    assert_eq!(overdue_in_the_end(&without(&[1, 3, 9])), [1, 3]);
}

#[test]
fn a_silent_rack_is_left_alone_unless_its_spare_answers_or_it_has_no_name() {
    assert_eq!(overdue_in_the_end(&without(&[1, 4, 7, 2])), [2]);
    assert_eq!(overdue_in_the_end(&without(&[0, 3, 6])), [0, 3, 6]);
    let mut unnamed = without(&[1, 4, 7]);
    unnamed.iter_mut().for_each(|it| it.rack = None);
    assert_eq!(overdue_in_the_end(&unnamed), [1, 4, 7]);
}

#[test]
fn a_keeper_that_was_paused_has_not_seen_the_silence() {
    let (mut silences, nodes) = (Silences::new(PATIENCE), without(&[1]));
    assert_eq!(silences.judge(0, &nodes, true).silent, [1]);
    assert_eq!(silences.judge(100 * PATIENCE, &nodes, true).overdue, []);
}

/// A look gives cause to replace a node if the keeper sees well, and only that node's own fault explains its silence.
fn gives_cause((nodes, sees_every_shard): &(Vec<Sighting>, bool), of: &Sighting) -> bool {
    let runs = |it: &Sighting| it.answers_keeper || it.answers_a_peer;
    let then = &nodes[usize::from(of.node)];
    *sees_every_shard
        && nodes[..9].iter().filter(|it| it.answers_keeper).count() >= 5
        && (then.machine == of.machine && !then.is_spare && !runs(then))
        && nodes.iter().any(|it| it.rack == of.rack && runs(it))
}

#[test]
fn a_node_is_overdue_exactly_when_every_look_of_the_whole_wait_gave_cause() {
    let mut replacements = 0;
    for seed in 0..300 {
        let (dice, mut silences) = (&mut SmallRng::seed_from_u64(seed), Silences::new(PATIENCE));
        let (mut nodes, mut looks) = (cluster(), Vec::new());
        let (mut is_dead, mut is_hidden) = ([false; 10], [false; 10]);
        for look in 0..400 {
            let (one, state) = (dice.random_range(0..10), dice.random_bool(0.4));
            match dice.random_range(0..40) {
                0..4 => is_dead[one] = state,
                4 => (one % 3..10).step_by(3).for_each(|it| is_dead[it] = state),
                5 => is_hidden[one] = state,
                6 => is_hidden.fill(state && dice.random()),
                _ => {}
            }
            for (place, it) in nodes.iter_mut().enumerate() {
                it.answers_keeper = !is_dead[place] && !is_hidden[place];
                it.answers_a_peer = !is_dead[place] && (is_hidden[place] || dice.random());
            }
            looks.push((nodes.clone(), dice.random_bool(0.99)));
            let mut overdue = silences.judge(look * TICK, &nodes, looks[look as usize].1).overdue;
            overdue.sort_unstable();
            let wait = looks.last_chunk::<{ (PATIENCE / TICK) as usize + 1 }>();
            let is_due =
                |node: &&_| wait.is_some_and(|it| it.iter().all(|it| gives_cause(it, node)));
            let expected = Vec::from_iter(nodes.iter().filter(is_due).map(|it| it.node));
            assert_eq!(overdue, expected, "seed {seed}, look {look}");
            // The spare may stay silent, and then has a whole wait of its own.
            if let Some(&node) = overdue.first().filter(|_| dice.random()) {
                nodes[usize::from(node)].machine += 10;
                is_dead[usize::from(node)] = dice.random();
                replacements += 1;
            }
        }
    }
    assert!(replacements > 1_000, "only {replacements}");
}
