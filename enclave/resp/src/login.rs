//! Who a connection has proved to be, kept in step with the operator's access list.

use pawl_core::Operation;
use pawl_trust::{Access, Grant, Role};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::refusal::Refusal;

#[derive(Default)]
pub enum Login {
    #[default]
    Anonymous,
    /// As `Anonymous`. The name of the user that it was is kept for the audit log.
    Revoked(Box<str>),
    /// The cluster has no access list.
    Unrestricted,
    /// `version` names the list under which the grant was last found good.
    User { grant: Box<Grant>, version: u64 },
}

impl Login {
    /// As in Redis, a failed attempt leaves the connection as it was.
    pub fn attempt(
        &mut self,
        access: Option<&Access>,
        user: Option<&[u8]>,
        password: &[u8],
    ) -> Result<(), Refusal> {
        let access = access.ok_or(Refusal::NoPasswords)?;
        let grant = access.authenticate(user, password).ok_or(Refusal::WrongPassword)?;
        *self = Login::under(access, grant);
        Ok(())
    }

    /// Comes before every command, so that a revoked password stops working on open connections.
    pub fn refresh(&mut self, access: Option<&Access>) {
        match (&*self, access) {
            (_, None) => *self = Login::Unrestricted,
            (Login::User { version, .. }, Some(access)) if *version == access.version => {}
            (Login::User { grant, .. }, Some(access)) => {
                *self = match access.revalidate(grant) {
                    Some(grant) => Login::under(access, grant),
                    None => Login::Revoked(grant.user().into()),
                };
            }
            (Login::Revoked(_), Some(_)) => {}
            (Login::Anonymous | Login::Unrestricted, Some(_)) => *self = Login::Anonymous,
        }
    }

    pub fn require(&self) -> Result<(), Refusal> {
        if self.allows(|_| true) { Ok(()) } else { Err(Refusal::NotAuthenticated) }
    }

    /// Redis has this name for a connection that needs no login.
    pub fn user(&self) -> &str {
        if let Login::User { grant, .. } = self { grant.user() } else { "default" }
    }

    /// The user who logged in last, even if that login has been revoked.
    pub fn last_user(&self) -> Option<&str> {
        match self {
            Login::User { grant, .. } => Some(grant.user()),
            Login::Revoked(user) => Some(user),
            Login::Anonymous | Login::Unrestricted => None,
        }
    }

    /// 0 if it has none.
    pub fn password_id(&self) -> pawl_core::PasswordId {
        match self {
            Login::User { grant, .. } => grant.password_id(),
            Login::Anonymous | Login::Revoked(_) | Login::Unrestricted => 0,
        }
    }

    pub fn may_write(&self) -> bool {
        self.allows(|grant| grant.role() == Role::Writer)
    }

    /// Whether `key` is within the user's prefixes.
    pub fn covers(&self, key: &[u8]) -> bool {
        self.allows(|grant| grant.may_read(key))
    }

    /// A hash of the user's prefixes, or 0 if it has none.
    pub fn scope(&self) -> u64 {
        let Login::User { grant, .. } = self else { return 0 };
        grant.prefixes().iter().fold(0, |hash, it| xxh3_64_with_seed(it.as_bytes(), hash))
    }

    /// Names this login's password as the author of a write, whatever its client has put there.
    pub fn stamp(&self, operation: &mut Operation) {
        if let Operation::Write(write) = operation {
            write.authorship.password = self.password_id();
        }
    }

    fn under(access: &Access, grant: Grant) -> Login {
        Login::User { grant: Box::new(grant), version: access.version }
    }

    fn allows(&self, test: impl FnOnce(&Grant) -> bool) -> bool {
        match self {
            Login::Anonymous | Login::Revoked(_) => false,
            Login::Unrestricted => true,
            Login::User { grant, .. } => test(grant),
        }
    }
}
