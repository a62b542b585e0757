//! Early and late checks, with the test playing the voters as well.

use pawl_core::{
    Cell, Cells, CheckRequest, CrashVector, Credentials, DEADLINE, Defence, Failure, LateChecks,
    OwnProcess, ProcessNumber, Snapshot, Ticket,
};

use super::*;

const ME: NodeId = 0;
/// With this node, a majority of its cell. They are the first that it asks.
const VOTERS: [NodeId; 3] = [1, 2, 3];

#[derive(Clone)]
struct Process(Arc<Snapshot>);

impl OwnProcess for Process {
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        Some(&self.0)
    }

    fn merge(&mut self, vector: &CrashVector) {
        let Snapshot { own, is_admitted, cells, .. } = &*self.0;
        let merged = self.0.vector().entries().chain(vector.entries()).collect();
        self.0 = Arc::new(Snapshot::new(*own, *is_admitted, Arc::clone(cells), merged));
    }
}

/// The process of a node with this number, which is also its id.
fn process(number: u64) -> ProcessNumber {
    borsh::from_slice(&borsh::to_vec(&[1, number, number]).unwrap()).unwrap()
}

fn two_cells(defence: Defence) -> Cells {
    Cells::new(defence, vec![Cell::of_equals(0..7), Cell::of_equals(7..14)])
}

impl Process {
    /// It knows of no successor.
    fn first(cells: Cells, is_admitted: bool) -> Process {
        let vector = (0..14).map(|node| (node, process(1))).collect();
        Process(Arc::new(Snapshot::new(process(1), is_admitted, Arc::new(cells), vector)))
    }

    fn knowing_a_successor_of(mut self, node: NodeId) -> Process {
        self.merge(&CrashVector::from_iter([(node, process(2))]));
        self
    }
}

fn ordinary() -> Process {
    Process::first(two_cells(Defence::Majority), true)
}

/// Shard 0 is on nodes 0 to 4, and shard 1 on 7 to 11.
struct Loop {
    coordinator: Coordinator,
    own: Process,
    now: Micros,
    /// What has not been answered, oldest first.
    sent: Vec<(NodeId, Message)>,
}

impl Loop {
    /// It has timed every node, and each takes 100 µs.
    fn new() -> Loop {
        let mut warm = Loop::with(ordinary());
        for shard in [0, 1] {
            warm.submit(0, shard, read());
            warm.now += 100;
            warm.answer_all(&Vec::from_iter(0..14));
        }
        assert_eq!((warm.outcomes().len(), warm.sent.len()), (2, 0));
        warm
    }

    fn with(own: Process) -> Loop {
        let shards = [[0, 1, 2, 3, 4], [7, 8, 9, 10, 11]];
        let memberships = shards.iter().map(|it| Membership::counted(it, 4).unwrap()).collect();
        let coordinator =
            Coordinator::new(&Arc::new(Settings::new(memberships, [0; 32])), ME, 1 << 100);
        let mut new = Loop { coordinator, own, now: START, sent: Vec::new() };
        new.end_turn();
        new
    }

    /// This node's own replica answers a read within the turn.
    fn submit(&mut self, ticket: Ticket, shard: u16, operation: Operation) {
        let is_a_read = !operation.is_write();
        self.coordinator.submit(ticket, shard, operation, self.now, &mut self.sent);
        if is_a_read {
            self.reply(&[ME], 1, &settled());
        }
        self.end_turn();
    }

    fn end_turn(&mut self) {
        self.coordinator.send_checks(&mut self.own, self.now, &mut self.sent);
    }

    fn wake(&mut self) {
        self.now = self.coordinator.wake_at().expect("something waits");
        self.coordinator.tick(self.now, &mut self.sent);
        self.end_turn();
    }

    fn receive(&mut self, from: (NodeId, u64), message: Message) {
        self.coordinator.on_message(from, message, &mut self.own, self.now, &mut self.sent);
    }

