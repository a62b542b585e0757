//! The form in which the messages of reads and writes travel, many to a batch.
//!
//! A message is its kind, a mask, some words of 64 bits, and a tail with its key or its records. The mask says which
//! words differ from those of the link's last message of that kind, and only they are sent. Epochs, memberships,
//! limits and the upper halves of ids seldom do.
//!
//! A batch is only transport. Each message comes out as it went in, and in its turn.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Answer, Confirmation, Exposure, Key, Limits, MAX_KEY_BYTES, Message, Newest, Parent, Prepare,
    Promised, Proposal, Reading, Record, Request, RoundId, Tag,
};

const READ: u8 = 0;
const COMPARE: u8 = 1;
const QUERY: u8 = 2;
const STORE: u8 = 3;
const CONFIRM: u8 = 4;
const SETTLE: u8 = 5;
const READING: u8 = 6;
const NEWEST: u8 = 7;
const STORED: u8 = 8;
const CONFIRMED: u8 = 9;

const KINDS: usize = 10;
const MOST_WORDS: usize = u16::BITS as usize;
const HEAD_BYTES: usize = 3;
const WORD_BYTES: usize = size_of::<u64>();

/// What each end remembers of one link: the words of its last message of each kind.
#[derive(Default)]
pub struct FlatStream([[u64; MOST_WORDS]; KINDS]);

/// No kind of message is in both, so a receiver may unpack those of reads ahead of their turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchKind {
    Reads,
    Writes,
}

impl FlatStream {
    /// `None` unless [`FlatStream::pack`] takes it. The others are rare or large.
    #[inline]
    pub fn batch_for(message: &Message) -> Option<BatchKind> {
        match message {
            Message::Request { request, .. } => match request {
                Request::Read { .. } | Request::Compare { .. } => Some(BatchKind::Reads),
                Request::Query { prepare: Some(prepare), .. } if !prepare.attempts.is_empty() => {
                    None
                }
                Request::Query { .. } | Request::Store { .. } | Request::Confirm { .. } => {
                    Some(BatchKind::Writes)
                }
                Request::List { .. } | Request::RaiseLimits { .. } | Request::Follow { .. } => None,
            },
            Message::Reply { reply: Ok((_, answer)), .. } => match answer {
                Answer::Read(_) => Some(BatchKind::Reads),
                Answer::Newest(_) | Answer::Stored { .. } | Answer::Confirmed => {
                    Some(BatchKind::Writes)
                }
                _ => None,
            },
            Message::Settle { .. } => Some(BatchKind::Writes),
            _ => None,
        }
    }

    /// # Panics
    /// Unless the message has [a flat form](FlatStream::batch_for).
    pub fn pack(&mut self, message: &Message, out: &mut Vec<u8>) {
        match *message {
            Message::Request { round, shard, membership, ref request } => {
                self.pack_request(round, shard, membership, request, out)
            }
            Message::Reply { round, reply: Ok((epoch, ref answer)) } => {
                let [low, high] = halves(round);
                self.pack_answer([low, high, epoch], answer, out)
            }
            Message::Settle { shard, epoch, ref key, tag, limits } => {
                let head = [quarters([shard, key.len() as u16, 0, 0]), epoch];
                self.put::<10>(SETTLE, &[&head, &tag.words(), &limits.words()], out);
                out.extend_from_slice(key);
            }
            _ => unreachable!("it has no flat form"),
        }
    }

    /// Begins to load a batch that may have waited for long.
    pub fn prefetch(batch: &[u8]) {
        crate::table::fetch(batch);
    }

    /// Takes one message off the front of `input`, and gives it. `None` if that is malformed.
    #[inline]
    pub fn unpack(&mut self, input: &mut &[u8], give: &mut impl FnMut(Message)) -> Option<()> {
        let &[kind, low, high] = take(input)?;
        let words = self.0.get_mut(usize::from(kind))?;
        let mut mask = u16::from_le_bytes([low, high]);
        while mask != 0 {
            words[mask.trailing_zeros() as usize % MOST_WORDS] = u64::from_le_bytes(*take(input)?);
            mask &= mask - 1;
        }
        let words = &mut Words(words);
        give(match kind {
            SETTLE => {
                let [shard, key_bytes, ..] = words.quarters();
                let (epoch, tag, limits) = (words.next(), words.tag(), words.limits());
                Message::Settle { shard, epoch, key: take_key(key_bytes, input)?, tag, limits }
            }
            READ..=CONFIRM => {
                let (round, membership, head) = (words.wide(), words.next(), words.quarters());
                let request = unpack_request(kind, head, words, input)?;
                Message::Request { round, shard: head[0], membership, request }
            }
            _ => {
                let (round, epoch) = (words.wide(), words.next());
                Message::Reply { round, reply: Ok((epoch, unpack_answer(kind, words, input)?)) }
            }
        });
        Some(())
    }

