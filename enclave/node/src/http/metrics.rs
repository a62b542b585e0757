//! Every metric, gathered when it is scraped. `docs/monitoring.md` says how to read them.

use std::fmt;
use std::sync::atomic::Ordering::Relaxed;

use pawl_core::{Alarm, ProcessState, Report, ShardState, Traffic, Usage, View};
use pawl_disk::DiskLog;
use pawl_metrics::{Count, Exposition, seconds};

use super::overview::{self, Notice, Shard, percent_recovered};
use super::why_not_ready;
use crate::state::{Meter, Node};

pub(super) fn gather(node: &Node, out: &mut Exposition) -> fmt::Result {
    let view = node.view.read().clone();
    process(node, out)?;
    requests(&node.meters, out)?;
    audit(node, out)?;
    pressure(node, out)?;
    cells(node, out)?;
    shards(node, &view, out)?;
    storage(node, own_reports(node, &view), out)?;
    traffic(node, out)?;
    peers(node, &view, out)
}

fn process(node: &Node, out: &mut Exposition) -> fmt::Result {
    let labels = [("node", &*node.id.to_string()), ("version", env!("CARGO_PKG_VERSION"))];
    out.gauge("pawl_node_info", "This node's number and version.")?.sample(labels, 1)?;
    out.gauge("process_start_time_seconds", "When this incarnation began, in Unix time.")?
        .is(seconds(node.started_unix))?;
    out.gauge("pawl_ready", "1 if /readyz succeeds.")?
        .is(u32::from(why_not_ready(node).is_none()))?;
    out.gauge("pawl_clients", "Open client connections.")?.is(node.clients.load(Relaxed))?;
    out.gauge("pawl_max_clients", "The most client connections that this node takes.")?
        .is(node.client_limit.most())?;
    out.counter("pawl_refused_clients_total", "Connections refused for being too many.")?
        .is(node.client_limit.refused())?;
    let expiry = out.gauge(
        "pawl_certificate_expiry_timestamp_seconds",
        "When the certificate that this node shows to clients expires, in Unix time.",
    )?;
    if let Some(time) = node.folder.certificate.as_ref().and_then(|it| it.expiry()) {
        expiry.is(time)?;
    }
    out.gauge("pawl_access_serial", "The serial number of the access list in force.")?
        .is(node.access().serial)
}

fn requests(meters: &[Meter], out: &mut Exposition) -> fmt::Result {
    let sum = |count: fn(&Meter) -> &Count| meters.iter().map(count).map(Count::get).sum::<u64>();
    out.histogram(
        "pawl_read_duration_seconds",
        "Time to answer a read of one register.",
        meters.iter().map(|meter| &meter.reads),
    )?;
    out.histogram(
        "pawl_write_duration_seconds",
        "Time to acknowledge a write of one register.",
        meters.iter().map(|meter| &meter.writes),
    )?;
    let paths = [
        ("one-round", sum(|meter| &meter.one_round)),
        ("repeated", sum(|meter| &meter.repeated)),
        ("finishing", sum(|meter| &meter.finishing)),
        ("shared", sum(|meter| &meter.shared)),
    ];
    out.counter("pawl_reads_total", "Reads answered, by what it took.")?.by("path", paths)?;
    out.counter("pawl_wrong_passwords_total", "Logins refused for a wrong name or password.")?
        .is(sum(|meter| &meter.wrong_passwords))?;
    out.gauge(
        "pawl_watches",
        "Keys that Redis clients of this node are waiting on, counted for each client.",
    )?
    .is(meters.iter().map(|meter| meter.watches.load(Relaxed)).sum::<u64>())?;
    let reasons = [
        ("no-quorum", sum(|meter| &meter.no_quorum)),
        ("overloaded", sum(|meter| &meter.overloaded)),
        ("halted", sum(|meter| &meter.halted)),
        ("lost", sum(|meter| &meter.lost)),
        ("out-of-memory", sum(|meter| &meter.out_of_memory)),
        ("uncertain", sum(|meter| &meter.uncertain)),
        ("stale", sum(|meter| &meter.stale)),
    ];
    out.counter("pawl_refusals_total", "Operations that ended in an error.")?.by("reason", reasons)
}

fn audit(node: &Node, out: &mut Exposition) -> fmt::Result {
    let log = node.audit_log.as_ref();
    out.counter("pawl_audit_dropped_lines_total", "Lines that the audit log will never have.")?
        .is(log.map_or(0, |log| log.dropped()))?;
    out.gauge("pawl_audit_delay_seconds", "How long the audit log's file has kept lines waiting.")?
        .is(log.map_or(0.0, |log| log.delay().as_secs_f64()))
}

