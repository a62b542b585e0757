//! How busy this node is.
//!
//! A queue *stands* if even the least delay over some time is above the target, which is CoDel's test
//! (RFC 8289). A stall drains, so its least delay falls again, and an overload's does not.
//!
//! A standing queue makes the node busy at once, and that eases slowly. Its remedies harm nobody: messages share
//! packets, and reads go by other nodes. If they are not enough, the node sets a limit on its arrivals, and tells
//! clients to hold back the share that is over it. As TCP's window does, the limit falls while the queue stands, and
//! rises while there is none.
//!
//! A network that has merely slowed looks like a queue. So the limit stays above the load that the node has carried
//! with ease, unless the queue stands at [`SWAMPED`]. And a limit is only a guess, which a hiccup may have begun, until a
//! lasting queue has borne it out. Till then it rises quickly, as in TCP's slow start.

use super::advice::CROWD_STEP;
use super::{BEAT, BRIEF_WAIT, Condition, INTERVAL, MEMORY, Micros, Room, TARGET};
use crate::ShardId;

/// Clients have heard of a change by then, if the advice meets no queue.
const ADVICE_LAG: Micros = 3 * INTERVAL;
/// How long a calm takes to undo the whole of a node's business, and to end its limit.
const EASING: Micros = 3 * MEMORY;
/// A write cannot end in time if each of its round trips is delayed by so much.
const SWAMPED: Micros = 10 * BEAT;
/// A queue this long halves what a node lets in under its limit, so that it drains.
const HALVING: Micros = 3 * BEAT;
/// A node is taken to carry this many arrivals in a beat, though it may never have been given them.
const FEW: f32 = 25.0;
/// Once its messages share packets, a node can take this much more than it has carried with ease.
const HEADROOM: f32 = 4.0 / 3.0;
/// Its limit begins at so many times that load.
const FIRST_LIMIT: f32 = 2.5;
/// No stall brings so many times that load, with all its hedges.
const FLOOD: f32 = 3.0;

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
    /// From 0 to 1.
    busy: f32,
    /// The least delay in each of the last beats that had a sample, newest first.
    leasts: [Micros; 6],
    standing: Micros,
    /// For how long the queue has been too short to make the node busy.
    calm: Micros,
    /// For how long it has been over two beats while the load was beyond the [`HEADROOM`].
    strained: Micros,
    /// For how long no delay has been under [`SWAMPED`].
    swamped: Micros,
    /// Arrivals in a beat: the last, a running mean, and the highest mean that met no queue.
    last_arrivals: f32,
    arrivals: f32,
    carried: f32,
    limit: Option<Limit>,
}

#[derive(Clone)]
struct Limit {
    /// In a beat.
    arrivals: f32,
    /// A flood began it, so even the longest queue is no sign that the node can carry less than it did.
    is_for_a_flood: bool,
    /// Since it began, a queue of over a beat has stood for longer than jitter would keep one.
    is_borne_out: bool,
    /// The share of their requests that clients are told to send, and the share that they are taken to be sending.
    passed: f32,
    heeded: f32,
    /// For how long no queue has lasted a beat.
    untroubled: Micros,
    /// For how long it has held nothing back.
    idle: Micros,
}