    fn reply(&mut self, nodes: &[NodeId], process: u64, answer: &Answer) {
        let is_due = |(to, it): &mut (NodeId, Message)| {
            nodes.contains(to) && matches!(it, Message::Request { .. })
        };
        for (from, request) in Vec::from_iter(self.sent.extract_if(.., is_due)) {
            let Message::Request { round, .. } = request else { unreachable!() };
            self.receive((from, process), Message::Reply { round, reply: Ok((1, answer.clone())) });
        }
    }

    fn take_checks(&mut self, nodes: &[NodeId]) -> Vec<(NodeId, CheckRequest)> {
        let is_due = |(to, it): &mut (NodeId, Message)| {
            nodes.contains(to) && matches!(it, Message::Check(_))
        };
        let check = |(to, it)| if let Message::Check(it) = it { (to, it) } else { unreachable!() };
        self.sent.extract_if(.., is_due).map(check).collect()
    }

    fn vote_on(&mut self, checks: Vec<(NodeId, CheckRequest)>, voter: &Process) {
        for (from, check) in checks {
            self.receive((from, 1), Message::Vote(check.answer(&mut voter.clone()).unwrap()));
        }
    }

    fn vote(&mut self, nodes: &[NodeId], voter: &Process) {
        let checks = self.take_checks(nodes);
        self.vote_on(checks, voter);
    }

    fn answer_all(&mut self, nodes: &[NodeId]) {
        self.reply(nodes, 1, &settled());
        self.vote(nodes, &ordinary());
        self.end_turn();
    }

    fn receivers(&self, is_chosen: impl Fn(&Message) -> bool) -> Vec<NodeId> {
        self.sent.iter().filter(|it| is_chosen(&it.1)).map(|it| it.0).collect()
    }

    fn voters(&self) -> Vec<NodeId> {
        self.receivers(|it| matches!(it, Message::Check(_)))
    }

    fn members(&self) -> Vec<NodeId> {
        self.receivers(|it| matches!(it, Message::Request { .. }))
    }

    fn outcomes(&mut self) -> Vec<(Ticket, Outcome)> {
        let mut outcomes = Vec::new();
        self.coordinator.take_outcomes(&mut outcomes);
        outcomes
    }

    fn answered(&mut self) -> Vec<Ticket> {
        let is_read = |it: &(Ticket, Outcome)| it.1 == Outcome::Read(Some(record(1)));
        self.outcomes().into_iter().filter(is_read).map(|it| it.0).collect()
    }

    /// A read whose members have answered, and whose voters have not.
    fn with_replies() -> Loop {
        let mut rig = Loop::new();
        rig.submit(1, 0, read());
        rig.reply(&[1], 1, &settled());
        rig
    }
}

#[test]
fn a_read_takes_one_round_trip_and_its_member_is_one_of_its_voters() {
    let mut rig = Loop::new();
    rig.submit(1, 0, read());
    assert_eq!((rig.members(), rig.voters()), (vec![1], VOTERS.into()));
    let Message::Request { request: Request::Read { have, .. }, .. } = rig.sent[0].1 else {
        panic!("{:?}", rig.sent)
    };
    assert_eq!(have, record(1).tag());
    rig.answer_all(&VOTERS);
    assert_eq!((rig.answered(), rig.coordinator.wake_at()), (vec![1], None));
}

#[test]
fn reads_of_any_shard_go_to_the_voters_that_checks_ask_anyway() {
    let mut rig = Loop::new();
    let shards = [[11, 12, 13, 9, 10], [7, 13, 12, 11, 8]];
    let memberships = shards.iter().map(|it| Membership::counted(it, 4).unwrap()).collect();
    rig.coordinator.adopt(&Arc::new(Settings::new(memberships, [0; 32])), rig.now, &mut rig.sent);
    (0..2).for_each(|shard| {
        rig.coordinator.submit(1, shard, read_of(shard.into()), rig.now, &mut rig.sent)
    });
    rig.end_turn();
    assert_eq!((rig.members(), rig.voters()), (vec![9, 10, 7, 8], vec![7, 8, 9, 10]));
}

