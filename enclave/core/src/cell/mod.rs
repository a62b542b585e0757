//! The defence against clones, and the checks of logins and revocations that rest on it.

pub(crate) mod cells;
pub(crate) mod drain;
pub(crate) mod late_checks;

pub(crate) mod crash_vector;
pub(crate) mod lost_cells;
pub(crate) mod machines;
pub(crate) mod margin;
pub(crate) mod process;
pub(crate) mod snapshot;
mod steps;
pub(crate) mod tally;
