//! What a run leaves behind: a sample of every request, and the history for the checker.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_check::{History, Initial};
use serde::Serialize;

use crate::Costs;
use crate::stats::{Latency, Stats, Tally};

#[derive(Clone, Debug)]
pub struct Recording {
    /// When the load began and ended, by [`crate::clock::now_ns`].
    pub start_ns: u64,
    pub stop_ns: u64,
    pub samples: Vec<Sample>,
    /// Starts from [`Initial::Unknown`]. Set it to `Empty` if you know better.
    pub history: History,
    /// One of the errors that the server sent, in full.
    pub error_example: Option<String>,
    /// Only `pawl bench` measures these.
    pub costs: Costs,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    /// When the schedule wanted the request sent.
    pub due_ns: u64,
    /// From `due_ns` to the end.
    pub latency_us: u32,
    /// The part of the latency that passed before the generator got round to the request.
    pub lateness_us: u16,
    /// The register, or the first of several.
    pub key: u32,
    pub slot: u16,
    /// The node that it first queued for, or else was sent to: an index into
    /// [`crate::Target::nodes`] or the proxies. Nodes that were added during the load follow those,
    /// in no fixed order. Through the library it is [`Sample::NOWHERE`].
    pub node: u16,
    pub class: Class,
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Class {
    Read,
    /// `PAWL.SET` or `PAWL.DEL`, which are safe to repeat.
    VersionedWrite,
    /// `SET` or `DEL`.
    PlainWrite,
    Ping,
}

/// How a request ended. Capitals in the JSON mark the server's own error prefixes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "UPPERCASE")]
pub enum Ending {
    Ok,
    /// A versioned write that a higher version overtook. That is an answer, and no failure.
    Stale,
    TryAgain,
    ClusterDown,
    Uncertain,
    Oom,
    /// The register's current value is on no disk.
    Lost,
    /// `ERR`, `NOAUTH`, `NOPERM` or `MOVED`.
    Err,
    #[serde(rename = "timeout")]
    Timeout,
    #[serde(rename = "disconnected")]
    Disconnected,
    /// No connection came free in time.
    #[serde(rename = "unsent")]
    Unsent,
    /// A value that nobody wrote, or a reply that does not fit the request: a wrong answer.
    #[serde(rename = "corrupt")]
    Corrupt,
}

impl Class {
    pub fn is_write(self) -> bool {
        matches!(self, Self::VersionedWrite | Self::PlainWrite)
    }
}

impl Ending {
    pub fn is_failure(self) -> bool {
        !matches!(self, Self::Ok | Self::Stale)
    }

    /// Whether the server answered that it would not serve the request.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::TryAgain | Self::ClusterDown | Self::Oom | Self::Lost | Self::Err)
    }
}

impl Sample {
    pub const NOWHERE: u16 = u16::MAX;

    pub fn shard(&self, shards: usize) -> usize {
        pawl_resp::shard_of(self.slot, shards).into()
    }

    pub fn ended_ns(&self) -> u64 {
        self.due_ns + u64::from(self.latency_us) * 1000
    }
}

impl Recording {
    pub fn stats(&self, include: impl Fn(&Sample) -> bool) -> Stats {
        let mut tally = Tally::default();
        self.samples.iter().filter(|sample| include(sample)).for_each(|sample| tally.add(sample));
        tally.finish()
    }

    /// One entry for each `tick` from `start_ns` on. A request counts in the tick it was due in.
    pub fn timeline(&self, tick: Duration, include: impl Fn(&Sample) -> bool) -> Vec<Stats> {
        let tick_ns = tick.as_nanos() as u64;
        let ticks = self.stop_ns.saturating_sub(self.start_ns).div_ceil(tick_ns);
        let mut tallies = vec![Tally::default(); ticks as usize];
        for sample in self.samples.iter().filter(|sample| include(sample)) {
            let index = sample.due_ns.saturating_sub(self.start_ns) / tick_ns;
            if let Some(tally) = tallies.get_mut(index as usize) {
                tally.add(sample);
            }
        }
        tallies.into_iter().map(Tally::finish).collect()
    }

    /// How many requests were served in each second from `start_ns` on, whenever they were due.
    /// Unlike [`Recording::timeline`], this gives an overloaded server no credit for its backlog.
    pub fn throughput(&self, include: impl Fn(&Sample) -> bool) -> Vec<usize> {
        let seconds = self.by_second(Sample::ended_ns, |s| !s.ending.is_failure() && include(s));
        seconds.iter().map(Vec::len).collect()
    }

