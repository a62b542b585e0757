//! One thread's share of a load that goes through the client library. Each instance is a client of
//! its own, and all of them share the thread's runtime.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use pawl_client::{Client, Error, Hash, Register};
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::alarm::Alarm;
use super::recorder::Recorder;
use super::request::{Action, Encoder, Request, Sent};
use super::source::Source;
use super::{CONNECT_PATIENCE_NS, Control, Counts, Job};
use crate::clock::now_ns;
use crate::costs::LibraryCounts;
use crate::{Options, Recording, Sample};

/// A turn takes all that is ready, as an application's tasks would, so that the clients can put
/// many requests in a packet. This bound only keeps an overloaded lane from starving them.
const TURN: usize = 1_024;
/// How many clients' turns may pass before the runtime looks at the sockets and the alarm again.
const TURNS_PER_POLL: u32 = 16;
const CHORES_INTERVAL_NS: u64 = 10_000_000;
/// Chores look at every client.
const CHORES_NS_PER_CLIENT: u64 = 200_000;
const CONNECTING_AT_ONCE: usize = 4;

/// A write's answer has no registers.
pub type Answer = Result<Found, Error>;

pub enum Found {
    /// A write finds none.
    Strings(Vec<Register>),
    Hash(Hash),
}

struct Instances<'a> {
    options: &'a Options,
    control: &'a Control,
    /// A request keeps its own until it has ended, though that may have been replaced.
    clients: Vec<Rc<Client>>,
    /// Picks the instance. It is not the source's, so that a seed means the same in every way.
    rng: SmallRng,
    alarm: AsyncFd<Alarm>,
    source: Source<'a>,
    encoder: Encoder<'a>,
    recorder: Recorder<'a>,
    /// In a closed loop, an instance for each request that it has room for.
    idle: Vec<usize>,
    counts_passed_on: LibraryCounts,
    counts_of_replaced: LibraryCounts,
    next_chores_ns: u64,
}

pub fn run(job: &Job, lane: usize, all: usize, control: &Control) -> anyhow::Result<Recording> {
    let options = &job.options;
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().event_interval(TURNS_PER_POLL).build()?.block_on(async {
        let clients = connect(options, (all + lane) / options.threads).await?;
        let connections = clients.iter().map(|client| client.stats().connected as u64).sum();
        let slots = if options.closed_loop { clients.len() * options.pipeline } else { 0 };
        #[expect(deprecated, reason = "an alarm owns its descriptor and never changes it")]
        let alarm = AsyncFd::with_interest(Alarm::new()?, Interest::READABLE)?;
        let instances = Instances {
            options,
            control,
            rng: rand::make_rng(),
            alarm,
            source: Source::new(options, &job.task, lane)?,
            encoder: Encoder::new(options, lane),
            recorder: Recorder::new(options),
            idle: (0..slots).map(|slot| slot % clients.len()).collect(),
            clients: clients.into_iter().map(Rc::new).collect(),
            counts_passed_on: LibraryCounts::default(),
            counts_of_replaced: LibraryCounts::default(),
            next_chores_ns: 0,
        };
        control.add(Counts { lanes_ready: 1, connections, ..Counts::default() });
        tokio::task::unconstrained(instances.run()).await
    })
}

async fn connect(options: &Options, count: usize) -> anyhow::Result<Vec<Client>> {
    let began = tokio::time::Instant::now();
    let one = async |index| {
        tokio::time::sleep_until(began + options.ramp * index as u32 / count as u32).await;
        anyhow::Ok(Client::connect(options.target.client_config()?).await?)
    };
    let connecting = stream::iter(0..count).map(one).buffer_unordered(CONNECTING_AT_ONCE);
    let clients: Vec<Client> = connecting.try_collect().await?;
    let missing = || clients.iter().map(Client::stats).map(|it| it.nodes - it.connected).sum();
    let (mut fewest, mut progress_ns): (usize, _) = (missing(), now_ns());
    while fewest > 0 && now_ns() < progress_ns + CONNECT_PATIENCE_NS {
        tokio::time::sleep(Duration::from_millis(10)).await;
        if missing() < fewest {
            (fewest, progress_ns) = (missing(), now_ns());
        }
    }
    Ok(clients)
}

/// Gives each new client once it has connected, with the instance that it is to replace.
fn restarts(
    options: &Options,
    count: usize,
    start_ns: u64,
) -> FuturesUnordered<impl Future<Output = anyhow::Result<(usize, Client)>>> {
    let phases = options.workload.phases.iter();
    let spans = phases.filter_map(|phase| Some((phase.from_s, phase.restart_over_s?)));
    let one = |instance, at_s: f64| async move {
        let due_ns = start_ns.saturating_add((at_s * 1e9) as u64);
        tokio::time::sleep(Duration::from_nanos(due_ns.saturating_sub(now_ns()))).await;
        let client = Client::connect(options.target.client_config()?).await;
        Ok((instance, client.context("an instance could not restart")?))
    };
    let all = |(from_s, over_s): (f64, f64)| {
        (0..count).map(move |it| one(it, from_s + over_s * it as f64 / count as f64))
    };
    spans.flat_map(all).collect()
}

