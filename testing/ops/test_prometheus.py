"""The metrics, the alert rules and the dashboard, as Prometheus's own programs judge them."""

import json
import re
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.error import HTTPError, URLError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

import pytest
from cluster import BUILD, NODES, ROOT, SHARDS, Cluster, Proxy, free_ports
from launcher import output_of, run

ALERTS = ROOT / "deploy" / "alerts.yml"
DASHBOARD = ROOT / "deploy" / "dashboard.json"


def test_the_example_configuration_and_its_rules_are_valid():
    run("promtool", "check", "config", ROOT / "deploy" / "prometheus.yml")


def test_the_rules_fire_when_they_should():
    run("promtool", "test", "rules", ROOT / "testing" / "ops" / "alert_cases.yml")


def test_every_alert_names_a_section_of_the_runbook():
    headings = re.findall(r"^## (.+)", (ROOT / "docs" / "runbook.md").read_text(), re.MULTILINE)
    anchors = re.findall(r"runbook\.md#(\S+)", ALERTS.read_text())
    assert len(anchors) == ALERTS.read_text().count("- alert:")
    assert set(anchors) <= {heading.lower().replace(" ", "-") for heading in headings}


def test_the_metrics_are_well_formed_and_match_the_rules_and_the_manual(cluster, tmp_path):
    proxy, exported = f"127.0.0.1:{free_ports(1)}", set()
    with Proxy(cluster, tmp_path, "--metrics", proxy), keeper(tmp_path / "kept") as keepers_address:
        for address in [cluster.http(0), proxy, keepers_address]:
            metrics = get(f"{address}/metrics")
            run("promtool", "check", "metrics", input=metrics)
            exported.update(re.findall(r"^# TYPE (\w+)", metrics, re.MULTILINE))
    assert names_in(ALERTS) | names_in(DASHBOARD) <= exported
    assert names_in(ROOT / "docs" / "monitoring.md") == exported


def test_prometheus_warns_before_a_halt_and_then_of_it(cluster, await_alerts):
    cluster.kill(0, 1, 2)
    await_alerts("PawlOneRestartFromHalt", SHARDS)
    cluster.kill(3)
    cluster.start(0, 1, 2, 3)
    await_alerts("PawlShardHalted", SHARDS)


def test_every_query_of_the_dashboard_has_an_answer(cluster, tmp_path):
    panels = json.loads(DASHBOARD.read_text())["panels"]
    waiting = [target["expr"] for panel in panels if panel["type"] != "row" for target in panel["targets"]]
    assert waiting
    metrics = f"127.0.0.1:{free_ports(1)}"
    with Proxy(cluster, tmp_path, "--metrics", metrics) as proxy, prometheus(cluster, tmp_path, [metrics]) as address:
        deadline = time.monotonic() + 60
        while waiting := [query for query in waiting if not has_answer(address, query)]:
            assert time.monotonic() < deadline, f"these return nothing: {waiting}"
            write_and_read(cluster.ports[0])
            write_and_read(proxy.ports[0])
            time.sleep(0.2)


