//! A load that runs in the background, on as many threads and processes as it needs.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use crate::generator::{self, Control, Counts, Job, Task};
use crate::{Recording, Target, Workload, clock, subprocess};

#[derive(Clone, Serialize, Deserialize)]
pub struct Options {
    pub target: Target,
    pub way: Way,
    pub workload: Workload,
    pub seed: u64,
    /// Loads that write at the same time need different numbers, below [`Options::MAX_LOADS`].
    pub number: usize,
    pub threads: usize,
    /// How many requests one connection may have unanswered. In a closed loop through the library,
    /// how many each instance has.
    pub pipeline: usize,
    /// The words of a command that follows each write on its connection. The write ends with its reply.
    pub after_write: Vec<String>,
    /// Keep every connection busy, and take only the mix from the workload's rates.
    pub closed_loop: bool,
    /// Bare `PING`s, sent like any other request, that show the cost of a round trip.
    pub pings_per_s: f64,
    /// How long a request waits for a connection, and then for its reply.
    pub timeout: Duration,
    /// Never sleep. This is more punctual, if every thread has a core to itself.
    pub spin: bool,
    /// The time over which the instances of the library start.
    pub ramp: Duration,
}

/// How the workload reaches the target. Preloading and reading back always go the stock way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Way {
    /// As a Redis client would, by [`Target::routing`].
    Stock,
    /// Through this many clients, each with its own connections.
    Library { instances: usize },
    /// Over plain connections, spread evenly over these `pawl proxy` processes.
    Proxy(Vec<SocketAddr>),
}

impl Options {
    pub const MAX_LOADS: usize = 64;
    pub const MAX_THREADS: usize = crate::value::WRITERS / Self::MAX_LOADS;

    /// An unpipelined open loop with a fresh seed, and threads to suit the rate.
    pub fn new(target: Target, workload: Workload) -> Self {
        const EASY_REQUESTS_PER_S: f64 = 20_000.0;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let threads = (workload.requests_per_s() / EASY_REQUESTS_PER_S).ceil() as usize;
        Self {
            target,
            way: Way::Stock,
            workload,
            seed: rand::random(),
            number: 0,
            threads: threads.clamp(1, cores.min(Self::MAX_THREADS)),
            pipeline: 1,
            after_write: Vec::new(),
            closed_loop: false,
            pings_per_s: 0.0,
            timeout: Duration::from_secs(5),
            spin: false,
            ramp: Duration::ZERO,
        }
    }

    fn connections(&self) -> usize {
        match self.way {
            Way::Library { instances } => {
                instances.min(self.target.most_clients()) * self.target.nodes.len()
            }
            _ => self.workload.connections,
        }
    }
}

/// Dropping a load ends it and discards its recording.
pub struct Load {
    control: Arc<Control>,
    parts: Vec<JoinHandle<anyhow::Result<Recording>>>,
}

impl Load {
    /// Opens the connections and begins at once.
    ///
    /// Connections beyond what one process may open are held by copies of the running program,
    /// which must then be `pawl` itself.
    pub fn start(options: &Options) -> anyhow::Result<Self> {
        let load = Self::connect(options)?;
        load.schedule(clock::now_ns() + NOTICE_NS, u64::MAX);
        Ok(load)
    }

    /// Opens the connections and waits for [`Load::schedule`]. Nodes that are down are left for later.
    pub fn connect(options: &Options) -> anyhow::Result<Self> {
        Self::launch(options, Task::Workload, Home::HereIfItFits)
    }

    /// Sets the span in which requests fall due, by [`clock::now_ns`].
    pub fn schedule(&self, start_ns: u64, stop_ns: u64) {
        self.control.stop_ns.store(stop_ns, Relaxed);
        self.control.start_ns.store(start_ns, Relaxed);
    }

    /// How many connections were open when [`Load::connect`] returned.
    pub fn connections(&self) -> u64 {
        self.control.counts().connections
    }

