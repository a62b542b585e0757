//! The driver's side of watches: it carries the watchers' orders to the core, and the answers back.

use std::collections::HashMap;
use std::task::{Context, Poll};

use pawl_core::{
    Cursor, Failure, Key, LastAnswer, Micros, ShardId, Ticket, WatchAnswer, WatcherId, Watches,
};
use tokio::sync::{mpsc, oneshot};

/// The direct client's tickets from here up are for the watches' operations.
pub(crate) const FIRST_WATCH_TICKET: Ticket = 1 << 32;
const ORDERS_PER_TURN: usize = 256;
/// A client has one login, so its name does not matter.
const ONLY_USER: &str = "";

type Keys = Vec<(ShardId, Key, Option<Cursor>)>;
/// It is sent `None` if there is no room for the watches.
type Reply = oneshot::Sender<Option<(WatchAnswer, LastAnswer)>>;

pub(crate) enum Order {
    Add(Keys),
    Wait(Option<Micros>, LastAnswer, Reply),
    Hurry,
    Remove,
}

pub(crate) struct Watching {
    pub watches: Watches,
    /// Each with its watcher's name. A watcher has only a few there at a time.
    orders: mpsc::UnboundedReceiver<(u64, Order)>,
    pub sender: mpsc::UnboundedSender<(u64, Order)>,
    /// By name. One that the core has not taken yet still has its keys.
    watchers: HashMap<u64, Result<WatcherId, Keys>>,
    replies: HashMap<WatcherId, Reply>,
}

impl Watching {
    pub fn new() -> Watching {
        let ((sender, orders), (watchers, replies)) =
            (mpsc::unbounded_channel(), Default::default());
        Watching { watches: Watches::for_client(rand::random()), orders, sender, watchers, replies }
    }

    pub fn take_orders(&mut self, now: Micros, context: &mut Context) {
        for _ in 0..ORDERS_PER_TURN {
            let Poll::Ready(Some((name, order))) = self.orders.poll_recv(context) else { return };
            self.obey(name, order, now);
        }
        context.waker().wake_by_ref();
    }

    /// `explain` may know better why a quorum was not found.
    pub fn return_answers(&mut self, explain: impl Fn(Failure) -> Failure) {
        let mut answers = Vec::new();
        self.watches.take_answers(&mut answers);
        for (id, answer) in answers {
            let answer = answer.map_err(|(shard, failure)| (shard, explain(failure)));
            let reply = self.replies.remove(&id).expect("a wait has one answer");
            reply.send(Some((answer, *self.watches.last_answer(id)))).ok();
        }
    }

    fn obey(&mut self, name: u64, order: Order, now: Micros) {
        match order {
            Order::Add(keys) => _ = self.watchers.insert(name, Err(keys)),
            Order::Wait(timeout, last_answer, reply) => {
                let watcher = self.watchers.get_mut(&name).expect("it has been added");
                match watcher
                    .as_ref()
                    .map_or_else(|keys| self.watches.add(ONLY_USER, keys), |&id| Some(id))
                {
                    Some(id) => {
                        *watcher = Ok(id);
                        self.replies.insert(id, reply);
                        *self.watches.last_answer(id) = last_answer;
                        self.watches.wait(id, timeout, now);
                    }
                    None => _ = reply.send(None),
                }
            }
            Order::Hurry => {
                if let Some(&Ok(id)) = self.watchers.get(&name) {
                    self.watches.hurry(id, now);
                }
            }
            Order::Remove => {
                if let Some(Ok(id)) = self.watchers.remove(&name) {
                    self.replies.remove(&id);
                    self.watches.remove(id);
                }
            }
        }
    }
}