#[test]
fn a_digest_is_sent_only_with_the_tag_that_it_stands_for() {
    for settled in [None, Some(record(1))] {
        let (mut rig, has_the_record) = (Loop::new(), settled.is_some());
        let exposed = Exposure::firm(record(1).tag());
        rig.coordinator.submit(1, 0, read(), rig.now, &mut rig.sent);
        rig.reply(&[ME], 1, &Answer::AtRest(Reading { exposed, settled, ..Reading::default() }, 7));
        rig.end_turn();
        let compares =
            matches!(rig.sent[0].1, Message::Request { request: Request::Compare { .. }, .. });
        assert_eq!(compares, has_the_record);
    }
}

#[test]
fn no_reply_is_used_before_a_majority_has_voted() {
    let mut rig = Loop::with_replies();
    rig.vote(&[1, 2], &ordinary());
    assert_eq!(rig.answered(), []);
    rig.vote(&[3], &ordinary());
    assert_eq!(rig.answered(), [1]);
}

#[test]
fn a_check_that_began_before_a_read_is_of_no_use_to_it() {
    let mut rig = Loop::with_replies();
    let earlier = rig.take_checks(&VOTERS);
    rig.now += 500;
    rig.submit(2, 0, read_of(2));
    rig.reply(&[1, 2, 3, 4], 1, &settled());
    rig.vote_on(earlier, &ordinary());
    assert_eq!(rig.answered(), [1]);
    rig.vote(&[1, 2, 3, 4, 5, 6], &ordinary());
    assert_eq!(rig.answered(), [2]);
}

#[test]
fn a_member_that_a_voter_knows_to_be_replaced_is_not_counted() {
    let mut rig = Loop::with_replies();
    rig.vote(&[2], &ordinary().knowing_a_successor_of(1));
    rig.vote(&[1, 3], &ordinary());
    rig.wake();
    rig.vote(&[4, 5], &ordinary());
    assert_eq!(rig.answered(), []);
    rig.reply(&[2, 3, 4], 1, &settled());
    assert_eq!(rig.answered(), [1]);
}

#[test]
fn the_own_replica_needs_a_check_of_the_own_cell() {
    let mut rig = Loop::new();
    let memberships = vec![Membership::counted(&[ME, 7, 8, 9, 10], 4).unwrap(); 2];
    rig.coordinator.adopt(&Arc::new(Settings::new(memberships, [0; 32])), rig.now, &mut rig.sent);
    rig.submit(1, 0, read());
    rig.answer_all(&[7, 8, 9, 10]);
    assert_eq!(rig.answered(), []);
    rig.answer_all(&VOTERS);
    assert_eq!(rig.answered(), [1]);
}

#[test]
fn the_own_replica_counts_for_nothing_once_a_voter_knows_its_successor() {
    let mut rig = Loop::with_replies();
    rig.vote(&VOTERS, &ordinary().knowing_a_successor_of(ME));
    rig.wake();
    rig.vote(&[4, 5, 6], &ordinary());
    assert_eq!(rig.answered(), []);
}

#[test]
fn a_vote_is_void_once_another_shows_that_its_voter_has_been_replaced() {
    let mut rig = Loop::with_replies();
    rig.vote(&[1, 2], &ordinary());
    rig.vote(&[3], &ordinary().knowing_a_successor_of(2));
    assert_eq!(rig.answered(), []);
}

#[test]
fn a_voter_abstains_if_it_is_unadmitted_or_has_newer_lists_or_another_generation() {
    let cells = two_cells(Defence::Majority);
    let newer = cells.changing_to(vec![Cell::of_equals(0..14)]);
    let mut later = process(1);
    later.epoch += 1;
    let good = ordinary().0.credentials();
    for voter in [
        Credentials { is_admitted: false, ..good },
        Credentials { cells: newer.id(), ..good },
        Credentials { process: later, ..good },
    ] {
        let mut rig = Loop::with_replies();
        rig.vote(&[1, 2], &ordinary());
        let id = rig.take_checks(&[3])[0].1.id;
        rig.receive((3, 1), Message::Vote(pawl_core::Vote { id, voter, vector: None }));
        assert_eq!(rig.answered(), []);
        rig.end_turn();
        rig.vote(&[4], &ordinary());
        assert_eq!(rig.answered(), [1]);
    }
}

