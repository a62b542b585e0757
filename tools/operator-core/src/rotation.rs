//! The operator's side of replacing the cluster's keys while it serves.
//!
//! `K` names a set of keys. `docs/protocol/keys.md` has the argument, and `tests/rotation.rs` the runs.

use pawl_core::{ListedKeys, TrustedKeys};

/// What the operator has heard from one node.
#[derive(Clone, Copy, Debug)]
pub struct KeyHolder<K> {
    pub trusted: TrustedKeys<K>,
    /// It has the operator's newest manifest and list of users.
    pub is_up_to_date: bool,
}

/// What the operator does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep<K> {
    /// Give each enclave these sets.
    Deliver(TrustedKeys<K>),
    /// Sign a manifest with the operator's key of the set in use.
    Sign(ListedKeys<K>),
    /// Send the nodes what has been signed.
    HandOut,
    Done,
}

/// The operator's side. It keeps no state, so a command that was cut short can be run again.
#[derive(Clone, Copy, Debug)]
pub struct Rotation<K> {
    pub old: K,
    pub new: K,
}

impl<K: Copy + PartialEq> Rotation<K> {
    /// `nodes` has every node that is not retired. Unless it is to `finish`, a rotation stops with the
    /// new keys in use and the old ones still trusted.
    pub fn step(
        &self,
        listed: ListedKeys<K>,
        nodes: &[KeyHolder<K>],
        finish: bool,
    ) -> RotationStep<K> {
        let Rotation { old, new } = *self;
        if nodes.iter().any(|node| !node.trusted.trusts(new)) {
            return RotationStep::Deliver(TrustedKeys { current: old, next: Some(new) });
        }
        if nodes.iter().any(|node| !node.is_up_to_date) {
            return RotationStep::HandOut;
        }
        if listed.in_use != new {
            let announcement = ListedKeys { in_use: old, spare: Some(new) };
            let switch = ListedKeys { in_use: new, spare: Some(old) };
            return RotationStep::Sign(if listed == announcement { switch } else { announcement });
        }
        if finish && listed.spare.is_some() {
            return RotationStep::Sign(ListedKeys { in_use: new, spare: None });
        }
        if finish && nodes.iter().any(|node| node.trusted.trusts(old)) {
            return RotationStep::Deliver(TrustedKeys::only(new));
        }
        RotationStep::Done
    }
}
