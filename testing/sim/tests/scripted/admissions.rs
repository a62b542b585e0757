//! The rules of admission, with no shard above them. Every run demands throughout that no process passes a check
//! once a later one of its node has been admitted.

use std::cell::RefCell;

use pawl_core::{
    AdmissionMessage, Cell, Cells, CrashVector, Defence, Drain, Drainable, Key, LostCells, Message,
    Micros, NodeId, Parent, Process, ProcessId, ProcessReport, ProcessState, Record, Replica,
    Request, ShardId, TICK, Tag,
};

mod spares;

const STEP: Micros = 50_000;
const SECOND: Micros = 1_000_000;
/// For the last process to fall silent, and the next to be admitted.
const TAKEOVER: Micros = 3 * SECOND;

/// A process, by the order of its start. So the first of each node has that node's number.
type Index = usize;
const A: Index = 0;
const B: Index = 1;
const C: Index = 2;
const D: Index = 3;
const E: Index = 4;
const F: Index = 5;
const G: Index = 6;
const FIVE: [Index; 5] = [A, B, C, D, E];
const SEVEN: [Index; 7] = [A, B, C, D, E, F, G];

type Sent = Vec<(NodeId, AdmissionMessage)>;

struct Cluster {
    cells: Cells,
    processes: Vec<(NodeId, Process)>,
    /// In the order of their admissions.
    admitted: Vec<Index>,
    now: Micros,
    requests: usize,
}

fn cell(nodes: impl IntoIterator<Item = Index>, voters: impl IntoIterator<Item = Index>) -> Cell {
    let voting = Cell::of_equals(voters.into_iter().map(|node| node as NodeId));
    Cell { nodes: nodes.into_iter().map(|node| node as NodeId).collect(), ..voting }
}

fn id_of(process: Index) -> ProcessId {
    process as ProcessId + 1
}

impl Cluster {
    /// One cell with majorities, in which the first `voting` nodes are the voters.
    fn new(nodes: usize, voting: usize) -> Cluster {
        Cluster::of(Defence::Majority, vec![cell(0..nodes, 0..voting)])
    }

