//! How large the records are that a loop's operations have lately found.
//!
//! It goes by replies and not by outcomes, since records pile up just when operations do not end.

use pawl_core::{Answer, Found, Lack, Message, Record};

/// The mean is over about a turn's operations.
const SPAN: usize = 256;

#[derive(Default)]
pub(crate) struct RecordSizes {
    sum: usize,
}

impl RecordSizes {
    pub fn mean_bytes(&self) -> usize {
        self.sum / SPAN
    }

    /// Most members send only a tag, which says nothing of the size.
    #[inline]
    pub fn on_message(&mut self, message: &Message) {
        let Message::Reply { reply: Ok((_, answer)), .. } = message else { return };
        let is_absent = match answer {
            Answer::Read(it) | Answer::AtRest(it, _) => it.lacks == Lack::Record,
            Answer::Newest(it) => {
                matches!(it.found, Found::Nothing | Found::Withheld { has_value: false })
            }
            _ => false,
        };
        if let Some(bytes) = answer.record().map(Record::size_bytes).or(is_absent.then_some(0)) {
            self.sum = self.sum - self.mean_bytes() + bytes;
        }
    }
}
