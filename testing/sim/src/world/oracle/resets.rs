//! Judges a register that the operator resets.
//!
//! The history checker knows only versions that rise. So a reset that takes effect ends the
//! register's history, and begins another with itself as the first write. Whatever was answered
//! before is left behind, so a read that returns it is caught. Uncertain writes are carried over.
//!
//! A reset takes effect as an epoch opens. One that is vouched for must do so. One that was cut
//! short may too, but not once the register has answered a request that was made after it.

use std::collections::BTreeSet;

use pawl_check::{Kind, Outcome};
use pawl_core::{Command, Contents, Epoch, Key, Operation, Record, ShardId, Tag, Write};

use super::{Intent, Oracle, Request};

#[derive(Clone, Default)]
pub(super) struct Resets {
    /// The requests that stand for the shard's resets. Each counts as refused until it takes effect.
    requests: Vec<(usize, Record)>,
    attempts: Vec<Attempt>,
    newest_epoch: Epoch,
    /// Every record that one of these opened with is complete.
    opened: BTreeSet<Epoch>,
}

/// A reset whose record has been sent to the members.
#[derive(Clone, Copy)]
struct Attempt {
    request: usize,
    tag: Tag,
    sent_at: u64,
}

impl Oracle {
    /// Returns the record for the operator to put in force.
    pub fn on_reset(&mut self, key: usize, intent: Intent) -> Record {
        let (ticket, shard, operation) = self.on_request(None, key, intent);
        let Operation::Write(Write {
            key, version, command: Command::Put(value), authorship, ..
        }) = operation
        else {
            panic!("not a write")
        };
        let request = &mut self.requests[ticket as usize];
        (request.is_open, request.op.outcome) = (false, Outcome::Refused);
        let record = Contents { version, value }.to_record(&key, Tag::NONE, authorship);
        self.resets[usize::from(shard)].requests.push((ticket as usize, record.clone()));
        record
    }

    pub fn on_reset_sent(&mut self, shard: ShardId, ballot: Epoch, record: &Record) {
        let tag = Tag { epoch: ballot, ..record.tag() };
        self.registers[record.key().len()].contents.on_sent(tag, record.content());
        let resets = &mut self.resets[usize::from(shard)];
        // A later command may send it, and not the one that was asked for it.
        let is_same = |(_, asked): &&(usize, Record)| {
            (asked.key(), asked.tag().version, asked.value())
                == (record.key(), tag.version, record.value())
        };
        let &(request, _) = resets.requests.iter().rfind(is_same).expect("it was asked for");
        let key_of = |request: usize| self.requests[request].op.key;
        if resets.attempts.iter().all(|it| (it.tag, key_of(it.request)) != (tag, key_of(request))) {
            resets.attempts.push(Attempt { request, tag, sent_at: self.moment });
        }
    }

    /// The operator is about to be told that the shard's latest reset has worked.
    pub fn assert_reset_took_effect(&self, shard: ShardId) {
        let &(ticket, _) = self.resets[usize::from(shard)].requests.last().expect("one was made");
        assert_eq!(self.requests[ticket].op.outcome, Outcome::Ok, "reset {ticket} did nothing");
    }

    /// A member has obeyed a vouch, and `tag_of` says what it serves. For each reset that thereby
    /// takes effect, returns whether it had been cut short.
    pub fn on_epoch(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        mut tag_of: impl FnMut(&Key) -> Tag,
    ) -> Vec<bool> {
        let resets = &mut self.resets[usize::from(shard)];
        if resets.opened.insert(epoch) {
            let registers = self.registers.iter_mut().filter(|it| it.shard == shard);
            registers.for_each(|it| it.contents.on_complete(tag_of(&it.key)));
        }
        if epoch <= resets.newest_epoch || epoch < self.first_epochs[usize::from(shard)] {
            return Vec::new();
        }
        resets.newest_epoch = epoch;
        let mut were_cut_short = Vec::new();
        for attempt in resets.attempts.clone() {
            let op = self.requests[attempt.request].op;
            let served = tag_of(&self.registers[op.key as usize].key);
            // A salvage may have lifted it into another epoch.
            let is_served = Tag { epoch: attempt.tag.epoch, ..served } == attempt.tag;
            let is_in_force = op.outcome == Outcome::Ok && !self.requests[attempt.request].is_past;
            if (attempt.tag.epoch == epoch || is_served) && !is_in_force {
                self.assert_no_answer_since(shard, attempt);
                self.begin_history(attempt);
                let sent = self.resets[usize::from(shard)].attempts.iter();
                were_cut_short.push(sent.filter(|it| it.request == attempt.request).count() > 1);
            }
        }
        were_cut_short
    }

    fn assert_no_answer_since(&self, shard: ShardId, Attempt { request, tag, sent_at }: Attempt) {
        let key = self.requests[request].op.key;
        // A reset is dated by when it took effect. One that was sent earlier than this one is no later
        // write, even if a salvage beyond the bound has brought it back since.
        let is_earlier_reset = |ticket| {
            let mut attempts = self.resets.iter().flat_map(|resets| &resets.attempts);
            ticket < request && attempts.any(|attempt| attempt.request == ticket)
        };
        let ops = self.requests.iter().enumerate().map(|(ticket, request)| (ticket, request.op));
        let (earlier, later): (Vec<_>, Vec<_>) = ops
            .filter(|(_, op)| op.key == key)
            .partition(|&(ticket, op)| op.invoked_ns <= sent_at || is_earlier_reset(ticket));
        // A salvage beyond the bound may lose a reset as it may any write, and the next may find it again.
        // Then only a record that has been stored meanwhile stands in its way.
        let may_be_lost = tag.epoch < self.first_epochs[usize::from(shard)];
        for (_, answer) in later.iter().filter(|(_, op)| op.outcome == Outcome::Ok) {
            let is_new = earlier.iter().all(|(_, op)| {
                op.kind != Kind::Write || (op.version, op.value) != (answer.version, answer.value)
            });
            let has_stored = answer.kind == Kind::Write && (is_new || answer.version == 0);
            assert!(may_be_lost && !has_stored, "reset {request} came after the later {answer}");
        }
    }

    /// A request that is still open may belong to either history. A write therefore stays uncertain
    /// for good, and a read is judged by its floor alone. But a direct client's write that had ended
    /// before the reset was sent is left behind, since it names its epoch.
    fn begin_history(&mut self, Attempt { request: reset, sent_at, .. }: Attempt) {
        self.check_histories();
        let key = self.requests[reset].op.key;

        for request in &mut self.requests {
            if request.op.key != key {
                continue;
            }
            let is_write = request.op.kind == Kind::Write;
            let has_ended =
                (request.op.invoked_ns + 1..=sent_at).contains(&request.op.completed_ns);
            request.is_past = !is_write
                || request.op.outcome != Outcome::Uncertain
                || (request.node.is_none() && has_ended);
            request.is_open &= !is_write;
        }
        self.moment += 1;
        let Request { op, is_past, .. } = &mut self.requests[reset];
        (op.outcome, op.invoked_ns, op.completed_ns) = (Outcome::Ok, self.moment, self.moment);
        *is_past = false;
    }
}