    /// Every node has an admitted process.
    fn of(defence: Defence, cells: Vec<Cell>) -> Cluster {
        let nodes = cells.iter().map(|cell| cell.nodes.len()).sum();
        let (cells, (processes, admitted)) = (Cells::new(defence, cells), Default::default());
        let mut cluster = Cluster { cells, processes, admitted, now: 10 * SECOND, requests: 0 };
        let all = Vec::from_iter((0..nodes).map(|node| cluster.start(node)));
        cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &all);
        cluster.run(SECOND, &[&all]);
        assert!(cluster.all_act(&all));
        cluster
    }

    fn start(&mut self, node: Index) -> Index {
        self.start_at(node, 0)
    }

    fn start_at(&mut self, node: Index, unix_time: Micros) -> Index {
        let (node, index) = (node as NodeId, self.processes.len());
        self.processes.push((node, Process::new(node, id_of(index).into(), unix_time)));
        self.issue(self.cells.clone(), &[index]);
        index
    }

    /// The host resets the connections of the first process, so that the voters do not wait for its silence.
    fn replace(&mut self, node: Index) -> Index {
        self.processes.iter_mut().for_each(|it| it.1.on_hang_up(node as NodeId, id_of(node)));
        self.start(node)
    }

    fn issue(&mut self, cells: Cells, to: &[Index]) {
        to.iter().for_each(|&it| self.processes[it].1.adopt(Some(&cells)));
        self.cells = cells;
    }

    /// Hands these processes the first step of a readmission, and gives the second.
    fn readmission(&mut self, of: &[Index]) -> Option<Cells> {
        self.issue(self.cells.renumbered(), of);
        self.cells.readmitting(&self.reports(of))
    }

    fn readmit(&mut self, of: &[Index], to: &[Index]) {
        let second = self.readmission(of).expect("some wait");
        self.issue(second, to);
    }

    /// The processes of each group reach one another, and no others.
    fn run(&mut self, time: Micros, groups: &[&[Index]]) {
        for _ in 0..time / STEP {
            for &group in groups {
                for &asker in group {
                    let requests = self.poll(asker);
                    self.exchange(asker, &requests, group);
                    if self.now.is_multiple_of(TICK) {
                        self.call(asker, group);
                        self.acts(asker, group);
                    }
                }
            }
            self.now += STEP;
        }
    }

    /// Polls their statuses.
    fn call(&mut self, caller: Index, peers: &[Index]) {
        let node = self.processes[caller].0;
        for &peer in peers {
            if self.processes[peer].0 != node
                && let Some(news) = self.processes[peer].1.on_heard(node, id_of(caller), self.now)
            {
                self.processes[caller].1.merge(&news);
            }
        }
    }

    /// One round of requests, while nobody else asks for anything.
    fn ask(&mut self, asker: Index, voters: &[Index]) {
        let requests = self.next_requests(asker);
        self.exchange(asker, &requests, voters);
    }

    /// The first round finds a free number, and the second announces it.
    fn admit(&mut self, asker: Index, voters: &[Index]) {
        (0..2).for_each(|_| self.ask(asker, voters));
    }

    fn next_requests(&mut self, asker: Index) -> Sent {
        for _ in 0..SECOND / STEP {
            match self.poll(asker) {
                requests if requests.is_empty() => self.now += STEP,
                requests => return requests,
            }
        }
        panic!("process {asker} asks for nothing");
    }

    fn poll(&mut self, asker: Index) -> Sent {
        let requests = self.processes[asker].1.poll(self.now);
        self.requests += requests.len();
        requests
    }

    fn exchange(&mut self, asker: Index, requests: &Sent, voters: &[Index]) {
        let votes = self.deliver(asker, requests, voters);
        self.hear(asker, votes);
    }

    fn deliver(&mut self, asker: Index, requests: &Sent, voters: &[Index]) -> Sent {
        let from = self.processes[asker].0;
        let answer = |&voter: &Index| {
            let (node, process) = &mut self.processes[voter];
            let (_, request) = requests.iter().find(|it| it.0 == *node)?;
            Some((*node, process.receive(from, request.clone(), self.now)?))
        };
        voters.iter().filter_map(answer).collect()
    }

    fn hear(&mut self, asker: Index, votes: Sent) {
        for (from, vote) in votes {
            self.processes[asker].1.receive(from, vote, self.now);
        }
        if self.state(asker) == ProcessState::Admitted && !self.admitted.contains(&asker) {
            self.admitted.push(asker);
        }
    }

    /// Whether it passes a check of that node's cell, in which these processes vote. It hears of their vectors,
    /// and they hear nothing.
    fn passes(&mut self, asker: Index, node: NodeId, voters: &[Index]) -> bool {
        let cells = self.processes[asker].1.snapshot().cells.clone();
        let cell = cells.cell_of(node).expect("it has a cell");
        let asked = voters.iter().map(|&it| &self.processes[it]);
        let asked = asked.filter(|it| cells.voters_of(cell).any(|voter| voter == it.0));
        let votes = Vec::from_iter(asked.map(|it| (it.0, it.1.snapshot().clone())));
        let process = &mut self.processes[asker].1;
        votes.iter().for_each(|it| process.merge(it.1.vector()));
        let own = process.snapshot();
        let has =
            |node| votes.iter().any(|it| it.0 == node && own.counts(node, it.1.credentials()));
        own.is_admitted && cells.is_check(cell, has)
    }

    fn acts(&mut self, process: Index, voters: &[Index]) -> bool {
        let node = self.processes[process].0;
        let has_passed = self.passes(process, node, voters);
        let last = self.admitted.iter().rfind(|&&it| self.processes[it].0 == node);
        let is_trusted = self.cells.defence == Defence::TrustSingleCopies;
        assert!(!has_passed || is_trusted || last <= Some(&process), "replaced {process} acts");
        has_passed
    }

    fn all_act(&mut self, group: &[Index]) -> bool {
        group.iter().all(|&it| self.acts(it, group))
    }

    fn reports(&self, of: &[Index]) -> Vec<(NodeId, ProcessReport)> {
        of.iter().map(|&it| &self.processes[it]).map(|it| (it.0, it.1.report(self.now))).collect()
    }

    fn state(&self, process: Index) -> ProcessState {
        self.processes[process].1.report(self.now).state
    }

    fn has_ended(&self, process: Index) -> bool {
        self.processes[process].1.has_ended()
    }
}

