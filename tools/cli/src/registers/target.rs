//! The cluster that a command is for, and one operation on it.

use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pawl_client::{Blocking, Client, Config, ConnectError};
use pawl_core::{Key, MAX_KEY_BYTES, Operation, Outcome, ShardId};
use pawl_resp::{Refusal, shard_of, slot};
use pawl_trust::Address;

use super::window::{LONGEST_ATTEMPT, PATIENCE, RETRY_PAUSE};

#[derive(clap::Args)]
pub struct Target {
    /// The plan's folder, for addresses and credentials [default: pawl-dev]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Use only this node. Without --dir, there is no TLS or password
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<Address>,
    /// Log in as this user, with the password in D/clients/USER.password
    #[arg(long, default_value = "writer")]
    user: String,
    /// See [`Config::resolving_doubts_for`].
    #[arg(skip)]
    pub time_in_doubt: Duration,
}

impl Target {
    pub fn connect(&self) -> Result<Blocking> {
        let connected = Blocking::connect(self.config()?);
        let summary = match (&connected, &self.dir, &self.address) {
            // A login reads one shard, which need not be the one that the user is after.
            (Err(ConnectError::Refused { reason, .. }), ..)
                if reason.starts_with("CLUSTERDOWN") =>
            {
                "cannot log in (to see all the shards that are halted, try `pawl status`)"
            }
            (Err(ConnectError::Refused { .. }), ..) => "cannot connect",
            (_, None, Some(_)) => "cannot connect (if the node wants TLS, give --dir)",
            _ => "cannot connect (to see whether the cluster is running, try `pawl status`)",
        };
        connected.context(summary)
    }

    /// A node lets a client in only after a read by a quorum. This sits out a brief lack of one.
    pub fn connect_patiently(&self) -> Result<Blocking> {
        let is_passing = |error: &anyhow::Error| match error.downcast_ref() {
            Some(ConnectError::Refused { reason, .. }) => reason.starts_with("TRYAGAIN"),
            _ => false,
        };
        let mut spent = Duration::ZERO;
        loop {
            let began = Instant::now();
            match self.connect() {
                Err(error) if is_passing(&error) && spent < PATIENCE => {
                    sleep(RETRY_PAUSE);
                    spent += began.elapsed().min(LONGEST_ATTEMPT);
                }
                connected => return connected,
            }
        }
    }

    fn config(&self) -> Result<Config> {
        let config = if let (None, Some(_)) = (&self.dir, &self.address) {
            Config::insecure(Vec::new())
        } else {
            let dir = self.dir.as_deref().unwrap_or(Path::new(pawl_plan::DEFAULT_DIR));
            Config::from_folder(dir, &self.user)
                .context("name a cluster with --dir or --address, or start one with `pawl dev`")?
        };
        Ok(self
            .address
            .iter()
            .cloned()
            .fold(config, Config::only)
            .resolving_doubts_for(self.time_in_doubt))
    }
}

pub fn locate(client: &Client, key: &[u8]) -> Result<(ShardId, Key)> {
    ensure!(key.len() <= MAX_KEY_BYTES, Refusal::KeyTooLarge(key.len()));
    Ok((shard_of(slot(key), client.shard_count()), Key::new(key)))
}

/// Makes one attempt. A refusal is in the words that a Redis client would get.
pub fn run_once(
    client: &Blocking,
    shard: ShardId,
    operation: Operation,
) -> Result<Outcome, Refusal> {
    check(client.wait(client.begin(shard, operation)), shard)
}

pub fn check(outcome: Outcome, shard: ShardId) -> Result<Outcome, Refusal> {
    Refusal::of(&outcome, shard).map_or(Ok(outcome), Err)
}
