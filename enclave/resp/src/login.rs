//! Who a connection has proved to be, kept in step with the operator's access list.

use pawl_core::Operation;
use pawl_trust::{Access, Grant, Role};

use crate::refusal::Refusal;

#[derive(Default)]
pub enum Login {
    #[default]
    Anonymous,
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
                let grant = access.revalidate(grant);
                *self = grant.map_or(Login::Anonymous, |grant| Login::under(access, grant));
            }
            (Login::Anonymous | Login::Unrestricted, Some(_)) => *self = Login::Anonymous,
        }
    }

    pub fn require(&self) -> Result<(), Refusal> {
        if let Login::Anonymous = self { Err(Refusal::NotAuthenticated) } else { Ok(()) }
    }

    /// Redis has this name for a connection that needs no login.
    pub fn user(&self) -> &str {
        if let Login::User { grant, .. } = self { grant.user() } else { "default" }
    }

    pub fn may_write(&self) -> bool {
        self.allows(|grant| grant.role() == Role::Writer)
    }

    /// Whether `key` is within the user's prefixes.
    pub fn covers(&self, key: &[u8]) -> bool {
        self.allows(|grant| grant.may_read(key))
    }

    /// Names this login's password as the author of a write, whatever its client has put there.
    pub fn stamp(&self, operation: &mut Operation) {
        if let Operation::Write(write) = operation {
            write.authorship.password = match self {
                Login::User { grant, .. } => grant.password_id(),
                Login::Anonymous | Login::Unrestricted => 0,
            };
        }
    }

    fn under(access: &Access, grant: Grant) -> Login {
        Login::User { grant: Box::new(grant), version: access.version }
    }

    fn allows(&self, test: impl FnOnce(&Grant) -> bool) -> bool {
        match self {
            Login::Anonymous => false,
            Login::Unrestricted => true,
            Login::User { grant, .. } => test(grant),
        }
    }
}
