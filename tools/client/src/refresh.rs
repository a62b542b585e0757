//! Asking the cluster where its shards are now, by way of a fresh welcome.

use std::task::{Context, Poll};
use std::time::Duration;

use pawl_resp::Welcome;
use pawl_trust::Address;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::{Config, dial};

/// A welcome costs a node a handshake, and all of its clients hear of a move at once.
const INTERVAL: Duration = Duration::from_secs(1);
const SHORTEST_WINDOW: Duration = Duration::from_millis(250);

pub(crate) struct Refresh {
    /// At most one.
    attempt: JoinSet<Option<Welcome>>,
    /// When the latest attempt begins or began.
    began: Instant,
    is_wanted: bool,
}

impl Refresh {
    pub fn new() -> Refresh {
        Refresh { attempt: JoinSet::new(), began: Instant::now(), is_wanted: false }
    }

    /// Asks for a welcome that is made after now.
    pub fn want(&mut self) {
        self.is_wanted |= self.attempt.is_empty() || self.began <= Instant::now();
    }

    /// Begins an attempt if one is wanted, at some time in the `window`. Attempts go on until one
    /// succeeds.
    pub fn begin(
        &mut self,
        config: &Config,
        digest: &str,
        window: impl FnOnce() -> Duration,
        advertised: impl Iterator<Item = Address>,
        context: &Context,
    ) {
        // A pinned client dials one node alone, and that dial brings a welcome.
        if config.is_pinned || !self.attempt.is_empty() || !std::mem::take(&mut self.is_wanted) {
            return;
        }
        let others = advertised.filter(|it| !config.addresses.contains(it));
        let addresses = others.chain(config.addresses.iter().cloned());
        let Some(address) = addresses.choose(&mut rand::rng()) else { return };
        let (credentials, digest) = (config.credentials.clone(), digest.to_owned());
        let at = Instant::now().max(self.began + INTERVAL)
            + window().max(SHORTEST_WINDOW).mul_f32(rand::random());
        self.began = at;
        self.attempt.spawn(async move {
            sleep_until(at).await;
            dial::dial(address, credentials, Some(digest)).await.ok().map(|opened| opened.welcome)
        });
        // Only a poll of the attempt arranges for its end to wake the task.
        context.waker().wake_by_ref();
    }

    pub fn take_welcome(&mut self, context: &mut Context) -> Option<Welcome> {
        let Poll::Ready(Some(ended)) = self.attempt.poll_join_next(context) else { return None };
        let welcome = ended.ok().flatten();
        self.is_wanted |= welcome.is_none();
        welcome
    }
}