    #[inline]
    fn pack_request(
        &mut self,
        round: RoundId,
        shard: u16,
        membership: u64,
        request: &Request,
        out: &mut Vec<u8>,
    ) {
        let [low, high] = halves(round);
        let head = |length: usize, flags: u16, node: u16| {
            [low, high, membership, quarters([shard, length as u16, flags, node])]
        };
        let key = match *request {
            Request::Read { ref key, have } => {
                self.put::<9>(READ, &[&head(key.len(), 0, 0), &have.words()], out);
                key
            }
            Request::Compare { ref key, have, digest } => {
                let head = head(key.len(), 0, 0);
                self.put::<11>(COMPARE, &[&head, &have.words(), &halves(digest)], out);
                key
            }
            Request::Query { ref key, version, size_bytes, ref prepare } => {
                let (flags, proposal, (epoch, limits)) = match prepare {
                    Some(it) => (bits([true, it.is_a_change, it.reserves]), it.proposal, it.limits),
                    None => Default::default(),
                };
                let (head, rest) = (head(key.len(), flags, 0), [version, size_bytes.into(), epoch]);
                self.put::<13>(QUERY, &[&head, &rest, &proposal.words(), &limits.words()], out);
                key
            }
            Request::Store { epoch, ref record, parent, limits } => {
                let (flags, parent) = match parent {
                    Parent::Unknown => (0, Proposal::default()),
                    Parent::None => (1, Proposal::default()),
                    Parent::Record(parent) => (2, parent),
                    Parent::Repeated(parent) => (3, parent),
                };
                let head = head(record.size_bytes(), flags, 0);
                self.put::<11>(STORE, &[&head, &[epoch], &parent.words(), &limits.words()], out);
                return out.extend_from_slice(record.as_bytes());
            }
            Request::Confirm { epoch, ref key, incarnation, confirmation } => {
                let Confirmation { tag, attempt, decider } = confirmation;
                let flags = bits([incarnation.is_some(), decider.is_some()]);
                let head = head(key.len(), flags, decider.unwrap_or(0));
                let [stored, attempt] = [incarnation.unwrap_or(0), attempt].map(halves);
                self.put::<14>(CONFIRM, &[&head, &[epoch], &stored, &tag.words(), &attempt], out);
                key
            }
            _ => unreachable!("it has no flat form"),
        };
        out.extend_from_slice(key);
    }

    #[inline]
    fn pack_answer(&mut self, head: [u64; 3], answer: &Answer, out: &mut Vec<u8>) {
        let tail = match *answer {
            Answer::Confirmed => return self.put::<3>(CONFIRMED, &[&head], out),
            Answer::Stored { incarnation, lacks_room } => {
                let rest = [lacks_room.into()];
                return self.put::<6>(STORED, &[&head, &halves(incarnation), &rest], out);
            }
            Answer::Read(Reading { exposed, ref settled, ref unsettled, lacks }) => {
                self.put::<8>(READING, &[&head, &exposed.firm.words()], out);
                (exposed.conditional, settled, unsettled, lacks).serialize(out)
            }
            Answer::Newest(ref newest) => {
                let Newest { tag, is_settled, no_room, era, promised, .. } = *newest;
                let Promised { counter, minimum, reserved } = promised;
                let rest = [bits([is_settled, no_room]).into(), era, counter, minimum];
                self.put::<15>(NEWEST, &[&head, &tag.words(), &rest, &reserved.words()], out);
                (newest.promise, &newest.found).serialize(out)
            }
            _ => unreachable!("it has no flat form"),
        };
        tail.expect("a vector takes every write");
    }

    /// The `groups` have `N` words in all. Each word is written, and then kept only if it differs, which needs no branch.
    #[inline(always)]
    fn put<const N: usize>(&mut self, kind: u8, groups: &[&[u64]], out: &mut Vec<u8>) {
        let (start, last) = (out.len(), &mut self.0[usize::from(kind)]);
        out.resize(start + HEAD_BYTES + N * WORD_BYTES, 0);
        let room = &mut out[start..][..HEAD_BYTES + N * WORD_BYTES];
        let (mut length, mut mask, mut place) = (HEAD_BYTES, 0, 0);
        for group in groups {
            for &word in *group {
                let differs = std::mem::replace(&mut last[place], word) != word;
                room[length..][..WORD_BYTES].copy_from_slice(&word.to_le_bytes());
                length += usize::from(differs) * WORD_BYTES;
                mask |= u16::from(differs) << place;
                place += 1;
            }
        }
        let [low, high] = mask.to_le_bytes();
        room[..HEAD_BYTES].copy_from_slice(&[kind, low, high]);
        out.truncate(start + length);
    }
}

