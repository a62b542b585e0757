use proptest::prelude::*;

use super::*;
use crate::Content;

pub fn filled(registers: u32) -> Table {
    let settings = Settings::new(Vec::new(), [1; 32]);
    let mut table = Table::new(&Arc::new(settings));
    for key in 0..registers {
        table.insert(&Record::new(&key.to_le_bytes(), Tag::MAX, None), true);
    }
    table
}

#[test]
fn keys_spread_over_every_bucket() {
    let table = filled(10_000);
    assert!(
        (0..crate::BUCKETS)
            .all(|bucket| (10..80).contains(&table.range_len(table.bucket_range(bucket))))
    );
}

#[test]
fn one_register_among_many_shows_in_the_totals_until_it_is_removed() {
    let mut table = filled(10_000);
    let before = (table.digest(), table.usage());
    table.insert(&Record::new(b"one more", Tag::MAX, None), false);
    assert!(table.digest() != before.0 && table.usage() != before.1);
    table.remove(b"one more");
    assert_eq!((table.digest(), table.usage()), before);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_table_holds_what_a_plain_map_does(
        page_keys in prop::sample::select(vec![1, 3, 512]),
        steps in prop::collection::vec(any::<model::Step>(), 0..1500),
    ) {
        model::check_table(page_keys, &steps);
    }
}

/// There are enough for some to share a prefix in the index.
#[test]
fn every_key_of_a_large_table_is_found_and_comes_in_hash_order() {
    let (table, mut in_order) = (filled(50_000), filled(0));
    table
        .range(HashRange::ALL)
        .for_each(|it| assert!(in_order.insert(&it.newest(), true).is_some()));
    assert!(table.fingerprints().eq(in_order.fingerprints()));
    for table in [table, in_order] {
        assert!(
            (0..60_000_u32).all(|key| table.get(&key.to_le_bytes()).is_some() == (key < 50_000))
        );
        assert!(table.range(HashRange::ALL).is_sorted_by_key(|it| table.position(it.key())));
        assert!(segments(&table).all(|segment| (1024..=4096).contains(&segment.len())));
    }
}

#[test]
fn the_pages_of_a_bucket_have_each_of_its_keys_once_even_if_the_last_is_removed() {
    let (mut table, mut listed) = (filled(10_000), Vec::<Vec<u8>>::new());
    let expected = Vec::from_iter(table.range(table.bucket_range(7)).map(|it| it.key().to_vec()));
    while listed.len() < expected.len() {
        let (page, more) = table.page(7, listed.last().map(Vec::as_slice), 3);
        listed.extend(page.iter().map(|it| it.key().to_vec()));
        assert_eq!(more, listed.len() < expected.len());
        if listed.len() % 2 == 0 {
            table.remove(listed.last().unwrap());
        }
    }
    assert_eq!(listed, expected);
}

#[test]
fn a_copy_that_is_changed_everywhere_still_shares_its_pages() {
    let mut table = filled(0);
    (0..20_000).for_each(|key| write(&mut table, key, 1, 64));
    let (whole, mut copy) = (own_bytes(&table), filled(0));
    copy.adopt(&table);
    (0..200).for_each(|key| write(&mut table, key, 2, 64));
    assert!(own_bytes(&table) < whole / 20);
}

#[test]
fn the_pages_follow_the_data_and_the_quota_counts_them() {
    let mut table = filled(0);
    for (version, size) in (1..).zip([64, 4096, 900, 1200, 64]) {
        (0..5_000).for_each(|key| write(&mut table, key, version, size));
        let counted = table.usage().memory_bytes() as usize;
        let last_pages = segments(&table).count() * (8 << 10);
        assert!((counted * 8 / 10..counted + last_pages).contains(&own_bytes(&table)), "{size}");
    }
}

#[test]
fn the_quota_counts_the_pages_of_keys_of_any_length() {
    for length in [8, 98, 130, 230, 390, crate::MAX_KEY_BYTES] {
        let mut table = filled(0);
        for counter in 1..=10_000 {
            let key = format!("{counter:0length$}");
            table.insert(
                &Record::new(key.as_bytes(), Tag { counter, ..Tag::NONE }, Some(b"1")),
                true,
            );
        }
        assert!(own_bytes(&table) as u64 <= table.usage().memory_bytes(), "{length}");
    }
}

