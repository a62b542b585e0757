//! What a scenario can expect of the cluster. A miss is recorded, and the scenario goes on.

use pawl_load::Way;
use pawl_load::clock::now_ns;

use super::{Demand, Heal, Outage, Stage, Wanted, seconds_since};
use crate::cluster::{Answer, ReplicaState, ShardState, Status, wait_for};
use crate::findings::Promise;

pub const HEALING_ALLOWED_S: f64 = 10.0;
/// How long status may take to tell what has happened.
const NEWS_ALLOWED_NS: u64 = 10_000_000_000;

impl Stage<'_> {
    /// Demands something of the load's requests to `shards`, from `since_ns` until now, which it
    /// returns.
    pub fn demand(&mut self, wanted: Wanted, shards: &[usize], since_ns: u64, when: &str) -> u64 {
        let wanted = match wanted {
            // A request's record then names its proxy, and no node.
            Wanted::Service { .. } if matches!(self.load.way, Way::Proxy(_)) => {
                Wanted::Service { except_at: Vec::new() }
            }
            wanted => wanted,
        };
        let (shards, when, until_ns) = (shards.to_vec(), when.to_owned(), now_ns());
        let (during_ns, deaths_ns) = (since_ns..until_ns, self.deaths_ns.clone());
        self.notes.demands.push(Demand { wanted, shards, during_ns, deaths_ns, when });
        until_ns
    }

    /// Demands reads of every shard, from the latest power cut, which took the rack, until now.
    pub fn demand_reads_without_the_rack(&mut self, back_ns: u64) {
        self.notes.outages.push(Outage {
            lost: matches!(self.load.way, Way::Stock).then(|| self.layout.rack.clone()),
            death_ns: self.deaths_ns.last().expect("the power was cut").clone(),
            back_ns,
            healed_ns: now_ns(),
        });
    }

    /// The faults ended at `since_ns`. Waits until every shard serves and every replica is back.
    pub fn expect_healing(&mut self, since_ns: u64) -> anyhow::Result<()> {
        let serving_after_s = self.expect_service(since_ns)?;
        self.read_canaries()?;
        self.await_whole(since_ns, serving_after_s)
    }

    /// Waits until every shard serves, and returns how many seconds that was after `since_ns`.
    pub fn expect_service(&mut self, since_ns: u64) -> anyhow::Result<f64> {
        let probed = self.canaries.wait_for_service();
        let serving_after_s = seconds_since(since_ns);
        let text = match &probed {
            Ok(()) => format!("every shard read and wrote after {serving_after_s:.2} s"),
            Err(error) => error.to_string(),
        };
        self.find(Promise::Heals, probed.is_ok() && serving_after_s <= HEALING_ALLOWED_S, text);
        probed?;
        self.mark("every shard reads and writes");
        Ok(serving_after_s)
    }

    /// Waits until every member is back, and notes the healing on the timeline.
    pub fn await_whole(&mut self, since_ns: u64, serving_after_s: f64) -> anyhow::Result<()> {
        self.cluster.wait_until_whole()?;
        let at_s = self.seconds_at(since_ns);
        self.notes.heals.push(Heal {
            at_s,
            serving_after_s,
            whole_after_s: seconds_since(since_ns),
        });
        Ok(())
    }

    /// For a while `shards` must answer neither the load, nor reads and writes sent straight to
    /// each of the `restarted` nodes. Returns the errors that those nodes gave.
    ///
    /// The caller has seen to it that those nodes have too few witnesses to recover from, so any
    /// answer could have come only from a replica that had not.
    pub fn expect_silence(
        &mut self,
        shards: &[usize],
        restarted: &[usize],
        when: &str,
    ) -> anyhow::Result<Vec<String>> {
        let since_ns = now_ns();
        self.wait(2)?;
        let errors = self.expect_refusals(shards, restarted, when)?;
        self.demand(Wanted::Silence(Promise::SilentUntilRecovered), shards, since_ns, when);
        Ok(errors)
    }

    /// The same of the `restarted` nodes alone, while others may serve.
    pub fn expect_refusals(
        &mut self,
        shards: &[usize],
        restarted: &[usize],
        when: &str,
    ) -> anyhow::Result<Vec<String>> {
        let mut errors = Vec::new();
        let answers = self.canaries.tempt(shards, restarted)?;
        let asked = answers.len();
        let mut answered = 0;
        for answer in answers.into_iter().flatten() {
            match answer {
                Answer::Error(text) if !text.starts_with("STALE") => errors.push(text),
                _ => answered += 1,
            }
        }
        let text = format!("restarted nodes answered {answered} of {asked} requests {when}");
        self.find(Promise::SilentUntilRecovered, asked > 0 && answered == 0, text);
        Ok(errors)
    }

    /// So many of `restarted` have lost their memory together that some shards are past the bound.
    /// Those and no others must be called halted, in status, errors and logs, and stay silent.
    pub fn expect_halt(&mut self, restarted: &[usize], when: &str) -> anyhow::Result<()> {
        let since_ns = now_ns();
        let doomed = self.layout.halted_by(restarted);
        let halted = |status: &Status| status.shards_in(ShardState::Halted);
        // A first start logs a halt too, so only what follows the last start counts.
        let logged = || {
            let recent = |node| self.cluster.log(node).split_off(self.log_lengths[node]);
            restarted.iter().any(|&node| recent(node).contains("halted"))
        };
        let status = self.await_news(|status| halted(status) == doomed && logged())?;
        let logged = logged();
        let reported = halted(&status);
        let explained = doomed.iter().all(|&shard| status.shards[shard].more["reason"].is_string());
        let errors = self.expect_silence(&doomed, restarted, when)?;
        let named = errors.iter().filter(|text| text.starts_with("CLUSTERDOWN")).count();

        let text = format!(
            "status showed {} of {} shards halted, {} reasons; {named} of {} errors said \
             CLUSTERDOWN; the logs {} it",
            reported.len(),
            doomed.len(),
            if explained { "with" } else { "without" },
            errors.len(),
            if logged { "told of" } else { "did not mention" },
        );
        let told = reported == doomed && explained && named > 0 && logged;
        self.find(Promise::RefusesPastTheBound, told, text);
        self.demand(Wanted::Silence(Promise::RefusesPastTheBound), &doomed, since_ns, when);
        Ok(())
    }

    /// The first status of which `holds` is true, or the last one if that takes too long.
    pub fn await_news(&self, holds: impl Fn(&Status) -> bool) -> anyhow::Result<Status> {
        let deadline_ns = now_ns() + NEWS_ALLOWED_NS;
        wait_for("status", || {
            Ok(Some(self.cluster.status()?).filter(|s| holds(s) || now_ns() > deadline_ns))
        })
    }

    /// Waits until every node has started, and each shard has either healed or been found halted.
    pub fn await_settled(&self) -> anyhow::Result<Status> {
        self.await_news(|status| {
            let settled = [ShardState::Serving, ShardState::Halted];
            status.shards.iter().all(|shard| settled.contains(&shard.state))
                && status.members().all(|member| member.state != ReplicaState::Unreachable)
        })
    }

    /// Waits until some shard acknowledges a write.
    pub fn await_any_write(&mut self) -> anyhow::Result<()> {
        self.canaries.wait_for_any_write()
    }
}
