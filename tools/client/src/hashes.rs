//! Hashes: registers whose value is named fields, which are read and changed together.

use pawl_core::{Command, Fields, Tag, Value};

use crate::client::{check_version, record};
use crate::{Client, Error};

/// All the fields that a hash had at one moment. An absent register has none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hash {
    version: u64,
    fields: Fields,
}

impl Client {
    /// Reads a whole hash, as `PAWL.HGETALL` does.
    pub async fn get_hash(&self, key: impl AsRef<[u8]>) -> Result<Hash, Error> {
        let record = record(self.read(key.as_ref())?.await)?;
        let fields = Fields::of(record.as_ref()).ok_or(Error::WrongType)?;
        Ok(Hash { version: Tag::of(record.as_ref()).version, fields })
    }

    /// Replaces whatever the register holds with these fields, as `PAWL.HSET` does. Like [`Client::rotate`],
    /// it only goes forward, has one winner for each version, and is safe to repeat.
    pub async fn rotate_hash(
        &self,
        key: impl AsRef<[u8]>,
        version: u64,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<(), Error> {
        let hash = Value::Hash(gather(fields)?);
        self.put(key.as_ref(), check_version(version)?, Some(hash)).await
    }

    /// Sets fields of a hash that has no version, all at once, as `HSET` does. Gives how many are new.
    pub async fn set_fields(
        &self,
        key: impl AsRef<[u8]>,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<usize, Error> {
        let command = Command::SetFields { fields: gather(fields)?, overwrites: true };
        Ok(self.change(key.as_ref(), command).await?.0)
    }

    /// As [`Client::set_fields`], but a field that is there keeps its value, as with `HSETNX`.
    pub async fn add_fields(
        &self,
        key: impl AsRef<[u8]>,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<usize, Error> {
        let command = Command::SetFields { fields: gather(fields)?, overwrites: false };
        Ok(self.change(key.as_ref(), command).await?.0)
    }

    /// Deletes fields of a hash that has no version, all at once, as `HDEL` does. Gives how many were there.
    pub async fn delete_fields(
        &self,
        key: impl AsRef<[u8]>,
        names: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<usize, Error> {
        let names: Vec<Box<[u8]>> = names.into_iter().map(|name| name.as_ref().into()).collect();
        pawl_resp::check_names(&names).map_err(|_| Error::HashTooLarge)?;
        Ok(self.change(key.as_ref(), Command::DeleteFields(names)).await?.0)
    }
}

impl Hash {
    /// 0 if the register has never had a versioned write.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn get(&self, name: impl AsRef<[u8]>) -> Option<&[u8]> {
        self.fields.get(name.as_ref())
    }

    /// Names and values, in the order in which they were first set.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.fields.iter()
    }
}

/// A name that is given twice takes its last value.
fn gather(
    fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
) -> Result<Fields, Error> {
    let given = Vec::from_iter(fields);
    if given.is_empty() {
        return Err(Error::NoFields);
    }
    Fields::new(given.iter().map(|(name, value)| (name.as_ref(), value.as_ref())))
        .ok_or(Error::HashTooLarge)
}
