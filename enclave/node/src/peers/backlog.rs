//! The frames of writes and scans that a worker has read, and has left for a later turn.
//!
//! A burst of writes brings thousands of frames, and a read's few come by the same links. So a turn handles all the
//! frames of reads, but only so many others. Those keep their order, since a settle must not pass its store.
//! A batch waits as it came, in a fraction of the room that its messages take.

use std::collections::VecDeque;

use pawl_core::{Answer, BatchKind, INTERVAL, Message, Micros, Request};
use pawl_wire::{Batch, Frame, Piece};

/// About half a millisecond of work. With fewer, the writes would share too few packets.
const FRAMES_PER_TURN: usize = 256;
/// While no read has come for an [`INTERVAL`], a long turn holds none up, and its writes share far fewer packets.
const FRAMES_PER_TURN_WITHOUT_READS: usize = 2_048;
/// Past this, a turn goes on. The queue then forms in the sockets, where it slows its senders.
const MOST_WAITING: usize = 8_192;
const MOST_WAITING_BYTES: usize = 4 << 20;

pub(super) struct Backlog<R> {
    waiting: VecDeque<(R, Waiting)>,
    /// How many those are, where each message of a batch counts.
    frames: usize,
    /// Of the batches among them.
    bytes: usize,
    /// What is left of this turn's frames.
    allowance: usize,
    /// When this turn began, and when the last did that brought a read.
    now: Micros,
    read_at: Micros,
}

pub(super) enum Waiting {
    Frame(Box<Frame>),
    Batch(Batch<Box<[u8]>>),
}

impl<R> Backlog<R> {
    pub fn new() -> Backlog<R> {
        Backlog { waiting: VecDeque::new(), frames: 0, bytes: 0, allowance: 0, now: 0, read_at: 0 }
    }

    pub fn begin_turn(&mut self, now: Micros) {
        let has_reads = now.abs_diff(self.read_at) < INTERVAL;
        self.allowance = if has_reads { FRAMES_PER_TURN } else { FRAMES_PER_TURN_WITHOUT_READS };
        self.now = now;
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Gives back what has just been read, if it may be handled now. Otherwise it is kept.
    #[inline]
    pub fn admit<'a>(&mut self, route: R, piece: Piece<'a>) -> Option<Piece<'a>> {
        let (can_wait, frames) = match &piece {
            Piece::Frame(frame) => (can_wait(frame), 1),
            Piece::Batch(Batch { kind: BatchKind::Writes, messages, .. }) => (true, *messages),
            Piece::Batch(Batch { kind: BatchKind::Reads, messages, .. }) => {
                (self.read_at, self.allowance) = (self.now, self.allowance.min(FRAMES_PER_TURN));
                (false, *messages)
            }
        };
        if !can_wait || (self.is_empty() && self.take_allowance(frames)) {
            return Some(piece);
        }
        self.frames += frames;
        let waiting = match piece {
            Piece::Frame(frame) => Waiting::Frame(Box::new(frame)),
            Piece::Batch(batch) => Waiting::Batch(batch.to_owned()),
        };
        self.bytes += waiting.bytes();
        self.waiting.push_back((route, waiting));
        None
    }

    /// The next that this turn is to handle, once it has read all that has come.
    pub fn pop(&mut self) -> Option<(R, Waiting)> {
        let (frames, bytes) = self.waiting.front().map(|(_, it)| (it.frames(), it.bytes()))?;
        let is_full = self.frames > MOST_WAITING || self.bytes > MOST_WAITING_BYTES;
        (is_full || self.take_allowance(frames)).then_some(())?;
        (self.frames, self.bytes) = (self.frames - frames, self.bytes - bytes);
        self.waiting.pop_front()
    }

    /// A closed link must bring nothing more, since a drain takes its end for its mark.
    pub fn discard(&mut self, is_closed: impl Fn(&R) -> bool) {
        self.waiting.retain(|(route, _)| !is_closed(route));
        self.frames = self.waiting.iter().map(|(_, it)| it.frames()).sum();
        self.bytes = self.waiting.iter().map(|(_, it)| it.bytes()).sum();
    }

    pub fn shrink(&mut self) {
        self.waiting.shrink_to_fit();
    }

    /// A turn's last batch may be larger than what was left.
    fn take_allowance(&mut self, frames: usize) -> bool {
        let left = self.allowance.saturating_sub(frames);
        std::mem::replace(&mut self.allowance, left) > 0
    }
}

impl Waiting {
    fn bytes(&self) -> usize {
        if let Waiting::Batch(batch) = self { batch.size_bytes() } else { 0 }
    }

    fn frames(&self) -> usize {
        if let Waiting::Batch(batch) = self { batch.messages } else { 1 }
    }
}

