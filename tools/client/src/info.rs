//! Who made the write that is in force, and when.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pawl_core::{Operation, Outcome, Tag};

use crate::client::refusal;
use crate::{Client, Error};

/// Describes a register's last write, which may have been a delete.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Info {
    /// 0 if the register has none.
    pub version: u64,
    /// `None` for a reset, a cluster without passwords, or a write by an earlier release.
    pub user: Option<String>,
    /// By the clock of the node that took the write, which its host controls.
    pub time: Option<SystemTime>,
}

impl Client {
    /// As `PAWL.INFO`. It takes a round trip more than a read.
    pub async fn info(&self, key: impl AsRef<[u8]>) -> Result<Info, Error> {
        let (shard, key) = self.locate(key.as_ref())?;
        match self.begin(shard, Operation::Inspect { key }).await {
            Outcome::Inspected { record, user } => {
                let millis = record.as_ref().and_then(|it| it.authorship().unix_millis());
                let time = millis.map(|millis| UNIX_EPOCH + Duration::from_millis(millis));
                Ok(Info { version: Tag::of(record.as_ref()).version, user, time })
            }
            other => Err(refusal(&other)),
        }
    }
}
