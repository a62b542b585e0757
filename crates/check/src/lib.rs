//! Records what Pawl's clients saw and decides whether it was linearizable.

mod history;

pub use history::{History, Initial, Kind, NIL, Op, Outcome};