impl Pressure {
    /// `least_delay` is that of the round trips to peers since the last beat, if there were any. The
    /// queue may be in the outgoing link, where only they can see it. `unechoed` is the delay so far of those
    /// that have not ended.
    pub fn beat(&mut self, least_delay: Option<Micros>, unechoed: Micros, load: Load) {
        let (arrivals, capacity) = (load.arrivals as f32, self.capacity());
        // What piled up in a hiccup arrives in one beat, and a surge goes on.
        let sustained = arrivals.min(std::mem::replace(&mut self.last_arrivals, arrivals));
        self.arrivals +=
            (arrivals.min(2.0 * sustained.max(capacity)) - self.arrivals) * beat_in(INTERVAL);
        if sustained > HEADROOM * self.arrivals.max(capacity) {
            self.arrivals = sustained;
        }
        let is_surging =
            sustained > 2.0 * capacity * self.limit.as_ref().map_or(1.0, |it| it.heeded);
        let wait = Some(load.least_wait).filter(|&wait| wait > TARGET);
        // While an echo waits in two queues, a flood makes them several times as long.
        let so_far = Some(unechoed).filter(|&it| is_surging && it > self.leasts[0]);
        self.swamped += self.swamped.min(BEAT);
        if let Some(least) = least_delay.max(wait).or(so_far) {
            self.measure(least, is_surging);
        }
        let is_strained = self.standing > 2 * BEAT && self.arrivals > HEADROOM * capacity;
        self.strained = if is_strained { self.strained + BEAT } else { 0 };
        self.follow_limit(load.clients >= CROWD_STEP);
    }

    /// For a node that knows that it will soon be as busy as a peer is.
    pub fn rise_to(&mut self, percent: u8) {
        let busy = f32::from(percent) / f32::from(Condition::FULL);
        if busy > self.busy {
            (self.busy, self.calm) = (busy, 0);
        }
    }

    /// Whether the last beat saw any sign of a queue, or of a flood that will make one.
    pub fn is_suspected(&self) -> bool {
        let has_leapt = self.last_arrivals > 2.0 * self.capacity();
        self.busy > 0.0 || self.leasts[0] > TARGET || has_leapt
    }

    pub fn condition(&self) -> Condition {
        let shed = self.limit.as_ref().map_or(0.0, |it| 1.0 - it.passed);
        let pressure = ((self.busy + shed) * f32::from(Condition::FULL)).round() as u8;
        let queue = if pressure > 0 { self.standing.min(INTERVAL) } else { 0 };
        Condition { pressure, is_away: false, queue_ms: (queue / 1_000) as u8 }
    }

    /// The arrivals in a beat that are known to do no harm.
    fn capacity(&self) -> f32 {
        self.carried.max(FEW)
    }

    fn measure(&mut self, least: Micros, is_surging: bool) {
        self.swamped = if least < SWAMPED { 0 } else { self.swamped.max(BEAT) };
        self.leasts.rotate_right(1);
        self.leasts[0] = least;
        // A machine that is held up shows a long delay too, and so does an uneven network. So a queue is believed the
        // sooner, the more load there is to explain it.
        let beats = match () {
            _ if is_surging && self.limit.is_none() => 1,
            _ if self.arrivals > HEADROOM * self.capacity() || self.limit.is_some() => 2,
            _ => self.leasts.len(),
        };
        self.standing = self.leasts.into_iter().take(beats).min().unwrap_or(0);
        self.calm = if self.standing > TARGET { 0 } else { self.calm + BEAT };
        let excess = self.standing.saturating_sub(TARGET) as f32 / TARGET as f32;
        // A surge has outgrown any smaller step by the time that clients have heard of it.
        let rise = if is_surging { excess.ceil() } else { excess };
        // Gently at first, since the queue may return, and faster the longer the calm lasts.
        let fall = 2.0 * beat_in(EASING) * self.calm as f32 / EASING as f32;
        self.busy = (self.busy + rise - fall).clamp(0.0, 1.0);
        if least <= TARGET && self.limit.is_none() {
            let with_ease = self.arrivals / if self.busy > 0.0 { HEADROOM } else { 1.0 };
            self.carried =
                self.capacity() + (with_ease - self.capacity()).max(0.0) * beat_in(MEMORY);
        }
    }

