//! What a scenario demands of the load's requests, judged once the load has stopped.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use pawl_check::{Kind, Op, Outcome};
use pawl_load::{Class, Ending, Recording, Sample, Stats};

use crate::findings::{Finding, Promise};

/// How long a client may take to see that a dead node's connection has closed.
const NOTICE_NS: u64 = 100_000_000;
const SLOWDOWN_ALLOWED: f64 = 2.0;
const SECOND_NS: u64 = 1_000_000_000;

pub struct Demand {
    pub wanted: Wanted,
    pub shards: Vec<usize>,
    pub during_ns: Range<u64>,
    /// Each time that nodes were ended, from before the first signal until the last had exited.
    pub deaths_ns: Vec<Range<u64>>,
    /// Completes a sentence, as in "while the power was off".
    pub when: String,
}

pub enum Wanted {
    /// No request that both began and ended in the period was answered.
    Silence(Promise),
    /// Every request was answered, unless its connection died under it or it went to one of these.
    Service { except_at: Vec<usize> },
    /// Every request was answered, unless it was under way on one of the `lost` nodes as they went.
    Unbroken { lost: Vec<usize>, back_ns: u64 },
    /// Every request that is safe to repeat was answered: all but plain writes. A versioned write may be uncertain
    /// only if it was under way in one of these faults, and a higher version overtook it.
    SafeRequests { faults_ns: Vec<Range<u64>> },
    /// Every request was answered, with no excuse.
    Everything,
    /// In each second, read p99 was within [`SLOWDOWN_ALLOWED`] of what it was over a healthy period.
    SteadyReads { healthy_ns: Range<u64>, is_judged: bool },
}

impl Demand {
    pub fn judge(&self, load: &Recording, shard_count: usize) -> Finding {
        let Self { wanted, shards, during_ns, when, .. } = self;
        let stats = |also: &dyn Fn(&Sample) -> bool| self.stats(load, shard_count, also);
        let (count, ops) = (shards.len(), &load.history.ops);
        match wanted {
            Wanted::Silence(promise) => {
                // A latency is rounded down to the microsecond.
                let served = stats(&|sample| sample.ended_ns() + 1_000 < during_ns.end).served;
                let due = stats(&|_| true);
                let due = due.served + due.failed;
                let text = format!("{count} shards served {served} of {due} requests {when}");
                Finding::new(*promise, served == 0, text)
            }
            Wanted::Service { except_at } => {
                let counts = |sample: &Sample| !except_at.contains(&sample.node.into());
                let mut all = stats(&|sample| counts(sample) && !self.lost_its_node(sample, ops));
                let cut = stats(&|sample| counts(sample) && self.lost_its_node(sample, ops)).failed;
                all.endings.remove(&Ending::Stale);
                let (served, refused) = (all.served, all.failed);
                let mut text =
                    format!("{count} shards served {served} requests and failed {refused} {when}");
                if refused > 0 {
                    text += &format!(": {:?}", all.endings);
                }
                if cut > 0 {
                    text += &format!("; {cut} lost their connection to a node that went down");
                }
                Finding::new(None, served > 0 && refused == 0, text)
            }
            Wanted::Unbroken { .. } => {
                let cut = self.cut(load, shard_count).expect("it is this kind of demand");
                Finding::new(None, cut.is_clean(), format!("{when}, {cut}"))
            }
            Wanted::SafeRequests { faults_ns } => {
                let is_excused = |sample: &Sample| was_overtaken_in_a_fault(sample, ops, faults_ns);
                let [reads, versioned, plain] =
                    [Class::Read, Class::VersionedWrite, Class::PlainWrite]
                        .map(|class| stats(&|sample| sample.class == class && !is_excused(sample)));
                let covered = self.covers(shard_count);
                let seconds = load.timeline(Duration::from_secs(1), |sample| {
                    sample.class == Class::Read && covered(sample)
                });
                let worst_us = seconds.iter().map(|second| second.latency.p99_us).max();
                let text = format!(
                    "{when}, {}; {}, and {} more were overtaken while in doubt; {}; read p99 was {:.1} ms in the worst second",
                    tell("reads", &reads),
                    tell("versioned writes", &versioned),
                    stats(&is_excused).failed,
                    tell("plain writes", &plain),
                    worst_us.unwrap_or(0) as f64 / 1e3,
                );
                Finding::new(None, is_clean(&reads) && is_clean(&versioned), text)
            }
            Wanted::Everything => {
                let [reads, writes] =
                    [false, true].map(|is_write| stats(&|it| it.class.is_write() == is_write));
                let text =
                    format!("{when}, {}; {}", tell("reads", &reads), tell("writes", &writes));
                Finding::new(None, is_clean(&reads) && is_clean(&writes), text)
            }
            Wanted::SteadyReads { healthy_ns, is_judged } => {
                let (is_steady, text) = self.compare_seconds(load, healthy_ns);
                let note = if *is_judged { "" } else { " (not judged)" };
                Finding::new(None, is_steady || !is_judged, format!("{when}, {text}{note}"))
            }
        }
    }

