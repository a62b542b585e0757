//! Brings the registers of several keys into the processor's cache together.
//!
//! Each load of a lookup needs the one before it. So this takes one step for all the keys before the next, and the
//! processor overlaps their misses.

use multiversion::multiversion;
use multiversion::target::target_cfg;

use smallvec::SmallVec;

use super::under_way::Unsettled;
use super::{Digest, Table};

/// About as many misses as a core can have under way.
pub const PREFETCH_KEYS: usize = 16;
const LINE_BYTES: usize = 64;
/// The head of a record, and a small value.
pub(crate) const RECORD_BYTES: usize = 3 * LINE_BYTES;

type Few<T> = SmallVec<[T; PREFETCH_KEYS]>;

/// What a message will do with its register.
#[derive(Clone, Copy, PartialEq)]
pub enum Visit<'a> {
    Read,
    /// A member with this secret digest will not look the key up.
    Compare(&'a Digest),
    /// These two have the write's version.
    Query(u64),
    Store(u64),
    Confirm,
    Settle,
}

pub(crate) fn prefetch<'a>(visits: impl Iterator<Item = (&'a Table, &'a [u8], Visit<'a>)>) {
    let (mut lookups, mut writes) = (Few::new(), Few::new());
    for (table, key, visit) in visits {
        match visit {
            Visit::Compare(&digest) if digest == table.secret_digest() => {}
            Visit::Confirm | Visit::Settle => {
                writes.extend(table.under_way.fetch(key).map(|it| (table, it, visit)))
            }
            _ => lookups.push((table, table.position(key), matches!(visit, Visit::Store(_)))),
        }
    }
    prefetch_positions(lookups.iter().copied());
    let mut settling = Few::new();
    for &(table, Unsettled { pending, position, .. }, visit) in &writes {
        pending.newest().touch();
        if visit == Visit::Settle {
            pending.settled().inspect(|it| it.touch());
            let segment = table.segments.candidate(*position).inspect(|it| it.fetch_totals());
            settling.extend(segment.map(|it| (it, *position)));
        }
    }
    settling.iter().for_each(|&(segment, position)| segment.fetch_cell(position));
}

/// Each with whether its register is to be changed.
pub(super) fn prefetch_positions<'a>(positions: impl IntoIterator<Item = (&'a Table, u64, bool)>) {
    let mut found = Few::new();
    for (table, position, is_changed) in positions {
        let segment = table.segments.candidate(position).inspect(|it| it.fetch_header());
        found.extend(segment.map(|it| (&**it, position, is_changed)));
    }
    for &(segment, position, is_changed) in &found {
        segment.index.fetch(segment.prefix(position));
        if is_changed {
            segment.fetch_totals();
            segment.fetch_cell(position);
        }
    }
    let mut records = Few::new();
    for &(segment, position, _) in &found {
        if let Some(slot) = segment.index.slots(segment.prefix(position)).next() {
            let (pages, address) = (&segment.records.pages, segment.index.address(slot));
            pages.fetch_entry(address);
            records.push((pages, address));
        }
    }
    for &(pages, address) in &records {
        fetch_start(pages.rest_of_page(address), RECORD_BYTES);
    }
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

/// The same, for what an `Arc` holds. Its counts lie just in front, and any change reads them.
#[inline]
pub(crate) fn fetch_shared<T: ?Sized>(value: &T, bytes: usize) {
    const COUNTS_BYTES: usize = 2 * size_of::<usize>();
    let start = std::ptr::from_ref(value).cast::<i8>().wrapping_sub(COUNTS_BYTES);
    let end = start.addr() % LINE_BYTES + COUNTS_BYTES + bytes.min(size_of_val(value));
    fetch_lines(start, end.div_ceil(LINE_BYTES));
}

/// The same, for the next of an array of these, which has up to a line between them.
#[inline]
pub(crate) fn fetch_next<T>(value: &T) {
    let next = std::ptr::from_ref(value).wrapping_add(1).cast();
    fetch_lines(next, size_of::<T>().div_ceil(LINE_BYTES) + 2);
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
