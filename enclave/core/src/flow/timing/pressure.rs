//! How busy this node is.
//!
//! A queue *stands* if even the least delay over some time is above the target, which is CoDel's test
//! (RFC 8289). A stall drains, so its least delay falls again, and an overload's does not.
//!
//! The pressure rises at once and eases slowly, as TCP's window does the other way round. Its first
//! remedies harm nobody: messages share packets, and reads go by other nodes. Only when those are spent
//! are clients told to hold requests back, and then no more than the *surge*, which is the load beyond
//! what this node has carried with ease. So a network that has merely slowed costs no request.
//!
//! But what a node can carry may fall. So one whose queue stands at [`SWAMPED`] forgets what it has carried.

use super::advice::{CROWD_STEP, Draw};
use super::{BEAT, BRIEF_WAIT, Condition, INTERVAL, MEMORY, Micros, Room, TARGET};
use crate::ShardId;

/// Clients have heard of a rise by then, and acted on it.
const ADVICE_LAG: Micros = 3 * INTERVAL;
/// How long a calm takes to undo the whole of a node's business. Shedding takes twice as long.
const EASING: Micros = 3 * MEMORY;
/// No node begins to shed for a shorter queue.
const BEARABLE: Micros = BEAT;
/// A write cannot end in time if each of its round trips is delayed by so much.
const SWAMPED: Micros = 10 * BEARABLE;
/// A node is taken to carry this many arrivals in a beat, though it may never have been given them.
const FEW: f32 = 25.0;
/// Once its messages share packets, a node can take this much more than it has carried with ease.
const HEADROOM: f32 = 4.0 / 3.0;
/// So many times the load that was carried with ease leave no doubt about a queue's cause.
const FLOOD: f32 = 2.0;
/// A flood is at first cut to so many times that load, which shared packets and relays can carry.
const FIRST_CUT: f32 = 2.5;
/// What a stall has held up, and the hedges that a queue has caused, arrive within this time.
const AFTERMATH: Micros = 2 * INTERVAL;

/// What a node has been through since its last beat.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// See [`hot_shard`].
    pub hot_shard: Option<ShardId>,
    /// The least time that its clients' input waited to be read, or their replies to be delivered.
    pub least_wait: Micros,
    /// See [`Load::arrivals_of`].
    pub arrivals: u64,
    pub clients: u64,
    pub room: Room,
    /// It is recovering or stopping, so clients should go elsewhere.
    pub is_unready: bool,
}

impl Load {
    /// What it counts for that requests were found in a client's input. The library's are counted by `shards`,
    /// so that a load does not seem to fall when its clients save packets.
    pub fn arrivals_of(shards: u64) -> u64 {
        (2 * shards).max(1)
    }
}

#[derive(Clone, Default)]
pub(super) struct Pressure {
    /// Shares, from 0 to 1. Nothing is shed until the node is fully busy.
    busy: f32,
    shed: f32,
    /// What is shed for this beat alone, before any queue has been measured.
    foreseen: f32,
    /// The shedding began just as the load leapt, and not for what a stall had left.
    is_for_a_flood: bool,
    /// The least delay in each of the last beats that had a sample, newest first.
    leasts: [Micros; (INTERVAL / BEAT) as usize],
    standing: Micros,
    /// For how long no delay has been under [`SWAMPED`].
    swamped: Micros,
    /// For how long the queue has been too short to make the node busy, and too short to shed for.
    calm: [Micros; 2],
    /// How long the clients still need to act on the last cut.
    lag: Micros,
    /// What is left of the [`AFTERMATH`] of the last disturbance.
    aftermath: Micros,
    /// Arrivals in a beat: the last, a running mean, and the highest mean that met no queue.
    last_arrivals: f32,
    arrivals: f32,
    carried: f32,
    /// What it has forgotten of that in a flood, which says nothing of its capacity. It counts again once the queue is gone.
    carried_before_flood: f32,
    /// The share of [`FEW`] that a crowd has lately shown this node to lack.
    doubt: f32,
}

