//! The coordinator's side of an [offer](crate::protocol::offer).
//!
//! An offer is the outcome of one copy of a write, and its acceptance is the next copy. The round waits in between,
//! and keeps the write's place without a ticket.

use super::batch::{Each, Effect};
use super::work::Work;
use super::{Coordinator, Task, Ticket};
use crate::flow::timing::{BRIEF_WAIT, INTERVAL};
use crate::{
    Failure, Micros, Offer, OfferId, Outbox, Outcome, Parent, Period, Proposal, Record, Settings,
    Write,
};

/// A record that is stored once every relayed write that it shows has been accepted. It is stored whole or not at
/// all, so a sender that later finds its proposal in the register's history knows that its write is in it.
#[derive(Clone, Hash)]
pub(super) struct Offering {
    pub period: Period,
    pub record: Record,
    pub parent: Parent,
    pub effect: Effect,
    pub made_at: Micros,
    /// The places of the writes whose senders have yet to accept.
    pub awaited: Each<usize>,
    /// By some sender, or one of its writes has been called off, so that the record can never be stored.
    pub is_declined: bool,
}

impl Offering {
    pub fn proposal(&self) -> Proposal {
        Proposal::of(self.record.tag(), self.period.epoch)
    }

    /// Whether other writes of the register have waited long enough for it.
    pub fn is_overdue(&self, settings: &Settings, now: Micros) -> bool {
        now.abs_diff(self.made_at) >= offer_timeout(settings)
    }

    pub fn offer(&self, slot: u32, place: usize, attempts: Vec<Proposal>) -> Offer {
        let (count, old) = match &self.effect.outcomes[place] {
            &Outcome::Written { existed } => (existed.into(), None),
            Outcome::Changed { count, old } => (*count, old.clone()),
            _ => unreachable!("a record shows only writes that have succeeded"),
        };
        let id = OfferId { proposal: self.proposal(), slot, place: place as u32 };
        Offer { id, period: self.period, count, old, attempts }
    }
}

impl Coordinator {
    /// Follows each step of a task.
    pub(super) fn send_offers(&mut self, slot: usize) {
        let task = &mut self.tasks[slot];
        let Work::Write(writing) = &task.work else { return };
        if writing.offered_at().is_none() {
            return;
        }
        for offer in writing.offers(OfferId::slot_of(self.number, slot)) {
            let ticket = task.ticket_at(offer.id.place as usize).take();
            self.outcomes.extend(ticket.map(|it| (it, Outcome::Offer(Box::new(offer)))));
        }
    }

    /// An open offer costs the nodes nothing, and a dead sender's would keep all other writes of the shard waiting.
    pub(super) fn make_way_if_unanswered(&mut self, slot: usize, now: Micros) {
        let task = &mut self.tasks[slot];
        let made_at = task.work.writing().and_then(|it| it.offered_at());
        if made_at.is_some_and(|at| now.abs_diff(at) >= INTERVAL)
            && !std::mem::replace(&mut task.has_made_way, true)
        {
            if std::mem::take(&mut task.is_prompt) {
                self.admission.forget_prompt();
            }
            self.admission.on_ended(task.shard);
        }
    }

    /// The sender will never accept this offer, so the other writes of the register need not wait for that.
    pub fn on_declined(&mut self, id: OfferId, now: Micros, out: &mut dyn Outbox) {
        let slot = id.task();
        let Some(Task { shard, retry, work: Work::Write(writing), .. }) = self.tasks.get_mut(slot)
        else {
            return;
        };
        let context = &mut self.shared.context(&self.settings, slot, *shard, retry, now, out);
        let end = (!writing.on_declined(id, context)).then_some(Outcome::Failed(Failure::NoQuorum));
        self.after_step(slot, end, now, out);
    }

    /// False unless `write` accepts an offer that is still open.
    pub(super) fn take_acceptance(
        &mut self,
        ticket: Ticket,
        write: &Write,
        now: Micros,
        out: &mut dyn Outbox,
    ) -> bool {
        let Some(id) = write.accepts() else { return false };
        let slot = id.task();
        let Some(Task { shard, retry, work: Work::Write(writing), .. }) = self.tasks.get_mut(slot)
        else {
            return false;
        };
        let context = &mut self.shared.context(&self.settings, slot, *shard, retry, now, out);
        let is_open = writing.on_accepted(id, write, context);
        if is_open {
            *self.tasks[slot].ticket_at(id.place as usize) = Some(ticket);
            self.wake_for(slot);
        }
        is_open
    }
}

impl Task {
    pub(super) fn ticket_at(&mut self, place: usize) -> &mut Option<Ticket> {
        place.checked_sub(1).map_or(&mut self.ticket, |rider| &mut self.riders[rider])
    }
}

/// How long a slow or dead sender may hold up the other writes of its register. It includes three planned round trips.
pub(super) fn offer_timeout(settings: &Settings) -> Micros {
    BRIEF_WAIT + settings.for_distance() / 4
}
