//! The operator's questions about what a member holds. They change nothing.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::Table;
use crate::{
    Authorship, Content, DiskStamp, Epoch, Fingerprint, Kept, Key, Kind, PasswordId, Prefixes,
    Record, Tag,
};

/// How many registers a member looks at for one reply. That many of the longest keys fit in a frame.
pub const INQUIRY_KEYS: usize = 4096;
/// The same, for a reply with values.
pub const INQUIRY_VALUES: usize = 256;

/// Where there is a `kept`, it names a [kept disk](Kept) to answer from, in place of the replica.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Inquiry {
    Outline {
        kept: Option<Epoch>,
    },
    /// The records in these buckets, from after this key of the first.
    List {
        kept: Option<Epoch>,
        buckets: Vec<u16>,
        after: Option<Key>,
        /// Only those that revoked passwords wrote, or may have.
        only_revoked: bool,
    },
    /// A key that the member lacks comes as a tombstone at its horizon, if it has one.
    Records(Vec<Key>),
    /// The whole records of those keys that it has.
    Values {
        kept: Option<Epoch>,
        keys: Vec<Key>,
    },
    /// The records that an erasure would remove, from after this key of this bucket.
    Matching {
        prefixes: Prefixes,
        bucket: u16,
        after: Option<Key>,
    },
    Kept,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    Outline(DiskOutline),
    /// With the question that gives the rest, if there is more.
    Records(Vec<RecordHeader>, Option<Inquiry>),
    Values(Vec<Record>),
    Kept(Vec<Kept>),
    /// The kept disk is being read, so ask again.
    Reading,
    /// There is no such kept disk.
    Gone,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DiskOutline {
    /// Of each bucket.
    pub fingerprints: Vec<Fingerprint>,
    pub horizon: Tag,
    /// As in its [stamp](DiskStamp).
    pub epoch: Epoch,
    pub gathered: Epoch,
}

/// A record without its value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordHeader {
    pub key: Key,
    pub tag: Tag,
    /// Its tag before an earlier release lifted it.
    pub first_tag: Tag,
    pub password: PasswordId,
    pub is_revoked: bool,
    pub content: Content,
    /// Of the value and its kind.
    pub value_hash: [u8; 16],
}

impl Inquiry {
    pub fn kept(&self) -> Option<Epoch> {
        match *self {
            Inquiry::Outline { kept }
            | Inquiry::List { kept, .. }
            | Inquiry::Values { kept, .. } => kept,
            Inquiry::Records(_) | Inquiry::Matching { .. } | Inquiry::Kept => None,
        }
    }

    pub(crate) fn answer(
        self,
        table: &Table,
        stamp: DiskStamp,
        kept_disks: Vec<Kept>,
        is_revoked: impl Fn(PasswordId) -> bool,
    ) -> Finding {
        let header = |record: Record| RecordHeader {
            is_revoked: is_revoked(record.authorship().password),
            ..RecordHeader::of(&record)
        };
        match self {
            Inquiry::Kept => Finding::Kept(kept_disks),
            Inquiry::Matching { prefixes, mut bucket, mut after } => {
                let (mut found, mut room) = (Vec::new(), INQUIRY_KEYS);
                while room > 0 && bucket < table.settings().buckets {
                    let (page, has_more) = table.page(bucket, after.as_deref(), room);
                    room -= page.len();
                    after = page.last().filter(|_| has_more).map(|it| Key::new(it.key()));
                    bucket += u16::from(!has_more);
                    let matching = page.iter().filter(|it| prefixes.would_remove(it));
                    found.extend(matching.map(|it| header(it.newest())));
                }
                let has_more = bucket < table.settings().buckets;
                let rest = has_more.then_some(Inquiry::Matching { prefixes, bucket, after });
                Finding::Records(found, rest)
            }
            Inquiry::Outline { .. } => Finding::Outline(DiskOutline {
                fingerprints: table.fingerprints().collect(),
                horizon: table.horizon(),
                epoch: stamp.epoch,
                gathered: stamp.gathered,
            }),
            Inquiry::Records(keys) => {
                let horizon = Some(table.horizon()).filter(|&it| it != Tag::NONE);
                let find = |key: &Key| {
                    table.newest(key).or_else(|| Some(Record::tombstone(key, horizon?)))
                };
                let held = keys.iter().take(INQUIRY_KEYS).filter_map(find);
                Finding::Records(held.map(header).collect(), None)
            }
            Inquiry::Values { keys, .. } => Finding::Values(
                keys.iter().take(INQUIRY_VALUES).filter_map(|key| table.newest(key)).collect(),
            ),
            Inquiry::List { kept, mut buckets, mut after, only_revoked } => {
                buckets.retain(|&bucket| bucket < table.settings().buckets);
                let (mut found, mut room) = (Vec::new(), INQUIRY_KEYS);
                while room > 0 && !buckets.is_empty() {
                    let (page, has_more) = table.page(buckets[0], after.as_deref(), room);
                    room -= page.len();
                    after = page.last().filter(|_| has_more).map(|it| Key::new(it.key()));
                    if !has_more {
                        buckets.remove(0);
                    }
                    let wanted = page.iter().filter(|it| {
                        let author = it.packed().authorship();
                        let is_unknown =
                            author == Authorship::default() && is_write(it.newest_tag());
                        !only_revoked || is_revoked(author.password) || is_unknown
                    });
                    found.extend(wanted.map(|it| header(it.newest())));
                }
                let has_more = !buckets.is_empty();
                let rest = has_more.then_some(Inquiry::List { kept, buckets, after, only_revoked });
                Finding::Records(found, rest)
            }
        }
    }
}

/// The records that members and the operator make have no author either.
fn is_write(tag: Tag) -> bool {
    !tag.is_horizon()
        && !tag.is_disputed()
        && tag != Tag::LOWEST
        && tag != Tag::of_reset(tag.epoch, 0)
}

impl RecordHeader {
    pub fn of(record: &Record) -> RecordHeader {
        let parts = record.parts();
        let mut hasher = blake3::Hasher::new();
        let hash =
            hasher.update(&[(parts.kind == Kind::Hash).into()]).update(parts.body).finalize();
        RecordHeader {
            key: Key::new(parts.key),
            tag: parts.tag,
            first_tag: record.first_tag(),
            password: parts.authorship.password,
            is_revoked: false,
            content: parts.content,
            value_hash: *hash.as_bytes().first_chunk().expect("32 bytes"),
        }
    }

    pub fn is_tombstone(&self) -> bool {
        self.content == Content::Tombstone
    }
}
