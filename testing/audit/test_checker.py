"""Shows that the checker can fail: on doctored histories, and wherever trying every order does."""

import itertools
import random
import unittest

from history import SECOND, Mark, Op
from judge import Verdict
from linearizability import minimise, violation

NAMES = map(str, itertools.count())


def write(start, end, value, outcome="ok", version=0, blocker=0):
    command = ("PAWL." if version else "") + ("SET" if value else "DEL")
    return Op(next(NAMES), 0, command, "k", version, value, start, end, outcome, blocker)


def read(start, end, seen, version=0, outcome="ok"):
    return Op(next(NAMES), 0, "GET", "k", 0, None, start, end, outcome, version, seen)


def pipeline(*ops):
    return [op._replace(client="one", pipelined=True) for op in ops]


A, V1, V2 = write(0, 1, "a"), write(0, 1, "v1", version=1), write(2, 3, "v2", version=2)
DOCTORED = {
    "stale read": [A, write(2, 3, "b"), read(4, 5, "a")],
    "false nil": [A, read(2, 3, None)],
    "false EXISTS": [A, write(2, 3, None), read(4, 5, True)],
    "deleted value returns": [A, write(2, 3, None), read(4, 5, "a")],
    "new then old": [A, write(2, 9, "b"), read(3, 4, "b"), read(5, 6, "a")],
    "read from the future": [read(0, 1, "a"), write(2, 3, "a")],
    "invented value": [A, read(2, 3, "z")],
    "TRYAGAIN took effect": [write(0, 1, "a", "TRYAGAIN"), read(2, 3, "a")],
    "CLUSTERDOWN took effect": [A, write(2, 3, None, "CLUSTERDOWN"), read(4, 5, None)],
    "uncertain write twice": [write(0, 1, "a", "lost"), read(2, 3, "a"), write(4, 5, "b"), read(6, 7, "a")],
    "uncertain delete twice": [A, write(2, 3, None, "lost"), read(4, 5, None), write(6, 7, "b"), read(8, 9, None)],
    "retired version read": [V1, V2, read(4, 5, "v1", 1)],
    "retired version accepted": [V2, write(4, 5, "v1", version=1)],
    "plain write over a version": [V1, write(2, 3, "a")],
    "rival accepted": [V1, write(2, 3, "rival", version=1)],
    "re-send refused": [V1, write(2, 3, "v1", "STALE", 1, 1)],
    "STALE from a lower version": [V1, write(2, 3, "v2", "STALE", 2, 1)],
    "STALE from nowhere": [V1, write(2, 3, "v2", "STALE", 2, 3)],
    "refused version read": [write(0, 1, "v1", "TRYAGAIN", 1), read(2, 3, "v1", 1)],
    "pipeline out of order": pipeline(write(0, 9, "a"), write(0, 9, "b"), read(0, 9, "a")),
}


class Checker(unittest.TestCase):
    def test_doctored_histories_fail_even_when_minimised(self):
        for name, ops in DOCTORED.items():
            with self.subTest(name):
                self.assertTrue(violation(ops))
                self.assertTrue(violation(minimise(ops)))

    def test_each_mark_can_fail(self):
        late = 11 * SECOND
        refused = read(2, 3, None, outcome="TRYAGAIN")
        for kind, ops in [
            ("silent", [A]),
            ("halted", [A, refused]),
            ("no-writes", [A]),
            ("reads", [read(0, 1, None), refused]),
            ("healed", [read(0, 1, None), write(late, late, "a")]),
            ("may-halt", [A, read(10, 11, None, outcome="CLUSTERDOWN")]),
        ]:
            with self.subTest(kind):
                self.assertTrue(Verdict(ops, [Mark(kind, 0, 9)], {"shards": 1, "addresses": [0]}).violations)

    def test_agrees_with_trying_every_order(self):
        draw, verdicts = random.Random(0), []
        for _ in range(20_000):
            ops = random_history(draw)
            verdicts.append(some_order_fits(ops, (0, None)))
            self.assertEqual(violation(ops) is None, verdicts[-1], ops)
        self.assertGreater(min(verdicts.count(True), verdicts.count(False)), 4000)


def random_history(draw):
    versions = draw.choice([[0], [0], [0, 1, 2]])
    ops = []

    def span():
        start = draw.randrange(12)
        return start, start + draw.randrange(6)

    for count in range(draw.randint(1, 5)):
        version = draw.choice(versions)
        outcome = draw.choice(["ok", "ok", "ok", "lost", "lost", "TRYAGAIN"] + ["STALE"] * (len(versions) > 1))
        value = f"v{version}" if version else draw.choice([None, f"p{count}", f"p{count}"])
        ops.append(write(*span(), value, outcome, version, draw.choice([1, 2]) if outcome == "STALE" else 0))
    for source in draw.choices(ops, k=draw.randint(1, 3)):
        seen = source.value if source.version else draw.choice([source.value, source.value, None, True])
        ops.append(read(*span(), seen, source.version))
    return ops


def some_order_fits(ops, state):
    """The definition, with no short cuts."""
    due = [op.end for op in ops if op.answered]
    return not due or any(
        some_order_fits([other for other in ops if other is not op], after)
        for op in ops
        if op.start <= min(due) and (op.answered or op.uncertain) and (after := apply(op, state))
    )


def apply(op, state):
    version, value = state
    if not op.writes:
        same = op.seen == value or (op.seen is True and value is not None)
        return state if same and op.seen_version == version else None
    allowed = version == 0 or op.version > version or (op.version, op.value) == state
    if op.outcome == "STALE":
        return state if not allowed and op.seen_version == version else None
    return (op.version, op.value) if allowed else None
