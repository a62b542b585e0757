//! The rules of leases, with no shard above them. Every run checks throughout that no life of a node
//! acts once a later one has.

use pawl_core::{
    Cell, Cells, Defence, LEASE, Lease, LeaseEcho, LeaseProbe, LeaseReport, LeaseState, Micros,
    NodeId,
};

const TICK: Micros = 10_000;
const SECOND: Micros = 1_000_000;
/// For the last life to fall silent, and the next to be admitted and to open.
const TAKEOVER: Micros = 5 * SECOND;

/// A process, by the order of its start. So the first of each node has that node's number.
type Process = usize;
const A: Process = 0;
const B: Process = 1;
const C: Process = 2;
const D: Process = 3;
const E: Process = 4;
const F: Process = 5;
const G: Process = 6;

struct Cluster {
    cells: Cells,
    processes: Vec<Running>,
    /// In the order in which they first acted.
    opened: Vec<Process>,
    probes: usize,
}

struct Running {
    node: NodeId,
    lease: Lease,
    clock: Micros,
    /// In percent.
    rate: Micros,
}

fn voters(nodes: impl IntoIterator<Item = Process>) -> Vec<Cell> {
    let voting = Cell::of_equals(nodes.into_iter().map(|node| node as NodeId));
    vec![Cell { nodes: (0..200).collect(), ..voting }]
}

impl Cluster {
    /// Every node holds its lease. The first `voting` of them are the voters.
    fn new(nodes: usize, voting: usize) -> Cluster {
        let cells = Cells::new(Defence::Majority, voters(0..voting));
        let mut cluster = Cluster { cells, processes: Vec::new(), opened: Vec::new(), probes: 0 };
        let all = Vec::from_iter((0..nodes).map(|node| cluster.start(node)));
        cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &all);
        cluster.run(SECOND, &[&all]);
        assert!(all.iter().all(|&it| cluster.is_open(it)));
        cluster
    }

    fn start(&mut self, node: Process) -> Process {
        self.start_at(node, 0)
    }

    fn start_at(&mut self, node: Process, unix_time: Micros) -> Process {
        let (node, process) = (node as NodeId, self.processes.len());
        let lease = Lease::new(node, process as u128 + 1, &self.cells, unix_time);
        self.processes.push(Running { node, lease, clock: 10 * SECOND, rate: 100 });
        process
    }

    /// The host resets the connections of the last life, so that the voters do not wait for its silence.
    fn replace(&mut self, node: Process) -> Process {
        self.processes
            .iter_mut()
            .for_each(|it| it.lease.on_hang_up(node as NodeId, node as u64 + 1));
        self.start(node)
    }

    fn issue(&mut self, cells: Cells, to: &[Process]) {
        to.iter().for_each(|&it| self.processes[it].lease.adopt(&cells));
        self.cells = cells;
    }

    /// The processes of each group reach one another, and no others.
    fn run(&mut self, time: Micros, groups: &[&[Process]]) {
        for _ in 0..time / TICK {
            for &group in groups {
                for &asker in group {
                    let probes = self.poll(asker);
                    let echoes = self.deliver(asker, &probes, group);
                    self.hear(asker, echoes);
                }
            }
            self.tick();
        }
    }

    /// One round of probes, while nobody else asks for anything.
    fn ask(&mut self, asker: Process, voters: &[Process]) {
        let probes = self.next_probes(asker);
        let echoes = self.deliver(asker, &probes, voters);
        self.hear(asker, echoes);
    }

    /// The first round finds a free number, and the second announces it.
    fn admit(&mut self, asker: Process, voters: &[Process]) {
        (0..2).for_each(|_| self.ask(asker, voters));
    }

    fn next_probes(&mut self, asker: Process) -> Vec<(NodeId, LeaseProbe)> {
        for _ in 0..LEASE / TICK {
            match self.poll(asker) {
                probes if probes.is_empty() => self.tick(),
                probes => return probes,
            }
        }
        panic!("process {asker} asks for nothing");
    }

    fn poll(&mut self, asker: Process) -> Vec<(NodeId, LeaseProbe)> {
        let Running { lease, clock, .. } = &mut self.processes[asker];
        let probes = lease.poll(*clock);
        self.probes += probes.len();
        probes
    }

    fn deliver(
        &mut self,
        asker: Process,
        probes: &[(NodeId, LeaseProbe)],
        voters: &[Process],
    ) -> Vec<(NodeId, LeaseEcho)> {
        let from = self.processes[asker].node;
        let answer = |&voter: &Process| {
            let Running { node, lease, clock, .. } = &mut self.processes[voter];
            let (_, probe) = probes.iter().find(|it| it.0 == *node)?;
            Some((*node, lease.on_probe(from, probe.clone(), *clock)?))
        };
        voters.iter().filter_map(answer).collect()
    }

    fn hear(&mut self, asker: Process, echoes: Vec<(NodeId, LeaseEcho)>) {
        let Running { lease, clock, .. } = &mut self.processes[asker];
        echoes.into_iter().for_each(|(from, echo)| lease.on_echo(from, echo, *clock));
    }

    fn tick(&mut self) {
        for process in 0..self.processes.len() {
            if self.is_open(process) {
                if !self.opened.contains(&process) {
                    self.opened.push(process);
                }
                let node = self.processes[process].node;
                let last = self.opened.iter().rfind(|&&it| self.processes[it].node == node);
                assert_eq!(last, Some(&process), "a replaced life of node {node} acts");
            }
        }
        self.processes.iter_mut().for_each(|it| it.clock += TICK * it.rate / 100);
    }

    fn reports(&self, of: &[Process]) -> Vec<(NodeId, LeaseReport)> {
        of.iter()
            .map(|&it| &self.processes[it])
            .map(|it| (it.node, it.lease.report(it.clock)))
            .collect()
    }

    fn state(&self, process: Process) -> LeaseState {
        self.reports(&[process])[0].1.state
    }

    fn is_open(&self, process: Process) -> bool {
        let Running { lease, clock, .. } = &self.processes[process];
        lease.term().gate(*clock).is_open()
    }

    fn has_ended(&self, process: Process) -> bool {
        self.processes[process].lease.has_ended()
    }
}

