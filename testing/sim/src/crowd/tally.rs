//! What became of the requests that began in some span of time.

use std::fmt;

use pawl_core::{Micros, NodeId};

use super::MILLISECOND;

#[derive(Clone, Default)]
pub struct Tally {
    pub reads: Requests,
    pub writes: Requests,
    /// Indexed by node.
    pub packets: Vec<u64>,
    /// The highest of any node.
    pub pressure: u8,
}

/// A fetch of a whole merchant is one request, and is served only if all its reads are.
#[derive(Clone, Default)]
pub struct Requests {
    /// How long each took.
    pub served: Vec<Micros>,
    pub refused: Vec<Micros>,
    pub uncertain: usize,
}

impl Tally {
    pub(super) fn count_packet(&mut self, node: NodeId) {
        let index = usize::from(node);
        self.packets.resize(self.packets.len().max(index + 1), 0);
        self.packets[index] += 1;
    }

    pub(super) fn note_pressure(&mut self, pressure: u8) {
        self.pressure = self.pressure.max(pressure);
    }

    pub(super) fn add(mut self, other: &Tally) -> Tally {
        self.note_pressure(other.pressure);
        for (sum, more) in [(&mut self.reads, &other.reads), (&mut self.writes, &other.writes)] {
            sum.served.extend(&more.served);
            sum.refused.extend(&more.refused);
            sum.uncertain += more.uncertain;
        }
        self.packets.resize(self.packets.len().max(other.packets.len()), 0);
        self.packets.iter_mut().zip(&other.packets).for_each(|(sum, more)| *sum += more);
        self
    }

    pub fn failed(&self) -> usize {
        self.reads.failed() + self.writes.failed()
    }
}

impl Requests {
    pub fn failed(&self) -> usize {
        self.refused.len() + self.uncertain
    }

    /// Of those that were served.
    pub fn p99(&self) -> Micros {
        p99(&self.served)
    }

    pub fn refusal_p99(&self) -> Micros {
        p99(&self.refused)
    }
}

fn p99(times: &[Micros]) -> Micros {
    let rank = times.len() * 99 / 100;
    if times.is_empty() { 0 } else { *times.to_vec().select_nth_unstable(rank).1 }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (name, requests) in [("reads", &self.reads), ("writes", &self.writes)] {
            let p99 = requests.p99() as f64 / MILLISECOND as f64;
            let (served, refused) = (requests.served.len(), requests.refused.len());
            write!(f, "{name}: {served:>6} served, p99 {p99:>6.1} ms, {refused:>5} refused. ")?;
        }
        let (all, most) =
            (self.packets.iter().sum::<u64>(), self.packets.iter().max().unwrap_or(&0));
        write!(
            f,
            "{} uncertain. Packets: {all}, at most {most}. Pressure: {}.",
            self.writes.uncertain, self.pressure
        )
    }
}
