//! Decides what a lane asks for next, and when.

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};

use super::Task;
use super::request::Action;
use crate::{Options, Phase, Workload};

pub struct Source<'a> {
    workload: &'a Workload,
    task: &'a Task,
    rng: SmallRng,
    /// The mean time between requests, or `None` in a closed loop.
    gap_ns: Option<f64>,
    /// `None` if every rate is zero.
    streams: Option<WeightedIndex<f64>>,
    registers: WeightedIndex<u32>,
    merchants: Zipf<f64>,
    /// When the next request is due, from the start of the load.
    due_ns: u64,
    phase: Phase,
    later_phases: &'a [Phase],
    /// Lanes share a list of keys, or the merchants to rotate, by taking every `lanes`-th.
    cursor: usize,
    lanes: usize,
}

#[derive(Clone, Copy)]
enum Stream {
    Reads,
    Writes,
    HotWrites,
    Rotations,
    Pings,
}

const STREAMS: [Stream; 5] =
    [Stream::Reads, Stream::Writes, Stream::HotWrites, Stream::Rotations, Stream::Pings];

impl<'a> Source<'a> {
    pub fn new(options: &'a Options, task: &'a Task, lane: usize) -> anyhow::Result<Self> {
        let workload = &options.workload;
        let rates = STREAMS.map(|stream| match stream {
            Stream::Reads => workload.reads_per_s,
            Stream::Writes => workload.writes_per_s,
            Stream::HotWrites => workload.hot_writes_per_s,
            Stream::Rotations => workload.rotations_per_s,
            Stream::Pings => options.pings_per_s,
        });
        let lane_per_s = rates.iter().sum::<f64>() / options.threads as f64;
        let open = matches!(task, Task::Workload) && !options.closed_loop;
        let lane_of_all = options.number * Options::MAX_THREADS + lane;
        Ok(Self {
            workload,
            task,
            rng: SmallRng::seed_from_u64(options.seed ^ (lane_of_all as u64) << 48),
            gap_ns: open.then_some(1e9 / lane_per_s),
            streams: WeightedIndex::new(rates).ok(),
            registers: WeightedIndex::new(workload.registers.iter().map(|r| r.weight))?,
            merchants: Zipf::new(workload.merchants.into(), workload.zipf)?,
            due_ns: 0,
            phase: Phase::default(),
            later_phases: &workload.phases,
            cursor: lane,
            lanes: options.threads,
        })
    }

    /// The time from one request to the next, or `None` if requests should follow replies.
    pub fn next_gap_ns(&mut self) -> Option<u64> {
        let (usual_gap_ns, last_ns) = (self.gap_ns?, self.due_ns);
        loop {
            let gap_ns = usual_gap_ns / self.phase.rate_factor * self.rng.sample::<f64, _>(Exp1);
            self.due_ns = self.due_ns.saturating_add(gap_ns as u64);
            // A Poisson schedule has no memory, so a gap that a phase cuts short is drawn again.
            if !self.enter_next_phase() {
                return Some(self.due_ns - last_ns);
            }
        }
    }

    /// The next action and its key, or `None` if there is nothing left to do.
    pub fn next(&mut self) -> Option<(Action, u32)> {
        match self.task {
            Task::Workload => self.draw(),
            Task::Write(keys) => keys.get(self.advance()).map(|&key| self.set(key)),
            Task::Read(keys) => keys.get(self.advance()).map(|&key| (Action::Get, key)),
        }
    }

    /// Goes back to the start of the next phase, unless `due_ns` is before it.
    fn enter_next_phase(&mut self) -> bool {
        let Some((phase, later)) = self.later_phases.split_first() else { return false };
        let from_ns = (phase.from_s * 1e9) as u64;
        if self.due_ns < from_ns {
            return false;
        }
        let zipf = phase.zipf.unwrap_or(self.workload.zipf);
        self.merchants = Zipf::new(self.workload.merchants.into(), zipf).expect("it was validated");
        (self.due_ns, self.phase, self.later_phases) = (from_ns, phase.clone(), later);
        true
    }