impl Pressure {
    /// `least_delay` is that of the round trips to peers since the last beat, if there were any. The
    /// queue may be in the outgoing link, where only they can see it. `unechoed` is the delay so far of those
    /// that have not ended.
    pub fn beat(&mut self, least_delay: Option<Micros>, unechoed: Micros, load: Load) {
        let (arrivals, is_hot) = (load.arrivals as f32, load.hot_shard.is_some());
        // What piled up in a hiccup arrives in one beat, and a flood goes on.
        let sustained = arrivals.min(std::mem::replace(&mut self.last_arrivals, arrivals));
        self.arrivals += (arrivals - self.arrivals) * beat_in(BRIEF_WAIT);
        self.lag = self.lag.saturating_sub(BEAT);
        self.swamped += self.swamped.min(BEAT);
        self.follow_aftermath(least_delay.unwrap_or(unechoed), load);
        let is_flood = self.is_a_leap(sustained) && self.aftermath == 0;
        let is_onset = is_flood && sustained > FLOOD * self.arrivals;
        // While an echo waits in two queues, a flood makes them several times as long. So its surge is shed
        // meanwhile. A stall looks the same, so that lasts only until the echo has told which it is.
        // A leap that comes long after the last echo is not the cause of the silence, but its hedges.
        let is_foreseen = is_onset && self.shed == 0.0 && (TARGET..INTERVAL).contains(&unechoed);
        self.foreseen = if is_foreseen { self.share_over(FLOOD, sustained) } else { 0.0 };
        let wait = Some(load.least_wait).filter(|&wait| wait > TARGET);
        let Some(least) = least_delay.max(wait) else { return };
        self.swamped = if least < SWAMPED { 0 } else { self.swamped.max(BEAT) };

        self.leasts.rotate_right(1);
        self.leasts[0] = least;
        // A machine that is held up shows a long delay too, but not for a whole interval. Only a flood is
        // believed sooner, and only as it begins is a request refused on the word of one beat.
        let least_of = |beats| self.leasts.into_iter().take(beats).min().unwrap_or(0);
        let lasting = match is_flood {
            true if is_onset => least,
            true => least_of(2),
            false => least_of(self.leasts.len()),
        };
        self.standing = if is_flood {
            least
        } else if self.calm[0] < 2 * EASING {
            least_of(2)
        } else {
            lasting
        };
        if least <= TARGET {
            // The remedies that are in use account for some of the load.
            let gain = if self.shed > 0.0 {
                FLOOD
            } else if self.busy > 0.0 {
                HEADROOM
            } else {
                1.0
            };
            self.carried = self.carried.max(std::mem::take(&mut self.carried_before_flood));
            let with_ease = self.arrivals / gain;
            self.doubt -= self.doubt * beat_in(MEMORY);
            self.carried += (with_ease - self.carried).max(0.0) * beat_in(MEMORY);
        } else if self.swamped >= BRIEF_WAIT {
            if self.is_shedding_a_flood() {
                self.carried_before_flood = self.carried_before_flood.max(self.carried);
            }
            self.carried = self.carried.min(self.arrivals / 2.0);
            self.doubt = if load.clients >= CROWD_STEP { 0.9 } else { 0.0 };
        }
        let is_unbearable = lasting > self.bearable(is_flood);
        self.calm[0] = if self.standing > TARGET { 0 } else { self.calm[0] + BEAT };
        self.calm[1] = if is_unbearable { 0 } else { self.calm[1] + BEAT };
        self.busy =
            (self.busy + self.standing.saturating_sub(TARGET) as f32 / TARGET as f32).min(1.0);
        if is_unbearable && self.lag == 0 {
            if self.shed == 0.0 {
                self.is_for_a_flood = is_onset;
            }
            self.cut(is_flood.then_some(sustained), is_hot);
        }
        self.ease();
        // The surge is over, and what is being held back would fit. While the queue stands, few arrivals
        // show only that the clients are stuck behind it.
        if !is_hot && !is_unbearable {
            self.shed = (self.shed + self.surge().clamp(-1.0, 0.0) * beat_in(MEMORY)).max(0.0);
        }
    }

