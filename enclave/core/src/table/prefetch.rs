//! Brings the registers of several keys into the processor's cache together.
//!
//! Each load of a lookup needs the one before it. So this takes one step for all the keys before the next, and the
//! processor overlaps their misses.

use multiversion::multiversion;
use multiversion::target::target_cfg;

use super::Table;
use crate::Record;

/// About as many misses as a core can have under way.
pub const PREFETCH_KEYS: usize = 16;
const LINE_BYTES: usize = 64;
/// The head of a record, and a small value.
pub(crate) const RECORD_BYTES: usize = 3 * LINE_BYTES;

pub(crate) fn prefetch<'a>(keys: impl Iterator<Item = (&'a Table, &'a [u8])>) {
    prefetch_positions(keys.map(|(table, key)| (table, table.position(key))));
}

pub(super) fn prefetch_positions<'a>(positions: impl IntoIterator<Item = (&'a Table, u64)>) {
    let mut found = [None; PREFETCH_KEYS];
    for (place, (table, position)) in found.iter_mut().zip(positions) {
        *place = table.segments.candidate(position).map(|segment| (&**segment, position, 0));
        place.inspect(|it| it.0.fetch_header());
    }
    for &(segment, position, _) in found.iter().flatten() {
        segment.index.fetch(segment.prefix(position));
        segment.fetch_unsettled();
    }
    let mut pending = [None; PREFETCH_KEYS];
    for (place, pending) in found.iter_mut().zip(&mut pending) {
        let Some((segment, position, _)) = *place else { continue };
        *pending = segment.unsettled_with(position).next().map(|it| it.1).inspect(|it| fetch(*it));
        // While a write is under way, the register's records are outside the pages.
        place.take_if(|_| pending.is_some());
    }
    for place in &mut found {
        *place = place.and_then(|(segment, position, _)| {
            let address =
                segment.index.address(segment.index.slots(segment.prefix(position)).next()?);
            segment.records.pages.fetch_entry(address);
            Some((segment, position, address))
        });
    }
    for &(segment, _, address) in found.iter().flatten() {
        fetch_start(segment.records.pages.rest_of_page(address), RECORD_BYTES);
    }
    pending.into_iter().flatten().flat_map(|it| it.touch()).flatten().for_each(Record::touch);
}

/// Begins to load it, and does not wait.
#[inline]
pub(crate) fn fetch<T: ?Sized>(value: &T) {
    fetch_start(value, usize::MAX);
}

/// The same, for at most so many of its bytes.
#[inline]
pub(crate) fn fetch_start<T: ?Sized>(value: &T, bytes: usize) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let end = start.addr() % LINE_BYTES + bytes.min(size_of_val(value));
    fetch_lines(start, end.div_ceil(LINE_BYTES));
}

/// The instruction is safe only in a version for a feature that implies it. Other processors do without.
#[multiversion(targets("x86_64+sse3"))]
fn fetch_lines(start: *const i8, count: usize) {
    #[target_cfg(target_feature = "sse3")]
    #[target_feature(enable = "sse3")]
    fn fetch_line(address: *const i8) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address);
    }
    #[target_cfg(not(target_feature = "sse3"))]
    fn fetch_line(_: *const i8) {}

    for line in 0..count {
        fetch_line(start.wrapping_add(line * LINE_BYTES));
    }
}
