//! The task behind a client. Each turn takes all the replies and requests that have come, and then
//! writes once to each node. So the busier it is, the more reads share a packet.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use pawl_client_core::{Asked, Caller, DirectClient, LinkChange};
use pawl_core::{
    Advice, BRIEF_WAIT, CallReply, DEAD_CONNECTION, Failure, Micros, NodeId, Operation, Outcome,
    RoundTrips, Route, ShardId, Ticket,
};
use pawl_resp::Welcome;
use pawl_trust::{Address, PasswordHash};
use slab::Slab;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

use crate::dial::{self, Dialled, Opened, Stream};
use crate::epochs::{Epochs, Sources};
use crate::link::Links;
use crate::refresh::Refresh;
use crate::watching::{FIRST_WATCH_TICKET, Watching};
use crate::{Config, ConnectError, Stats};

/// How long `connect` waits for the nodes that it may dial at once, after one has answered.
const GRACE: Duration = Duration::from_micros(pawl_core::CONNECT_WAIT / 3);
/// A node that stays away may have been retired. All of its clients lost it at the same moment, so
/// each draws its own number of failed dials after which to ask.
const DIALS_BEFORE_REFRESH: Range<u32> = 8..24;
const REQUESTS_PER_TURN: usize = 1_024;
/// So few stay in the processor's cache between their queue and the core.
const REQUESTS_AT_ONCE: usize = 32;
const IDLE: Duration = Duration::from_micros(60 * pawl_core::MINUTE);

pub(crate) struct Request {
    pub shard: ShardId,
    pub operation: Operation,
    pub made_at: std::time::Instant,
    /// Only a write has one.
    pub caller: Option<Caller>,
    pub reply: Reply,
}

pub(crate) struct Reply(pub oneshot::Sender<(Outcome, Asked)>);

impl Reply {
    fn answer(self, outcome: Outcome, asked: Asked) {
        self.0.send((outcome, asked)).ok();
    }
}

pub(crate) struct Driver {
    core: DirectClient,
    links: Links,
    config: Config,
    /// Indexed by node, as a node last gave them.
    advertised: Vec<Address>,
    /// Of the last map that a node gave.
    digest: String,
    refresh: Refresh,
    dials_before_refresh: u32,
    /// Each gives its node, and how many dials to it had failed before.
    dials: JoinSet<(NodeId, u32, Dialled)>,
    /// Those whose last word was to refuse the password, since any node last let this client in.
    refusers: BTreeSet<NodeId>,
    /// Since then too, a node has said that the password in the client's file is revoked. No old list can say that
    /// by mistake, so one node's word is enough.
    is_revoked: bool,
    /// The one in the file, of which those two speak.
    password: Option<PasswordHash>,
    /// When a node last refused a dial because it could read no shard, and the one that it tried is halted.
    halted_at: Option<Micros>,
    /// When a node last let this client in, or sent it a reply.
    heard_at: Micros,
    inbox: mpsc::Receiver<Request>,
    epochs_wanted: mpsc::Receiver<()>,
    /// `None` until the eras are wanted.
    era_sources: Option<Sources>,
    /// By ticket.
    waiting: Slab<Reply>,
    timer: Pin<Box<Sleep>>,
    pub began: Instant,
    pub round_trips: Arc<Mutex<RoundTrips>>,
    reviewed_at: Micros,
    stats: Arc<Mutex<Stats>>,
    pub epochs: watch::Sender<Epochs>,
    pub watching: Watching,
    requests: Vec<Request>,
    outcomes: Vec<(Ticket, Outcome, Asked)>,
}

