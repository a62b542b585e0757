//! One local client: its socket, its session, and its operations under way.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::mem::{MaybeUninit, replace, take};
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_client::{Client, Pending, Watcher};
use pawl_client_core::Asked;
use pawl_core::{
    BEAT, Failure, INTERVAL, LONGEST_UNREAD, Micros, Operation, Outcome, ShardId, TARGET,
};
use pawl_resp::{
    Activity, Binding, Diagnostics, HangUp, Identity, Lag, Refusal, Server, Session, Sightings,
    Transport, Unread, WatchRequest,
};
use pawl_trust::{Address, Delivery, Linger, has_gone_silent};
use tokio::io::ReadBuf;
use tokio::time::sleep;

use crate::laggards::Laggard;
use crate::listener::{Socket, Stream};
use crate::worker::{Proxy, Worker};

const READ_BYTES: usize = 16 << 10;
/// What a connection keeps between requests: enough for ordinary ones to allocate nothing here.
const IDLE_OUTPUT_BYTES: usize = 2 << 10;
const IDLE_OPERATIONS: usize = 16;

static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) struct Connection {
    id: usize,
    session: Session,
    operations: Operations,
    output: Vec<u8>,
    withheld_until: Option<Micros>,
    /// When to look at the socket again, for what no event tells.
    look_at: Option<Micros>,
    linger: Linger,
    lag: Option<Lag>,
    /// Of the values that wait behind a slow key.
    wait: Option<Lag>,
    /// The client has sent all that it will, but may still be reading.
    is_finished: bool,
    activity: Activity,
    /// The earliest that it can have been made, until its first input has been read or found not to be there.
    unread_since: Option<Micros>,
    /// When it last looked for a stall.
    looked_at: Micros,
}

/// The proxy as one session sees it. The session bounds how many operations it begins.
struct Operations {
    worker: Arc<Worker>,
    proxy: Arc<Proxy>,
    /// Where the client reaches the proxy.
    address: Address,
    /// For the library to look at, between this connection's turns.
    stream: Weak<Mutex<Stream>>,
    /// Oldest first. All are waited for, since a value that has been read is counted only once the session has it.
    running: VecDeque<Running>,
    /// How long the operation took that has just ended.
    last_took: Duration,
    watcher: Option<Watcher>,
    /// How many keys that has.
    watched_keys: usize,
    /// The connection's `looked_at`, which spares each command a look at the clock.
    turn_at: Micros,
}

struct Running {
    /// The session's.
    ticket: u32,
    began: Instant,
    pending: Pending,
    /// `None` unless it is a write.
    version: Option<u64>,
    /// When to give up on it, if it has been [dated back](Server::date_back).
    cut_off_at: Option<Micros>,
}

impl Connection {
    /// It counts among the worker's connections until it is dropped.
    pub fn new(
        worker: Arc<Worker>,
        proxy: Arc<Proxy>,
        id: u64,
        socket: &Socket,
        address: Address,
    ) -> Connection {
        worker.connections.fetch_add(1, Relaxed);
        Connection {
            id: id as usize,
            session: Session::new(id).at(socket.peer_address()),
            operations: Operations {
                worker,
                proxy,
                address,
                stream: Weak::new(),
                running: VecDeque::new(),
                last_took: Duration::ZERO,
                watcher: None,
                watched_keys: 0,
                turn_at: 0,
            },
            output: Vec::new(),
            withheld_until: None,
            look_at: None,
            linger: Linger::default(),
            lag: None,
            wait: None,
            is_finished: false,
            activity: Activity::default(),
            unread_since: None,
            looked_at: 0,
        }
    }

