//! A node's life: `pawl-node`, or `pawl node`.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::num::NonZero;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};
use std::{env, io, process, thread};

use anyhow::Context;
use mio::Poll;
use pawl_core::{BEAT, BRIEF_WAIT};
use pawl_disk::Folder;
use pawl_metrics::logging;
use pawl_trust::NodeFolder;
use rustix::io::Errno;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::iterator::Signals;
use socket2::{Domain, Socket, Type};

use crate::audit::{AuditLog, Closer};
use crate::capacity::{
    Cores, Files, default_quota_bytes, release_after_bursts, return_free_memory,
};
use crate::layout::check_format;

use crate::recovery_loop::RecoveryLoop;
use crate::state::{Mail, Mailbox, Node, WorkQueue, WorkerCount, WorkerMail};
use crate::status_loop::{CALM_TICK, Replaced, StatusLoop};
use crate::worker::{Scheduling, Worker};

use crate::{adoption, clients, http, loading, peers, rekeying, retirement};

const DRAIN_TIMEOUT: Duration = Duration::from_micros(pawl_core::EXIT_WAIT);

/// What `--version` shows.
pub static VERSION: LazyLock<String> = LazyLock::new(|| {
    let (disk, peer) = (pawl_disk::FORMAT_VERSION, pawl_wire::FORMAT_VERSION);
    format!("{} (disk format {disk}, peer format {peer})", env!("CARGO_PKG_VERSION"))
});

/// Run one node in the foreground
///
/// It serves nothing from its disk until its peers have confirmed it. SIGTERM and Ctrl-C make it
/// answer the requests in hand and exit. To stop all the nodes, use `pawl stop`.
#[derive(clap::Parser)]
pub struct Args {
    /// The node's folder, from `pawl plan`
    #[arg(long)]
    pub dir: PathBuf,
    /// The most threads that serve clients [default: by this node's share of the cores]
    #[arg(long)]
    pub workers: Option<NonZero<u16>>,
    /// Keep this many of those threads awake, each on a whole core. That shortens replies at a light load.
    /// Otherwise a thread stays awake only while it is busy and has a core to itself
    // With 2, read p99 at the customer's load was 0.4 ms in place of 2 to 9, on a noisy virtual
    // machine. It is off because that took 40% more CPU.
    // That was before busy workers polled. Turn it on where a node is seldom busy, and has cores to itself. See journal/cheaper-writes.md.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub dedicated_cores: usize,
    /// Refuse writes once replicas and notaries would hold more than this [default: about three quarters
    /// of the container's limit, or of this node's share of the machine]
    #[arg(long, value_name = "MIB")]
    pub max_memory: Option<u64>,
    /// Refuse connections beyond this many [default: as many as the open-file limit allows]
    #[arg(long)]
    pub max_clients: Option<usize>,
    /// Append a JSON line to this file for each write and each refusal of access. It names keys and
    /// users, and holds no values. The file may be rotated at any time
    // It tells who changed a register before its last write. It is off because it shows keys to the host.
    // Turn it on where that record is required. See journal/audit-trail.md.
    #[arg(long, value_name = "FILE")]
    pub audit_log: Option<PathBuf>,
    #[command(flatten)]
    logging: logging::Args,
    /// Exit when standard input closes, so as not to outlive `pawl dev` however it ends
    #[arg(long, hide = true)]
    tethered: bool,
}

/// Keeps this process's keys and values out of core dumps. A limit on their size does not, since the
/// kernel ignores it when they go to a program.
pub fn forbid_core_dumps() {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).expect("any process may ask for this");
}

/// Returns after SIGTERM, SIGINT, the operator's order to exit, or the news that it is retired.
pub fn run(args: &Args) -> anyhow::Result<()> {
    match logging::run(&args.logging, || serve(args)) {
        Err(error) if error.is::<Replaced>() => Err(start_afresh()).context(Replaced),
        outcome => outcome,
    }
}

/// Runs this program again in this process, with none of its memory or sockets. It returns only if that fails.
fn start_afresh() -> io::Error {
    let run = |program: &Path| {
        let mut words = env::args_os();
        process::Command::new(program).arg0(words.next().unwrap_or_default()).args(words).exec()
    };
    // The path comes first, since it names the process. It is gone once an upgrade has replaced the file.
    if let Ok(program) = env::current_exe() {
        _ = run(&program);
    }
    run(Path::new("/proc/self/exe"))
}