#[test]
fn a_successor_with_a_fast_clock_outwaits_a_life_with_a_slow_one() {
    for phase in 0..50 {
        let mut cluster = Cluster::new(5, 5);
        cluster.run(phase * TICK, &[&[A, B, C, D, E]]);
        let a2 = cluster.replace(A);
        (cluster.processes[A].rate, cluster.processes[a2].rate) = (95, 105);
        cluster.run(3 * SECOND, &[&[A, B], &[a2, C, D, E]]);
        assert!(cluster.is_open(a2));
        assert_eq!(cluster.state(A), LeaseState::Lapsed);
    }
}

#[test]
fn a_life_that_hears_of_its_successor_ends() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.start(A);
    cluster.run(TAKEOVER, &[&[A, B], &[a2, C, D, E]]);
    cluster.run(SECOND, &[&[A, B, C], &[a2, D, E]]);
    assert!(cluster.has_ended(A) && cluster.is_open(a2));
}

#[test]
fn half_of_the_votes_are_no_majority() {
    let mut cluster = Cluster::new(6, 6);
    let a2 = cluster.replace(A);
    cluster.run(TAKEOVER, &[&[A, B, C], &[a2, D, E, F]]);
    assert_eq!((cluster.state(A), cluster.state(a2)), (LeaseState::Lapsed, LeaseState::Unadmitted));
}

#[test]
fn a_life_has_no_vote_in_its_own_admission() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    cluster.run(TAKEOVER, &[&[A, B, C], &[a2, D, E]]);
    assert!(cluster.is_open(A));
}

#[test]
fn second_copies_do_not_admit_one_another() {
    let mut cluster = Cluster::new(5, 5);
    let copies = [A, B, C, D, E].map(|node| cluster.start(node));
    cluster.run(TAKEOVER, &[&[A, B, C, D, E], &copies]);
    assert_eq!(copies.map(|it| cluster.state(it)), [LeaseState::Unadmitted; 5]);
}

#[test]
fn echoes_that_were_held_back_extend_no_lease() {
    let mut cluster = Cluster::new(5, 5);
    let probes = cluster.next_probes(A);
    let held = cluster.deliver(A, &probes, &[B, C, D, E]);
    let a2 = cluster.start(A);
    cluster.run(TAKEOVER, &[&[a2, B, C, D, E]]);
    cluster.hear(A, held);
    cluster.run(SECOND, &[&[a2, B, C, D, E]]);
    assert!(cluster.is_open(a2));
}

#[test]
fn probes_that_were_held_back_shorten_no_wait() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    cluster.ask(a2, &[C, D, E]);
    let held = cluster.next_probes(a2);
    cluster.run(LEASE - 10 * TICK, &[&[A, B, C, D, E]]);
    let echoes = cluster.deliver(a2, &held, &[C, D, E]);
    cluster.hear(a2, echoes);
    cluster.run(TAKEOVER, &[&[a2, C, D, E]]);
    assert!(cluster.is_open(a2));
}

#[test]
fn a_voter_that_was_only_asked_for_a_number_has_not_voted() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    cluster.ask(a2, &[C, D, E]);
    cluster.run(TAKEOVER, &[&[A, B, C], &[a2, D, E]]);
    assert!(cluster.is_open(A));
}