#[test]
fn a_check_that_began_under_earlier_lists_does_not_pass_under_later_ones() {
    let mut rig = Loop::with_replies();
    let mut fewer = Cell::of_equals(0..7);
    fewer.voters.pop();
    let next = two_cells(Defence::Majority).changing_to(vec![fewer, Cell::of_equals(7..14)]);
    let earlier = rig.take_checks(&VOTERS);
    rig.own = Process::first(next, true);
    let voter = rig.own.clone();
    rig.vote_on(earlier, &voter);
    assert_eq!(rig.answered(), []);
    rig.end_turn();
    rig.vote(&VOTERS, &voter);
    assert_eq!(rig.answered(), [1]);
}

#[test]
fn a_vote_that_was_meant_for_another_process_counts_for_nothing() {
    let mut rig = Loop::with_replies();
    let mut checks = rig.take_checks(&VOTERS);
    checks.iter_mut().for_each(|(_, check)| check.id += 1 << 40);
    rig.vote_on(checks, &ordinary());
    assert_eq!(rig.answered(), []);
}

#[test]
fn a_process_passes_no_check_until_it_is_admitted() {
    let all = Vec::from_iter(0..14);
    let mut rig = Loop::with(Process::first(two_cells(Defence::Majority), false));
    rig.submit(1, 1, read());
    rig.answer_all(&all);
    assert_eq!(rig.answered(), []);
    rig.own = ordinary();
    rig.end_turn();
    rig.answer_all(&all);
    assert_eq!(rig.answered(), [1]);
}

#[test]
fn a_member_of_another_cell_needs_a_check_of_that_cell() {
    let mut rig = Loop::new();
    rig.submit(1, 1, read());
    rig.submit(2, 0, read_of(2));
    rig.reply(&[7, 8], 1, &settled());
    rig.answer_all(&VOTERS);
    assert_eq!((rig.answered(), rig.voters()), (vec![2], vec![7, 8, 9, 10]));
    rig.vote(&[7, 8, 9, 10], &ordinary());
    assert_eq!(rig.answered(), [1]);
}

#[test]
fn a_query_and_a_confirmation_each_wait_for_a_check_of_their_own_and_a_store_does_not() {
    let (mut rig, members) = (Loop::new(), [0, 1, 2, 3, 4]);
    let asks = |rig: &Loop, is: fn(&Request) -> bool| {
        rig.sent.iter().any(|it| matches!(&it.1, Message::Request { request, .. } if is(request)))
    };
    rig.submit(1, 0, write());
    rig.reply(&members, 1, &unwritten(false));
    assert!(!asks(&rig, |it| matches!(it, Request::Store { .. })));
    rig.vote(&[1, 2, 3, 4, 5, 6], &ordinary());
    assert!(asks(&rig, |it| matches!(it, Request::Store { .. })));
    rig.reply(&members, 1, &STORED);
    rig.end_turn();
    assert!(asks(&rig, |it| matches!(it, Request::Confirm { .. })));
    rig.reply(&members, 1, &Answer::Confirmed);
    assert_eq!((rig.members(), rig.outcomes()), (vec![], vec![]));
    rig.vote(&[1, 2, 3, 4, 5, 6], &ordinary());
    rig.reply(&[ME], 1, &Answer::Confirmed);
    assert!(matches!(rig.outcomes()[..], [(1, Outcome::Written { .. })]));
}

#[test]
fn reads_that_come_while_a_check_is_under_way_share_the_next() {
    let mut rig = Loop::new();
    (1..=20).for_each(|ticket| rig.submit(ticket, 0, read_of(ticket)));
    assert_eq!(rig.sent.len(), 1 + VOTERS.len());
    rig.now += 100;
    rig.answer_all(&VOTERS);
    assert_eq!(rig.sent, []);
    rig.wake();
    assert_eq!(
        (rig.answered(), rig.members(), rig.voters()),
        (vec![1], vec![1; 19], VOTERS.into())
    );
    rig.answer_all(&VOTERS);
    assert_eq!(rig.answered().len(), 19);
}