#[test]
fn a_successor_acts_after_two_round_trips_and_the_process_before_it_never_again() {
    let mut cluster = Cluster::new(5, 5);
    let (a2, began) = (cluster.replace(A), cluster.now);
    cluster.admit(a2, &[C, D, E]);
    assert!(cluster.now == began && cluster.acts(a2, &[a2, C, D]));
    assert!(!cluster.acts(A, &[A, B]) && !cluster.acts(A, &[A, B, C]));
}

#[test]
fn a_process_that_hears_of_its_successor_ends() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.start(A);
    cluster.run(TAKEOVER, &[&[A, B], &[a2, C, D, E]]);
    cluster.call(A, &[C]);
    assert!(cluster.has_ended(A) && cluster.acts(a2, &[a2, D, E]));
}

#[test]
fn half_of_the_votes_are_no_majority() {
    let mut cluster = Cluster::new(6, 6);
    let a2 = cluster.replace(A);
    cluster.run(TAKEOVER, &[&[A, B, C], &[a2, D, E, F]]);
    assert!(!cluster.acts(A, &[A, B, C]));
    assert_eq!(cluster.state(a2), ProcessState::Unadmitted);
}

#[test]
fn a_process_has_no_vote_in_its_own_admission() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    cluster.run(TAKEOVER, &[&[A, B, C], &[a2, D, E]]);
    assert!(cluster.all_act(&[A, B, C]));
}

#[test]
fn second_copies_do_not_admit_one_another() {
    let mut cluster = Cluster::new(5, 5);
    let copies = FIVE.map(|node| cluster.start(node));
    cluster.run(TAKEOVER, &[&FIVE, &copies]);
    assert_eq!(copies.map(|it| cluster.state(it)), [ProcessState::Unadmitted; 5]);
}

#[test]
fn a_voter_that_was_only_asked_for_a_number_has_not_voted() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    let requests = cluster.next_requests(a2);
    let votes = cluster.deliver(a2, &requests, &[C, D, E]);
    (0..2).for_each(|_| cluster.hear(a2, votes.clone()));
    cluster.run(TAKEOVER, &[&[A, B, C], &[a2, D, E]]);
    assert!(cluster.all_act(&[A, B, C]));
}

#[test]
fn votes_for_one_process_do_not_admit_the_next() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    cluster.ask(a2, &[C, D, E]);
    let a3 = cluster.start_at(A, SECOND);
    cluster.ask(a3, &[C, D, E]);
    let requests = cluster.next_requests(a2);
    let votes = cluster.deliver(a2, &requests, &[C, D, E]);
    cluster.hear(a2, votes.clone());
    cluster.hear(a3, votes);
    assert!(cluster.acts(a2, &[a2, C, D]));
}

#[test]
fn a_voter_that_restarts_learns_what_it_had_voted_for() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    cluster.admit(a2, &[C, D, E]);
    let c2 = cluster.replace(C);
    cluster.admit(c2, &[a2, D, E]);
    assert!(!cluster.acts(A, &[A, B, c2]) && cluster.has_ended(A));
}

#[test]
fn the_vote_of_a_process_that_has_since_been_replaced_is_void() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    cluster.ask(a2, &[C, D, E]);
    cluster.ask(a2, &[C]);
    let c2 = cluster.replace(C);
    cluster.admit(c2, &[B, D, E]);
    cluster.run(TAKEOVER, &[&[A, B, c2], &[a2, D, E]]);
    assert!(cluster.all_act(&[A, B, c2]));
}

