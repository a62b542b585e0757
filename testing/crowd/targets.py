"""Each target takes a result, and yields the lines of its verdict."""

import json
from collections.abc import Iterator
from pathlib import Path

import size
from figures import KINDS
from rig import USUAL_LOAD


def nothing_fails(result):
    for kind in KINDS:
        if result["load"]["workload"][f"{kind}s_per_s"]:
            yield _none_failed(f"No {kind} fails", result["load"][kind])


def calm(result):
    yield from nothing_fails(result)
    yield _p99_under(50, "read", _undisturbed(result), "in every second")


def flash_sale(result):
    yield from nothing_fails(result)
    yield _p99_under(50, "read", _span(result, 2), "from 2 s after the change")


def overload(result):
    summary, main = result["summary"], _span(result, 0, result["main_s"])
    least, served = size.load({"reads_per_s": 27_000})["reads_per_s"], summary["read"]["completed_per_s"]
    yield _line(f"At least {least:,} reads a second are served", served >= least, f"{served:,.0f}")
    usual, served = result["load"]["workload"]["writes_per_s"], summary["write"]["completed_per_s"]
    target = "At least 1.4 times the usual writes are served"
    yield _line(target, served >= 1.4 * usual, f"{served:,.0f} a second")
    for kind in KINDS:
        target = f"{kind.capitalize()} p99 is under 250 ms over the whole overload"
        served, p99_ms = summary[kind]["served"], summary[kind]["p99_ms"]
        yield _line(target, served > 0 and p99_ms < 250, f"{p99_ms:,.1f} ms")
    for kind in KINDS:
        yield _p99_under(250, kind, main, "in every second of the overload")
    others = sum(
        second[kind]["failed"] - second[kind]["endings"].get("TRYAGAIN", 0)
        for second in main
        for kind in KINDS
    ) - sum(second["write"]["endings"].get("UNCERTAIN", 0) for second in main)
    yield _line("The rest get TRYAGAIN, or UNCERTAIN", others == 0, f"{others:,} did not")
    slowest = max(second[kind]["refusal_p99_ms"] for second in main for kind in KINDS)
    found = f"{slowest:,.1f} ms at worst"
    yield _line("The refusals' p99 is under 50 ms in every second", slowest < 50, found)
    writes = summary["write"]
    share = writes["uncertain"] / (writes["served"] + writes["failed"])
    yield _line("Fewer than 1% of writes are uncertain", share < 0.01, f"{share:.2%}")
    yield _p99_under(10, "read", _span(result, result["main_s"] + 3), "from 3 s after the end")
    yield _no_node_is_cut_off(result)


def shortage(result: dict) -> Iterator[dict]:
    for kind in KINDS:
        served = result["summary"][kind]["completed_per_s"]
        share = served / result["load"]["workload"][f"{kind}s_per_s"]
        yield _line(f"At least 40% of the {kind}s are served", share >= 0.4, f"{share:.0%}")
    yield _no_node_is_cut_off(result)


def saturation(result: dict) -> Iterator[dict]:
    main = _span(result, 0, result["main_s"])
    for kind in KINDS:
        usual = size.load(USUAL_LOAD)[f"{kind}s_per_s"]
        served = [second[kind]["completed"] for second in main]
        fewest = min(sum(served[at : at + 3]) / 3 for at in range(len(served) - 2))
        target = f"The usual {usual:,} {kind}s a second are served in every 3 s"
        yield _line(target, fewest >= usual, f"{fewest:,.0f} at worst")
    p99_ms = result["summary"]["read"]["median_p99_ms"]
    target = "Read p99 is under 250 ms in the median second"
    yield _line(target, 0 < p99_ms < 250, f"{p99_ms:,.1f} ms")
    yield _no_node_is_cut_off(result)


def cheap_writes(result):
    yield from nothing_fails(result)
    packets = result["summary"]["packets_per_request"]
    yield _line("The nodes send at most 28 packets a write", packets <= 28, f"{packets:.1f}")