#[test]
fn a_silent_voter_is_given_up_after_about_a_millisecond_and_is_not_counted_on_again() {
    let mut rig = Loop::with_replies();
    let began = rig.now;
    rig.vote(&[1, 2], &ordinary());
    while rig.voters() == [3] {
        rig.wake();
    }
    rig.answer_all(&[0, 1, 2, 4, 5, 6]);
    assert_eq!(rig.answered(), [1]);
    assert!(rig.now - began < 2 * MILLISECOND);
    rig.sent.clear();
    rig.submit(2, 0, read());
    assert_eq!(rig.voters(), [1, 2, 4]);
}

/// Node 1 stands still for 0.3 s in each 0.5, and the others take 100 µs. Gives the times of the reads, in order.
fn reads_beside_a_pausing_node(steps_apart: u64) -> Vec<Micros> {
    let (mut rig, mut began, mut took) = (Loop::new(), Vec::new(), Vec::new());
    let voter = ordinary();
    for step in 0..steps_apart * 1_000 + 20_000 {
        rig.now += 100;
        let is_paused = step % 5_000 >= 2_000;
        let running = Vec::from_iter((0..7).filter(|&node| node != 1 || !is_paused));
        rig.reply(&running, 1, &settled());
        rig.vote(&running, &voter);
        rig.coordinator.tick(rig.now, &mut rig.sent);
        if step % steps_apart == 0 {
            rig.submit(began.len() as Ticket, 0, read_of(step));
            began.push(rig.now);
        }
        rig.end_turn();
        took.extend(rig.answered().into_iter().map(|it| rig.now - began[it as usize]));
    }
    assert!(took.len() + 1 >= began.len());
    took.sort_unstable();
    took
}

#[test]
fn a_node_that_keeps_pausing_slows_few_reads_and_none_by_much() {
    for steps_apart in [2, 100] {
        let took = reads_beside_a_pausing_node(steps_apart);
        let (p99, longest) = (took[took.len() * 99 / 100], took[took.len() - 1]);
        assert!(p99 <= 300 && longest <= 3 * MILLISECOND, "{p99} and {longest} µs");
    }
}

#[test]
fn the_next_check_passes_over_a_silent_peer_and_takes_its_reads_to_another() {
    let mut rig = Loop::new();
    let (began, others) = (rig.now, [0, 2, 3, 4, 5, 6]);
    rig.submit(1, 0, read());
    rig.now += 100;
    rig.answer_all(&others);
    rig.submit(2, 0, read_of(2));
    rig.sent.clear();
    rig.wake();
    assert_eq!(rig.members(), [2, 1, 2]);
    rig.now += 100;
    rig.answer_all(&others);
    assert_eq!((rig.answered(), rig.now - began), (vec![1, 2], 300));
}

