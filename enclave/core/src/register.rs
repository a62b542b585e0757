//! One replica's view of one register: `newest`, `exposed` and `settled`.

use crate::exposure::Confirmations;
use crate::{Exposure, Record, Tag};

/// Overlapping writes kept beside the newest, so that each can be settled as it completes and
/// readers of a hot register need not wait for the last of them.
const MAX_UNSETTLED: usize = 256;

/// Always holds at least one record. The three views differ only while a write is under way, so
/// at rest a register is one pointer to its settled record.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Register {
    settled: Option<Record>,
    pending: Option<Box<Pending>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Pending {
    /// In rising order, all above the settled record, none of them bare, and never empty.
    records: Vec<Record>,
    confirmations: Confirmations,
    /// A sweep has passed since the newest record came.
    swept: bool,
}

impl Register {
    pub fn new(record: Record, is_settled: bool) -> Register {
        if is_settled {
            return Register { settled: Some(record), pending: None };
        }
        let pending = Pending { records: vec![record], ..Pending::default() };
        Register { settled: None, pending: Some(Box::new(pending)) }
    }

    pub fn key(&self) -> &[u8] {
        self.newest().key()
    }

    /// The highest record stored.
    pub fn newest(&self) -> &Record {
        self.unsettled().last().or(self.settled.as_ref()).expect("a register holds a record")
    }

    /// The highest record known to be complete.
    pub fn settled(&self) -> Option<&Record> {
        self.settled.as_ref()
    }

    pub fn exposed(&self) -> Exposure {
        let settled = Tag::of(self.settled());
        let pending = self.pending.as_ref();
        pending.map_or(Exposure::firm(settled), |pending| pending.confirmations.exposure(settled))
    }

    pub fn unsettled(&self) -> &[Record] {
        self.pending.as_ref().map_or(&[], |pending| &pending.records)
    }

    pub fn is_settled(&self) -> bool {
        self.pending.is_none()
    }

    pub fn find(&self, tag: Tag) -> Option<&Record> {
        self.settled.iter().chain(self.unsettled()).find(|record| record.tag() == tag)
    }

    pub fn store(&mut self, record: Record) {
        if record.tag() <= Tag::of(self.settled()) {
            if record.outranks(self.settled()) {
                self.settled = Some(record);
            }
            return;
        }
        let pending = self.pending.get_or_insert_default();
        if let Err(index) = pending.records.binary_search_by_key(&record.tag(), Record::tag) {
            pending.swept &= index < pending.records.len();
            pending.records.insert(index, record);
        }
        if pending.records.len() > MAX_UNSETTLED {
            pending.records.remove(0);
        }
    }

    /// `None` at rest, when the settled record says all that there is to say.
    pub fn confirmations(&mut self) -> Option<&mut Confirmations> {
        self.pending.as_mut().map(|pending| &mut pending.confirmations)
    }

    /// Does nothing if the record is not held: the next catch-up will bring it.
    pub fn settle(&mut self, tag: Tag) {
        let Some(pending) = &mut self.pending else { return };
        let Ok(index) = pending.records.binary_search_by_key(&tag, Record::tag) else { return };
        self.settled = pending.records.drain(..=index).next_back();
        pending.confirmations.on_settled(tag);
        if pending.records.is_empty() {
            self.pending = None;
        }
    }

    /// True from the second sweep that finds the same newest record unsettled.
    pub fn sweep(&mut self) -> bool {
        self.pending.as_mut().is_some_and(|pending| std::mem::replace(&mut pending.swept, true))
    }
}
