//! A cluster's plan: its shape, its keys, and the folders that hold them.
//!
//! [`plan`] makes them, and [`OperatorFolder`] signs every later change. All of this runs on the
//! operator's machine. A node only checks the results, with `pawl-trust`.

mod certificates;
mod certification;
mod chains;
mod clone_guard;
mod folder;
mod keys;
mod names;
mod observer;
mod operator;
mod operator_keys;
mod planner;
mod removals;
mod rotation;
mod staleness;
mod succession;
mod takeover;
mod users;
mod vault;

pub use certification::{NEXT_REQUEST, REQUEST, read_authority};
pub use clone_guard::CloneGuard;
pub use folder::{OBSERVER, node_dir};
pub use observer::{open_observer, update_observer};
pub use operator::{CLONE_SAFE_FORMAT, OperatorFolder};
pub use pawl_client::folder::DEFAULT_DIR;
pub use planner::{
    CELL_SIZES, Divider, Groups, NewNode, Placed, PlanArgs, Planned, Wanted, cell_for, check_racks,
    even_homes, nearest_home, plan, second_copies, with_voters,
};
pub use rotation::Certifier;
pub use staleness::{KeyReports, Missed};
pub use vault::Passphrase;
