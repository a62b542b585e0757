//! Which clients may connect, and what each may do.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::PasswordId;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::Revocations;

/// The name that Redis clients send when they were given only a password.
pub const NAMELESS_USER: &str = "default";
/// Of the users and the serial. The whole list travels in one frame, at the start of every link.
pub const MAX_ACCESS_BYTES: usize = (4 << 20) - (1 << 10);

/// What is in force: the latest list of users, less every revoked password.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Access {
    pub serial: u64,
    /// The serial plus the number of revoked passwords, so it rises with whatever is learnt. If one node knows
    /// all that another does, this tells whether it knows more.
    pub version: u64,
    pub users: Vec<User>,
    pub revoked: Revocations,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    pub role: Role,
    /// The user may touch only keys that begin with one of these; any key, if there are none.
    /// Every login of the user shares them.
    pub prefixes: Arc<[String]>,
    pub password: PasswordHash,
    /// Also accepted, so that clients can change over one by one.
    pub previous_password: Option<PasswordHash>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// May read.
    Reader,
    /// May read and write.
    Writer,
}

/// What one connection has proved that it may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    user: User,
    proof: PasswordHash,
}

impl Access {
    /// Whose password this is, or was until it was revoked.
    pub fn user_of(&self, password: PasswordId) -> Option<&str> {
        let user = self.users.iter().find(|user| user.passwords().any(|it| it.id() == password));
        user.map(|user| user.name.as_str()).or_else(|| self.revoked.user_of(password))
    }

    /// Whether a user has this name, or had it until it was removed.
    pub fn has_had_user(&self, name: &str) -> bool {
        self.users.iter().any(|user| user.name == name) || self.revoked.names(name)
    }

    /// How long the list is on the wire once every user has two passwords.
    pub fn longest_bytes(&self) -> usize {
        let to_rotate = self.users.iter().filter(|user| !user.is_rotating()).count();
        borsh::object_length(&(self.serial, &self.users)).expect("it is plain data")
            + to_rotate * size_of::<PasswordHash>()
    }

    /// With no name, or the name `default`, the password alone selects the user.
    pub fn authenticate(&self, user: Option<&[u8]>, password: &[u8]) -> Option<Grant> {
        self.grant(
            user.filter(|&name| name != NAMELESS_USER.as_bytes()),
            PasswordHash::of(password),
        )
    }

    /// What a grant made under an earlier list is worth under this one.
    pub fn revalidate(&self, grant: &Grant) -> Option<Grant> {
        self.grant(Some(grant.user.name.as_bytes()), grant.proof)
    }

    fn grant(&self, name: Option<&[u8]>, proof: PasswordHash) -> Option<Grant> {
        let mut named =
            self.users.iter().filter(|user| name.is_none_or(|name| name == user.name.as_bytes()));
        named.find(|user| user.accepts(&proof)).map(|user| Grant { user: user.clone(), proof })
    }
}

impl User {
    /// Whether two passwords are in force.
    pub fn is_rotating(&self) -> bool {
        self.previous_password.is_some()
    }

    /// The newer first.
    pub fn passwords(&self) -> impl Iterator<Item = PasswordHash> + use<> {
        std::iter::once(self.password).chain(self.previous_password)
    }

    /// `None` if it has no password left.
    pub(crate) fn without(&self, revoked: &Revocations) -> Option<User> {
        let mut left = self.passwords().filter(|it| !revoked.contains(&self.name, it.id()));
        Some(User { password: left.next()?, previous_password: left.next(), ..self.clone() })
    }

    fn accepts(&self, proof: &PasswordHash) -> bool {
        self.passwords().any(|hash| hash.0.ct_eq(&proof.0).into())
    }
}

impl Grant {
    pub fn user(&self) -> &str {
        &self.user.name
    }

    pub fn password_id(&self) -> PasswordId {
        self.proof.id()
    }

    pub fn role(&self) -> Role {
        self.user.role
    }

    /// There are none if it may read every key.
    pub fn prefixes(&self) -> &[String] {
        &self.user.prefixes
    }

    pub fn may_read(&self, key: &[u8]) -> bool {
        let prefixes = &self.user.prefixes;
        prefixes.is_empty() || prefixes.iter().any(|prefix| key.starts_with(prefix.as_bytes()))
    }

    pub fn may_write(&self, key: &[u8]) -> bool {
        self.user.role == Role::Writer && self.may_read(key)
    }
}

/// Passwords are 192 random bits and never chosen by a person, so guessing is hopeless without a
/// slow hash or a salt. A fast one keeps a storm of reconnecting clients cheap.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PasswordHash(#[serde(with = "hex")] [u8; 32]);

impl PasswordHash {
    pub fn of(password: &[u8]) -> PasswordHash {
        PasswordHash(blake3::derive_key("pawl client password 1", password))
    }

    /// What records and revocations name the password by. It is never 0.
    pub fn id(&self) -> PasswordId {
        u64::from_le_bytes(*self.0.first_chunk().expect("a hash is longer")).max(1)
    }
}
