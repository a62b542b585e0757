//! How long this node's replies queue on their way to a crowd of the library's clients.
//!
//! A link that shares itself fairly lets the few packets for peers past the many for clients. So the round
//! trips to peers can be short while every reply takes a second. Only TCP's acknowledgements show that queue.

use std::collections::BTreeSet;

use pawl_core::{DEADLINE, Micros, TARGET};
use pawl_trust::Delivery;

/// The queue is this node's only if so many clients in a row have met it. Any one may have a slow link of its own.
const WITNESSES: usize = 8;
/// Linux may put an acknowledgement off for this long, or for a round trip.
const DELAYED_ACK: Micros = 40_000;

/// Times replies in rounds. A round takes one after another, and ends as soon as any of them has arrived.
#[derive(Default)]
pub(super) struct ReplyWait {
    round: Vec<Timed>,
    /// When all of those were last seen to be on their way. So a stall of this node is not taken for theirs.
    seen_at: Micros,
    /// The clients and the least wait of the last rounds, while those have had too few witnesses. Behind a
    /// link that drops packets, most clients are owed earlier replies, and so cannot be timed.
    too_few: Option<(BTreeSet<usize>, Micros)>,
    /// Its wait, and when it ended.
    last_round: (Micros, Micros),
}

struct Timed {
    slot: usize,
    sent_at: Micros,
    before: Delivery,
}

impl ReplyWait {
    /// A long round is looked at less often, so that it takes no more system calls.
    pub fn wants_a_reply(&self, now: Micros) -> bool {
        now >= self.seen_at + TARGET * (1 + self.round.len() / WITNESSES) as Micros
    }

    /// A reply has just left for `slot`.
    pub fn on_reply(
        &mut self,
        slot: usize,
        delivery: impl Fn(usize) -> Option<Delivery>,
        now: Micros,
    ) {
        let is_over = |reply: &&Timed| {
            let is_on_its_way =
                |it: Delivery| it.segments > 0 && it.bytes_acked == reply.before.bytes_acked;
            now > reply.sent_at + DEADLINE || !delivery(reply.slot).is_some_and(is_on_its_way)
        };
        if let Some(quickest) = self.round.iter().rfind(is_over) {
            let (mut clients, wait) = self.too_few.take().unwrap_or((BTreeSet::new(), Micros::MAX));
            let wait = wait.min(self.wait_of(quickest, now));
            clients.extend(self.round.drain(..).map(|it| it.slot));
            if wait == 0 || clients.len() >= WITNESSES {
                self.last_round = (wait, now);
            } else {
                self.too_few = Some((clients, wait));
            }
        }
        self.seen_at = now;
        if self.round.iter().all(|it| it.slot != slot) {
            // One that follows others to the same client may be waiting only for those.
            let before = delivery(slot).filter(|it| it.segments <= 1 && !it.has_unsent);
            self.round.extend(before.map(|before| Timed { slot, sent_at: now, before }));
        }
    }

    pub fn least(&self, now: Micros) -> Micros {
        let (wait, ended_at) = self.last_round;
        let oldest = self.round.first().filter(|_| self.round.len() >= WITNESSES);
        let so_far = oldest.map_or(0, |oldest| self.wait_of(oldest, now));
        so_far.max(if now < ended_at + DEADLINE { wait } else { 0 })
    }

    fn wait_of(&self, reply: &Timed, now: Micros) -> Micros {
        if now > self.seen_at + DEADLINE {
            return 0;
        }
        let distance = reply.before.least_round_trip;
        (self.seen_at - reply.sent_at).saturating_sub(distance + distance.max(DELAYED_ACK))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers the clients in turn for 6 s, and gives the least wait at each tenth of a second.
    /// `took` is the time to an acknowledgement, for a client and the time of its reply.
    fn waits(clients: u64, distance: Micros, took: impl Fn(u64, Micros) -> Micros) -> Vec<Micros> {
        let (mut wait, mut waits) = (ReplyWait::default(), Vec::new());
        let mut acks = vec![Vec::new(); clients as usize];
        for step in 0..1_200 {
            let (client, now) = (step % clients, step * TARGET);
            acks[client as usize].push(now + took(client, now));
            let delivery = |slot: usize| {
                let acked = acks[slot].iter().filter(|&&at| at <= now).count();
                Some(Delivery {
                    bytes_acked: acked as u64,
                    segments: (acks[slot].len() - acked) as u32,
                    has_unsent: false,
                    least_round_trip: distance,
                    ..Delivery::default()
                })
            };
            wait.on_reply(client as usize, delivery, now);
            waits.extend((step % 20 == 0).then(|| wait.least(now)));
        }
        waits
    }

    #[test]
    fn a_queue_that_all_replies_meet_shows_until_it_has_drained() {
        let waits = waits(1_000, 0, |_, now| if now < 3_000_000 { 300_000 } else { 100 });
        assert!(waits[4..30].iter().all(|wait| (230_000..260_000).contains(wait)), "{waits:?}");
        assert!(waits[32..].iter().all(|&wait| wait == 0), "{waits:?}");
    }

    #[test]
    fn a_queue_that_is_longer_than_the_deadline_shows_too() {
        assert!(waits(1_000, 0, |_, _| 4_000_000)[20] > DEADLINE / 2);
    }

    #[test]
    fn distance_and_delayed_acknowledgements_are_no_queue() {
        assert_eq!(waits(1_000, 0, |_, _| DELAYED_ACK), [0; 60]);
        assert_eq!(waits(1_000, 200_000, |_, _| 400_000), [0; 60]);
    }

    #[test]
    fn the_slow_links_of_some_clients_are_not_this_nodes_queue() {
        assert_eq!(waits(100, 0, |client, _| if client < 7 { 400_000 } else { 100 }), [0; 60]);
        assert_eq!(
            waits(1_000, 0, |client, _| if client % 3 == 0 { 9_000_000 } else { 100 }),
            [0; 60]
        );
    }
}
