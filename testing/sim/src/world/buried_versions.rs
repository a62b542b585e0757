//! Holds a salvage to its promise beyond the static bound too: a lift buries no higher version.
//!
//! It goes by the epoch in which each write was really stored, and not by what a record says of its lifts.

use std::collections::BTreeMap;

use pawl_core::{Action, Epoch, Key, NodeId, Order, Prefixes, Record, ShardId, Tag};
use pawl_operator_core::{Objection, SalvageChoices};

use super::World;

#[derive(Default)]
pub struct Lifts {
    /// The last epoch in which each write was stored, by the rest of its tag.
    stored_in: BTreeMap<(Key, Tag), Epoch>,
    /// What the sources of each salvage had on their disks.
    offered: BTreeMap<(ShardId, Epoch), Vec<Record>>,
    /// The erasures that each salvage repeats, with their own epochs.
    erased: BTreeMap<(ShardId, Epoch), Vec<(Epoch, Prefixes)>>,
}

impl Lifts {
    pub fn on_store(&mut self, record: &Record) {
        let write = (Key::new(record.key()), Tag { epoch: 0, ..record.tag() });
        let epoch = self.stored_in.entry(write).or_default();
        *epoch = record.tag().epoch.max(*epoch);
    }
}

impl World {
    /// Takes a salvage's first orders to gather. A disk counts only if it shows what its member offers.
    pub fn note_salvaged_disks(&mut self, orders: &[(NodeId, Order)]) {
        if let Order { shard, ballot, action: Action::Gather { erased, .. }, .. } = &orders[0].1 {
            self.lifts.erased.insert((*shard, *ballot), erased.clone());
        }
        let dropped = self.disks_asked_about(orders);
        for (id, order) in orders.iter().filter(|it| !dropped.contains(&it.0)) {
            let (machine, shard) = (&self.machines[usize::from(*id)], order.shard);
            let (disk, report) = (&machine.node.disk, machine.node.report(shard));
            if report.is_some_and(|it| it.incarnation == order.incarnation)
                && self.settings.membership(shard).is_replica(*id)
                && disk.unflushed() == 0
            {
                let keys = self.oracle.complete_tags(shard);
                let records = keys.iter().filter_map(|(key, _)| disk.record(shard, key)).cloned();
                self.lifts.offered.entry((shard, order.ballot)).or_default().extend(records);
            }
        }
    }

    /// The real command would refuse to drop what these add, without `--no-redo`. This operator always says that.
    fn disks_asked_about(&mut self, orders: &[(NodeId, Order)]) -> Vec<NodeId> {
        let shard = orders[0].1.shard;
        let ledger = self.desk(shard).ledger.clone();
        let node = |id: NodeId| &self.machines[usize::from(id)].node;
        let reports =
            Vec::from_iter(orders.iter().filter_map(|it| Some((it.0, node(it.0).report(shard)?))));
        let ask = |id, inquiry| {
            Some(
                node(id).replicas[usize::from(shard)]
                    .as_ref()?
                    .inquire(inquiry, &node(id).disk, |_| false)
                    .1,
            )
        };
        let found = SalvageChoices::default().objections(
            &ledger,
            &Default::default(),
            self.membership(shard),
            &reports,
            &Default::default(),
            ask,
        );
        let named = found.into_iter().flatten().find_map(|it| match it {
            Objection::OlderDisksHaveMore(nodes) => Some(nodes),
            _ => None,
        });
        named.unwrap_or_default()
    }

    /// The member serves in this epoch.
    pub fn assert_no_version_is_buried(&mut self, id: NodeId, shard: ShardId, epoch: Epoch) {
        let erased = self.lifts.erased.remove(&(shard, epoch)).unwrap_or_default();
        for offered in self.lifts.offered.remove(&(shard, epoch)).unwrap_or_default() {
            let (key, offered) = (Key::new(offered.key()), offered.tag());
            let served = self.machine(id).node.view(shard, &key).expect("it serves").exposed;
            // An erasure leaves no tombstone for a key that only outdated disks have.
            if served == Tag::NONE
                && erased.iter().any(|it| offered.epoch < it.0 && it.1.matches(&key))
            {
                continue;
            }
            // A reset is not stored, and names its epoch as its writer.
            let stored_in = self.lifts.stored_in.get(&(key, Tag { epoch: 0, ..served }));
            let written_in = stored_in.map_or(served.writer, |&epoch| epoch.into());
            assert!(
                offered.version <= served.version || u128::from(offered.epoch) < written_in,
                "epoch {epoch} serves {served:x?} of epoch {written_in}, and a source had {offered:x?}"
            );
        }
    }
}