    /// How long the refusals took, for the requests that were due in each second.
    pub fn refusals(&self, include: impl Fn(&Sample) -> bool) -> Vec<Latency> {
        let seconds = self.by_second(|s| s.due_ns, |s| s.ending.is_refusal() && include(s));
        seconds.iter().map(|it| it.iter().map(|s| u64::from(s.latency_us)).collect()).collect()
    }

    fn by_second(
        &self,
        time_ns: fn(&Sample) -> u64,
        include: impl Fn(&Sample) -> bool,
    ) -> Vec<Vec<&Sample>> {
        const SECOND_NS: u64 = 1_000_000_000;
        let span = self.start_ns..self.stop_ns;
        let count = span.end.saturating_sub(span.start).div_ceil(SECOND_NS);
        let mut seconds = vec![Vec::new(); count as usize];
        for sample in self.samples.iter().filter(|s| span.contains(&time_ns(s)) && include(s)) {
            seconds[((time_ns(sample) - span.start) / SECOND_NS) as usize].push(sample);
        }
        seconds
    }

    /// Wrong answers of the kind that needs no history to spot.
    pub fn corrupt_replies(&self) -> usize {
        self.samples.iter().filter(|sample| sample.ending == Ending::Corrupt).count()
    }

    /// Joins recordings whose clocks differ by at most `skew`.
    pub fn merge(parts: Vec<Self>, skew: Duration) -> Self {
        let start_ns = parts.iter().map(|part| part.start_ns).min().unwrap_or(u64::MAX);
        let stop_ns = parts.iter().map(|part| part.stop_ns).max().unwrap_or(0);
        let error_example = parts.iter().find_map(|part| part.error_example.clone());
        let mut samples = Vec::with_capacity(parts.iter().map(|part| part.samples.len()).sum());
        let mut costs = Costs::default();
        let histories = parts.into_iter().map(|part| {
            samples.extend(part.samples);
            costs.absorb(part.costs);
            part.history
        });
        let history = History::merge(histories, skew.as_nanos() as u64);
        Self { start_ns, stop_ns, samples, history, error_example, costs }
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write = || self.write_to(&mut BufWriter::new(File::create(path)?));
        write().with_context(|| format!("cannot write the recording {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::read_from(&mut BufReader::new(File::open(path)?));
        read().with_context(|| format!("cannot read the recording {}", path.display()))
    }

    pub(crate) fn write_to(&self, out: &mut impl Write) -> std::io::Result<()> {
        let Self { start_ns, stop_ns, samples, history, error_example, costs } = self;
        let fields =
            (start_ns, stop_ns, samples, history.initial, &history.ops, error_example, costs);
        borsh::to_writer(&mut *out, &fields)?;
        out.flush()
    }

    pub(crate) fn read_from(input: &mut impl std::io::Read) -> std::io::Result<Self> {
        let (start_ns, stop_ns, samples, initial, ops, error_example, costs): (
            _,
            _,
            _,
            Initial,
            _,
            _,
            _,
        ) = BorshDeserialize::deserialize_reader(input)?;
        Ok(Self {
            start_ns,
            stop_ns,
            samples,
            history: History { initial, ops },
            error_example,
            costs,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_answers_and_refusals_are_told_apart() {
        let sample = |(ending, latency_us)| Sample {
            due_ns: 0,
            latency_us,
            lateness_us: 0,
            key: 0,
            slot: 0,
            node: 0,
            class: Class::VersionedWrite,
            ending,
        };
        let ends = [
            (Ending::Ok, 50_000),
            (Ending::Stale, 1_500_000),
            (Ending::Ok, 2_500_000),
            (Ending::TryAgain, 300),
            (Ending::Timeout, 1_000_000),
        ];
        let recording = Recording {
            start_ns: 0,
            stop_ns: 2_000_000_000,
            samples: ends.map(sample).into(),
            ..Recording::merge(Vec::new(), Duration::ZERO)
        };
        let Stats { served, failed, latency, .. } = recording.stats(|_| true);
        assert_eq!((served, latency.late, failed), (3, 2, 2));
        assert_eq!(recording.refusals(|_| true)[0].max_us, 300);
        assert_eq!(recording.throughput(|_| true), [1, 1]);
    }
}
