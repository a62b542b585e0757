"""Decides whether the history of a register with conditional writes, or of a hash, is linearizable.

A state has one value for each field, and a string is a hash of one field. Every write offers a value of its own,
and a condition names only a value that has been read. The search sweeps through time with every possibility:
(state, operations already placed, spares used).

An uncertain write whose value was read took effect before that read. Any other is a *spare*, which may take effect
once, at any time after it was sent. It is only ever needed just before an operation that would not fit without it.
"""

from collections import defaultdict
from collections.abc import Iterator

from history import FIELDS, Op
from linearizability import CALL, RETURN, SOME_VALUE

Value = str | bool | None
State = tuple[Value, ...]
Indices = frozenset[int]
Possibility = tuple[State, Indices, Indices]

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
    if not op.writes or (op.command == "SET GET" and op.answered):
        return op.seen == value
    if op.command == "HSET" and op.answered:
        return (op.seen is None) == (value is None)
    return condition_holds(op.command, op.expected, value) != (op.outcome == "unmet")


def misfit_field(op: Op, state: State) -> int | None:
    return next((field for field, value in enumerate(state) if not fits(op, field, value)), None)


def with_value(state: State, field: int, value: Value) -> State:
    return (*state[:field], value, *state[field + 1 :])


class Search:
    def __init__(self, ops: list[Op]) -> None:
        self.ops = ops
        self.pending: dict[int, Op] = {}
        self.first_read: dict[Value, int] = {}
        # Those in one list are interchangeable.
        self.spares: dict[tuple[int, str, Value, Value], list[int]] = defaultdict(list)
        for op in sorted(ops, key=lambda op: op.end):
            for value in op.seen if isinstance(op.seen, list) else [op.seen]:
                if isinstance(value, str):
                    self.first_read.setdefault(value, op.end)

    def first_misfit(self) -> Op | None:
        possible: set[Possibility] = {(EMPTY, frozenset(), frozenset())}
        for _, event, index in sorted(self._events()):
            op = self.ops[index]
            if event == RETURN:
                possible = self._place(index, possible)
                del self.pending[index]
                if not possible:
                    return op
            elif self._is_spare(op):
                self.spares[op.field, op.command, op.expected, op.value and SOME_VALUE].append(index)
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

    def _place(self, index: int, possible: set[Possibility]) -> set[Possibility]:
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
                        for other in self.pending.keys() - placed:
                            layer += self._after(other, state, placed, used)
        return {
            (state, placed - {index}, used)
            for state, placed, used in found
            if not any(other < used for other in uses[state, placed])
        }

    def _after(self, index: int, state: State, placed: Indices, used: Indices) -> Iterator[Possibility]:
        op = self.ops[index]
        if (wrong := misfit_field(op, state)) is None:
            if op.may_take_effect:
                state = EMPTY if op.command == "DEL" else with_value(state, op.field, op.value)
            yield self._with_readers(state, placed | {index}, used)
            return
        for (field, command, expected, value), spares in self.spares.items():
            if field == wrong and condition_holds(command, expected, state[field]) and fits(op, field, value):
                for spare in [spare for spare in spares if spare not in used][:1]:
                    yield from self._after(index, *self._with_readers(with_value(state, field, value), placed, used | {spare}))

    def _with_readers(self, state: State, placed: Indices, used: Indices) -> Possibility:
        """What writes nothing is placed as soon as it fits."""
        fitting = {i for i, op in self.pending.items() if not op.may_take_effect and misfit_field(op, state) is None}
        return state, placed | fitting, used
