//! The host's network, which loses, repeats and delays, even from a node to itself.

use std::sync::Arc;

use pawl_core::{
    Answer, Descent, Message, Micros, NodeId, Promise, Pull, Question, Refusal, Report, Request,
    ShardId,
};

use super::events::{Event, Stimulus};
use super::{MILLISECOND, SECOND, World};
use crate::Mark;
use crate::node::Sent;

/// Longer than most restarts, so that messages outlive their senders and their receivers.
pub const LONGEST_DELAY: Micros = SECOND;

impl World {
    pub fn send_all(&mut self, from: NodeId, out: Sent) {
        let manifest = if self.plan.gossips { self.machine(from).manifest } else { 0 };
        let ahead = (manifest, self.machine(from).users);
        let sender = (from, self.machine(from).node.cell_state.process);
        self.overtake_a_round(from, &out);
        if out.iter().any(|(_, message)| is_a_store(message)) {
            self.split_at_a_store(from);
        }
        let has_a_write = out.iter().any(|(_, message)| is_of_a_write(message));
        let hold = if has_a_write { self.hold_write_at(from) } else { 0 };
        let share = if hold > 0 { self.dice.pick(&[0.8, 1.0, 1.0]) } else { 0.0 };
        for (to, message) in out {
            self.observe(from, to, &message);
            self.check_pages(from, &message, true);
            if self.agenda.now() < self.machine(to).deaf_until[usize::from(from)]
                || self.is_sabotaged(to, &message)
                || self.is_lost_among_rivals(from, to, &message)
            {
                continue;
            }
            if !self.machine(to).is_on && self.dice.chance(0.5) {
                let clock = self.clock(from);
                self.machine(from).node.engine.coordinator.on_unreachable(to, clock);
            }
            if self.misfortune(self.plan.duplication) {
                let delay = self.dice.span(LONGEST_DELAY);
                self.agenda
                    .add(delay, Event::At(to, Stimulus::Message(sender, ahead, message.clone())));
            }
            let held_for = if is_of_a_write(&message) && hold > 0 && self.dice.chance(share) {
                hold
            } else {
                0
            };
            if let Some(stimulus) =
                self.hold_if_overtaken(to, Stimulus::Message(sender, ahead, message))
                && let Some(delay) = self.delay()
            {
                self.agenda.add(held_for + delay, Event::At(to, stimulus));
            }
        }
    }

    pub fn transmit(&mut self, to: NodeId, stimulus: Stimulus) {
        if let Some(delay) = self.delay() {
            self.agenda.add(delay, Event::At(to, stimulus));
        }
    }

    /// How long one message takes. `None` if it is lost.
    pub fn delay(&mut self) -> Option<Micros> {
        if self.misfortune(self.plan.loss) {
            return None;
        }
        let is_late = self.misfortune(self.plan.lateness);
        Some(50 + self.dice.span(if is_late { LONGEST_DELAY } else { MILLISECOND }))
    }

    /// The reports that reach a node, or the operator if `viewer` is `None`. Some are missing, and
    /// some are from any time in the past.
    pub fn reports(&mut self, shard: ShardId, viewer: Option<NodeId>) -> Vec<(NodeId, Report)> {
        let now = self.agenda.now();
        let settings = viewer.map_or_else(|| Arc::clone(&self.settings), |id| self.known_to(id));
        let mut reports = self.reports_of(settings.membership(shard), shard);
        reports.retain(|&(id, _)| {
            let is_cut = viewer.is_some_and(|viewer| {
                viewer == id || now < self.machine(viewer).deaf_until[usize::from(id)]
            });
            !is_cut
                && now >= self.machine(id).paused_until
                && !self.misfortune(self.plan.loss / 4.0)
        });
        self.pass_off_ghosts(shard, viewer.is_none(), &mut reports);
        let staleness = self.plan.stale_reports / if viewer.is_some() { 1.0 } else { 4.0 };
        while self.misfortune(staleness) && !self.old_reports[usize::from(shard)].is_empty() {
            let (id, report) = self.dice.pick(&self.old_reports[usize::from(shard)]);
            if Some(id) != viewer && settings.membership(shard).contains(id) {
                reports.retain(|&(other, _)| other != id);
                reports.push((id, report));
            }
        }
        reports
    }

    fn observe(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::Settle { shard, epoch, key, tag, .. }
                if to == self.known_to(from).membership(*shard).replicas()[0] =>
            {
                let settings = self.known_to(from);
                self.oracle.on_complete(
                    *epoch,
                    key,
                    *tag,
                    self.is_hearing_a_query,
                    settings.membership(*shard),
                    &self.machines,
                );
                self.assert_no_quorum_is_stale(*shard);
                self.note_complete(key, *tag);
            }
            Message::Request {
                request: Request::Confirm { incarnation: Some(incarnation), .. },
                shard,
                ..
            } => {
                let node = &self.machines[usize::from(to)].node;
                if node.is_serving(*shard)
                    && node.report(*shard).is_some_and(|it| it.incarnation != *incarnation)
                {
                    self.coverage.hit(Mark::ConfirmAfterRecovery);
                }
            }
            Message::Reply {
                reply: Ok((_, Answer::Stored { .. } | Answer::Confirmed)), ..
            } => {
                self.ambush(from, 1.0);
            }
            Message::Request { request: Request::Compare { .. }, .. } => {
                self.coverage.hit(Mark::Compared)
            }
            Message::Request { request: Request::Store { record, .. }, .. } => {
                self.oracle.on_store(record);
                self.note_record(record);
                self.lifts.on_store(record)
            }
            Message::Reply { reply: Ok((_, Answer::Outbid(_))), .. } => {
                self.coverage.hit(Mark::Outbid)
            }
            Message::Reply { reply: Ok((_, Answer::Newest(newest))), .. } if matches!(newest.promise, Promise::Given(Descent::From(it)) if it.writer != newest.tag.writer) => {
                self.coverage.hit(Mark::AttemptFound)
            }
            Message::Retract { .. } => self.coverage.hit(Mark::Retracted),
            Message::Reply { reply: Err(Refusal::Backlogged), .. } => {
                self.coverage.hit(Mark::Backlogged);
            }
            Message::Pull { pull: Pull::Ranges(questions, _), .. }
                if questions
                    .iter()
                    .any(|it| it.0.depth() > 2 && matches!(it.1, Question::Parts { .. })) =>
            {
                self.coverage.hit(Mark::ComparedDeeply)
            }
            _ => {}
        }
    }
}

fn is_a_store(message: &Message) -> bool {
    matches!(message, Message::Request { request: Request::Store { .. }, .. })
}

fn is_of_a_write(message: &Message) -> bool {
    matches!(
        message,
        Message::Request { request: Request::Query { .. } | Request::Store { .. }, .. }
    )
}
