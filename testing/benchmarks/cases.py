"""The named cases. Each changes one thing about the customer's load on nine default nodes in three racks, with TLS."""

import math
import shutil
import signal
import time
import tomllib
from collections import Counter
from dataclasses import dataclass, replace
from typing import Any, Callable

from clusters import RACK_NODES, RACK_SHARDS, SHARDS, Shape, joined, wait_until
from summary import is_wrong
from tools import ROOT

FAULT_AT_S = 3
POWER_OFF_S = 10
P99_LIMIT_US = 2000
RATE_PRECISION = 1.2
LOWEST_RATE_FACTOR = 1 / 512
CURVE_RATES = [1_000, 4_000, 16_000, 32_000, 63_000, 126_000, 189_000, 252_000, 378_000, 504_000]
CURVE_TOP_US = 100_000


def steady(run):
    return run.bench()


def with_flags(*flags):
    return lambda run: run.bench(*flags)


def at_rate(factor):
    return lambda run: run.bench(rate_factor=factor)


def workload(name):
    return lambda run: run.bench(workload=name)


def saturated(pipeline):
    flags = ["--closed-loop", "--pipeline", pipeline]
    return lambda run: run.bench(*flags, connections=2000, threads=run.most_threads, pings=0)


def pipelined_writes(run):
    flags = ["--closed-loop", "--pipeline", 64]
    return run.bench(*flags, workload="small-writes", connections=240, threads=run.most_threads, pings=0)


def light(run):
    return run.bench(rate_factor=0.1, connections=2000)


def highest_rate(run):
    """Raises or lowers the customer's rate until read p99 crosses the limit, and then narrows that down.

    Gives the run at the highest rate that held, or at the lowest if none did."""
    held, missed, factor, best = 0, math.inf, 1 / 8 / run.options.scale, None
    while missed > held * RATE_PRECISION and factor * run.options.scale >= LOWEST_RATE_FACTOR:
        report = run.bench("--warmup", 1, rate_factor=factor, connections=2000, pings=0)
        if is_wrong(report):
            return report
        failed = report["read"]["failed"] + report["write"]["failed"]
        if failed == 0 and report["read"]["p99_us"] < P99_LIMIT_US:
            held, best = factor, report
        else:
            missed = factor
        factor = min(4 * held or missed / 4, math.sqrt(held * missed) or math.inf)
    return (best or report) | {"figures": {"highest k/s": best["served_per_s"] / 1000 if best else 0}}


def curve(run: Any) -> dict[str, Any]:
    """Raises the rate until a request fails or read p99 leaves the chart. Gives the last run, with the p99 of each that served all."""
    usual = (run.customer["reads_per_s"] + run.customer["writes_per_s"]) * run.options.scale
    figures = {}
    for rate in CURVE_RATES:
        report = run.bench("--warmup", 1, rate_factor=rate / usual, connections=2000, pings=0)
        if is_wrong(report) or report["read"]["failed"] + report["write"]["failed"]:
            break
        figures[f"p99 at {rate}"] = report["read"]["p99_us"]
        if report["read"]["p99_us"] > CURVE_TOP_US:
            break
    return report | {"figures": figures}


def storm(run):
    return run.bench("--storm", run.customer["connections"])


def overload(run, pipeline=1):
    """Finds what one node can serve, offers it ten times that, and at once goes back to a third."""
    usual = dict(only_node=0, connections=2000, threads=run.most_threads, pings=0)
    flags = ["--closed-loop", "--pipeline", pipeline, *["--spin"] * run.spin]
    capacity = run.bench(*flags, seconds=3, **usual)["served_per_s"]
    full = capacity / (run.customer["reads_per_s"] + run.customer["writes_per_s"])
    full /= run.options.scale
    flood = run.bench("--pipeline", 256, "--warmup", 0, rate_factor=10 * full, **usual)
    after = run.bench("--warmup", 0, rate_factor=full / 3, seconds=3, **usual)

    endings = Counter(flood["read"]["endings"]) + Counter(flood["write"]["endings"])
    refused = endings["TRYAGAIN"]
    figures = {
        "capacity k/s": capacity / 1000,
        "refused": refused,
        "failed otherwise": flood["read"]["failed"] + flood["write"]["failed"] - refused,
        "failed afterwards": after["read"]["failed"] + after["write"]["failed"],
        "p99 afterwards": after["read"]["p99_us"],
    }
    if is_wrong(after):
        return after
    return flood | {"figures": figures}


def kill(run):
    def fault():
        time.sleep(FAULT_AT_S)
        run.cluster.kill(0)

    report = run.bench("--hit-nodes", 0, meanwhile=fault)
    run.cluster.start(0)
    wait_until(run.cluster.is_whole, "the node to recover")
    return report | {"faults": {"killed": FAULT_AT_S}}


def freeze(run):
    frozen = run.cluster.processes[0]

    def fault():
        time.sleep(FAULT_AT_S)
        frozen.send_signal(signal.SIGSTOP)

    report = run.bench("--hit-nodes", 0, meanwhile=fault)
    frozen.send_signal(signal.SIGCONT)
    wait_until(run.cluster.is_whole, "the node to catch up")
    return report | {"faults": {"frozen": FAULT_AT_S}}


