//! Counters, their text for Prometheus, and the read-only HTTP port that serves it.

mod count;
mod exposition;
mod http;

pub use count::{Count, Durations};
pub use exposition::{Exposition, Family, Metrics, seconds};
pub use http::{Page, serve};
