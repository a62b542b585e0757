//! A record where its replica holds it. A reply can be encoded from there, without a copy of the record.

use std::io::{self, Write};

use borsh::BorshSerialize;

use crate::Record;
use crate::table::Packed;

/// It is encoded as a [`Record`] is.
#[derive(Clone, Copy)]
pub struct Held<'a>(Place<'a>);

#[derive(Clone, Copy)]
enum Place<'a> {
    Pages(&'a Packed<'a>),
    Heap(&'a Record),
}

impl Held<'_> {
    pub fn to_record(self) -> Record {
        match self.0 {
            Place::Pages(packed) => packed.unpack(),
            Place::Heap(record) => record.clone(),
        }
    }
}

impl<'a> From<&'a Record> for Held<'a> {
    fn from(record: &'a Record) -> Held<'a> {
        Held(Place::Heap(record))
    }
}

impl<'a> From<&'a Packed<'a>> for Held<'a> {
    fn from(packed: &'a Packed<'a>) -> Held<'a> {
        Held(Place::Pages(packed))
    }
}

impl BorshSerialize for Held<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.0 {
            Place::Pages(packed) => packed.serialize(writer),
            Place::Heap(record) => record.serialize(writer),
        }
    }
}
