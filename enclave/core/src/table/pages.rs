//! A run of bytes in pages of one size, so that a page which any shard frees fits every other's need.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

/// The largest size that mimalloc packs without a gap. See journal/bytes-of-a-copy.md.
const PAGE_BYTES: usize = 2 << 10;
const GROUP_PAGES: usize = 8;
const GROUP_BYTES: usize = GROUP_PAGES * PAGE_BYTES;

/// Counts bytes from the beginning of the first page.
pub(super) type Address = usize;

/// The pages that have one reference count between them.
type Group = [Option<Box<[u8; PAGE_BYTES]>>; GROUP_PAGES];

/// Copies share their pages, and a page that is shared is never written.
#[derive(Clone, Default)]
pub(super) struct Pages {
    /// Those of a segment of small records are inline, which spares a lookup one cache miss.
    groups: SmallVec<[Arc<Group>; 32]>,
    end: Address,
}

impl Pages {
    pub fn len(&self) -> usize {
        self.end
    }

    /// From this address to the end of its page.
    #[inline]
    pub fn rest_of_page(&self, address: Address) -> &[u8] {
        let page = &self.groups[address / GROUP_BYTES][address / PAGE_BYTES % GROUP_PAGES];
        &page.as_ref().expect("it has been written")[address % PAGE_BYTES..]
    }

    /// Loads what [`Pages::rest_of_page`] will need.
    #[inline]
    pub fn fetch_entry(&self, address: Address) {
        super::fetch(&*self.groups[address / GROUP_BYTES]);
    }

    /// Loads them in order, which is many times as fast as to miss the cache at each record.
    pub fn touch_all(&self) {
        self.groups
            .iter()
            .flat_map(|group| group.iter().flatten())
            .for_each(|it| super::fetch(&**it));
    }

    pub fn read(&self, address: Address, length: usize) -> Cow<'_, [u8]> {
        if length > 0
            && let Some(bytes) = self.rest_of_page(address).get(..length)
        {
            return bytes.into();
        }
        let mut bytes = Vec::with_capacity(length);
        self.pieces(address, length).for_each(|piece| bytes.extend_from_slice(piece));
        bytes.into()
    }

    /// The same bytes, a page at a time. The later pages begin to load at once.
    #[inline]
    pub fn pieces(&self, address: Address, length: usize) -> impl Iterator<Item = &[u8]> {
        let pieces = by_page(address, length).map(|it| &self.rest_of_page(it.start)[..it.len()]);
        pieces.clone().skip(1).for_each(|piece| super::fetch_start(piece, super::RECORD_BYTES));
        pieces
    }

    /// The head stays within one page, and the body runs on over as many as it takes.
    pub fn append(&mut self, head: &[u8], body: &[u8]) -> Address {
        let address =
            if fits(self.end, head) { self.end } else { self.end.next_multiple_of(PAGE_BYTES) };
        self.end = address + head.len() + body.len();
        self.groups.resize_with(self.end.div_ceil(GROUP_BYTES), Arc::default);
        self.write(address, head, body);
        address
    }

    /// Writes over bytes that were appended, unless that would split the head or copy a shared page.
    pub fn overwrite(&mut self, address: Address, head: &[u8], body: &[u8]) -> bool {
        let groups =
            address / GROUP_BYTES..(address + head.len() + body.len()).div_ceil(GROUP_BYTES);
        let can =
            fits(address, head) && self.groups[groups].iter().all(|it| Arc::strong_count(it) == 1);
        if can {
            self.write(address, head, body);
        }
        can
    }

    fn write(&mut self, address: Address, head: &[u8], body: &[u8]) {
        let places = self.groups[address / GROUP_BYTES..].iter_mut().flat_map(Arc::make_mut);
        let places = places.skip(address / PAGE_BYTES % GROUP_PAGES);
        let mut pages = places.map(|it| it.get_or_insert_with(|| Box::new([0; PAGE_BYTES])));
        let first = pages.next().expect("it has a group");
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
        let own = self.groups.iter().filter(|it| Arc::strong_count(it) == 1);
        own.flat_map(|group| group.iter().flatten()).count() * PAGE_BYTES
    }
}

fn fits(address: Address, head: &[u8]) -> bool {
    address % PAGE_BYTES + head.len() <= PAGE_BYTES
}

/// Cuts these bytes at the ends of pages.
#[inline]
fn by_page(mut address: Address, length: usize) -> impl Iterator<Item = Range<Address>> + Clone {
    let end = address + length;
    std::iter::from_fn(move || {
        let piece = address..end.min((address + 1).next_multiple_of(PAGE_BYTES));
        address = piece.end;
        (!piece.is_empty()).then_some(piece)
    })
}
