//! A manifest as a frame, as an amendment and as a file. Whatever is read is then signed, so that
//! the search goes on past the signature. It must be sound, and survive each way of sending it.

#![no_main]

use pawl_core::{Membership, NodeId};
use pawl_fuzz::samples::{self, PLAN};
use pawl_fuzz::{bytes, seed};
use pawl_trust::{Amendment, Manifest, NodeAddresses, Signed};

fn seeds() -> [Vec<u8>; 3] {
    let manifest = samples::next_manifest();
    [bytes(&manifest), bytes(&samples::amendment()), serde_json::to_vec(&manifest).unwrap()]
}

libfuzzer_sys::fuzz_target!(init: seed!(seeds()), |input: &[u8]| {
    let amended = borsh::from_slice::<Amendment>(input).ok().and_then(|amendment| {
        // The body of a signed statement is private, but lies between the cluster and the signature.
        let signed = bytes(&amendment.apply(&PLAN.manifest)?);
        borsh::from_slice(&signed[16..signed.len() - 64]).ok()
    });
    let read = [borsh::from_slice(input).ok(), serde_json::from_slice(input).ok(), amended];
    read.into_iter().flatten().for_each(check);
});

fn check(manifest: Manifest) {
    for membership in manifest.memberships() {
        assert!(membership.members().iter().all(|&it| usize::from(it) < manifest.nodes.len()));
        assert_quorums_meet(membership);
    }
    let signed = PLAN.sign(manifest.clone());
    assert_eq!(borsh::from_slice::<Signed<Manifest>>(&bytes(&signed)).unwrap(), signed);
    if let Some(amendment) = Amendment::between(&PLAN.manifest, &signed) {
        // The operator never drops a node or changes the number of shards. Then it is no match.
        let rebuilt =
            amendment.apply(&PLAN.manifest).and_then(|it| it.verify(&PLAN.authority).ok());
        assert!(rebuilt.is_none_or(|rebuilt| *rebuilt == manifest));
    }
    // The operator checks the names of hosts, and a frame can carry one that a file cannot.
    if manifest.nodes.iter().filter_map(|it| it.addresses.as_ref()).all(has_plain_hosts) {
        let saved = serde_json::from_str::<Signed<Manifest>>(&Manifest::to_json(&signed));
        assert_eq!(saved.unwrap(), signed);
    }
    PLAN.successor(signed).ok();
}

fn has_plain_hosts(NodeAddresses { client, peer, http }: &NodeAddresses) -> bool {
    [client, peer, http].iter().all(|it| !it.host.is_empty() && !it.host.contains(['[', ']']))
}

/// Tries every way to split the first few members in two.
fn assert_quorums_meet(membership: &Membership) {
    let seat = |node: NodeId| membership.members().iter().position(|&it| it == node).unwrap();
    for split in 0..1u64 << membership.members().len().min(8) {
        let (inside, outside) = (|it| split >> seat(it) & 1 == 1, |it| split >> seat(it) & 1 == 0);
        let is_missed = membership.is_read_quorum(inside) || membership.is_write_quorum(inside);
        assert!(!(is_missed && membership.is_write_quorum(outside)), "{membership:?}");
    }
}
