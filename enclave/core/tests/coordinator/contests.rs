//! Writes that keep being outbid, and when they are handed over to another node.

use pawl_core::Promised;

use super::*;

fn rival() -> Promised {
    Promised { counter: 2 * START, ..Promised::default() }
}

fn outbid(descent: Descent) -> Answer {
    Answer::Newest(Newest {
        promise: Promise::Outbid(descent),
        promised: rival(),
        ..Newest::default()
    })
}

fn handed_over(rig: &mut Rig) -> usize {
    rig.coordinator.hand_over(|_| Some(0), rig.now, &mut rig.out).len()
}

#[test]
fn a_write_is_handed_over_only_if_it_is_slow_as_well_as_outbid() {
    for (age, expected) in [(10, 0), (100, 1)] {
        let (mut rig, delete) = (Rig::new(OUTSIDER), Write::new(b"key", 0, None));
        rig.submit(delete.clone().into());
        rig.now += age * MILLISECOND;
        rig.answer(&[0, 1], &outbid(Descent::Unknown));
        assert_eq!((handed_over(&mut rig), rig.outcome()), (expected, None));
        assert_eq!(rig.coordinator.is_contested(&delete, rig.now), expected > 0);
        assert!(!rig.coordinator.is_contested(&delete, rig.now + 4_000 * MILLISECOND));
    }
}

/// The peer would judge it by a list of users that may no longer allow it.
#[test]
fn one_that_has_stored_waits_until_that_is_buried_and_stays_if_the_users_have_changed() {
    for have_users_changed in [false, true] {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(Operation::write(b"key", 0, None));
        rig.answer(&[0, 1, 2, 3], &unwritten(false));
        rig.now += 100 * MILLISECOND;
        rig.answer(&[0, 1], &Answer::Outbid(rival()));
        if have_users_changed {
            rig.coordinator.withdraw_writes();
        }
        for descent in [Descent::Unknown, Descent::Apart] {
            assert_eq!(handed_over(&mut rig), 0);
            rig.wake();
            rig.answer(&rig.waiting()[rig.asked.len() - 2..], &outbid(descent));
        }
        assert_eq!(handed_over(&mut rig), usize::from(!have_users_changed));
    }
}
