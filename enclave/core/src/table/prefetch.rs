//! Brings the registers of several keys into the processor's cache together.
//!
//! Each load of a lookup needs the one before it. So this takes one step for all the keys before the next, and the
//! processor overlaps their misses. They are plain loads, since the prefetch instruction takes `unsafe`.

use std::hint::black_box;

use smallvec::SmallVec;

use super::Table;
use crate::Record;

/// About as many misses as a core can have under way.
pub const PREFETCH_KEYS: usize = 16;

pub(crate) fn prefetch<'a>(keys: impl Iterator<Item = (&'a Table, &'a [u8])>) {
    prefetch_positions(step(keys, |(table, key)| Some((table, table.position(key)))));
}

pub(super) fn prefetch_positions<'a>(positions: impl IntoIterator<Item = (&'a Table, u64)>) {
    let segments =
        step(positions, |(table, position)| Some((table.segments.candidate(position)?, position)));
    let found = step(&segments, |&(segment, position)| {
        Some((segment, position, segment.unsettled_with(position).next()))
    });
    // While a write is under way, the register's records are outside the pages.
    let pending = step(&found, |it| it.2.map(|(_, it)| it.touch()));
    pending.into_iter().flatten().flatten().for_each(Record::touch);
    let prefixes = step(&found, |&(segment, position, pending)| {
        pending.is_none().then(|| (segment, segment.prefix(position)))
    });
    black_box(step(&prefixes, |(segment, prefix)| {
        Some(segment.index.touch(*prefix) ^ segment.records.touch())
    }));
    let addresses = step(&prefixes, |&(segment, prefix)| {
        Some((segment, segment.index.address(segment.index.slots(prefix).next()?)))
    });
    let records =
        step(&addresses, |&(segment, address)| Some(segment.records.pages.rest_of_page(address)));
    black_box(step(&records, |record| {
        Some([0, 64, 128].map(|at| record[at.min(record.len() - 1)]))
    }));
}

fn step<T, U>(
    all: impl IntoIterator<Item = T>,
    next: impl FnMut(T) -> Option<U>,
) -> SmallVec<[U; PREFETCH_KEYS]> {
    all.into_iter().filter_map(next).collect()
}
