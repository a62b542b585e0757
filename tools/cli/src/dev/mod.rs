//! `pawl dev`: the operator's commands in their usual order, around five local nodes.

mod nodes;
mod shutdown;
mod signals;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pawl_operator::command_log::{Invocation, record};
use pawl_operator::output::println;
use pawl_operator::{Start, command_line, init, resume, status};
use pawl_plan::{OperatorFolder, PlanArgs};
use pawl_trust::{Address, Addresses};

use self::nodes::Nodes;

const NODES: u16 = 5;
const SHARDS: usize = 20;
const START_TIMEOUT_S: u32 = 20;
const TICK: Duration = Duration::from_micros(pawl_core::INTERVAL);

/// Run a five-node cluster on this machine, to try things out
///
/// Clients need no TLS or password. Ctrl-C or closing the terminal is a planned stop, and the next run
/// carries on with the same data. If too few nodes are running for that, it first starts the others again.
#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster's keys, data and logs are kept
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// The first of 15 ports. It applies when the folder is made
    #[arg(long, default_value_t = 7000, value_name = "P")]
    base_port: u16,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let is_ending = signals::watch()?;
    let folder = prepare(args)?;
    let mut nodes = Nodes::start(&folder)?;
    let start = Start { dir: args.dir.clone(), wait: START_TIMEOUT_S };
    let mut has_opened = true;
    if !pawl_operator::is_initialised(&folder)? {
        record(&args.dir, Invocation::of("init"), || init::run(&init::Args { start }))
            .with_context(|| nodes.where_to_look())?;
    } else if let Err(refusal) = record(&args.dir, Invocation::of("resume"), || {
        resume::run(&resume::Args {
            unread: Default::default(),
            start,
            clone_safe: false,
            no_clone_safe: false,
            trust_single_copies: false,
            accept_old_folder: false,
            needs_no_receipt: true,
            revive_revoked: false,
        })
    }) {
        ensure!(nodes.reap()? == folder.manifest.active_node_ids().count(), nodes.where_to_look());
        explain_the_choice(&args.dir, &refusal);
        has_opened = false;
    }

    let mut has_served = false;
    while !is_ending.load(SeqCst) {
        if nodes.reap()? == 0 {
            return Ok(());
        }
        if !has_served && status::health(&args.dir)?.is_serving() {
            has_served = true;
            suggest(&folder);
        }
        thread::sleep(TICK);
    }
    // A salvage may have opened the shards just before the signal.
    if has_opened || has_served || !status::health(&args.dir)?.is_halted() {
        return shutdown::run(nodes, &args.dir);
    }
    println!("\nEnded without a planned stop, since shards are still halted. The disks are kept.");
    Ok(())
}

/// Plans the cluster if it is new, and makes sure that none of its nodes is running.
fn prepare(args: &Args) -> anyhow::Result<OperatorFolder> {
    let is_new = !args.dir.join(Addresses::FILE).exists();
    if is_new {
        let ports = args.base_port..args.base_port.saturating_add(3 * NODES);
        check_free(ports.map(|port| ("127.0.0.1", port)))
            .context("cannot use these ports; choose others with --base-port")?;
        let plan = PlanArgs::loopback(&args.dir, NODES.into(), SHARDS, args.base_port);
        let plan = PlanArgs { insecure_clients: true, ..plan };
        record(&args.dir, Invocation::of("plan"), || Ok(pawl_plan::plan(&plan)?))?;
    }
    let folder = OperatorFolder::open(&args.dir)?;
    let nodes = folder.manifest.active_node_ids().map(|it| &folder.addresses[usize::from(it)]);
    let addresses = Vec::from_iter(nodes.flat_map(|node| [&node.client, &node.peer, &node.http]));
    // Its nodes would be clones of the real ones, and its stop would go to those.
    if let Some(Address { host, .. }) = addresses.iter().find(|it| !it.is_loopback()) {
        bail!(
            "{} is the folder of a cluster with a node on {host}, and `pawl dev` runs only one that \
             is all on loopback. Nothing was started. Give it a new --dir",
            args.dir.display()
        );
    }
    check_free(addresses.iter().map(|it| (it.host.as_str(), it.port))).context(
        "is this cluster running already? If not, free its ports, or use a new --dir and --base-port",
    )?;
    Ok(folder)
}

fn check_free<'a>(addresses: impl IntoIterator<Item = (&'a str, u16)>) -> anyhow::Result<()> {
    for (host, port) in addresses {
        TcpListener::bind((host, port)).with_context(|| format!("port {port}"))?;
    }
    Ok(())
}

fn explain_the_choice(dir: &Path, refusal: &anyhow::Error) {
    if refusal.is::<pawl_operator::Unasked>() {
        let restore = command_line("resume --accept-old-folder", dir);
        return println!(
            "No shard was opened. To restore this folder, leave this running, and in another terminal run\n\
             \x20   {restore}\n"
        );
    }
    let (salvage, dir) = (command_line("salvage", dir), dir.display());
    println!(
        "{refusal}\n\n\
         The last run left no stop that these disks match. With every node restarted, none can\n\
         tell whether its disk is current or an old copy, so the shards are halted. Either:\n\n\
         \x20 - trust the disks. Leave this running, and in another terminal run\n\
         \x20     {salvage}\n\
         \x20 - or start afresh. Press Ctrl-C, delete {dir}, and run this again.\n"
    );
}

fn suggest(folder: &OperatorFolder) {
    let first = folder.manifest.active_node_ids().next().expect("a shard has members");
    let (dir, first) = (folder.dir.display(), &folder.addresses[usize::from(first)]);
    let [set, get, status, bench] =
        ["set", "get", "status", "bench"].map(|name| command_line(name, &folder.dir));
    println!(
        "\nPawl is ready. In another terminal, try:\n\n\
         \x20 {set} greeting hello\n\
         \x20 {get} greeting\n\
         \x20 redis-cli -p {} GET greeting\n\
         \x20 {status}\n\
         \x20 {bench} --merchants 1000 --connections 100 --rate 2000 --yes\n\n\
         The last one is a load test, with keys of its own. --yes lets it run beside your data.\n\
         The status page is at http://{}/ and the logs are {dir}/node-I.log.\n\
         Ctrl-C stops the cluster and keeps the data.",
        first.client.port, first.http
    );
}
