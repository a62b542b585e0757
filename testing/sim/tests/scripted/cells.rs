//! A replaced process tries to outlast what the operator does to the cells. It and B have missed "new".

use pawl_core::{Cell, Cells, Defence, Membership, NodeId};
use pawl_operator_core::{Goal, Step};
use pawl_sim::script::*;

use crate::clones::{DEFENCES, heal, replace};
use crate::{WRITTEN, value};

const NODES: [NodeId; 10] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
/// It has no vote in any layout, so it hears of a successor only by its own checks.
const READER: NodeId = 9;

fn cell(nodes: &[NodeId], voters: &[NodeId]) -> Cell {
    Cell { nodes: nodes.into(), ..Cell::of_equals(voters.iter().copied()) }
}

/// Between any two of these the cells split, merge, swap nodes or change their voters.
fn layouts() -> [Vec<Cell>; 4] {
    [
        vec![cell(&NODES, &[C, D, E])],
        vec![cell(&NODES, &[5, 6, 7, 8])],
        vec![cell(&[A, C, D, E], &[C, D, E]), cell(&[B, 5, 6, 7, 8, READER], &[5, 6, 7])],
        vec![cell(&[A, 6, 7, 8], &[6, 7, 8]), cell(&[B, C, D, E, 5, READER], &[C, D, 5])],
    ]
}

fn serving(defence: Defence, cells: Vec<Cell>) -> Script {
    let shard = Script::among(NODES.len(), Membership::counted(&ALL, 4).unwrap());
    shard.initialise().with_cells(Cells::new(defence, cells))
}

/// Only `nodes` hear of the successor. Gives the earlier process.
fn write_behind_the_back_of_a(shard: &mut Script, nodes: &[NodeId]) -> Hidden {
    shard.stop_cell_clock(A);
    let earlier = shard.clone_node(A);
    crate::clones::admit(shard, nodes);
    shard.recover(A, &[C, D]);
    assert_eq!(shard.write(0, "new", &[A, C, D, E]), WRITTEN);
    earlier
}

fn but(left_out: &[NodeId]) -> Vec<NodeId> {
    NODES.into_iter().filter(|node| !left_out.contains(node)).collect()
}

fn finish_change(shard: &mut Script, nodes: &[NodeId]) {
    let next = shard.cells().changed(&shard.process_reports(nodes)).expect("enough have the first");
    shard.issue_cells(next, nodes);
}

/// Whichever voters the host lets its check reach. Some choice must give the right value.
#[track_caller]
fn assert_never_stale(shard: &Script, mut earlier: Hidden, what: &str) {
    let mut stale = shard.clone();
    stale.swap(&mut earlier);
    for set in 0..1 << 7 {
        let mut shard = stale.clone();
        let voters = Vec::from_iter((C..READER).filter(|node| set >> (node - C) & 1 == 1));
        shard.isolate_from_voters(READER, &voters);
        shard.home = Some(READER);
        assert_eq!(shard.read(&[A, B]), None, "{what}, by {voters:?}");
    }
    let mut shard = shard.clone();
    shard.announce_cells(&NODES);
    shard.home = Some(READER);
    assert_eq!(shard.read(&[A, B]), value("new"), "{what}");
}

/// The reader has the manifest of any step, and the successor is admitted before, between or after the two.
#[test]
fn no_change_of_the_cells_hides_a_successor() {
    let pairs = (0..4).flat_map(|old| (0..4).map(move |new| (old, new))).filter(|it| it.0 != it.1);
    for (defence, (old, new)) in pairs.flat_map(|it| DEFENCES.map(|defence| (defence, it))) {
        for (replaced_at, known) in (0..3).flat_map(|at| (0..3).map(move |known| (at, known))) {
            let mut shard = serving(defence, layouts()[old].clone());
            let (rest, mut earlier) = (but(&[B, READER]), None);
            for step in 0..3 {
                match step {
                    1 => {
                        shard.issue_cells(shard.cells().changing_to(layouts()[new].clone()), &rest)
                    }
                    2 => finish_change(&mut shard, &rest),
                    _ => {}
                }
                if step == known {
                    shard.announce_cells(&[READER]);
                }
                if step == replaced_at {
                    earlier = Some(write_behind_the_back_of_a(&mut shard, &rest));
                }
            }
            let what = format!(
                "{defence:?} from {old} to {new}, replaced at {replaced_at}, reader at {known}"
            );
            assert_never_stale(&shard, earlier.unwrap(), &what);
        }
    }
}

/// The second step would carry no word of that process to the new voters.
#[test]
fn after_their_reports_the_old_voters_admit_nobody_alone() {
    for defence in DEFENCES {
        let mut shard = serving(defence, layouts()[0].clone());
        shard.issue_cells(shard.cells().changing_to(layouts()[1].clone()), &NODES);
        replace(&mut shard, A, &[A, C, D, E]);
        assert!(!shard.is_serving(A));
        heal(&mut shard, &NODES);
        assert!(shard.is_serving(A));
    }
}

/// 5 and 6 would go on passing checks under the old lists, and never hear of a process that C, D and E admit.
#[test]
fn a_clone_safe_change_does_not_end_on_the_word_of_a_check_or_a_majority() {
    let mut shard = serving(Defence::CloneSafe, vec![cell(&NODES, &[C, D, E, 5, 6])]);
    let next = shard.cells().changing_to(vec![cell(&NODES, &[C, D, E])]);
    shard.issue_cells(next, &but(&[5, 6, READER]));
    assert_eq!(shard.cells().changed(&shard.process_reports(&NODES)), None);
    shard.announce_cells(&[5]);
    finish_change(&mut shard, &but(&[6, READER]));
    let earlier = write_behind_the_back_of_a(&mut shard, &[A, C, D, E]);
    assert_never_stale(&shard, earlier, "5 has the first step");
}

