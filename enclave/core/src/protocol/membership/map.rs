//! Every shard's membership, as a client keeps it. Neighbouring shards mostly have the same one, so its
//! size follows the number of nodes and not that of the shards.

use std::io::{self, Read, Write};
use std::ops::Index;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Membership, ShardId};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardMap {
    /// Each run of shards that have one membership, by its last shard.
    runs: Arc<[(ShardId, Membership)]>,
}

impl ShardMap {
    /// The number of shards.
    pub fn len(&self) -> usize {
        self.runs.last().map_or(0, |&(last, _)| usize::from(last) + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn get(&self, shard: ShardId) -> Option<&Membership> {
        let run = self.runs.partition_point(|&(last, _)| last < shard);
        self.runs.get(run).map(|(_, membership)| membership)
    }

    /// One for each shard.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &Membership)> {
        (0..=ShardId::MAX).map_while(|shard| Some((shard, self.get(shard)?)))
    }

    /// One for each run of shards.
    pub fn runs(&self) -> impl Iterator<Item = &Membership> + Clone {
        self.runs.iter().map(|(_, membership)| membership)
    }
}

impl Index<ShardId> for ShardMap {
    type Output = Membership;

    fn index(&self, shard: ShardId) -> &Membership {
        self.get(shard).expect("the shard exists")
    }
}

impl<'a> FromIterator<&'a Membership> for ShardMap {
    fn from_iter<I: IntoIterator<Item = &'a Membership>>(memberships: I) -> ShardMap {
        let mut runs: Vec<(ShardId, Membership)> = Vec::new();
        for (shard, membership) in (0..=ShardId::MAX).zip(memberships) {
            match runs.last_mut() {
                Some((last, same)) if same == membership => *last = shard,
                _ => runs.push((shard, membership.clone())),
            }
        }
        ShardMap { runs: runs.into() }
    }
}

impl From<Vec<Membership>> for ShardMap {
    fn from(memberships: Vec<Membership>) -> ShardMap {
        memberships.iter().collect()
    }
}

impl BorshSerialize for ShardMap {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.runs[..].serialize(writer)
    }
}

impl BorshDeserialize for ShardMap {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<ShardMap> {
        let runs = Vec::<(ShardId, Membership)>::deserialize_reader(reader)?;
        if !runs.is_sorted_by(|one, next| one.0 < next.0) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the shards are out of order"));
        }
        Ok(ShardMap { runs: runs.into() })
    }
}