#[test]
fn values_that_change_size_stay_whole_and_seldom_force_a_compaction() {
    let mut random = blake3::Hasher::new().finalize_xof();
    let mut draw = |below: usize| {
        let mut bytes = [0; 4];
        random.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % below
    };
    let (mut table, mut model) = (filled(0), std::collections::HashMap::new());
    let (mut compactions, mut copies) = (0, Vec::new());
    for counter in 1..=30_000 {
        // Later a few long keys bring large pages.
        let key = draw(if counter < 20_000 { 900 } else { 930 });
        let name = key.to_le_bytes().repeat(if key < 900 { 1 } else { 60 });
        let size = [64, 128, 512 + draw(3585)][key % 3];
        let value = Vec::from_iter((0..size).map(|at| ((at as u64 + counter) % 251) as u8));
        let record = Record::new(&name, Tag { counter, ..Tag::NONE }, Some(&value));
        let pages =
            |table: &Table| Vec::from_iter(segments(table).map(|it| it.records.pages.len()));
        let before = pages(&table);
        table.insert(&record, true);
        compactions += usize::from(pages(&table) < before);
        model.insert(key, record);
        if counter % 5_000 == 0 {
            copies.push((table.clone(), model.clone()));
        }
        if counter % 100 == 0 {
            assert!(model.values().all(|it| table.newest(it.key()).as_ref() == Some(it)));
        }
    }
    for (table, model) in copies {
        assert!(model.values().all(|it| table.newest(it.key()).as_ref() == Some(it)));
    }
    // If holes were filled but never merged, there would be over a hundred.
    assert!(compactions < 30, "{compactions}");
}

#[test]
fn the_totals_do_not_depend_on_the_way_to_a_state() {
    let (mut direct, mut roundabout) = (filled(0), filled(0));
    direct.insert(&record(2), true);
    for (counter, is_settled) in [(1, false), (1, true), (2, false), (2, true)] {
        roundabout.insert(&record(counter), is_settled);
    }
    let totals = |it: &Table| (it.digest(), it.secret_digest(), it.totals().unsettled);
    assert_eq!(totals(&roundabout), totals(&direct));
}

#[test]
fn the_digest_is_the_one_that_release_0_2_recorded() {
    let mut table = filled(0);
    table.insert(&Record::new(&[0; 4], Tag { epoch: u32::MAX.into(), ..Tag::MAX }, None), true);
    let hash = blake3::keyed_hash(&[1; 32], &[&[0xff; 72][..], &[0; 4]].concat());
    assert_eq!(table.digest().to_le_bytes(), hash.as_bytes()[..16]);
}

#[test]
fn the_fingerprint_is_the_one_that_earlier_stops_recorded() {
    let mut table = filled(0);
    table.insert(&Record::new(b"k", Tag::NONE, None), true);
    let mut hash = [0; 48];
    blake3::Hasher::new_keyed(&[1; 32])
        .update(&[0; 72])
        .update(b"k")
        .finalize_xof()
        .fill(&mut hash);
    let hash = blake3::keyed_hash(&blake3::derive_key("pawl fingerprint", &[1; 32]), &hash[32..]);
    assert_eq!(table.fingerprint().to_le_bytes(), hash.as_bytes()[..16]);
}

#[test]
fn what_is_adopted_ends_up_settled_and_whole() {
    let (whole, bare) = (record(1), Record::without_value(b"key", record(1).tag(), Content::Value));
    for held in [None, Some((&whole, false)), Some((&bare, true))] {
        for is_settled in [false, true] {
            let (mut ours, mut theirs) = (filled(0), filled(0));
            held.map(|(record, is_settled)| ours.insert(record, is_settled));
            theirs.insert(&whole, is_settled);
            ours.adopt(&theirs);
            assert_eq!(ours.get(b"key").unwrap().settled(), Some(whole.clone()));
        }
    }
}

fn write(table: &mut Table, key: u32, version: u64, size: usize) {
    let tag = Tag { epoch: 1, version, ..Tag::NONE };
    table.insert(&Record::new(&key.to_le_bytes(), tag, Some(&vec![7; size])), true);
}

fn segments(table: &Table) -> impl Iterator<Item = &Arc<Segment>> {
    table.segments.overlapping(0..=u64::MAX)
}

fn own_bytes(table: &Table) -> usize {
    segments(table).map(|segment| segment.records.pages.own_bytes()).sum()
}

fn record(counter: u64) -> Record {
    Record::new(b"key", Tag { counter, ..Tag::NONE }, Some(b"value"))
}