#[inline(always)]
fn unpack_request(
    kind: u8,
    [_, length, flags, node]: [u16; 4],
    words: &mut Words,
    input: &mut &[u8],
) -> Option<Request> {
    let flag = |place: u16| flags >> place & 1 == 1;
    if kind == STORE {
        let (epoch, parent, limits) = (words.next(), words.proposal(), words.limits());
        let parents =
            [Parent::Unknown, Parent::None, Parent::Record(parent), Parent::Repeated(parent)];
        let parent = *parents.get(usize::from(flags))?;
        let record = Record::from_bytes(input.split_off(..length.into())?)?;
        return Some(Request::Store { epoch, record, parent, limits });
    }
    let key = take_key(length, input)?;
    Some(match kind {
        READ => Request::Read { key, have: words.tag() },
        COMPARE => Request::Compare { key, have: words.tag(), digest: words.wide() },
        QUERY => {
            let (version, size_bytes, epoch) = (words.next(), words.next() as u32, words.next());
            let (proposal, limits) = (words.proposal(), (epoch, words.limits()));
            let (is_a_change, reserves, attempts) = (flag(1), flag(2), Vec::new());
            let prepare = || Prepare { proposal, is_a_change, reserves, limits, attempts };
            Request::Query { key, version, size_bytes, prepare: flag(0).then(prepare) }
        }
        _ => {
            let (epoch, incarnation) = (words.next(), flag(0).then_some(words.wide()));
            let (tag, attempt, decider) = (words.tag(), words.wide(), flag(1).then_some(node));
            let confirmation = Confirmation { tag, attempt, decider };
            Request::Confirm { epoch, key, incarnation, confirmation }
        }
    })
}

#[inline(always)]
fn unpack_answer(kind: u8, words: &mut Words, input: &mut &[u8]) -> Option<Answer> {
    Some(match kind {
        STORED => Answer::Stored { incarnation: words.wide(), lacks_room: words.next() != 0 },
        READING => {
            let (conditional, settled, unsettled, lacks) =
                BorshDeserialize::deserialize(input).ok()?;
            let exposed = Exposure { firm: words.tag(), conditional };
            Answer::Read(Reading { exposed, settled, unsettled, lacks })
        }
        NEWEST => {
            let (tag, flags, era) = (words.tag(), words.next(), words.next());
            let [is_settled, no_room] = [0, 1].map(|place| flags >> place & 1 == 1);
            let promised = Promised {
                counter: words.next(),
                minimum: words.next(),
                reserved: words.proposal(),
            };
            let (promise, found) = BorshDeserialize::deserialize(input).ok()?;
            let newest = Newest { tag, is_settled, no_room, found, era, promise, promised };
            Answer::Newest(newest)
        }
        _ => Answer::Confirmed,
    })
}

/// Those of one message that have yet to be read.
struct Words<'a>(&'a [u64]);

impl Words<'_> {
    #[inline(always)]
    fn next(&mut self) -> u64 {
        *self.0.split_off_first().expect("no kind has more than a mask has bits")
    }

    #[inline(always)]
    fn wide(&mut self) -> u128 {
        u128::from(self.next()) | u128::from(self.next()) << u64::BITS
    }

    #[inline(always)]
    fn quarters(&mut self) -> [u16; 4] {
        let word = self.next();
        [word as u16, (word >> 16) as u16, (word >> 32) as u16, (word >> 48) as u16]
    }

    #[inline(always)]
    fn proposal(&mut self) -> Proposal {
        Proposal { counter: self.next(), writer: self.wide() }
    }

    #[inline(always)]
    fn tag(&mut self) -> Tag {
        Tag { epoch: self.next(), version: self.next(), counter: self.next(), writer: self.wide() }
    }

    #[inline(always)]
    fn limits(&mut self) -> Limits {
        Limits { counters: [self.next(), self.next()], of_earlier_memberships: self.next() }
    }
}

impl Tag {
    fn words(self) -> [u64; 5] {
        let [low, high] = halves(self.writer);
        [self.epoch, self.version, self.counter, low, high]
    }
}

impl Proposal {
    fn words(self) -> [u64; 3] {
        let [low, high] = halves(self.writer);
        [self.counter, low, high]
    }
}

impl Limits {
    fn words(self) -> [u64; 3] {
        [self.counters[0], self.counters[1], self.of_earlier_memberships]
    }
}

fn halves(number: u128) -> [u64; 2] {
    [number as u64, (number >> u64::BITS) as u64]
}

fn quarters(parts: [u16; 4]) -> u64 {
    parts.into_iter().rfold(0, |word, part| word << u16::BITS | u64::from(part))
}

fn bits<const N: usize>(flags: [bool; N]) -> u16 {
    flags.into_iter().rfold(0, |bits, flag| bits << 1 | u16::from(flag))
}

fn take<'a, const N: usize>(input: &mut &'a [u8]) -> Option<&'a [u8; N]> {
    input.split_off(..N)?.first_chunk()
}

#[inline(always)]
fn take_key(length: u16, input: &mut &[u8]) -> Option<Key> {
    input.split_off(..length.into()).filter(|it| it.len() <= MAX_KEY_BYTES).map(Key::new)
}
