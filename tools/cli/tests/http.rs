//! The HTTP port of real nodes: probes, metrics, and callers who misbehave.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use pawl_chaos::cluster::{Answer, Cluster, Disk, Members, PATIENCE, Plan, wait_for};

const SHARDS: usize = 4;
const NOTARY: usize = 5;

#[test]
fn a_node_is_alive_from_the_start_but_ready_only_once_it_serves() -> Result<()> {
    let cluster = Cluster::plan(&plan())?;
    cluster.nodes().try_for_each(|node| cluster.start(node))?;
    await_status(&cluster, 0, "/healthz", 200)?;
    assert_eq!(
        get(&cluster, 0, "/readyz")?,
        (503, "4 of 4 replicas and notaries are not serving\n".into())
    );
    cluster.operate(&["init"])?.success()?;
    await_status(&cluster, 0, "/readyz", 200)
}

/// The manifest that it was installed with gives it no seat, and it cannot know that from itself.
#[test]
fn an_added_node_is_not_ready_until_a_peer_confirms_that_it_holds_nothing() -> Result<()> {
    let cluster = Cluster::launch(&plan())?;
    let (old, added) = (Vec::from_iter(cluster.nodes()), cluster.add(&["--notary"])?);
    cluster.pause_all(&old);
    cluster.start(added)?;
    await_status(&cluster, added, "/healthz", 200)?;
    assert_eq!(get(&cluster, added, "/readyz")?.0, 503);
    assert_eq!(metric(&cluster, added, "pawl_shards")?, SHARDS as f64);
    old.iter().for_each(|&node| cluster.unpause(node));
    await_status(&cluster, added, "/readyz", 200)
}

#[test]
fn a_rolling_restart_that_waits_for_readiness_keeps_the_data_without_any_disk() -> Result<()> {
    let cluster = Cluster::launch(&plan())?;
    cluster.client(0)?.call(&[b"SET", b"key", b"kept"])?;
    for node in cluster.nodes() {
        cluster.terminate(node)?;
        cluster.restart(node, &Disk::Empty)?;
        await_status(&cluster, node, "/readyz", 200)?;
    }
    cluster.wait_until_whole()?;
    assert_eq!(cluster.client(0)?.call(&[b"GET", b"key"])?, Answer::Text(b"kept".into()));
    Ok(())
}

