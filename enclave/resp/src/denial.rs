//! Refusals of access, as a server's audit log is told of them.

use pawl_core::{Ask, MAX_KEY_BYTES};

use crate::Server;
use crate::command::{Command, Verb, is};
use crate::login::Login;
use crate::refusal::Refusal;

/// It holds nothing that a client sent but a key, so no value and no password.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Denial<'a> {
    pub reason: DenialReason,
    /// Who is or was logged in, or whose name a failed login gave.
    pub user: Option<&'a str>,
    pub command: Option<&'static str>,
    pub key: Option<&'a [u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DenialReason {
    WrongPassword,
    /// The node is out of touch, so the password may be newer than its list.
    UnknownPassword,
    /// It never was, or its password has been revoked.
    NotLoggedIn,
    ReadOnly,
    OutsidePrefixes,
}

/// Tells the server of a refusal, if it is one of access. `words` is the request, if that is still known.
pub(crate) fn report(refusal: &Refusal, words: &[&[u8]], login: &Login, server: &mut impl Server) {
    let reason = match refusal {
        Refusal::WrongPassword => DenialReason::WrongPassword,
        Refusal::UnknownPassword => DenialReason::UnknownPassword,
        Refusal::NotAuthenticated | Refusal::TooLargeBeforeLogin(_) => DenialReason::NotLoggedIn,
        Refusal::MayNotWrite => DenialReason::ReadOnly,
        Refusal::OutsidePrefixes => DenialReason::OutsidePrefixes,
        _ => return,
    };
    let command = words.first().and_then(|name| Command::named(name));
    let (user, key) = match (reason, command.map(|command| command.verb)) {
        // Any other name may be a password that was typed in the wrong place.
        (DenialReason::WrongPassword | DenialReason::UnknownPassword, _) => {
            let is_user = |name: &&str| server.access().is_some_and(|it| it.has_had_user(name));
            (claimed_name(words).filter(is_user), None)
        }
        // The number of its arguments has not been checked.
        (DenialReason::NotLoggedIn, _) => (login.last_user(), None),
        (_, Some(Verb::Keyed(verb))) => {
            let keys = verb.keys(&words[1..]);
            (login.last_user(), keys.iter().find(|key| !login.covers(key)).or(keys.first()))
        }
        (_, Some(Verb::Watch)) => {
            (login.last_user(), words.iter().skip(2).step_by(2).find(|key| !login.covers(key)))
        }
        _ => (login.last_user(), None),
    };
    let key = key.copied().filter(|key| key.len() <= MAX_KEY_BYTES);
    server.on_denied(Denial { reason, user, command: command.map(|it| it.name), key });
}

/// The same for a call of the library, which is about to be refused.
#[cold]
pub(crate) fn report_denied(ask: &Ask, login: &Login, server: &mut impl Server) {
    let Ask::Run(run) = ask else { return };
    let (command, key) =
        (if run.is_write() { "write" } else { "read" }, run.key().map(|key| &**key));
    let reason = match key {
        _ if login.require().is_err() => DenialReason::NotLoggedIn,
        Some(key) if !login.covers(key) => DenialReason::OutsidePrefixes,
        _ => DenialReason::ReadOnly,
    };
    server.on_denied(Denial { reason, user: login.last_user(), command: Some(command), key });
}

/// In `AUTH name password`, or in `HELLO` with those words.
fn claimed_name<'a>(words: &[&'a [u8]]) -> Option<&'a str> {
    str::from_utf8(words.windows(3).find(|words| is(words[0], "AUTH"))?[1]).ok()
}