    /// A second of the report's timeline belongs to the period in which it ends.
    fn compare_seconds(&self, load: &Recording, healthy_ns: &Range<u64>) -> (bool, String) {
        let is_read = |sample: &Sample| sample.class == Class::Read;
        let p99_ms = |stats: &Stats| stats.latency.p99_us as f64 / 1e3;
        let healthy = p99_ms(&load.stats(|it| is_read(it) && healthy_ns.contains(&it.due_ns)));
        let second = |time_ns: u64| ((time_ns - load.start_ns) / SECOND_NS) as usize;
        let timeline = load.timeline(Duration::from_secs(1), is_read);
        let seconds = &timeline[second(self.during_ns.start)..second(self.during_ns.end)];
        let mut p99s = Vec::from_iter(seconds.iter().map(p99_ms));
        p99s.sort_by(f64::total_cmp);
        let Some(worst) = p99s.last() else { return (false, "no second passed".to_owned()) };
        let over = p99s.iter().filter(|&&p99| p99 > SLOWDOWN_ALLOWED * healthy).count();
        let text = format!(
            "read p99 was {:.2} ms in the median second and {worst:.2} ms in the worst, and {over} \
             of {} seconds were above {SLOWDOWN_ALLOWED} times the healthy {healthy:.2} ms",
            p99s[p99s.len() / 2],
            p99s.len(),
        );
        (over == 0, text)
    }

    fn cut(&self, load: &Recording, shard_count: usize) -> Option<Cut> {
        let Wanted::Unbroken { lost, back_ns } = &self.wanted else { return None };
        let was_under_way = |sample: &Sample| {
            self.lost_its_node(sample, &load.history.ops)
                && (lost.contains(&sample.node.into()) || sample.node == Sample::NOWHERE)
                && sample.ended_ns() < *back_ns
        };
        let [reads, writes] = [false, true].map(|is_write| {
            self.stats(load, shard_count, &|it| {
                it.class.is_write() == is_write && !was_under_way(it)
            })
        });
        Some(Cut { reads, writes, under_way: self.stats(load, shard_count, &was_under_way).failed })
    }

    fn stats(&self, load: &Recording, shard_count: usize, also: &dyn Fn(&Sample) -> bool) -> Stats {
        let covered = self.covers(shard_count);
        load.stats(|sample| covered(sample) && also(sample))
    }

    fn covers(&self, shard_count: usize) -> impl Fn(&Sample) -> bool {
        let chosen: Vec<bool> = (0..shard_count).map(|at| self.shards.contains(&at)).collect();
        move |sample| self.during_ns.contains(&sample.due_ns) && chosen[sample.shard(shard_count)]
    }

    /// Whether it ended as a request does whose node goes down under it. The library tries again, but may
    /// stay in doubt of a plain write, or of a versioned one that was overtaken. It does not say which node
    /// it chose, so the time must tell.
    fn lost_its_node(&self, sample: &Sample, ops: &[Op]) -> bool {
        if sample.node != Sample::NOWHERE {
            return sample.ending == Ending::Disconnected;
        }
        (sample.class, sample.ending) == (Class::PlainWrite, Ending::Uncertain)
            && self.deaths_ns.iter().any(|death| was_under_way(sample, death))
            || (self.deaths_ns.iter().map(|death| death.start..death.end + NOTICE_NS))
                .any(|death| was_overtaken_in_a_fault(sample, ops, &[death]))
    }
}

pub(super) fn was_under_way(request: &Sample, death_ns: &Range<u64>) -> bool {
    request.due_ns < death_ns.end + NOTICE_NS && request.ended_ns() > death_ns.start
}