def rack(run):
    cluster = run.cluster
    snapshots = {node: cluster.site.folder / f"snapshot-{node}" for node in RACK_NODES}
    for node, snapshot in snapshots.items():
        shutil.copytree(cluster.state(node), snapshot)
    faults = {}

    def fault():
        began = time.monotonic()
        time.sleep(FAULT_AT_S)
        faults["power off"] = time.monotonic() - began
        cluster.kill(*RACK_NODES)
        for node, snapshot in snapshots.items():
            cluster.state(node).rename(cluster.site.folder / f"lost-{node}")
            snapshot.rename(cluster.state(node))
        time.sleep(POWER_OFF_S)
        faults["restart"] = time.monotonic() - began
        cluster.start(*RACK_NODES)

    groups = ["--shards", SHARDS, "--hit-shards", joined(RACK_SHARDS)]
    report = run.bench(*groups, seconds=FAULT_AT_S + POWER_OFF_S + 12, meanwhile=fault)
    for node in RACK_NODES:
        shutil.rmtree(cluster.site.folder / f"lost-{node}")
    wait_until(cluster.is_whole, "the rack to recover")
    return report | {"faults": faults}


def compaction(run):
    """A second preload makes half of each log waste. Deleted files show compaction at work."""

    def files():
        folders = (run.cluster.state(node) for node in run.cluster.nodes)
        return {path for folder in folders for path in folder.rglob("*")}

    run.preload()
    before = set()
    report = run.bench(meanwhile=lambda: before.update(files()))
    return report | {"figures": {"log files deleted meanwhile": len(before - files())}}


def idle(run):
    alone = run.bench(rate_factor=0, connections=len(run.cluster.nodes), pings=0)
    crowded = run.bench(rate_factor=0, pings=0)
    rss = alone["server"]["rss_bytes"]
    merchants, registers = run.customer["merchants"], run.customer["registers"]
    key_bytes = sum(len(f"bench:{{{merchant}}}:") for merchant in range(merchants)) * len(registers)
    data_bytes = key_bytes + merchants * sum(
        len(r["name"]) + sum(r["bytes"]) / 2 for r in registers
    )
    copies = 1 if run.system in ("redis", "valkey") else 5
    budget = copies * (1.25 * data_bytes + 150 * merchants * len(registers))
    more_connections = crowded["connections"] - alone["connections"]
    figures = {
        "resident MB": rss / 1e6,
        "memory / budget": rss / budget,
        "bytes a connection": (crowded["server"]["rss_bytes"] - rss) / more_connections,
        "idle cores": crowded["server"]["cores"],
    }
    return crowded | {"figures": figures}


USUAL = Shape(9, tls=True, zones=True)


@dataclass(frozen=True)
class Case:
    about: str
    run: Callable = steady
    systems: tuple = ("pawl",)
    shape: Shape = USUAL
    # Every run needs a newly loaded cluster.
    fresh: bool = False


CACHES = ("pawl", "redis", "valkey", "replicated-valkey")
ALL = (*CACHES, "etcd")
ONE_CORE = replace(USUAL, cores_each=1)
ONE_THREAD = replace(USUAL, io_threads=1)

CASES = {
    "customer": Case("126,000 requests a second over 40,000 connections", systems=CACHES),
    "whole-merchant": Case("every read is an MGET of three", workload("whole-merchant"), CACHES),
    "merchant-hash": Case("each merchant is one hash", workload("merchant-hash")),
    "plain": Case("clients ignore the slot map", with_flags("--routing", "plain")),
    "triple": Case("three times the rate", at_rate(3), CACHES),
    "hot-merchant": Case("a quarter of the reads on one busy merchant", workload("hot-merchant")),
    "mass-rotation": Case("40,000 writes a second", workload("mass-rotation")),
    "mass-rotation-large": Case(
        "36,000 writes a second, of 0.5 to 4 KB", workload("mass-rotation-large"), fresh=True
    ),
    "light": Case("a tenth of the rate, which etcd can hold too", light, ALL),
    "saturated": Case("2,000 connections that never rest", saturated(1), ALL, ONE_THREAD),
    "pipelined": Case("the same, 16 requests deep", saturated(16), CACHES, ONE_THREAD),
    "pipelined-writes": Case("small writes alone, 64 deep", pipelined_writes, CACHES, ONE_THREAD),
    "highest-rate": Case("the most that keeps read p99 under 2 ms", highest_rate, ALL),
    "curve": Case("read p99 as the rate rises", curve, ALL, fresh=True),
    "one-core": Case("the customer's load, with one core a node", systems=CACHES, shape=ONE_CORE),
    "one-core-saturated": Case("saturated, with one core a node", saturated(1), CACHES, ONE_CORE),
    "storm": Case("40,000 more clients connect half-way through", storm, CACHES),
    "overload": Case("ten times what a node of one core holds", overload, shape=ONE_CORE),
    "overload-deep": Case(
        "ten times what it holds 16 requests deep", lambda run: overload(run, 16), shape=ONE_CORE
    ),
    "kill": Case("one node is killed", kill),
    "freeze": Case("one node stops without closing its connections", freeze),
    "five-nodes": Case("five nodes with no racks, no defence against clones and no client TLS", systems=CACHES, shape=Shape()),
    "quorum-3": Case("the same, with a write quorum of 3", shape=Shape(write_quorum=3)),
    "no-notaries": Case("a plan without notaries", shape=replace(USUAL, notaries=0)),
    "twenty-nodes": Case("20 nodes", shape=replace(USUAL, nodes=20)),
    "rack": Case(
        "60 shards lose 3 replicas, which return rolled back", rack, shape=Shape(20, tls=True, rack=True)
    ),
    "compaction": Case("the logs are being compacted", compaction, fresh=True),
    "idle": Case("memory and CPU without requests", idle, CACHES, fresh=True),
}


def workload_settings(name):
    def read(name):
        return tomllib.loads((ROOT / "testing/workloads" / f"{name}.toml").read_text())

    return read("customer") | read(name)
