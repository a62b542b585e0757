//! The flags of `pawl bench`, and what they amount to.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use pawl_operator::Consent;
use pawl_trust::Address;

use crate::{Credentials, Options, Routing, Target, Way, Workload};

/// Put load on a cluster, measure it, and check every answer; exit 1 on a wrong one
///
/// The built-in workload models a payments network with three registers for each merchant. It sends
/// 120,000 reads and 6,000 writes a second to 2 million registers, over 40,000 connections. The
/// documents call this the customer's load. It needs a large machine, so lower --merchants,
/// --connections and --rate for a small one.
///
/// The command uses only the registers bench:{0}:*, bench:{1}:* and so on, and leaves them behind.
/// If the cluster holds any other data, it asks before it begins. With --yes it does not look.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Args {
    /// The folder of `pawl plan` or `pawl dev`, for addresses, CA and password
    #[arg(long, default_value = pawl_client::folder::DEFAULT_DIR)]
    pub dir: PathBuf,
    /// Client addresses, in place of --dir
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT", conflicts_with = "dir")]
    pub nodes: Vec<String>,
    /// Use TLS, trusting this PEM file
    #[arg(long, requires = "nodes", value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
    /// Log in with the password in this file, which is sent only over TLS
    #[arg(long, requires = "tls_ca", value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// The user to log in as
    #[arg(long, default_value = "writer")]
    pub user: String,
    /// How a request finds its node
    #[arg(long, value_enum, default_value_t = Routing::Cluster)]
    pub routing: Routing,
    #[command(flatten)]
    pub consent: Consent,

    /// Go through the client library, as this many instances with connections of their own
    #[arg(long, value_name = "COUNT", help_heading = "Through the library or the proxy")]
    #[arg(conflicts_with_all = ["routing", "connections", "pings", "hit_nodes", "tls_ca"])]
    pub instances: Option<usize>,
    /// Seconds over which to start the instances
    #[arg(long, default_value = "0", requires = "instances", value_parser = seconds)]
    #[arg(help_heading = "Through the library or the proxy")]
    pub ramp: Duration,
    /// Go through these `pawl proxy` processes, with the connections spread over them
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT")]
    #[arg(help_heading = "Through the library or the proxy")]
    #[arg(conflicts_with_all = ["instances", "routing"])]
    pub proxies: Vec<Address>,

    /// A file of changes to the built-in workload; see testing/workloads/customer.toml
    #[arg(long, value_name = "FILE", help_heading = "Load")]
    pub workload: Option<PathBuf>,
    /// Requests a second, in the workload's mix [built in: 126000]
    #[arg(long, help_heading = "Load")]
    pub rate: Option<f64>,
    /// How many merchants there are [built in: 666667]
    #[arg(long, help_heading = "Load")]
    pub merchants: Option<u32>,
    /// How many connections to hold [built in: 40000]
    #[arg(long, help_heading = "Load")]
    pub connections: Option<usize>,
    /// Seconds to measure. 0 only preloads
    #[arg(long, default_value = "10", value_parser = seconds, help_heading = "Load")]
    pub duration: Duration,
    /// Seconds of load before that, which are checked but not measured
    #[arg(long, default_value = "2", value_parser = seconds, help_heading = "Load")]
    pub warmup: Duration,
    /// Write every register first
    #[arg(long, help_heading = "Load")]
    pub preload: bool,
    /// Use SET in place of PAWL.SET, for servers that lack it
    #[arg(long, help_heading = "Load")]
    pub plain_writes: bool,
    /// Follow each write with this command, such as 'WAIT 3 0', and count the write when that is answered
    #[arg(long, value_name = "COMMAND", value_delimiter = ' ', help_heading = "Load")]
    #[arg(conflicts_with = "instances")]
    pub after_write: Vec<String>,
    /// How many requests a connection may have unanswered, or an instance in a closed loop
    #[arg(long, default_value_t = 1, help_heading = "Load")]
    pub pipeline: usize,
    /// Find the highest throughput, by keeping every connection or instance busy
    #[arg(long, help_heading = "Load")]
    pub closed_loop: bool,
    /// Also send this many PINGs a second, to show the bare round trip
    #[arg(long, default_value_t = 0, value_name = "RATE", help_heading = "Load")]
    pub pings: u32,
    /// Half-way through, open this many more connections at once
    #[arg(long, value_name = "CONNECTIONS", help_heading = "Load")]
    pub storm: Option<usize>,
    /// Seconds to wait for a reply
    #[arg(long, default_value = "5", value_parser = seconds, help_heading = "Load")]
    pub timeout: Duration,
    /// Threads that send [default: one for every 20000 requests a second]
    #[arg(long, help_heading = "Load")]
    pub threads: Option<usize>,
    /// Never sleep: more punctual, if each thread has a core to itself
    #[arg(long, help_heading = "Load")]
    pub spin: bool,
    /// Repeat an earlier run's choice of keys and times [default: a new one]
    #[arg(long, help_heading = "Load")]
    pub seed: Option<u64>,

    /// Print the report as JSON, with a timeline by the second
    #[arg(long, help_heading = "Results")]
    pub json: bool,
    /// Also print the reads' latency and all failures for each second
    #[arg(long, help_heading = "Results")]
    pub each_second: bool,
    /// Save the history, for `pawl check` [default: in the temporary folder, if an answer was wrong]
    #[arg(long, value_name = "FILE", help_heading = "Results")]
    pub history: Option<PathBuf>,
    /// Do not check the history. Needed if anyone else writes these keys meanwhile
    #[arg(long, help_heading = "Results")]
    pub no_check: bool,
    /// Report the CPU time and memory of these server processes
    #[arg(long, value_delimiter = ',', help_heading = "Results")]
    pub pids: Vec<u32>,
    /// Report requests meant for these nodes or proxies, by number, apart from the others
    #[arg(long, value_delimiter = ',', value_name = "NODES", help_heading = "Results")]
    pub hit_nodes: Vec<u16>,
    /// Report requests for these shards apart from the others
    #[arg(long, value_delimiter = ',', value_name = "SHARDS", help_heading = "Results")]
    pub hit_shards: Vec<usize>,
    /// How many shards the cluster has, for --hit-shards
    #[arg(long, default_value_t = 200, help_heading = "Results")]
    pub shards: usize,

    /// This machine's number, from 0 to 63, which keeps its writes distinct
    #[arg(long, default_value_t = 0, help_heading = "Several machines")]
    pub machine: usize,
    /// Share the preload among this many machines, numbered from 0
    #[arg(long, default_value = "1", value_name = "COUNT", help_heading = "Several machines")]
    pub preloaders: NonZeroUsize,
    /// When the warm-up begins, in Unix seconds. Leave time to connect
    #[arg(long, value_parser = seconds, value_name = "TIME", help_heading = "Several machines")]
    pub start_at: Option<Duration>,
    /// Save this machine's recording, and leave the check to --merge
    #[arg(long, value_name = "FILE", help_heading = "Several machines")]
    pub save: Option<PathBuf>,
    /// Send nothing: report on and check these recordings as one run
    #[arg(long, num_args = 1.., value_name = "FILE", help_heading = "Several machines")]
    #[arg(conflicts_with = "dry_run")]
    pub merge: Vec<PathBuf>,
    /// How far the machines' clocks may differ. A read that is stale by less can go unnoticed
    #[arg(long, default_value_t = 1000, value_name = "MICROSECONDS")]
    #[arg(help_heading = "Several machines")]
    pub clock_skew_us: u64,

    #[arg(long, hide = true)]
    pub subprocess: bool,
}

