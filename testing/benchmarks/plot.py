#!/usr/bin/env python3
"""Draws results files: latency and cost for each case, and a timeline for each kind of fault."""

import argparse
import statistics
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

import summary
import tools

try:
    import matplotlib
except ImportError:
    sys.path.insert(0, str(tools.from_pypi("matplotlib")))
    import matplotlib
from matplotlib.figure import Figure

COLOURS = {"pawl": "#0072b2", "baseline": "#999999", "redis": "#d55e00", "etcd": "#009e73"}
COLOURS |= {"valkey": "#d55e00", "replicated-valkey": "#e69f00"}
NAMES = {"pawl": "Pawl", "baseline": "Pawl, baseline", "redis": "Redis Cluster", "etcd": "etcd"}
NAMES |= {"valkey": "Valkey, one copy and no disk", "replicated-valkey": "Valkey, five flushed copies"}
GROUPS = {"hit": "#d55e00", "other": "#0072b2", "all": "#0072b2"}

# Latency in a closed loop only measures the queue that the generator keeps.
CLOSED_LOOP = ["saturated", "pipelined"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path)
    parser.add_argument("--to", type=Path, default=tools.ROOT / "out/bench", help="a folder")
    parser.add_argument("--cases", type=lambda text: text.split(","), help="only these")
    options = parser.parse_args()
    matplotlib.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})
    options.to.mkdir(parents=True, exist_ok=True)
    records = summary.load(options.results)
    chosen = [record for record in records if not options.cases or record["case"] in options.cases]
    for name, figure in draw(chosen):
        figure.savefig(options.to / f"{name}.png", dpi=120)
        print(options.to / f"{name}.png")


def draw(records):
    if rising := [record for record in records if record["case"] == "curve"]:
        yield "curve", curves(rising)
    records = [record for record in records if record["case"] != "curve"]
    table = {key: values for key, values in summary.tabulate(records).items() if "k/s" in values}
    closed = {key: values for key, values in table.items() if key[0] in CLOSED_LOOP}
    paced = {key: values for key, values in table.items() if key not in closed}
    cpu = {"CPU": "server CPU a request, µs"}
    if paced:
        yield "latency", bars(paced, {"p99": "read p99, µs", "write p99": "write p99, µs"} | cpu)
    if closed:
        yield "throughput", bars(closed, {"k/s": "thousand requests a second"} | cpu)
    eventful = [r for r in records if r["system"] == "pawl" and (r["groups"] or r["storm"])]
    eventful.sort(key=lambda record: summary.worst_p99(record["groups"].get("other", record)))
    for case, worst_run in {record["case"]: record for record in eventful}.items():
        yield case, timeline(worst_run)


def bars(table, titles):
    """Medians, with a line from the lowest run to the highest."""
    figure = Figure(figsize=(11, 1.2 + 0.28 * len(table)), layout="constrained")
    panels = figure.subplots(1, len(titles), sharey=True)
    for panel, (name, title) in zip(panels, titles.items()):
        # One wild run must not squash every bar, so its line is cut and its figure written out.
        edge = 3 * max(statistics.median(values[name]) for values in table.values())
        for row, ((_, system), values) in enumerate(table.items()):
            runs = values[name]
            median, end = statistics.median(runs), min(max(runs), edge)
            worst = f"\n worst {summary.short(max(runs))}" if max(runs) > edge else ""
            panel.barh(row, median, color=COLOURS[system])
            panel.plot([min(runs), end], [row, row], color="black", linewidth=1)
            panel.text(end, row, f" {summary.short(median)}{worst}", va="center", fontsize=8)
        panel.margins(x=0.25)
        panel.set_title(title, fontsize=10)
    panels[0].set_yticks(range(len(table)), [f"{case}: {NAMES[system]}" for case, system in table])
    panels[0].invert_yaxis()
    return figure


def curves(records: list[dict[str, Any]]) -> Figure:
    """A line through the medians, at the rates that every run served, and a dot for each run."""
    figure = Figure(figsize=(7.5, 3.8), layout="constrained")
    panel = figure.subplots()
    for system in dict.fromkeys(record["system"] for record in records):
        runs = [record["figures"] for record in records if record["system"] == system]
        at_rate: dict[int, list[float]] = defaultdict(list)
        for name, p99_us in (figure for run in runs for figure in run.items()):
            at_rate[int(name.split()[-1])].append(p99_us / 1000)
        medians = {rate: statistics.median(it) for rate, it in at_rate.items() if len(it) == len(runs)}
        panel.plot(list(medians), list(medians.values()), color=COLOURS[system], label=NAMES[system])
        for rate, it in at_rate.items():
            panel.scatter([rate] * len(it), it, color=COLOURS[system], s=7)
    panel.set(xscale="log", yscale="log", xlabel="requests a second, of which 5% are writes", ylabel="read p99, ms")
    panel.xaxis.set_major_formatter("{x:,.0f}")
    panel.yaxis.set_major_formatter("{x:g}")
    panel.grid(color="#eeeeee")
    figure.legend(frameon=False, loc="outside upper center", ncols=4, fontsize=9)
    return figure


def timeline(record):
    figure = Figure(figsize=(9, 6.5), layout="constrained")
    panels = reads, writes, latency = figure.subplots(3, sharex=True)
    for name, group in (record["groups"] or {"all": record}).items():
        style = dict(color=GROUPS[name], label=name, baseline=None, linewidth=1.5)
        reads.stairs([second["served"] for second in group["read_timeline"]], **style)
        writes.stairs([second["served"] for second in group["write_timeline"]], **style)
        p99 = [second["p99_us"] or float("nan") for second in group["read_timeline"]]
        latency.stairs(p99, **style)
    for fault, at_s in record.get("faults", {}).items():
        for panel in panels:
            panel.axvline(at_s, color="grey", linestyle=":")
        reads.text(at_s, 1.02, fault, transform=reads.get_xaxis_transform(), ha="center")
    reads.set(ylabel="reads served", ylim=(0, None))
    writes.set(ylabel="writes served", ylim=(0, None))
    latency.set(ylabel="read p99, µs", yscale="log", xlabel="the second in which requests were due")
    latency.yaxis.set_major_formatter("{x:,.0f}")
    latency.yaxis.set_minor_formatter("")
    latency.set_ylim(bottom=100)
    reads.legend(frameon=False)
    figure.suptitle(f"{record['case']}: the worst run")
    return figure


if __name__ == "__main__":
    main()
