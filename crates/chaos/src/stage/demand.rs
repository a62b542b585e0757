//! What a scenario demands of the load's requests, judged once the load has stopped.

use std::ops::Range;

use pawl_bench::{Class, Ending, Recording, Sample};

use crate::findings::{Finding, Promise};

pub struct Demand {
    pub wanted: Wanted,
    pub shards: Vec<usize>,
    pub during_ns: Range<u64>,
    /// Completes a sentence, as in "while the power was off".
    pub when: String,
}

pub enum Wanted {
    /// No request that both began and ended in the period was answered.
    Silence(Promise),
    /// At least 99% of reads were answered, whichever node they went to.
    Reads,
    /// Every request was answered, unless its connection died under it or it went to one of these.
    Service { except_at: Vec<usize> },
}

impl Demand {
    pub fn judge(&self, load: &Recording, shard_count: usize) -> Finding {
        let Self { wanted, shards, during_ns, when } = self;
        let chosen: Vec<bool> = (0..shard_count).map(|shard| shards.contains(&shard)).collect();
        let stats = |also: &dyn Fn(&Sample) -> bool| {
            load.stats(|s| during_ns.contains(&s.due_ns) && chosen[s.shard(shard_count)] && also(s))
        };
        let count = shards.len();
        match wanted {
            Wanted::Silence(promise) => {
                // A latency is rounded down to the microsecond.
                let served = stats(&|sample| sample.ended_ns() + 1_000 < during_ns.end).served;
                let due = stats(&|_| true);
                let due = due.served + due.failed;
                let text = format!("{count} shards served {served} of {due} requests {when}");
                Finding::new(*promise, served == 0, text)
            }
            Wanted::Reads => {
                let reads = stats(&|sample| sample.class == Class::Read);
                let total = reads.served + reads.failed;
                let percent = 100.0 * reads.served as f64 / total as f64;
                let text = format!("{percent:.3}% of {total} reads were served {when}");
                Finding::new(None, percent >= 99.0, text)
            }
            Wanted::Service { except_at } => {
                let mut all = stats(&|sample| !except_at.contains(&sample.node.into()));
                let cut = all.endings.remove(&Ending::Disconnected).unwrap_or(0);
                all.endings.remove(&Ending::Stale);
                let (served, refused) = (all.served, all.failed - cut);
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
        }
    }
}
