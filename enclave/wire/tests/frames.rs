//! The frame decoder, on bytes that are cut short or damaged.

use pawl_core::{Action, Difference, Message, Order, Page, RangeAnswer, Record, Run, Tag};
use pawl_wire::{Frame, MAX_FRAME_BYTES, Orders, decode, encode};
use proptest::prelude::*;
use proptest::sample::Index;

#[test]
fn a_frame_that_is_too_long_is_refused_before_its_body_comes() {
    let refuses = |length: usize| decode::<Frame>(&mut &(length as u32).to_le_bytes()[..]).is_err();
    assert!(refuses(MAX_FRAME_BYTES + 1) && !refuses(MAX_FRAME_BYTES));
}

#[test]
fn lifted_records_are_those_of_this_format() {
    let lifted = [&[69, 0][..], &[0; 56], &[2, 1, 0], b"kv", &7u64.to_le_bytes()].concat();
    assert_eq!(borsh::from_slice::<Record>(&lifted).unwrap().value(), Some(&b"v"[..]));
}

#[test]
fn bare_tags_are_those_of_this_format() {
    let bare = [&[60, 0][..], &[0; 56], &[4, 1, 0], b"k"].concat();
    assert!(borsh::from_slice::<Record>(&bare).unwrap().is_bare());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_frame_is_taken_whole_or_not_at_all(bytes in page(), cut: Index) {
        let mut part = &bytes[..cut.index(bytes.len())];
        let before = part.len();
        prop_assert!(matches!(decode::<Frame>(&mut part), Ok(None)) && part.len() == before);

        let twice = bytes.repeat(2);
        let mut rest = &twice[..];
        prop_assert!(matches!(decode(&mut rest), Ok(Some(Frame::Message(_)))) && rest == bytes);
    }

    #[test]
    fn damage_gives_an_error_or_exactly_what_the_bytes_say(mut bytes in page(), damage: [(Index, u8); 2]) {
        damage.iter().for_each(|(place, byte)| *place.get_mut(&mut bytes) = *byte);
        if let Ok(Some(frame)) = decode::<Frame>(&mut &bytes[..]) {
            let mut again = Vec::new();
            encode(&frame, &mut again);
            prop_assert!(bytes.starts_with(&again));
        }
    }
}

/// The frame with the most lengths nested inside it.
fn page() -> impl Strategy<Value = Vec<u8>> {
    let record = ("[a-z]{1,8}", proptest::option::of("[a-z]{0,8}")).prop_map(|(key, value)| {
        Record::new(key.as_bytes(), Tag::MAX, value.as_ref().map(String::as_bytes))
    });
    proptest::collection::vec(record, 0..4).prop_map(|records| {
        let (settled, unsettled) = (Run::of(&records), records);
        let answer =
            RangeAnswer::Records(Difference { settled, unsettled, lacked: vec![3], rest: 4 });
        let (page, mut bytes) = (Some(Page::Ranges(vec![answer], pawl_core::Tag::MAX)), Vec::new());
        encode(
            &Frame::Message(Message::Page { round: 1, shard: 2, generation: 3, page }),
            &mut bytes,
        );
        bytes
    })
}

#[test]
fn orders_that_are_too_many_for_one_frame_go_in_parts_that_fit() {
    let action = Action::Vouch { digest: 1, era: 1, keeping: Default::default() };
    let order = |shard| Order { shard, incarnation: 1, ballot: 1, action: action.clone() };
    let count = 3 * MAX_FRAME_BYTES / 2 / borsh::object_length(&order(0)).unwrap();
    let orders = Orders { replicas: (0..16_384).cycle().take(count).map(order).collect() };
    let fits = |it: &Orders| borsh::object_length(it).unwrap() < MAX_FRAME_BYTES - 512;
    assert!(!fits(&orders));

    let parts = orders.clone().into_parts();
    assert!(parts.iter().all(fits));
    assert!(parts.iter().flat_map(|it| &it.replicas).eq(&orders.replicas));
    assert_eq!(parts.len(), 2);
}
