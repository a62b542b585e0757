//! The passwords that have been revoked. Nothing ever takes one out.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::PasswordId;
use serde::{Deserialize, Serialize};

use crate::Signable;

/// They travel with the list of users. Past this the operator makes no new password, but still revokes.
pub const MAX_REVOCATION_BYTES: usize = 2 << 20;

/// By user.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Revocations(BTreeMap<String, BTreeSet<PasswordId>>);

impl Signable for Revocations {
    const PURPOSE: &'static str = "revocations";
}

impl Revocations {
    pub fn insert(&mut self, user: &str, password: PasswordId) {
        self.0.entry(user.to_owned()).or_default().insert(password);
    }

    pub fn contains(&self, user: &str, password: PasswordId) -> bool {
        self.0.get(user).is_some_and(|passwords| passwords.contains(&password))
    }

    pub fn count(&self) -> usize {
        self.0.values().map(BTreeSet::len).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, PasswordId)> {
        self.0.iter().flat_map(|(user, passwords)| passwords.iter().map(|&it| (user.as_str(), it)))
    }

    pub(crate) fn includes(&self, other: &Revocations) -> bool {
        other.iter().all(|(user, password)| self.contains(user, password))
    }

    pub(crate) fn names(&self, user: &str) -> bool {
        self.0.contains_key(user)
    }

    pub(crate) fn user_of(&self, password: PasswordId) -> Option<&str> {
        self.0.iter().find(|(_, it)| it.contains(&password)).map(|(user, _)| user.as_str())
    }
}
