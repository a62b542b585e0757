use pawl_core::{Page, RangeAnswer, lost_registers};

use super::*;

#[test]
fn an_older_write_does_not_mend_a_bare_tag() {
    for epoch in [EPOCH - 1, EPOCH] {
        // Lifted into the bare tag's epoch, the first would outrank it.
        let older = Tag { epoch, ..tag(if epoch < EPOCH { 9 } else { 1 }) };
        let rig = recovered(&[Record::new(KEY, older, Some(b"older"))], &[bare(KEY, 5)]);
        assert_eq!(rig.report().lost, 1);
    }
}

#[test]
fn a_higher_bare_tag_on_the_disk_does_not_stand_in_for_the_witnesses() {
    let rig = recovered(&[bare(KEY, 9)], &[bare(KEY, 5)]);
    assert_eq!(rig.replica.reading(KEY).unwrap().exposed.highest(), tag(5));
}

/// A replica that has been told to gather from itself and one peer.
fn gathering(own: &[Record], theirs: &[Record]) -> (Rig, [(NodeId, Rig); 1]) {
    let (mut rig, mut peers) = (Rig::serving(ME, own), [(1, Rig::serving(1, theirs))]);
    for member in [&mut rig, &mut peers[0].1] {
        member.obey(EPOCH + 1, Action::Fence { opened: 0, abandoned: Default::default() });
    }
    rig.obey(
        EPOCH + 1,
        Action::Gather {
            sources: vec![ME, 1],
            base: None,
            resets: Vec::new(),
            erased: Default::default(),
            may_open: true,
            any_will_do: false,
        },
    );
    (rig, peers)
}

/// Delivers pages until one has records, and returns the progress that this one counts for.
fn progress_of_next_records(rig: &mut Rig, peers: &mut [(NodeId, Rig); 1]) -> u64 {
    loop {
        rig.poll(peers);
        let (before, (from, pull)) = (rig.report().obeyed, rig.asked.remove(0));
        let page = peers[0].1.receive(ME, pull).unwrap();
        let has_records = matches!(&page, Message::Page { page: Some(Page::Ranges(answers, _)), .. }
            if answers.iter().any(|it| matches!(it, RangeAnswer::Records(_))));
        rig.receive(from, page);
        if has_records {
            return rig.report().obeyed - before;
        }
    }
}

#[test]
fn values_are_progress_even_in_a_range_that_a_gathering_has_compared_before() {
    let keys = || (0..5_000).map(u32::to_le_bytes);
    let tags = Vec::from_iter(keys().map(|key| bare(&key, 1)));
    let values = Vec::from_iter(keys().map(|key| Record::new(&key, tag(1), Some(b"value"))));
    for (held_later, progress) in [(&tags, 0), (&values, 1)] {
        let (mut rig, mut peers) = gathering(&tags, &tags);
        assert_eq!([(); 2].map(|()| progress_of_next_records(&mut rig, &mut peers)), [1; 2]);

        // The other pages are lost, so it begins again.
        rig.poll(&peers);
        rig.asked.clear();
        rig.now += 60_000_000;
        let (_, mut peers) = gathering(&[], held_later);
        assert_eq!(progress_of_next_records(&mut rig, &mut peers), progress);
    }
}

#[test]
fn a_gathering_that_copies_only_values_shows_progress() {
    let (mut rig, mut peers) = gathering(&[bare(KEY, 1)], &[record(1)]);
    let reports = [(); 10].map(|()| {
        rig.exchange(&mut peers);
        rig.report()
    });
    let arrival = reports.partition_point(|report| report.lost > 0);
    let (before, after) = (reports[arrival - 1], reports[arrival]);
    assert_eq!((before.lost, after.lost, after.digest), (1, 0, before.digest));
    assert_eq!(after.obeyed, before.obeyed + 1);
}

#[test]
fn a_witness_supplies_the_value_of_a_bare_tag() {
    for (holder, is_settled) in [(1, true), (2, true), (1, false), (2, false)] {
        let mut peers = [1, 2].map(|node| match (node == holder, is_settled) {
            (false, _) => (node, Rig::serving(node, &[bare(KEY, 1)])),
            (true, true) => (node, Rig::serving(node, &[record(1)])),
            (true, false) => {
                let mut peer = Rig::serving(node, &[]);
                peer.store(&record(1));
                (node, peer)
            }
        });
        let mut rig = Rig::recovering(ME, &[bare(KEY, 1)]);
        for _ in 0..20 {
            rig.exchange(&mut peers);
            rig.now += 100_000;
        }
        assert!(rig.replica.is_serving());
        assert_eq!(rig.report().lost, 0);
    }
}

#[test]
fn a_store_of_the_very_record_mends_a_bare_tag_and_is_logged() {
    let mut rig = Rig::serving(ME, &[bare(KEY, 1)]);
    let before = rig.disk.appended.get();
    rig.store(&record(1));
    assert_eq!((rig.report().lost, rig.disk.appended.get()), (0, before + 1));
}

#[test]
fn lost_keys_are_listed_in_order_and_in_pages() {
    let rig = Rig::serving(ME, &[bare(b"c", 1), bare(b"a", 1), record(1), bare(b"b", 1)]);
    let keys = |keys: &[&[u8]]| Some(Vec::from_iter(keys.iter().copied().map(Key::new)));
    assert_eq!(rig.replica.lost_keys(None, 2), keys(&[b"a", b"b"]));
    assert_eq!(rig.replica.lost_keys(Some(b"b"), 2), keys(&[b"c"]));
    assert_eq!(Rig::recovering(ME, &[bare(b"a", 1)]).replica.lost_keys(None, 2), None);
}

#[test]
fn a_shard_has_lost_no_more_than_its_best_serving_replica() {
    let lost = [bare(b"a", 1), bare(b"b", 1), bare(b"c", 1)];
    let reports = [
        (0, Rig::serving(0, &lost).report()),
        (1, Rig::serving(1, &lost[..2]).report()),
        (2, Rig::recovering(2, &[]).report()),
        (5, Rig::serving(5, &[]).report()),
    ];
    assert_eq!(lost_registers(&membership(), &reports), 2);
}

/// Starts from `disk`, and both other replicas hold `witnessed`.
fn recovered(disk: &[Record], witnessed: &[Record]) -> Rig {
    let peers = &mut [1, 2].map(|it| (it, Rig::serving(it, witnessed)));
    let mut rig = Rig::recovering(ME, disk);
    let has_recovered = (0..20).any(|_| {
        rig.exchange(peers);
        rig.replica.is_serving()
    });
    assert!(has_recovered);
    rig
}
