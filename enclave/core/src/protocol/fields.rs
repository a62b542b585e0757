//! A hash: named fields that are all one register's value.

use std::fmt;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;

use crate::{Kind, MAX_HASH_BYTES, Record};

/// What each field takes of [`MAX_HASH_BYTES`], beside its name and its value.
pub const FIELD_OVERHEAD_BYTES: usize = 2 * size_of::<u16>();

/// Fields with distinct names, in the order in which they were first set.
///
/// The bytes are a stored format. Each name and each value follows its length, in 16 bits with the low byte first.
#[derive(Clone, Default, PartialEq, Eq, Hash, BorshSerialize)]
pub struct Fields(Box<[u8]>);

impl Fields {
    /// `None` unless [`Fields::as_bytes`] could give these.
    pub fn from_bytes(bytes: Box<[u8]>) -> Option<Fields> {
        let given = Fields(bytes);
        Fields::new(given.iter()).filter(|checked| *checked == given)
    }

    /// A name that is given twice has its first place and its last value. `None` if the hash would be
    /// over [`MAX_HASH_BYTES`].
    pub fn new<'a>(pairs: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Option<Fields> {
        let (mut places, mut fields) = (HashMap::new(), Vec::new());
        for (name, value) in pairs {
            let place = *places.entry(name).or_insert(fields.len());
            match fields.get_mut(place) {
                Some(field) => *field = [name, value],
                None => fields.push([name, value]),
            }
        }
        let mut bytes = Vec::new();
        for part in fields.as_flattened() {
            (bytes.len() + size_of::<u16>() + part.len() <= MAX_HASH_BYTES).then_some(())?;
            bytes.extend_from_slice(&(part.len() as u16).to_le_bytes());
            bytes.extend_from_slice(part);
        }
        Some(Fields(bytes.into()))
    }

    /// What a read found. An absent register has no fields. `None` if it holds a string.
    pub fn of(record: Option<&Record>) -> Option<Fields> {
        match record.and_then(|record| Some((record.kind(), record.value()?))) {
            None => Some(Fields::default()),
            Some((Kind::Hash, bytes)) => Some(Fields(bytes.into())),
            Some((Kind::String, _)) => None,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Some((take_part(&mut rest)?, take_part(&mut rest)?)))
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        self.iter().find(|field| field.0 == name).map(|field| field.1)
    }

    pub fn len(&self) -> usize {
        self.iter().count()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// For [`Record::hash`].
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Equal but for their order, which a client's map may change each time that it is sent.
    pub fn is_same_as(&self, other: &Fields) -> bool {
        self.iter().collect::<HashMap<_, _>>() == other.iter().collect()
    }
}

fn take_part<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u16::from_le_bytes(bytes.split_off(..size_of::<u16>())?.try_into().ok()?);
    bytes.split_off(..usize::from(length))
}

// Names and values stay out of logs and panic messages.
impl fmt::Debug for Fields {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Fields({} bytes)", self.0.len())
    }
}

impl BorshDeserialize for Fields {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Fields> {
        Fields::from_bytes(Box::deserialize_reader(reader)?)
            .ok_or(io::ErrorKind::InvalidData.into())
    }
}