def test_status_and_the_dashboard_name_a_node_that_keeps_pausing_and_the_busiest_shard(cluster: Cluster, tmp_path: Path) -> None:
    queries = {it["title"]: it["targets"][0]["expr"] for it in json.loads(DASHBOARD.read_text())["panels"] if "targets" in it}
    shard = int(run("redis-cli", "-p", cluster.ports[0], "CLUSTER", "KEYSLOT", "key")) * SHARDS // 16384
    metrics, deadline = f"127.0.0.1:{free_ports(1)}", time.monotonic() + 90

    def named(title: str, least: float) -> list[str]:
        parameters = urlencode({"query": f"topk(1, ({queries[title]}) > {least})"})
        series = json.loads(get(f"{address}/api/v1/query?{parameters}"))["data"]["result"]
        return [label for it in series for label in it["metric"].values()]

    with Proxy(cluster, tmp_path, "--metrics", metrics) as proxy, prometheus(cluster, tmp_path, [metrics]) as address:
        while True:
            for _ in range(4):
                cluster.processes[3].send_signal(signal.SIGSTOP)
                time.sleep(0.3)
                cluster.processes[3].send_signal(signal.SIGCONT)
                time.sleep(0.2)
                write_and_read(proxy.ports[0])
            run("redis-cli", "-p", proxy.ports[0], "-r", 20, "GET", "key")
            status = json.loads(output_of(cluster.binary, "status", "--dir", cluster.dir, "--json") or "{}")
            found = [status.get("slow_nodes"), [it["shard"] for it in status.get("busiest_shards", [])][:1]]
            found += [named("Slow nodes", 0.5), named("Round trip to each node, from its peers", 0.01), named("Busiest shards", 0)]
            if found == [[3], [shard], ["3"], ["3"], [str(shard)]]:
                break
            assert time.monotonic() < deadline, found


def has_answer(address, query):
    """A quantile of no requests is NaN, which Grafana does not draw."""
    parameters = urlencode({"query": query.replace("$__rate_interval", "1m")})
    try:
        series = json.loads(get(f"{address}/api/v1/query?{parameters}"))["data"]["result"]
    except HTTPError as error:
        pytest.fail(f"{query} is invalid: {error.read().decode()}")
    return any(one["value"][1] != "NaN" for one in series)


def write_and_read(port):
    with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
        connection.sendall(b"SET key value\r\nGET key\r\nQUIT\r\n")
        connection.makefile().read()


@pytest.fixture
def await_alerts(cluster, tmp_path):
    """Gives a way to wait for the alerts of a Prometheus that scrapes the cluster."""

    def firing():
        alerts = json.loads(get(f"{address}/api/v1/alerts"))["data"]["alerts"]
        return [alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"]

    def wait(name, count):
        deadline = time.monotonic() + 60
        while (names := firing()).count(name) != count:
            assert time.monotonic() < deadline, f"expected {count} of {name} among {names}"
            time.sleep(0.2)

    with prometheus(cluster, tmp_path) as address:
        yield wait


@contextmanager
def prometheus(cluster, folder, proxies=()):
    """Runs a Prometheus that scrapes the cluster and the proxies, and gives its address once it is ready."""
    jobs = {"pawl": [cluster.http(node) for node in range(NODES)], "pawl-proxy": proxies}
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERTS)],
        "scrape_configs": [{"job_name": job, "static_configs": [{"targets": jobs[job]}]} for job in jobs],
    }
    (folder / "prometheus.yml").write_text(json.dumps(config))
    address = f"127.0.0.1:{free_ports(1)}"
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address={address}"]
    with subprocess.Popen(["prometheus", *flags], cwd=folder) as server:
        try:
            while not is_ready(address):
                assert server.poll() is None
                time.sleep(0.1)
            yield address
        finally:
            server.kill()


@contextmanager
def keeper(folder: Path) -> Iterator[str]:
    """Runs the keeper of a cluster whose nodes are off, and gives the address of its metrics."""
    folder.mkdir()
    planned, address = Cluster(folder, secure=False, plan=["--clone-safe"]), f"127.0.0.1:{free_ports(1)}"
    with subprocess.Popen([BUILD / "pawl", "keep", "--dir", planned.dir, "--metrics", address]) as process:
        try:
            while not is_ready(address, "healthz"):
                assert process.poll() is None
                time.sleep(0.1)
            yield address
        finally:
            process.kill()


def is_ready(address, path="-/ready"):
    try:
        return bool(get(f"{address}/{path}"))
    except URLError:
        return False


def get(url):
    with build_opener(ProxyHandler({})).open(f"http://{url}", timeout=30) as response:
        return response.read().decode()


def names_in(path):
    names = re.findall(r"\b(?:pawl|process)_\w+", path.read_text())
    return {re.sub("_(bucket|count)$", "", name) for name in names}
