"""Turns the load's report and the meter's readings into the figures of a result."""

from statistics import median

KINDS = ("read", "write")
# The requests through the proxies of `Case.apart`, and through the others.
GROUPS = {"hit": "first_fifth", "other": "rest"}
REFUSALS = ("TRYAGAIN", "CLUSTERDOWN", "OOM", "LOST", "ERR")
COUNTS = ("served", "completed", "stale", "late", "failed", "refused", "uncertain", "unsent")


def each_second(report, readings, first):
    """Second 0 is the first of the main phase."""
    groups = {GROUPS[name]: group for name, group in report["groups"].items()}
    return [
        {
            "second": first + index,
            **_requests_in(report, index),
            **{name: _requests_in(group, index) for name, group in groups.items()},
            **reading,
        }
        for index, reading in enumerate(readings)
    ]


def whole_run(report):
    """The lead-in and the tail are included."""
    kinds = (*KINDS, "versioned_write", "plain_write")
    kept = ("seed", "workload", "connections", "check", "error_example", "read_back_error", "costs")
    return {
        **{kind: _requests(report[kind]) for kind in kinds},
        **{name: report[name] for name in kept},
        "lateness_p99_ms": report["lateness"]["p99_us"] / 1000,
    }


def summary(seconds, p99_ms, idle, idle_s):
    """Of the main phase."""
    totals = {
        kind: _total([second[kind] for second in seconds]) | {"p99_ms": p99_ms[kind]}
        for kind in KINDS
    }
    requests = max(1, sum(totals[kind]["completed"] for kind in KINDS))
    nodes = [_node(seconds, node) for node in range(len(seconds[-1]["packets"]))]
    packets_per_s = sum(node["packets_per_s"] for node in nodes)
    idle_packets_per_s = sum(idle["packets"]) / idle_s
    node_cores = sum(node["cores"] for node in nodes)
    proxy_cores = sum(second["proxy_cpu_s"] for second in seconds) / len(seconds)
    requests_per_s = requests / len(seconds)
    return {
        **totals,
        "nodes": nodes,
        "packets_per_s": packets_per_s,
        "packets_per_request": packets_per_s / requests_per_s,
        "idle_packets_per_s": idle_packets_per_s,
        "packets_per_request_less_idle": (packets_per_s - idle_packets_per_s) / requests_per_s,
        "node_cores": node_cores,
        "idle_node_cores": sum(idle["node_cpu_s"]) / idle_s,
        "node_cpu_us_per_request": node_cores / requests_per_s * 1e6,
        "proxy_cores": proxy_cores,
        "proxy_cpu_us_per_request": proxy_cores / requests_per_s * 1e6,
    }


def _requests_in(report, index):
    """`completed` counts those served in this second, and the rest those that were due in it."""
    return {
        kind: {
            **_requests(report[f"{kind}_timeline"][index]),
            "completed": report[f"{kind}_throughput"][index],
            "refusal_p50_ms": report[f"{kind}_refusals"][index]["p50_us"] / 1000,
            "refusal_p99_ms": report[f"{kind}_refusals"][index]["p99_us"] / 1000,
        }
        for kind in KINDS
    }


def _requests(stats):
    def count(*endings):
        return sum(stats["endings"].get(ending, 0) for ending in endings)

    return {
        **{name: stats[name] for name in ("served", "late", "failed", "endings")},
        "stale": count("STALE"),
        "refused": count(*REFUSALS),
        "uncertain": count("UNCERTAIN", "timeout", "disconnected"),
        "unsent": count("unsent"),
        "p50_ms": stats["p50_us"] / 1000,
        "p99_ms": stats["p99_us"] / 1000,
    }


def _total(seconds):
    return {
        **{name: sum(second[name] for second in seconds) for name in COUNTS},
        "completed_per_s": sum(second["completed"] for second in seconds) / len(seconds),
        "median_p50_ms": median(second["p50_ms"] for second in seconds),
        "median_p99_ms": median(second["p99_ms"] for second in seconds),
        "worst_p99_ms": max(second["p99_ms"] for second in seconds),
    }


def _node(seconds, node):
    def series(name):
        # A node that was added meanwhile is missing from the first seconds.
        return [second[name][node] for second in seconds if node < len(second[name])]

    return {
        "packets_per_s": sum(series("packets")) / len(seconds),
        "most_packets": max(series("packets")),
        "most_queued": max(series("queued")),
        "dropped": sum(series("dropped")),
        "cores": sum(series("node_cpu_s")) / len(seconds),
    }
