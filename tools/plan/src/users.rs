//! Changes to the list of users.

use pawl_trust::{
    Access, Error, MAX_ACCESS_BYTES, MAX_REVOCATION_BYTES, NAMELESS_USER, PasswordHash, Role, User,
};

use crate::keys;

const MAX_NAME_BYTES: usize = 64;

/// Returns the new user's password.
pub fn add(
    access: &mut Access,
    name: &str,
    role: Role,
    prefixes: Vec<String>,
) -> Result<String, Error> {
    check_name(name)?;
    prefixes.iter().try_for_each(|it| check_prefix(it))?;
    if index_of(access, name).is_ok() {
        return Err(Error::Request(format!("user {name} exists: rotate or remove it instead")));
    }
    let (text, password) = generate_password(access)?;
    let (name, prefixes) = (name.to_owned(), prefixes.into());
    access.users.push(User { name, role, prefixes, password, previous_password: None });
    let bytes = access.longest_bytes();
    if bytes > MAX_ACCESS_BYTES {
        return Err(Error::Request(format!(
            "the list of users would take {bytes} bytes, and nodes accept {MAX_ACCESS_BYTES}: \
             give fewer or shorter prefixes, or remove a user"
        )));
    }
    Ok(text)
}

/// Returns a new password. The current one stays valid, so this takes no right away.
pub fn rotate(access: &mut Access, name: &str) -> Result<String, Error> {
    let index = index_of(access, name)?;
    if access.users[index].is_rotating() {
        return Err(Error::Request(format!(
            "{name} has two passwords already: retire the older one first, with --finish"
        )));
    }
    let (text, password) = generate_password(access)?;
    let user = &mut access.users[index];
    user.previous_password = Some(std::mem::replace(&mut user.password, password));
    Ok(text)
}

/// Returns whether there was an older password to end.
pub fn finish_rotation(access: &mut Access, name: &str) -> Result<bool, Error> {
    let index = index_of(access, name)?;
    let ended = access.users[index].previous_password.take();
    Ok(ended.inspect(|password| access.revoked.insert(name, password.id())).is_some())
}

/// May be repeated, but a name that no user has ever had is refused.
pub fn remove(access: &mut Access, name: &str) -> Result<(), Error> {
    match index_of(access, name) {
        Ok(index) => {
            let passwords = access.users.remove(index).passwords();
            passwords.for_each(|password| access.revoked.insert(name, password.id()));
            Ok(())
        }
        Err(_) if access.revoked.iter().any(|(user, _)| user == name) => Ok(()),
        Err(unknown) => Err(unknown),
    }
}

fn index_of(access: &Access, name: &str) -> Result<usize, Error> {
    let index = access.users.iter().position(|user| user.name == name);
    index.ok_or_else(|| {
        let hint = if access.revoked.iter().any(|(user, _)| user == name) {
            "all its passwords have been revoked, and `pawl user add` makes it again"
        } else {
            "see `pawl user list`"
        };
        Error::Request(format!("there is no user {name}: {hint}"))
    })
}

fn generate_password(access: &Access) -> Result<(String, PasswordHash), Error> {
    if borsh::object_length(&access.revoked).expect("it is plain data") > MAX_REVOCATION_BYTES {
        return Err(Error::Request(format!(
            "this cluster has revoked {} passwords, which fill the {MAX_REVOCATION_BYTES} bytes that \
             nodes keep for them: to make more, export its registers to a new cluster",
            access.revoked.count()
        )));
    }
    let password = hex::encode(keys::random::<24>());
    let hash = PasswordHash::of(password.as_bytes());
    Ok((password, hash))
}

fn check_prefix(prefix: &str) -> Result<(), Error> {
    let fault = if prefix.is_empty() {
        "an empty prefix would allow every key: if that is meant, leave out --prefix"
    } else if prefix.ends_with('*') {
        "a prefix takes no wildcard: leave out the *"
    } else {
        return Ok(());
    };
    Err(Error::Request(fault.into()))
}

/// A name becomes part of a file's name.
fn check_name(name: &str) -> Result<(), Error> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    if plain && (1..=MAX_NAME_BYTES).contains(&name.len()) && name != NAMELESS_USER {
        return Ok(());
    }
    Err(Error::Request(format!(
        "{name:?} cannot name a user: use 1 to {MAX_NAME_BYTES} letters, digits, - or _, and not {NAMELESS_USER:?}"
    )))
}
