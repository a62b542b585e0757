//! What the operator signs about users, and how two holders' knowledge of it is merged.
//!
//! A list of users replaces another by its [`Lineage`], but revocations only accumulate. They are
//! signed apart from the list, so that a node can keep and pass on those of a list that has lost.

use std::collections::BTreeSet;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Lineage, PasswordId, Untaken};
use serde::{Deserialize, Serialize};

use crate::{Access, Authority, BadSignature, Revocations, Signed, UserList, Verified};

/// As it travels or rests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedAccess {
    #[serde(flatten)]
    pub list: Signed<UserList>,
    /// Each has all that its signer knew. So there is more than one only if copies of the operator's folder have
    /// diverged, and only until the next change.
    pub revocations: Vec<Signed<Revocations>>,
}

/// Statements whose signatures have been checked, with what they put in force.
#[derive(Clone, Debug)]
pub struct VerifiedAccess {
    signed: SignedAccess,
    in_force: Access,
    /// Those that are revoked, of all users.
    passwords: BTreeSet<PasswordId>,
}

impl SignedAccess {
    /// Unverified. It serves only to refuse a peer.
    pub fn claimed_lineage(&self) -> Lineage {
        self.list.claimed().lineage()
    }

    pub fn verify(self, authority: &Authority) -> Result<VerifiedAccess, BadSignature> {
        let list = self.list.verify(authority)?;
        let revocations = self.revocations.into_iter().map(|it| it.verify(authority));
        Ok(VerifiedAccess::new(list, revocations.collect::<Result<Vec<_>, _>>()?))
    }
}

impl VerifiedAccess {
    pub fn new(
        list: Verified<UserList>,
        revocations: impl IntoIterator<Item = Verified<Revocations>>,
    ) -> VerifiedAccess {
        let revocations = revocations.into_iter().map(Verified::into_signed).collect();
        VerifiedAccess::of_genuine(SignedAccess { list: list.into_signed(), revocations })
    }

    /// For an offer that came by a link. Neither of two lists may replace the other if a restore has undone one. A host
    /// could start a node with that list, and nothing may pass from it, or its users would be served.
    pub fn merged_with(
        &self,
        offered: SignedAccess,
        authority: &Authority,
    ) -> Result<Option<Self>, Untaken> {
        self.lineage().finds_news_in(&offered.claimed_lineage())?;
        self.successor(offered, authority).map_err(|_| Untaken::Unverified)
    }

    /// This, merged with what is offered. `None` if the offer adds nothing.
    /// A rotation's new signatures are taken too. They leave the version as it is, so no write is turned away.
    pub fn successor(
        &self,
        offered: SignedAccess,
        authority: &Authority,
    ) -> Result<Option<Self>, BadSignature> {
        let SignedAccess { list, mut revocations } = offered;
        let is_newer = list.claimed().lineage().follows(&self.lineage())
            || list.is_next_signature_of(&self.signed.list, authority);
        let held = &self.signed.revocations;
        let covers = |held: &Signed<Revocations>, new: &Signed<Revocations>| {
            held.claimed().includes(new.claimed()) && !new.is_next_signature_of(held, authority)
        };
        revocations.retain(|new| !held.iter().any(|it| covers(it, new)));
        if !is_newer && revocations.is_empty() {
            return Ok(None);
        }
        let mut merged = self.signed.clone();
        if is_newer {
            merged.list = list.verify(authority)?.into_signed();
        }
        for new in revocations {
            let new = new.verify(authority)?;
            merged.revocations.retain(|it| !new.includes(it.claimed()));
            merged.revocations.push(new.into_signed());
        }
        Ok(Some(VerifiedAccess::of_genuine(merged)))
    }

    pub fn lineage(&self) -> Lineage {
        self.signed.claimed_lineage()
    }

    pub fn is_revoked(&self, password: PasswordId) -> bool {
        self.passwords.contains(&password)
    }

    pub fn signatures(&self) -> Vec<[u8; 64]> {
        let SignedAccess { list, revocations } = &self.signed;
        revocations.iter().map(Signed::signature).chain([list.signature()]).collect()
    }

    /// The form to pass on to others.
    pub fn signed(&self) -> &SignedAccess {
        &self.signed
    }

    pub fn into_signed(self) -> SignedAccess {
        self.signed
    }

    pub fn into_body(self) -> Access {
        self.in_force
    }

    fn of_genuine(signed: SignedAccess) -> VerifiedAccess {
        let mut revoked = Revocations::default();
        for (user, password) in signed.revocations.iter().flat_map(|it| it.claimed().iter()) {
            revoked.insert(user, password);
        }
        let &UserList { serial, ref users, .. } = signed.list.claimed();
        let users = users.iter().filter_map(|user| user.without(&revoked)).collect();
        let version = serial + revoked.count() as u64;
        let passwords = revoked.iter().map(|(_, password)| password).collect();
        VerifiedAccess { in_force: Access { serial, version, users, revoked }, signed, passwords }
    }
}

impl Deref for VerifiedAccess {
    type Target = Access;

    fn deref(&self) -> &Access {
        &self.in_force
    }
}
