//! Starting, accepting connections, and stopping.

use std::net::TcpListener;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{future, io, thread};

use anyhow::Context;
use pawl_client::Config;
use pawl_core::{BRIEF_WAIT, Micros, Sightings};
use pawl_resp::Arrivals;
use pawl_trust::{Address, kernel_time};
use tokio::runtime::{self, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout, timeout_at};

use crate::connection::{self, Connection};
use crate::http;
use crate::listener::Listener;
use crate::pulse::{EVENTS_AT_ONCE, next_beat};
use crate::worker::{Proxy, Worker};

/// As long as a client may leave its replies unread. The exit would lose them.
const DRAIN_TIMEOUT: Duration = Duration::from_micros(pawl_core::HEALING);
const DRAIN_INTERVAL: Duration = Duration::from_micros(2 * pawl_core::TARGET);
/// How long a proxy that cannot reach the cluster waits before it listens.
const FIRST_ATTEMPT_WAIT: Duration = Duration::from_micros(pawl_core::CONNECT_WAIT);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_micros(2 * pawl_core::TARGET);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The folder that holds the cluster's `clients` folder. Nothing else in it is needed
    #[arg(long, default_value = pawl_client::folder::DEFAULT_DIR)]
    dir: PathBuf,
    /// HOST:PORT, or the path of a Unix socket, which must have a slash in it
    #[arg(long, default_value = "127.0.0.1:6379", value_name = "ADDRESS")]
    listen: String,
    /// The address that cluster clients are told to use, if they reach the proxy through a mapped port.
    /// The default is the one at which each client's connection arrived
    #[arg(long, value_name = "HOST:PORT")]
    announce: Option<Address>,
    /// Listen beyond loopback, although the port has no password and no TLS
    #[arg(long)]
    allow_remote: bool,
    /// The user to log in as. Its password is read from DIR/clients/USER.password
    #[arg(long, default_value = "writer")]
    user: String,
    /// Serve /metrics, /healthz and /readyz here
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    /// How many threads serve clients. Each has its own connections to the nodes
    #[arg(long, default_value = "1", value_name = "COUNT")]
    threads: NonZero<u16>,
    /// Refuse connections beyond this many
    #[arg(long, default_value = "10000", value_name = "COUNT")]
    max_clients: NonZero<usize>,
}

/// Returns after SIGTERM or SIGINT.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let config = Config::from_folder(&args.dir, &args.user)?;
    // This starts the clock, together with that of Tokio's timers. No connection is older than it.
    connection::now();
    new_runtime()?.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        // A hang-up is caught and never read, so that a closed terminal or a log rotation ends nothing.
        let _hang_ups = signal(SignalKind::hangup())?;
        let threads = start_threads(args.threads.get())?;
        let workers = threads.iter().map(|_| Arc::default()).collect();
        let proxy = Arc::new(Proxy { workers, ..Proxy::default() });
        let workers = &proxy.workers;
        for (thread, worker) in threads.iter().zip(workers.iter()) {
            thread.spawn(Arc::clone(worker).connect(config.clone()));
            thread.spawn(Arc::clone(worker).keep_pulse());
            thread.spawn(Arc::clone(worker).follow_epochs());
            if args.metrics.is_some() {
                thread.spawn(Arc::clone(worker).watch_readiness());
            }
        }
        // A connection that came before the proxy had heard of a shard's last reset could not write to it.
        let first_attempts = async {
            for worker in workers {
                worker.await_first_attempt().await;
            }
        };
        timeout(FIRST_ATTEMPT_WAIT, first_attempts).await.ok();
        let unbound = (connection::now(), sightings(workers));
        let listener = Listener::bind(&args.listen, args.allow_remote)?;
        if let Some(address) = &args.metrics {
            let bound = TcpListener::bind(address);
            let listener = bound.with_context(|| format!("cannot serve metrics on {address}"))?;
            let proxy = Arc::clone(&proxy);
            thread::Builder::new().name("http".into()).spawn(|| http::serve(listener, proxy))?;
        }
        let room = room_for_clients(config.addresses.len() * workers.len());
        let max_clients = args.max_clients.get().min(room);
        proxy.client_limit.set(max_clients);
        tracing::info!(address = args.listen, max_clients, "listening");
        workers.iter().for_each(|worker| _ = worker.is_listening.set(()));
        tokio::select! {
            () = accept(listener, unbound, &threads, &proxy, args.announce.as_ref()) => {}
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        drain(workers).await;
        Ok(())
    })
}