    /// How many requests have been served so far, and how many have failed.
    pub fn progress(&self) -> (u64, u64) {
        let counts = self.control.counts();
        (counts.served, counts.failed)
    }

    /// Sends nothing more, and waits for what is under way to end or time out.
    pub fn stop(self) -> anyhow::Result<Recording> {
        self.control.stop_ns.fetch_min(clock::now_ns(), Relaxed);
        self.join()
    }

    pub(crate) fn launch(options: &Options, task: Task, home: Home) -> anyhow::Result<Self> {
        options.workload.validate()?;
        ensure!(options.number < Options::MAX_LOADS, "the load's number is too high");
        ensure!(options.pipeline > 0, "the pipeline must hold a request");
        let has_phases = matches!(task, Task::Workload) && !options.workload.phases.is_empty();
        ensure!(!(has_phases && options.closed_loop), "a closed loop cannot have phases");
        let restarts =
            has_phases && options.workload.phases.iter().any(|it| it.restart_over_s.is_some());
        let has_instances = matches!(options.way, Way::Library { .. });
        ensure!(!restarts || has_instances, "`restart_over_s` needs --instances");
        let mut options = options.clone();
        options.target = match &options.way {
            Way::Proxy(addresses) => Target::proxies(addresses).discover()?,
            _ => options.target.discover()?,
        };
        let processes = options.connections().div_ceil(connections_per_process());
        // Each process gets the same number of threads, and so of connections.
        let mut threads = options.threads.max(1).next_multiple_of(processes.max(1));
        if let Way::Library { instances } = options.way {
            ensure!(instances > 0, "there must be an instance");
            ensure!(options.pings_per_s == 0.0, "the library cannot send pings");
            threads = threads.min(instances);
        }
        ensure!(threads <= Options::MAX_THREADS, "at most {} threads", Options::MAX_THREADS);
        options.threads = threads;

        let mut load = Self { control: Arc::default(), parts: Vec::new() };
        let (parts, run): (_, fn(&Job, &Control) -> _) = match home {
            Home::HereIfItFits if processes == 1 => (1, generator::run),
            _ => (processes, subprocess::run),
        };
        for part in 0..parts {
            let lanes = part * threads / parts..(part + 1) * threads / parts;
            let job = Job { options: options.clone(), task: task.clone(), lanes };
            let control = load.control.clone();
            load.parts.push(thread::spawn(move || run(&job, &control)));
        }
        while load.control.counts().lanes_ready < threads as u64 {
            if let Some(failed) = load.parts.iter().position(JoinHandle::is_finished) {
                join(load.parts.swap_remove(failed))?;
            }
            thread::sleep(Duration::from_millis(2));
        }
        ensure!(load.connections() > 0, "no connection could be opened");
        Ok(load)
    }

    pub(crate) fn counts(&self) -> Counts {
        self.control.counts()
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.parts.iter().all(JoinHandle::is_finished)
    }

    pub(crate) fn join(mut self) -> anyhow::Result<Recording> {
        let parts = self.parts.drain(..).map(join).collect::<anyhow::Result<_>>()?;
        Ok(Recording::merge(parts, Duration::ZERO))
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.control.stop_ns.store(0, Relaxed);
    }
}

/// Long enough for every thread and process to learn of a start time before it comes.
pub(crate) const NOTICE_NS: u64 = 50_000_000;

#[derive(Clone, Copy)]
pub(crate) enum Home {
    HereIfItFits,
    Subprocesses,
}

/// Raises the limit on open files as far as it goes, and leaves a quarter for other uses.
fn connections_per_process() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).is_ok();
    let files = if raised { maximum } else { current };
    files.map_or(usize::MAX, |files| files as usize / 4 * 3)
}

fn join(part: JoinHandle<anyhow::Result<Recording>>) -> anyhow::Result<Recording> {
    part.join().map_err(|_| anyhow!("a load thread panicked"))?
}