#[test]
fn a_second_copy_waits_while_the_voters_hear_the_first() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.start(A);
    cluster.run(2 * TAKEOVER, &[&[A, a2, B, C, D, E]]);
    assert!(cluster.all_act(&FIVE));
    assert_eq!(cluster.state(a2), ProcessState::Duplicate);
    cluster.run(TAKEOVER, &[&[a2, B, C, D, E]]);
    assert!(cluster.all_act(&[a2, B, C, D, E]));
}

#[test]
fn the_copy_at_the_nodes_address_takes_over_and_then_outlasts_a_pause() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.start(A);
    for _ in 0..TAKEOVER / SECOND {
        let now = cluster.now;
        cluster.processes[B..=E].iter_mut().for_each(|it| it.1.on_reached(0, id_of(a2), now));
        cluster.run(SECOND, &[&[A, a2, B, C, D, E]]);
    }
    assert!(cluster.has_ended(A) && cluster.all_act(&[a2, B, C, D, E]));
    let a3 = cluster.start(A);
    cluster.run(2 * SECOND, &[&[a3, B, C, D, E]]);
    assert_eq!(cluster.state(a3), ProcessState::Duplicate);
}

#[test]
fn a_majority_acts_at_once_after_an_outage_of_any_length() {
    let mut cluster = Cluster::new(5, 5);
    cluster.run(60 * SECOND, &[&[A], &[B], &[C], &[D], &[E]]);
    assert!(!cluster.acts(A, &[A, B]) && cluster.all_act(&[A, B, C]));
}

#[test]
fn only_a_new_process_asks_for_votes_and_only_in_its_own_cell() {
    let mut cluster = Cluster::of(Defence::Majority, vec![cell(0..7, 0..5), cell(7..14, 7..12)]);
    let g2 = cluster.replace(G);
    cluster.run(TAKEOVER, &[&Vec::from_iter((0..=g2).filter(|&it| it != G))]);
    assert_eq!((cluster.state(g2), cluster.requests), (ProcessState::Admitted, 2 * 5));
}

#[test]
fn a_peer_in_another_cell_learns_of_a_process_from_its_link_or_from_a_check() {
    let mut cluster = Cluster::of(Defence::Majority, vec![cell(0..4, 0..3), cell(4..7, 4..7)]);
    let d2 = cluster.replace(D);
    assert_eq!(cluster.processes[d2].1.introduction(), None);
    cluster.admit(d2, &[A, B]);
    let introduction = cluster.processes[d2].1.introduction().unwrap();
    cluster.processes[E].1.merge(&introduction);
    assert!(cluster.passes(F, 3, &[B, C]));
    for peer in [E, F] {
        let known = cluster.processes[peer].1.snapshot();
        assert_eq!([D, d2].map(|it| known.is_latest(3, id_of(it))), [false, true]);
    }
}

#[test]
fn a_cell_is_given_up_after_a_brief_wait_and_taken_back_at_once() {
    let cluster = Cluster::of(Defence::Majority, vec![cell(0..4, 0..3), cell(4..7, 4..7)]);
    let (own, mut lost) = (cluster.processes[A].1.snapshot(), LostCells::default());
    let judged = [0, TICK / 2, TICK, 2 * TICK].map(|now| lost.judge(own, |node| node < 5, now));
    assert_eq!(judged, [false, false, true, false]);
    assert!(lost.has(4) && !lost.has(3));
    assert!(lost.judge(own, |node| node < 6, 2 * TICK) && lost.count() == 0);
}

#[test]
fn a_clone_safe_cell_admits_by_all_voters_but_one_and_checks_by_two() {
    let mut cluster = Cluster::of(Defence::CloneSafe, vec![cell(0..5, 0..5)]);
    let a2 = cluster.replace(A);
    cluster.run(TAKEOVER, &[&[A, B], &[a2, C, D, E]]);
    assert!(cluster.all_act(&[A, B]));
    cluster.run(TAKEOVER, &[&[a2, B, C, D, E]]);
    assert!(cluster.all_act(&[a2, E]) && !cluster.acts(A, &[A, B]));
}