fn pressure(node: &Node, out: &mut Exposition) -> fmt::Result {
    let (own, ratio) = (node.reach.advice().of(node.id), |percent| f64::from(percent) / 100.0);
    out.gauge(
        "pawl_busy_ratio",
        "The share of its requests that this node asks clients to send another way.",
    )?
    .is(ratio(own.busy_percent()))?;
    out.gauge(
        "pawl_shed_ratio",
        "The share that it asks them to hold back, if there is no other way.",
    )?
    .is(ratio(own.shed_percent()))?;
    let hot = node.reach.hot_shards.lock().clone();
    out.gauge("pawl_shard_hot", "1 while the shard has most of the reads of a node that is busy.")?
        .by(
            "shard",
            hot.into_iter().filter(|&shard| node.shards.is_on_disk(shard)).map(|shard| (shard, 1)),
        )
}

fn cells(node: &Node, out: &mut Exposition) -> fmt::Result {
    let own = node.process.report(node.now()).state;
    let states = ProcessState::ALL.map(|it| (it.name(), u32::from(it == own)));
    out.gauge("pawl_process_state", "1 for the state of this process in its cell.")?
        .by("state", states)?;
    out.gauge(
        "pawl_cells_out_of_reach",
        "Cells of which this node reaches too few voters, and so refuses requests.",
    )?
    .is(node.process.lost_cells.load(Relaxed))?;
    out.counter(
        "pawl_cut_offs_total",
        "How often too few voters of its own cell have been in reach.",
    )?
    .is(node.process.cut_offs.load(Relaxed))
}

/// Only the shards that this node holds, so that each has as many reporters as members.
fn shards(node: &Node, view: &View, out: &mut Exposition) -> fmt::Result {
    const STATES: [(ShardState, &str); 4] = [
        (ShardState::Serving, "serving"),
        (ShardState::ReadOnly, "read-only"),
        (ShardState::Unavailable, "unavailable"),
        (ShardState::Halted, "halted"),
    ];
    let layout = node.layout();
    let cells = overview::cells(&layout, view);
    let shards = Shard::of_each(&layout, view, &cells, node.shards.held());
    let own = || cells.iter().filter(|cell| cell.has_any(&[node.id]));
    out.gauge(
        "pawl_cell_margin",
        "How many more voters of this node's cell may restart or be lost, or -1 if too many have been.",
    )?
    .by("cell", own().map(|it| (it.cell, it.margin)))?;
    out.gauge("pawl_cell_absent_voters", "Its voters that are not seen to be up and admitted.")?
        .by("cell", own().map(|it| (it.cell, it.absent_voters.len())))?;
    out.gauge("pawl_shards", "How many shards the cluster has, whoever holds them.")?
        .is(layout.manifest().memberships().len())?;
    out.gauge(
        "pawl_active_shards",
        "This node's shards that have just changed, or have work to do.",
    )?
    .is(node.shards.active().len())?;
    out.gauge("pawl_shard_restarts_to_halt", "The fewest restarts that would halt the shard.")?
        .by("shard", shards.iter().map(|(id, shard)| (*id, shard.restarts_to_halt)))?;
    out.gauge(
        "pawl_shard_one_restart_from_readmit",
        "1 if one more restart could leave the shard's cell waiting for `pawl readmit`.",
    )?
    .by(
        "shard",
        shards.iter().filter(|(_, it)| it.is_one_restart_from_readmit).map(|(id, _)| (*id, 1)),
    )?;
    let mut unadmitted = out.gauge(
        "pawl_shard_unadmitted",
        "1 while the shard's member on that node waits for `pawl readmit`.",
    )?;
    for (shard, node) in
        shards.iter().flat_map(|(id, it)| it.unadmitted.iter().map(move |node| (id, node)))
    {
        unadmitted.sample([("shard", &*shard.to_string()), ("node", &node.to_string())], 1)?;
    }
    let is_full = |&(member, _): &(_, Report)| {
        view.status(member).is_some_and(|it| it.alarms.contains(&Alarm::AtMemoryQuota(member)))
    };
    let out_of_room = shards.iter().filter(|(id, shard)| {
        let mut reports = view.brief_reports(*id, &layout.settings);
        reports.retain(|it| !is_full(it));
        shard.state == ShardState::Serving
            && ShardState::of(layout.settings.membership(*id), &reports) != ShardState::Serving
    });
    out.gauge(
        "pawl_shard_out_of_room",
        "1 while too many members are at their memory quota for a register to grow.",
    )?
    .by("shard", out_of_room.map(|(id, _)| (*id, 1)))?;
    let mut weakened = out.gauge(
        "pawl_shard_weakened",
        "1 while the shard survives the loss of a rack, or of the site, less well than it was placed to.",
    )?;
    for (shard, loss) in layout.manifest().weaknesses() {
        if layout.manifest().membership(shard).contains(node.id) {
            weakened.sample([("shard", &*shard.to_string()), ("loss", loss.name())], 1)?;
        }
    }
    out.gauge("pawl_shard_lost_registers", "Registers whose value no serving replica has.")?
        .by("shard", shards.iter().map(|(id, shard)| (*id, shard.lost)))?;
    let mut absent = out.gauge("pawl_shard_absent_members", "Members not seen to be serving.")?;
    for (id, shard) in &shards {
        for (role, members) in [("replica", &shard.replicas), ("notary", &shard.notaries)] {
            let count = members.iter().filter(|member| !member.is_serving()).count();
            absent.sample([("shard", &*id.to_string()), ("role", role)], count)?;
        }
    }
    let progress =
        |report: &Report| (report.shard, f64::from(percent_recovered(report.standing)) / 100.0);
    out.gauge("pawl_recovery_progress_ratio", "How far this node has recovered the shard.")?
        .by("shard", own_reports(node, view).iter().map(progress))?;
    let mut states = out.gauge("pawl_shard_state", "1 for the state that the shard is in.")?;
    for (id, shard) in &shards {
        for (state, name) in STATES {
            let labels = [("shard", &*id.to_string()), ("state", name)];
            states.sample(labels, u32::from(shard.state == state))?;
        }
    }
    Ok(())
}

