//! Which write puts a backup's value back in force. A version cannot go down, so it takes the next one.

use super::line::Register;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Restore {
    /// Only the registers that have no value now
    Deleted,
    /// Every register whose value differs from the file's. This undoes later writes too
    Changed,
}

impl Restore {
    /// The version at which to write `saved`, or `None` to leave the register as it is `now`.
    pub fn version(self, saved: &Register, now: &Register) -> Option<u64> {
        match self {
            Restore::Deleted if now.value.is_some() => None,
            _ if saved.version > now.version => Some(saved.version),
            _ if saved.value == now.value => None,
            _ if now.version == 0 => Some(0),
            _ => Some(now.version + 1),
        }
    }
}
