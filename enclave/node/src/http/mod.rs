//! The read-only HTTP port: metrics, probes and the status page.
//!
//! Anyone who can reach it may ask, so it reads only what the status loop and the meters have
//! published. It never takes a replica's lock.

mod metrics;
mod overview;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pawl_core::{Log, ShardId};
use pawl_metrics::{Metrics, Page};
use pawl_resp::Isolation;

use self::overview::Overview;
use crate::layout::is_newcomer;
use crate::state::Node;

const PAGE: &str = concat!(
    include_str!("page/page.html"),
    "<style>\n",
    include_str!("page/page.css"),
    "</style>\n<script>\n",
    include_str!("page/page.js"),
    "</script>\n",
);

pub(crate) fn serve(node: Arc<Node>, listener: std::net::TcpListener) -> anyhow::Result<()> {
    let source = Arc::clone(&node);
    let metrics = Metrics::new(move |out| metrics::gather(&source, out));
    Ok(pawl_metrics::serve(listener, move |path| match path {
        "/" => Page::new("text/html; charset=utf-8", PAGE),
        "/overview.json" => {
            Page::new("application/json", Overview::of(&node, &node.layout()).to_json())
        }
        "/metrics" => metrics.to_page(),
        // A restart costs a witness, so no state of the shards may make a supervisor try one.
        "/healthz" => Page::alive(),
        "/readyz" => Page::readiness(why_not_ready(&node)),
        "/readyz/disk" => Page::readiness(why_not_writable(&node).or_else(|| why_not_ready(&node))),
        _ => Page::not_found("try /, /metrics, /healthz or /readyz\n"),
    })?)
}

/// A ready node has recovered all of its replicas and notaries, but for those that it is only
/// filling for a move, and has them on its disk. It is not cut off, but it says no more of the others.
fn why_not_ready(node: &Node) -> Option<String> {
    let layout = node.layout();
    let has_seat = |&shard: &ShardId| {
        let membership = layout.settings.membership(shard);
        membership.contains(node.id) && !is_newcomer(membership, node.id)
    };
    let held = Vec::from_iter(layout.manifest().shard_ids().filter(has_seat));
    let waiting = held.iter().filter(|&&shard| !node.shards.is_serving(shard)).count();
    if node.is_stopping.load(Relaxed) {
        Some("stopping\n".into())
    } else if held.is_empty() && !node.view.read().confirms_manifest(layout.serial()) {
        // It may have started from a manifest that is older than its seats.
        Some("no serving peer has confirmed that this node holds nothing\n".into())
    } else if waiting > 0 {
        Some(format!("{waiting} of {} replicas and notaries are not serving\n", held.len()))
    } else if !node.process.is_admitted() {
        Some("this process has not been admitted\n".into())
    } else if node.process.is_shut_out() {
        Some("too few voters of its cell are in reach\n".into())
    } else if node.reach.isolation() != Isolation::None {
        Some("cut off from its peers\n".into())
    } else {
        why_not_durable(node, &held)
    }
}

/// A replica can serve before its disk has what it recovered. If the next node lost its disk meanwhile, and
/// so on, one power cut would lose the data.
fn why_not_durable(node: &Node, held: &[ShardId]) -> Option<String> {
    let log = node.shards.log.0.get()?;
    let behind = held.iter().filter(|&&shard| node.shards.is_ahead_of_disk(shard)).count();
    if log.may_lack_records() && held.iter().any(|&shard| node.shards.is_on_disk(shard)) {
        Some("its disk lacks records\n".into())
    } else {
        (behind > 0).then(|| format!("{behind} recovered replicas are not on its disk yet\n"))
    }
}

/// Such a disk has all that it acknowledged, and its node still serves clients. But it makes no write quorum.
fn why_not_writable(node: &Node) -> Option<String> {
    node.shards.log.0.get()?.needs_help().then(|| "its disk is failing\n".into())
}
