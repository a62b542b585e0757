//! What a node or a proxy reports: its log, its counters, their text for Prometheus, and the
//! read-only HTTP port that serves it.

mod client_limit;
mod count;
mod exposition;
mod http;
pub mod logging;
pub mod process;
mod throttle;

pub use client_limit::ClientLimit;
pub use count::{Count, Durations};
pub use exposition::{Exposition, Family, Metrics, seconds};
pub use http::{Page, serve};
pub use throttle::Throttle;