fn storage(node: &Node, reports: &[Report], out: &mut Exposition) -> fmt::Result {
    let (replicas, notaries): (Vec<&Report>, Vec<&Report>) =
        reports.iter().partition(|report| node.shards.is_on_disk(report.shard));
    let usage = |reports: &[&Report]| reports.iter().map(|report| report.usage).sum::<Usage>();
    let (stored, noted, log) = (usage(&replicas), usage(&notaries), node.shards.log.0.get());
    out.gauge("pawl_registers", "Registers in this node's replicas, deleted ones included.")?
        .is(stored.registers)?;
    out.gauge("pawl_register_bytes", "The size of those registers.")?.is(stored.bytes)?;
    out.gauge("pawl_notary_registers", "Registers whose tags this node's notaries hold.")?
        .is(noted.registers)?;
    out.gauge("pawl_notary_bytes", "The size of their keys, tags and values.")?.is(noted.bytes)?;
    out.gauge("pawl_memory_used_bytes", "What the registers count toward the memory quota.")?
        .is((stored + noted).memory_bytes())?;
    out.gauge("pawl_memory_unsettled_bytes", "What the writes under way take besides.")?
        .is(node.shards.memory.unsettled_bytes())?;
    out.gauge("pawl_memory_quota_bytes", "The memory quota, or 0 if there is none.")?
        .is(node.quota_bytes.unwrap_or(0))?;
    if let Some(bytes) = pawl_metrics::process::resident_bytes() {
        out.gauge("process_resident_memory_bytes", "The memory that this process holds.")?
            .is(bytes)?;
    }
    out.gauge("pawl_notary_kept_values", "The values that its notaries hold.")?
        .is(notaries.iter().map(|report| report.kept_values).sum::<u64>())?;
    out.gauge("pawl_disk_bytes", "The size of the log and the checkpoints.")?
        .is(log.map_or(0, DiskLog::disk_bytes))?;
    out.gauge("pawl_disk_backlog_bytes", "Appended to the log and not yet flushed.")?
        .is(log.map_or(0, DiskLog::backlog_bytes))?;
    out.histogram(
        "pawl_flush_duration_seconds",
        "Time to seal, write and flush one batch of the log.",
        [&node.flushes].into_iter(),
    )
}

fn traffic(node: &Node, out: &mut Exposition) -> fmt::Result {
    let Traffic { peers, reads_per_second } = node.traffic.lock().report(node.now());
    out.gauge("pawl_peer_round_trip_seconds", "The mean to the peer, in the last 5 to 10 s.")?
        .by("peer", peers.iter().map(|it| (it.peer, seconds(it.mean))))?;
    out.gauge("pawl_peer_slow", "1 while the peer answers much later than it can and others do.")?
        .by("peer", peers.iter().filter(|it| it.is_slow).map(|it| (it.peer, 1)))?;
    out.gauge(
        "pawl_shard_read_rate",
        "Reads a second that this node's member has lately answered.",
    )?
    .by("shard", reads_per_second)
}

fn peers(node: &Node, view: &View, out: &mut Exposition) -> fmt::Result {
    let asked = node.layout().manifest().node_ids().filter(|&peer| view.has_asked(peer));
    out.gauge("pawl_unreachable_peers", "Nodes that this one cannot reach.")?
        .is(asked.filter(|&peer| view.status(peer).is_none()).count())?;
    let restarts: Vec<_> = node.peer_restarts.lock().restarts().collect();
    out.counter("pawl_peer_restarts_total", "New incarnations of the peer that this node met.")?
        .by("peer", restarts)?;
    let mut alarms = out.gauge("pawl_alarm", "1 while this node raises the alarm about a node.")?;
    for alarm in &Alarm::shown(view.status(node.id).into_iter().flat_map(|status| &status.alarms)) {
        let Notice { alarm, node } = Notice::of(alarm);
        alarms.sample([("alarm", alarm), ("node", &node.to_string())], 1)?;
    }
    Ok(())
}

fn own_reports<'a>(node: &Node, view: &'a View) -> &'a [Report] {
    view.status(node.id).map_or(&[], |status| &status.reports)
}
