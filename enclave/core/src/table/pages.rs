//! A run of bytes in pages of two sizes, so that a page which any shard frees fits every other's need.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

/// The largest size that mimalloc packs without a gap. See journal/bytes-of-a-copy.md.
const PAGE_BYTES: usize = 2 << 10;
const GROUP_PAGES: usize = 8;
const GROUP_BYTES: usize = GROUP_PAGES * PAGE_BYTES;
/// A head stays within a page, so longer ones would leave much of a small page empty.
const LONG_HEAD_BYTES: usize = PAGE_BYTES / 16;

/// Counts bytes from the beginning of the first page.
pub(super) type Address = usize;

/// The pages that have one reference count between them.
#[derive(Clone)]
enum Group {
    Small([Option<Box<[u8; PAGE_BYTES]>>; GROUP_PAGES]),
    Large(Box<[u8]>),
}

/// Copies share their pages, and a page that is shared is never written.
#[derive(Clone, Default)]
pub(super) struct Pages {
    /// Those of a segment of small records are inline, which spares a lookup one cache miss.
    groups: SmallVec<[Arc<Group>; 32]>,
    end: Address,
    has_long_heads: bool,
}

impl Pages {
    pub fn len(&self) -> usize {
        self.end
    }

    /// From this address to the end of its page.
    #[inline]
    pub fn rest_of_page(&self, address: Address) -> &[u8] {
        self.groups[address / GROUP_BYTES].rest_of_page(address % GROUP_BYTES)
    }

    /// Loads what [`Pages::rest_of_page`] will need.
    #[inline]
    pub fn fetch_entry(&self, address: Address) {
        super::fetch_shared(&*self.groups[address / GROUP_BYTES], usize::MAX);
    }

    /// Loads them in order, which is many times as fast as to miss the cache at each record.
    pub fn touch_all(&self) {
        self.by_page(0, self.end).for_each(super::fetch);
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
        let pieces = self.by_page(address, length);
        pieces.clone().skip(1).for_each(|piece| super::fetch_start(piece, super::RECORD_BYTES));
        pieces
    }

    /// The head stays within one page, and the body runs on over as many as it takes.
    pub fn append(&mut self, head: &[u8], body: &[u8]) -> Address {
        self.has_long_heads |= head.len() > LONG_HEAD_BYTES;
        let address = self.place_for(head, self.end);
        self.end = address + head.len() + body.len();
        self.groups.resize_with(self.end.div_ceil(GROUP_BYTES), || {
            Arc::new(Group::new(self.has_long_heads))
        });
        self.write(address, head, body);
        address
    }

    /// Writes over bytes that were appended, unless that would split the head or copy a shared page.
    pub fn overwrite(&mut self, address: Address, head: &[u8], body: &[u8]) -> bool {
        let can = self.place_for(head, address) == address
            && self.owns(address..address + head.len() + body.len());
        if can {
            self.write(address, head, body);
        }
        can
    }

    /// Whether no copy shares any of these bytes.
    pub fn owns(&self, bytes: Range<Address>) -> bool {
        let groups = &self.groups[bytes.start / GROUP_BYTES..bytes.end.div_ceil(GROUP_BYTES)];
        groups.iter().all(|it| Arc::strong_count(it) == 1)
    }

    /// Moves a record down to `free`, or as near as its head allows. It never ends up above where it was, since
    /// its head fitted there.
    pub fn slide(&mut self, record: Range<Address>, head_bytes: usize, free: Address) -> Address {
        let bytes = self.read(record.start, record.len()).into_owned();
        let (head, body) = bytes.split_at(head_bytes);
        let address = self.place_for(head, free);
        self.write(address, head, body);
        address
    }

    fn write(&mut self, address: Address, head: &[u8], body: &[u8]) {
        let (for_head, rest) = self.rest_of_page_mut(address).split_at_mut(head.len());
        for_head.copy_from_slice(head);
        let mut done = fill(rest, body);
        while done < body.len() {
            done += fill(self.rest_of_page_mut(address + head.len() + done), &body[done..]);
        }
    }

    fn rest_of_page_mut(&mut self, address: Address) -> &mut [u8] {
        Arc::make_mut(&mut self.groups[address / GROUP_BYTES])
            .rest_of_page_mut(address % GROUP_BYTES)
    }

    /// The first address from this one on at which the head stays within a page.
    fn place_for(&self, head: &[u8], from: Address) -> Address {
        if from % PAGE_BYTES + head.len() <= PAGE_BYTES {
            return from;
        }
        let end = from.next_multiple_of(match *self.groups[from / GROUP_BYTES] {
            Group::Small(_) => PAGE_BYTES,
            Group::Large(_) => GROUP_BYTES,
        });
        if from + head.len() <= end { from } else { end }
    }

    #[inline]
    fn by_page(&self, mut address: Address, length: usize) -> impl Iterator<Item = &[u8]> + Clone {
        let end = address + length;
        std::iter::from_fn(move || {
            let rest = (address < end).then(|| self.rest_of_page(address))?;
            let piece = &rest[..rest.len().min(end - address)];
            address += piece.len();
            Some(piece)
        })
    }

    /// The bytes of the pages that no copy shares.
    #[cfg(test)]
    pub fn own_bytes(&self) -> usize {
        let own = self.groups.iter().filter(|it| Arc::strong_count(it) == 1);
        let bytes = |group: &Arc<Group>| match &**group {
            Group::Small(pages) => pages.iter().flatten().count() * PAGE_BYTES,
            Group::Large(page) => page.len(),
        };
        own.map(bytes).sum()
    }
}

impl Group {
    fn new(is_large: bool) -> Group {
        if is_large {
            Group::Large(vec![0; GROUP_BYTES].into())
        } else {
            Group::Small(Default::default())
        }
    }

    #[inline]
    fn rest_of_page(&self, offset: usize) -> &[u8] {
        match self {
            Group::Small(pages) => &pages[offset / PAGE_BYTES]
                .as_ref()
                .expect("it has been written")[offset % PAGE_BYTES..],
            Group::Large(page) => &page[offset..],
        }
    }

    fn rest_of_page_mut(&mut self, offset: usize) -> &mut [u8] {
        match self {
            Group::Small(pages) => {
                let page =
                    pages[offset / PAGE_BYTES].get_or_insert_with(|| Box::new([0; PAGE_BYTES]));
                &mut page[offset % PAGE_BYTES..]
            }
            Group::Large(page) => &mut page[offset..],
        }
    }
}

/// Copies as much as there is room for, and says how much that was.
fn fill(room: &mut [u8], bytes: &[u8]) -> usize {
    let length = room.len().min(bytes.len());
    room[..length].copy_from_slice(&bytes[..length]);
    length
}
