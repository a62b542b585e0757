//! How many registers each prefix of an erasure matches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::RwLock;

use pawl_core::{Finding, Inquiry, Key, NodeId, Prefixes, ShardId};
use rayon::prelude::*;

use super::{Waiting, take_fitting};
use crate::caller::Caller;
use crate::fleet::Fleet;

/// A prefix that matches nothing has 0. The error is a shard of which too few replicas answered.
pub(super) fn matches<'a>(
    fleet: &Fleet,
    waiting: &Waiting<'a>,
) -> Result<BTreeMap<&'a [u8], u64>, ShardId> {
    let (survey, credential) = (&fleet.survey, fleet.credential());
    let callers = || {
        Vec::from_iter(survey.roster.manifest.node_ids().map(|node| Caller::new(credential, node)))
    };
    // Other shards need not wait for these again.
    let silent = RwLock::new(BTreeSet::<NodeId>::new());
    let of_shard = |callers: &mut Vec<Caller>, (&shard, prefixes): (_, &VecDeque<&'a [u8]>)| {
        let membership = survey.membership(shard);
        // Fenced replicas count too, since an erasure that was interrupted leaves them so.
        let mut replicas = survey.reports(shard).into_iter().filter(|(node, report)| {
            membership.is_replica(*node)
                && report.remembered_epoch().is_some()
                && !silent.read().expect("no holder panics").contains(node)
        });
        // One replica may have missed a write, but a read quorum cannot have.
        let (mut keys, mut heard) = (BTreeSet::new(), Vec::new());
        while !membership.is_read_quorum(|node| heard.contains(&node)) {
            let (node, report) = replicas.next().ok_or(shard)?;
            let ask = |inquiry| {
                let (incarnation, found) =
                    callers[usize::from(node)].inquire(shard, inquiry).ok()?;
                (incarnation == report.incarnation).then_some(found)
            };
            match matching_keys(prefixes.clone(), ask) {
                Some(found) => {
                    keys.extend(found);
                    heard.push(node);
                }
                None => _ = silent.write().expect("no holder panics").insert(node),
            }
        }
        let count = |prefix: &[u8]| {
            keys.range(Key::new(prefix)..).take_while(|key| key.starts_with(prefix)).count() as u64
        };
        Ok(Vec::from_iter(prefixes.iter().map(|&prefix| (prefix, count(prefix)))))
    };
    let by_shard: Result<Vec<_>, ShardId> =
        waiting.par_iter().map_init(callers, of_shard).collect();
    let mut counts = BTreeMap::new();
    for (prefix, count) in by_shard?.into_iter().flatten() {
        *counts.entry(prefix).or_default() += count;
    }
    Ok(counts)
}

fn matching_keys(
    mut left: VecDeque<&[u8]>,
    mut ask: impl FnMut(Inquiry) -> Option<Finding>,
) -> Option<Vec<Key>> {
    let mut keys = Vec::new();
    while !left.is_empty() {
        let count = take_fitting(&left, &mut { Prefixes::MAX_BYTES });
        let prefixes = left.drain(..count).collect();
        let mut next = Some(Inquiry::Matching { prefixes, bucket: 0, after: None });
        while let Some(inquiry) = next {
            let Finding::Records(page, rest) = ask(inquiry)? else { return None };
            keys.extend(page.into_iter().map(|record| record.key));
            next = rest;
        }
    }
    Some(keys)
}