    fn draw(&mut self) -> Option<(Action, u32)> {
        let workload = self.workload;
        let stream = STREAMS[self.rng.sample(self.streams.as_ref()?)];
        let merchant = match stream {
            Stream::Reads if self.rng.random_bool(workload.hot_read_share) => 0,
            Stream::HotWrites => 0,
            Stream::Rotations => (self.advance() % workload.merchants as usize) as u32,
            // Without hot merchants nothing is drawn, so an old seed still means the same load.
            _ if self.phase.hot_share > 0.0 && self.rng.random_bool(self.phase.hot_share) => {
                *self.phase.hot_merchants.choose(&mut self.rng)?
            }
            _ => self.rng.sample(self.merchants) as u32 - 1,
        };
        let first = merchant * workload.keys_per_merchant();
        let any = first + self.rng.sample(&self.registers) as u32;
        Some(match stream {
            Stream::Reads if self.rng.random_bool(workload.whole_merchant_share) => {
                (Action::GetMerchant, first)
            }
            Stream::Reads => (Action::Get, any),
            Stream::Writes if self.rng.random_bool(workload.delete_share) => (Action::Delete, any),
            Stream::Writes => self.set(any),
            Stream::HotWrites | Stream::Rotations => self.set(first),
            Stream::Pings => (Action::Ping, any),
        })
    }

    fn set(&mut self, key: u32) -> (Action, u32) {
        let [least, most] = self.workload.register(key).bytes;
        (Action::Set { bytes: self.rng.random_range(least..=most) }, key)
    }

    fn advance(&mut self) -> usize {
        self.cursor += self.lanes;
        self.cursor - self.lanes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Target;

    #[test]
    fn the_default_is_the_customers_rate_and_mix() {
        const DRAWS: usize = 200_000;
        let options = Options::new(Target::new(Vec::new()), Workload::default());
        let options = Options { seed: 1, threads: 2, ..options };
        let mut source = Source::new(&options, &Task::Workload, 0).unwrap();
        let drawn: Vec<_> = (0..DRAWS).map(|_| source.next().unwrap()).collect();
        let seconds = (0..DRAWS).map(|_| source.next_gap_ns().unwrap()).sum::<u64>() as f64 / 1e9;
        let per_s = |wanted: fn(&&(Action, u32)) -> bool| {
            2.0 * drawn.iter().filter(wanted).count() as f64 / seconds
        };
        let near = |found: f64, expected: f64| (found / expected - 1.0).abs() < 0.05;
        assert!(near(per_s(|(action, _)| !action.is_write()), 120_000.0));
        assert!(near(per_s(|(action, _)| action.is_write()), 6_000.0));
        assert!(near(per_s(|(_, key)| key % 3 == 0), 63_000.0));
        let harmonic: f64 = (1..=666_667).map(|rank| f64::from(rank).powf(-0.99)).sum();
        assert!(near(per_s(|(_, key)| *key < 3), 126_000.0 / harmonic));
    }

    #[test]
    fn each_phase_has_its_own_rate_and_skew_and_no_other() {
        let from = |from_s| Phase { from_s, ..Phase::default() };
        let phases = vec![
            Phase { rate_factor: 4.0, ..from(1.0) },
            Phase { rate_factor: 0.0, ..from(2.0) },
            Phase { hot_merchants: vec![7, 9], hot_share: 0.6, ..from(3.0) },
            Phase { zipf: Some(1.5), ..from(4.0) },
            from(5.0),
        ];
        let mut workload = Workload { zipf: 0.0, phases, ..Workload::default() };
        workload.set_requests_per_s(10_000.0);
        let options = Options { seed: 1, ..Options::new(Target::new(Vec::new()), workload) };
        let mut source = Source::new(&options, &Task::Workload, 0).unwrap();

        // For each second: all requests, those for merchant 9, and those for merchant 0.
        let mut seconds = [[0.0_f64; 3]; 6];
        let mut due_ns = source.next_gap_ns().unwrap();
        while let Some(counts) = seconds.get_mut((due_ns / 1_000_000_000) as usize) {
            let merchant = source.next().unwrap().1 / 3;
            for (count, counted) in counts.iter_mut().zip([true, merchant == 9, merchant == 0]) {
                *count += f64::from(counted);
            }
            due_ns += source.next_gap_ns().unwrap();
        }
        let thousands = seconds.map(|counts| counts.map(|count| (count / 1000.0).round() as u32));
        assert_eq!(thousands, [[10, 0, 0], [40, 0, 0], [0; 3], [10, 3, 0], [10, 0, 4], [10, 0, 0]]);
    }
}
