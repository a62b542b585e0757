//! Replacing the cluster's keys while it serves.
//!
//! Keys come in sets: one key for the operator and one for each node. `K` names a set. The host can put
//! back any manifest that was ever signed, so only a node's enclave can shut a set out.
//! `docs/protocol.md` has the argument, and `tests/rotation.rs` the runs.

/// The sets of keys that an enclave trusts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrustedKeys<K> {
    pub current: K,
    /// Only during a rotation.
    pub next: Option<K>,
}

/// The sets of keys that a manifest names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedKeys<K> {
    /// Nodes show these, and the operator's key of this set has signed the manifest.
    pub in_use: K,
    /// Nodes admit these too, from peers that have the manifest before or after this one.
    pub spare: Option<K>,
}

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

impl<K: Copy + PartialEq> TrustedKeys<K> {
    pub fn only(current: K) -> Self {
        TrustedKeys { current, next: None }
    }

    pub fn trusts(&self, keys: K) -> bool {
        self.current == keys || self.next == Some(keys)
    }

    /// Whether a manifest's spare keys open links. One from the middle of a rotation stays genuine for
    /// ever, and names the old keys.
    pub fn admits_spare(&self, spare: K) -> bool {
        self.trusts(spare)
    }

    /// The sets that a node obeys under this manifest. One whose files are from the middle of a rotation
    /// would otherwise obey the old operator's key for as long as it ran.
    pub fn under(&self, listed: ListedKeys<K>) -> Self {
        let has_ended = self.next == Some(listed.in_use) && listed.spare != Some(self.current);
        if has_ended { Self::only(listed.in_use) } else { *self }
    }

    /// Whether a running node takes up `later`. It never trusts again a set that it has dropped.
    pub fn may_become(&self, later: &Self) -> bool {
        self.trusts(later.current)
    }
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
