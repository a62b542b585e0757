//! The optional HTTP port. `docs/monitoring.md` says how to read its metrics.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::{fmt, io};

use pawl_client::Stats;
use pawl_core::Timings;
use pawl_metrics::{Count, Exposition, Metrics, Page, seconds};

use crate::meter::Meter;
use crate::worker::{Proxy, Worker};

pub(crate) fn serve(listener: TcpListener, proxy: Arc<Proxy>) -> io::Result<()> {
    let source = Arc::clone(&proxy);
    let metrics = Metrics::new(move |out| {
        let stats = Vec::from_iter(source.workers.iter().map(|worker| worker.stats()));
        let shared_reads = source.workers.iter().map(|it| it.meter.shared_reads.get()).sum();
        requests(&source, out)?;
        library(&stats, shared_reads, out)?;
        round_trips(&source, out)
    });
    pawl_metrics::serve(listener, move |path| match path {
        "/metrics" => metrics.to_page(),
        "/healthz" => Page::alive(),
        "/readyz" => Page::readiness(proxy.workers.iter().find_map(|worker| why_not_ready(worker))),
        _ => Page::not_found("try /metrics, /healthz or /readyz\n"),
    })
}

/// One node is enough, since it can coordinate any request.
fn why_not_ready(worker: &Worker) -> Option<String> {
    if worker.is_stopping() {
        return Some("stopping\n".into());
    }
    if worker.stats().connected == 0 {
        return Some("connected to no node\n".into());
    }
    (!worker.readiness.can_serve()).then(|| "no shard answers\n".into())
}

fn requests(proxy: &Proxy, out: &mut Exposition) -> fmt::Result {
    let meters = proxy.workers.iter().map(|worker| &worker.meter);
    let sum = |count: fn(&Meter) -> &Count| meters.clone().map(|it| count(it).get()).sum::<u64>();
    out.gauge("pawl_proxy_clients", "Open local connections.")?.is(proxy.clients())?;
    out.counter("pawl_proxy_refused_clients_total", "Connections refused for being too many.")?
        .is(proxy.client_limit.refused())?;
    out.gauge("pawl_proxy_watches", "Keys that clients are waiting on, counted for each client.")?
        .is(proxy.workers.iter().map(|it| it.watches.load(Relaxed)).sum::<usize>())?;
    out.counter("pawl_proxy_requests_total", "Requests begun, one for each register.")?.by(
        "kind",
        [
            ("read", sum(|it| &it.reads)),
            ("write", sum(|it| &it.writes)),
            ("list", sum(|it| &it.listings)),
        ],
    )?;
    out.counter("pawl_proxy_refusals_total", "Requests that ended in an error.")?.by(
        "reason",
        [
            ("not-joined", sum(|it| &it.not_joined)),
            ("no-quorum", sum(|it| &it.no_quorum)),
            ("overloaded", sum(|it| &it.overloaded)),
            ("halted", sum(|it| &it.halted)),
            ("lost", sum(|it| &it.lost)),
            ("out-of-memory", sum(|it| &it.out_of_memory)),
            ("forbidden", sum(|it| &it.forbidden)),
            ("uncertain", sum(|it| &it.uncertain)),
            ("stale", sum(|it| &it.stale)),
        ],
    )?;
    let reads = meters.clone().map(|meter| &meter.read_durations);
    out.histogram("pawl_proxy_read_duration_seconds", "Reads that succeeded.", reads)?;
    let writes = meters.map(|meter| &meter.write_durations);
    out.histogram("pawl_proxy_write_duration_seconds", "Writes that succeeded.", writes)
}

/// Two series for each node that is in use, where a histogram would take eighteen.
fn round_trips(proxy: &Proxy, out: &mut Exposition) -> fmt::Result {
    let mut nodes = BTreeMap::<_, Timings>::new();
    for (node, more) in
        proxy.workers.iter().filter_map(|it| it.client()).flat_map(|it| it.round_trips())
    {
        nodes.entry(node).and_modify(|it| *it = it.and(more)).or_insert(more);
    }
    out.gauge("pawl_proxy_round_trip_seconds", "The mean to the node, in the last 5 to 10 s.")?
        .by("node", nodes.iter().map(|(&node, it)| (node, seconds(it.mean()))))?;
    out.gauge("pawl_proxy_longest_round_trip_seconds", "The longest of those.")?
        .by("node", nodes.iter().map(|(&node, it)| (node, seconds(it.longest))))
}

fn library(stats: &[Stats], shared_reads: u64, out: &mut Exposition) -> fmt::Result {
    let sum = |count: fn(&Stats) -> u64| stats.iter().map(count).sum::<u64>();
    out.gauge("pawl_proxy_nodes", "Nodes that the proxy means to be connected to.")?.is(stats
        .iter()
        .map(|it| it.nodes)
        .max()
        .unwrap_or(0))?;
    out.gauge("pawl_proxy_connected_nodes", "Those connected, on the thread that has fewest.")?
        .is(stats.iter().map(|it| it.connected).min().unwrap_or(0))?;
    out.counter("pawl_proxy_reads_total", "Reads, by the way that they took.")?.by(
        "path",
        [
            ("direct", sum(|it| it.counts.direct)),
            ("relayed", sum(|it| it.counts.relayed)),
            ("shared", sum(|it| it.counts.shared) + shared_reads),
        ],
    )?;
    out.counter("pawl_proxy_shed_total", "Requests held back, because the nodes asked for that.")?
        .is(sum(|it| it.counts.shed))?;
    out.counter("pawl_proxy_hedges_total", "Times that another node was wanted, as one was late.")?
        .by(
            "result",
            [
                ("sent", sum(|it| it.counts.hedges)),
                ("withheld", sum(|it| it.counts.hedges_withheld)),
            ],
        )
}
