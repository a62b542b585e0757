//! Messages come out of a batch as they went in, however the stream is cut, and damaged batches are refused.

use pawl_core::{
    Answer, BatchKind, Confirmation, Descent, Exposure, Found, Key, Lack, Limits, MAX_KEY_BYTES,
    Message, Newest, Parent, Prepare, Promise, Promised, Proposal, Reading, Record, Refusal,
    Request, Tag,
};
use pawl_wire::{Decoder, Encoder, Frame, MAX_FRAME_BYTES, Piece, encode};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

/// Half of the words are from a few, so that some repeat those of the message before.
struct Dice(std::vec::IntoIter<u64>);

impl Dice {
    fn word(&mut self) -> u64 {
        let word = self.0.next().expect("there are enough");
        if word.is_multiple_of(2) { word >> 1 & 1 } else { word.rotate_right(7) }
    }

    fn wide(&mut self) -> u128 {
        u128::from(self.word()) << 64 | u128::from(self.word())
    }

    fn flag(&mut self) -> bool {
        self.word() % 2 == 1
    }

    fn maybe<T>(&mut self, make: impl FnOnce(&mut Dice) -> T) -> Option<T> {
        self.flag().then(|| make(self))
    }

    fn key(&mut self) -> Key {
        Key::new(&vec![self.word() as u8; self.word() as usize % (MAX_KEY_BYTES + 1)])
    }

    fn tag(&mut self) -> Tag {
        Tag { epoch: self.word(), version: self.word(), counter: self.word(), writer: self.wide() }
    }

    fn proposal(&mut self) -> Proposal {
        Proposal { counter: self.word(), writer: self.wide() }
    }

    fn limits(&mut self) -> Limits {
        borsh::from_slice(&borsh::to_vec(&[self.word(), self.word(), self.word()]).unwrap())
            .unwrap()
    }

    fn record(&mut self) -> Record {
        let value = self.maybe(|it| vec![7; it.word() as usize % 4_097]);
        let authorship = pawl_core::Authorship { password: self.word(), time: self.word() };
        Record::written(&self.key(), self.tag(), value.as_deref(), authorship)
    }

    fn request(&mut self, kind: u64) -> Request {
        let (key, epoch) = (self.key(), self.word());
        match kind {
            0 => Request::Read { key, have: self.tag() },
            1 => Request::Compare { key, have: self.tag(), digest: self.wide() },
            2 => {
                let prepare = self.maybe(|it| Prepare {
                    proposal: it.proposal(),
                    is_a_change: it.flag(),
                    reserves: it.flag(),
                    limits: (epoch, it.limits()),
                    attempts: Vec::from_iter(it.maybe(Dice::proposal)),
                });
                let (version, size_bytes) = (self.word(), self.word() as u32);
                Request::Query { key, version, size_bytes, prepare }
            }
            3 => {
                let parents = [
                    Parent::Unknown,
                    Parent::None,
                    Parent::Record(self.proposal()),
                    Parent::Repeated(self.proposal()),
                ];
                let parent = parents[self.word() as usize % 4];
                Request::Store { epoch, record: self.record(), parent, limits: self.limits() }
            }
            _ => {
                let (tag, attempt) = (self.tag(), self.wide());
                let decider = self.maybe(|it| it.word() as u16);
                let confirmation = Confirmation { tag, attempt, decider };
                Request::Confirm { epoch, key, incarnation: self.maybe(Dice::wide), confirmation }
            }
        }
    }

    fn answer(&mut self, kind: u64) -> Answer {
        match kind {
            5 => Answer::Confirmed,
            6 => Answer::Stored { incarnation: self.wide(), lacks_room: self.flag() },
            7 => Answer::Read(Reading {
                exposed: Exposure { firm: self.tag(), conditional: self.maybe(|it| (it.tag(), 3)) },
                settled: self.maybe(Dice::record),
                unsettled: self.maybe(Dice::record),
                lacks: if self.flag() { Lack::Value } else { Lack::Nothing },
            }),
            _ => Answer::Newest(Newest {
                tag: self.tag(),
                is_settled: self.flag(),
                no_room: self.flag(),
                found: (self.maybe(|it| Found::Record(it.record())))
                    .or(self.maybe(|it| Found::Withheld { has_value: it.flag() }))
                    .unwrap_or(Found::Nothing),
                era: self.word(),
                promise: (self.maybe(|it| Promise::Given(Descent::From(it.proposal()))))
                    .unwrap_or(Promise::OverLimit(self.word())),
                promised: Promised {
                    counter: self.word(),
                    minimum: self.word(),
                    reserved: self.proposal(),
                },
            }),
        }
    }