#[test]
fn with_no_defence_a_process_acts_at_once_though_its_clock_has_gone_back() {
    let mut cluster = Cluster::of(Defence::TrustSingleCopies, vec![cell(0..3, 0..3)]);
    let [a2, a3] = [Micros::MAX, 0].map(|time| cluster.start_at(A, time));
    let first = [(0, cluster.reports(&[a2])[0].1.number)].into_iter().collect();
    [B, a3].into_iter().for_each(|it| cluster.processes[it].1.merge(&first));
    assert!(cluster.acts(a3, &[]) && cluster.processes[B].1.snapshot().is_latest(0, id_of(a3)));
    assert_eq!(cluster.requests, 0);
}

#[test]
fn a_change_of_defence_ends_every_admitted_process() {
    for defence in [Defence::CloneSafe, Defence::TrustSingleCopies] {
        let mut cluster = Cluster::new(5, 5);
        let a2 = cluster.replace(A);
        cluster.admit(a2, &[C, D, E]);
        let mut cells = cluster.cells.clone();
        cells.defence = defence;
        cluster.issue(cells, &[A, B]);
        assert!(!cluster.acts(A, &[A, B]) && cluster.has_ended(A) && cluster.has_ended(B));
    }
}

#[test]
fn a_manifest_from_before_cells_admits_nobody() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    [B, a2].into_iter().for_each(|it| cluster.processes[it].1.adopt(None));
    assert!(cluster.has_ended(B) && cluster.poll(a2).is_empty());
    assert_eq!(cluster.state(a2), ProcessState::Unadmitted);
}

/// The voters are A, B and C, and are to be D, E and F.
fn begin_change(cluster: &mut Cluster, told: &[Index]) {
    cluster.issue(cluster.cells.changing_to(vec![cell(SEVEN, [D, E, F])]), told);
}

#[test]
fn while_the_voters_change_the_old_ones_admit_nobody_alone() {
    let mut cluster = Cluster::new(7, 3);
    begin_change(&mut cluster, &SEVEN);
    let changed = cluster.cells.changed(&cluster.reports(&[A, B])).unwrap();
    let g2 = cluster.replace(G);
    cluster.issue(changed, &[D, E, F, G]);
    cluster.run(TAKEOVER, &[&[A, B, C, g2], &[D, E, F, G]]);
    assert!(cluster.all_act(&[D, E, F, G]));
}

#[test]
fn new_voters_are_told_what_a_majority_of_the_old_ones_knew() {
    for asked in [&[C][..], &[B, C]] {
        let mut cluster = Cluster::new(7, 3);
        let g2 = cluster.replace(G);
        cluster.admit(g2, &[A, B]);
        begin_change(&mut cluster, &SEVEN);
        if let Some(changed) = cluster.cells.changed(&cluster.reports(asked)) {
            cluster.issue(changed, &SEVEN);
        }
        cluster.run(SECOND, &[&[D, E, F, G]]);
        assert_eq!(cluster.has_ended(G), asked.len() == 2);
    }
}

#[test]
fn former_voters_pass_no_check_for_a_process_with_an_old_manifest() {
    let mut cluster = Cluster::new(7, 3);
    let told = [A, B, C, D, E, F];
    begin_change(&mut cluster, &told);
    cluster.issue(cluster.cells.changed(&cluster.reports(&[A, B])).unwrap(), &told);
    let g2 = cluster.replace(G);
    cluster.run(TAKEOVER, &[&[A, B, C, G], &[D, E, F, g2]]);
    assert!(cluster.all_act(&[D, E, F, g2]));
}

