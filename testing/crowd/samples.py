"""Reads the load's recording, since a p99 over many seconds cannot be had from each second's."""

import math
import struct

from figures import KINDS

# As `Recording` and `Sample` in testing/load/src/recording.rs are saved.
HEAD = struct.Struct("<QQI")
SAMPLE = struct.Struct("<QI10xBB")
KIND_OF_CLASS = ("read", "write", "write")
SERVED_ENDINGS = (0, 1)
# As a `History` in testing/check/src/history.rs is saved.
HISTORY_HEAD_BYTES = 16
OP = struct.Struct("<IBBQ8xQQ")
WRITE, OK, UNCERTAIN, GIVEN_UP = 2, 0, 3, 4


def served_p99_ms(path, report, seconds):
    """For each kind, of the requests that were due in this range of the load's seconds."""
    with open(path, "rb") as recording:
        start_ns, _, count = HEAD.unpack(recording.read(HEAD.size))
        samples = SAMPLE.iter_unpack(recording.read(count * SAMPLE.size))
    first_ns, end_ns = (start_ns + second * 10**9 for second in (seconds.start, seconds.stop))
    times_us = {kind: [] for kind in KINDS}
    for due_ns, latency_us, class_, ending in samples:
        if first_ns <= due_ns < end_ns and ending in SERVED_ENDINGS:
            times_us[KIND_OF_CLASS[class_]].append(latency_us)
    for kind, times in times_us.items():
        if len(times) != sum(report[f"{kind}_timeline"][second]["served"] for second in seconds):
            raise RuntimeError("the recording disagrees with the report; has its layout changed?")
    return {kind: _p99(times) / 1000 for kind, times in times_us.items()}


def overtaken_in_doubt(history):
    """How many versioned writes ended uncertain, and were under way when a higher version was first acknowledged."""
    ops = OP.iter_unpack(history.read_bytes()[HISTORY_HEAD_BYTES:])
    writes = [(key, *rest) for key, kind, *rest in ops if kind == WRITE and rest[1] > 0]
    return sum(
        sent <= min((at for it, how, higher, _, at in writes if (it, how) == (key, OK) and higher > version), default=0) <= ended
        for key, outcome, version, sent, ended in writes
        if outcome in (UNCERTAIN, GIVEN_UP)
    )


def _p99(times):
    return sorted(times)[math.ceil(len(times) * 0.99) - 1] if times else 0
