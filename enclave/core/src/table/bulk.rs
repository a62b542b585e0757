//! Takes in many settled records, as a load or a transfer brings them.
//!
//! They go in groups, whose cache misses overlap and whose digests are [hashed together](super::lanes).

use super::Table;
use super::digest::{Digests, Totals};
use super::lanes::LANES;
use super::prefetch::prefetch_positions;
use crate::table::register::{Register, Summary};
use crate::{Parts, Tag};

impl Table {
    /// As [`Table::insert`] of each in turn, as settled. `on_newest` gets those that become their register's
    /// newest, each with the record that was.
    pub fn insert_settled<'a>(
        &mut self,
        records: &'a [Parts<'a>],
        mut on_newest: impl FnMut(&'a Parts<'a>, Option<Summary>),
    ) {
        for group in records.chunks(LANES) {
            let mut positions = [0; LANES];
            positions.iter_mut().zip(group).for_each(|(at, it)| *at = self.position(it.key));
            let positions = &positions[..group.len()];
            if !positions.is_sorted() {
                prefetch_positions(positions.iter().map(|&position| (&*self, position, true)));
            }
            let mut held = [None; LANES];
            for (at, record) in group.iter().enumerate() {
                held[at] = self.at(positions[at], record.key).map(|it| it.newest_tag());
            }
            let old_digests = held.iter().any(Option::is_some).then(|| {
                let old = group.iter().zip(held).map(|(it, tag)| (it.key, tag.unwrap_or_default()));
                self.secrets.digests_of_each(old)
            });
            let digests = self.secrets.digests_of_each(group.iter().map(|it| (it.key, it.tag)));
            for (at, record) in group.iter().enumerate() {
                let known = held[at].zip(old_digests.as_ref().map(|it| it[at]));
                if let Some(replaced) =
                    self.insert_hashed(record, positions[at], digests[at], known)
                {
                    on_newest(record, replaced);
                }
            }
        }
    }

    /// `known` has the digests of a tag that the register probably has. Gives what the record replaced, if it became the newest.
    fn insert_hashed(
        &mut self,
        record: &Parts,
        position: u64,
        digests: Digests,
        known: Option<(Tag, Digests)>,
    ) -> Option<Option<Summary>> {
        let found = self.find(position, record.key);
        let slot = found.map_or(Err(0), |(_, slot)| slot);
        let register =
            found.and_then(|(segment, slot)| Some(segment.register(slot.ok()?, &self.under_way)));
        let held = register.as_ref().map(Register::summary);
        let before = register.as_ref().map(Totals::counts_of).unwrap_or_default();
        if register.is_some_and(|it| !it.is_settled()) {
            return self.insert(&record.assemble(), true).map(|_| held);
        }
        self.note_epoch(record);
        let replaced = match (held.map(|it| it.rank), known) {
            (None, _) => Digests::default(),
            (Some(rank), _) if rank >= record.rank() => return None,
            (Some((tag, _)), Some((known, digests))) if tag == known => digests,
            (Some((tag, _)), _) => self.secrets.digests(record.key, tag),
        };
        let after = Totals::counts(record.size_bytes(), record.content, None);
        self.put(slot, position, record, before, after, replaced ^ digests);
        Some(held)
    }
}
