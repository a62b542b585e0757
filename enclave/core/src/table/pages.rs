//! A run of bytes in pages of one size, so that a page which any shard frees fits every other's need.

use std::borrow::Cow;
use std::hint::black_box;
use std::iter::repeat_n;
use std::sync::Arc;

/// With its reference counts, a page is 7 KiB. mimalloc fits nine of those in 64 KiB, but only seven of 8 KiB.
const PAGE_BYTES: usize = (7 << 10) - 2 * size_of::<usize>();
const CACHE_LINE_BYTES: usize = 64;

/// Counts bytes from the beginning of the first page.
pub(super) type Address = usize;

/// Copies share their pages, and a page that is shared is never written.
#[derive(Clone, Default)]
pub(super) struct Pages {
    /// The first starts small, since many shards hold next to nothing.
    pages: Vec<Arc<[u8]>>,
    end: Address,
}

impl Pages {
    pub fn len(&self) -> usize {
        self.end
    }

    /// From this address to the end of its page.
    pub fn rest_of_page(&self, address: Address) -> &[u8] {
        &self.pages[address / PAGE_BYTES][address % PAGE_BYTES..]
    }

    /// Loads them in order, which is many times as fast as to miss the cache at each record.
    pub fn touch_all(&self) {
        let lines = self.pages.iter().flat_map(|page| page.iter().step_by(CACHE_LINE_BYTES));
        black_box(lines.fold(0, |sum, byte| sum ^ byte));
    }

    pub fn read(&self, address: Address, length: usize) -> Cow<'_, [u8]> {
        if length > 0
            && let Some(bytes) = self.rest_of_page(address).get(..length)
        {
            return bytes.into();
        }
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let rest = self.rest_of_page(address + bytes.len());
            bytes.extend_from_slice(&rest[..rest.len().min(length - bytes.len())]);
        }
        bytes.into()
    }

    /// The head stays within one page, and the body runs on over as many as it takes.
    pub fn append(&mut self, head: &[u8], body: &[u8]) -> Address {
        let address =
            if fits(self.end, head) { self.end } else { self.end.next_multiple_of(PAGE_BYTES) };
        self.end = address + head.len() + body.len();
        let size = self.end.next_power_of_two().min(PAGE_BYTES);
        if let [first] = &mut self.pages[..]
            && first.len() < size
        {
            *first = first.iter().copied().chain(repeat_n(0, size - first.len())).collect();
        }
        self.pages.resize_with(self.end.div_ceil(PAGE_BYTES), || repeat_n(0, size).collect());
        self.write(address, head, body);
        address
    }

    /// Writes over bytes that were appended, unless that would split the head or copy a shared page.
    pub fn overwrite(&mut self, address: Address, head: &[u8], body: &[u8]) -> bool {
        let pages = address / PAGE_BYTES..(address + head.len() + body.len()).div_ceil(PAGE_BYTES);
        let can =
            fits(address, head) && self.pages[pages].iter().all(|it| Arc::strong_count(it) == 1);
        if can {
            self.write(address, head, body);
        }
        can
    }

    fn write(&mut self, address: Address, head: &[u8], body: &[u8]) {
        let mut pages = self.pages[address / PAGE_BYTES..].iter_mut().map(Arc::make_mut);
        let first = pages.next().expect("it has been allocated");
        let (for_head, rest) = first[address % PAGE_BYTES..].split_at_mut(head.len());
        for_head.copy_from_slice(head);
        let (near, far) = body.split_at(body.len().min(rest.len()));
        rest[..near.len()].copy_from_slice(near);
        for (part, page) in far.chunks(PAGE_BYTES).zip(pages) {
            page[..part.len()].copy_from_slice(part);
        }
    }

    /// The bytes of the pages that no copy shares.
    #[cfg(test)]
    pub fn own_bytes(&self) -> usize {
        self.pages.iter().filter(|it| Arc::strong_count(it) == 1).map(|it| it.len()).sum()
    }
}

fn fits(address: Address, head: &[u8]) -> bool {
    address % PAGE_BYTES + head.len() <= PAGE_BYTES
}
