//! What a program calls.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_client_core::{Asked, Caller, DirectCounts};
use pawl_core::{
    BUCKETS, Command, Failure, Key, Kind, MAX_KEY_BYTES, MAX_VALUE_BYTES, MAX_VERSION, Micros,
    NodeId, Operation, Outcome, Period, Record, RoundTrips, ShardId, Tag, Timings, Value, Write,
};
use pawl_resp::{shard_of, shards_of_prefix, slot};
use tokio::sync::{mpsc, oneshot, watch};

use crate::driver::{Driver, Reply, Request};
use crate::epochs::Epochs;
use crate::watching::Order;
use crate::{Config, ConnectError, Error};

const MAX_QUEUED: usize = 1 << 16;
/// As many as the longest `PAWL.SCAN` asks for.
const LISTINGS_AT_ONCE: usize = 64;

/// Connections to the nodes, shared by all clones. They close when the last is dropped.
///
/// Every request but a listing ends within 1.8 s, or 2 s for [`Client::set`], unless the
/// plan states a long round trip. Requests that overlap may take
/// effect in any order.
#[derive(Clone)]
pub struct Client {
    requests: mpsc::Sender<Request>,
    shards: usize,
    deadline: Duration,
    stats: Arc<Mutex<Stats>>,
    /// With the start of the clock that they go by.
    round_trips: (Arc<Mutex<RoundTrips>>, tokio::time::Instant),
    epochs: watch::Receiver<Epochs>,
    asks_for_epochs: mpsc::Sender<()>,
    pub(crate) watch_orders: mpsc::UnboundedSender<(u64, Order)>,
}

/// What a register held at some moment while it was being read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Register(Option<Record>);

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub counts: DirectCounts,
    /// The nodes that it means to be connected to, and how many of them it is. In a small crowd, those are
    /// all that hold replicas.
    pub nodes: usize,
    pub connected: usize,
}

/// An operation that has begun. Dropping this [calls it off](Pending::call_off).
pub struct Pending {
    outcome: Option<oneshot::Receiver<(Outcome, Asked)>>,
    asked: Asked,
    /// Only a write has one.
    caller: Option<Caller>,
}

impl Client {
    /// Returns once one node has let it in and the others have had a moment to. From then on it
    /// reconnects by itself.
    pub async fn connect(config: Config) -> Result<Client, ConnectError> {
        let (requests, inbox) = mpsc::channel(MAX_QUEUED);
        let stats = Arc::default();
        let (asks_for_epochs, epochs_wanted) = mpsc::channel(1);
        let driver = Driver::connect(config, inbox, epochs_wanted, Arc::clone(&stats)).await?;
        let (shards, epochs) = (driver.shard_count(), driver.epochs.subscribe());
        let (watch_orders, deadline) = (driver.watching.sender.clone(), driver.deadline());
        let round_trips = (Arc::clone(&driver.round_trips), driver.began);
        tokio::spawn(driver.run());
        Ok(Client {
            requests,
            shards,
            deadline,
            stats,
            round_trips,
            epochs,
            asks_for_epochs,
            watch_orders,
        })
    }

    /// Reads one register. For a hash it gives [`Error::WrongType`].
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Register, Error> {
        register(self.read(key.as_ref())?.await)
    }

