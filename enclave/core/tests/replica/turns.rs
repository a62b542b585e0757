//! No order and no poll goes through the whole of a large shard.

use pawl_core::{Action, Record, Report, Standing, Tag};

use crate::{EPOCH, ME, Rig};

const REGISTERS: u32 = 50_000;
const MOST_IN_A_TURN: u64 = 10_000;

#[test]
fn what_no_source_has_is_taken_off_the_disk_in_turns() {
    let mut rig = fenced();
    rig.obey(
        EPOCH,
        Action::Gather {
            sources: Vec::new(),
            base: None,
            resets: Vec::new(),
            erased: Default::default(),
            may_open: true,
            any_will_do: false,
        },
    );
    take_turns(&mut rig);
    assert_eq!(rig.disk.appended.get(), REGISTERS.into());
    assert_eq!(rig.replica.live_usage().registers, 0);
}

#[test]
fn a_fence_takes_back_what_was_gathered_in_turns() {
    let mut rig = fenced();
    rig.obey(
        EPOCH,
        Action::Gather {
            sources: vec![ME],
            base: None,
            resets: Vec::new(),
            erased: vec![(EPOCH, pawl_core::Prefixes::from_iter((0..=255).map(|byte| [byte])))],
            may_open: true,
            any_will_do: false,
        },
    );
    take_turns(&mut rig);
    let on_disk = rig.replica.live_usage();

    rig.obey(EPOCH + 1, Action::Fence { opened: 0, abandoned: Default::default() });
    assert!(take_turns(&mut rig) >= u64::from(REGISTERS) / MOST_IN_A_TURN);
    assert_eq!((rig.report().usage, rig.report().highest_epoch), (on_disk, EPOCH));
}

/// Its node polls a member that waits only twice a second, which made a second salvage take ten times as long.
#[test]
fn a_member_that_looks_for_lifts_to_undo_is_not_taken_to_be_waiting() {
    let mut rig = fenced();
    rig.obey(
        EPOCH + 1,
        Action::Fence {
            opened: 0,
            abandoned: pawl_core::Abandoned { salvages: vec![EPOCH], ..Default::default() },
        },
    );
    let is_waiting = |rig: &Rig| rig.replica.is_waiting(&rig.report(), &[], &rig.disk);
    assert!(rig.report().standing.is_stranded() && !is_waiting(&rig));

    let mut stranded = Rig::recovering(ME, &[]);
    stranded.poll(&[]);
    assert!(is_waiting(&stranded));
}

#[test]
fn a_recovery_that_begins_again_takes_back_what_it_copied_in_turns() {
    let record = |key: u32| Record::new(&key.to_le_bytes(), crate::tag(1), None);
    let shard = Vec::from_iter((0..REGISTERS).map(record));
    let mut rig = Rig::recovering(ME, &[]);
    let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &shard)));
    rig.replica.set_early(true);
    (0..100).for_each(|_| rig.exchange(&mut peers));

    let standing = Standing::Serving { epoch: EPOCH + 1, writable: true };
    let later = peers.each_ref().map(|(node, it)| (*node, Report { standing, ..it.report() }));
    let has_it_all = |_| {
        rig.replica.poll(0, &later, false, &rig.disk, &mut rig.asked);
        rig.report().digest == later[0].1.digest
    };
    let turns = (0..1_000).position(has_it_all).unwrap() as u64;
    assert!(turns + 1 >= u64::from(REGISTERS) / MOST_IN_A_TURN);
}

#[test]
fn a_page_of_another_generation_is_no_answer() {
    for (generation, is_taken) in [(0, true), (1, false)] {
        let mut rig = Rig::recovering(ME, &[]);
        let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &[])));
        for _ in 0..10 {
            // Each pull leaves in generation 0, and its page finds the replica in this one.
            rig.replica.set_generation(0);
            rig.poll(&peers);
            rig.replica.set_generation(generation);
            for (to, pull) in std::mem::take(&mut rig.asked) {
                let page = peers[usize::from(to) - 1].1.receive(ME, pull).unwrap();
                rig.receive(to, page);
            }
        }
        assert_eq!(rig.replica.is_serving(), is_taken);
    }
}

fn fenced() -> Rig {
    let record = |key: u32| Record::new(&key.to_le_bytes(), Tag { version: 1, ..Tag::NONE }, None);
    let mut rig = Rig::recovering(ME, &Vec::from_iter((0..REGISTERS).map(record)));
    rig.obey(EPOCH, Action::Fence { opened: 0, abandoned: Default::default() });
    rig
}

fn take_turns(rig: &mut Rig) -> u64 {
    let mut turns = 0;
    while rig.replica.wants_another_turn(&rig.disk) {
        let before = rig.disk.appended.get();
        rig.poll(&[]);
        assert!(rig.disk.appended.get() - before <= MOST_IN_A_TURN);
        turns += 1;
    }
    assert!(matches!(rig.report().standing, Standing::Fenced { .. }));
    turns
}