fn serve(args: &Args) -> anyhow::Result<()> {
    if args.tethered {
        thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            process::exit(1);
        });
    }
    // Past a limit on file size, a write should fail as on a full disk, not end the process.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    // A closed terminal or a log rotation may signal every node at once, and must not halt their shards.
    signal_hook::flag::register(SIGHUP, Arc::default())?;
    let folder = retirement::refuse_unless_undone(NodeFolder::open(&args.dir)?)?;
    check_format(&folder.manifest)?;
    for error in NodeFolder::flush(&args.dir) {
        tracing::warn!(%error, "cannot flush part of the node's folder; run `sync` if it is new");
    }
    let enclave = Arc::clone(&folder.enclave);
    let other_disk_keys = enclave.other_sealing_keys();
    let lock = || Folder::lock(&folder.state_dir, enclave.sealing_key(), move || enclave.random());
    let state = (!folder.is_notary_only).then(lock).transpose()?;
    let disk_keys = state.as_ref().map(|state| Arc::clone(&state.keys));
    if let Some(keys) = &disk_keys {
        keys.set(folder.enclave.sealing_key(), other_disk_keys);
    }
    let (client_listener, peer_listener) =
        (listen(folder.listen.client)?, listen(folder.listen.peer)?);
    let http_listener = listen(folder.listen.http)?;
    let cores = Cores::of(&folder);
    let workers = args.workers.map_or(cores.workers(), |workers| workers.get().into());
    let worker_count = WorkerCount::new(args.dedicated_cores, workers);
    let files = Files::claim(&folder, workers)?;
    let most_asked = args.max_clients.unwrap_or(usize::MAX);
    let max_clients =
        most_asked.min(files.clients_among(folder.manifest.active_node_ids().count()));

    let polls = new_polls(workers)?;
    let queues = polls.iter().map(WorkQueue::new).collect::<io::Result<_>>()?;
    let status_poll = Poll::new()?;
    let status_loop = Mailbox::new(&status_poll)?;
    let recovery_polls = new_polls(cores.recovery_loops(workers))?;
    let recovery_loops = recovery_polls.iter().map(Mailbox::new).collect::<io::Result<_>>()?;
    let (stop, stopped) = mpsc::sync_channel(1);
    let (mut node, adopted) = Node::new(
        folder,
        (queues, worker_count),
        status_loop,
        recovery_loops,
        peers::new_runtime()?,
        stop,
    );
    let asked_bytes = args.max_memory.map(|mib| mib.saturating_mul(1 << 20));
    node.quota_bytes = asked_bytes.or_else(|| default_quota_bytes(&node.folder));
    node.quota_bytes.inspect(|&bytes| node.shards.memory.set_quota(bytes));
    node.client_limit.set(max_clients);
    let open = |path: &PathBuf| AuditLog::open(path, node.id).map(Arc::new);
    node.audit_log = args.audit_log.as_ref().map(open).transpose()?;
    let node = Arc::new(node);
    if let Some(log) = node.audit_log.clone() {
        spawn(&node, "audit", move |node| {
            log.write_out(|password| node.access().user_of(password).map(String::from));
            Ok(())
        })?;
    }
    let _closer = node.audit_log.as_deref().map(Closer);
    let (id, clients, replicas) = (node.id, node.folder.listen.client, node.shards.on_disk().len());
    let notaries = node.shards.held().len() - replicas;
    tracing::info!(node = id, replicas, notaries, workers, max_clients, %clients, "starting");

    let scheduling = Arc::new(Scheduling::default());
    for (index, poll) in (0..).zip(polls) {
        let may_poll = usize::from(index) < cores.pollers();
        let scheduling = Arc::clone(&scheduling);
        spawn(&node, "worker", move |node| {
            Worker::new(node, index, poll, may_poll, scheduling)?.run()
        })?;
    }
    for (index, poll) in (0..).zip(recovery_polls) {
        spawn(&node, "recovery", move |node| RecoveryLoop::new(node, index, poll)?.run())?;
    }
    let quota_bytes = node.quota_bytes.unwrap_or(u64::MAX);
    spawn(&node, "status", move |node| StatusLoop::new(node, status_poll, quota_bytes)?.run())?;
    spawn(&node, "handshakes", |node| node.handshakes.block_on(std::future::pending()))?;
    spawn(&node, "peer-listener", move |node| peers::accept(&node, peer_listener, files.places))?;
    spawn(&node, "client-listener", move |node| {
        clients::Listener::new(node, client_listener, most_asked, files)?.run()
    })?;
    spawn(&node, "http", move |node| http::serve(node, http_listener))?;
    spawn(&node, "loader", move |node| {
        let checkpointer = state.map(|state| loading::load(&node, state, &adopted)).transpose()?;
        let outcome = adoption::finish_each(&node, &adopted);
        // The checkpointer may be waiting for the disk, and the exit must not wait for that.
        std::mem::forget(checkpointer);
        outcome
    })?;
    spawn(&node, "parting", |node| match adoption::await_parting(&node)? {
        true => Err(Replaced.into()),
        false => Ok(()),
    })?;
    spawn(&node, "access-saver", move |node| adoption::save_access_lists(&node))?;
    spawn(&node, "keys", move |node| rekeying::follow_folder(&node, disk_keys))?;
    spawn(&node, "era-saver", move |node| adoption::save_eras(&node))?;
    spawn(&node, "release", move |node| release_after_bursts(&node))?;
    spawn(&node, "memory", move |_| return_free_memory(quota_bytes))?;
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    spawn(&node, "signals", move |_| {
        signals.forever().next();
        Ok(())
    })?;

    stopped.recv()??;
    drain(&node);
    Ok(())
}