    fn frame(&mut self, kind: u64) -> Frame {
        let (round, shard, epoch) = (self.wide(), self.word() as u16, self.word());
        Frame::Message(match kind {
            0..5 => {
                Message::Request { round, shard, membership: epoch, request: self.request(kind) }
            }
            5..9 => Message::Reply { round, reply: Ok((epoch, self.answer(kind))) },
            9 => {
                let (key, tag, limits) = (self.key(), self.tag(), self.limits());
                Message::Settle { shard, epoch, key, tag, limits }
            }
            10 => Message::Reply { round, reply: Err(Refusal::Backlogged) },
            _ => return Frame::Mark,
        })
    }
}

/// Each frame's own encoding, and the stream that has them all.
fn stream() -> impl Strategy<Value = (Vec<Vec<u8>>, Vec<u8>)> {
    let frame = (0..12u64, prop::collection::vec(any::<u64>(), 48), prop::bool::weighted(0.05));
    prop::collection::vec(frame, 1..40).prop_map(|frames| {
        let (mut encoder, mut each, mut output, mut sent) = Default::default();
        for (kind, words, is_flushed) in frames {
            let frame = Dice(words.into_iter()).frame(kind);
            Encoder::encode(&mut encoder, &frame, &mut output);
            Vec::push(&mut each, alone(&frame));
            if is_flushed {
                encoder.end_batch();
                Vec::append(&mut sent, &mut output);
            }
        }
        (each, [sent, output].concat())
    })
}

fn alone(frame: &Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(frame, &mut bytes);
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(500) })]

    #[test]
    fn frames_come_out_whole_and_in_order_wherever_the_stream_is_cut((each, bytes) in stream(), cut: Index) {
        let (mut decoder, mut input, mut found) = (Decoder::default(), Vec::new(), Vec::new());
        for piece in bytes.chunks(1 + cut.index(bytes.len())) {
            input.extend_from_slice(piece);
            let mut rest = &input[..];
            decoder.decode(&mut rest, |frame| found.push(alone(&frame))).unwrap();
            input = rest.to_vec();
        }
        prop_assert_eq!((found, input), (each, Vec::new()));
    }

    #[test]
    fn the_batches_of_reads_may_be_unpacked_ahead_of_those_of_writes((each, bytes) in stream()) {
        let mut rest = &bytes[..];
        let pieces = Vec::from_iter(std::iter::from_fn(|| Piece::take(&mut rest).unwrap()));
        let (mut decoder, mut found) = (Decoder::default(), vec![Vec::new(); pieces.len()]);
        for kind in [BatchKind::Reads, BatchKind::Writes] {
            for (piece, found) in pieces.iter().zip(&mut found) {
                match piece {
                    Piece::Frame(frame) => *found = vec![alone(frame)],
                    Piece::Batch(batch) if batch.kind == kind => {
                        decoder.unpack(batch, |it| found.push(alone(&Frame::Message(it)))).unwrap()
                    }
                    Piece::Batch(_) => {}
                }
            }
        }
        prop_assert_eq!(found.concat(), each);
    }

    #[test]
    fn damage_yields_an_error_or_messages_that_are_well_formed((_, mut bytes) in stream(), at: Index, byte: u8) {
        *at.get_mut(&mut bytes) = byte;
        let mut frames = Vec::new();
        Decoder::default().decode(&mut &bytes[..], |frame| frames.push(frame)).ok();
        for frame in frames {
            prop_assert!(matches!(pawl_wire::decode::<Frame>(&mut &alone(&frame)[..]), Ok(Some(_))));
        }
    }
}

#[test]
fn a_batch_that_is_empty_or_too_long_is_refused() {
    let refuses = |messages: u32, length: usize| {
        let prefix = (1 << 31 | messages << 24 | length as u32).to_le_bytes();
        Decoder::default().decode(&mut &prefix[..], drop).is_err()
    };
    assert!(refuses(1, 0) && refuses(1, MAX_FRAME_BYTES + 1) && !refuses(1, MAX_FRAME_BYTES));
    assert!(refuses(0, 100) && refuses(33, 100) && !refuses(32, 100));
}

#[test]
fn a_further_confirmation_in_a_batch_takes_eleven_bytes() {
    let (mut encoder, mut output) = (Encoder::default(), Vec::new());
    let lengths = [1, 2].map(|round| {
        let reply = Message::Reply { round: 9 << 64 | round, reply: Ok((5, Answer::Confirmed)) };
        encoder.encode(&Frame::Message(reply), &mut output);
        output.len()
    });
    assert_eq!(lengths, [31, 42]);
}
