//! The frames of writes and scans that a worker has read, and has left for a later turn.
//!
//! A burst of writes brings thousands of frames, and a read's few come by the same links. So a turn handles all the
//! frames of reads, but only so many others. Those keep their order, since a settle must not pass its store.

use std::collections::VecDeque;

use pawl_core::{Answer, Message, Request};
use pawl_wire::Frame;

/// About half a millisecond of work. With fewer, the writes would share too few packets.
const FRAMES_PER_TURN: usize = 256;
/// Past this, a turn goes on. The queue then forms in the sockets, where it slows its senders.
const MOST_WAITING: usize = 8_192;

pub(super) struct Backlog<R> {
    waiting: VecDeque<(R, Frame)>,
    /// What is left of this turn's frames.
    allowance: usize,
}

impl<R> Backlog<R> {
    pub fn new() -> Backlog<R> {
        Backlog { waiting: VecDeque::new(), allowance: 0 }
    }

    pub fn begin_turn(&mut self) {
        self.allowance = FRAMES_PER_TURN;
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether a frame that has just been read may be handled now. If not, it is to be pushed.
    #[inline]
    pub fn admits(&mut self, frame: &Frame) -> bool {
        !can_wait(frame) || (self.waiting.is_empty() && self.take_allowance())
    }

    pub fn push(&mut self, route: R, frame: Frame) {
        self.waiting.push_back((route, frame));
    }

    /// The next that this turn is to handle, once it has read all that has come.
    pub fn pop(&mut self) -> Option<(R, Frame)> {
        let is_due =
            self.waiting.len() > MOST_WAITING || (!self.is_empty() && self.take_allowance());
        self.waiting.pop_front_if(|_| is_due)
    }

    /// A closed link must bring nothing more, since a drain takes its end for its mark.
    pub fn discard(&mut self, is_closed: impl Fn(&R) -> bool) {
        self.waiting.retain(|(route, _)| !is_closed(route));
    }

    pub fn shrink(&mut self) {
        self.waiting.shrink_to_fit();
    }

    fn take_allowance(&mut self) -> bool {
        self.allowance.checked_sub(1).map(|left| self.allowance = left).is_some()
    }
}

fn can_wait(frame: &Frame) -> bool {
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
        backlog.begin_turn();
        for (number, frame) in come {
            if backlog.admits(&frame) { handled.push(number) } else { backlog.push(number, frame) }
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
    fn it_keeps_only_so_many_and_none_of_a_closed_link() {
        let mut backlog = Backlog::new();
        assert_eq!(turn(&mut backlog, burst(2 * MOST_WAITING)).len(), MOST_WAITING);
        backlog.discard(|&it| it != 2 * MOST_WAITING - 1);
        assert_eq!(turn(&mut backlog, Vec::new()), [2 * MOST_WAITING - 1]);
    }
}
