"""The metrics and the alert rules, as Prometheus's own programs judge them."""

import json
import re
import subprocess
import time
from urllib.error import URLError
from urllib.request import ProxyHandler, build_opener

import pytest
from cluster import NODES, ROOT, SHARDS, Proxy, free_ports, run

ALERTS = ROOT / "deploy" / "alerts.yml"


def test_the_example_configuration_and_its_rules_are_valid():
    run("promtool", "check", "config", ROOT / "deploy" / "prometheus.yml")


def test_the_rules_fire_when_they_should():
    run("promtool", "test", "rules", ROOT / "tests" / "ops" / "alert_cases.yml")


def test_every_alert_names_a_section_of_the_runbook():
    headings = re.findall(r"^## (.+)", (ROOT / "docs" / "runbook.md").read_text(), re.MULTILINE)
    anchors = re.findall(r"runbook\.md#(\S+)", ALERTS.read_text())
    assert len(anchors) == ALERTS.read_text().count("- alert:")
    assert set(anchors) <= {heading.lower().replace(" ", "-") for heading in headings}


def test_the_metrics_are_well_formed_and_match_the_rules_and_the_manual(cluster, tmp_path):
    proxy, exported = f"127.0.0.1:{free_ports(1)}", set()
    with Proxy(cluster, tmp_path, "--metrics", proxy):
        for address in [cluster.http(0), proxy]:
            metrics = get(f"{address}/metrics")
            run("promtool", "check", "metrics", input=metrics)
            exported.update(re.findall(r"^# TYPE (\w+)", metrics, re.MULTILINE))
    assert names_in(ALERTS) <= exported
    assert names_in(ROOT / "docs" / "monitoring.md") == exported


def test_prometheus_warns_before_a_halt_and_then_of_it(cluster, await_alerts):
    cluster.cut_power([0, 1, 2])
    await_alerts("PawlOneRestartFromHalt", SHARDS)
    cluster.cut_power([3])
    cluster.restore_power([0, 1, 2, 3])
    await_alerts("PawlShardHalted", SHARDS)


@pytest.fixture
def await_alerts(cluster, tmp_path):
    """Runs a Prometheus that scrapes the cluster, and gives a way to wait for its alerts."""
    targets = [cluster.http(node) for node in range(NODES)]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERTS)],
        "scrape_configs": [{"job_name": "pawl", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    address = f"127.0.0.1:{free_ports(1)}"
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address={address}"]

    def firing():
        try:
            alerts = json.loads(get(f"{address}/api/v1/alerts"))["data"]["alerts"]
        except URLError:
            return []
        return [alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"]

    def wait(name, count):
        deadline = time.monotonic() + 60
        while (names := firing()).count(name) != count:
            assert time.monotonic() < deadline, f"expected {count} of {name} among {names}"
            time.sleep(0.2)

    with subprocess.Popen(["prometheus", *flags], cwd=tmp_path) as server:
        yield wait
        server.kill()


def get(url):
    with build_opener(ProxyHandler({})).open(f"http://{url}", timeout=30) as response:
        return response.read().decode()


def names_in(path):
    names = re.findall(r"\b(?:pawl|process)_\w+", path.read_text())
    return {name.removesuffix("_bucket") for name in names}