    /// Must run on the worker's own thread. The connection was made after both that time and those sightings.
    pub async fn serve(mut self, socket: Socket, connected_at: Micros, sightings: Sightings) {
        let (worker, id) = (Arc::clone(&self.operations.worker), self.id);
        self.session.on_connected(sightings);
        self.unread_since = Some(connected_at);
        self.activity.on_read(connected_at);
        let served = async {
            let stream = Arc::new(Mutex::new(socket.register()?));
            self.operations.stream = Arc::downgrade(&stream);
            let (mut prompt, mut timer) = (Some(Box::new(self)), pin!(sleep(Duration::ZERO)));
            let mut stop = pin!(worker.stop.wait());
            poll_fn(|context| {
                if !worker.is_stopping() && stop.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
                let connection = prompt.take().or_else(|| worker.laggards.lock().take_back(id));
                let mut connection = connection.ok_or_else(dropped)?;
                let turn = connection.take_turn(&mut stream.lock(), context);
                let lag = connection.lag.filter(|_| turn.is_pending());
                let review_at = lag.map(|lag| {
                    Some(lag.settles_at()).filter(|&at| now() < at).unwrap_or(lag.deadline())
                });
                let due = connection.withheld_until.or(review_at);
                let due = [
                    due,
                    connection.look_at,
                    connection.operations.next_cut_off(),
                    connection.next_look_for_hang_up(),
                ];
                if let Some(due) = due.into_iter().flatten().min() {
                    timer.as_mut().reset(instant(due));
                    if timer.as_mut().poll(context).is_ready() {
                        context.waker().wake_by_ref();
                    }
                }
                match (lag, connection.wait.filter(|_| turn.is_pending())) {
                    (None, None) => prompt = Some(connection),
                    (lag, wait) => {
                        worker.laggards.lock().keep(id, connection, lag, wait, context.waker())
                    }
                }
                turn
            })
            .await
        };
        if let Err(error) = served.await {
            tracing::debug!(%error, "a client's connection failed");
        }
    }

