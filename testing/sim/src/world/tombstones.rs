//! The operator's erasures, and the demand that plain tombstones go.

use pawl_core::{Content, Epoch, Micros, Prefixes, Record, Replica, ShardId, Tag};
use pawl_operator_core::{Goal, Procedure};

use super::{SECOND, World};
use crate::Mark;

/// Allows each member several attempts.
const COLLECTION: Micros = 30 * SECOND;

impl World {
    /// Each key begins with all the shorter ones.
    pub fn command_erasure(&mut self, first_key: usize) {
        let shard = (first_key % self.plan.shards) as ShardId;
        self.trace(format_args!("COMMAND Erase from key {first_key} on"));
        for key in (first_key..self.plan.keys).step_by(self.plan.shards) {
            self.oracle.on_reset(key, self.oracle.new_write(0, true));
        }
        let prefixes = Prefixes::from_iter([vec![b'k'; first_key]]);
        self.begin_procedure(
            shard,
            Goal::Reset,
            Procedure::erase(self.membership(shard), shard, prefixes),
        );
    }

    /// An erasure counts as a reset of each register that it matches.
    pub fn note_erasure(&mut self, shard: ShardId, ballot: Epoch, erased: &Prefixes) {
        let tag = Tag { epoch: ballot, writer: ballot.into(), ..Tag::NONE };
        for (key, _) in self.oracle.complete_tags(shard).iter().filter(|it| erased.matches(&it.0)) {
            let tombstone = Record::new(key, tag, None);
            self.oracle.on_reset_sent(shard, ballot, &tombstone);
            self.note_record(&tombstone);
            self.coverage.hit(Mark::Erased);
        }
    }

    /// A member need not forget a tombstone that is ahead of its clock.
    pub fn demand_collection(&mut self) {
        let clocks = Vec::from_iter((0..self.plan.nodes).map(|id| self.clock(id as u16)));
        self.wait_for("tombstones to go", self.agenda.now() + COLLECTION, |world| {
            world.machines.iter().zip(&clocks).all(|(machine, &clock)| {
                let is_due = |it: &Record| {
                    it.content() == Content::Tombstone
                        && it.tag().version == 0
                        && it.tag().counter < clock.min(1 << 61)
                };
                !machine.node.replicas.iter().flatten().flat_map(records).any(|it| is_due(&it))
            })
        });
    }
}

fn records(replica: &Replica) -> Vec<Record> {
    let (mut next, mut records) = Default::default();
    while replica.scan(&mut next, &mut records).is_none() {}
    records
}
