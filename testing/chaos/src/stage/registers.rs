//! Reading every register of some shards, to learn when they are all back.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use pawl_load::{Ending, read_once};

use super::expect::HEALING_ALLOWED_S;
use super::finishing::{Meter, Reads};
use super::{Stage, seconds_since};
use crate::cluster::wait_for;
use crate::findings::Promise;
use crate::layout::shard_of_tag;

impl Stage<'_> {
    /// Lets the load run for a beat, and counts its reads.
    pub fn count_reads(&self) -> anyhow::Result<Reads> {
        let mut meter = Meter::start(self.cluster);
        self.wait(1)?;
        Ok(meter.take())
    }

    /// Every replica of `shards` has restarted, the last at `since_ns`. In the time allowed for
    /// healing, each of their registers must be read, and reads must be as cheap as when `healthy`.
    pub fn expect_every_register(
        &mut self,
        shards: &[usize],
        since_ns: u64,
        healthy: Reads,
    ) -> anyhow::Result<()> {
        let (meter, is_over) = (Meter::start(self.cluster), AtomicBool::new(false));
        let keys = self.keys(shards);
        let (swept, (reads, quiet_ns)) = thread::scope(|scope| {
            let watcher = scope.spawn(|| meter.watch(healthy, &is_over));
            let swept = self.expect_service(since_ns).and_then(|serving_after_s| {
                let lost = self.sweep(shards, keys.clone())?;
                self.mark("every register has been read");
                Ok((serving_after_s, lost, seconds_since(since_ns)))
            });
            is_over.store(true, Relaxed);
            (swept, watcher.join().expect("it only looks"))
        });
        let (serving_after_s, lost, read_after_s) = swept?;

        let text = format!("{} of {} registers were refused as lost", lost.len(), keys.len());
        self.find(Promise::WritesLast, lost.is_empty(), text);
        let count = shards.len();
        let text = format!("every register of {count} shards was read after {read_after_s:.2} s");
        self.find(Promise::Heals, read_after_s <= HEALING_ALLOWED_S, text);
        let quiet_after_s = (quiet_ns - since_ns) as f64 / 1e9;
        let text = format!(
            "reads stopped finishing old records after {quiet_after_s:.2} s; {} of {} finished one",
            reads.finishing, reads.all
        );
        self.find(Promise::Heals, reads.all > 0 && quiet_after_s <= HEALING_ALLOWED_S, text);
        self.await_whole(since_ns, serving_after_s)
    }

    pub fn expect_deleted(&mut self, shards: &[usize], when: &str) -> anyhow::Result<()> {
        let (nil, all) = (self.canaries.count_deleted(shards)?, shards.len());
        let text = format!("{nil} of {all} deleted keys read as nil {when}");
        self.find(Promise::WritesLast, nil == all, text);
        Ok(())
    }

    /// Neither `pawl status` nor `pawl lost` may know of a lost register.
    pub fn expect_nothing_lost(&mut self, when: &str) -> anyhow::Result<()> {
        let counted = self.await_news(|status| status.lost() == 0)?.lost();
        let listed = self.cluster.operate(&["lost"])?.success()?.stdout.lines().count();
        let text =
            format!("status counted {counted} lost registers and {listed} were listed {when}");
        self.find(Promise::WritesLast, counted + listed == 0, text);
        Ok(())
    }

    /// Reads each register until it is served or refused with `LOST`, and returns the latter.
    fn sweep(&mut self, shards: &[usize], mut pending: Vec<u32>) -> anyhow::Result<BTreeSet<u32>> {
        let mut lost = self.canaries.survey(shards)?;
        wait_for("every register to be read", || {
            let pass = read_once(self.load, std::mem::take(&mut pending))?;
            for sample in &pass.samples {
                match sample.ending {
                    Ending::Ok | Ending::Corrupt => {}
                    Ending::Lost => drop(lost.insert(sample.key)),
                    _ => pending.push(sample.key),
                }
            }
            self.notes.sweeps.push(pass);
            Ok(pending.is_empty().then_some(()))
        })?;
        Ok(lost)
    }

    /// The load's registers in `shards`.
    fn keys(&self, shards: &[usize]) -> Vec<u32> {
        let (workload, all) = (&self.load.workload, self.layout.placement.len());
        let each = workload.registers.len() as u32;
        let merchants =
            (0..workload.merchants).filter(|&it| shards.contains(&shard_of_tag(it, all)));
        merchants.flat_map(|merchant| merchant * each..(merchant + 1) * each).collect()
    }
}