fn new_polls(count: usize) -> io::Result<Vec<Poll>> {
    (0..count).map(|_| Poll::new()).collect()
}

/// The node stops when any of its threads ends.
fn spawn(
    node: &Arc<Node>,
    name: &'static str,
    body: impl FnOnce(Arc<Node>) -> anyhow::Result<()> + Send + 'static,
) -> io::Result<()> {
    let node = Arc::clone(node);
    let thread = thread::Builder::new().name(name.into());
    thread.spawn(move || node.stop.try_send(body(Arc::clone(&node)))).map(drop)
}

/// Answers what has been asked, so that a planned restart leaves no write uncertain that it has read.
/// The unit and the chart allow for every wait here: see `tools/cli/tests/stop_limits.rs`.
fn drain(node: &Node) {
    tracing::info!("stopping");
    node.is_stopping.store(true, SeqCst);
    let (busy, idle) = mpsc::channel();
    node.workers.iter().for_each(|worker| worker.post([WorkerMail::Drain(busy.clone())]));
    drop(busy);
    idle.recv_timeout(Duration::from_micros(BRIEF_WAIT)).ok();
    node.is_out_of_time.store(true, SeqCst);
    let began = Instant::now();
    // As long as a client may leave its replies unread. The exit would lose them.
    let is_drained = idle.recv_timeout(Duration::from_micros(pawl_core::HEALING))
        == Err(mpsc::RecvTimeoutError::Disconnected);
    if node.was_forwarded_to.load(SeqCst) {
        while node.relayed_writes.load(SeqCst) > 0 && began.elapsed() < DRAIN_TIMEOUT {
            thread::sleep(Duration::from_micros(BEAT));
        }
        // Its peers hand it writes until their next survey shows that it is stopping. It refuses those.
        thread::sleep(Duration::from_micros(2 * CALM_TICK));
    }
    await_peers_writes(node);
    let is_flushed = node.shards.log.0.get().is_none_or(|log| log.flush(DRAIN_TIMEOUT));
    tracing::info!(is_drained, is_flushed, "stopped");
}

fn await_peers_writes(node: &Node) {
    let (waiting, answered) = mpsc::channel();
    node.mailboxes().for_each(|mailbox| mailbox.post(Mail::Leave(waiting.clone())));
    drop(waiting);
    answered.recv_timeout(Duration::from_micros(node.layout().settings.deadline)).ok();
}

fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = |address: SocketAddr| -> io::Result<TcpListener> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        socket.listen(i32::MAX)?;
        Ok(socket.into())
    };
    // `[::]` stands for every address that the machine has, even if its kernel has no IPv6.
    let bound = bind(address).or_else(|error| match Errno::from_io_error(&error) {
        Some(Errno::AFNOSUPPORT) if address.ip() == Ipv6Addr::UNSPECIFIED => {
            bind((Ipv4Addr::UNSPECIFIED, address.port()).into())
        }
        _ => Err(error),
    });
    bound.with_context(|| {
        format!("cannot listen on {address}; free the port, or change it in addresses.toml")
    })
}
