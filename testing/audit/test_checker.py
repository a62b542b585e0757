"""Shows that the checker can fail: on doctored histories, and wherever trying every order does."""

import itertools
import random
import unittest

from history import SECOND, Mark, Op
from judge import Verdict
from linearizability import minimise, rank_by_resets, violation

NAMES = map(str, itertools.count())


def write(start, end, value, outcome="ok", version=0, blocker=0):
    command = ("PAWL." if version else "") + ("SET" if value else "DEL")
    return Op(next(NAMES), 0, command, "k", version, value, start, end, outcome, blocker)


def delete(start, end, count):
    return write(start, end, None)._replace(seen=bool(count))


def given_up(start, end, value, version=0):
    return write(start, end, value, "UNCERTAIN", version)._replace(node="proxy0")


def read(start, end, seen, version=0, outcome="ok"):
    return Op(next(NAMES), 0, "GET", "k", 0, None, start, end, outcome, version, seen)


def reset(start, end, version):
    return write(start, end, f"v{version}", version=version)._replace(command="RESET")


def listing(start, end, listed):
    return read(start, end, listed)._replace(command="PAWL.SCAN")


def lost(start, end):
    return read(start, end, None, outcome="LOST")


def violations(ops, *marks):
    return Verdict(ops, marks, {"shards": 1, "addresses": [0], "proxies": []}).violations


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
    "uncertain write twice": [write(0, 1, "a", "no reply"), read(2, 3, "a"), write(4, 5, "b"), read(6, 7, "a")],
    "uncertain delete twice": [A, write(2, 3, None, "no reply"), read(4, 5, None), write(6, 7, "b"), read(8, 9, None)],
    "DEL says 0 and removes a write": [write(0, 3, "a"), delete(1, 2, 0), read(4, 5, None)],
    "DEL says 1 and removes nothing": [write(0, 3, "a"), delete(1, 2, 1), read(4, 5, "a")],
    "two DELs remove one value": [A, delete(2, 3, 1), delete(2, 3, 1)],
    "write lands after it was given up": [given_up(0, 1, "a"), write(2, 3, "b"), read(4, 5, "a")],
    "delete lands after it was given up": [given_up(0, 1, None), write(2, 3, "b"), read(4, 5, None)],
    "retired version read": [V1, V2, read(4, 5, "v1", 1)],
    "retired version accepted": [V2, write(4, 5, "v1", version=1)],
    "plain write over a version": [V1, write(2, 3, "a")],
    "rival accepted": [V1, write(2, 3, "rival", version=1)],
    "two winners at once": [V1, write(0, 1, "rival", version=1)],
    "loser read": [V1, write(0, 1, "rival", "UNCERTAIN", 1), read(2, 3, "rival", 1)],
    "no winner": [write(0, 1, "v1", "STALE", 1, 1), write(0, 1, "rival", "STALE", 1, 1)],
    "refused by a loser": [write(0, 1, "x", "UNCERTAIN", 1), write(2, 3, "y", "STALE", 1, 1), write(4, 5, "z", version=1)],
    "re-send refused": [V1, write(2, 3, "v1", "STALE", 1, 1)],
    "STALE from a lower version": [V1, write(2, 3, "v2", "STALE", 2, 1)],
    "STALE from nowhere": [V1, write(2, 3, "v2", "STALE", 2, 3)],
    "refused version read": [write(0, 1, "v1", "TRYAGAIN", 1), read(2, 3, "v1", 1)],
    "LOST write took effect": [write(0, 1, "a", "LOST"), read(2, 3, "a")],
    "reset undone": [V2, reset(4, 5, 1), read(6, 7, "v2", 2)],
    "reset replayed": [V2, reset(4, 5, 1), write(6, 7, "v3", version=3), read(8, 9, "v1", 1)],
    "held write after a reset": [write(0, 1, "v2", "UNCERTAIN", 2), reset(4, 5, 1), read(6, 7, "v2", 2)],
    "still STALE after a reset": [write(0, 1, "v9", version=9), reset(4, 5, 1), write(6, 7, "v2", "STALE", 2, 9)],
    "pipeline out of order": pipeline(write(0, 9, "a"), write(0, 9, "b"), read(0, 9, "a")),
}