    /// For a node that knows that it will soon be as busy as a peer is.
    pub fn rise_to(&mut self, percent: u8) {
        let busy = f32::from(percent) / f32::from(Condition::FULL);
        if busy > self.busy {
            (self.busy, self.calm[0]) = (busy, 0);
        }
    }

    pub fn is_shedding_a_flood(&self) -> bool {
        self.foreseen > 0.0 || (self.shed > 0.0 && self.is_for_a_flood)
    }

    /// Whether the last beat saw any sign of a queue, or of a flood that will make one.
    pub fn is_suspected(&self) -> bool {
        let has_leapt = self.last_arrivals > FLOOD * self.carried.max(self.arrivals).max(FEW);
        self.busy > 0.0 || self.leasts[0] > TARGET || has_leapt
    }

    /// A cut only stops a queue from growing. So that it drains too, each further [`BEARABLE`] of it sheds
    /// the same share again. That part is gone with the queue, and need not be eased off.
    pub fn condition(&self) -> Condition {
        let queue = self.standing.min(INTERVAL);
        let shed = 1.0 - (1.0 - self.shed).powf((queue as f32 / BEARABLE as f32).max(1.0));
        let share = if self.foreseen > shed { 1.0 + self.foreseen } else { self.busy + shed };
        let pressure = (share * f32::from(Condition::FULL)).round() as u8;
        let queue = if pressure > 0 { queue } else { 0 };
        Condition { pressure, is_away: false, queue_ms: (queue / 1_000) as u8 }
    }

    /// The arrivals in a beat that are known to do no harm.
    fn capacity(&self) -> f32 {
        self.carried.max(FEW * (1.0 - self.doubt))
    }

    fn is_a_leap(&self, arrivals: f32) -> bool {
        arrivals > FLOOD * self.capacity()
    }

    /// A flood comes before its queue. A leap that follows a queue, a lull or this node's return is their effect.
    fn follow_aftermath(&mut self, delay: Micros, load: Load) {
        let arrivals = load.arrivals as f32;
        let is_a_lull = self.arrivals > FEW && arrivals < self.arrivals / 4.0;
        let is_disturbed = delay > TARGET || is_a_lull || load.is_unready;
        self.aftermath = match () {
            _ if self.shed > 0.0 => 0,
            _ if is_disturbed && !self.is_a_leap(arrivals) => AFTERMATH,
            _ => self.aftermath.saturating_sub(BEAT),
        };
    }

    /// Any queue brings hedges, which look like a small surge. So the smaller the surge, the longer the queue must be.
    fn bearable(&self, is_flood: bool) -> Micros {
        let smallness = (1.0 - 1.0 / HEADROOM) / self.surge().max(f32::EPSILON);
        match () {
            // Short of a flood, a refusal is worse than a wait, and a noisy network is often this slow.
            _ if self.shed * f32::from(Condition::FULL) > f32::from(Draw::FLOODED) => 2 * TARGET,
            _ if is_flood || self.shed > 0.0 => BEARABLE,
            _ => (BEARABLE as f32 * smallness.max(1.0)) as Micros,
        }
    }

    fn cut(&mut self, flood: Option<f32>, is_hot: bool) {
        self.arrivals = self.arrivals.max(flood.unwrap_or(0.0));
        // A queue that has grown to this length is fed by about so much too much.
        let excess = self.standing as f32 / (self.standing + ADVICE_LAG / 2) as f32;
        // The delay is known a queue late, so a flood's first cut goes by its size.
        let first = flood.filter(|_| self.shed == 0.0);
        let cut = first.map_or(excess, |flood| excess.max(self.share_over(FIRST_CUT, flood)));
        // Most of a hot shard's load comes through other nodes, and so is not among the arrivals.
        let most = if is_hot && self.shed > 0.0 { 1.0 } else { self.surge() };
        if most > 0.0 {
            self.shed += (1.0 - self.shed) * cut.min(most);
            self.lag = ADVICE_LAG + self.standing;
        }
    }