impl Driver {
    pub async fn connect(
        mut config: Config,
        inbox: mpsc::Receiver<Request>,
        epochs_wanted: mpsc::Receiver<()>,
        stats: Arc<Mutex<Stats>>,
    ) -> Result<Driver, ConnectError> {
        let Opened { stream, welcome, password } = dial::any(&config).await?;
        config.entry.cluster = config.entry.cluster.or(welcome.cluster);
        let mut driver = Driver {
            core: DirectClient::new(welcome.routes.clone(), rand::random()),
            links: Links::default(),
            config,
            advertised: Vec::new(),
            digest: welcome.digest.clone(),
            refresh: Refresh::new(),
            dials_before_refresh: rand::random_range(DIALS_BEFORE_REFRESH),
            dials: JoinSet::new(),
            refusers: BTreeSet::new(),
            is_revoked: false,
            password: None,
            halted_at: None,
            heard_at: 0,
            inbox,
            epochs_wanted,
            era_sources: None,
            waiting: Slab::new(),
            timer: Box::pin(sleep(IDLE)),
            began: Instant::now(),
            round_trips: Arc::default(),
            reviewed_at: 0,
            stats,
            epochs: watch::Sender::default(),
            watching: Watching::new(),
            requests: Vec::new(),
            outcomes: Vec::new(),
        };
        driver.core.deadline = pawl_core::deadline_for(welcome.round_trip_ms);
        driver.core.time_in_doubt = driver.config.time_in_doubt;
        driver.watching.watches.deadline = driver.core.deadline;
        learn_addresses(&mut driver.advertised, &welcome.addresses);
        if driver.config.is_pinned {
            driver.core.pin(welcome.node);
        }
        driver.on_connected(welcome.node, stream, welcome.advice.clone(), password);
        let mut others = driver.change_links(driver.now());
        let first_attempts = async {
            while !others.is_empty()
                && let Some(Ok((node, failures, dialled))) = driver.dials.join_next().await
            {
                others.remove(&node);
                driver.on_dialled(node, failures, dialled);
            }
        };
        timeout(GRACE, first_attempts).await.ok();
        Ok(driver)
    }

    pub fn shard_count(&self) -> usize {
        self.core.routes().len()
    }

    pub fn deadline(&self) -> Duration {
        Duration::from_micros(self.core.deadline)
    }

    /// Ends when every client has been dropped, and every request answered.
    pub async fn run(mut self) {
        // A turn bounds its own work. If Tokio cut it short, replies in hand would seem late.
        tokio::task::unconstrained(poll_fn(|context| self.take_turn(context))).await
    }

    fn take_turn(&mut self, context: &mut Context) -> Poll<()> {
        while let Poll::Ready(Some(Ok((node, failures, dialled)))) =
            self.dials.poll_join_next(context)
        {
            self.on_dialled(node, failures, dialled);
        }
        let welcome = self.refresh.take_welcome(context);
        welcome.iter().for_each(|welcome| self.on_welcome(welcome));
        // The runtime looks at the sockets before it fires a timer, so a timer that has fired by
        // now was not overtaken by any reply that is still unread.
        let is_timer_due = self.timer.is_elapsed();
        let mut failed = Vec::new();
        self.links.receive(context, &mut failed);
        let (now, mut has_moved) = (self.now(), false);
        while let Some((node, id, reply)) = self.links.next_reply(&mut failed) {
            self.heard_at = now;
            match &reply {
                CallReply::Moved(..) => has_moved = true,
                CallReply::Hint(shard, keys) => self.watching.watches.on_hint(*shard, keys),
                CallReply::Revoked => self.on_revoked(node),
                CallReply::Addresses(given) => learn_addresses(&mut self.advertised, given),
                CallReply::Epochs(given) => self.epochs.send_modify(|known| known.learn(given)),
                _ => {}
            }
            if let Some(sent_at) = self.core.timed_since(node, id)
                && matches!(reply, CallReply::Ran(_) | CallReply::Pong)
            {
                self.round_trips.lock().record(node, now.saturating_sub(sent_at), now);
            }
            self.core.on_reply(node, id, reply, now, &mut self.links);
        }
        while let Some(node) = self.links.next_drained() {
            self.on_failed(node, &io::Error::other("its password has been revoked"), now);
        }
        // Other shards may have moved too.
        if has_moved {
            self.refresh.want();
        }
        if is_timer_due {
            self.core.tick(now, &mut self.links);
        }
        self.find_silent(now, welcome.is_some(), &mut failed);
        let is_open = self.take_requests(now, context);
        if self.era_sources.is_none()
            && self.epochs_wanted.poll_recv(context) == Poll::Ready(Some(()))
        {
            self.era_sources = Some(Sources::default());
        }
        self.watch(now, context);
        loop {
            failed.drain(..).for_each(|(node, error)| self.on_failed(node, &error, now));
            // Only a poll of the dials arranges for the end of a new one to wake this task.
            if !self.change_links(now).is_empty() {
                context.waker().wake_by_ref();
            }
            self.era_sources.iter_mut().for_each(|it| it.fill(&mut self.links));
            self.core.before_sending();
            self.links.flush(&mut failed);
            if failed.is_empty() {
                break;
            }
        }
        if has_moved || is_timer_due {
            self.count_connections();
        }
        self.return_outcomes(now);
        let window = || Duration::from_micros(self.core.dial_window(now));
        self.refresh.begin(&self.config, window, &self.advertised, || self.core.holders(), context);
        self.set_timer(now, context);
        if is_open || !self.waiting.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }

    fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    /// False once no more can come.
    fn take_requests(&mut self, now: Micros, context: &mut Context) -> bool {
        let mut room = REQUESTS_PER_TURN;
        while room > 0 {
            match self.inbox.poll_recv_many(context, &mut self.requests, room.min(REQUESTS_AT_ONCE))
            {
                Poll::Pending => return true,
                Poll::Ready(0) => return false,
                Poll::Ready(count) => room -= count,
            }
            let is_refused = self.is_refused_everywhere();
            for Request { shard, operation, made_at, caller, reply } in self.requests.drain(..) {
                if is_refused {
                    reply.answer(Outcome::Failed(Failure::Forbidden), Asked::default());
                } else if operation.is_write()
                    && made_at.elapsed().as_micros() > self.core.deadline.into()
                {
                    // This process has been paused, and the write would be ranked as a new one.
                    reply.answer(Outcome::Failed(Failure::NoQuorum), Asked::default());
                } else {
                    let ticket = self.waiting.insert(reply) as Ticket;
                    self.core.submit_for(caller, ticket, shard, operation, now, &mut self.links);
                }
            }
        }
        context.waker().wake_by_ref();
        true
    }

    fn watch(&mut self, now: Micros, context: &mut Context) {
        self.watching.take_orders(now, context);
        if self.watching.watches.wake_at().is_none() {
            return;
        }
        // The outcomes in hand may call for reads, which can leave in this turn.
        self.return_outcomes(now);
        let (mut operations, is_refused) = (Vec::new(), self.is_refused_everywhere());
        self.watching.watches.poll(now, &mut operations);
        for (ticket, shard, operation) in operations {
            if is_refused {
                self.watching.watches.on_outcome(ticket, Outcome::Failed(Failure::Forbidden), now);
            } else {
                self.core.submit(
                    FIRST_WATCH_TICKET + ticket,
                    shard,
                    operation,
                    now,
                    &mut self.links,
                );
            }
        }
    }

    /// A node calls a password wrong only once a quorum has brought it the latest list. But it may be a retired one, so
    /// it takes two nodes, unless the client has only one.
    fn is_refused_everywhere(&self) -> bool {
        let enough = self.core.wanted().len().clamp(1, 2);
        let is_cut_off = || self.links.connected().next().is_none();
        (self.is_revoked || self.refusers.len() >= enough) && is_cut_off()
    }

    /// While every shard is halted no node lets a client in, so only a dial can learn of the halt. A
    /// request still waits its whole time, since the operator may have just ended it.
    ///
    /// Likewise a revocation ends every connection, and only a dial learns why.
    fn return_outcomes(&mut self, now: Micros) {
        self.stats.lock().counts = self.core.counts();
        for (shard, epoch) in self.core.take_fallen_epochs() {
            self.epochs.send_if_modified(|known| known.set(shard, epoch));
        }
        for (shard, epoch) in self.core.take_new_epochs() {
            self.epochs.send_if_modified(|known| known.advance(shard, epoch));
        }
        self.outcomes.extend(self.core.drain_outcomes());
        let is_recent = |at| now < at + self.core.deadline;
        let is_halted = self.halted_at.is_some_and(is_recent) && !is_recent(self.heard_at);
        let is_refused = self.is_refused_everywhere();
        let explain = |failure| match failure {
            Failure::NoQuorum if is_refused => Failure::Forbidden,
            Failure::NoQuorum if is_halted => Failure::Halted,
            failure => failure,
        };
        for (ticket, mut outcome, asked) in self.outcomes.drain(..) {
            if let Outcome::Failed(failure) = &mut outcome {
                *failure = explain(*failure);
            }
            match ticket.checked_sub(FIRST_WATCH_TICKET) {
                Some(ticket) => self.watching.watches.on_outcome(ticket, outcome, now),
                None => self.waiting.remove(ticket as usize).answer(outcome, asked),
            }
        }
        self.watching.return_answers(explain);
    }

