//! Watching registers, as a program sees it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::Stream;
use pawl_core::{
    Cursor, Failure, Fields, INTERVAL, Key, Kind, LastAnswer, Micros, Record, ShardId, Tag,
    WatchAnswer,
};
use tokio::sync::oneshot;
use tokio::time::{Sleep, sleep};

use crate::watching::Order;
use crate::{Client, Error};

/// A stream of changes that never ends. It gives each register's present value first.
///
/// It may skip values, but never gives an older one after a newer. A program that is waiting has the
/// last value within 2 s of its write, or an error. After an error, go on reading: nothing is missed.
/// Nothing piles up while the program does not read.
pub struct Watch {
    watcher: Watcher,
    ready: VecDeque<pawl_core::Change>,
    /// After an error, so that a program which tries again at once does not spin.
    pause: Option<Pin<Box<Sleep>>>,
}

/// A register's new state. It may have changed again since, so only a read is current.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    key: Key,
    record: Option<Record>,
    fields: Option<Fields>,
}

/// Long polls, for a program that passes on the watches of others.
pub struct Watcher {
    client: Client,
    name: u64,
    answer: Option<oneshot::Receiver<Option<(WatchAnswer, LastAnswer)>>>,
    /// To be passed on to the same program's next watcher at this client.
    pub last_answer: LastAnswer,
}

impl Client {
    /// All of a client's watches of one key share their reads.
    pub fn watch(&self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Watch, Error> {
        let locate = |key: &[u8]| self.locate(key).map(|(shard, key)| (shard, key, None));
        let keys: Vec<_> =
            keys.into_iter().map(|key| locate(key.as_ref())).collect::<Result<_, _>>()?;
        if keys.is_empty() {
            return Err(Error::NoKeys);
        }
        Ok(Watch { watcher: self.watcher(keys), ready: VecDeque::new(), pause: None })
    }

    /// Each key comes with the shard that it belongs to.
    ///
    /// # Panics
    /// Unless each shard is below [`Client::shard_count`].
    pub fn watcher(&self, keys: Vec<(ShardId, Key, Option<Cursor>)>) -> Watcher {
        static NAMES: AtomicU64 = AtomicU64::new(0);
        assert!(
            keys.iter().all(|key| usize::from(key.0) < self.shard_count()),
            "there is no such shard"
        );
        let watcher = Watcher {
            client: self.clone(),
            name: NAMES.fetch_add(1, Relaxed),
            answer: None,
            last_answer: LastAnswer::default(),
        };
        watcher.order(Order::Add(keys));
        watcher
    }
}

impl Watch {
    /// The next item of the stream. Nothing is lost if this future is dropped.
    pub async fn changed(&mut self) -> Result<Change, Error> {
        poll_fn(|context| self.poll_changed(context)).await
    }

    fn poll_changed(&mut self, context: &mut Context) -> Poll<Result<Change, Error>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        loop {
            if let Some(pawl_core::Change { key, record, .. }) = self.ready.pop_front() {
                let hash = record.as_ref().filter(|it| it.kind() == Kind::Hash);
                let fields = Fields::of(hash).filter(|fields| !fields.is_empty());
                return Poll::Ready(Ok(Change { key, record, fields }));
            }
            self.watcher.wait(None);
            let error = match ready!(self.watcher.poll_answer(context)) {
                Some(Ok(changes)) => {
                    self.ready = changes.into();
                    continue;
                }
                Some(Err((_, failure))) => failure.into(),
                None => Error::TooManyWatches,
            };
            self.pause = Some(Box::pin(sleep(Duration::from_micros(INTERVAL))));
            return Poll::Ready(Err(error));
        }
    }
}

impl Stream for Watch {
    type Item = Result<Change, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        self.poll_changed(context).map(Some)
    }
}

impl Change {
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// 0 if the register has never had a versioned write.
    pub fn version(&self) -> u64 {
        Tag::of(self.record.as_ref()).version
    }

    /// `None` unless the register holds a string.
    pub fn value(&self) -> Option<&[u8]> {
        self.record.as_ref().filter(|_| self.fields.is_none())?.value()
    }

    /// `None` unless the register holds a hash.
    pub fn fields(&self) -> Option<&Fields> {
        self.fields.as_ref()
    }
}

impl Watcher {
    /// Begins a wait, unless one is under way.
    pub fn wait(&mut self, timeout: Option<Micros>) {
        if self.answer.is_none() {
            let (reply, answer) = oneshot::channel();
            self.order(Order::Wait(timeout, self.last_answer, reply));
            self.answer = Some(answer);
        }
    }

    /// Brings the timeout forward to now.
    pub fn hurry(&self) {
        self.order(Order::Hurry);
    }

    /// `None` if the client has too many watches.
    ///
    /// # Panics
    /// Unless a wait is under way.
    pub fn poll_answer(&mut self, context: &mut Context) -> Poll<Option<WatchAnswer>> {
        let answer = ready!(Pin::new(self.answer.as_mut().expect("it waits")).poll(context));
        self.answer = None;
        Poll::Ready(match answer {
            Ok(Some((answer, last_answer))) => {
                self.last_answer = last_answer;
                Some(answer)
            }
            Ok(None) => None,
            // The sender is dropped only if the runtime shuts down under the client.
            Err(_) => Some(Err((0, Failure::NoQuorum))),
        })
    }

    fn order(&self, order: Order) {
        self.client.watch_orders.send((self.name, order)).ok();
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.order(Order::Remove);
    }
}