    fn follow_limit(&mut self, has_a_crowd: bool) {
        let (capacity, is_swamped) = (self.capacity(), self.swamped >= BRIEF_WAIT);
        let is_for_a_flood = self.arrivals > FLOOD * capacity && self.standing > 4 * TARGET;
        if is_for_a_flood || is_swamped || self.strained >= BRIEF_WAIT {
            let (arrivals, passed, heeded) = (FIRST_LIMIT * capacity, 1.0, 1.0);
            self.limit.get_or_insert(Limit {
                arrivals,
                is_for_a_flood,
                is_borne_out: false,
                passed,
                heeded,
                untroubled: 0,
                idle: 0,
            });
        }
        let Some(limit) = &mut self.limit else { return };
        let bearable = HEADROOM * capacity;
        let has_lost_capacity = limit.arrivals < bearable || (is_swamped && !limit.is_for_a_flood);
        let fewest = if has_a_crowd { FEW / 10.0 } else { FEW };
        limit.is_borne_out |= self.leasts.iter().all(|&least| least > BEAT);
        limit.untroubled = if self.standing > BEAT { 0 } else { limit.untroubled + BEAT };
        // The queue has gone before the clients could act, so it was only a hiccup.
        if self.calm >= 2 * BEAT {
            limit.arrivals = limit.arrivals.max(self.arrivals / HEADROOM);
        }
        let growth = limit.growth(self.standing, bearable);
        limit.arrivals = (limit.arrivals * (1.0 + growth)).max(if has_lost_capacity {
            fewest
        } else {
            bearable
        });

        limit.heeded += (limit.passed - limit.heeded) * beat_in(ADVICE_LAG + self.standing);
        let offered = self.arrivals / limit.heeded;
        let draining = limit.arrivals * HALVING as f32 / (HALVING + self.standing) as f32;
        let is_to_blame = offered > 2.0 * capacity || is_swamped;
        let allowed =
            if is_to_blame { draining } else { draining.max(limit.arrivals.min(bearable)) };
        // While the queue stands, few arrivals may only show that clients are stuck behind it, or have gone elsewhere.
        let most =
            limit.passed * (1.0 + beat_in(if self.standing > BEAT { MEMORY } else { INTERVAL }));
        // Clients that sent nothing would hear nothing.
        limit.passed = (allowed / offered).min(most).clamp(0.01, 1.0);
        limit.idle = if limit.passed < 1.0 { 0 } else { limit.idle + BEAT };
        if limit.idle == 0 {
            self.busy = 1.0;
        } else if limit.idle > EASING {
            self.limit = None;
        }
    }
}

