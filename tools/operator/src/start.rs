//! The arguments of the commands that follow a start of all the nodes.

use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Start {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    pub dir: PathBuf,
    /// How long to wait for a write quorum of every shard to start
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    pub wait: u32,
}

impl Start {
    pub(crate) fn patience(&self) -> Duration {
        Duration::from_secs(self.wait.into())
    }
}
