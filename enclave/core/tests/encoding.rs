//! Keys and records come from the network and the disk, so any bytes must decode or be refused.

use pawl_core::{Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, Record, Tag};

const TAG: Tag = Tag { epoch: 1, version: 2, counter: 3, writer: 4 };
const HEADER_BYTES: usize = 59;

#[test]
fn the_smallest_and_the_largest_come_back_unchanged() {
    for key in [&[][..], &[1; MAX_KEY_BYTES]] {
        let bytes = borsh::to_vec(&Key::new(key)).unwrap();
        assert_eq!(*borsh::from_slice::<Key>(&bytes).unwrap(), *key);
        for value in [None, Some(&[][..]), Some(&[2; MAX_VALUE_BYTES])] {
            let bytes = borsh::to_vec(&Record::new(key, TAG, value)).unwrap();
            let record: Record = borsh::from_slice(&bytes).unwrap();
            assert_eq!((record.key(), record.tag(), record.value()), (key, TAG, value));
            assert_eq!(record.size_bytes(), bytes.len() - 2);
        }
    }
}

#[test]
fn lengths_that_are_too_great_or_do_not_add_up_are_refused() {
    let is_record = |key_length: usize, body_length: usize| {
        let mut bytes = framed(HEADER_BYTES + body_length);
        bytes[HEADER_BYTES..][..2].copy_from_slice(&(key_length as u16).to_le_bytes());
        borsh::from_slice::<Record>(&bytes).is_ok()
    };
    assert!(is_record(5, 5));
    assert!(!is_record(6, 5));
    assert!(!is_record(MAX_KEY_BYTES + 1, MAX_KEY_BYTES + 1));
    assert!(!is_record(0, MAX_VALUE_BYTES + 1));
    assert!(borsh::from_slice::<Record>(&framed(HEADER_BYTES - 1)).is_err());
    assert!(borsh::from_slice::<Key>(&framed(MAX_KEY_BYTES + 1)).is_err());
}

#[test]
fn debug_output_shows_no_key_or_value() {
    assert_eq!(format!("{:?}", Key::new(b"secret")), "Key(6 bytes)");
    let record = Record::new(b"secret", TAG, Some(b"secret"));
    assert_eq!(format!("{record:?}"), format!("Record({TAG:?})"));
}

/// A length, and that many zeroes.
fn framed(length: usize) -> Vec<u8> {
    [&(length as u16).to_le_bytes()[..], &vec![0; length]].concat()
}
