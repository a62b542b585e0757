//! A set of shards that takes little room if it has few, or nearly all.

use std::num::ParseIntError;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ShardId;

/// The first and last of each run, in order. As text it is like `0-6,9`.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct ShardRuns(Vec<(ShardId, ShardId)>);

impl ShardRuns {
    pub fn new(runs: impl IntoIterator<Item = (ShardId, ShardId)>) -> ShardRuns {
        let mut runs = Vec::from_iter(runs);
        runs.sort_unstable();
        runs.dedup_by(|next, run| {
            let touches = next.0 <= run.1.saturating_add(1);
            if touches {
                run.1 = run.1.max(next.1);
            }
            touches
        });
        ShardRuns(runs)
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        self.0.get(self.0.partition_point(|run| run.1 < shard)).is_some_and(|run| run.0 <= shard)
    }

    pub fn union<'a>(sets: impl Iterator<Item = &'a ShardRuns>) -> ShardRuns {
        ShardRuns::new(sets.flat_map(|it| &it.0).copied())
    }

    pub(crate) fn without_gaps(&self) -> ShardRuns {
        ShardRuns::new(self.0.first().zip(self.0.last()).map(|(first, last)| (first.0, last.1)))
    }

    pub(crate) fn runs(&self) -> usize {
        self.0.len()
    }
}

impl From<ShardRuns> for String {
    fn from(set: ShardRuns) -> String {
        let run = |(first, last): (ShardId, ShardId)| {
            if first == last { first.to_string() } else { format!("{first}-{last}") }
        };
        Vec::from_iter(set.0.into_iter().map(run)).join(",")
    }
}

impl TryFrom<String> for ShardRuns {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<ShardRuns, ParseIntError> {
        let run = |run: &str| {
            let (first, last) = run.split_once('-').unwrap_or((run, run));
            Ok((first.parse()?, last.parse()?))
        };
        text.split_terminator(',').map(run).collect::<Result<Vec<_>, _>>().map(ShardRuns::new)
    }
}