impl<'a> Instances<'a> {
    async fn run(mut self) -> anyhow::Result<Recording> {
        let control = self.control;
        let stop_ns = || control.stop_ns.load(Relaxed);
        let mut calls = pin!(FuturesUnordered::new());
        while control.start_ns.load(Relaxed) == u64::MAX && now_ns() < stop_ns() {
            poll_fn(|context| self.poll_until(u64::MAX, context)).await?;
        }
        let start_ns = control.start_ns.load(Relaxed);
        let mut due_ns = start_ns.saturating_add(self.source.next_gap_ns().unwrap_or_default());
        let mut last_issue_ns = 0;
        let mut restarts = restarts(self.options, self.clients.len(), start_ns);
        poll_fn(|context| {
            while let Poll::Ready(Some(restart)) = restarts.poll_next_unpin(context) {
                let (instance, client) = restart?;
                let old = std::mem::replace(&mut self.clients[instance], Rc::new(client));
                self.counts_of_replaced += LibraryCounts::of(&old);
            }
            // The calls begin when they are polled, which is before any client's next turn.
            for _ in 0..TURN {
                let Some((instance, request)) = self.next_due(&mut due_ns, stop_ns()) else {
                    break;
                };
                last_issue_ns = now_ns();
                calls.push(self.call(instance, request));
            }
            while let Poll::Ready(Some((instance, sent, answer))) = calls.poll_next_unpin(context) {
                self.recorder.returned(&sent, answer, now_ns());
                self.idle.extend(self.options.closed_loop.then_some(instance));
            }
            let is_over = stop_ns() <= due_ns.min(now_ns());
            if is_over && calls.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let is_full = self.options.closed_loop && self.idle.is_empty();
            let wake_ns = if is_over || is_full { u64::MAX } else { due_ns.min(stop_ns()) };
            if is_over {
                let patience_ns = self.options.timeout.max(Duration::from_secs(5)).as_nanos();
                if now_ns() > last_issue_ns + patience_ns as u64 {
                    return Poll::Ready(Ok(()));
                }
            }
            if self.poll_until(wake_ns, context)?.is_ready() {
                context.waker().wake_by_ref();
            }
            Poll::<anyhow::Result<()>>::Pending
        })
        .await?;
        ensure!(calls.is_empty(), "the library never answered {} requests", calls.len());
        self.do_chores();
        Ok(self.recorder.finish(start_ns, stop_ns().min(now_ns())))
    }

    /// The next request and its instance, if one is due. Moves `due_ns` on.
    fn next_due(&mut self, due_ns: &mut u64, stop_ns: u64) -> Option<(usize, Request)> {
        let now_ns = now_ns();
        if self.options.closed_loop {
            *due_ns = now_ns.max(*due_ns);
        }
        if *due_ns > now_ns || *due_ns >= stop_ns {
            return None;
        }
        let instance = match self.options.closed_loop {
            true => self.idle.pop()?,
            false => self.rng.random_range(0..self.clients.len()),
        };
        let (action, key) = self.source.next()?;
        let request = Request::new(action, key, self.encoder.slot(key), *due_ns);
        *due_ns = due_ns.saturating_add(self.source.next_gap_ns().unwrap_or_default());
        Some((instance, request))
    }

    fn call(
        &mut self,
        instance: usize,
        request: Request,
    ) -> impl Future<Output = (usize, Sent, Answer)> + use<'a> {
        let (client, sent_ns) = (Rc::clone(&self.clients[instance]), now_ns());
        let id = self.encoder.prepare(&request, sent_ns);
        let (names, value) = self.encoder.copy(request.action);
        let register = self.options.workload.register(request.key);
        let (versioned, is_hash) = (register.versioned, register.is_hash());
        async move {
            let written = |()| Found::Strings(Vec::new());
            let answer = match (request.action, value) {
                (Action::Get, _) if is_hash => client.get_hash(&names[0]).await.map(Found::Hash),
                (Action::Get, _) => client.get(&names[0]).await.map(|it| Found::Strings(vec![it])),
                (Action::GetMerchant, _) => client.fetch(&names).await.map(Found::Strings),
                (Action::Ping, _) => unreachable!("a load through the library has no pings"),
                (_, Some(value)) if is_hash && versioned => {
                    client.rotate_hash(&names[0], id, register.split(&value)).await.map(written)
                }
                (_, Some(value)) if is_hash => {
                    client.set_fields(&names[0], register.split(&value)).await.map(|_| written(()))
                }
                (_, Some(value)) if versioned => {
                    client.rotate(&names[0], id, value).await.map(written)
                }
                (_, None) if versioned => client.delete(&names[0], id).await.map(written),
                (_, value) => client.set(&names[0], value.as_deref()).await.map(written),
            };
            (instance, Sent { request, node: Sample::NOWHERE.into(), sent_ns, id }, answer)
        }
    }

    /// Ready at `wake_ns`, and sometimes before.
    fn poll_until(&mut self, wake_ns: u64, context: &mut Context) -> Poll<std::io::Result<()>> {
        if self.next_chores_ns <= now_ns() {
            self.do_chores();
        }
        let wake_ns = wake_ns.min(self.next_chores_ns);
        if wake_ns <= now_ns() {
            return Poll::Ready(Ok(()));
        }
        self.alarm.get_mut().set(wake_ns)?;
        if self.options.spin {
            context.waker().wake_by_ref();
        }
        self.alarm.poll_read_ready(context).map_ok(|mut rung| rung.clear_ready())
    }

    fn do_chores(&mut self) {
        self.next_chores_ns =
            now_ns() + CHORES_INTERVAL_NS.max(CHORES_NS_PER_CLIENT * self.clients.len() as u64);
        let mut total = self.counts_of_replaced;
        self.clients.iter().for_each(|client| total += LibraryCounts::of(client));
        let library = total - std::mem::replace(&mut self.counts_passed_on, total);
        self.control.add(Counts { library, ..self.recorder.take_counts() });
    }
}
