//! Writes in a rolling restart: node 4 has just recovered, and node 0 is stopping.

use super::*;

fn has_sent_a_store(rig: &Rig) -> bool {
    rig.asked.iter().any(|it| matches!(it.2, Request::Store { .. }))
}

#[test]
fn a_distant_write_ends_with_the_node_that_waits_for_it() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.coordinator.on_leaving(0, rig.now);
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    rig.now += 100 * MILLISECOND;
    rig.answer(&[0, 1, 2, 3], &STORED);
    rig.now += 150 * MILLISECOND;
    rig.answer(&[4], &Answer::Outbid(Default::default()));
    rig.now += 50 * MILLISECOND;
    rig.coordinator.tick(rig.now, &mut rig.out);
    rig.collect();
    assert!(rig.coordinator.has_a_write_begun_by(START));
    rig.answer(&[0, 1, 2, 3], &Answer::Confirmed);
    assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
    assert!(!rig.coordinator.has_a_write_begun_by(START));
}

#[test]
fn a_later_write_does_not_count_on_that_node_until_it_has_gone() {
    let mut rig = Rig::new(OUTSIDER);
    rig.coordinator.on_leaving(0, rig.now);
    rig.now += 1;
    rig.submit(write_of(1));
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    assert!(!has_sent_a_store(&rig) && !rig.coordinator.has_a_write_begun_by(START));
    rig.answer(&[4], &unwritten(false));
    assert!(has_sent_a_store(&rig));

    rig.coordinator.on_unreachable(0, rig.now);
    rig.submit(write_of(2));
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    assert!(has_sent_a_store(&rig));
}