#[test]
fn a_voter_that_restarts_learns_what_it_had_voted_for() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.start(A);
    cluster.run(TAKEOVER, &[&[a2, C, D, E]]);
    let c2 = cluster.replace(C);
    cluster.admit(c2, &[a2, D, E]);
    cluster.run(TAKEOVER, &[&[A, B, c2], &[a2, D, E]]);
    assert!(cluster.has_ended(A) && cluster.is_open(a2));
}

#[test]
fn the_vote_of_a_life_that_has_since_been_replaced_is_void() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.replace(A);
    cluster.ask(a2, &[C, D, E]);
    cluster.ask(a2, &[C]);
    let c2 = cluster.replace(C);
    cluster.admit(c2, &[B, D, E]);
    cluster.run(TAKEOVER, &[&[A, B, c2], &[a2, D, E]]);
    assert!(cluster.is_open(A));
}

#[test]
fn a_second_copy_waits_while_the_voters_hear_the_first() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.start(A);
    cluster.run(2 * TAKEOVER, &[&[A, a2, B, C, D, E]]);
    assert_eq!((cluster.state(A), cluster.state(a2)), (LeaseState::Held, LeaseState::Duplicate));
    cluster.run(TAKEOVER, &[&[a2, B, C, D, E]]);
    assert!(cluster.is_open(a2));
}

#[test]
fn the_copy_at_the_nodes_address_takes_over_and_then_outlasts_a_pause() {
    let mut cluster = Cluster::new(5, 5);
    let a2 = cluster.start(A);
    for _ in 0..TAKEOVER / SECOND {
        cluster.processes[B..=E]
            .iter_mut()
            .for_each(|it| it.lease.on_reached(0, a2 as u64 + 1, it.clock));
        cluster.run(SECOND, &[&[A, a2, B, C, D, E]]);
    }
    assert!(cluster.has_ended(A) && cluster.is_open(a2));
    let a3 = cluster.start(A);
    cluster.run(LEASE, &[&[a3, B, C, D, E]]);
    assert_eq!(cluster.state(a3), LeaseState::Duplicate);
}

#[test]
fn leases_come_back_after_an_outage_of_any_length() {
    let mut cluster = Cluster::new(5, 5);
    cluster.run(60 * SECOND, &[&[A], &[B], &[C], &[D], &[E]]);
    assert_eq!(cluster.state(A), LeaseState::Lapsed);
    cluster.run(SECOND, &[&[A, B, C]]);
    assert!([A, B, C].iter().all(|&it| cluster.is_open(it)));
}

#[test]
fn no_lease_lapses_when_a_minority_falls_silent() {
    for phase in 0..50 {
        let mut cluster = Cluster::new(7, 7);
        cluster.run(phase * TICK, &[&[A, B, C, D, E, F, G]]);
        for _ in 0..TAKEOVER / TICK {
            cluster.run(TICK, &[&[A, C, E, G]]);
            assert!([A, C, E, G].iter().all(|&it| cluster.is_open(it)));
        }
    }
}

#[test]
fn a_node_sends_as_many_probes_in_a_cluster_of_any_size() {
    for nodes in [21, 200] {
        let mut cluster = Cluster::new(nodes, 21);
        cluster.probes = 0;
        cluster.run(2 * SECOND, &[&Vec::from_iter(0..nodes)]);
        assert!(cluster.probes <= nodes * 4 * 11, "{} from {nodes} nodes", cluster.probes);
    }
}

const SEVEN: [Process; 7] = [A, B, C, D, E, F, G];

/// The voters are A, B and C, and are to be D, E and F.
fn begin_change(cluster: &mut Cluster) {
    cluster.issue(cluster.cells.changing_to(voters([D, E, F])), &SEVEN);
}

#[test]
fn while_the_voters_change_the_old_ones_admit_nobody_alone() {
    let mut cluster = Cluster::new(7, 3);
    begin_change(&mut cluster);
    let changed = cluster.cells.changed(&cluster.reports(&[A, B])).unwrap();
    let g2 = cluster.replace(G);
    cluster.issue(changed, &[D, E, F, G]);
    cluster.run(TAKEOVER, &[&[A, B, C, g2], &[D, E, F, G]]);
    assert!(cluster.is_open(G));
}

#[test]
fn new_voters_are_told_what_a_majority_of_the_old_ones_knew() {
    for asked in [&[C][..], &[B, C]] {
        let mut cluster = Cluster::new(7, 3);
        let g2 = cluster.replace(G);
        cluster.run(TAKEOVER, &[&[A, B, g2]]);
        assert!(cluster.is_open(g2));
        begin_change(&mut cluster);
        if let Some(changed) = cluster.cells.changed(&cluster.reports(asked)) {
            cluster.issue(changed, &SEVEN);
        }
        cluster.run(SECOND, &[&[D, E, F, G]]);
        assert_eq!(cluster.has_ended(G), asked.len() == 2);
    }
}

