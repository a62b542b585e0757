//! What a node or a proxy reports: its log, its counters, their text for Prometheus, and the
//! read-only HTTP port that serves it.

mod count;
mod exposition;
mod http;
pub mod logging;

pub use count::{Count, Durations};
pub use exposition::{Exposition, Family, Metrics, seconds};
pub use http::{Page, serve};