    /// Reads several registers at once, such as all of one merchant's. Each is current by itself,
    /// but together they are no snapshot.
    pub async fn fetch(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Register>, Error> {
        let reads: Result<Vec<_>, _> =
            keys.into_iter().map(|key| self.read(key.as_ref())).collect();
        let mut registers = Vec::new();
        for read in reads? {
            registers.push(register(read.await)?);
        }
        Ok(registers)
    }

    /// Puts a new version in force, as `PAWL.SET` does. Once this has succeeded, nobody is served an
    /// older one. Of two values for one version, at most one succeeds, and the other is never read. It is
    /// safe to repeat, even after [`Error::Uncertain`].
    pub async fn rotate(
        &self,
        key: impl AsRef<[u8]>,
        version: u64,
        value: impl AsRef<[u8]>,
    ) -> Result<(), Error> {
        let (version, value) = (check_version(version)?, string(value.as_ref())?);
        self.put(key.as_ref(), version, Some(Value::String(value))).await
    }

    /// Deletes a versioned register, as `PAWL.DEL` does. It is safe to repeat.
    pub async fn delete(&self, key: impl AsRef<[u8]>, version: u64) -> Result<(), Error> {
        self.put(key.as_ref(), check_version(version)?, None).await
    }

    /// Writes a register that has no version, as `SET` does, or deletes it if `value` is `None`.
    /// If its node fails, it goes to another. A delete may then be [`Error::Uncertain`] if others write the register too.
    pub async fn set(&self, key: impl AsRef<[u8]>, value: Option<&[u8]>) -> Result<(), Error> {
        self.put(key.as_ref(), 0, value.map(string).transpose()?.map(Value::String)).await
    }

    /// The keys that begin with `prefix` and that this user may read, in order, deleted ones
    /// included. A prefix with a whole hash tag, such as `m:{acme}:`, lists one shard, and any other
    /// lists them all. This is many requests, so it is no snapshot. Those that are late are made
    /// again, for as long as others are answered.
    pub async fn keys(&self, prefix: impl AsRef<[u8]>) -> Result<Vec<Key>, Error> {
        let (prefix, mut keys) = (prefix.as_ref(), Vec::new());
        for shard in shards_of_prefix(prefix, self.shards) {
            let (mut left, mut at_once) = (Vec::from_iter(0..BUCKETS), LISTINGS_AT_ONCE);
            while !left.is_empty() {
                let begin = |bucket| (bucket, self.begin(shard, Operation::List { bucket }));
                let asked = Vec::from_iter(left.drain(..at_once.min(left.len())).map(begin));
                let (mut answered, mut failure) = (0, None);
                for (bucket, listing) in asked {
                    match listed(listing.await) {
                        Ok(listed) => {
                            answered += 1;
                            keys.extend(listed.into_iter().filter(|key| key.starts_with(prefix)));
                        }
                        Err(error @ (Error::Unavailable | Error::Overloaded)) => {
                            failure.get_or_insert(error);
                            left.push(bucket);
                        }
                        Err(error) => return Err(error),
                    }
                }
                at_once = match failure {
                    Some(error) if answered == 0 => return Err(error),
                    Some(_) => answered,
                    None => LISTINGS_AT_ONCE.min(at_once + at_once.div_ceil(2)),
                };
            }
        }
        keys.sort_unstable();
        Ok(keys)
    }

    /// How many parts [`Client::list`] divides the keys into.
    pub fn parts(&self) -> usize {
        self.shards * usize::from(BUCKETS)
    }

    /// The keys in one part, deleted ones included.
    ///
    /// # Panics
    /// Unless `part` is below [`Client::parts`].
    pub async fn list(&self, part: usize) -> Result<Vec<Key>, Error> {
        assert!(part < self.parts());
        let (shard, bucket) = (part / usize::from(BUCKETS), part % usize::from(BUCKETS));
        listed(self.begin(shard as ShardId, Operation::List { bucket: bucket as u16 }).await)
    }

    pub fn shard_count(&self) -> usize {
        self.shards
    }

    /// The time that a request has. It is 1.8 s, unless the plan states a long round trip.
    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    /// Begins an operation at once, for a program that passes on the requests of others. The
    /// operation must be within Pawl's limits, and `shard` must be the one that its key belongs to.
    ///
    /// # Panics
    /// Unless `shard` is below [`Client::shard_count`]. The client and its clones go on working.
    pub fn begin(&self, shard: ShardId, operation: Operation) -> Pending {
        self.begin_for(shard, operation, || false)
    }

    /// The same, for a client that may leave unnoticed. A write is [called off](Pending::call_off) once `has_left`
    /// says so. That is asked on the client's own task, before each copy is sent, and must not block.
    pub fn begin_for(
        &self,
        shard: ShardId,
        operation: Operation,
        has_left: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Pending {
        assert!(usize::from(shard) < self.shards, "there is no shard {shard}");
        let (reply, outcome) = oneshot::channel();
        let caller = operation.is_write().then(|| Caller::new(has_left));
        let (made_at, reply) = (Instant::now(), Reply(reply));
        let request = Request { shard, operation, made_at, caller: caller.clone(), reply };
        let outcome = self.requests.try_send(request).ok().map(|()| outcome);
        Pending { outcome, asked: Asked::default(), caller }
    }

    /// The latest epoch that a shard has been seen in, or else the first. A write that is begun with it as its last
    /// epoch is refused if the shard has been reset since. It goes back if such a write finds the shard
    /// restored from backups.
    ///
    /// # Panics
    /// Unless `shard` is below [`Client::shard_count`].
    pub fn epoch(&self, shard: ShardId) -> Period {
        assert!(usize::from(shard) < self.shards, "there is no shard {shard}");
        self.epochs.borrow().of(shard)
    }

    /// Waits until [`Client::epoch`] has changed for some shard, since this clone last waited.
    pub async fn epoch_changed(&mut self) {
        if self.epochs.changed().await.is_err() {
            std::future::pending().await
        }
    }

    /// From now on, nodes tell this client of each reset and salvage, so that [`Client::epoch`] keeps up while it is idle.
    /// Returns once one of them has given every shard's epoch.
    pub async fn follow_eras(&self) {
        self.asks_for_epochs.try_send(()).ok();
        self.epochs.clone().wait_for(|it| it.is_answered).await.ok();
    }

    pub fn stats(&self) -> Stats {
        *self.stats.lock()
    }

    /// A sample of the reads and pings that each node has answered in the last 5 to 10 s. A late reply counts
    /// in full, even if another node has answered in its place.
    pub fn round_trips(&self) -> Vec<(NodeId, Timings)> {
        let (round_trips, began) = &self.round_trips;
        round_trips.lock().recent(began.elapsed().as_micros() as Micros).collect()
    }

    pub(crate) fn read(&self, key: &[u8]) -> Result<Pending, Error> {
        let (shard, key) = self.locate(key)?;
        Ok(self.begin(shard, Operation::Read { key }))
    }

    pub(crate) async fn put(
        &self,
        key: &[u8],
        version: u64,
        value: Option<Value>,
    ) -> Result<(), Error> {
        match self.write(key, version, Command::Put(value)).await? {
            Outcome::Written { .. } => Ok(()),
            other => Err(refusal(&other)),
        }
    }

    /// Gives what the command counts, and the old value if it asks for that.
    pub(crate) async fn change(
        &self,
        key: &[u8],
        command: Command,
    ) -> Result<(usize, Option<Box<[u8]>>), Error> {
        match self.write(key, 0, command).await? {
            Outcome::Changed { count, old } => Ok((count as usize, old)),
            other => Err(refusal(&other)),
        }
    }

    async fn write(&self, key: &[u8], version: u64, command: Command) -> Result<Outcome, Error> {
        let (shard, key) = self.locate(key)?;
        Ok(self.begin(shard, Write::of(&key, version, command).into()).await)
    }

    pub(crate) fn locate(&self, key: &[u8]) -> Result<(ShardId, Key), Error> {
        let located = || (shard_of(slot(key), self.shards), Key::new(key));
        (key.len() <= MAX_KEY_BYTES).then(located).ok_or(Error::TooLarge)
    }
}

impl Register {
    /// 0 if the register has never had a versioned write.
    pub fn version(&self) -> u64 {
        Tag::of(self.0.as_ref()).version
    }

    /// `None` if it has been deleted, or has never been written.
    pub fn value(&self) -> Option<&[u8]> {
        self.0.as_ref()?.value()
    }
}

impl Pending {
    /// The nodes that it was sent to, once it has ended.
    pub fn asked(&self) -> Asked {
        self.asked
    }

    /// A write may still take effect. But it will undo no reset that begins after this, and replace no such write
    /// unless that has a lower version. Its outcome follows as usual.
    pub fn call_off(&self) {
        self.caller.iter().for_each(Caller::call_off);
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.call_off();
    }
}

impl Future for Pending {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Outcome> {
        let Some(outcome) = &mut self.outcome else {
            return Poll::Ready(Outcome::Failed(Failure::Overloaded));
        };
        // The sender is dropped only if the runtime shuts down under the client.
        let Ok((outcome, asked)) = ready!(Pin::new(outcome).poll(context)) else {
            return Poll::Ready(Outcome::Failed(Failure::Uncertain));
        };
        self.asked = asked;
        Poll::Ready(outcome)
    }
}

pub(crate) fn check_version(version: u64) -> Result<u64, Error> {
    (1..=MAX_VERSION).contains(&version).then_some(version).ok_or(Error::BadVersion)
}

pub(crate) fn string(value: &[u8]) -> Result<Box<[u8]>, Error> {
    (value.len() <= MAX_VALUE_BYTES).then(|| value.into()).ok_or(Error::TooLarge)
}

fn register(outcome: Outcome) -> Result<Register, Error> {
    match record(outcome)? {
        Some(record) if record.kind() == Kind::Hash => Err(Error::WrongType),
        record => Ok(Register(record)),
    }
}

pub(crate) fn record(outcome: Outcome) -> Result<Option<Record>, Error> {
    match outcome {
        Outcome::Read(record) => Ok(record),
        other => Err(refusal(&other)),
    }
}

fn listed(outcome: Outcome) -> Result<Vec<Key>, Error> {
    match outcome {
        Outcome::Listed(listing) => Ok(listing.into_keys()),
        other => Err(refusal(&other)),
    }
}

pub(crate) fn refusal(outcome: &Outcome) -> Error {
    match *outcome {
        Outcome::Stale { version } => Error::Stale { version },
        Outcome::Failed(failure) => failure.into(),
        _ => unreachable!("an operation ends as its own kind, or is refused"),
    }
}
