//! The list of users, as the operator signs it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::Lineage;
use serde::{Deserialize, Serialize};

use crate::{Signable, User};

/// Stands in the serial's place if the histories come first. No serial is so high.
const HAS_HISTORIES: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserList {
    /// The ancestors of the history that it was signed in, and then that history. Without them, a list that a restore
    /// has undone would come back if a wrong clock had dated it later. File formats 1 and 2 have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    histories: Vec<u64>,
    pub serial: u64,
    pub users: Vec<User>,
}

impl UserList {
    pub fn new(serial: u64, users: Vec<User>, manifest: &Lineage) -> UserList {
        let histories = manifest.ancestors.iter().copied().chain([manifest.history]).collect();
        UserList { histories, serial, users }
    }

    pub fn lineage(&self) -> Lineage {
        let (&history, ancestors) = self.histories.split_last().unwrap_or((&0, &[]));
        Lineage { history, ancestors: ancestors.into(), ..Lineage::default() }.of_list(self.serial)
    }
}

impl Signable for UserList {
    const PURPOSE: &'static str = "access";
}

/// A list without histories keeps its bytes, since its signature covers them.
impl BorshSerialize for UserList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.histories.is_empty() {
            BorshSerialize::serialize(&(HAS_HISTORIES, &self.histories), writer)?;
        }
        BorshSerialize::serialize(&(self.serial, &self.users), writer)
    }
}

impl BorshDeserialize for UserList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<UserList> {
        let (histories, serial) = match u64::deserialize_reader(reader)? {
            HAS_HISTORIES => <(Vec<u64>, u64)>::deserialize_reader(reader)?,
            serial => (Vec::new(), serial),
        };
        Ok(UserList { histories, serial, users: Vec::deserialize_reader(reader)? })
    }
}