/// Whether it is a frame of a write or a scan.
pub(super) fn can_wait(frame: &Frame) -> bool {
    match frame {
        Frame::Message(message) => !matches!(
            message,
            Message::Request { request: Request::Read { .. } | Request::Compare { .. }, .. }
                | Message::Reply { reply: Ok((_, Answer::Read(_))), .. }
                | Message::Check(_)
                | Message::Vote(_)
                | Message::Relay(_)
        ),
        // It says that every earlier frame of its link has been handled.
        Frame::Marked => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use pawl_core::{Key, Tag};

    use super::*;

    fn settle() -> Frame {
        let (key, limits) = (Key::new(b"key"), Default::default());
        Frame::Message(Message::Settle { shard: 0, epoch: 1, key, tag: Tag::NONE, limits })
    }

    fn read() -> Frame {
        let request = Request::Read { key: Key::new(b"key"), have: Tag::NONE };
        Frame::Message(Message::Request { round: 0, shard: 0, membership: 0, request })
    }

    /// Gives the numbers of the frames that the turn handles, in order.
    fn turn(backlog: &mut Backlog<usize>, come: Vec<(usize, Frame)>) -> Vec<usize> {
        let mut handled = Vec::new();
        backlog.begin_turn(0);
        for (number, frame) in come {
            handled.extend(backlog.admit(number, Piece::Frame(frame)).map(|_| number));
        }
        handled.extend(std::iter::from_fn(|| backlog.pop()).map(|it| it.0));
        handled
    }

    fn burst(count: usize) -> Vec<(usize, Frame)> {
        Vec::from_iter((0..count).map(|it| (it, settle())))
    }

    #[test]
    fn a_read_passes_a_burst_of_writes_and_a_mark_does_not() {
        let (mut backlog, count) = (Backlog::new(), 2 * FRAMES_PER_TURN - 1);
        assert_eq!(turn(&mut backlog, burst(count)), Vec::from_iter(0..FRAMES_PER_TURN));
        let handled = turn(&mut backlog, vec![(count, Frame::Marked), (9_999, read())]);
        assert_eq!(handled, Vec::from_iter([9_999].into_iter().chain(FRAMES_PER_TURN..=count)));
        assert!(backlog.is_empty());
    }

    #[test]
    fn a_batch_counts_as_its_messages_and_only_one_of_writes_waits() {
        let (mut encoder, mut bytes) = (pawl_wire::Encoder::default(), Vec::new());
        let frames = (0..2 * FRAMES_PER_TURN).map(|_| settle()).chain([read()]);
        frames.for_each(|frame| encoder.encode(&frame, &mut bytes));
        let (mut backlog, mut rest, mut handled) = (Backlog::new(), &bytes[..], [0; 2]);
        backlog.begin_turn(0);
        while let Some(piece) = Piece::take(&mut rest).unwrap() {
            if let Some(Piece::Batch(batch)) = backlog.admit((), piece) {
                handled[usize::from(batch.kind == BatchKind::Reads)] += batch.messages;
            }
        }
        assert_eq!((handled, backlog.pop().is_none()), ([FRAMES_PER_TURN, 1], true));
        backlog.begin_turn(0);
        let later: usize = std::iter::from_fn(|| backlog.pop()).map(|it| it.1.frames()).sum();
        assert_eq!((later, backlog.is_empty()), (FRAMES_PER_TURN, true));
    }

    #[test]
    fn large_stores_wait_only_up_to_so_many_bytes() {
        let record = pawl_core::Record::new(b"key", Tag::NONE, Some(&[0; 4096]));
        let (parent, limits) = (pawl_core::Parent::None, Default::default());
        let request = Request::Store { epoch: 1, record, parent, limits };
        let store = Frame::Message(Message::Request { round: 0, shard: 0, membership: 0, request });
        let (mut encoder, mut bytes) = (pawl_wire::Encoder::default(), Vec::new());
        (0..MOST_WAITING).for_each(|_| encoder.encode(&store, &mut bytes));
        let (mut backlog, mut rest) = (Backlog::new(), &bytes[..]);
        while let Some(piece) = Piece::take(&mut rest).unwrap() {
            backlog.admit((), piece);
        }
        while backlog.pop().is_some() {}
        assert!((1..=MOST_WAITING_BYTES / 4096).contains(&backlog.frames));
    }

    #[test]
    fn turns_are_long_only_while_no_reads_come() {
        let (mut backlog, mut a_read) = (Backlog::new(), Vec::new());
        pawl_wire::Encoder::default().encode(&read(), &mut a_read);
        turn(&mut backlog, burst(MOST_WAITING));
        let mut take_turn = |now, mut come: &[u8]| {
            backlog.begin_turn(now);
            Piece::take(&mut come).unwrap().map(|piece| backlog.admit(0, piece));
            std::iter::from_fn(|| backlog.pop()).count()
        };
        assert_eq!(take_turn(INTERVAL, &[]), FRAMES_PER_TURN_WITHOUT_READS);
        assert_eq!(take_turn(2 * INTERVAL, &a_read), FRAMES_PER_TURN);
        assert_eq!(take_turn(3 * INTERVAL - 1, &[]), FRAMES_PER_TURN);
    }

    #[test]
    fn it_keeps_only_so_many_and_none_of_a_closed_link() {
        let mut backlog = Backlog::new();
        assert_eq!(turn(&mut backlog, burst(2 * MOST_WAITING)).len(), MOST_WAITING);
        backlog.discard(|&it| it != 2 * MOST_WAITING - 1);
        assert_eq!(turn(&mut backlog, Vec::new()), [2 * MOST_WAITING - 1]);
    }
}