fn new_runtime() -> io::Result<Runtime> {
    runtime::Builder::new_current_thread()
        .enable_all()
        .max_io_events_per_tick(EVENTS_AT_ONCE)
        .build()
}

/// The first is the caller's own.
fn start_threads(count: u16) -> io::Result<Vec<Handle>> {
    let mut handles = vec![Handle::current()];
    for index in 1..count {
        let runtime = new_runtime()?;
        handles.push(runtime.handle().clone());
        let thread = thread::Builder::new().name(format!("worker-{index}"));
        thread.spawn(move || runtime.block_on(future::pending::<()>()))?;
    }
    Ok(handles)
}

/// Keeps back the files that the connections to the nodes need, so that local clients cannot cut
/// the proxy off.
fn room_for_clients(links: usize) -> usize {
    let limit = pawl_metrics::process::raise_file_limit();
    limit.saturating_sub(128 + 2 * links).max(limit / 2)
}

fn sightings(workers: &[Arc<Worker>]) -> Vec<Sightings> {
    workers.iter().map(|worker| worker.bindings.sightings()).collect()
}

/// Gives each new connection to the worker that has fewest. It is given the time and the workers' counts from
/// before the listener was bound.
async fn accept(
    listener: Listener,
    (unbound_at, unbound): (Micros, Vec<Sightings>),
    threads: &[Handle],
    proxy: &Arc<Proxy>,
    announced: Option<&Address>,
) {
    let load = |worker: &Arc<Worker>| worker.connections.load(Relaxed);
    // The kernel goes on taking connections while this thread does not, and gives a Unix socket no age.
    let (mut empty_at, mut id) = (unbound_at, 0);
    let mut arrivals = Vec::from_iter(unbound.into_iter().map(Arrivals::new));
    loop {
        let (now, counts) = (connection::now(), sightings(&proxy.workers));
        if listener.is_empty() {
            empty_at = now;
            arrivals
                .iter_mut()
                .zip(counts)
                .for_each(|(it, count)| it.on_none_waiting(count, kernel_time));
        }
        let Ok(accepted) = timeout_at(connection::instant(next_beat()), listener.accept()).await
        else {
            continue;
        };
        id += 1;
        match accepted {
            Ok((socket, _)) if !proxy.client_limit.admit(proxy.clients(), now) => {
                socket.refuse();
            }
            Ok((socket, address)) => {
                let idlest = proxy.workers.iter().enumerate().min_by_key(|(_, it)| load(it));
                let (index, worker) = idlest.expect("there is at least one worker");
                let by_its_age = connection::now().saturating_sub(socket.age());
                let connected_at = by_its_age.min(empty_at).max(unbound_at);
                let sightings = arrivals[index].sightings_before(socket.began_at());
                let address = announced.cloned().unwrap_or(address);
                let connection =
                    Connection::new(Arc::clone(worker), Arc::clone(proxy), id, &socket, address);
                threads[index].spawn(connection.serve(socket, connected_at, sightings));
            }
            Err(error) => {
                tracing::debug!(%error, "cannot accept a client");
                sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

/// Takes no more requests, and waits until those in hand have been answered.
/// The unit allows for every wait here: see `tools/cli/tests/stop_limits.rs`.
async fn drain(workers: &[Arc<Worker>]) {
    workers.iter().for_each(|worker| _ = worker.stop.set(()));
    let drained = async || {
        // The first pause lets other threads finish the turns that they are in.
        sleep(DRAIN_INTERVAL).await;
        while workers.iter().any(|worker| worker.busy.load(Relaxed) > 0) {
            sleep(DRAIN_INTERVAL).await;
        }
    };
    timeout(Duration::from_micros(BRIEF_WAIT), drained()).await.ok();
    workers.iter().for_each(|worker| worker.is_out_of_time.store(true, Relaxed));
    let is_drained = timeout(DRAIN_TIMEOUT, drained()).await.is_ok();
    tracing::info!(is_drained, "stopped");
}
