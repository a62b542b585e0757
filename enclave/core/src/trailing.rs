//! A last field that takes no bytes when it is absent, so that an older format can still be written.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// Nothing may follow it in a frame but another, which must be absent if this is.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Trailing<T>(pub Option<T>);

impl<T> From<Option<T>> for Trailing<T> {
    fn from(value: Option<T>) -> Trailing<T> {
        Trailing(value)
    }
}

impl<T: BorshSerialize> BorshSerialize for Trailing<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |value| value.serialize(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Trailing<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Trailing<T>> {
        let mut first = [0];
        let is_present = reader.read(&mut first)? > 0;
        is_present
            .then(|| T::deserialize_reader(&mut first.chain(reader)))
            .transpose()
            .map(Trailing)
    }
}
