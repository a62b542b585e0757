//! The latest resets and erasures, as one copy of the operator's folder passes them to the others.
//!
//! A salvage repeats those that its disks missed, and asks nothing about the keys that they removed. The record of
//! [lacked disks](crate::lacked) goes with them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Epoch, Record, ShardId, ShardRuns};

use super::lacked::Lacks;
use super::past::Erasure;
use super::{Ledger, Past};

/// The manifest carries them, and a node's whole folder must fit in a Kubernetes Secret.
const MOST_BYTES: usize = 32 << 10;

/// The latest first. They name keys and hold values, so no host may see them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Removals(Vec<(Epoch, Removal)>);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum Removal {
    Reset(ShardId, Record),
    /// All of one epoch.
    Erasures(Vec<Erasure>),
    /// A reset that the removal of this later epoch has made needless.
    Replaced(ShardId, Epoch),
    /// The salvage of this epoch lacked these nodes' disks.
    Lacked(ShardRuns, Lacks),
    /// The salvages up to this ballot were right.
    Confirmed(ShardRuns),
}

impl Removals {
    /// As many as fit. The ledgers are indexed by shard, and [share](Past::share) this past.
    pub fn of(past: &Past, ledgers: &[Ledger]) -> Removals {
        let erasures = past.erasures.chunk_by(|one, next| one.epoch == next.epoch);
        let mut all =
            Vec::from_iter(erasures.map(|it| (it[0].epoch, Removal::Erasures(it.into()))));
        for (shard, ledger) in (0..).zip(ledgers) {
            let resets = ledger.past_resets.iter().map(|it| (it.0.tag().epoch, &it.0));
            let resets = resets.filter(|it| !ledger.past.has_skipped(it.0));
            all.extend(resets.map(|(epoch, it)| (epoch, Removal::Reset(shard, it.clone()))));
            let replaced = ledger.replaced_resets.iter();
            all.extend(replaced.map(|(&epoch, &by)| (epoch, Removal::Replaced(shard, by))));
        }
        all.sort_by_key(|it| Reverse(it.0));
        all.extend(about_disks(ledgers));
        let mut room = MOST_BYTES;
        all.retain(|it| {
            let rest = room.checked_sub(borsh::object_length(it).expect("it is plain data"));
            rest.map(|rest| room = rest).is_some()
        });
        Removals(all)
    }

    /// For the past and the ledgers of a copy that catches up. Returns the past that they then share.
    pub fn add_to(self, past: Arc<Past>, ledgers: &mut [Ledger]) -> Arc<Past> {
        // A restore may have undone what this copy had.
        ledgers.iter_mut().for_each(|it| (it.lacked, it.confirmed) = Default::default());
        let mut erasures = Vec::new();
        for (epoch, removal) in self.0.into_iter().rev() {
            match removal {
                Removal::Reset(shard, record) => ledgers[usize::from(shard)].keep_reset(record),
                Removal::Erasures(more) => erasures.extend(more),
                Removal::Replaced(shard, by) => {
                    ledgers[usize::from(shard)].replaced_resets.insert(epoch, by);
                }
                Removal::Lacked(shards, nodes) => {
                    among(ledgers, &shards)
                        .for_each(|it| _ = it.lacked.insert(epoch, nodes.clone()));
                }
                Removal::Confirmed(shards) => {
                    among(ledgers, &shards).for_each(|it| it.confirm(epoch))
                }
            }
        }
        past.with_erasures(erasures).share(ledgers)
    }
}

/// The latest salvage first, and then the operator's word.
fn about_disks(ledgers: &[Ledger]) -> impl Iterator<Item = (Epoch, Removal)> {
    let mut lacked = BTreeMap::<_, Vec<_>>::new();
    let mut confirmed = BTreeMap::<_, Vec<_>>::new();
    for (shard, ledger) in (0..).zip(ledgers) {
        for (&salvage, nodes) in &ledger.lacked {
            lacked.entry((salvage, nodes)).or_default().push((shard, shard));
        }
        confirmed.entry(ledger.confirmed).or_default().push((shard, shard));
    }
    confirmed.remove(&0);
    let lacked = lacked.into_iter().rev().map(|((salvage, nodes), shards)| {
        (salvage, Removal::Lacked(ShardRuns::new(shards), nodes.clone()))
    });
    let confirmed =
        confirmed.into_iter().map(|it| (it.0, Removal::Confirmed(ShardRuns::new(it.1))));
    lacked.chain(confirmed)
}

fn among<'a>(
    ledgers: &'a mut [Ledger],
    shards: &ShardRuns,
) -> impl Iterator<Item = &'a mut Ledger> {
    (0..).zip(ledgers).filter(|it| shards.contains(it.0)).map(|it| it.1)
}
