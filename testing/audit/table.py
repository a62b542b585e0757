"""Sums up the results of a run as the Markdown tables of journal/audit-runs.md."""

from collections import Counter

from history import SECOND
from judge import HEALING_LIMIT
from trial import SCENARIOS

# Each kind of fault in the table, and the endings of the names that the host counts them under.
FAULTS = {
    "kills": ("kill",),
    "clean stops": ("clean stop",),
    "replaced disks": (" disk",),
    "pauses": ("pause",),
    "cuts": ("partition", "one-way cut"),
    "slow links": ("slow link",),
    "killed commands": ("command killed", "interrupted reset"),
    "clones": ("clone",),
    "forged files": ("forged file",),
    "resets": ("completed reset",),
    "nodes added": ("node added",),
    "nodes retired": ("node retired",),
}


def table(results):
    real = [result for result in results if not result["control"]]
    groups = [(name, control) for control in (False, True) for name in SCENARIOS]
    by_scenario = [[result for result in results if (result["scenario"], result["control"]) == group] for group in groups]
    heading = [("Promise", "Test", "Operations checked", "Faults injected", "Result"), ("---",) * 5]
    rows = [*heading, *(general_rows(real) if real else []), *map(scenario_row, filter(None, by_scenario))]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def general_rows(results):
    """What every history is held against. Controls are left out."""
    writes, ways, commands = (total(results, name) for name in ("writes", "answered_by", "answered"))
    refused = sum(count for outcome, count in writes.items() if outcome not in ("ok", "UNCERTAIN", "no reply"))
    uncertain = writes["UNCERTAIN"] + writes["no reply"]
    broken = sum(result["registers_not_linearizable"] for result in results)
    order = f"**Failed** in {broken:,} registers" if broken else "Pass"
    heals = [seconds for result in results for seconds in result["seconds_to_heal"]]
    late = sum(seconds * SECOND > HEALING_LIMIT for seconds in heals)
    every = f"All {len(results)} histories"
    yield (
        "**An acknowledged write is never lost, and each register is linearizable**",
        every,
        f"{sum(result['operations'] for result in results):,}, with {writes['ok']:,} acknowledged writes",
        faults(results),
        order,
    )
    yield (
        "That holds by every way of connecting",
        every,
        f"Answered: {ways['node']:,} by nodes, {ways['cluster mode']:,} in cluster mode, {ways['proxy']:,} by proxies"
        f" and {ways['command']:,} by the command line. {commands['MGET']:,} were in `MGET`s",
        "The same",
        order,
    )
    yield (
        "A refused write never takes effect, and an uncertain one at most once",
        every,
        f"{refused:,} refused and {uncertain:,} uncertain writes",
        "The same",
        order,
    )
    if heals:
        yield (
            "**A shard serves within 10 s of the last fault**",
            "Every scenario that heals",
            f"{len(heals):,} returns to service",
            "The same",
            f"**Failed** {late} times" if late else f"Pass, in {max(heals):.1f} s at worst",
        )


def scenario_row(results):
    name, control = results[0]["scenario"], results[0]["control"]
    order = SCENARIOS[name].layouts.index
    results = sorted(results, key=lambda result: order(result["layout"]))
    if failed := [result["layout"] for result in results if not result["passed"]]:
        verdict = f"**Failed** on {', '.join(failed)}"
    elif control:
        verdict = f"Caught in {' / '.join(format(r['registers_not_linearizable'], ',') for r in results)} registers"
    else:
        verdict = "Pass"
    test = f"`{name}` on {', '.join(result['layout'] for result in results)}"
    promise = SCENARIOS[name].promise
    if control and SCENARIOS[name].layouts != SCENARIOS[name].controls:
        promise = "The check sees a stale read in a default cluster"
    return promise, test, f"{sum(r['operations'] for r in results):,}", faults(results), verdict


def faults(results):
    counted = total(results, "faults")
    sums = {label: sum(n for name, n in counted.items() if name.endswith(ends)) for label, ends in FAULTS.items()}
    return ", ".join(f"{label} {count:,}" for label, count in sums.items() if count).capitalize() or "None"


def total(results, name):
    return sum((Counter(result[name]) for result in results), Counter())