class Checker(unittest.TestCase):
    def test_doctored_histories_fail_even_when_minimised(self):
        for name, ops in DOCTORED.items():
            with self.subTest(name):
                self.assertTrue(violation(rank_by_resets(ops)))
                self.assertTrue(violation(minimise(rank_by_resets(ops))))

    def test_only_a_reset_lets_a_version_go_back(self):
        self.assertFalse(violations([V2, reset(4, 5, 1), read(6, 7, "v1", 1)]))
        self.assertTrue(violations([V2, write(4, 5, "v1", version=1), read(6, 7, "v1", 1)]))

    def test_only_the_library_and_the_proxy_give_a_write_up(self):
        rest = [write(2, 3, "b"), read(4, 5, "a")]
        self.assertTrue(violations([given_up(0, 1, "a")._replace(node="command"), *rest]))
        self.assertFalse(violations([given_up(0, 1, "a")._replace(node=0), *rest]))
        self.assertFalse(violations([given_up(0, 1, "a")._replace(outcome="no reply"), *rest]))
        self.assertFalse(violations([given_up(0, 1, "v1", 1), write(2, 3, "b"), read(4, 5, "v1", 1)]))

    def test_nothing_excuses_lost(self):
        self.assertTrue(violations([A, lost(9, 9)]))

    def test_a_listing_has_the_keys_that_were_written(self):
        self.assertFalse(violations([A, listing(2, 3, True), listing(0, 3, None)]))
        self.assertTrue(violations([A, listing(2, 3, None)]))
        self.assertTrue(violations([write(0, 1, "a", "TRYAGAIN"), listing(2, 3, True)]))

    def test_each_mark_can_fail(self):
        late = 11 * SECOND
        refused = read(2, 3, None, outcome="TRYAGAIN")
        for kind, ops in [
            ("silent", [A]),
            ("halted", [A, refused]),
            ("no-writes", [A]),
            ("reads", [read(0, 1, None), refused]),
            ("serves", [A, refused]),
            ("serves", [A, write(2, 3, "v1", "UNCERTAIN", 1)._replace(node="proxy0")]),
            ("healed", [read(0, 1, None), write(late, late, "a")]),
            ("may-halt", [A, read(10, 11, None, outcome="CLUSTERDOWN")]),
        ]:
            with self.subTest(kind):
                self.assertTrue(violations(ops, Mark(kind, 0, 9)))

    def test_only_a_plain_set_excuses_an_uncertain_change(self):
        def serves(*ops, node="proxy0"):
            return not violations([A, *(op._replace(node=node) for op in ops)], Mark("serves", 0, 9))

        hidden, rival = write(2, 3, None, "UNCERTAIN"), write(2, 3, "b")
        self.assertTrue(serves(hidden, rival))
        self.assertTrue(serves(hidden, rival, write(2, 3, None), node=0))
        self.assertFalse(serves(hidden, rival, node=0))
        self.assertFalse(serves(hidden, write(2, 3, None)))
        for node, outcome in itertools.product(["proxy0", None], ["TRYAGAIN", "UNCERTAIN"]):
            self.assertFalse(serves(write(2, 3, "c", outcome), rival, node=node))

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
        outcome = draw.choice(["ok", "ok", "ok", "no reply", "no reply", "TRYAGAIN"] + ["STALE"] * (len(versions) > 1))
        value = f"v{version}" + draw.choice(["", "", "-rival"]) if version else draw.choice([None, f"p{count}", f"p{count}"])
        ops.append(write(*span(), value, outcome, version, draw.choice([1, 2]) if outcome == "STALE" else 0))
        if outcome == "no reply" and draw.random() < 0.6:
            ops[-1] = given_up(*span(), value, version)
        elif outcome == "ok" and not value:
            ops[-1] = ops[-1]._replace(seen=draw.choice([None, False, True]))
    for source in draw.choices(ops, k=draw.randint(1, 3)):
        seen = source.value if source.version else draw.choice([source.value, source.value, None, True])
        ops.append(read(*span(), seen, source.version))
    return ops


def some_order_fits(ops, state):
    """The definition, with no short cuts."""
    due = [op.end for op in ops if op.answered]
    return not due or any(
        some_order_fits(left_after(op, ops), after)
        for op in ops
        if op.start <= min(due) and (op.answered or op.uncertain) and (after := apply(op, state))
    )


def left_after(op, ops):
    is_acknowledged = op.writes and op.outcome in ("ok", "unmet")
    return [it for it in ops if it is not op and not (is_acknowledged and it.given_up and not it.version and it.end < op.start)]


def apply(op, state):
    version, value = state
    if not op.writes:
        same = op.seen == value or (op.seen is True and value is not None)
        return state if same and op.seen_version == version else None
    if op.seen == (value is None):
        return None
    allowed = version == 0 or op.version > version or (op.version, op.value) == state
    if op.outcome == "STALE":
        return state if not allowed and op.seen_version == version else None
    return (op.version, op.value) if allowed else None
