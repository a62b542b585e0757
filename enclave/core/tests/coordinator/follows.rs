//! Whom a follow asks and waits for.

use pawl_core::{Excerpt, FeedPosition};

use super::*;

fn excerpt(epoch: Epoch) -> Result<(Epoch, Answer), Refusal> {
    let end = FeedPosition { feed: 1, count: 0 };
    Ok((epoch, Answer::Excerpt(Box::new(Excerpt { end, keys: None }))))
}

fn following() -> Rig {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(Operation::Follow(Box::default()));
    rig
}

#[test]
fn hints_are_asked_of_a_read_quorum() {
    let rig = following();
    let wants_hints =
        |it: &&(_, _, Request)| matches!(it.2, Request::Follow { wants_hints: true, .. });
    assert_eq!((rig.asked.len(), rig.asked.iter().filter(wants_hints).count()), (5, 2));
}

#[test]
fn every_replica_is_waited_for_until_the_first_timeout() {
    let mut rig = following();
    (0..4).for_each(|node| rig.reply(node, excerpt(1)));
    assert_eq!(rig.outcome(), None);
    rig.wake();
    rig.reply(0, excerpt(1));
    assert!(matches!(rig.outcome(), Some(Outcome::Followed(it)) if it.bookmarks.len() == 4));
}

#[test]
fn distant_replicas_are_waited_for_once_a_quorum_has_answered() {
    let mut rig = following();
    (0..6).for_each(|_| rig.wake());
    (0..5).for_each(|node| rig.reply(node, excerpt(1)));
    assert!(matches!(rig.outcome(), Some(Outcome::Followed(it)) if it.bookmarks.len() == 5));
}

#[test]
fn a_quorum_is_of_one_epoch() {
    for epochs in [[1, 2], [2, 1]] {
        let mut rig = following();
        (2..5).for_each(|node| rig.reply(node, Err(Refusal::Recovering)));
        (0..).zip(epochs).for_each(|(node, epoch)| rig.reply(node, excerpt(epoch)));
        assert_eq!(rig.outcome(), None);
        rig.wake();
        rig.reply(2, excerpt(2));
        assert!(matches!(rig.outcome(), Some(Outcome::Followed(_))));
    }
}