    /// Gently at first, since the limit is near, and faster the longer the calm lasts.
    fn ease(&mut self) {
        let (share, calm, span) = if self.shed > 0.0 {
            (&mut self.shed, self.calm[1], 2 * EASING)
        } else {
            (&mut self.busy, self.calm[0], EASING)
        };
        *share = (*share - 2.0 * beat_in(span) * calm as f32 / span as f32).max(0.0);
    }

    /// As a share of the arrivals. It is negative if the node has carried more than it now gets.
    fn surge(&self) -> f32 {
        self.share_over(HEADROOM, self.arrivals)
    }

    /// The share of `arrivals` that is beyond so many `times` what the node has carried.
    fn share_over(&self, times: f32, arrivals: f32) -> f32 {
        1.0 - times * self.capacity() / arrivals.max(1.0)
    }
}

/// The shard that draws most of a node's reads, given how many each has had in a beat.
pub fn hot_shard(reads: impl Iterator<Item = (ShardId, u64)>) -> Option<ShardId> {
    let add =
        |(all, hottest), (shard, reads)| (all + reads, std::cmp::max(hottest, (reads, shard)));
    let (all, (most, shard)) = reads.fold((0, (0, 0)), add);
    (2 * most > all && all as f32 > FEW).then_some(shard)
}

/// What share of `span` one beat is.
fn beat_in(span: Micros) -> f32 {
    BEAT as f32 / span as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a node that has carried 40 arrivals a beat sheds any during these beats, each a delay in ms and its arrivals.
    fn sheds(beats: &[(Micros, u64)]) -> bool {
        let mut pressure = Pressure::default();
        [(0, 40); 400].iter().chain(beats).any(|&(delay_ms, arrivals)| {
            pressure.beat(Some(delay_ms * 1_000), 0, Load { arrivals, ..Load::default() });
            pressure.condition().shed_percent() > 0
        })
    }

    #[test]
    fn a_leap_is_shed_at_once_unless_a_queue_or_a_lull_came_before_it() {
        let leap = [(60, 120); 3];
        assert!(sheds(&leap[..2]));
        for before in [(60, 40), (0, 0)] {
            assert!(!sheds(&[[before; 3], leap].concat()));
            assert!(sheds(&[[before; 3], leap, leap, leap].concat()));
        }
    }

    #[test]
    fn a_small_surge_is_shed_only_for_a_long_queue() {
        assert!(!sheds(&[(40, 58); 100]));
        assert!(sheds(&[(150, 58); 100]));
    }

    #[test]
    fn a_swamped_node_sheds_what_it_once_carried_but_not_for_a_stall_or_a_slower_network() {
        assert!(sheds(&[(300, 40); 20]));
        assert!(!sheds(&[(240, 40); 400]));
        assert!(!sheds(&Vec::from_iter((0..20).rev().map(|beats| (25 * beats, 40)))));
    }

    #[test]
    fn what_a_node_forgot_in_a_flood_counts_again_once_its_queue_is_gone() {
        let mut pressure = Pressure::default();
        let mut shed_after = |beats, delay_ms: Micros, arrivals| {
            let load = Load { arrivals, clients: 1_000, ..Load::default() };
            (0..beats).for_each(|_| pressure.beat(Some(delay_ms * 1_000), 0, load));
            pressure.condition().shed_percent()
        };
        assert_eq!(shed_after(400, 0, 40), 0);
        assert!(shed_after(40, 1_000, 320).min(shed_after(120, 1_000, 20)) > 90);
        assert_eq!(shed_after(60, 0, 20), 0);
    }

    #[test]
    fn a_crowds_waiting_replies_are_shed_for_without_an_echo_and_noise_does_not_prolong_that() {
        let mut pressure = Pressure::default();
        let mut shed_after = |beats, delay, least_wait| {
            let load = Load { arrivals: 20, clients: 1_000, least_wait, ..Load::default() };
            (0..beats).for_each(|_| pressure.beat(delay, 0, load));
            pressure.condition().shed_percent()
        };
        assert_eq!(shed_after(400, Some(0), 0), 0);
        assert!(shed_after(20, None, 300_000) > 30);
        assert_eq!(shed_after(200, Some(8_000), 0), 0);
    }
}
