//! The host may destroy the last copy of a value. The operator's commands must not, and a client
//! must not be told that a value is lost while a member has it.

use pawl_core::{Epoch, Holdings, Incarnation, Key, NodeId, ShardId, Standing, Tag};

use super::World;
use crate::Mark;

/// One life of a member, and the tag of a record whose value it has.
pub type Holder = (NodeId, Incarnation, Tag);

impl World {
    /// As `pawl status --can-stop` does, of every member.
    pub fn ask_who_can_stop(&mut self) {
        for shard in self.shards() {
            for id in self.membership(shard).members().to_vec() {
                self.may_drop(shard, &[id]);
            }
        }
    }

    /// Once every member serves with this release and lacks no value, no value may be lost again.
    pub fn note_upgrade(&mut self, shard: ShardId) {
        if !self.plan.begins_old
            || self.machines.iter().any(|it| it.starts_old || it.node.runs_old_release())
        {
            return;
        }
        let (serving, reports) = (self.serving(shard), self.true_reports(shard));
        if serving.len() == self.membership(shard).members().len()
            && reports.iter().all(|(_, report)| report.lost == 0)
            && self.oracle.set_may_lack_values(shard, false)
        {
            self.coverage.hit(Mark::Upgraded);
        }
    }

    /// The operator's judgement, on true reports. It is checked against what the machines hold.
    pub fn may_drop(&mut self, shard: ShardId, leavers: &[NodeId]) -> bool {
        let lost_keys = |id: NodeId| self.machines[usize::from(id)].node.lost_keys(shard);
        let holdings = Holdings::of(self.membership(shard), &self.true_reports(shard), lost_keys);
        let is_allowed = holdings.needed_among(leavers).is_empty();
        let last_copy = self.last_copy(shard, |id| leavers.contains(&id));
        assert!(!is_allowed || last_copy.is_none(), "{leavers:?} may go with {last_copy:x?}");
        self.coverage.add(Mark::LastCopyKept, last_copy.is_some().into());
        is_allowed
    }

    /// A gathering whose sources have left the ballot will fail, and so drops nothing.
    pub fn assert_gathering_drops_no_value(
        &mut self,
        shard: ShardId,
        ballot: Epoch,
        sources: &[NodeId],
    ) {
        let fenced = self.true_reports(shard).into_iter().filter(|(id, report)| {
            sources.contains(id)
                && matches!(report.standing, Standing::Fenced { ballot: it, .. } if it == ballot)
        });
        if fenced.count() == sources.len() {
            let last_copy = self.last_copy(shard, |id| !sources.contains(&id));
            assert!(last_copy.is_none(), "gathering from {sources:?} leaves out {last_copy:x?}");
        }
    }

    /// The serving members that have the current value of a register.
    pub fn holders(&mut self, key: &Key, shard: ShardId) -> Vec<Holder> {
        let (tag, serving) = (self.oracle.complete(key), self.serving(shard));
        let reports = self.true_reports(shard).into_iter();
        reports
            .filter(|(id, _)| serving.contains(id))
            .filter(|&(id, _)| self.value_at(id, shard, key, tag) == Some(tag))
            .map(|(id, report)| (id, report.incarnation, tag))
            .collect()
    }

    /// `before` had the value when the request began. A coordinator with an older manifest cannot
    /// know of a newcomer.
    pub fn assert_is_lost(&mut self, key: &Key, shard: ShardId, before: &[Holder]) {
        let is_known = |world: &World, id| {
            let mut manifests = world.machines.iter().map(|it| &world.manifests[it.manifest]);
            manifests.all(|manifest| manifest.membership(shard).contains(id))
        };
        let mut holders = self.holders(key, shard);
        holders.retain(|holder| before.contains(holder) && is_known(self, holder.0));
        assert!(holders.is_empty(), "{key:?} was called lost, and {holders:x?} have it");
    }

    /// A complete record whose value some leaver has, and for which no other member has a stand-in.
    fn last_copy(&mut self, shard: ShardId, leaves: impl Fn(NodeId) -> bool) -> Option<Tag> {
        let members = self.membership(shard).members().iter();
        let (leavers, stayers): (Vec<NodeId>, Vec<NodeId>) = members.partition(|&&id| leaves(id));
        let mut complete = self.oracle.complete_tags(shard).into_iter();
        let last = complete.find(|&(ref key, tag)| {
            leavers.iter().any(|&id| self.value_at(id, shard, key, tag) == Some(tag))
                && stayers.iter().all(|&id| self.value_at(id, shard, key, tag).is_none())
        });
        last.map(|(_, tag)| tag)
    }

    fn value_at(&mut self, id: NodeId, shard: ShardId, key: &Key, tag: Tag) -> Option<Tag> {
        let machine = self.machine(id);
        if machine.is_on {
            machine.node.value_from(shard, key, tag)
        } else {
            machine.node.value_on_disk_from(shard, key, tag)
        }
    }
}