def outage(result):
    yield _none_failed("No read fails", result["load"]["read"])
    failed, overtaken = result["load"]["versioned_write"]["failed"], result["overtaken_in_doubt"]
    target = "No PAWL.SET fails, unless a higher version overtook it while it was in doubt"
    yield _line(target, failed == overtaken, f"{failed:,} failed, and {overtaken:,} were overtaken")
    yield _p99_under(50, "read", _undisturbed(result), "in every second")
    ready_s, serving_s = map(result["event"].get, ("ready_after_s", "serving_after_s"))
    found = f"ready {_after(ready_s)}, and half of its reads back {_after(serving_s)}"
    yield _line("It serves again within 10 s", serving_s is not None and serving_s <= 10, found)


def deploy(result):
    waves = result["event"]["waves"]
    kept = [
        {"second": second["second"], **second["rest"]}
        for second in _undisturbed(result)
        # A request that is due just before the second wave may die with its proxy.
        if second["second"] < waves[1]["second"] - 1
    ]
    for kind in KINDS:
        counts = {name: sum(second[kind][name] for second in kept) for name in ("served", "failed")}
        yield _none_failed(f"No {kind} fails through a proxy that kept running", counts)
    yield _p99_under(50, "read", kept, "through those proxies")
    for wave in waves:
        target = f"{wave['proxies']:,} new proxies serve within 2 s"
        found = "half after {median_s:.1f} s, and the last after {slowest_s:.1f} s".format(**wave)
        yield _line(target, wave["slowest_s"] <= 2, found)


def deploy_during_moves(result):
    yield from deploy(result)
    moving = sum(wave["shards_were_moving"] for wave in result["event"]["waves"])
    yield _line("Both waves meet a rebalance", moving == 2, f"{moving} did")


def cheap_logins(result):
    """The yardstick is the first other build that ran this case to the same --out."""
    others = [run for run in _runs_beside(result, "login") if run["builds"] != result["builds"]]
    for name, unit in ("packets", "packets"), ("cpu_ms", "ms of CPU"):
        target = f"A new client costs at most a third as many {unit} as before"
        cost = result["event"]["after_warm_up"][name]
        found = f"{cost:.1f} in all, and {result['event']['at_start'][name]:.1f} at its start"
        if others:
            share = cost / others[0]["event"]["after_warm_up"][name]
            found += f"; {share:.0%} of the cost with {others[0]['builds']['pawl']}"
            yield _line(target, share <= 1 / 3, found)
        else:
            yield _line(target, None, f"{found}; run the old build first, to the same --out")


def _runs_beside(result, case):
    paths = sorted(Path(result["folder"]).parent.glob(f"{case}-*/result.json"))
    return [json.loads(path.read_text()) for path in paths]


def _after(seconds):
    return "not by the end" if seconds is None else f"after {seconds:.1f} s"


def _no_node_is_cut_off(result: dict) -> dict:
    logs = Path(result["folder"]).glob("node-*.log")
    times = sum(log.read_text().count("too few voters") for log in logs)
    return _line("No node is cut off from its voters", times == 0, f"{times} were")


def _none_failed(target, requests):
    failed, total = requests["failed"], requests["served"] + requests["failed"]
    return _line(target, failed == 0, f"{failed:,} of {total:,} failed")


def _p99_under(limit_ms, kind, seconds, when):
    def p99_ms(second):
        # A second in which everything failed has no latency, and must not pass for a fast one.
        requests = second[kind]
        return float("inf") if requests["failed"] and not requests["served"] else requests["p99_ms"]

    worst = max(seconds, key=p99_ms)
    over = sum(p99_ms(second) >= limit_ms for second in seconds)
    found = f"{p99_ms(worst):,.1f} ms in second {worst['second']}; over in {over} of {len(seconds)}"
    line = _line(f"{kind.capitalize()} p99 is under {limit_ms} ms {when}", over == 0, found)
    return line | {"worst_ms": p99_ms(worst), "seconds_over": over}


def _undisturbed(result):
    """As the first second begins, the load asks all the proxies for their counters at once."""
    return result["seconds"][1:]


def _span(result, start, end=float("inf")):
    return [second for second in result["seconds"] if start <= second["second"] < end]


def _line(target, met, found):
    """`met` is None if it could not be judged."""
    return {"target": target, "met": met, "found": found}
