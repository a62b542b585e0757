//! Crash vectors: for each seat of a shard, the latest generation that is known to have sat in it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::MAX_REPLICAS;

/// Orders the incarnations of one replica within one epoch. Those that a vouch names have 0.
pub type Generation = u32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CrashVector([Generation; MAX_REPLICAS]);

/// What one replica remembers of all the shard's restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vectors {
    /// Taken, perhaps by an incarnation that died before it could use it.
    pub reserved: CrashVector,
    /// In use. Store replies of any lower generation are void.
    pub announced: CrashVector,
}

impl CrashVector {
    pub fn get(&self, seat: usize) -> Generation {
        self.0[seat]
    }

    pub(crate) fn raise(&mut self, seat: usize, generation: Generation) {
        self.0[seat] = self.0[seat].max(generation);
    }

    pub(crate) fn merge(&mut self, other: &CrashVector) {
        (0..MAX_REPLICAS).for_each(|seat| self.raise(seat, other.get(seat)));
    }
}

impl Vectors {
    pub(crate) fn merge(&mut self, other: &Vectors) {
        self.reserved.merge(&other.reserved);
        self.announced.merge(&other.announced);
    }
}

// Every store reply carries one, so the zeros at its end do not travel.
impl BorshSerialize for CrashVector {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let length = self.0.iter().rposition(|&entry| entry > 0).map_or(0, |last| last + 1);
        (length as u8).serialize(writer)?;
        self.0[..length].iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl BorshDeserialize for CrashVector {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<CrashVector> {
        let (length, mut vector) = (u8::deserialize_reader(reader)?, CrashVector::default());
        for entry in vector.0.get_mut(..length.into()).ok_or(io::ErrorKind::InvalidData)? {
            *entry = Generation::deserialize_reader(reader)?;
        }
        Ok(vector)
    }
}