impl Args {
    pub(super) fn options(&self) -> anyhow::Result<Options> {
        let target = Target { routing: self.routing, ..self.target()? };
        let defaults = Options::new(target, self.workload()?);
        Ok(Options {
            way: self.way()?,
            seed: self.seed.unwrap_or(defaults.seed),
            number: self.machine,
            threads: self.threads.unwrap_or(defaults.threads),
            pipeline: self.pipeline,
            after_write: self.after_write.clone(),
            closed_loop: self.closed_loop,
            pings_per_s: self.pings.into(),
            timeout: self.timeout,
            spin: self.spin,
            ramp: self.ramp,
            ..defaults
        })
    }

    fn way(&self) -> anyhow::Result<Way> {
        Ok(match self.instances {
            Some(instances) => Way::Library { instances },
            None if self.proxies.is_empty() => Way::Stock,
            None => Way::Proxy(Target::resolve(&self.proxies, None, None)?.nodes),
        })
    }

    fn workload(&self) -> anyhow::Result<Workload> {
        let mut workload = self.workload.as_deref().map(Workload::load).transpose()?;
        let workload = workload.get_or_insert_default();
        workload.merchants = self.merchants.unwrap_or(workload.merchants);
        workload.connections = self.connections.unwrap_or(workload.connections);
        if let Some(rate) = self.rate {
            workload.set_requests_per_s(rate);
        }
        if self.plain_writes {
            workload.registers.iter_mut().for_each(|register| register.versioned = false);
        }
        Ok(workload.clone())
    }

    fn target(&self) -> anyhow::Result<Target> {
        if self.nodes.is_empty() {
            return Target::from_plan(&self.dir, &self.user)
                .context("name a cluster with --dir or --nodes, or start one with `pawl dev`");
        }
        let read = |path: &PathBuf| {
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let addresses = self.nodes.iter().map(|node| node.parse().map_err(anyhow::Error::msg));
        let password = self.password_file.as_ref().map(read).transpose()?;
        let credentials = password.map(|password| Credentials {
            user: self.user.clone(),
            password: password.trim().into(),
        });
        let ca_pem = self.tls_ca.as_ref().map(read).transpose()?;
        Target::resolve(&addresses.collect::<Result<Vec<_>, _>>()?, ca_pem, credentials)
    }
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
