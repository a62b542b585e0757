//! Writes that take effect only if the register holds what the caller expects.

use pawl_core::{Command, Test};

use crate::client::string;
use crate::{Client, Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition<'a> {
    Always,
    /// `NX`.
    Absent,
    /// `XX`.
    Present,
    /// `IFEQ`.
    Equals(&'a [u8]),
}

impl Client {
    /// Atomically writes a register that has no version, or deletes it if `value` is `None`, provided that
    /// the condition holds. Says whether it did.
    ///
    /// After [`Error::Uncertain`], a second try may find the first one's value and say no. So write a value
    /// that you can recognise, and use [`Client::swap_if`].
    pub async fn set_if(
        &self,
        key: impl AsRef<[u8]>,
        condition: Condition<'_>,
        value: Option<&[u8]>,
    ) -> Result<bool, Error> {
        Ok(self.change(key.as_ref(), condition.command(value, false)?).await?.0 > 0)
    }

    /// As [`Client::set_if`], but gives the value that it found, as `SET` with `GET` does.
    pub async fn swap_if(
        &self,
        key: impl AsRef<[u8]>,
        condition: Condition<'_>,
        value: Option<&[u8]>,
    ) -> Result<Option<Vec<u8>>, Error> {
        Ok(self.change(key.as_ref(), condition.command(value, true)?).await?.1.map(Vec::from))
    }
}

impl Condition<'_> {
    fn command(self, value: Option<&[u8]>, returns_old: bool) -> Result<Command, Error> {
        let test = match self {
            Condition::Always => Test::Always,
            Condition::Absent => Test::Absent,
            Condition::Present => Test::Present,
            Condition::Equals(old) => Test::Equals(string(old)?),
        };
        Ok(Command::PutIf { test, value: value.map(string).transpose()?, returns_old })
    }
}