/// C and D would pass each other's checks with the old lists, and never hear of those that the new voters admit.
#[test]
fn a_clone_safe_cell_is_handed_over_by_an_admissions_quorum_and_not_by_a_checks() {
    let mut cluster = Cluster::of(Defence::CloneSafe, vec![cell(SEVEN, [A, B, C, D])]);
    let told = [A, B, E, F, G];
    cluster.issue(cluster.cells.changing_to(vec![cell(SEVEN, [E, F, G])]), &told);
    if let Some(changed) = cluster.cells.changed(&cluster.reports(&SEVEN)) {
        cluster.issue(changed, &told);
    }
    let c2 = cluster.replace(C);
    cluster.run(TAKEOVER, &[&[C, D], &[A, B, c2, E, F, G]]);
    assert!(cluster.all_act(&[C, D]));
}

#[test]
fn a_cell_splits_while_another_is_off() {
    let mut cluster = Cluster::of(Defence::Majority, vec![cell(0..6, 0..3), cell([G], [G])]);
    let up = [A, B, C, D, E, F];
    let halves = vec![cell(0..3, 0..3), cell([G], [G]), cell(3..6, 3..6)];
    cluster.issue(cluster.cells.changing_to(halves), &up);
    assert!(!cluster.acts(D, &[D, E, F]));
    cluster.issue(cluster.cells.changed(&cluster.reports(&up)).unwrap(), &up);
    assert!(cluster.all_act(&[A, B]) && cluster.all_act(&[D, E]));
}

#[test]
fn a_new_generation_ends_a_change_that_the_old_voters_cannot_finish() {
    let mut cluster = Cluster::new(7, 3);
    begin_change(&mut cluster, &SEVEN);
    let next = [D, E, F, G].map(|node| cluster.start(node));
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&next), 0), &next);
    assert!(!cluster.cells.is_changing() && cluster.all_act(&next));
}

/// Two new processes could pass checks, but could not admit those that the generation makes start afresh.
#[test]
fn a_generation_leaves_no_clone_safe_cell_unable_to_admit_the_nodes_that_answer() {
    let mut cluster = Cluster::of(Defence::CloneSafe, vec![cell(FIVE, FIVE)]);
    let [a2, b2] = [A, B].map(|node| cluster.start(node));
    let all = [a2, b2, C, D, E];
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &all);
    let all = [a2, b2, cluster.start(C), cluster.start(D), cluster.start(E)];
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &all);
    assert!(all.iter().all(|&it| cluster.cells.admits(cluster.processes[it].0)));
    assert!(cluster.all_act(&all));
}

/// The second copy of G would otherwise replace one that serves, on a word that its cell did not need.
#[test]
fn a_readmission_admits_nobody_to_a_cell_that_has_a_quorum() {
    let mut cluster = Cluster::of(Defence::Majority, vec![cell(0..3, 0..3), cell(3..7, 3..6)]);
    let [a2, b2, g2] = [A, B, G].map(|node| cluster.start(node));
    let all = [a2, b2, C, D, E, F, g2];
    cluster.readmit(&all, &all);
    assert!(cluster.all_act(&[a2, b2, C]) && cluster.all_act(&[D, E, F]));
    assert_eq!(cluster.state(g2), ProcessState::Unadmitted);
}

#[test]
fn a_clone_safe_cell_needs_the_operator_only_while_a_process_waits() {
    let mut cluster = Cluster::of(Defence::CloneSafe, vec![cell(FIVE, FIVE)]);
    assert!(cluster.cells.is_quorate(0, &cluster.reports(&[B, C])));
    let left = [cluster.replace(A), B, C];
    assert!(!cluster.cells.is_quorate(0, &cluster.reports(&left)));
    cluster.readmit(&left, &left);
    assert!(cluster.all_act(&left));
}

#[test]
fn a_new_generation_acts_at_once_and_ends_every_earlier_process() {
    let mut cluster = Cluster::new(5, 5);
    let [a2, b2, c2] = [A, B, C].map(|node| cluster.start(node));
    let all = [a2, b2, c2, D, E];
    assert!(!cluster.cells.is_quorate(0, &cluster.reports(&all)));
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &[a2, b2, c2, D]);
    assert!(cluster.all_act(&[a2, b2, c2]) && cluster.has_ended(D));
    assert!(!cluster.acts(E, &[a2, b2, c2, E]));
}

