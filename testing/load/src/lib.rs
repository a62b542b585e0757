//! Puts load on anything that speaks the Redis protocol, or on Pawl through its client library, and
//! keeps what is needed to judge both its speed and its answers.
//!
//! Requests arrive on a Poisson schedule whatever the server does, and latency counts from the
//! moment a request was due, so a stall shows in every request that it delayed. Each value names
//! the write that made it, so every read can be checked. A write is never sent twice.
//!
//! ```no_run
//! use std::time::Duration;
//! use pawl_load::{Class, Load, Options, Target, Workload, preload, read_back};
//!
//! let target = Target::new(vec!["127.0.0.1:7000".parse()?]);
//! let workload = Workload { merchants: 1_000, connections: 500, ..Workload::default() };
//! let options = Options::new(target, workload);
//!
//! let mut history = preload(&options)?.history;
//! let load = Load::start(&options)?;
//! // Faults go here.
//! let run = load.stop()?;
//! let second = Duration::from_secs(1);
//! let hit_reads = run.timeline(second, |s| s.class == Class::Read && s.shard(200) < 60);
//! history.ops.extend(run.history.ops);
//! history.ops.extend(read_back(&options, &history)?.history.ops);
//! # anyhow::Ok(())
//! ```

pub mod clock;
mod command;
mod costs;
mod dialer;
mod generator;
mod load;
mod other_data;
mod recording;
mod stats;
mod subprocess;
mod sweep;
mod target;
mod value;
mod workload;

pub use command::{Args, run};
pub use costs::{Costs, LibraryCounts, ServerCost};
pub use load::{Load, Options, Way};
pub use recording::{Class, Ending, Recording, Sample};
pub use stats::{Latency, Stats};
pub use sweep::{preload, preload_share, read_back, read_once};
pub use target::{Credentials, Routing, Target, Tls};
pub use workload::{Phase, Register, Workload};
