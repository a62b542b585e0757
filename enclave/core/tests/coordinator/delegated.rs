//! The rank that a node gives a write before it hands that to a peer.

use pawl_core::{Epoch, Key, Operation, Tag};

fn write(version: u64, last_epoch: Option<Epoch>) -> Operation {
    Operation::Write { key: Key::new(b"key"), version, value: None, last_epoch }
}

#[test]
fn a_write_that_is_handed_on_names_the_epoch_of_its_floor_and_no_other() {
    for named in [None, Some(3)] {
        assert_eq!(write(5, named).ranked(3, Tag::default(), 0), Some(write(5, Some(3))));
    }
    for (version, named) in [(0, 2), (0, 4), (5, 2), (5, 4)] {
        assert_eq!(write(version, Some(named)).ranked(3, Tag::default(), 0), None);
    }
}

#[test]
fn a_plain_write_that_is_handed_on_outranks_its_floor_and_is_a_guess_under_a_version() {
    for (version, floor, clock, counter, is_guess) in
        [(0, 40, 7, 41, false), (0, 40, 900, 900, false), (2, 0, 900, 900, true)]
    {
        let (key, floor) = (Key::new(b"key"), Tag { epoch: 3, version, counter: floor, writer: 1 });
        let ranked = Operation::RankedWrite { key, value: None, epoch: 3, counter, is_guess };
        assert_eq!(write(0, None).ranked(3, floor, clock), Some(ranked));
    }
}