    /// Takes all the outcomes and input that have come, and then writes once.
    fn take_turn(&mut self, stream: &mut Stream, context: &mut Context) -> Poll<io::Result<()>> {
        self.look_for_stall();
        // A half-close that is seen late would be taken for giving up.
        if self.activity.has_long_been_busy(self.looked_at)
            || (!self.session.wants_input()
                && self.activity.may_have_writes(&self.session, self.looked_at))
        {
            self.look_for_hang_up(stream);
        }
        // Nothing else starts a command unless the client sends or reads.
        if (!self.operations.running.is_empty() || self.session.are_writes_paused())
            && self.activity.take_silence_check(self.looked_at)
            && has_gone_silent(&stream.as_fd())
        {
            self.on_hang_up(HangUp::Full);
        }
        if self.can_resume() {
            self.session.resume(&mut self.operations, &mut self.output);
        }
        let mut passed = 0;
        loop {
            while let Some((ticket, outcome, asked)) =
                self.operations.next_outcome(&mut passed, context)
            {
                let (log, took) = (&self.operations.proxy.slow_log, self.operations.last_took);
                if log.is_slow(took)
                    && let Some(command) = self.session.command_ending_with(ticket)
                {
                    log.add(command, took, asked, &outcome);
                }
                // The library may have seen one first, and the reply is to say so.
                if outcome == Outcome::Failed(Failure::NoQuorum) {
                    self.look_for_hang_up(stream);
                }
                let (session, unread) = (&mut self.session, || in_socket(stream));
                self.activity.pause_writes_if_unsure(session, unread, self.looked_at);
                self.session.complete(ticket, outcome, &mut self.operations, &mut self.output);
            }
            if self.end_watch(context) {
                continue;
            }
            // Only a Unix socket has no address.
            if self.session.is_held_up() && self.session.address().is_none() {
                self.session.on_nothing_in_transit(in_socket(stream));
            }
            if !self.receive(stream, context)? {
                break;
            }
        }
        self.unread_since.take_if(|_| in_socket(stream) == 0);
        // The writes that began after a pause in this turn seem new to the library, which runs next on this thread.
        self.look_for_stall();
        let unread = || Unread { in_socket: in_socket(stream), undecrypted: 0 };
        self.withheld_until = self.session.withholds_until(unread, now());
        let unsent = self.output.len();
        self.send_and_review(stream, context)?;
        self.look_at = None;
        if self.session.are_writes_paused() && self.withheld_until.is_none() {
            self.review_pause(stream, self.output.len() < unsent, context);
        }
        if self.can_resume() {
            context.waker().wake_by_ref();
        }
        let is_stopping = self.operations.worker.is_stopping();
        let is_over = is_stopping || self.is_finished || self.session.should_close();
        let lingers =
            is_over && self.session.is_idle() && self.linger.goes_on(&stream.as_fd(), now());
        if lingers {
            self.look_at = Some(now() + BEAT);
        }
        self.set_busy(lingers || !(self.session.is_idle() && self.output.is_empty()));
        if self.activity.is_busy() {
            return Poll::Pending;
        }
        self.output.shrink_to(IDLE_OUTPUT_BYTES);
        self.operations.running.shrink_to(IDLE_OPERATIONS);
        if is_over { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn review_pause(&mut self, stream: &Stream, has_sent: bool, context: &mut Context) {
        let delivery = Delivery::of(&stream.as_fd());
        self.look_at = self.activity.review_pause(&mut self.session, has_sent, delivery, now());
        if !self.session.are_writes_paused() {
            self.operations.call_off(self.session.hang_up());
            self.session.resume(&mut self.operations, &mut self.output);
        }
        if !self.session.are_writes_paused() || self.look_at.is_some_and(|at| at <= now()) {
            context.waker().wake_by_ref();
        }
    }

    /// True if the session's watch has been answered.
    fn end_watch(&mut self, context: &mut Context) -> bool {
        let Some(watcher) = &mut self.operations.watcher else { return false };
        let answer = match watcher.poll_answer(context) {
            Poll::Ready(answer) => answer.ok_or(Refusal::TooManyWatches),
            Poll::Pending if self.operations.worker.is_stopping() => Err(Refusal::Stopping),
            Poll::Pending => {
                // It may still be reading.
                if self.session.hang_up() != HangUp::None {
                    watcher.hurry();
                }
                return false;
            }
        };
        *self.session.last_watch_answer() = watcher.last_answer;
        self.operations.end_watch();
        self.session.end_watch(answer, &mut self.operations, &mut self.output);
        true
    }

    fn look_for_stall(&mut self) {
        let now = now();
        self.operations.turn_at = now;
        let behind_at = self.operations.worker.pulse.last_behind(now);
        // One that waits for an outcome has no turn until then, and its next commands have waited too.
        let has_waited = behind_at > replace(&mut self.looked_at, now) && self.activity.is_busy();
        let is_old = self.unread_since.is_some_and(|since| now > since + LONGEST_UNREAD);
        if behind_at == now || has_waited || is_old {
            self.session.on_held_up();
            self.operations.call_off(HangUp::Full);
        }
    }

    /// A read would show one only at the end of the input.
    fn look_for_hang_up(&mut self, stream: &Stream) {
        if self.session.hang_up() != HangUp::Full {
            self.on_hang_up(stream.hang_up());
        }
    }

    /// No event tells of a hang-up while the next command waits.
    fn next_look_for_hang_up(&self) -> Option<Micros> {
        let is_urgent =
            !self.operations.running.is_empty() && self.activity.has_long_been_busy(self.looked_at);
        (!self.session.wants_input() && self.session.hang_up() == HangUp::None)
            .then_some(self.looked_at + if is_urgent { TARGET } else { LONGEST_UNREAD })
    }

    fn on_hang_up(&mut self, seen: HangUp) {
        if seen > self.session.hang_up() {
            self.activity.on_hang_up(&mut self.session, seen, self.looked_at);
            self.operations.call_off(self.session.hang_up());
        }
    }

    fn can_resume(&self) -> bool {
        self.session.waits_for_output() && self.output.is_empty()
    }

    /// True if anything came.
    fn receive(&mut self, stream: &mut Stream, context: &mut Context) -> io::Result<bool> {
        let is_stopping = self.operations.worker.is_stopping();
        if self.is_finished || is_stopping || !self.session.wants_input() {
            return Ok(false);
        }
        let mut space = [const { MaybeUninit::uninit() }; READ_BYTES];
        let mut input = ReadBuf::uninit(&mut space);
        if stream.as_mut().poll_read(context, &mut input)?.is_pending() {
            return Ok(false);
        }
        self.is_finished = input.filled().is_empty();
        self.look_for_stall();
        if self.is_finished {
            self.on_hang_up(stream.end_of_input());
        } else if self.activity.has_long_been_quiet(self.looked_at) {
            self.look_for_hang_up(stream);
        }
        self.activity.on_read(self.looked_at);
        self.unread_since = None;
        self.session.receive(input.filled(), &mut self.operations, &mut self.output);
        Ok(true)
    }

    fn send(&mut self, stream: &mut Stream, context: &mut Context) -> io::Result<()> {
        while !self.output.is_empty()
            && self.withheld_until.is_none()
            && let Poll::Ready(length) = stream.as_mut().poll_write(context, &self.output)?
        {
            self.output.drain(..length);
        }
        Ok(())
    }

    fn send_and_review(&mut self, stream: &mut Stream, context: &mut Context) -> io::Result<()> {
        let unsent = self.output.len();
        self.send(stream, context)?;
        let is_late = |lag: Option<Lag>| lag.is_some_and(|lag| now() >= lag.deadline());
        let was_late = is_late(self.lag);
        // A socket reports room only once much of its buffer is free, so a steady reader can seem deaf.
        if self.withheld_until.is_none()
            && self.lag.is_some_and(|lag| now() >= lag.settles_at())
            && let Ok(length) = rustix::io::write(stream.as_fd(), &self.output)
        {
            self.output.drain(..length);
        }
        let (has_read, held_bytes) = (self.output.len() < unsent, self.session.waiting_bytes());
        let since = self.wait.filter(|_| !has_read).map_or_else(now, |wait| wait.since);
        self.wait = (held_bytes > 0).then_some(Lag { since, held_bytes });
        let transport = Transport {
            unsent_bytes: if self.output.is_empty() { 0 } else { self.output.capacity() },
            has_read,
            ..Transport::default()
        };
        self.lag = Lag::of(&self.session, transport, self.lag, now());
        if was_late && is_late(self.lag) { Err(dropped()) } else { Ok(()) }
    }

    fn set_busy(&mut self, is_busy: bool) {
        let busy = &self.operations.worker.busy;
        match (self.activity.is_busy(), is_busy) {
            (false, true) => _ = busy.fetch_add(1, Relaxed),
            (true, false) => _ = busy.fetch_sub(1, Relaxed),
            _ => {}
        }
        self.activity.set_busy(is_busy, now);
    }
}

impl Laggard for Box<Connection> {
    fn discard_waiting(&mut self) {
        self.session.discard_waiting();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.set_busy(false);
        self.operations.end_watch();
        self.operations.worker.connections.fetch_sub(1, Relaxed);
    }
}

impl Operations {
    fn call_off(&self, hang_up: HangUp) {
        let is_called_off = |it: &&Running| it.version.is_some_and(|it| hang_up.calls_off(it));
        self.running.iter().filter(is_called_off).for_each(|it| it.pending.call_off());
    }

    fn end_watch(&mut self) {
        self.watcher = None;
        self.worker.watches.fetch_sub(take(&mut self.watched_keys), Relaxed);
    }

    fn next_cut_off(&self) -> Option<Micros> {
        self.running.iter().filter_map(|it| it.cut_off_at).min()
    }

    /// `passed` counts those at the front that this turn has found to be still running.
    fn next_outcome(
        &mut self,
        passed: &mut usize,
        context: &mut Context,
    ) -> Option<(u32, Outcome, Asked)> {
        let outcome = loop {
            let Running { pending, cut_off_at, .. } = self.running.get_mut(*passed)?;
            match Pin::new(&mut *pending).poll(context) {
                Poll::Ready(outcome) => break outcome,
                Poll::Pending if cut_off_at.is_some_and(|at| at <= now()) => {
                    break Outcome::Failed(Failure::Uncertain);
                }
                Poll::Pending => *passed += 1,
            }
        };
        let Running { ticket, began, pending, .. } = self.running.remove(*passed)?;
        self.last_took = began.elapsed();
        self.worker.readiness.on_outcome(&outcome);
        self.worker.meter.count_outcome(&outcome, self.last_took);
        Some((ticket, outcome, pending.asked()))
    }
}

impl Server for Operations {
    fn submit(&mut self, ticket: u32, shard: ShardId, operation: Operation) {
        let client = self.worker.client().expect("a session submits nothing until it is connected");
        self.worker.meter.count_operation(&operation);
        let (began, version) = (Instant::now(), operation.is_write().then(|| operation.version()));
        let pending = match version {
            None => client.begin(shard, operation),
            Some(version) => {
                let stream = self.stream.clone();
                let hang_up =
                    move || stream.upgrade().map_or(HangUp::Full, |it| it.lock().hang_up());
                client.begin_for(shard, operation, move || hang_up().calls_off(version))
            }
        };
        self.running.push_back(Running { ticket, began, pending, version, cut_off_at: None });
    }

    fn date_back(&mut self, operations: usize, began: Micros) {
        let client = self.worker.client().expect("it has just submitted them");
        let at = began + client.deadline().as_micros() as Micros + INTERVAL;
        self.running.iter_mut().rev().take(operations).for_each(|it| it.cut_off_at = Some(at));
    }

    fn on_shared_outcome(&mut self, outcome: &Outcome) {
        let meter = &self.worker.meter;
        meter.reads.add(1);
        meter.shared_reads.add(1);
        meter.count_outcome(outcome, self.last_took);
    }

    fn begin_watch(
        &mut self,
        WatchRequest { keys, timeout, last_answer, .. }: WatchRequest,
    ) -> Result<(), Refusal> {
        let client = self.worker.client().expect("a session watches nothing until it is connected");
        self.watched_keys = keys.len();
        self.worker.watches.fetch_add(keys.len(), Relaxed);
        let watcher = self.watcher.insert(client.watcher(keys));
        watcher.last_answer = last_answer;
        watcher.wait(Some(timeout));
        Ok(())
    }

    fn refuse_as_unconnected(&mut self) -> Option<String> {
        self.worker.client().is_none().then(|| {
            self.worker.meter.not_joined.add(1);
            self.worker.failure()
        })
    }

    fn now(&self) -> Micros {
        now()
    }

    fn binding(&self, shard: ShardId, connected_at: Sightings) -> Binding {
        let client = self.worker.client().expect("a session writes nothing until it is connected");
        self.worker.bindings.of(shard, connected_at, client)
    }

    fn is_out_of_time(&self) -> bool {
        self.worker.is_out_of_time.load(Relaxed)
    }

    fn on_command(&mut self) {
        self.worker.meter.commands.add(1);
    }

    fn on_keys(&mut self, keys: &[&[u8]]) {
        self.worker.keys.lock().add(keys, self.turn_at);
    }

    fn diagnostics(&self) -> Option<&dyn Diagnostics> {
        Some(&*self.proxy)
    }

    fn is_down(&self, _: ShardId) -> bool {
        self.worker.stats().connected == 0
    }

    fn shard_count(&self) -> usize {
        self.worker.client().map_or(0, Client::shard_count)
    }

    fn identity(&self) -> Identity<'_> {
        Identity::Proxy { host: &self.address.host, port: self.address.port }
    }

    fn facts(&self) -> Vec<(&'static str, String)> {
        let stats = self.worker.stats();
        let mut facts = vec![
            ("proxy_nodes", stats.nodes.to_string()),
            ("proxy_nodes_connected", stats.connected.to_string()),
        ];
        facts.extend(self.proxy.facts());
        facts
    }
}

fn in_socket(stream: &Stream) -> usize {
    rustix::io::ioctl_fionread(stream.as_fd()).unwrap_or(0) as usize
}

fn dropped() -> io::Error {
    io::Error::other("it did not finish a request or read")
}

pub(crate) fn instant(at: Micros) -> tokio::time::Instant {
    (*STARTED + Duration::from_micros(at)).into()
}

pub(crate) fn now() -> Micros {
    STARTED.elapsed().as_micros() as Micros
}
