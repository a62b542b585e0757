"""One run of one case: a calm lead-in, the main phase, and a calm tail."""

import contextlib
import itertools
import json
import time
from typing import NamedTuple

import figures
import samples
from launcher import joined
from meter import Meter
from rig import WARMUP_S

IDLE_S = 2
LEAD_IN_S = 3


class MainPhase(NamedTuple):
    # By time.monotonic.
    start: float
    seconds: int


def run_case(rig, case, options):
    """Returns the result, which is also saved in the run's folder."""
    folder = _new_folder(options.out, case.name)
    print(f"\n{folder.name}: {case.description}.")
    rig.settle()
    result = {
        "case": case.name,
        "description": case.description,
        "folder": str(folder),
        "builds": {name: str(getattr(options, name)) for name in ("pawl", "proxy_pawl", "bench")},
        "packet_limit": case.packets,
    }
    with _metrics_and_logs(rig, folder):
        rig.network.limit(case.packets)
        result |= case.procedure(rig, case, max(options.seconds, case.least_s))
    result["verdict"] = list(case.target(result))
    judged = [line["met"] for line in result["verdict"]]
    result["met"] = False if False in judged else None if None in judged else True
    rig.is_spent = bool(case.phases or result["event"])
    (folder / "result.json").write_text(json.dumps(result) + "\n")
    return result


def under_load(rig, case, main_s, *flags):
    total_s = LEAD_IN_S + main_s + case.tail_s
    recording = rig.folder / "recording"
    flags += ("--save", recording)
    if case.apart:
        flags += ("--hit-nodes", joined(case.apart))
    with case.event(rig) as act, Meter(rig) as meter:
        time.sleep(IDLE_S)
        idle = meter.take()
        with rig.load(case.load | {"phases": _phases(case, main_s)}, total_s, *flags) as load:
            began = time.monotonic()
            meter.take()
            readings = meter.each_second(began, total_s)
            found = act(MainPhase(began + LEAD_IN_S, main_s))
            readings = readings.result()
            report = rig.report_of(load)
    seconds = figures.each_second(report, readings, first=-LEAD_IN_S)
    main = seconds[LEAD_IN_S : LEAD_IN_S + main_s]
    p99_ms = samples.served_p99_ms(recording, report, range(LEAD_IN_S, LEAD_IN_S + main_s))
    recording.unlink()
    return {
        "main_s": main_s,
        "summary": figures.summary(main, p99_ms, idle, IDLE_S),
        "event": found,
        "overtaken_in_doubt": samples.overtaken_in_doubt(rig.histories[-1]),
        "seconds": seconds,
        "load": figures.whole_run(report),
    }


def _phases(case, main_s):
    start_s = WARMUP_S + LEAD_IN_S
    turns = zip(range(start_s, start_s + main_s, case.turn_s), itertools.cycle(case.phases))
    return [{"from_s": at, **phase} for at, phase in turns] + [{"from_s": start_s + main_s}]


def _new_folder(out, name):
    for number in itertools.count(1):
        with contextlib.suppress(FileExistsError):
            folder = out / f"{name}-{number}"
            folder.mkdir(parents=True)
            return folder


@contextlib.contextmanager
def _metrics_and_logs(rig, folder):
    def scrape(moment):
        for node, text in enumerate(rig.nodes.metrics(rig.nodes.nodes)):
            (folder / f"node-{node}.{moment}.metrics").write_text(text or "")

    logged = {log: log.stat().st_size for log in rig.folder.glob("*.log")}
    scrape("before")
    yield
    rig.network.limit(None)
    scrape("after")
    for log in rig.folder.glob("*.log"):
        name = f"node-{log.name}" if log.stem.isdigit() else log.name
        (folder / name).write_bytes(log.read_bytes()[logged.get(log, 0) :])
    rig.check_processes()
