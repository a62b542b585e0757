//! A peer that has fallen behind, and cannot catch up.

use super::*;

fn with_laggard(laggard: NodeId, is_backlogged: bool) -> [(NodeId, Rig); 2] {
    [laggard, 3 - laggard].map(|node| {
        let mut peer = Rig::serving(node, &[record(if node == laggard { 1 } else { 2 })]);
        peer.disk.is_backlogged = is_backlogged && node == laggard;
        (node, peer)
    })
}

#[test]
fn it_is_copied_again_only_once_it_has_changed() {
    let (mut rig, peers) = (Rig::serving(ME, &[record(2)]), &mut with_laggard(1, false));
    assert_eq!(rig.catch_up(peers), [1]);
    (0..3).for_each(|_| assert_eq!(rig.catch_up(peers), []));
    peers[0].1.store(&record(3));
    assert_eq!(rig.catch_up(peers), [1]);
}

#[test]
fn one_whose_disk_has_failed_is_copied_only_if_the_rest_are_too_few() {
    let (mut rig, peers) = (Rig::serving(ME, &[record(2)]), &mut with_laggard(1, true));
    assert_eq!(rig.catch_up(peers), []);
    assert_eq!(rig.catch_up(&mut peers[..1]), [1]);
}

#[test]
fn a_recovery_turns_to_it_last() {
    for laggard in [1, 2] {
        let mut rig = Rig::recovering(ME, &[record(2)]);
        assert_eq!(rig.catch_up(&mut with_laggard(laggard, true)), [3 - laggard, laggard]);
        assert!(rig.replica.is_serving());
    }
}