#[test]
fn former_voters_renew_no_lease_for_a_life_with_an_old_manifest() {
    let mut cluster = Cluster::new(7, 3);
    let told = [A, B, C, D, E, F];
    cluster.issue(cluster.cells.changing_to(voters([D, E, F])), &told);
    cluster.issue(cluster.cells.changed(&cluster.reports(&[A, B])).unwrap(), &told);
    let g2 = cluster.replace(G);
    cluster.run(TAKEOVER, &[&[A, B, C, G], &[D, E, F, g2]]);
    assert!(cluster.is_open(g2));
}

#[test]
fn a_new_generation_opens_at_once_and_ends_every_earlier_life() {
    let mut cluster = Cluster::new(5, 5);
    cluster.run(LEASE, &[]);
    let [a2, b2, c2] = [A, B, C].map(|node| cluster.start(node));
    let all = [a2, b2, c2, D, E];
    assert!(!cluster.cells.is_quorate(0, &cluster.reports(&all)));
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &[a2, b2, c2, D]);
    cluster.run(TICK, &[&all]);
    assert!(cluster.is_open(a2) && cluster.has_ended(D) && cluster.has_ended(E));
}

#[test]
fn a_second_generation_has_everyone_if_too_few_were_new_for_the_first() {
    let mut cluster = Cluster::new(4, 4);
    let [a2, b2] = [A, B].map(|node| cluster.start(node));
    let all = [a2, b2, C, D];
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &all);
    let all = [a2, b2, cluster.start(C), cluster.start(D)];
    cluster.issue(cluster.cells.with_new_generation(&cluster.reports(&all), 0), &all);
    cluster.run(TICK, &[&all]);
    assert!(all.iter().all(|&it| cluster.is_open(it)));
}

#[test]
fn a_readmission_takes_a_majority_and_spares_those_that_stayed_up() {
    let mut cluster = Cluster::new(5, 5);
    let [a2, b2, c2] = [A, B, C].map(|node| cluster.replace(node));
    let all = [a2, b2, c2, D, E];
    cluster.run(TAKEOVER, &[&all]);
    assert!(!all.iter().any(|&it| cluster.is_open(it)));
    assert_eq!(cluster.cells.readmitting(&cluster.reports(&[a2, D])), None);
    cluster.issue(cluster.cells.readmitting(&cluster.reports(&[a2, D, E])).unwrap(), &all);
    cluster.run(TAKEOVER, &[&all]);
    assert!(all.iter().all(|&it| cluster.is_open(it)));
}

/// C, D and E are replaced by lives whose clocks are far ahead. All but E are then
/// started again, and readmitted without it. Gives those, and E.
fn readmitted_behind_the_back_of_e() -> (Cluster, [Process; 4], Process) {
    let mut cluster = Cluster::new(5, 5);
    let mut running = [A, B, C, D, E];
    for node in [C, D, E] {
        running[node] = cluster.start_at(node, Micros::MAX);
        cluster.run(TAKEOVER, &[&running]);
    }
    let four = [A, B, C, D].map(|node| cluster.start(node));
    cluster.run(TAKEOVER, &[&four]);
    cluster.issue(cluster.cells.readmitting(&cluster.reports(&four)).unwrap(), &four);
    cluster.run(TAKEOVER, &[&four]);
    (cluster, four, running[E])
}

#[test]
fn a_voter_that_missed_a_readmission_ends_nobody() {
    let (mut cluster, four, e) = readmitted_behind_the_back_of_e();
    cluster.issue(cluster.cells.clone(), &[e]);
    let all = [&[e], &four[..]].concat();
    cluster.run(TAKEOVER, &[&all]);
    assert!(all.iter().all(|&it| cluster.is_open(it)));
}

#[test]
fn a_life_that_missed_a_readmission_does_not_outrank_its_successor() {
    let (mut cluster, [a, b, c, d], e) = readmitted_behind_the_back_of_e();
    let successor = cluster.start(E);
    cluster.run(TAKEOVER, &[&[a, b, c, d, successor]]);
    assert!(cluster.is_open(successor));
    cluster.issue(cluster.cells.clone(), &[e]);
    cluster.run(TAKEOVER, &[&[a, b, c, d, e]]);
    assert!(cluster.has_ended(e));
}

#[test]
fn a_readmission_that_comes_late_ends_none_of_the_lives_that_it_names() {
    let mut cluster = Cluster::new(5, 5);
    let [a2, b2] = [A, B].map(|node| cluster.replace(node));
    let late = cluster.cells.readmitting(&cluster.reports(&[a2, b2, C])).unwrap();
    let all = [a2, b2, C, D, E];
    cluster.run(TAKEOVER, &[&all]);
    cluster.issue(late, &all);
    cluster.run(TAKEOVER, &[&all]);
    assert!(all.iter().all(|&it| cluster.is_open(it)));
}
