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
const MOST_JITTER: Duration = Duration::from_millis(250);

pub(crate) struct Refresh {
    /// At most one.
    attempt: JoinSet<Option<Welcome>>,
    /// When the latest attempt begins or began.
    began: Instant,
    is_wanted: bool,
    /// The latest attempt went to the node in use.
    has_tried_in_use: bool,
}

impl Refresh {
    pub fn new() -> Refresh {
        Refresh {
            attempt: JoinSet::new(),
            began: Instant::now(),
            is_wanted: false,
            has_tried_in_use: false,
        }
    }

    /// Asks for a welcome that is made after now.
    pub fn want(&mut self) {
        self.is_wanted |= self.attempt.is_empty() || self.began <= Instant::now();
    }

    /// Begins an attempt if one is wanted. Attempts go on until one succeeds.
    ///
    /// `in_use` is the address of a node that has just served a read, which is the best chance while
    /// nodes are being retired. It may have an old map, so it takes turns with any advertised or configured address.
    pub fn begin(
        &mut self,
        config: &Config,
        in_use: Option<&Address>,
        advertised: impl Iterator<Item = Address>,
        context: &Context,
    ) {
        // A pinned client dials one node alone, and that dial brings a welcome.
        if config.is_pinned || !self.attempt.is_empty() || !std::mem::take(&mut self.is_wanted) {
            return;
        }
        let others = advertised.filter(|it| !config.addresses.contains(it));
        let addresses = others.chain(config.addresses.iter().cloned());
        let in_use = in_use.filter(|_| !self.has_tried_in_use).cloned();
        self.has_tried_in_use = in_use.is_some();
        let Some(address) = in_use.or_else(|| addresses.choose(&mut rand::rng())) else { return };
        let credentials = config.credentials.clone();
        let at = Instant::now().max(self.began + INTERVAL) + MOST_JITTER.mul_f32(rand::random());
        self.began = at;
        self.attempt.spawn(async move {
            sleep_until(at).await;
            dial::dial(address, credentials).await.ok().map(|(_, welcome)| welcome)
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

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn the_node_in_use_is_asked_first_and_then_takes_turns_with_the_others() {
        let mut listeners = Vec::new();
        for _ in 0..2 {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let address = |at: usize| Address::from(listeners[at].local_addr().unwrap());
        let (config, mut refresh) = (Config::insecure(vec![address(1)]), Refresh::new());
        refresh.want();
        for expected in [0, 1, 0] {
            let attempt = poll_fn(|context| {
                refresh.take_welcome(context);
                refresh.begin(&config, Some(&address(0)), [].into_iter(), context);
                Poll::<()>::Pending
            });
            let asked = tokio::select! {
                _ = listeners[0].accept() => 0,
                _ = listeners[1].accept() => 1,
                _ = attempt => unreachable!("it never ends"),
            };
            assert_eq!(asked, expected);
        }
    }
}
