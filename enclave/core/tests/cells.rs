//! The quorums of cells.

use std::collections::BTreeSet;

use pawl_core::{Cell, Cells, Defence, NodeId, UnsoundCells, Voter};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

type Set = u32;

fn has(set: Set) -> impl Fn(NodeId) -> bool {
    move |node| set >> node & 1 == 1
}

/// Up to three cells, with weights, uneven racks and nodes that have no vote.
fn any_cells(nodes: NodeId, dice: &mut SmallRng) -> Vec<Cell> {
    let (count, racks) = (dice.random_range(1..=3), dice.random_range(1..=5));
    let mut cells = vec![Cell::of_equals([]); count];
    for node in 0..nodes {
        let cell = &mut cells[dice.random_range(0..count)];
        cell.nodes.push(node);
        if cell.voters.is_empty() || dice.random_bool(0.8) {
            let (votes, rack) = (dice.random_range(1..=3), dice.random_range(0..racks));
            cell.voters.push(Voter { node, votes, rack });
        }
    }
    cells.retain(|cell| !cell.nodes.is_empty());
    cells
}

/// Under any two of these, for a process of any node.
fn assert_quorums_meet(nodes: NodeId, one: &Cells, other: &Cells) {
    let all: Set = (1 << nodes) - 1;
    for node in 0..nodes {
        let (ours, theirs) = (one.cell_of(node).unwrap(), other.cell_of(node).unwrap());
        assert!(one.is_check(ours, has(all)) && one.is_admission(ours, has(all)));
        let voters = one.voters_of(ours).fold(0, |set, voter| set | 1 << voter);
        for set in 0..=all {
            let is_admission = one.is_admission(ours, has(set));
            assert_eq!(is_admission, one.is_admission(ours, has(set & voters)));
            assert_eq!(one.is_check(ours, has(set)), one.is_check(ours, has(set & voters)));
            if is_admission {
                assert!(one.is_check(ours, has(set)));
                assert!(!other.is_check(theirs, has(all & !set)), "{set:b} {one:?} {other:?}");
                assert!(!other.is_admission(theirs, has(all & !set)), "{set:b} {one:?} {other:?}");
            }
        }
    }
}

#[test]
fn every_check_and_every_admission_meets_every_admission() {
    let mut dice = SmallRng::seed_from_u64(73);
    for round in 0..400 {
        let (nodes, defence) =
            (1 + round / 2 % 8, [Defence::Majority, Defence::CloneSafe][usize::from(round % 2)]);
        let (old, new) = (any_cells(nodes, &mut dice), any_cells(nodes, &mut dice));
        let before = Cells::new(defence, old);
        let (during, after) = (before.changing_to(new.clone()), Cells::new(defence, new));
        assert_eq!(during.validate(&(0..nodes).collect()), Ok(()));
        for other in [&before, &during, &after] {
            assert_quorums_meet(nodes, &during, other);
            assert_quorums_meet(nodes, other, &during);
            assert_quorums_meet(nodes, other, other);
        }
    }
}

fn in_racks(racks: &[u16]) -> Vec<Cell> {
    let voters = (0..).zip(racks).map(|(node, &rack)| Voter { node, votes: 1, rack }).collect();
    vec![Cell { nodes: (0..racks.len() as NodeId).collect(), voters }]
}

#[test]
fn a_clone_safe_cell_spares_one_of_three_racks_or_else_one_of_three_voters() {
    let quorums = |racks: &[u16], set| {
        let cells = Cells::new(Defence::CloneSafe, in_racks(racks));
        (cells.is_check(0, has(set)), cells.is_admission(0, has(set)))
    };
    let (three, two) = ([0, 0, 0, 1, 2], [0, 0, 0, 1, 1]);
    assert_eq!(quorums(&three, 0b00111), (false, false));
    assert_eq!(quorums(&three, 0b01001), (true, false));
    assert_eq!(quorums(&three, 0b11000), (true, true));
    assert_eq!(quorums(&two, 0b00001), (false, false));
    assert_eq!(quorums(&two, 0b00011), (true, false));
    assert_eq!(quorums(&two, 0b00111), (true, false));
    assert_eq!(quorums(&two, 0b11110), (true, true));
    assert_eq!(quorums(&[0, 1], 0b01), (true, false));
}

#[test]
fn single_copies_need_no_vote_and_no_cell_has_no_quorum() {
    let cells = Cells::new(Defence::TrustSingleCopies, in_racks(&[0, 1, 2]));
    assert!(cells.is_check(0, has(0)) && cells.is_admission(0, has(0)));
    let none = Cells::default();
    assert_eq!(none.cell_of(0), None);
    assert!(!none.is_check(0, |_| true) && !none.is_admission(0, |_| true));
}

#[test]
fn unsound_cells_are_refused() {
    let active = BTreeSet::from([0, 1, 2]);
    let refusal =
        |cells: &[Cell]| Cells::new(Defence::Majority, cells.into()).validate(&active).unwrap_err();
    let of = |nodes: &[NodeId]| Cell::of_equals(nodes.iter().copied());
    assert_eq!(refusal(&[of(&[0, 1])]), UnsoundCells::InNone(2));
    assert_eq!(refusal(&[of(&[0, 1]), of(&[1, 2])]), UnsoundCells::InTwo(1));
    assert_eq!(refusal(&[of(&[0, 1, 2, 3])]), UnsoundCells::Stranger(3));
    assert_eq!(refusal(&[of(&[0, 1, 1, 2])]), UnsoundCells::Unordered);
    assert_eq!(refusal(&[Cell { nodes: vec![0, 1, 2], ..of(&[]) }]), UnsoundCells::NoVoter);
    let outsider = Cell { nodes: vec![0, 1], ..of(&[0, 2]) };
    assert_eq!(refusal(&[outsider, of(&[2])]), UnsoundCells::BadVoter(2));
}

#[test]
fn nodes_without_a_vote_come_and_go_in_one_step() {
    let large = Cell { nodes: vec![0, 1, 2], ..Cell::of_equals([0, 1]) };
    let mut cells = Cells::new(Defence::Majority, vec![large, Cell::of_equals([3])]);
    let active = BTreeSet::from([0, 1, 3, 4]);
    cells.seat(&active, |_, _| 1);
    assert_eq!(
        (cells.validate(&active), cells.cell_of(2), cells.cell_of(4)),
        (Ok(()), None, Some(1))
    );
    let without_a_voter = BTreeSet::from([0, 3, 4]);
    cells.seat(&without_a_voter, |_, _| 1);
    assert_eq!(cells.validate(&without_a_voter), Err(UnsoundCells::Stranger(1)));
}
