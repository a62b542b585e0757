//! One worker's replies to peeks, while they wait for a check of this process.

use std::collections::VecDeque;

use pawl_core::{CallId, CallReply, Check, Gate, PasswordId, Released, Unchecked};

/// Only a node that has lost the voters gathers this much. It then refuses peeks.
const MOST_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct HeldPeeks {
    pub replies: Unchecked<HeldPeek>,
    /// Their frames, end to end.
    bytes: VecDeque<u8>,
    /// By slot.
    counts: Vec<u32>,
}

pub(super) struct HeldPeek {
    slot: usize,
    id: CallId,
    password: PasswordId,
    length: usize,
}

impl HeldPeeks {
    pub fn hold(
        &mut self,
        needed: Check,
        slot: usize,
        id: CallId,
        password: PasswordId,
        frame: &[u8],
    ) {
        self.replies.hold(needed, HeldPeek { slot, id, password, length: frame.len() });
        self.bytes.extend(frame);
        self.counts.resize(self.counts.len().max(slot + 1), 0);
        self.counts[slot] += 1;
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= MOST_BYTES
    }

    /// That client must keep its slot meanwhile.
    pub fn has_any_for(&self, slot: usize) -> bool {
        self.counts.get(slot).is_some_and(|&count| count > 0)
    }

    /// Puts the next frame that may leave in `frame`, and gives its client's slot.
    pub fn release(
        &mut self,
        gate: Gate,
        is_revoked: impl Fn(PasswordId) -> bool,
        frame: &mut Vec<u8>,
    ) -> Option<usize> {
        let Released { answer: peek, has_passed } = self.replies.release(gate)?;
        frame.resize(peek.length, 0);
        std::io::Read::read_exact(&mut self.bytes, frame).expect("each reply has its bytes");
        if !has_passed || is_revoked(peek.password) {
            frame.clear();
            pawl_resp::encode_frame(frame, &(peek.id, CallReply::Peeked(None)));
        }
        self.counts[peek.slot] -= 1;
        Some(peek.slot)
    }
}
