//! The fields of which frames are made, and those that go both ways.

use std::io::Result;

use pawl_core::{Bookmark, FeedPosition, Key, MAX_KEY_BYTES, OfferId, Period, Proposal};

use super::malformed;

pub struct Writer<'a>(pub(super) &'a mut Vec<u8>);

pub struct Reader<'a>(pub(super) &'a [u8]);

macro_rules! integers {
    ($($name:ident),*) => {
        impl Writer<'_> {
            $(#[inline]
            pub(super) fn $name(&mut self, value: $name) -> &mut Self {
                self.0.extend_from_slice(&value.to_le_bytes());
                self
            })*
        }

        impl Reader<'_> {
            $(#[inline]
            pub(super) fn $name(&mut self) -> Result<$name> {
                let (bytes, rest) = self.0.split_first_chunk().ok_or_else(malformed)?;
                self.0 = rest;
                Ok($name::from_le_bytes(*bytes))
            })*
        }
    };
}

integers!(u8, u16, u32, u64, u128);

impl Writer<'_> {
    pub(super) fn flag(&mut self, value: bool) -> &mut Self {
        self.u8(value.into())
    }

    #[inline]
    pub(super) fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.u16(bytes.len().try_into().expect("keys, values and names are short"))
            .0
            .extend_from_slice(bytes);
        self
    }

    pub(super) fn optional<T>(
        &mut self,
        value: Option<T>,
        write: impl FnOnce(&mut Self, T) -> &mut Self,
    ) -> &mut Self {
        match value {
            Some(value) => write(self.flag(true), value),
            None => self.flag(false),
        }
    }

    pub(super) fn list<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        write: impl Fn(&mut Self, T) -> &mut Self,
    ) -> &mut Self {
        let start = self.0.len();
        self.u32(0);
        let count = items.into_iter().map(|item| _ = write(self, item)).count();
        self.fill(start, count)
    }

    /// Fields behind their length, so that more can follow them.
    #[inline]
    pub(super) fn group(&mut self, write: impl FnOnce(&mut Self)) -> &mut Self {
        let start = self.0.len();
        write(self.u32(0));
        self.fill(start, self.0.len() - start - 4)
    }

    /// A value's place in a table. One that the table lacks is given as its first, which must claim the least.
    pub(super) fn code<T: PartialEq>(&mut self, table: &[T], value: T) -> &mut Self {
        self.u8(table.iter().position(|it| *it == value).unwrap_or(0) as u8)
    }

    pub(super) fn keys(&mut self, keys: &[Key]) -> &mut Self {
        self.list(keys, |out, key| out.bytes(key))
    }

    pub(super) fn period(&mut self, period: Period) -> &mut Self {
        self.u64(period.epoch).u64(period.era)
    }

    pub(super) fn attempt(&mut self, attempt: &Proposal) -> &mut Self {
        self.u64(attempt.counter).u128(attempt.writer)
    }

    pub(super) fn offer(&mut self, offer: &OfferId) -> &mut Self {
        self.attempt(&offer.proposal).u32(offer.slot).u32(offer.place)
    }

    pub(super) fn bookmark(&mut self, bookmark: &Bookmark) -> &mut Self {
        let Bookmark { node, position, is_proven } = *bookmark;
        self.u16(node).u128(position.feed).u64(position.count).flag(is_proven)
    }

    #[inline]
    fn fill(&mut self, start: usize, number: usize) -> &mut Self {
        self.0[start..start + 4].copy_from_slice(&(number as u32).to_le_bytes());
        self
    }
}

impl<'a> Reader<'a> {
    pub(super) fn flag(&mut self) -> Result<bool> {
        Ok(self.u8()? != 0)
    }

    #[inline]
    pub(super) fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.u16()?;
        self.take(length.into())
    }

    pub(super) fn boxed(&mut self) -> Result<Box<[u8]>> {
        self.bytes().map(Box::from)
    }

    #[inline]
    pub(super) fn at_most(&mut self, limit: usize) -> Result<&'a [u8]> {
        Some(self.bytes()?).filter(|it| it.len() <= limit).ok_or_else(malformed)
    }

    pub(super) fn text(&mut self) -> Result<String> {
        Ok(str::from_utf8(self.bytes()?).map_err(|_| malformed())?.into())
    }

    pub(super) fn optional<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        self.flag()?.then(|| read(self)).transpose()
    }

    /// Every item takes a byte at least, so a false count runs out of input before it takes much memory.
    pub(super) fn list<T>(
        &mut self,
        mut read: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        (0..self.u32()?).map(|_| read(self)).collect()
    }

    pub(super) fn group(&mut self) -> Result<Reader<'a>> {
        let length = self.u32()?;
        self.take(length as usize).map(Reader)
    }

    #[inline]
    pub(super) fn key(&mut self) -> Result<Key> {
        self.at_most(MAX_KEY_BYTES).map(Key::new)
    }

    /// A code that is unknown is read as the first.
    pub(super) fn code<T: Copy>(&mut self, table: &[T]) -> Result<T> {
        Ok(*table.get(usize::from(self.u8()?)).unwrap_or(&table[0]))
    }

    pub(super) fn period(&mut self) -> Result<Period> {
        Ok(Period { epoch: self.u64()?, era: self.u64()? })
    }

    pub(super) fn attempt(&mut self) -> Result<Proposal> {
        Ok(Proposal { counter: self.u64()?, writer: self.u128()? })
    }

    pub(super) fn offer(&mut self) -> Result<OfferId> {
        Ok(OfferId { proposal: self.attempt()?, slot: self.u32()?, place: self.u32()? })
    }

    pub(super) fn bookmark(&mut self) -> Result<Bookmark> {
        let (node, position) =
            (self.u16()?, FeedPosition { feed: self.u128()?, count: self.u64()? });
        Ok(Bookmark { node, position, is_proven: self.flag()? })
    }

    #[inline]
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(malformed)
    }
}