impl Limit {
    /// In one beat, as a share. Where replies are slow TCP acknowledges each request in a packet of its own, so a
    /// node that is given a little too much falls far behind. New ground is therefore taken slowly, but faster the
    /// longer that has gone well. An uneven network often shows a short queue, so that costs little.
    fn growth(&self, queue: Micros, bearable: f32) -> f32 {
        let is_regaining = self.arrivals < bearable || (!self.is_borne_out && self.passed < 1.0);
        let excess = queue.saturating_sub(if is_regaining { BEAT } else { TARGET });
        let haste = (self.untroubled as f32 / (4 * MEMORY) as f32).powi(4).min(40.0);
        match () {
            _ if excess > 0 && is_regaining => -beat_in(EASING / 2),
            _ if excess > 0 => -beat_in(EASING / 2) * (excess as f32 / HALVING as f32).min(1.0),
            _ if is_regaining => beat_in(EASING / 2),
            _ if self.passed == 1.0 => 0.0,
            _ => beat_in(20 * MEMORY) * (1.0 + haste),
        }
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

    /// A node of a crowd that has carried 40 arrivals a beat.
    fn usual() -> Pressure {
        let mut pressure = Pressure::default();
        shed_after(&mut pressure, 400, 0, 40);
        pressure
    }

    fn shed_after(pressure: &mut Pressure, beats: u32, delay_ms: Micros, arrivals: u64) -> u8 {
        let load = Load { arrivals, clients: 1_000, ..Load::default() };
        (0..beats).for_each(|_| pressure.beat(Some(delay_ms * 1_000), 0, load));
        pressure.condition().shed_percent()
    }

    /// Whether it sheds any during these beats, each a delay in ms and its arrivals.
    fn sheds(beats: &[(Micros, u64)]) -> bool {
        let pressure = &mut usual();
        beats.iter().any(|&(delay_ms, arrivals)| shed_after(pressure, 1, delay_ms, arrivals) > 0)
    }

    #[test]
    fn a_flood_is_shed_at_once_but_not_the_hedges_of_a_stall_nor_a_load_that_makes_no_queue() {
        assert!(sheds(&[(60, 130); 2]));
        assert!(!sheds(&[(60, 110); 12]) && sheds(&[(60, 110); 20]));
        assert!(!sheds(&[(0, 400); 100]));
    }

    #[test]
    fn a_backlog_that_looks_like_a_flood_is_shed_for_a_quarter_of_a_second_at_most() {
        let pressure = &mut usual();
        assert!(shed_after(pressure, 2, 60, 130) > 0);
        assert_eq!(shed_after(pressure, 10, 0, 40), 0);
    }

    /// Half of the time, every delay is 15 ms.
    #[test]
    fn an_uneven_network_does_not_keep_a_limit_down() {
        let pressure = &mut usual();
        let mut shed = shed_after(pressure, 20, 60, 200);
        assert!(shed > 50);
        for beat in 0..480 {
            shed = shed_after(pressure, 1, beat / 8 % 2 * 15, 2 * u64::from(100 - shed));
        }
        assert_eq!(shed, 0);
    }

    /// Delays like those of virtual machines under load, which do not fall when less is sent.
    #[test]
    fn nor_one_that_a_hiccup_began_on_a_node_that_had_carried_nothing() {
        let (pressure, delays_ms) = (&mut Pressure::default(), [42, 8, 15, 3, 27, 31, 10, 6]);
        let mut shed = shed_after(pressure, 2, 42, 1_000);
        assert!(shed > 90);
        for delay_ms in delays_ms.into_iter().cycle().take(480) {
            shed = shed_after(pressure, 1, delay_ms, 10 * u64::from(100 - shed));
        }
        assert!(shed < 20, "{shed}");
    }

    #[test]
    fn a_flood_is_shed_before_its_echoes_come_and_a_silence_alone_is_not() {
        for (arrivals, is_shed) in [(400, true), (40, false)] {
            let (mut pressure, load) = (usual(), Load { arrivals, ..Load::default() });
            (0..2).for_each(|beats| pressure.beat(None, beats * BEAT, load));
            assert_eq!(pressure.condition().shed_percent() > 50, is_shed);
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
    fn what_a_node_carried_before_a_flood_counts_again_once_its_queue_is_gone() {
        let pressure = &mut usual();
        assert!(
            shed_after(pressure, 40, 1_000, 320).min(shed_after(pressure, 120, 1_000, 20)) > 90
        );
        assert_eq!(shed_after(pressure, 40, 0, 20), 0);
    }

    /// The node serves so many arrivals in a beat, and the rest queue. Its clients hear of its advice a beat later.
    #[test]
    fn the_limit_settles_near_what_the_node_can_serve_even_if_that_has_fallen() {
        for (can_serve, offered) in [(120.0, 400.0), (400.0, 4_000.0), (20.0, 40.0)] {
            let (pressure, mut queue, mut shed) = (&mut usual(), 0.0_f32, 0);
            let beats = Vec::from_iter((0..1_200).map(|_| {
                let arrivals = offered * f32::from(100 - shed) / 100.0;
                let served = (queue + arrivals).min(can_serve);
                queue += arrivals - served;
                let delay_ms = (25.0 * queue / can_serve) as Micros;
                shed = shed_after(pressure, 1, delay_ms, arrivals as u64);
                (served, delay_ms)
            }));
            let served = beats[800..].iter().map(|it| it.0).sum::<f32>() / 400.0;
            let longest = beats[800..].iter().map(|it| it.1).max().unwrap();
            assert!(
                served > 0.8 * can_serve && longest < 100,
                "{served} of {can_serve}, {longest} ms"
            );
        }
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