    fn set_timer(&mut self, now: Micros, context: &mut Context) {
        let wake_at =
            [self.core.wake_at(), self.core.next_change_at(now), self.watching.watches.wake_at()];
        let wake_at = wake_at.into_iter().flatten().min();
        let after = |at| self.began + Duration::from_micros(at);
        let deadline = wake_at.map_or_else(|| Instant::now() + IDLE, after);
        if deadline != self.timer.deadline() {
            // A timer that is reset to a later time still wakes its thread at the earlier one.
            self.timer.set(sleep_until(deadline));
        }
        if self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }

    /// When no node answers, the network may be congested, and a handshake with each would add to
    /// that. So one is tried first, by way of a refresh, and the rest wait until it `is_welcomed`.
    fn find_silent(
        &mut self,
        now: Micros,
        is_welcomed: bool,
        failed: &mut Vec<(NodeId, io::Error)>,
    ) {
        if !is_welcomed && now < self.reviewed_at + BRIEF_WAIT {
            return;
        }
        self.reviewed_at = now;
        // Where packets are being lost, a handshake fares worse than the one packet that TCP resends.
        let is_dead = |&node: &NodeId| {
            self.core.silence(node, now) > DEAD_CONNECTION + 4 * self.core.patience(node)
        };
        for node in self.links.connected().filter(is_dead) {
            if is_welcomed || self.config.is_pinned || self.core.is_silent(node, now) {
                failed.push((node, io::ErrorKind::TimedOut.into()));
            } else {
                self.refresh.want_urgently();
            }
        }
    }

    fn on_revoked(&mut self, node: NodeId) {
        let revoked = self.links.password(node);
        self.follow_password_file();
        self.is_revoked |= revoked == self.password;
        self.links.on_revoked(revoked);
    }

    /// What nodes have said of an earlier password must not make an outage seem a refusal of this one.
    fn follow_password_file(&mut self) {
        let current = self.config.entry.credentials.as_ref().map(|it| it.password());
        let current = current.map(|it| PasswordHash::of(it.as_bytes()));
        if std::mem::replace(&mut self.password, current) != current {
            (self.refusers, self.is_revoked) = (BTreeSet::new(), false);
        }
    }

    fn on_failed(&mut self, node: NodeId, error: &io::Error, now: Micros) {
        if self.links.is_open(node) {
            tracing::warn!(node, %error, "lost the connection to a node");
            self.close(node);
            self.core.on_disconnected(node, now, &mut self.links);
            self.count_connections();
            // Nodes may be retiring, and an idle client must ask before it has nobody left to ask.
            if 2 * self.links.connected().count() <= self.core.wanted().len() {
                self.refresh.want();
            }
        }
    }

    fn close(&mut self, node: NodeId) {
        self.links.close(node);
        self.era_sources.iter_mut().for_each(|it| it.on_closed(node));
    }

    fn on_connected(
        &mut self,
        node: NodeId,
        stream: Stream,
        advice: Advice,
        password: Option<PasswordHash>,
    ) {
        (self.refusers, self.is_revoked, self.heard_at) = (BTreeSet::new(), false, self.now());
        self.links.open(node, stream, password);
        self.core.on_connected(node);
        self.core.on_welcome(node, advice, self.heard_at);
        self.count_connections();
    }

    fn count_connections(&self) {
        let connected = self.core.wanted().filter(|&node| self.links.is_open(node)).count();
        let mut stats = self.stats.lock();
        (stats.nodes, stats.connected) = (self.core.wanted().len(), connected);
    }

