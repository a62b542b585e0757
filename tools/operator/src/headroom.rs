//! Has the shards of a salvage take turns, so that a node needs little more memory than it has in use.
//!
//! While it gathers, a member with an old disk holds both that and the union. So a shard's order to
//! gather is held back until all its members have room for that. Fences are never held back, so every
//! shard is bound to the members that were shown. And the protocol allows any order to be late.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{LATE_MEMBER_WAIT, Membership, Micros, NodeId, Report, ShardId, Standing};

use crate::survey::Survey;

/// A node at its quota may grow by this part for writes, and so has as much for a salvage.
const MARGIN_PART: u64 = 16;
/// Beyond that part, a salvage takes no more than this. A node may have no quota, or one that its machine cannot meet.
const MOST_SPARE_BYTES: u64 = 64 << 20;

pub(crate) struct Headroom {
    /// Indexed by shard: the memory of one copy, and the members that answered.
    shards: Vec<(u64, Vec<NodeId>)>,
    nodes: BTreeMap<NodeId, Room>,
    gathering: BTreeSet<ShardId>,
    held_back: BTreeSet<ShardId>,
    /// For how long some shard that was held back has waited only for late members, this one among them.
    waited: BTreeMap<NodeId, Micros>,
    /// Those of the last step, and its time.
    late: BTreeSet<NodeId>,
    now: Micros,
}

struct Room {
    spare_bytes: u64,
    taken_bytes: u64,
}

impl Headroom {
    pub fn new(survey: &Survey) -> Headroom {
        let shard = |shard| {
            let members = survey.reports(shard).into_iter().map(|(node, _)| node).collect();
            (survey.shard_size(shard).memory_bytes(), members)
        };
        let quotas = survey.present().map(|(node, status)| (node, status.quota_bytes));
        Headroom::of(survey.roster.manifest.shard_ids().map(shard).collect(), quotas)
    }

    /// Begins a step.
    pub fn set_time(&mut self, now: Micros) {
        for node in std::mem::take(&mut self.late) {
            *self.waited.entry(node).or_default() += now - self.now;
        }
        self.now = now;
    }

    /// Whether the shard has its turn. One that is too large for a node has that node to itself.
    pub fn admit(&mut self, shard: ShardId) -> bool {
        let (bytes, members) = &self.shards[usize::from(shard)];
        let fits = |it: &Room| it.taken_bytes == 0 || it.taken_bytes + bytes <= it.spare_bytes;
        if members.iter().all(|node| fits(&self.nodes[node])) && self.gathering.insert(shard) {
            self.for_members(shard, |room, bytes| room.taken_bytes += bytes);
        }
        let has_turn = self.gathering.contains(&shard);
        self.held_back.extend((!has_turn).then_some(shard));
        has_turn
    }

    /// The members that a shard need not wait for in this step. A procedure waits a little for those
    /// beyond its write quorum. Shards that take turns share that wait, or a slow disk would hold up each.
    pub fn excused(
        &mut self,
        shard: ShardId,
        membership: &Membership,
        reports: &[(NodeId, Report)],
    ) -> Vec<NodeId> {
        let fence = |report: &Report| match report.standing {
            Standing::Fenced { ballot, gathered, .. } => Some((ballot, gathered)),
            _ => None,
        };
        let ballot = reports.iter().filter_map(|it| fence(&it.1)).max().map(|it| it.0);
        let members = |gathered| {
            let wanted = ballot.map(|ballot| (ballot, gathered));
            let found = reports.iter().filter(|it| wanted.is_some() && fence(&it.1) == wanted);
            Vec::from_iter(found.map(|it| it.0))
        };
        let (gathered, mut late) = (members(true), members(false));
        if !self.held_back.contains(&shard)
            || !membership.is_write_quorum(|node| gathered.contains(&node))
        {
            return Vec::new();
        }
        self.late.extend(&late);
        late.retain(|node| self.waited.get(node) > Some(&LATE_MEMBER_WAIT));
        late
    }

    pub fn release(&mut self, shard: ShardId) {
        if self.gathering.remove(&shard) {
            self.for_members(shard, |room, bytes| room.taken_bytes -= bytes);
        }
    }

    fn of(
        shards: Vec<(u64, Vec<NodeId>)>,
        quotas: impl IntoIterator<Item = (NodeId, u64)>,
    ) -> Headroom {
        // A member that is empty now, as a restarted notary is, will hold as much as the others.
        let mut held = BTreeMap::<NodeId, u64>::new();
        for (bytes, members) in &shards {
            members.iter().for_each(|&node| *held.entry(node).or_default() += bytes);
        }
        let room = |(node, quota_bytes): (NodeId, u64)| {
            let held = held.get(&node).copied().unwrap_or_default();
            let spare_bytes =
                quota_bytes.saturating_sub(held).min(MOST_SPARE_BYTES).max(held / MARGIN_PART);
            (node, Room { spare_bytes, taken_bytes: 0 })
        };
        let nodes = quotas.into_iter().map(room).collect();
        let (gathering, held_back, waited, late, now) = Default::default();
        Headroom { shards, nodes, gathering, held_back, waited, late, now }
    }

    fn for_members(&mut self, shard: ShardId, change: impl Fn(&mut Room, u64)) {
        let (bytes, members) = &self.shards[usize::from(shard)];
        for node in members {
            change(self.nodes.get_mut(node).expect("it has answered"), *bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(headroom: &mut Headroom, shards: std::ops::Range<ShardId>) -> Vec<ShardId> {
        shards.filter(|&shard| headroom.admit(shard)).collect()
    }

    #[test]
    fn as_many_shards_gather_as_the_fullest_member_has_room_for() {
        for (quota, count) in [(u64::MAX, 32), (640, 32), (370, 5), (320, 2), (1, 2)] {
            let mut headroom = Headroom::of(vec![(10, vec![0, 1]); 32], [(0, 999), (1, quota)]);
            assert_eq!(admitted(&mut headroom, 0..32).len(), count, "{quota}");
        }
    }

    #[test]
    fn a_large_node_grows_by_a_sixteenth_though_it_has_no_quota() {
        let mut headroom = Headroom::of(vec![(1 << 30, vec![0]); 32], [(0, u64::MAX)]);
        assert_eq!(admitted(&mut headroom, 0..32).len(), 2);
    }

    #[test]
    fn a_shard_that_never_fits_goes_alone_and_keeps_its_turn_until_it_is_released() {
        let shards = vec![(10, vec![0]), (10, vec![0]), (10, vec![0]), (10, vec![1])];
        let mut headroom = Headroom::of(shards, [(0, 30), (1, 10)]);
        assert_eq!(admitted(&mut headroom, 0..4), [0, 3]);
        headroom.release(1);
        assert_eq!(admitted(&mut headroom, 0..4), [0, 3]);
        headroom.release(0);
        assert_eq!(admitted(&mut headroom, 2..4), [2, 3]);
    }
}
