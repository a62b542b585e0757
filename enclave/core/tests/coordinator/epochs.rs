//! A write that names its epoch.

use pawl_core::{Descent, Failure, Newest, Promise};

use super::*;

fn versioned(value: u8, last_epoch: Option<Epoch>) -> Operation {
    let last_epoch = last_epoch.map(Into::into);
    Operation::Write(Write { last_epoch, ..Write::new(b"key", 5, Some(&[value])) })
}

#[test]
fn a_write_is_refused_after_its_last_epoch() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(versioned(1, Some(0)));
    rig.answer(&rig.waiting(), &unwritten(false));
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
}

/// As after a restore from backups, when a reset has opened a lower epoch than the write's sender had seen.
#[test]
fn a_write_is_refused_in_an_earlier_epoch_too() {
    let (tag, is_settled, no_room) = (record(999).tag(), true, false);
    let higher = Answer::Newest(Newest {
        tag,
        is_settled,
        no_room,
        found: Found::Record(record(999)),
        promise: Promise::Given(Descent::Apart),
        ..Newest::default()
    });
    for answer in [higher, unwritten(false)] {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(versioned(1, Some(2)));
        rig.answer(&rig.waiting(), &answer);
        assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
    }
}
