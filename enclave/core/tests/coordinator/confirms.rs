//! A confirm round between distant nodes, whose replies come after its timers have ended.

use super::*;

/// Nodes 0 to 2 have confirmed, node 3 has yet to, and node 4 has stored too late to be asked.
fn one_reply_short() -> Rig {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    rig.now += 100 * MILLISECOND;
    rig.answer(&[0, 1, 2, 3, 4], &STORED);
    rig.now += 180 * MILLISECOND;
    rig.answer(&[0, 1, 2], &Answer::Confirmed);
    rig
}

fn tick_after(rig: &mut Rig, milliseconds: Micros) {
    rig.now += milliseconds * MILLISECOND;
    rig.coordinator.tick(rig.now, &mut rig.out);
    rig.collect();
}

#[test]
fn the_last_reply_still_counts_after_a_timeout() {
    let mut rig = one_reply_short();
    tick_after(&mut rig, 20);
    rig.answer(&[3], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
}

#[test]
fn a_member_is_replaced_when_it_has_taken_twice_as_long_as_the_others() {
    let mut rig = one_reply_short();
    tick_after(&mut rig, 180);
    rig.answer(&[0, 1, 2, 4], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
}

#[test]
fn a_member_whose_link_has_failed_is_not_waited_for() {
    let mut rig = one_reply_short();
    rig.coordinator.on_unreachable(3, rig.now);
    tick_after(&mut rig, 20);
    rig.answer(&[0, 1, 2, 4], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
}
