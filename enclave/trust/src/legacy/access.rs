//! Format 1 of the file of users, which is the signed list alone, sealed or in the clear.

use std::path::Path;

use crate::{Signed, SignedAccess, UserList, files};

/// The list's bytes have not changed, so its signature still holds and it can be passed on.
pub(crate) fn from_format_1(list: Signed<UserList>) -> SignedAccess {
    SignedAccess { list, revocations: Vec::new() }
}

/// Release 0.2 did not seal the lists that a node saved.
pub(crate) fn is_in_the_clear(path: &Path) -> bool {
    files::read_json::<Signed<UserList>>(path).is_ok()
}
