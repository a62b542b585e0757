//! Rotations, with a host that may restart a node on any manifest that was ever signed.

use pawl_core::{ListedKeys, TrustedKeys};
use pawl_operator_core::{KeyHolder, Rotation, RotationStep};

type Keys = u8;

#[derive(Clone, Copy)]
struct Node {
    trusted: TrustedKeys<Keys>,
    /// A place in [`Cluster::signed`].
    manifest: usize,
}

struct Cluster {
    nodes: [Node; 3],
    signed: Vec<ListedKeys<Keys>>,
}

impl Cluster {
    fn new() -> Cluster {
        let nodes = [Node { trusted: TrustedKeys::only(0), manifest: 0 }; 3];
        Cluster { nodes, signed: vec![ListedKeys { in_use: 0, spare: None }] }
    }

    /// Each delivery reaches only one more node, as if the command were cut short and run again.
    fn rotate(&mut self, old: Keys, finish: bool, check: impl Fn(&Cluster)) {
        for _ in 0..100 {
            let newest = self.signed.len() - 1;
            let report =
                |it: Node| KeyHolder { trusted: it.trusted, is_up_to_date: it.manifest == newest };
            let rotation = Rotation { old, new: old + 1 };
            match rotation.step(self.signed[newest], &self.nodes.map(report), finish) {
                RotationStep::Deliver(trusted) => {
                    let node = self.nodes.iter_mut().find(|it| it.trusted != trusted).unwrap();
                    assert!(node.trusted.may_become(&trusted));
                    node.trusted = trusted;
                }
                RotationStep::Sign(listed) => self.signed.push(listed),
                RotationStep::HandOut => {
                    let node = self.nodes.iter_mut().find(|it| it.manifest < newest).unwrap();
                    assert!(node.trusted.trusts(self.signed[newest].in_use), "it cannot check it");
                    node.manifest = newest;
                }
                RotationStep::Done => return,
            }
            check(self);
        }
        panic!("the rotation does not end");
    }

    fn admits(&self, node: Node, keys: Keys) -> bool {
        let ListedKeys { in_use, spare } = self.signed[node.manifest];
        let is_spare = spare == Some(keys) && node.trusted.admits_spare(keys);
        node.trusted.trusts(in_use) && (in_use == keys || is_spare)
    }

    fn assert_all_can_link(&self) {
        for (from, to) in self.nodes.iter().flat_map(|&from| self.nodes.map(|to| (from, to))) {
            let shown = self.signed[from.manifest].in_use;
            assert!(from.trusted.trusts(shown) && self.admits(to, shown), "{:?}", self.signed);
        }
    }

    fn assert_shut_out(&self, keys: Keys) {
        for (node, manifest) in
            self.nodes.iter().flat_map(|it| (0..self.signed.len()).map(move |at| (it, at)))
        {
            assert!(!self.admits(Node { manifest, ..*node }, keys), "under manifest {manifest}");
        }
    }
}

#[test]
fn every_two_nodes_can_link_at_each_step() {
    let mut cluster = Cluster::new();
    for (old, finish) in [(0, false), (0, false), (0, true), (1, false), (1, true)] {
        cluster.rotate(old, finish, Cluster::assert_all_can_link);
    }
    assert!(cluster.nodes.iter().all(|it| it.trusted == TrustedKeys::only(2)));
}

#[test]
fn no_old_manifest_lets_an_old_key_back_in() {
    let mut cluster = Cluster::new();
    cluster.rotate(0, true, |_| {});
    cluster.assert_shut_out(0);
    cluster.rotate(1, true, |cluster| cluster.assert_shut_out(0));
    cluster.assert_shut_out(1);
}

#[test]
fn a_running_node_does_not_go_back_to_keys_that_it_has_dropped() {
    let (before, during) = (TrustedKeys::only(0), TrustedKeys { current: 0, next: Some(1) });
    assert!(!TrustedKeys::only(1).may_become(&before) && !TrustedKeys::only(1).may_become(&during));
}

#[test]
fn an_enclave_from_the_middle_of_a_rotation_obeys_the_old_key_only_until_it_hears_of_the_end() {
    let (mut cluster, during) = (Cluster::new(), TrustedKeys { current: 0, next: Some(1) });
    cluster.rotate(0, false, |_| {});
    let before_the_end = cluster.signed.len();
    cluster.rotate(0, true, |_| {});
    cluster.rotate(1, false, |_| {});
    for (place, &listed) in
        cluster.signed.iter().enumerate().filter(|it| during.trusts(it.1.in_use))
    {
        let obeyed = during.under(listed);
        assert_eq!([obeyed.trusts(0), obeyed.trusts(1)], [place < before_the_end, true]);
    }
}