#[test]
fn requests_are_counted_and_their_keys_and_values_are_shown_nowhere() -> Result<()> {
    let cluster = Cluster::launch(&plan())?;
    let mut client = cluster.client(0)?;
    client.call(&[b"PAWL.SET", b"secret-key", b"2", b"secret-value"])?;
    client.call(&[b"PAWL.SET", b"secret-key", b"1", b"secret-value"])?;
    client.call(&[b"MGET", b"secret-key", b"secret-other", b"secret-third"])?;

    assert_eq!(metric(&cluster, 0, "pawl_write_duration_seconds_count")?, 1.0);
    assert!(metric(&cluster, 0, "pawl_write_duration_seconds_sum")? > 0.0);
    assert_eq!(metric(&cluster, 0, r#"pawl_refusals_total{reason="stale"}"#)?, 1.0);
    assert_eq!(metric(&cluster, 0, "pawl_read_duration_seconds_count")?, 3.0);
    assert_eq!(metric(&cluster, 0, "pawl_reads_total")?, 3.0);
    assert_eq!(metric(&cluster, 0, "pawl_clients")?, 1.0);
    await_metric(&cluster, 0, "pawl_registers", 1)?;
    assert!(metric(&cluster, 0, "pawl_register_bytes")? > 0.0);
    wait_for("a flush", || {
        Ok((metric(&cluster, 0, "pawl_flush_duration_seconds_count")? > 0.0).then_some(()))
    })?;

    for path in ["/", "/overview.json", "/metrics", "/healthz", "/readyz"] {
        let (status, body) = get(&cluster, 0, path)?;
        assert!(status == 200 && !body.contains("secret"), "{path}: {status} {body}");
    }
    assert!(!cluster.log(0).contains("secret"));
    Ok(())
}

#[test]
fn metrics_and_logs_follow_a_shard_to_the_bound_and_past_it() -> Result<()> {
    let cluster = Cluster::launch(&plan())?;
    let restarts = r#"pawl_shard_restarts_to_halt{shard="0"}"#;
    await_metric(&cluster, 4, restarts, 4)?;
    cluster.client(0)?.call(&[b"SET", b"key", b"value"])?;
    let logged_before = cluster.log(4).len();
    let await_log =
        |text| wait_for(text, || Ok(cluster.log(4)[logged_before..].contains(text).then_some(())));

    cluster.kill(&[0, 1, 2]);
    await_metric(&cluster, 4, restarts, 1)?;
    assert_eq!(metric(&cluster, 4, r#"pawl_shard_state{shard="0",state="read-only"}"#)?, 1.0);
    assert_eq!(metric(&cluster, 4, "pawl_unreachable_peers")?, 3.0);
    cluster.client(4)?.call(&[b"SET", b"key", b"refused"])?;
    assert_eq!(metric(&cluster, 4, r#"pawl_refusals_total{reason="no-quorum"}"#)?, 1.0);
    await_log("one more restart halts")?;

    cluster.kill(&[3]);
    (0..4).try_for_each(|node| cluster.start(node))?;
    await_metric(&cluster, 4, r#"pawl_shard_state{shard="0",state="halted"}"#, 1)?;
    assert_eq!(metric(&cluster, 4, "pawl_peer_restarts_total")?, 4.0);
    await_log("too many nodes restarted together")?;
    assert_eq!((get(&cluster, 0, "/healthz")?.0, get(&cluster, 0, "/readyz")?.0), (200, 503));
    Ok(())
}

#[test]
fn notaries_keep_values_through_a_rack_outage_and_after_it() -> Result<()> {
    let cluster = Cluster::launch(&plan_with_notaries())?;
    let restarts = r#"pawl_shard_restarts_to_halt{shard="0"}"#;
    await_metric(&cluster, NOTARY, restarts, 4)?;
    cluster.kill(&[0, 1, 2]);
    await_metric(&cluster, NOTARY, r#"pawl_shard_absent_members{shard="0",role="replica"}"#, 3)?;
    assert_eq!(metric(&cluster, NOTARY, restarts)?, 3.0);

    assert_eq!(call(&cluster, "SET secret-key secret-value")?, "OK");
    await_metric(&cluster, NOTARY, "pawl_notary_kept_values", 1)?;
    assert!(!get(&cluster, NOTARY, "/overview.json")?.1.contains("secret"));
    let bytes_with_value = metric(&cluster, NOTARY, "pawl_notary_bytes")?;

    (0..3).try_for_each(|node| cluster.start(node))?;
    cluster.wait_until_whole()?;
    assert_eq!(metric(&cluster, NOTARY, "pawl_notary_kept_values")?, 1.0);
    assert_eq!(metric(&cluster, NOTARY, "pawl_notary_bytes")?, bytes_with_value);
    assert_eq!(metric(&cluster, NOTARY, "pawl_notary_registers")?, 1.0);
    assert_eq!(metric(&cluster, NOTARY, "pawl_registers")?, 0.0);
    Ok(())
}

#[test]
fn a_node_is_not_ready_while_its_notaries_cannot_recover() -> Result<()> {
    let cluster = Cluster::launch(&plan_with_notaries())?;
    restart_notary_alone(&cluster, || await_status(&cluster, NOTARY, "/readyz", 503))?;
    await_status(&cluster, NOTARY, "/readyz", 200)
}

#[cfg(target_os = "linux")]
#[test]
fn a_notary_recovers_and_votes_while_a_full_disk_stops_the_replica_beside_it() -> Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    let placement = vec![
        Members { replicas: (0..5).collect(), notaries: (5..8).collect() },
        Members { replicas: (3..8).collect(), notaries: (0..3).collect() },
    ];
    let cluster =
        Cluster::launch(&Plan { shards: 2, placement: Some(placement), ..plan_with_notaries() })?;
    // Key `b` is in shard 0, and `a` in shard 1.
    assert_eq!(call(&cluster, "SET a 1")?, "OK");
    restart_notary_alone(&cluster, || {
        await_status(&cluster, NOTARY, "/healthz", 200)?;
        wait_for("the log", || Ok(cluster.log(NOTARY).matches("read the disk").nth(1).map(drop)))?;
        let pid = Pid::from_raw(cluster.pid(NOTARY).context("no process")? as i32);
        let limit = Rlimit { current: Some(0), ..getrlimit(Resource::Fsize) };
        prlimit(pid, Resource::Fsize, limit)?;
        Ok(())
    })?;
    await_metric(&cluster, NOTARY, r#"pawl_alarm{alarm="disk-failing""#, 1)?;
    await_metric(&cluster, NOTARY, r#"pawl_recovery_progress_ratio{shard="0"}"#, 1)?;
    cluster.kill(&[6]);
    assert_eq!(call(&cluster, "SET b 1")?, "OK");
    assert!(metric(&cluster, NOTARY, r#"pawl_recovery_progress_ratio{shard="1"}"#)? < 1.0);
    Ok(())
}

#[test]
fn no_register_is_lost_with_all_five_disks() -> Result<()> {
    let cluster = Cluster::launch(&plan_with_notaries())?;
    for command in ["SET set old", "SET deleted old", "PAWL.SET versioned 7 old"] {
        assert_eq!(call(&cluster, command)?, "OK");
    }
    for notary in 5..8 {
        await_metric(&cluster, notary, "pawl_notary_registers", 3)?;
        // Three records, each a key, a value and a header of 59 bytes.
        await_metric(&cluster, notary, "pawl_notary_bytes", 19 + 9 + 3 * 59)?;
        await_metric(&cluster, notary, "pawl_memory_used_bytes", 205 + 205 / 16 - 3 * 20)?;
        let quota = metric(&cluster, notary, "pawl_memory_quota_bytes")?;
        assert!((1e6..quota).contains(&metric(&cluster, notary, "process_resident_memory_bytes")?));
    }
    cluster.kill(&[0, 1, 2, 3, 4]);
    (0..5).try_for_each(|node| cluster.restart(node, &Disk::Empty))?;
    cluster.wait_until_whole()?;
    for key in ["set", "deleted", "versioned"] {
        assert_eq!(call(&cluster, &format!("GET {key}"))?, "old");
    }
    await_metric(&cluster, NOTARY, "pawl_shard_lost_registers", 0)
}

#[test]
fn hostile_callers_are_refused_and_keep_nobody_out() -> Result<()> {
    let cluster = Cluster::launch(&plan())?;
    assert_eq!(get(&cluster, 0, "/../enclave.json")?.0, 404);
    assert_eq!(send(&cluster, 0, b"POST /readyz HTTP/1.1\r\n\r\n")?.0, 405);
    assert_eq!(send(&cluster, 0, b"\x16\x03\x01 not HTTP\r\n\r\n")?.0, 400);
    // The node may hang up before the refusal can be read.
    let huge = get(&cluster, 0, &format!("/healthz?{}", "x".repeat(60_000)));
    assert!(huge.map_or(true, |(status, _)| status == 431));

    let mut idlers = Vec::new();
    for _ in 0..200 {
        let mut idler = TcpStream::connect(cluster.http_address(0))?;
        idler.set_read_timeout(Some(PATIENCE))?;
        idler.write_all(b"GET /metrics HT")?;
        idlers.push(idler);
    }
    assert_eq!(get(&cluster, 0, "/healthz")?.0, 200);
    for mut idler in idlers {
        let end = idler.read(&mut [0]).map_err(|error| error.kind());
        assert!(matches!(end, Ok(0) | Err(std::io::ErrorKind::ConnectionReset)), "{end:?}");
    }
    Ok(())
}

fn plan() -> Plan {
    Plan::new(env!("CARGO_BIN_EXE_pawl"), 5, SHARDS)
}

/// Replicas 0, 1 and 2 share a rack, and nodes 5, 6 and 7 are the notaries.
fn plan_with_notaries() -> Plan {
    let members = Members { replicas: (0..5).collect(), notaries: (5..8).collect() };
    Plan {
        nodes: 8,
        racks: "aaabcdef".chars().map(String::from).collect(),
        notaries: true,
        placement: Some(vec![members; SHARDS]),
        ..plan()
    }
}

/// It has no witnesses until `meanwhile` has returned.
fn restart_notary_alone(cluster: &Cluster, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    let others = || cluster.nodes().filter(|&node| node != NOTARY);
    others().for_each(|node| cluster.pause(node));
    cluster.restart(NOTARY, &Disk::Empty)?;
    meanwhile()?;
    others().for_each(|node| cluster.unpause(node));
    Ok(())
}

/// The first word of the notary's answer.
fn call(cluster: &Cluster, command: &str) -> Result<String> {
    let words: Vec<_> = command.split(' ').map(str::as_bytes).collect();
    Ok(match cluster.client(NOTARY)?.call(&words)? {
        Answer::Text(text) => String::from_utf8(text)?,
        Answer::Error(error) => error.split(' ').take(1).collect(),
        Answer::Integer(count) => count.to_string(),
        other => format!("{other:?}"),
    })
}

/// The status and body of the response.
fn send(cluster: &Cluster, node: usize, request: &[u8]) -> Result<(u16, String)> {
    let (mut stream, mut response) =
        (TcpStream::connect(cluster.http_address(node))?, String::new());
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.write_all(request)?;
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").context("no response")?;
    Ok((head.split(' ').nth(1).context("no status")?.parse()?, body.into()))
}

fn get(cluster: &Cluster, node: usize, path: &str) -> Result<(u16, String)> {
    send(cluster, node, format!("GET {path} HTTP/1.1\r\nHost: pawl\r\n\r\n").as_bytes())
}

/// The sum of the samples that begin with `series`.
fn metric(cluster: &Cluster, node: usize, series: &str) -> Result<f64> {
    let (_, text) = get(cluster, node, "/metrics")?;
    let values = text.lines().filter_map(|line| line.strip_prefix(series)?.rsplit_once(' '));
    values.map(|(_, value)| Ok(value.parse::<f64>()?)).sum()
}

fn await_status(cluster: &Cluster, node: usize, path: &str, wanted: u16) -> Result<()> {
    wait_for(&format!("{path} to give {wanted}"), || {
        Ok(get(cluster, node, path).is_ok_and(|(status, _)| status == wanted).then_some(()))
    })
}

fn await_metric(cluster: &Cluster, node: usize, series: &str, wanted: u32) -> Result<()> {
    wait_for(&format!("{series} to be {wanted}"), || {
        Ok((metric(cluster, node, series)? == f64::from(wanted)).then_some(()))
    })
}
