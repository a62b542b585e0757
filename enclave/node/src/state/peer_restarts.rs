//! The incarnations of each peer that this node has met, and what they give away.

use std::collections::{BTreeMap, VecDeque};

use pawl_core::{Incarnation, Micros, NodeId};
use pawl_wire::Alarm;

const REMEMBERED: usize = 16;
/// A hello may still be on its way when its sender is replaced, but not for this long.
const GRACE: Micros = 2 * pawl_core::TICK;
const ALARM_DURATION: Micros = pawl_core::MINUTE;
/// Two restarts within `ALARM_DURATION`.
const FLAPPING_RESTARTS: usize = 2;

#[derive(Default)]
pub(crate) struct PeerRestarts(BTreeMap<NodeId, Lives>);

#[derive(Default)]
struct Lives {
    /// Each incarnation and when it was first met, oldest first.
    met: VecDeque<(Incarnation, Micros)>,
    cloned_at: Option<Micros>,
    restarts: u64,
}

impl PeerRestarts {
    pub fn record(&mut self, peer: NodeId, incarnation: Incarnation, now: Micros) {
        let lives = self.0.entry(peer).or_default();
        let Some(index) = lives.met.iter().position(|&(met, _)| met == incarnation) else {
            lives.restarts += u64::from(!lives.met.is_empty());
            if lives.met.len() == REMEMBERED {
                lives.met.pop_front();
            }
            lives.met.push_back((incarnation, now));
            if lives.is_flapping(now) {
                tracing::warn!(
                    peer,
                    "a peer keeps restarting; each restart brings its shards nearer to a halt for a while"
                );
            }
            return;
        };
        // The dead do not come back, so one that speaks after its successor never died.
        if lives.met.get(index + 1).is_some_and(|&(_, succeeded)| now > succeeded + GRACE) {
            if !lives.is_cloned(now) {
                tracing::error!(
                    peer,
                    "two copies of a node are running, which can give stale reads unless the cluster is \
                     clone-safe; stop one now"
                );
            }
            lives.cloned_at = Some(now);
        }
    }

    pub fn restarts(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.0.iter().map(|(&peer, lives)| (peer, lives.restarts))
    }

    pub fn alarms(&self, now: Micros) -> impl Iterator<Item = Alarm> {
        self.0.iter().flat_map(move |(&peer, lives)| {
            let cloned = lives.is_cloned(now).then_some(Alarm::Cloned(peer));
            cloned.into_iter().chain(lives.is_flapping(now).then_some(Alarm::Flapping(peer)))
        })
    }
}

impl Lives {
    fn is_cloned(&self, now: Micros) -> bool {
        self.cloned_at.is_some_and(|at| now < at + ALARM_DURATION)
    }

    fn is_flapping(&self, now: Micros) -> bool {
        self.met.iter().skip(1).filter(|&&(_, at)| now < at + ALARM_DURATION).count()
            >= FLAPPING_RESTARTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alarms_after(hellos: &[(Incarnation, u64)], at_second: u64) -> Vec<Alarm> {
        let mut peer_restarts = PeerRestarts::default();
        hellos.iter().for_each(|&(incarnation, second)| {
            peer_restarts.record(3, incarnation, second * 1_000_000)
        });
        peer_restarts.alarms(at_second * 1_000_000).collect()
    }

    #[test]
    fn one_restart_is_no_cause_for_alarm() {
        assert_eq!(alarms_after(&[(1, 0), (2, 5), (1, 5), (2, 9)], 10), []);
    }

    #[test]
    fn a_predecessor_that_speaks_again_is_a_clone() {
        assert_eq!(alarms_after(&[(1, 0), (2, 5), (1, 8)], 10), [Alarm::Cloned(3)]);
    }

    #[test]
    fn restarts_in_quick_succession_are_flapping_until_they_stop() {
        let hellos = [(1, 0), (2, 5), (3, 9)];
        assert_eq!(alarms_after(&hellos, 10), [Alarm::Flapping(3)]);
        assert_eq!(alarms_after(&hellos, 70), []);
    }
}