#[test]
fn a_generation_that_a_restore_has_undone_ends_nobody() {
    let mut cluster = Cluster::new(5, 5);
    let (restored, lost) = (cluster.cells.clone(), FIVE.map(|node| cluster.start(node)));
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&lost), 0), &lost);
    let vector = cluster.processes[lost[A]].1.snapshot().vector().clone();
    cluster.processes[B].1.merge(&vector);
    cluster.issue(restored, &[lost[A]]);
    assert!(cluster.all_act(&FIVE) && cluster.has_ended(lost[A]));
}

#[test]
fn a_second_generation_has_everyone_if_too_few_were_new_for_the_first() {
    let mut cluster = Cluster::new(4, 4);
    let [a2, b2] = [A, B].map(|node| cluster.start(node));
    let all = [a2, b2, C, D];
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &all);
    let all = [a2, b2, cluster.start(C), cluster.start(D)];
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &all);
    assert!(cluster.all_act(&all));
}

#[test]
fn a_readmission_takes_a_majority_and_spares_those_that_stayed_up() {
    let mut cluster = Cluster::new(5, 5);
    let [a2, b2, c2] = [A, B, C].map(|node| cluster.replace(node));
    let all = [a2, b2, c2, D, E];
    cluster.run(TAKEOVER, &[&all]);
    assert!(!all.iter().any(|&it| cluster.acts(it, &all)));
    assert_eq!(cluster.readmission(&[a2, D]), None);
    cluster.readmit(&[a2, D, E], &all);
    cluster.run(TAKEOVER, &[&all]);
    assert!(cluster.all_act(&all));
}

/// C, D and E are replaced by processes whose clocks are far ahead. All but E are then
/// started again, and readmitted without it. Gives those, and E.
fn readmitted_behind_the_back_of_e() -> (Cluster, [Index; 4], Index) {
    let mut cluster = Cluster::new(5, 5);
    let mut running = FIVE;
    for node in [C, D, E] {
        running[node] = cluster.start_at(node, Micros::MAX);
        cluster.run(TAKEOVER, &[&running]);
    }
    let four = [A, B, C, D].map(|node| cluster.start(node));
    cluster.run(TAKEOVER, &[&four]);
    cluster.readmit(&four, &four);
    cluster.run(TAKEOVER, &[&four]);
    (cluster, four, running[E])
}

#[test]
fn a_voter_that_missed_a_readmission_ends_nobody() {
    let (mut cluster, four, e) = readmitted_behind_the_back_of_e();
    cluster.issue(cluster.cells.clone(), &[e]);
    let all = [&[e], &four[..]].concat();
    cluster.run(TAKEOVER, &[&all]);
    assert!(cluster.all_act(&all));
}

#[test]
fn a_process_that_missed_a_readmission_does_not_outrank_its_successor() {
    let (mut cluster, [a, b, c, d], e) = readmitted_behind_the_back_of_e();
    let successor = cluster.start(E);
    cluster.run(TAKEOVER, &[&[a, b, c, d, successor]]);
    assert!(cluster.acts(successor, &[a, b, c]));
    cluster.issue(cluster.cells.clone(), &[e]);
    cluster.run(TAKEOVER, &[&[a, b, c, d, e]]);
    assert!(cluster.has_ended(e));
}

#[test]
fn a_readmission_that_comes_late_ends_none_of_the_processes_that_it_names() {
    let mut cluster = Cluster::new(5, 5);
    let [a2, b2] = [A, B].map(|node| cluster.replace(node));
    let late = cluster.readmission(&[a2, b2, C]).unwrap();
    let all = [a2, b2, C, D, E];
    cluster.issue(cluster.cells.clone(), &all);
    cluster.run(TAKEOVER, &[&all]);
    assert!(cluster.all_act(&all));
    cluster.issue(late, &all);
    cluster.run(TAKEOVER, &[&all]);
    assert!(cluster.all_act(&all));
}

