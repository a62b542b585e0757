//! Finds the segment that holds a position, as in extendible hashing.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::digest::Totals;
use super::range::HashRange;
use super::segment::Segment;

/// Segments never overlap and are never empty, so there may be gaps between them.
#[derive(Clone, Default)]
pub(super) struct Directory {
    /// One for each range of this `depth`. A wider segment is in the first of those that it covers.
    places: Vec<Option<Arc<Segment>>>,
    depth: u8,
    /// Of all the segments together.
    totals: Totals,
}

impl Directory {
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn get(&self, position: u64) -> Option<&Arc<Segment>> {
        self.candidate(position).filter(|it| it.range.contains(position))
    }

    /// The only segment that can hold this position. It is not read.
    pub fn candidate(&self, position: u64) -> Option<&Arc<Segment>> {
        self.places.get(self.nearest(position))?.as_ref()
    }

    /// Those that overlap these positions, in order.
    pub fn overlapping(
        &self,
        positions: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = &Arc<Segment>> {
        let (first, last) = positions.into_inner();
        let within = self.places.get(self.place_of(first) + 1..=self.place_of(last));
        self.get(first).into_iter().chain(within.unwrap_or_default().iter().flatten())
    }

    /// Changes the segment that holds this position, or a copy if it is shared. The caller takes it out if that empties it.
    pub fn update<T>(&mut self, position: u64, change: impl FnOnce(&mut Segment) -> T) -> T {
        let place = self.nearest(position);
        let segment = Arc::make_mut(self.places[place].as_mut().expect("the caller has found it"));
        let before = segment.totals;
        let result = change(segment);
        self.totals.replace(before, segment.totals);
        result
    }

    /// Its range must be in a gap.
    pub fn put(&mut self, segment: Arc<Segment>) {
        if self.places.is_empty() || segment.range.depth() > self.depth {
            let more_bits = segment.range.depth() - self.depth;
            self.depth = segment.range.depth();
            let old = std::mem::replace(&mut self.places, vec![None; 1 << self.depth]);
            old.into_iter()
                .enumerate()
                .for_each(|(place, it)| self.places[place << more_bits] = it);
        }
        self.totals.replace(Totals::default(), segment.totals);
        let place = self.place_of(segment.range.first());
        self.places[place] = Some(segment);
    }

    pub fn take(&mut self, range: HashRange) -> Arc<Segment> {
        let place = self.place_of(range.first());
        let segment = self.places[place].take().expect("the caller has found it");
        self.totals.replace(segment.totals, Totals::default());
        segment
    }

    fn nearest(&self, position: u64) -> usize {
        let mut place = self.place_of(position);
        while place > 0 && self.places[place].is_none() {
            place &= place - 1;
        }
        place
    }

    fn place_of(&self, position: u64) -> usize {
        position.unbounded_shr(u64::BITS - u32::from(self.depth)) as usize
    }
}