/// The operator's word covers only the cell that waits.
#[test]
fn a_readmission_of_one_cell_hides_no_successor_in_another() {
    for defence in DEFENCES {
        let mut shard = serving(defence, layouts()[2].clone());
        let earlier = write_behind_the_back_of_a(&mut shard, &[A, C, D, E]);
        // D must learn of the successor again from its cell, and so must not be admitted with the others.
        [D, 5, 6].into_iter().for_each(|node| shard.restart(node, shard.disk(node)));
        shard.readmit(&NODES);
        let reports = shard.process_reports(&[D, 5, 6]).into_iter();
        assert_eq!(
            Vec::from_iter(reports.map(|it| it.1.state.was_admitted())),
            [false, true, true]
        );
        crate::clones::admit(&mut shard, &[A, C, D, E]);
        shard.recover(D, &[C, E]);
        assert_never_stale(&shard, earlier, "after a readmission");
    }
}

/// The operator's word is true when it is given. Only afterwards does the host start A again, and let the voters
/// admit that process. It then hands the readmission to the one before, and hides that from 7 and 8.
#[test]
fn a_readmission_that_comes_late_displaces_no_process_that_voters_have_admitted_since() {
    for defence in DEFENCES {
        let mut shard = serving(defence, vec![cell(&NODES, &[A, 5, 6, 7, 8])]);
        shard.restart(A, shard.disk(A));
        let late = shard.sign_readmission(&but(&[7, 8]));
        shard.announce_cells(&NODES);
        let mut other = replace(&mut shard, A, &NODES);
        assert!(shard.is_serving(A));

        shard.swap(&mut other);
        let told = [A, C, D, E, 5, 6];
        told.into_iter().for_each(|node| shard.isolate_from_voters(node, &told));
        shard.issue_cells(late, &told);
        shard.recover(A, &[C, D]);
        shard.home = Some(E);
        let is_written = shard.write(0, "new", &[A, C, D, E]) == WRITTEN;

        shard.swap(&mut other);
        shard.isolate_from_voters(READER, &[A, 7, 8]);
        shard.home = Some(READER);
        assert_eq!((is_written, shard.read(&[A, B])), (false, value("old")), "{defence:?}");
    }
}

/// Two copies of the folder each sign a first step. The reader has the one that goes no further.
#[test]
fn voters_with_one_operators_cells_pass_no_check_under_anothers() {
    for defence in DEFENCES {
        let mut shard = serving(defence, layouts()[0].clone());
        let (before, rest) = (shard.cells().clone(), but(&[B, READER]));
        shard.issue_cells(before.changing_to(vec![cell(&NODES, &[C, D, E, B])]), &[READER]);
        shard.issue_cells(before.changing_to(layouts()[1].clone()), &rest);
        let new_voters = [A, 5, 6, 7, 8];
        let last = shard.cells().changed(&shard.process_reports(&rest)).expect("they have it");
        shard.issue_cells(last, &new_voters);
        let mut earlier = replace(&mut shard, A, &new_voters);
        assert!(shard.process_reports(&[A])[0].1.state.was_admitted());

        shard.swap(&mut earlier);
        shard.isolate_from_voters(READER, &[C, D, E]);
        shard.home = Some(READER);
        assert_eq!(shard.read(&[A, B]), None, "{defence:?}");
    }
}

/// No process of A or B is in the new generation, so its crash vectors say nothing of them.
#[test]
fn a_new_generation_counts_no_process_of_the_last() {
    let mut shard = serving(Defence::Majority, layouts()[1].clone());
    let mut earlier = replace(&mut shard, A, &NODES);
    assert_eq!(shard.write(0, "new", &[A, C, D, E]), WRITTEN);
    assert_eq!(shard.operate(Goal::Stop, &[A, C, D, E]), Step::Done);
    let rest = but(&[A, B]);
    shard.roll_back(&rest, &shard.disks());
    shard.issue_cells(shard.cells().with_new_generation(&shard.process_reports(&rest), 0), &rest);
    shard.swap(&mut earlier);
    assert_eq!(shard.read(&[A, B]), None);
}

/// As after an upgrade or a `resume --clone-safe`. B missed the stop, and so did a copy of A, which admitted itself.
#[test]
fn a_defence_counts_no_process_from_before_it() {
    for defence in DEFENCES {
        let mut shard = serving(Defence::TrustSingleCopies, layouts()[1].clone());
        let mut earlier = write_behind_the_back_of_a(&mut shard, &NODES);
        assert_eq!(shard.operate(Goal::Stop, &[A, C, D, E]), Step::Done);
        let rest = but(&[A, B]);
        shard.issue_cells(
            shard.cells().with_defence(defence, &shard.process_reports(&rest), 0),
            &[],
        );
        shard.roll_back(&rest, &shard.disks());
        shard.issue_cells(
            shard.cells().with_new_generation(&shard.process_reports(&rest), 0),
            &rest,
        );
        shard.swap(&mut earlier);
        assert_eq!(shard.read(&[A, B]), None);
    }
}

/// A revocation would drain the node's other process, and this one's store could land afterwards.
#[test]
fn a_copy_that_was_never_admitted_begins_no_write() {
    for defence in DEFENCES {
        let mut shard = serving(defence, layouts()[0].clone());
        shard.clone_node(READER);
        let before = shard.disks();
        shard.home = Some(READER);
        let write = shard.submit(crate::changes::set(0, "hidden").into());
        assert!(!shard.finish(write, &ALL).is_success());
        assert_eq!(shard.disks(), before);

        heal(&mut shard, &NODES);
        shard.home = Some(READER);
        assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    }
}