#[test]
fn a_cell_without_a_majority_fails_only_its_own_requests_and_is_then_left_alone() {
    let mut rig = Loop::new();
    rig.submit(1, 1, read());
    let (began, mut refusals) = (rig.now, Vec::new());
    while rig.coordinator.wake_at().is_some() {
        if refusals.is_empty() {
            rig.submit(2, 0, read_of(2));
            rig.answer_all(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
            let mut outcomes = rig.outcomes();
            assert_eq!(outcomes.pop(), Some((2, Outcome::Read(Some(record(1))))));
            refusals = outcomes;
        }
        rig.wake();
        assert!(rig.now - began < 3 * DEADLINE);
    }
    assert_eq!(refusals, [(1, Outcome::Failed(Failure::NoQuorum))]);
}

/// Three of the shard's replicas are left, which could answer but for the check.
#[test]
fn if_its_voters_links_have_failed_it_refuses_after_a_brief_wait_and_then_at_once() {
    let mut rig = Loop::new();
    (10..14).for_each(|node| rig.coordinator.on_unreachable(node, rig.now));
    for longest in [pawl_core::BRIEF_WAIT + pawl_core::GRANULE, pawl_core::INTERVAL] {
        let began = rig.now;
        rig.submit(1, 1, read());
        let outcome = loop {
            rig.answer_all(&Vec::from_iter(0..10));
            rig.wake();
            if let Some((_, outcome)) = rig.outcomes().pop() {
                break outcome;
            }
        };
        assert_eq!(outcome, Outcome::Failed(Failure::NoQuorum));
        assert!(rig.now - began <= longest, "{}", rig.now - began);
    }
}

#[test]
fn a_voter_is_sent_the_vector_only_after_it_has_shown_another() {
    let mut rig = Loop::with_replies();
    rig.own = ordinary().knowing_a_successor_of(6);
    rig.answer_all(&VOTERS);
    let mut voter = ordinary();
    for carries_it in [false, true, false] {
        rig.submit(2, 0, read());
        let (_, check) = rig.take_checks(&[1]).pop().unwrap();
        assert_eq!(check.vector.is_some(), carries_it);
        rig.receive((1, 1), Message::Vote(check.answer(&mut voter).unwrap()));
        rig.answer_all(&VOTERS);
    }
    assert!(!voter.0.is_latest(6, 1));
}

#[test]
fn with_no_defence_nobody_is_asked_to_vote() {
    let mut rig = Loop::with(Process::first(two_cells(Defence::TrustSingleCopies), true));
    rig.submit(1, 0, read());
    rig.reply(&[1, 2, 3, 4], 1, &settled());
    assert_eq!((rig.answered(), rig.voters()), (vec![1], vec![]));
}

fn verdict(rig: &mut Loop, late: &mut LateChecks<()>) -> Option<bool> {
    late.release(&mut rig.coordinator, &mut rig.own, rig.now).map(|it| it.has_passed)
}

#[test]
fn a_late_check_begins_after_its_answer_was_made() {
    let (mut rig, mut late) = (Loop::with_replies(), LateChecks::default());
    late.hold((), &mut rig.coordinator, rig.now);
    rig.answer_all(&VOTERS);
    assert_eq!(verdict(&mut rig, &mut late), None);
    rig.answer_all(&VOTERS);
    assert_eq!(verdict(&mut rig, &mut late), Some(true));
}

#[test]
fn a_late_check_fails_once_the_voters_have_been_silent_for_long() {
    let (mut rig, mut late) = (Loop::new(), LateChecks::default());
    late.hold((), &mut rig.coordinator, rig.now);
    let mut found = None;
    while found.is_none() {
        rig.end_turn();
        rig.wake();
        found = verdict(&mut rig, &mut late);
    }
    assert_eq!(found, Some(false));
}

#[test]
fn a_late_check_fails_if_it_shows_a_successor() {
    let (mut rig, mut late) = (Loop::new(), LateChecks::default());
    late.hold((), &mut rig.coordinator, rig.now);
    rig.end_turn();
    rig.wake();
    rig.vote(&[1, 2, 3, 4, 5, 6], &ordinary().knowing_a_successor_of(ME));
    assert_eq!(verdict(&mut rig, &mut late), Some(false));
}

#[test]
fn while_no_check_passes_a_read_holds_one_copy_of_a_members_large_record() {
    use std::hash::{BuildHasher, RandomState};

    let mut rig = Loop::new();
    rig.submit(1, 0, read());
    let Message::Request { round, .. } = rig.sent[0].1 else { panic!("{:?}", rig.sent) };
    let settled = Some(Record::new(b"key", record(1).tag(), Some(&[0; 4000])));
    let reply = Ok((1, Answer::Read(Reading { settled, ..Reading::default() })));
    let hasher = RandomState::new();
    let [first, second] = [(); 2].map(|()| {
        rig.receive((1, 1), Message::Reply { round, reply: reply.clone() });
        hasher.hash_one(&rig.coordinator)
    });
    assert_eq!(first, second);
}

#[test]
fn a_read_whose_own_answer_waits_for_a_check_asks_nobody_else_for_the_value() {
    let mut rig = Loop::new();
    rig.coordinator.submit(1, 0, read(), rig.now, &mut rig.sent);
    let Answer::Read(reading) = settled() else { unreachable!() };
    rig.reply(&[ME], 1, &Answer::AtRest(reading, 7));
    while !rig.members().contains(&4) {
        rig.wake();
    }
    let asks_for_the_value = |it: &Message| {
        matches!(it, Message::Request { request: Request::Read { have: Tag::NONE, .. }, .. })
    };
    assert!(rig.receivers(asks_for_the_value).iter().all(|&it| it == ME));
}
