"""Prints results for people."""

import json
from pathlib import Path
from statistics import fmean

from figures import KINDS

WORDS = {True: "met", False: "MISSED", None: "unjudged"}


def print_result(result):
    _print_table([_second(second) for second in result["seconds"]])
    if "rest" in result["seconds"][0]:
        _print_table([_second_by_proxies(second) for second in result["seconds"]])
    _print_nodes(result["summary"]["nodes"])
    _print_summary(result)
    print()
    for number, line in enumerate(result["verdict"], 1):
        print(f"{number:<3}{WORDS[line['met']]:9}{line['target']}: {line['found']}")


def print_overview(results):
    _print_table([_run(result) for result in results])


def _run(result):
    summary, load, verdict = result["summary"], result["load"], result["verdict"]
    read, write = summary["read"], summary["write"]
    missed = ",".join(str(at) for at, line in enumerate(verdict, 1) if line["met"] is False)
    judged = ["{worst_ms:.1f}({seconds_over})".format(**it) for it in verdict if "worst_ms" in it]
    return [
        ("", "run", Path(result["folder"]).name),
        ("lines", "missed", missed or ("none" if result["met"] else WORDS[None])),
        ("reads", "/s", round(read["completed_per_s"])),
        ("writes", "/s", round(write["completed_per_s"])),
        ("failed", "reads", load["read"]["failed"]),
        ("", "writes", load["write"]["failed"]),
        ("", "unc.", load["write"]["uncertain"]),
        ("read", "p99", f"{read['p99_ms']:.2f}"),
        ("", "median", f"{read['median_p99_ms']:.2f}"),
        ("", "worst", read["worst_p99_ms"]),
        ("write", "p99", write["p99_ms"]),
        ("judged", "worst(over)", " ".join(judged)),
        ("µs", "node", round(summary["node_cpu_us_per_request"])),
        ("", "proxy", round(summary["proxy_cpu_us_per_request"])),
        ("", "packets", f"{summary['packets_per_request']:.2f}"),
        ("cores", "stolen", fmean(second["stolen_s"] for second in result["seconds"])),
    ]


def _second(second):
    read, write = second["read"], second["write"]
    return [
        ("", "s", second["second"]),
        ("reads", "served", read["served"]),
        ("", "refused", read["refused"]),
        ("", "silent", read["uncertain"]),
        ("", "late", read["late"]),
        ("ms", "p50", read["p50_ms"]),
        ("ms", "p99", read["p99_ms"]),
        ("| writes", "served", write["served"]),
        ("", "stale", write["stale"]),
        ("", "refused", write["refused"]),
        ("", "uncertain", write["uncertain"]),
        ("", "late", write["late"]),
        ("ms", "p50", write["p50_ms"]),
        ("ms", "p99", write["p99_ms"]),
        ("| refusal", "p99 ms", max(read["refusal_p99_ms"], write["refusal_p99_ms"])),
        ("", "unsent", read["unsent"] + write["unsent"]),
        ("| packets", "total", sum(second["packets"])),
        ("", "busiest", max(second["packets"])),
        ("", "queued", max(second["queued"])),
        ("", "resent", second["resent"]),
        ("| cores", "nodes", float(sum(second["node_cpu_s"]))),
        ("", "proxies", float(second["proxy_cpu_s"])),
        ("", "stolen", float(second["stolen_s"])),
    ]


def _second_by_proxies(second):
    cells = [("", "s", second["second"])]
    for heading, group in ("first fifth:", second["first_fifth"]), ("the rest:", second["rest"]):
        for kind in KINDS:
            cells += [
                (f"| {heading} {kind}s", "served", group[kind]["served"]),
                ("", "failed", group[kind]["failed"]),
                ("", "late", group[kind]["late"]),
                ("ms", "p99", group[kind]["p99_ms"]),
            ]
    return cells


def _print_nodes(nodes):
    rows = [
        ("packets a second", lambda node: round(node["packets_per_s"])),
        ("most in a second", lambda node: node["most_packets"]),
        ("most seen queued", lambda node: node["most_queued"]),
        ("dropped", lambda node: node["dropped"]),
        ("% of a core", lambda node: round(100 * node["cores"])),
    ]
    _print_table(
        [
            [("", "node", name), *(("", str(at), figure(node)) for at, node in enumerate(nodes))]
            for name, figure in rows
        ]
    )


def _print_summary(result):
    summary, load = result["summary"], result["load"]
    print(f"\nIn the main phase of {result['main_s']} s:")
    for kind in KINDS:
        if summary[kind]["served"] + summary[kind]["failed"]:
            print(
                "  {kind}s: {completed_per_s:,.0f} served a second, {failed:,} failed, {stale:,} "
                "stale, {late:,} late; p99 {p99_ms:,.1f} ms; p50 {median_p50_ms:,.1f} and p99 "
                "{median_p99_ms:,.1f} in the median second, p99 {worst_p99_ms:,.1f} in the "
                "worst".format(kind=kind, **summary[kind])
            )
    print(
        "  packets: {packets_per_request:.2f} a request, or {packets_per_request_less_idle:.2f} "
        "without the {idle_packets_per_s:,.0f} a second that the nodes send when idle\n"
        "  CPU a request: {node_cpu_us_per_request:.0f} µs in the nodes ({node_cores:.2f} cores, "
        "{idle_node_cores:.2f} when idle), {proxy_cpu_us_per_request:.0f} µs in the "
        "proxies".format(**summary)
    )
    if result["event"]:
        print(f"Also found: {json.dumps(_rounded(result['event']))}")
    print(f"The load itself was late by {load['lateness_p99_ms']:.1f} ms at p99, which counts.")
    for remark in load["error_example"], load["read_back_error"]:
        if remark:
            print(f"One of the errors: {remark}")
    print(f"This cluster's history so far is {load['check']}.")


def _print_table(rows):
    """Each cell is two lines of heading and a value."""
    columns = [[*cells[0][:2], *(_text(cell[2]) for cell in cells)] for cells in zip(*rows)]
    widths = [max(map(len, column)) for column in columns]
    lines = (" ".join(map(str.rjust, line, widths)).rstrip() for line in zip(*columns))
    print("", *filter(None, lines), sep="\n")


def _rounded(found):
    return json.loads(json.dumps(found), parse_float=lambda text: round(float(text), 1))


def _text(value):
    return f"{value:.1f}" if isinstance(value, float) else str(value)
