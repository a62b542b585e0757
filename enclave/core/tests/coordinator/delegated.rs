//! The rank that a node gives a write before it hands that to a peer.

use pawl_core::{Key, Operation, Period, Tag};

const FOUND: Period = Period { epoch: 3, era: 8 };

fn write(version: u64, last_epoch: Option<Period>) -> Operation {
    Operation::Write { key: Key::new(b"key"), version, value: None, last_epoch }
}

#[test]
fn a_write_that_is_handed_on_names_the_epoch_of_its_floor_and_no_other() {
    for named in [None, Some(3.into()), Some(FOUND)] {
        assert_eq!(write(5, named).ranked(FOUND, Tag::default(), 0), Some(write(5, Some(FOUND))));
    }
    let bound = write(5, Some(FOUND));
    assert_eq!(bound.ranked(3.into(), Tag::default(), 0), Some(bound));
    for (version, epoch, era) in [(0, 2, 8), (0, 4, 8), (5, 2, 8), (5, 4, 8), (5, 3, 9)] {
        let named = Period { epoch, era };
        assert_eq!(write(version, Some(named)).ranked(FOUND, Tag::default(), 0), None);
    }
}

#[test]
fn a_plain_write_that_is_handed_on_outranks_its_floor_and_is_a_guess_under_a_version() {
    for (version, floor, clock, counter, is_guess) in
        [(0, 40, 7, 41, false), (0, 40, 900, 900, false), (2, 0, 900, 900, true)]
    {
        let (key, floor) = (Key::new(b"key"), Tag { epoch: 3, version, counter: floor, writer: 1 });
        let ranked = Operation::RankedWrite { key, value: None, epoch: FOUND, counter, is_guess };
        assert_eq!(write(0, None).ranked(FOUND, floor, clock), Some(ranked));
    }
}
