//! One replica's view of one register: `newest`, `exposed` and `settled`.

use smallvec::{SmallVec, smallvec};

use crate::protocol::exposure::Confirmations;
use crate::table::Packed;
use crate::{Content, Exposure, Held, Record, Tag};

/// Overlapping writes kept beside the newest, so that each can be settled as it completes and
/// readers of a hot register need not wait for the last of them.
const MAX_UNSETTLED: usize = 256;

/// Always holds at least one record. The three views differ only while a write is under way, so
/// at rest a register is just its record in the table's pages. Methods that return a [`Record`] copy it from there.
#[derive(Clone, Copy)]
pub(crate) struct Register<'a> {
    newest: Packed<'a>,
    pending: Option<&'a Pending>,
}

/// Of a register's newest record. The higher record has the higher summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Summary {
    pub rank: (Tag, bool),
    pub size_bytes: usize,
}

/// What a register holds besides while a write is under way.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pending {
    settled: Option<Record>,
    /// In rising order, and all above the settled record.
    records: SmallVec<[Record; 1]>,
    pub confirmations: Confirmations,
    /// A sweep has passed since the newest record came.
    swept: bool,
    /// The member's horizon when a store brought the key. It stands for the settled record until there is one.
    pub absent_at: Tag,
}

impl<'a> Register<'a> {
    pub fn new(newest: Packed<'a>, pending: Option<&'a Pending>) -> Register<'a> {
        Register { newest, pending }
    }

    pub fn key(&self) -> &'a [u8] {
        self.newest.key
    }

    /// The highest record stored.
    pub fn newest(&self) -> Record {
        self.pending.map_or_else(|| self.newest.unpack(), |pending| pending.newest().clone())
    }

    /// The newest record, without a copy.
    pub fn packed(&self) -> &Packed<'a> {
        &self.newest
    }

    pub fn newest_tag(&self) -> Tag {
        self.newest.tag
    }

    /// Of the newest record.
    pub fn content(&self) -> Content {
        self.newest.content()
    }

    /// Of the newest record.
    pub fn rank(&self) -> (Tag, bool) {
        (self.newest.tag, self.content() != Content::Bare)
    }

    /// Of the newest record.
    pub fn size_bytes(&self) -> usize {
        self.newest.size_bytes()
    }

    pub fn summary(&self) -> Summary {
        Summary { rank: self.rank(), size_bytes: self.size_bytes() }
    }

    /// The highest record known to be complete.
    pub fn settled(&self) -> Option<Record> {
        self.settled_in_place().map(Held::to_record)
    }

    pub fn settled_in_place(&self) -> Option<Held<'_>> {
        self.pending.map_or(Some((&self.newest).into()), |it| it.settled().map(Held::from))
    }

    pub fn settled_tag(&self) -> Tag {
        self.pending.map_or(self.newest.tag, |pending| Tag::of(pending.settled()))
    }

    pub fn settled_content(&self) -> Option<Content> {
        self.pending.map_or(Some(self.content()), |pending| pending.settled().map(Record::content))
    }

    pub fn has_bare_tag(&self) -> bool {
        [Some(self.content()), self.settled_content()].contains(&Some(Content::Bare))
    }

    pub fn exposed(&self) -> Exposure {
        let settled = self.settled_tag();
        let pending = self.pending.map(|it| it.confirmations.exposure(settled.max(it.absent_at)));
        pending.unwrap_or(Exposure::firm(settled))
    }

    pub fn unsettled(&self) -> &'a [Record] {
        self.pending.map_or(&[], |pending| &pending.records)
    }

    pub fn pending(&self) -> Option<&'a Pending> {
        self.pending
    }

    pub fn is_settled(&self) -> bool {
        self.pending.is_none()
    }

    /// An unsettled tombstone may never be complete, and a versioned one blocks late writes.
    pub fn is_forgettable(&self, horizon: Tag) -> bool {
        let tag = self.newest.tag;
        self.content() == Content::Tombstone
            && self.is_settled()
            && tag.version == 0
            && tag <= horizon
    }

    pub fn find(&self, tag: Tag) -> Option<Record> {
        let unsettled = self.unsettled().iter().find(|record| record.tag() == tag);
        unsettled.cloned().or_else(|| (self.settled_tag() == tag).then(|| self.settled())?)
    }
}

impl Summary {
    /// [`Tag::NONE`] for no record.
    pub fn tag_of(summary: Option<Summary>) -> Tag {
        summary.map_or(Tag::NONE, |it| it.rank.0)
    }
}

impl Pending {
    /// `record` is above `settled`.
    pub fn new(settled: Option<Record>, record: Record) -> Pending {
        let (records, confirmations) = (smallvec![record], Confirmations::default());
        Pending { settled, records, confirmations, swept: false, absent_at: Tag::NONE }
    }

    #[inline]
    pub fn newest(&self) -> &Record {
        self.records.last().or(self.settled()).expect("a register holds a record")
    }

    pub fn settled(&self) -> Option<&Record> {
        self.settled.as_ref()
    }

    /// The memory of its records, which are all beside the copy of the newest in the table's pages.
    #[inline]
    pub fn record_bytes(&self) -> usize {
        self.records.iter().chain(&self.settled).map(Record::size_bytes).sum()
    }

    /// Whether the register has come to rest.
    pub fn is_over(&self) -> bool {
        self.records.is_empty()
    }

    pub fn store(&mut self, record: Record) {
        if record.tag() < self.absent_at {
            return;
        }
        if self.settled().is_some_and(|settled| record.tag() <= settled.tag()) {
            if record.outranks(self.settled()) {
                self.settled = Some(record);
            }
            return;
        }
        match self.records.binary_search_by_key(&record.tag(), Record::tag) {
            Ok(index) if record.outranks(self.records.get(index)) => self.records[index] = record,
            Ok(_) => {}
            Err(index) => {
                self.swept &= index < self.records.len();
                self.records.insert(index, record);
            }
        }
        if self.records.len() > MAX_UNSETTLED {
            self.records.remove(0);
        }
    }

    /// Does nothing if the record is not held: the next catch-up will bring it.
    pub fn settle(&mut self, tag: Tag) {
        let Ok(index) = self.records.binary_search_by_key(&tag, Record::tag) else { return };
        self.settled = Some(self.records.remove(index));
        if index > 0 {
            self.records.drain(..index);
        }
        self.confirmations.on_settled(tag);
    }

    /// True from the second sweep that finds the same newest record unsettled.
    pub fn sweep(&mut self) -> bool {
        std::mem::replace(&mut self.swept, true)
    }
}
