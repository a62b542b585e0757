//! A vector of words, kept in blocks of one size.
//!
//! All of a node's indexes grow at the same pace. As single allocations they would pass through the allocator's size
//! classes together, and the stragglers would pin the memory of each class that the rest had left.

use std::ops::{Index, IndexMut, Range};

use smallvec::SmallVec;

const BLOCK: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Entries {
    /// A full segment's are inline.
    blocks: SmallVec<[Box<[u32; BLOCK]>; 16]>,
    len: usize,
}

impl Entries {
    pub fn len(&self) -> usize {
        self.len
    }

    /// New entries have any value.
    pub fn resize(&mut self, len: usize) {
        self.blocks.resize_with(len.div_ceil(BLOCK), || Box::new([0; BLOCK]));
        self.len = len;
    }

    /// As the slice's method.
    pub fn copy_within(&mut self, mut from: Range<usize>, mut to: usize) {
        while !from.is_empty() {
            if to < from.start {
                let count = from.len().min(BLOCK - (from.start % BLOCK).max(to % BLOCK));
                self.copy_piece(from.start, to, count);
                (from.start, to) = (from.start + count, to + count);
            } else {
                let lasts = [from.end - 1, to + from.len() - 1].map(|it| it % BLOCK);
                let count = from.len().min(1 + lasts[0].min(lasts[1]));
                from.end -= count;
                self.copy_piece(from.end, to + from.len(), count);
            }
        }
    }

    /// Neither side crosses the end of a block.
    fn copy_piece(&mut self, from: usize, to: usize, count: usize) {
        let (piece, at) = (from % BLOCK..from % BLOCK + count, to % BLOCK);
        match self.blocks.get_disjoint_mut([from / BLOCK, to / BLOCK]) {
            Ok([source, target]) => target[at..at + count].copy_from_slice(&source[piece]),
            Err(_) => self.blocks[to / BLOCK].copy_within(piece, at),
        }
    }
}

impl Index<usize> for Entries {
    type Output = u32;

    #[inline]
    fn index(&self, at: usize) -> &u32 {
        &self.blocks[at / BLOCK][at % BLOCK]
    }
}

impl IndexMut<usize> for Entries {
    fn index_mut(&mut self, at: usize) -> &mut u32 {
        &mut self.blocks[at / BLOCK][at % BLOCK]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const LEN: usize = 4 * BLOCK;

    proptest! {
        #[test]
        fn it_copies_as_a_vector_does(from in 0..=LEN, to in 0..=LEN, count in 0..=LEN) {
            let (mut entries, mut plain) = (Entries::default(), Vec::from_iter(0..LEN as u32));
            entries.resize(LEN);
            (0..LEN).for_each(|at| entries[at] = plain[at]);
            let from = from..from + count.min(LEN - from.max(to));
            entries.copy_within(from.clone(), to);
            plain.copy_within(from, to);
            prop_assert_eq!(Vec::from_iter((0..LEN).map(|at| entries[at])), plain);
        }
    }
}
