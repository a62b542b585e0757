//! A node that forwards a Redis client's write, and so stands in for the library.

use pawl_core::{DEADLINE, Failure, Forward, Forwarder, HEALING, Write};

use super::writes::{NO_QUORUM, offer};
use super::*;

const PEER: NodeId = 1;

fn forwarding() -> (Forwarder, Forward) {
    let mut forwarder = Forwarder::new(DEADLINE);
    let sent = forwarder.submit(7, PEER, 0, Write::new(b"key", 0, None), 0, 0).unwrap();
    (forwarder, sent)
}

fn failure(forwarder: &mut Forwarder) -> Failure {
    let mut outcomes = Vec::new();
    forwarder.take_outcomes(&mut outcomes);
    let [(7, Outcome::Failed(failure))] = outcomes[..] else { panic!("{outcomes:?}") };
    failure
}

#[test]
fn no_offer_is_accepted_once_the_link_has_broken_or_the_time_has_gone() {
    for (is_broken, now) in [(true, 1), (false, DEADLINE)] {
        let (mut forwarder, sent) = forwarding();
        if is_broken {
            forwarder.on_link_failed(PEER);
        }
        assert_eq!(forwarder.on_answer(PEER, sent.number, offer(1, 40, &[]), 0, now), None);
        assert_eq!(failure(&mut forwarder), Failure::NoQuorum);
    }
}

#[test]
fn nor_is_one_once_the_write_has_been_called_off() {
    let (mut forwarder, sent) = forwarding();
    forwarder.call_off(&[7].into());
    assert_eq!(forwarder.on_answer(PEER, sent.number, offer(1, 40, &[]), 0, 1), None);
    assert_eq!(failure(&mut forwarder), Failure::NoQuorum);
}

#[test]
fn a_forwarded_write_is_uncertain_while_an_offer_that_it_accepted_may_take_effect() {
    for (answer, expected) in [
        (None, Failure::Uncertain),
        (Some(offer(1, 50, &[40])), Failure::Uncertain),
        (Some(offer(1, 50, &[])), Failure::NoQuorum),
        (Some(Outcome::Failed(Failure::Overloaded)), Failure::Overloaded),
    ] {
        let (mut forwarder, sent) = forwarding();
        let acceptance = forwarder.on_answer(PEER, sent.number, offer(1, 40, &[]), 0, 1).unwrap();
        assert_eq!(acceptance.write.accepts().unwrap().proposal.counter, 40);
        assert_eq!(
            answer.and_then(|it| forwarder.on_answer(PEER, sent.number, it, 0, DEADLINE)),
            None
        );
        forwarder.tick(DEADLINE);
        assert_eq!(failure(&mut forwarder), expected);
    }
}

#[test]
fn a_write_whose_peer_fails_goes_to_one_other_and_names_what_it_has_accepted() {
    for is_silent in [false, true] {
        let (mut forwarder, sent) = forwarding();
        let accepted = forwarder.on_answer(PEER, sent.number, offer(1, 40, &[]), 0, 1).unwrap();
        let fail = |forwarder: &mut Forwarder, peer| {
            forwarder.leave_silent_peers(|it| is_silent && it == peer);
            forwarder.on_link_failed(if is_silent { 9 } else { peer });
            forwarder.reroute(|failed, _| Some(failed + 1), 2)
        };
        let [(2, inquiry)] = &fail(&mut forwarder, PEER)[..] else { panic!("it was not sent on") };
        let attempt = accepted.write.accepts().unwrap().proposal;
        assert_eq!((inquiry.write.accepts(), inquiry.write.attempts()), (None, &[attempt][..]));
        assert_eq!(forwarder.on_answer(PEER, sent.number, offer(1, 50, &[]), 0, 3), None);

        assert_eq!(fail(&mut forwarder, 2), []);
        forwarder.tick(DEADLINE);
        assert_eq!(failure(&mut forwarder), Failure::Uncertain);
    }
}

/// Forwards a write that times out at `now`, and gives its number.
fn time_out(forwarder: &mut Forwarder, now: Micros) -> u64 {
    let sent = forwarder.submit(7, PEER, 0, Write::new(b"key", 0, None), 0, now - DEADLINE);
    forwarder.tick(now);
    assert_eq!(failure(forwarder), Failure::NoQuorum);
    sent.unwrap().number
}

#[test]
fn a_peer_that_gives_up_just_after_each_time_out_is_never_shunned() {
    let mut forwarder = Forwarder::new(DEADLINE);
    for now in [2 * SECOND, 4 * SECOND, 6 * SECOND] {
        let (number, answered_at) = (time_out(&mut forwarder, now), now + 100 * MILLISECOND);
        assert_eq!(forwarder.shunned(answered_at), None);
        assert_eq!(forwarder.on_answer(PEER, number, offer(1, 40, &[]), 0, answered_at), None);
        assert_eq!(forwarder.shunned(now + SECOND), None);
    }
}

#[test]
fn one_that_does_not_answer_that_write_is_shunned_for_a_minute() {
    let mut forwarder = Forwarder::new(DEADLINE);
    for now in [2 * SECOND, 70 * SECOND] {
        time_out(&mut forwarder, now);
        let other = time_out(&mut forwarder, now + SECOND);
        forwarder.on_answer(PEER, other, NO_QUORUM, 0, now + SECOND);
        let shunned = [1, 59, 60].map(|seconds| forwarder.shunned(now + seconds * SECOND));
        assert_eq!(shunned, [Some(PEER), Some(PEER), None]);
    }
}

#[test]
fn one_that_answers_each_late_is_shunned_once_its_time_outs_outlast_the_time_to_heal() {
    for delay in [100 * MILLISECOND, SECOND] {
        let mut forwarder = Forwarder::new(DEADLINE);
        let shunned = [2, 7, 11, 12, 40, 100].map(|seconds| {
            let (number, now) = (time_out(&mut forwarder, seconds * SECOND), seconds * SECOND);
            forwarder.on_answer(PEER, number, NO_QUORUM, 0, now + delay);
            forwarder.shunned(now + delay).is_some()
        });
        assert_eq!(shunned, [false, false, false, true, true, false]);
    }
}

/// An open bug: see `journal/bug-hot-key-splits-after-a-stall.md`.
#[test]
#[should_panic = "it is still shunned"]
fn a_peer_whose_link_lost_a_write_is_tried_again_within_the_time_to_heal() {
    let mut forwarder = Forwarder::new(DEADLINE);
    time_out(&mut forwarder, DEADLINE);
    forwarder.on_link_failed(PEER);
    assert_eq!(forwarder.shunned(DEADLINE + HEALING), None, "it is still shunned");
}
