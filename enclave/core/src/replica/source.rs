//! The peer's side of a [transfer](super::transfer). It keeps no state, and does a bounded amount of work for a pull.

use super::{Replica, Response};
use crate::table::Table;
use crate::table::register::Register;
use crate::{
    Checksum, Difference, Epoch, HashRange, Message, Micros, Page, Pull, Question, RangeAnswer,
    RecordWriter, RoundId, Run, Settings, ShardId,
};

/// One answer divides a range by at most so many bits.
pub(super) const MOST_BITS: u8 = 4;

/// Each question may take both members through a few dozen registers, the one that asks under the shard's lock.
const QUESTION_TIME: Micros = 8;

/// In one pull. They are to take about as long as its round trip, which would otherwise be most of a transfer's time.
pub(super) fn most_questions(settings: &Settings, distance: Micros) -> usize {
    settings.page_keys.min((distance / QUESTION_TIME).clamp(32, 256) as usize)
}

/// A page as of the moment at which it was asked for. It shares the segments that it needs with the
/// member's table, so no reader waits while their records are gone through.
pub struct PageDraft {
    pub(super) round: RoundId,
    pub(super) shard: ShardId,
    pub(super) generation: Epoch,
    pub(super) page: Option<Draft>,
}

#[expect(clippy::large_enum_variant, reason = "it is taken apart at once")]
pub(super) enum Draft {
    Done(Page),
    Ranges(Table, Vec<(HashRange, Question)>),
}

impl PageDraft {
    pub fn finish(self) -> Response {
        let PageDraft { round, shard, generation, page } = self;
        let page = page.map(|draft| match draft {
            Draft::Done(page) => page,
            Draft::Ranges(table, questions) => {
                Page::Ranges(answer(&table, questions), table.horizon())
            }
        });
        Response { message: Message::Page { round, shard, generation, page }, after: 0 }
    }
}

pub(super) fn serve(table: &Table, replica: &Replica, pull: Pull) -> Draft {
    match pull {
        Pull::Fingerprint | Pull::Promise(_) => Draft::Done(Page::Fingerprint {
            fingerprint: table.fingerprint(),
            usage: table.usage(),
            limits: replica.limits(),
            horizon: table.horizon(),
        }),
        Pull::Ranges(mut questions, _) => {
            questions.truncate(most_questions(table.settings(), Micros::MAX));
            Draft::Ranges(table.share(questions.iter().map(|it| it.0.positions())), questions)
        }
    }
}

fn answer(table: &Table, questions: Vec<(HashRange, Question)>) -> Vec<RangeAnswer> {
    let (mut answers, mut room) = (Vec::new(), table.settings().page_bytes);
    for (range, question) in questions {
        answers.push(match question {
            Question::Parts { bits } => parts(table, range, bits),
            Question::Records { held } => match difference(table, range, held, &mut room) {
                Some(difference) => RangeAnswer::Records(difference),
                None if answers.is_empty() => parts(table, range, 1),
                None => break,
            },
        });
    }
    answers
}

fn parts(table: &Table, range: HashRange, bits: u8) -> RangeAnswer {
    let parts = range.split(bits.clamp(1, MOST_BITS));
    RangeAnswer::Parts(parts.map(|part| table.range_fingerprint(part)).collect())
}

/// `None` if the `room` runs out before the last register that must be sent.
fn difference(
    table: &Table,
    range: HashRange,
    mut held: Vec<Checksum>,
    room: &mut usize,
) -> Option<Difference> {
    held.truncate(table.settings().leaf_keys());
    held.sort_unstable();
    held.dedup();
    let (mut sent, mut shared, mut is_found) = (Vec::new(), Vec::new(), vec![false; held.len()]);
    let find = |register: &Register| {
        held.first().and_then(|_| held.binary_search(&table.checksum(register)).ok())
    };
    for register in table.range(range) {
        if let Some(place) = find(&register) {
            is_found[place] = true;
            shared.push(register);
        } else if *room == 0 && range.depth() < HashRange::MAX_DEPTH {
            return None;
        } else {
            *room = room.saturating_sub(sent_bytes(&register));
            sent.push(register);
        }
    }
    let (mut writer, mut unsettled) = (RecordWriter::default(), Vec::new());
    let mut settled = Vec::with_capacity(sent.iter().map(sent_bytes).sum());
    for register in &sent {
        let Some(pending) = register.pending() else {
            register.packed().with_parts(|record| writer.write(record, &mut settled));
            continue;
        };
        pending.settled().inspect(|record| writer.write(&record.parts(), &mut settled));
        unsettled.push(pending.newest().clone());
    }
    let lacked = held.into_iter().zip(is_found).filter(|it| !it.1).map(|it| it.0).collect();
    let rest = table.part_fingerprint(range, &shared, &sent);
    Some(Difference { settled: Run(settled), unsettled, lacked, rest })
}

fn sent_bytes(register: &Register) -> usize {
    let below = register.pending().and_then(|it| it.settled());
    register.size_bytes() + below.map_or(0, |it| it.size_bytes())
}
