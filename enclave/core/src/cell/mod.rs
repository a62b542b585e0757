//! The defence against clones, and the checks of logins and revocations that rest on it.

pub(crate) mod cells;
pub(crate) mod clearing;
pub(crate) mod lease;
pub(crate) mod logins;
pub(crate) mod roll;
mod steps;