fn was_overtaken_in_a_fault(sample: &Sample, ops: &[Op], faults_ns: &[Range<u64>]) -> bool {
    let writes = |is: fn(Outcome) -> bool| {
        ops.iter()
            .filter(move |op| (op.key, op.kind) == (sample.key, Kind::Write) && is(op.outcome))
    };
    let was_overtaken = |own: &Op| {
        // A write that begins beneath a higher version stores nothing, and must be told that it is stale.
        let higher = writes(Outcome::is_ok).filter(|it| it.version > own.version);
        let overtaken_ns = higher.map(|it| it.completed_ns).min();
        faults_ns.iter().any(|fault| own.invoked_ns < fault.end && own.completed_ns > fault.start)
            && overtaken_ns.is_some_and(|at| (own.invoked_ns..=own.completed_ns).contains(&at))
    };
    let distance = |op: &&Op| op.completed_ns.abs_diff(sample.ended_ns());
    (sample.class, sample.ending) == (Class::VersionedWrite, Ending::Uncertain)
        && writes(Outcome::is_uncertain).min_by_key(distance).is_some_and(was_overtaken)
}

pub(super) fn is_clean(stats: &Stats) -> bool {
    stats.served > 0 && stats.failed == 0
}

pub(super) fn tell(name: &str, Stats { served, failed, endings, latency }: &Stats) -> String {
    let kinds = if *failed > 0 { format!(" {endings:?}") } else { String::new() };
    let (all, [p99, max]) =
        (served + failed, [latency.p99_us, latency.max_us].map(|us| us as f64 / 1e3));
    format!("{failed} of {all} {name} failed{kinds} (p99 {p99:.1} ms, slowest {max:.0} ms)")
}

/// What one outage and its recovery did to the load.
struct Cut {
    reads: Stats,
    writes: Stats,
    under_way: u64,
}

/// Of several cuts, the one that failed most requests, or else made one wait longest.
pub fn worst_cut(demands: &[Demand], load: &Recording, shard_count: usize) -> Option<Finding> {
    let cuts: Vec<Cut> = demands.iter().filter_map(|it| it.cut(load, shard_count)).collect();
    let harm = |Cut { reads, writes, .. }: &Cut| {
        (reads.failed + writes.failed, reads.latency.max_us.max(writes.latency.max_us))
    };
    let (number, worst) = (1..).zip(&cuts).max_by_key(|(_, cut)| harm(cut))?;
    let text = format!("the worst of {} cuts was number {number}: {worst}", cuts.len());
    (cuts.len() > 1).then(|| Finding::new(None, worst.is_clean(), text))
}

impl Cut {
    fn is_clean(&self) -> bool {
        is_clean(&self.reads) && is_clean(&self.writes)
    }
}

impl fmt::Display for Cut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}; {}; ", tell("reads", &self.reads), tell("writes", &self.writes))?;
        write!(f, "{} more had been sent to the nodes that were lost", self.under_way)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_library_is_excused_only_a_plain_write_that_was_under_way_as_nodes_died() {
        const MS: u64 = 1_000_000;
        let demand = Demand {
            wanted: Wanted::Service { except_at: Vec::new() },
            shards: vec![0],
            during_ns: 0..9_000 * MS,
            deaths_ns: vec![1_000 * MS..1_020 * MS, 5_000 * MS..5_020 * MS],
            when: String::new(),
        };
        let is_excused = |class, due_ms: u64| {
            demand.lost_its_node(
                &Sample {
                    due_ns: due_ms * MS,
                    latency_us: 10_000,
                    lateness_us: 0,
                    key: 0,
                    slot: 0,
                    node: Sample::NOWHERE,
                    class,
                    ending: Ending::Uncertain,
                },
                &[],
            )
        };
        let plain = [980, 995, 1_100, 1_130, 5_000].map(|ms| is_excused(Class::PlainWrite, ms));
        assert_eq!(plain, [false, true, true, false, true]);
        assert!(!is_excused(Class::VersionedWrite, 995));
    }

    #[test]
    fn a_versioned_write_is_excused_only_if_it_was_overtaken_while_under_way() {
        let write = |version, outcome, invoked_ns, completed_ns| Op {
            key: 0,
            kind: Kind::Write,
            outcome,
            version,
            value: version,
            invoked_ns,
            completed_ns,
        };
        let sample = Sample {
            due_ns: 10_000,
            latency_us: 10,
            lateness_us: 0,
            key: 0,
            slot: 0,
            node: Sample::NOWHERE,
            class: Class::VersionedWrite,
            ending: Ending::Uncertain,
        };
        let is_excused = |acknowledged_ns: &[u64]| {
            let higher = acknowledged_ns.iter().map(|&at| write(at, Outcome::Ok, 0, at));
            let ops = Vec::from_iter(higher.chain([write(1, Outcome::Uncertain, 10_000, 20_000)]));
            was_overtaken_in_a_fault(&sample, &ops, std::slice::from_ref(&(0..30_000)))
        };
        assert!(is_excused(&[15_000]));
        assert!(!is_excused(&[5_000]) && !is_excused(&[5_000, 15_000]) && !is_excused(&[25_000]));
    }
}
