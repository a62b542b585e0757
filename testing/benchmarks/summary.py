#!/usr/bin/env python3
"""Turns results files into ranges, and holds Pawl's medians against its targets."""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

SYSTEMS = ["pawl", "baseline", "redis", "etcd", "valkey", "replicated-valkey"]

COLUMNS = ["k/s", "failed", "p50", "p99", "p99.9"]
COLUMNS += ["write p50", "write p99", "ping p99", "late p99", "CPU"]

VALKEY_P99 = ("customer", "valkey", "p99")
HEALTHY_P99 = ("customer", "pawl", "p99")

# Pawl's figure in a case, the most that it may be, and what that is a multiple of.
TARGETS = [
    ("customer", "failed", 0, None),
    ("customer", "p99", 3, VALKEY_P99),
    ("twenty-nodes", "p99", 1.5, HEALTHY_P99),
    ("saturated", "CPU", 1.33, ("saturated", "valkey", "CPU")),
    ("pipelined-writes", "CPU", 15, ("pipelined-writes", "valkey", "CPU")),
    ("customer", "CPU", 1.15, ("no-notaries", "pawl", "CPU")),
    ("whole-merchant", "p99", 2000, None),
    ("merchant-hash", "p99", 2000, None),
    ("compaction", "p99", 2000, None),
    ("hot-merchant", "p99", 3, HEALTHY_P99),
    ("mass-rotation", "p99", 3, HEALTHY_P99),
    ("overload", "failed otherwise", 0, None),
    ("overload", "failed afterwards", 0, None),
    ("kill", "other reads failed", 0, None),
    ("kill", "other p99, worst second", 5, HEALTHY_P99),
    ("freeze", "other reads failed", 0, None),
    ("freeze", "other p99, worst second", 5, HEALTHY_P99),
    ("rack", "other reads failed", 0, None),
    ("rack", "other p99, worst second", 5, ("twenty-nodes", "pawl", "p99")),
    ("rack", "writes back after s", 2, None),
    ("idle", "memory / budget", 1, None),
    ("idle", "bytes a connection", 8192, None),
]
# The same, for the least that it may be.
FLOORS = [
    ("saturated", "k/s", 10, ("saturated", "etcd", "k/s")),
    ("pipelined", "k/s", 1, ("pipelined", "valkey", "k/s")),
    ("highest-rate", "highest k/s", 10, ("highest-rate", "replicated-valkey", "highest k/s")),
    ("highest-rate", "highest k/s", 10, ("highest-rate", "etcd", "highest k/s")),
]


def load(paths):
    return [json.loads(line) for path in paths for line in Path(path).read_text().splitlines()]


def is_wrong(record):
    return record["corrupt_replies"] > 0 or record["check"]["violations"] > 0


def tabulate(records):
    """For each case and system, every figure's value in each run."""
    table = defaultdict(lambda: defaultdict(list))
    for record in records:
        for name, value in figures(record).items():
            table[record["case"], record["system"]][name].append(value)
    return table


def figures(record):
    """Times are in microseconds, and latencies are of reads unless they say otherwise."""
    read, write = record["read"], record["write"]
    found = dict(record.get("figures", {}))
    if record["served_per_s"]:
        found |= {
            "k/s": record["served_per_s"] / 1000,
            "failed": read["failed"] + write["failed"],
            "p50": read["p50_us"],
            "p99": read["p99_us"],
            "p99.9": read["p999_us"],
            "write p50": write["p50_us"],
            "write p99": write["p99_us"],
            "late p99": record["lateness"]["p99_us"],
            "CPU": record["server"]["cpu_us_per_request"],
        }
    if record["ping"]["p99_us"]:
        found["ping p99"] = record["ping"]["p99_us"]
    if storm := record["storm"]:
        found["connected"] = storm["connections"]
        found["in s"] = storm["seconds"]
        found["p99, worst second"] = worst_p99(record)
    if groups := record["groups"]:
        found["other reads failed"] = groups["other"]["read"]["failed"]
        found["other p99, worst second"] = worst_p99(groups["other"])
        found["hit reads failed"] = groups["hit"]["read"]["failed"]
    if restart := record.get("faults", {}).get("restart"):
        back = groups["hit"]["last_write_failure_s"] or 0
        found["writes back after s"] = max(0, back - restart)
    return found


def worst_p99(group):
    return max(second["p99_us"] for second in group["read_timeline"])


def render(records):
    table = tabulate(records)
    rows, notes = [["µs, lowest-highest", *COLUMNS]], []
    for (case, system), values in table.items():
        if "k/s" in values:
            rows.append([f"{case} {system}", *(span(values.get(column)) for column in COLUMNS)])
        if others := [f"{name} {span(values[name])}" for name in values if name not in COLUMNS]:
            notes.append(f"{case} {system}: {'; '.join(others)}")
    widths = [max(map(len, column)) for column in zip(*rows)]
    lines = [" ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
    operations = sum(record["check"]["operations"] for record in records)
    wrong = sum(map(is_wrong, records))
    checked = (
        f"{len(records)} runs, {operations:,} operations checked, {wrong} runs with wrong answers"
    )
    if unread := sum(bool(record["read_back_error"]) for record in records):
        checked += f", {unread} not read back in full"
    stolen = span([record["stolen_cores"] for record in records])
    checked += f"; cores stolen by the hypervisor: {stolen}"
    return "\n".join([*lines, *notes, *verdicts(table), checked])


def verdicts(table):
    def median(case, system, figure):
        values = table.get((case, system), {}).get(figure)
        return values and statistics.median(values)

    for target in TARGETS + FLOORS:
        case, figure, limit, reference = target
        value, unit = median(case, "pawl", figure), median(*reference) if reference else 1
        if value is not None and unit:
            met = value / unit >= limit if target in FLOORS else value / unit <= limit
            against = f" x {' '.join(reference)}" if reference else ""
            verdict = "met" if met else "MISSED"
            yield f"{verdict}: {case} {figure} {short(value / unit)}{against} (target {limit})"


def span(values):
    if not values:
        return "-"
    low, high = short(min(values)), short(max(values))
    return low if low == high else f"{low}-{high}"


def short(number):
    return f"{number:.0f}" if abs(number) >= 100 else f"{number:.3g}"


if __name__ == "__main__":
    print(render(load(sys.argv[1:] or sys.exit("usage: summary.py RESULTS..."))))
