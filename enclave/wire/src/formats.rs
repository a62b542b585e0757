//! Which peer format two builds speak to each other.

use pawl_trust::Manifest;

/// Raised with any change to what is sent after the formats.
pub const FORMAT_VERSION: u32 = 14;
/// For an upgrade of one node at a time, a release must still speak the newest format of the release
/// before it. Otherwise the cluster is stopped, replaced and resumed.
pub const OLDEST_FORMAT: u32 = 14;

/// The formats that one end will speak, both limits included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    pub oldest: u32,
    pub newest: u32,
}

impl Formats {
    /// Those of this build that the manifest allows. There may be none.
    pub fn under(manifest: &Manifest) -> Formats {
        Formats { oldest: OLDEST_FORMAT.max(manifest.lowest_peer_format), newest: FORMAT_VERSION }
    }

    pub fn is_empty(self) -> bool {
        self.newest < self.oldest
    }

    /// The highest that both ends speak.
    pub fn agree(self, theirs: Formats) -> Option<u32> {
        let highest = self.newest.min(theirs.newest);
        (highest >= self.oldest.max(theirs.oldest)).then_some(highest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbouring_releases_agree_until_the_older_format_is_shut_out() {
        let formats = |oldest, newest| Formats { oldest, newest };
        for (one, other, agreed) in [
            (formats(6, 7), formats(6, 7), Some(7)),
            (formats(6, 7), formats(5, 6), Some(6)),
            (formats(7, 7), formats(5, 6), None),
            (formats(7, 6), formats(6, 7), None),
        ] {
            assert_eq!((one.agree(other), other.agree(one)), (agreed, agreed));
        }
    }
}
