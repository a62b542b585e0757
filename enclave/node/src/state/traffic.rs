//! How fast this node's peers answer it, and how much each of its shards is read.
//!
//! A request turns to another peer if one is late, and the next avoids that one, so requests hardly show a slow peer.
//! Probes and status polls go to it regardless, and so those are what is timed.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{
    BEAT, Micros, NodeId, PeerLatency, Recent, RoundTrips, ShardId, TARGET, Traffic, recent_rate,
};

/// A peer is slow if its replies are late by this much on average, and by [`TIMES_THE_OTHERS`] as much as the median
/// peer's. Lateness is counted from a link's quickest round trip, so that distance is not taken for it.
const SLOW: Micros = 2 * TARGET;
const TIMES_THE_OTHERS: Micros = 4;
/// Fewer late replies than this are a hiccup, however late they were.
const LATE_REPLIES: u64 = 3;

#[derive(Default)]
pub(crate) struct TrafficMeter {
    /// To the peers that it shares a shard with. No others are timed, so that the metrics do not grow with the
    /// square of the cluster.
    links: BTreeMap<NodeId, Link>,
    round_trips: RoundTrips,
    turned_at: Micros,
    /// When the status loop last went on after being held up. A reply to anything earlier has waited for it too.
    woke_at: Micros,
    /// Indexed by shard.
    reads: Vec<Recent<u64>>,
}

#[derive(Clone, Default)]
struct Link {
    quickest: Option<Micros>,
    late_replies: Recent<u64>,
}

impl TrafficMeter {
    pub fn follow(&mut self, peers: BTreeSet<NodeId>) {
        let known = |peer| (peer, self.links.get(&peer).cloned().unwrap_or_default());
        self.links = peers.into_iter().map(known).collect();
    }

    /// Before the status loop handles its frames, which it does at least once a beat.
    pub fn on_turn(&mut self, now: Micros) {
        if now.abs_diff(std::mem::replace(&mut self.turned_at, now)) > 2 * BEAT {
            self.woke_at = now;
        }
    }

    /// The next link may go another way, or to another machine.
    pub fn on_link_failed(&mut self, peer: NodeId) {
        self.links.entry(peer).and_modify(|it| *it = Link::default());
    }

    pub fn on_reply(&mut self, peer: NodeId, sent_at: Micros, now: Micros) {
        if let Some(link) = self.links.get_mut(&peer)
            && (self.woke_at..=now).contains(&sent_at)
        {
            let took = now - sent_at;
            let quickest = link.quickest.map_or(took, |it| it.min(took));
            link.quickest = Some(quickest);
            *link.late_replies.at(now) += u64::from(took - quickest >= SLOW);
            self.round_trips.record(peer, took, now);
        }
    }

    pub fn on_reads(&mut self, reads: &[(ShardId, u64)], now: Micros) {
        for &(shard, count) in reads {
            self.reads.resize(self.reads.len().max(usize::from(shard) + 1), Recent::default());
            *self.reads[usize::from(shard)].at(now) += count;
        }
    }

    pub fn report(&self, now: Micros) -> Traffic {
        let timed = Vec::from_iter(self.round_trips.recent(now).filter_map(|(peer, timings)| {
            let lateness = timings.mean().saturating_sub(self.links.get(&peer)?.quickest?);
            Some((peer, timings, lateness))
        }));
        let mut all = Vec::from_iter(timed.iter().map(|&(.., lateness)| lateness));
        all.sort_unstable();
        let late_replies = |peer| self.links[&peer].late_replies.parts(now).iter().sum::<u64>();
        let peers = timed.into_iter().map(|(peer, timings, lateness)| PeerLatency {
            peer,
            mean: timings.mean(),
            longest: timings.longest,
            is_slow: lateness >= SLOW.max(TIMES_THE_OTHERS * all[(all.len() - 1) / 2])
                && late_replies(peer) >= LATE_REPLIES,
        });
        let rates = self.reads.iter().map(|it| recent_rate(it.parts(now).iter().sum(), now));
        let reads = (0..=ShardId::MAX).zip(rates).filter(|&(_, rate)| rate > 0);
        Traffic { peers: peers.collect(), reads_per_second: reads.collect() }
    }
}

#[cfg(test)]
mod tests {
    use pawl_core::TICK;

    use super::*;

    const MS: Micros = 1_000;
    const NONE: [NodeId; 0] = [];

    /// Polls peers 1 to 4 at each tick for 20 s, and gives those that are then slow.
    fn slow_ones(took: impl Fn(NodeId, Micros) -> Micros) -> Vec<NodeId> {
        let mut meter = TrafficMeter::default();
        meter.follow((1..5).collect());
        for now in (0..40).map(|tick| tick * TICK) {
            for peer in 1..5 {
                meter.on_reply(peer, now, now + took(peer, now));
            }
        }
        let peers = meter.report(40 * TICK - 1).peers;
        assert_eq!(peers.len(), 4);
        peers.iter().filter(|it| it.is_slow).map(|it| it.peer).collect()
    }

    fn stall(now: Micros) -> Micros {
        if now.is_multiple_of(2 * TICK) { 200 * MS } else { MS }
    }

    #[test]
    fn peers_that_stall_or_have_become_slower_are_slow() {
        assert_eq!(slow_ones(|peer, now| if peer > 2 { stall(now) } else { MS }), [3, 4]);
        assert_eq!(slow_ones(|peer, now| if peer == 2 && now > TICK { 30 * MS } else { MS }), [2]);
    }

    #[test]
    fn a_distant_peer_is_not_slow_nor_one_that_has_recovered() {
        assert_eq!(slow_ones(|peer, _| if peer == 2 { 80 * MS } else { MS }), NONE);
        assert_eq!(
            slow_ones(|it, now| if it == 2 && now < 20 * TICK { stall(now) } else { MS }),
            NONE
        );
    }

    #[test]
    fn no_peer_is_blamed_if_all_are_as_late_or_it_is_late_by_little_or_seldom() {
        assert_eq!(
            slow_ones(|it, now| if it == 2 && now > 36 * TICK { stall(now) * 2 } else { MS }),
            NONE
        );
        assert_eq!(slow_ones(|_, now| stall(now)), NONE);
        assert_eq!(slow_ones(|peer, now| if peer == 2 { stall(now) / 25 } else { MS }), NONE);
    }

    #[test]
    fn it_times_no_stranger_no_failed_link_and_no_pause_of_its_own() {
        let mut meter = TrafficMeter::default();
        meter.follow([1, 2].into());
        meter.on_turn(MS);
        [1, 3].into_iter().for_each(|peer| meter.on_reply(peer, 0, MS));
        meter.on_link_failed(1);
        meter.on_turn(300 * MS);
        meter.on_reply(2, 0, 300 * MS);
        assert_eq!(meter.report(TICK).peers, []);
    }

    #[test]
    fn only_shards_that_were_read_lately_have_a_rate() {
        let mut meter = TrafficMeter::default();
        meter.on_reads(&[(2, 500), (7, 4_000)], TICK);
        assert_eq!(meter.report(2 * TICK).reads_per_second, [(2, 500), (7, 4_000)]);
        assert_eq!(meter.report(20 * TICK).reads_per_second, []);
    }
}
