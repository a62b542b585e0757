//! A quorum is of one membership, so work that is under way begins its phase again in a new one.

use super::*;

#[test]
fn confirmations_from_before_a_new_membership_do_not_complete_a_write() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    rig.answer(&[0, 1, 2, 3], &STORED);
    rig.answer(&[0, 1, 2], &Answer::Confirmed);
    let late = rig.asked.clone();
    rig.move_to(&[0, 1, 2, 3, 6]);
    assert_eq!(rig.waiting(), [0, 1, 2, 3, 6]);

    rig.asked = late;
    rig.answer(&[3], &Answer::Confirmed);
    assert_eq!(rig.outcome(), None);
}

/// Its member may since have taken on the promises of those that have left.
#[test]
fn a_store_reply_from_before_a_new_membership_does_not_count() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    let late = rig.asked.clone();
    rig.move_to(&[0, 1, 2, 3, 6]);

    rig.asked = late;
    rig.answer(&[0, 1, 2, 3], &STORED);
    assert!(!rig.asked.iter().any(|(_, _, request)| matches!(request, Request::Confirm { .. })));
}

#[test]
fn tags_from_before_a_new_membership_do_not_choose_a_writes_own() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2], &unwritten(false));
    rig.move_to(&[0, 1, 2, 3, 6]);
    rig.answer(&[3], &unwritten(false));
    assert!(rig.asked.iter().all(|(_, _, request)| matches!(request, Request::Query { .. })));
}

/// The handover would leave nobody who could say whether the first had won its version.
#[test]
fn in_a_move_a_version_is_not_overtaken_by_the_next_at_its_own_coordinator() {
    let [old, new] = [4, 6].map(|last| Membership::counted(&[0, 1, 2, 3, last], 4).unwrap());
    let mut rig = Rig::with(OUTSIDER, old.preparing_for(new.side()).unwrap().advanced());
    (1..=2).for_each(|version| rig.add(version, sharing::set(version, "value")));
    let is_second =
        |(.., request): &(_, _, Request)| matches!(request, Request::Query { version: 2, .. });
    while !rig.asked.iter().any(is_second) {
        rig.wake();
    }
    // It does not wait for ever behind one that is stuck.
    assert_eq!((rig.now - START) / (100 * MILLISECOND), 9);
}

#[test]
fn a_write_does_not_wait_for_a_decider_that_has_left() {
    let (mut rig, quorum) = (Rig::new(0), [1, 2, 3, 4]);
    rig.submit(write());
    rig.answer(&quorum, &unwritten(false));
    rig.move_to(&[1, 2, 3, 4, 6]);
    rig.answer(&quorum, &STORED);
    rig.answer(&quorum, &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
}

#[test]
fn a_read_goes_on_finishing_its_record_under_a_new_membership() {
    let mut rig = finishing_read();
    rig.move_to(&[0, 1, 2, 3, 6]);
    rig.answer(&[0, 1, 2, 6], &STORED);
    rig.answer(&[0, 1, 2, 6], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Read(Some(record(2)))));
}

#[test]
fn keys_from_before_a_new_membership_do_not_end_a_listing() {
    let (mut rig, none) =
        (Rig::new(OUTSIDER), Answer::Keys { page: Default::default(), more: false });
    rig.submit(Operation::List { bucket: 0 });
    rig.answer(&[0], &none);
    let late = rig.asked.clone();
    rig.move_to(&[0, 1, 2, 3, 6]);

    rig.asked = late;
    rig.answer(&[1], &none);
    assert_eq!(rig.outcome(), None);
}

/// Nodes 3 and 4 were still recovering a moment ago.
#[test]
fn a_refusal_from_before_a_new_membership_ends_no_write() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.now += 400 * MILLISECOND;
    [3, 4].into_iter().for_each(|node| rig.reply(node, Err(Refusal::Recovering)));
    rig.move_to(&[0, 1, 3, 4, 6]);
    rig.wake();
    assert_eq!(rig.outcome(), None);
}

impl Rig {
    /// Forgets the requests that were made before.
    fn move_to(&mut self, replicas: &[NodeId]) {
        let side = Membership::counted(replicas, 4).unwrap().side().clone();
        let memberships = vec![Membership::of(1, side, None).unwrap(); 5];
        let settings = Arc::new(Settings::new(memberships, [0; 32]));
        self.asked.clear();
        self.coordinator.adopt(&settings, self.now, &mut self.out);
        self.collect();
    }
}
