//! Replacing the cluster's keys while it serves.
//!
//! Keys come in sets: one key for the operator and one for each node. `K` names a set. The host can put
//! back any manifest that was ever signed, so only a node's enclave can shut a set out.
//! `docs/protocol/keys.md` has the argument.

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