    fn on_welcome(&mut self, welcome: &Welcome) {
        self.config.entry.cluster = self.config.entry.cluster.or(welcome.cluster);
        if welcome.routes.is_empty() || !self.is_of_one_plan(welcome) {
            return;
        }
        self.digest = welcome.digest.clone();
        learn_addresses(&mut self.advertised, &welcome.addresses);
        self.core.adopt_all(&welcome.routes, self.now());
        self.count_connections();
    }

    fn on_dialled(&mut self, node: NodeId, failures: u32, dialled: Dialled) {
        match dialled {
            // It may be of another cluster that has no name, or of a history that a restore has undone.
            Ok(Opened { welcome, .. }) if !self.is_of_one_plan(&welcome) => {
                tracing::warn!(
                    node,
                    "a node follows another plan than the one this client began with"
                )
            }
            // An address may lead to the wrong node, which must not then be taken for this one.
            Ok(Opened { stream, welcome, password }) if welcome.node == node => {
                self.on_connected(node, stream, welcome.advice.clone(), password);
                return self.on_welcome(&welcome);
            }
            Ok(Opened { welcome, .. }) => {
                tracing::warn!(node, found = welcome.node, "an address is wrong")
            }
            Err(error) => {
                if let ConnectError::Refused { reason, .. } = &error {
                    self.refusers.remove(&node);
                    self.refusers.extend(reason.starts_with("WRONGPASS").then_some(node));
                    if reason.starts_with("CLUSTERDOWN") {
                        self.halted_at = Some(self.now());
                    }
                }
                if matches!(error, ConnectError::OtherCluster { .. }) && failures.is_power_of_two()
                {
                    tracing::warn!(node, %error, "an address is wrong");
                }
                tracing::debug!(node, %error, "cannot connect to a node");
            }
        }
        if failures == self.dials_before_refresh {
            self.refresh.want();
        }
        self.core.on_dial_failed(node, self.now());
        self.count_connections();
    }

    /// A move gives a route a new edition, so two of one edition have the same nodes. A node
    /// that gives no map has the client's own.
    fn is_of_one_plan(&self, welcome: &Welcome) -> bool {
        let (ours, theirs) = (self.core.routes(), &welcome.routes);
        let agree = |(shard, one): (ShardId, &Route)| {
            let other = &theirs[shard];
            one.edition != other.edition
                || one.seats().map(|it| it.node).eq(other.seats().map(|it| it.node))
        };
        theirs.is_empty() || (ours.len() == theirs.len() && ours.iter().all(agree))
    }

    /// Opens and closes what the core says. Gives the nodes whose dials have begun.
    fn change_links(&mut self, now: Micros) -> BTreeSet<NodeId> {
        let mut begun = BTreeSet::new();
        while let Some(change) = self.core.take_change(now, &mut self.links) {
            match change {
                LinkChange::Close(node) => self.close(node),
                LinkChange::Dial { node, failures } => {
                    let Some(address) = self.address_of(node, failures) else {
                        self.core.on_dial_failed(node, now);
                        self.refresh.want();
                        continue;
                    };
                    self.follow_password_file();
                    let digest = Some(self.digest.clone());
                    let dial = dial::dial(address, self.config.entry.clone(), digest);
                    self.dials.spawn(async move { (node, failures, dial.await) });
                    begun.insert(node);
                }
            }
            self.count_connections();
        }
        begun
    }

    /// The nodes' hosts choose the advertised address, and the configured one may be out of date. So
    /// the two take turns.
    fn address_of(&self, node: NodeId, failures: u32) -> Option<Address> {
        let known: Vec<_> = if self.config.is_pinned {
            self.config.addresses.iter().collect()
        } else {
            let advertised = self.advertised.get(usize::from(node));
            advertised.into_iter().chain(self.config.address_of(node)).collect()
        };
        Some(known[(failures as usize).checked_rem(known.len())?].clone())
    }
}

/// A node with an old manifest knows fewer, and the others are kept.
fn learn_addresses(known: &mut Vec<Address>, given: &[(String, u16)]) {
    let address = |(host, port): &(String, u16)| Address { host: host.clone(), port: *port };
    known.splice(..known.len().min(given.len()), given.iter().map(address));
}