/// C, D and E would otherwise admit a later process of A under the old lists, and so with a lower number.
#[test]
fn a_readmission_waits_until_its_first_step_meets_every_admission() {
    let mut cluster = Cluster::new(5, 5);
    let ([a2, b2], old) = ([A, B].map(|node| cluster.replace(node)), cluster.cells.clone());
    let a3 = cluster.start(A);
    cluster.issue(old.renumbered(), &[a2, b2]);
    let late = cluster.cells.readmitting(&cluster.reports(&[a2, b2, C]));
    cluster.admit(a3, &[C, D, E]);
    late.into_iter().for_each(|it| cluster.issue(it, &[a2, b2, C]));
    assert!(cluster.acts(a3, &[a3, D, E]) && !cluster.acts(a2, &[a2, b2, C]));
}

/// One operator has handed the cell over to D, E and F on the word of A and B. Another's step then reaches those two.
#[test]
fn a_process_ends_rather_than_go_back_on_a_change_of_the_cells() {
    let mut cluster = Cluster::new(7, 3);
    let rival = cluster.cells.renumbered();
    begin_change(&mut cluster, &[A, B, D, E, F]);
    cluster.issue(cluster.cells.changed(&cluster.reports(&[A, B])).unwrap(), &[D, E, F]);
    let g2 = cluster.replace(G);
    cluster.admit(g2, &[D, E]);
    cluster.issue(rival, &[A, B, C, G]);
    assert!(!cluster.acts(G, &[A, B, C]) && cluster.has_ended(A) && !cluster.has_ended(C));
}

#[test]
fn old_voters_that_have_another_operators_first_step_have_not_handed_over() {
    let mut cluster = Cluster::new(7, 3);
    let before = cluster.cells.clone();
    cluster.issue(before.changing_to(vec![cell(SEVEN, [A, B, G])]), &[A, B, C]);
    let own = before.changing_to(vec![cell(SEVEN, [D, E, F])]);
    assert_eq!(own.number(), cluster.cells.number());
    assert_eq!(own.changed(&cluster.reports(&SEVEN)), None);
}

/// A node with no shard, which has done its part in every drain.
struct Idle(RefCell<Process>);

impl Drainable for Idle {
    fn merge(&self, vector: &CrashVector) {
        self.0.borrow_mut().merge(vector);
    }

    fn begin_drain(&self) {}

    fn drains(&self) -> u64 {
        1
    }

    fn await_loops(&self, _: u64) -> bool {
        false
    }

    fn held_shards(&self) -> Vec<ShardId> {
        Vec::new()
    }

    fn with_replica<T>(&self, _: ShardId, _: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        None
    }
}

#[test]
fn a_drained_node_refuses_a_replaced_process_though_it_has_never_heard_from_its_successor() {
    let mut cluster = Cluster::new(5, 3);
    let d2 = cluster.replace(D);
    cluster.admit(d2, &[A, B]);
    let (record, limits) = (Record::new(b"key", Tag::NONE, None), Default::default());
    let message = asking(Request::Store { epoch: 1, record, parent: Parent::None, limits });
    let node = Idle(cluster.processes[E].1.clone().into());
    let refuses = |it| node.0.borrow().snapshot().refusal((3, id_of(it)), &message).is_some();
    assert!(!refuses(D));
    let drained = &cluster.reports(&[d2])[0].1.vector;
    assert_eq!(Drain::default().answer(&node, Some(drained)), (1, 1));
    assert_eq!([D, d2].map(refuses), [true, false]);
}

fn asking(request: Request) -> Message {
    Message::Request { round: Default::default(), shard: 0, membership: 0, request }
}

#[test]
fn the_reads_of_a_process_that_is_about_to_be_admitted_are_not_refused() {
    let mut cluster = Cluster::new(5, 5);
    let (a2, read) = (cluster.replace(A), Request::Read { key: Key::new(b"key"), have: Tag::NONE });
    assert_eq!(cluster.processes[B].1.snapshot().refusal((0, id_of(a2)), &asking(read)), None);
}
