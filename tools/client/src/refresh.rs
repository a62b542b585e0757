//! Asking the cluster where its shards are now, by way of a fresh welcome.

use std::task::{Context, Poll};
use std::time::Duration;

use pawl_core::NodeId;
use pawl_resp::Welcome;
use pawl_trust::Address;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::{Config, dial};

/// A welcome costs a node a handshake, and all of its clients hear of a move at once.
const INTERVAL: Duration = Duration::from_micros(2 * pawl_core::TICK);
const SHORTEST_WINDOW: Duration = Duration::from_micros(pawl_core::TICK / 2);

pub(crate) struct Refresh {
    /// At most one.
    attempt: JoinSet<Option<Welcome>>,
    /// When the latest attempt begins or began.
    began: Instant,
    is_wanted: bool,
    /// Until an attempt succeeds, none waits for its turn in the window.
    is_urgent: bool,
    /// How many attempts have failed since one last succeeded, and where they went.
    failures: u64,
    tried: Vec<Address>,
}

impl Refresh {
    pub fn new() -> Refresh {
        Refresh {
            attempt: JoinSet::new(),
            began: Instant::now(),
            is_wanted: false,
            is_urgent: false,
            failures: 0,
            tried: Vec::new(),
        }
    }

    /// Asks for a welcome that is made after now.
    pub fn want(&mut self) {
        self.is_wanted |= self.attempt.is_empty() || self.began <= Instant::now();
    }

    /// For a client that no node answers. It takes the place of an attempt that is waiting for its turn.
    pub fn want_urgently(&mut self) {
        if !std::mem::replace(&mut self.is_urgent, true) && self.began > Instant::now() {
            (self.attempt, self.began) = (JoinSet::new(), Instant::now());
        }
        self.want();
    }

    /// Begins an attempt if one is wanted, at some time in the `window`. Attempts go on until one
    /// succeeds. `advertised` is indexed by node, and `holders` are those that had replicas when last heard of.
    pub fn begin(
        &mut self,
        config: &Config,
        window: impl FnOnce() -> Duration,
        advertised: &[Address],
        holders: impl FnOnce() -> Vec<NodeId>,
        context: &Context,
    ) {
        // A pinned client dials one node alone, and that dial brings a welcome.
        if config.is_pinned || !self.attempt.is_empty() || !std::mem::take(&mut self.is_wanted) {
            return;
        }
        let Some(address) = self.choose_address(config, advertised, &holders()) else { return };
        let entry = config.entry.clone();
        let window = if self.is_urgent { Duration::ZERO } else { window() };
        let at = Instant::now().max(self.began + INTERVAL)
            + window.max(SHORTEST_WINDOW).mul_f32(rand::random());
        self.began = at;
        self.attempt.spawn(async move {
            sleep_until(at).await;
            // With no digest the node must read by a quorum, so one that is cut off cannot end the attempts.
            dial::dial(address, entry, None).await.ok().map(|opened| opened.welcome)
        });
        // Only a poll of the attempt arranges for its end to wake the task.
        context.waker().wake_by_ref();
    }

    pub fn take_welcome(&mut self, context: &mut Context) -> Option<Welcome> {
        let Poll::Ready(Some(ended)) = self.attempt.poll_join_next(context) else { return None };
        let welcome = ended.ok().flatten();
        self.is_wanted |= welcome.is_none();
        self.is_urgent &= welcome.is_none();
        self.failures += 1;
        if welcome.is_some() {
            (self.failures, self.tried) = Default::default();
        }
        welcome
    }

    /// Once an attempt has failed, the shards may have gone to nodes that held none. Those then have every
    /// other turn, since there may be many that have been retired. No address is tried twice while another
    /// of its kind is untried.
    fn choose_address(
        &mut self,
        config: &Config,
        advertised: &[Address],
        holders: &[NodeId],
    ) -> Option<Address> {
        let held = holders.iter().filter_map(|&node| advertised.get(usize::from(node)));
        let mut choices = Vec::from_iter(held.chain(&config.addresses).cloned());
        if self.failures % 2 == 1 {
            let mut others = [advertised, &config.added_addresses()].concat();
            others.retain(|it| !choices.contains(it));
            if !others.is_empty() {
                choices = others;
            }
        }
        if choices.iter().all(|it| self.tried.contains(it)) {
            self.tried.retain(|it| !choices.contains(it));
        }
        let untried = choices.into_iter().filter(|it| !self.tried.contains(it));
        untried.choose(&mut rand::rng()).inspect(|it| self.tried.push(it.clone()))
    }
}
