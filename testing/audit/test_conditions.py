"""Shows that the checker of conditions and hashes can fail: on doctored histories, and wherever trying every order does."""

import random
import unittest

from client import FIELD_SIZE, Request, interpret, value_bytes
from conditions import first_misfit
from history import Op
from test_checker import left_after, violations

STRINGS = ["GET", "GET", "SET", "DEL", "SET NX", "SET XX", "SET GET", "SET IFEQ", "DELIFEQ"]
HASHES = ["HGETALL", "HSET", "HSETNX", "HDEL"]


def op(start, end, command, value=None, outcome="ok", **rest):
    return Op("rival", 0, command, "k", 0, value, start, end, outcome, **rest)


A = op(0, 1, "SET NX", "a")
DOCTORED = {
    "two winners of NX": [A, op(0, 1, "SET NX", "b")],
    "no winner of NX": [op(0, 1, "SET NX", "a", "unmet"), op(0, 1, "SET NX", "b", "unmet")],
    "two winners of IFEQ": [A, op(2, 3, "SET IFEQ", "b", expected="a"), op(2, 3, "DELIFEQ", expected="a")],
    "uncertain loser read": [A, op(0, 1, "SET NX", "b", "UNCERTAIN"), op(2, 3, "GET", seen="b")],
    "exists, then absent": [op(0, 1, "SET NX", "a", "UNCERTAIN"), op(2, 3, "SET NX", "b", "unmet"), op(4, 5, "GET")],
    "one old value for two": [A, op(2, 3, "SET GET", "b", seen="a"), op(2, 3, "SET GET", "c", seen="a")],
    "lock taken after it was given back": [
        op(0, 1, "SET NX", "a", "UNCERTAIN")._replace(node="proxy0"),
        op(2, 3, "DELIFEQ", None, "unmet", expected="a"),
        op(4, 5, "GET", seen="a"),
    ],
    "lost field": [op(0, 1, "HSET", "a"), op(0, 1, "HSET", "b", field=1), op(2, 3, "HGETALL", seen=[None, "b", None])],
    "field added twice": [op(0, 1, "HSET", "a"), op(0, 1, "HSET", "b")],
    "fields in two orders": [
        op(0, 9, "HSET", "a"),
        op(0, 9, "HSET", "b", field=1),
        op(0, 9, "HGETALL", seen=["a", None, None]),
        op(0, 9, "HGETALL", seen=[None, "b", None]),
    ],
}


class Conditions(unittest.TestCase):
    def test_doctored_histories_fail(self):
        self.assertFalse(violations([A, op(0, 1, "SET NX", "b", "unmet")]))
        for name, ops in DOCTORED.items():
            with self.subTest(name):
                self.assertTrue(violations(ops))

    def test_a_torn_pair_fails(self):
        def judged(*names):
            reply = {name: value_bytes("k", "a")[:FIELD_SIZE] for name in names}
            [(_, _, seen)] = interpret(Request("HGETALL", ["k"]), reply)
            return violations([op(0, 9, "HSET", "a"), op(2, 3, "HGETALL", seen=seen)])

        self.assertFalse(judged() or judged(b"a1", b"a2"))
        self.assertTrue(judged(b"a1"))

    def test_agrees_with_trying_every_order(self):
        draw, verdicts = random.Random(0), []
        for _ in range(20_000):
            ops = random_history(draw)
            verdicts.append(some_order_fits(ops, [None] * 3))
            self.assertEqual(first_misfit(ops) is None, verdicts[-1], ops)
        self.assertGreater(min(verdicts.count(True), verdicts.count(False)), 4000)


def random_history(draw):
    """A true history, with its times blurred so that it may no longer be."""
    commands, state, ops, read = draw.choice([STRINGS, HASHES]), [None] * 3, [], ["other"]
    for count in range(draw.randint(4, 9)):
        command, start = draw.choice(commands), count + draw.randrange(8)
        new = op(start, start + draw.randrange(4), command, f"p{count}" if "SET" in command else None)
        new = new._replace(client=count, field=draw.randrange(2) * (commands is HASHES))
        new = new._replace(expected=draw.choice(read[-2:]) if "IFEQ" in command else None)
        outcome, seen, state = run(new, state)
        if new.writes and draw.random() < 0.35:
            outcome, seen = "UNCERTAIN", None
        read += [seen] * isinstance(seen, str)
        ops.append(new._replace(outcome=outcome, seen=seen, node=draw.choice([0, "proxy0", "proxy0"])))
    return ops


def some_order_fits(ops, state):
    """The definition, with no short cuts."""
    due = [op.end for op in ops if op.answered]
    return not due or any(
        some_order_fits(left_after(op, ops), after)
        for op in ops
        for outcome, seen, after in [run(op, state)]
        if op.start <= min(due) and (op.uncertain or (outcome, seen) == (op.outcome, op.seen))
    )


def run(op, state):
    """The outcome, what the reply shows, and the next state."""
    old = state[op.field]
    if not op.writes:
        return "ok", state if op.command == "HGETALL" else old, state
    if (old and "NX" in op.command) or (not old and op.command in ("SET XX", "HDEL")) or op.expected not in (None, old):
        return "unmet", None, state
    after = [op.value if field == op.field else value for field, value in enumerate(state)]
    return "ok", {"SET GET": old, "HSET": old and True, "DEL": bool(old)}.get(op.command), after
