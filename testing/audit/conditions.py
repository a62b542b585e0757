"""Decides whether the history of a register without versions is linearizable: its plain, conditional and hash writes.

A state has one value for each field, and a string is a hash of one field. Every write offers a value of its own,
and a condition names only a value that has been read. The search sweeps through time with every possibility:
(state, operations already placed, spares used).

An uncertain write whose value was read took effect before that read. Any other is a *spare*, which may take effect
once, at any time after it was sent. It is only ever needed just before an operation that would not fit without it.

A write that the library or a proxy gave up cannot follow one that began afterwards and was acknowledged.
So just before such a one, any spare may be needed.
"""

from bisect import insort
from collections import defaultdict
from collections.abc import Iterator
from itertools import islice

from history import DELETES, FIELDS, Op

Value = str | bool | None
State = tuple[Value, ...]
Indices = frozenset[int]
Possibility = tuple[State, Indices, Indices]

CALL, RETURN = 0, 1
SOME_VALUE = True
EMPTY: State = (None,) * len(FIELDS)


def first_misfit(ops: list[Op]) -> Op | None:
    """Returns None, or the first operation to return that no order explains."""
    return Search([op for op in ops if op.answered or op.uncertain]).first_misfit()


def condition_holds(command: str, expected: Value, value: Value) -> bool:
    match command:
        case "SET NX" | "HSETNX":
            return value is None
        case "SET XX" | "HDEL":
            return value is not None
        case "SET IFEQ" | "DELIFEQ":
            return value == expected
    return True


def fits(op: Op, field: int, value: Value) -> bool:
    """Whether `op` can have found `value` in that field."""
    if isinstance(op.seen, list):
        return op.seen[field] == value
    if field != op.field:
        return True
    if isinstance(op.seen, bool):
        return op.seen == (value is not None)
    if not op.writes or (op.command == "SET GET" and op.answered):
        return op.seen == value
    if op.command == "HSET" and op.answered:
        return value is None
    return condition_holds(op.command, op.expected, value) != (op.outcome == "unmet")


def shuts_out(op: Op, given_up: Op) -> bool:
    return bool(op.writes and op.answered and op.start > given_up.end)


def misfit_field(op: Op, state: State) -> int | None:
    return next((field for field, value in enumerate(state) if not fits(op, field, value)), None)


def with_value(state: State, field: int, value: Value) -> State:
    return (*state[:field], value, *state[field + 1 :])


class Search:
    def __init__(self, ops: list[Op]) -> None:
        self.ops = ops
        self.pending: dict[int, Op] = {}
        self.first_read: dict[Value, int] = {}
        self.last_read: dict[Value, int] = {}
        # Those that have begun, and that no write which has returned shuts out.
        self.given_up: set[int] = set()
        # Those in one list differ only in when they were given up, and are in that order.
        self.spares: dict[tuple[int, str, Value, Value], list[int]] = defaultdict(list)
        for op in sorted(ops, key=lambda op: op.end):
            for value in op.seen if isinstance(op.seen, list) else [op.seen]:
                if isinstance(value, str):
                    self.first_read.setdefault(value, op.end)
                    self.last_read[value] = max(op.start, self.last_read.get(value, op.start))

    def first_misfit(self) -> Op | None:
        possible: set[Possibility] = {(EMPTY, frozenset(), frozenset())}
        for time, event, index in sorted(self._events()):
            op = self.ops[index]
            if event == CALL and op.given_up:
                self.given_up.add(index)
            if event == RETURN:
                possible = self._place(index, possible, time)
                del self.pending[index]
                if not possible:
                    return op
                if gone := {held for held in self.given_up if shuts_out(op, self.ops[held])}:
                    self.given_up -= gone
                    possible = {(state, placed, used - gone) for state, placed, used in possible}
            elif self._is_spare(op):
                kind = op.field, "DEL" if op.command in DELETES else op.command, op.expected, op.value and SOME_VALUE
                insort(self.spares[kind], index, key=lambda it: self.ops[it].end if self.ops[it].given_up else float("inf"))
            else:
                self.pending[index] = op
                possible = {self._with_readers(*possibility) for possibility in possible}
        return None

    def _events(self) -> Iterator[tuple[int, int, int]]:
        for index, op in enumerate(self.ops):
            yield op.start, CALL, index
            if not self._is_spare(op):
                yield max(op.start, self.first_read[op.value]) if op.uncertain else op.end, RETURN, index

    def _is_spare(self, op: Op) -> bool:
        return op.uncertain and op.value not in self.first_read

    def _place(self, index: int, possible: set[Possibility], time: int) -> set[Possibility]:
        """Of two possibilities that differ only in their spares, one that has used a subset is as good."""
        uses: dict[tuple[State, Indices], list[Indices]] = defaultdict(list)
        found, layer = set(), list(possible)
        while layer:
            earlier, layer = sorted(layer, key=lambda possibility: len(possibility[2])), []
            for state, placed, used in earlier:
                if not any(other <= used for other in uses[state, placed]):
                    uses[state, placed].append(used)
                    if index in placed:
                        found.add((state, placed, used))
                    else:
                        # A value must stay while a read of it is still to begin.
                        awaited = {value for value in state if self.last_read.get(value, time) > time}
                        layer += (it for it in self._successors(state, placed, used) if awaited.issubset(it[0]))
        return {
            (state, placed - {index}, used)
            for state, placed, used in found
            if not any(other < used for other in uses[state, placed])
        }

    def _successors(self, state: State, placed: Indices, used: Indices) -> Iterator[Possibility]:
        waiting = self.pending.keys() - placed
        for index in waiting:
            yield from self._after(index, state, placed, used)
        if any(shuts_out(self.ops[index], self.ops[held]) for held in self.given_up - used - placed for index in waiting):
            for field, value, spare in self._spares_for(state, placed, used):
                yield self._with_readers(with_value(state, field, value), placed, used | {spare})

    def _after(self, index: int, state: State, placed: Indices, used: Indices) -> Iterator[Possibility]:
        op = self.ops[index]
        if self._is_shut_out(index, placed):
            return
        if (wrong := misfit_field(op, state)) is None:
            if op.may_take_effect:
                state = EMPTY if op.command in DELETES else with_value(state, op.field, op.value)
            yield self._with_readers(state, placed | {index}, used)
            return
        for field, value, spare in self._spares_for(state, placed, used):
            if field == wrong and fits(op, field, value):
                yield from self._after(index, *self._with_readers(with_value(state, field, value), placed, used | {spare}))

    def _spares_for(self, state: State, placed: Indices, used: Indices) -> Iterator[tuple[int, Value, int]]:
        """One of each kind that could change `state`: the first that will be shut out."""
        for (field, command, expected, value), spares in self.spares.items():
            if value != state[field] and condition_holds(command, expected, state[field]):
                able = (spare for spare in spares if spare not in used and not self._is_shut_out(spare, placed))
                yield from ((field, value, spare) for spare in islice(able, 1))

    def _is_shut_out(self, index: int, placed: Indices) -> bool:
        op = self.ops[index]
        return op.given_up and (index not in self.given_up or any(shuts_out(self.ops[other], op) for other in placed))

    def _with_readers(self, state: State, placed: Indices, used: Indices) -> Possibility:
        """What changes nothing, and shuts nothing out, is placed as soon as it fits."""
        fitting = {
            index
            for index, op in self.pending.items()
            if index not in placed and (not op.may_take_effect or op.seen is False) and misfit_field(op, state) is None
            if not any(shuts_out(op, self.ops[held]) for held in self.given_up)
        }
        return state, placed | fitting, used
