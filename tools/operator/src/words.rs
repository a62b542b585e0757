//! Phrases that several commands print.

use std::collections::BTreeSet;
use std::env;
use std::path::Path;
use std::time::Duration;

use pawl_core::{Epoch, Membership, Micros, QuorumRule};
use pawl_operator_core::date_of;
use pawl_operator_core::legacy::LAST_COUNTED_EPOCH;
use pawl_trust::{Manifest, Weakness};

pub(crate) const IF_SHUT_OUT: &str = "After `pawl rotate-keys`, use the newest copy of the folder. If this is the \
     newest, check its addresses.toml, and that each node has its newest files.";

/// A command line that the reader can paste. It names the program as the reader did, since it may
/// not be on the `PATH`.
pub fn command(name: &str, dir: &Path) -> String {
    let program = env::args_os().next().unwrap_or("pawl".into());
    format!("{} {name} --dir {}", program.display(), dir.display())
}

/// "shard 3", or "shards 0-59, 71".
pub(crate) fn list(noun: &str, numbers: impl IntoIterator<Item = u16>) -> String {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    let runs = numbers.chunk_by(|low, high| low + 1 == *high).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        single => single[0].to_string(),
    });
    let plural = if numbers.len() == 1 { "" } else { "s" };
    format!("{noun}{plural} {}", runs.collect::<Vec<_>>().join(", "))
}

/// As [`list`], but it fits a line however many there are: "shards 1, 3, 5, 7, 9, 11 and 94 more".
pub(crate) fn some(noun: &str, numbers: impl IntoIterator<Item = u16>) -> String {
    const MOST_RUNS: usize = 6;
    let numbers = Vec::from_iter(BTreeSet::from_iter(numbers));
    let runs = numbers.chunk_by(|low, high| low + 1 == *high).take(MOST_RUNS);
    let (named, rest) = numbers.split_at(runs.map(<[u16]>::len).sum());
    let more = if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
    list(noun, named.iter().copied()) + &more
}

/// "3 racks: a (nodes 0, 3), b (nodes 1, 4), c (node 2)."
pub fn racks(manifest: &Manifest) -> String {
    let rack = |node| (node, &manifest.nodes[usize::from(node)].rack);
    let racks = group(manifest.active_node_ids().map(rack)).into_iter();
    let racks = Vec::from_iter(
        racks.map(|(name, nodes)| format!("{} ({})", name.escape_debug(), list("node", nodes))),
    );
    let plural = if racks.len() == 1 { "" } else { "s" };
    format!("{} rack{plural}: {}.", racks.len(), racks.join(", "))
}

/// What the cluster no longer survives, and what to do. There is an item for each kind of loss.
pub(crate) fn weaknesses(manifest: &Manifest, dir: &Path) -> Vec<String> {
    let rebalance = command("rebalance", dir);
    let line = |(weakness, shards)| {
        let shards = some("shard", shards);
        match weakness {
            Weakness::Rack => format!(
                "WEAKENED, {shards}: the loss of one rack can stop more than it did, since a node has changed its \
                 rack.\n  Run `{rebalance}`. If that is not enough, add a node in the rack that it left, and run that again."
            ),
            Weakness::Site => format!(
                "WEAKENED, {shards}: the loss of the site can lose writes, since some notaries are in racks that have \
                 replicas.\n  {}",
                match manifest
                    .active_node_ids()
                    .find(|&it| manifest.belongs_off_site(it) && !manifest.is_off_site(it))
                {
                    Some(node) => format!(
                        "Add a spare outside the site, and run `{} --node {}`.",
                        command("replace", dir),
                        manifest.machine_of(node)
                    ),
                    None => format!("Run `{rebalance}`."),
                }
            ),
        }
    };
    group(manifest.weaknesses()).into_iter().map(line).collect()
}

/// "the planned stop of 2027-01-08 09:30 UTC", given its Unix time.
pub(crate) fn planned_stop(unix_time: Option<Micros>) -> String {
    unix_time.map_or("the planned stop".to_owned(), |micros| {
        let at = time::OffsetDateTime::UNIX_EPOCH + Duration::from_micros(micros);
        format!("the planned stop of {} {:02}:{:02} UTC", at.date(), at.hour(), at.minute())
    })
}

pub(crate) fn salvage(ballot: Epoch) -> String {
    match ballot > LAST_COUNTED_EPOCH {
        true => format!("the salvage of {}", second(date_of(ballot))),
        false => format!("the salvage with ballot {ballot}"),
    }
}

/// "2027-01-08 09:30:05 UTC", which is never later than the time given.
pub(crate) fn second(unix_time: Micros) -> String {
    let since = Duration::from_micros(unix_time).try_into().ok();
    let at = since.and_then(|it| time::OffsetDateTime::UNIX_EPOCH.checked_add(it));
    at.map_or("an impossible time".to_owned(), |at| {
        format!("{} {:02}:{:02}:{:02} UTC", at.date(), at.hour(), at.minute(), at.second())
    })
}

/// "1 register", or "12 registers".
pub(crate) fn registers(count: u64) -> String {
    format!("{count} register{}", if count == 1 { "" } else { "s" })
}

/// The replicas that make a write quorum, as in "writes need ...".
pub(crate) fn write_quorum(membership: &Membership) -> String {
    match membership.rule() {
        QuorumRule::Counted { write } => format!("{write} replicas"),
        QuorumRule::ByRack => "all the replicas outside one rack".to_owned(),
    }
}

/// The replicas that make a read quorum, as in "reads need ...".
pub(crate) fn read_quorum(membership: &Membership) -> String {
    let fewest = membership.complete_read_quorum(|_| false, membership.replicas());
    let count = fewest.expect("all the replicas are a read quorum").len();
    match membership.rule() {
        QuorumRule::Counted { .. } => format!("{count} replicas"),
        QuorumRule::ByRack => format!("{count} replicas in different racks"),
    }
}

/// Gathers the shards or nodes of which the same is to be said, in order of first mention.
pub(crate) fn group<T: PartialEq>(items: impl IntoIterator<Item = (u16, T)>) -> Vec<(T, Vec<u16>)> {
    let mut groups: Vec<(T, Vec<u16>)> = Vec::new();
    for (number, remark) in items {
        match groups.iter_mut().find(|(known, _)| *known == remark) {
            Some((_, numbers)) => numbers.push(number),
            None => groups.push((remark, vec![number])),
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_are_sorted_and_runs_are_joined() {
        assert_eq!(list("node", [4]), "node 4");
        assert_eq!(list("shard", [9, 2, 0, 1, 7, 6]), "shards 0-2, 6-7, 9");
        assert_eq!(some("shard", [3, 1, 2, 2]), "shards 1-3");
        assert_eq!(some("shard", (1..200).step_by(2)), "shards 1, 3, 5, 7, 9, 11 and 94 more");
    }
}
