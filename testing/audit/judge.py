"""Holds a recorded history against the promises."""

from collections import Counter, defaultdict

from conditions import first_misfit
from history import CONDITIONAL, DELETES, REFUSALS, SECOND, entrances, shard_of
from linearizability import minimise, rank_by_resets, violation

MARKS = {
    "silent": "nothing may be answered",
    "halted": "every reply must be CLUSTERDOWN",
    "no-writes": "no plain write may be acknowledged",
    "reads": "every read must be answered, unless a write to its register was caught in flight",
    "serves": "every request must be answered, except a change whose outcome a plain SET hid",
    "may-halt": "CLUSTERDOWN is allowed, as it is nowhere else",
    "healed": "faults have stopped, so each shard, node and proxy must read and write within 10 s",
}
HEALING_LIMIT = 10 * SECOND
# From the last moment at which a write can be caught by a failure to the start of a "reads" mark.
IN_FLIGHT = 3 * SECOND // 2
EXAMPLES = 3
SINGLE_READS = ("GET", "PAWL.GET", "EXISTS", "HGETALL", "PAWL.HGETALL")


class Verdict:
    def __init__(self, ops, marks, target):
        self.ops, self.marks, self.target = ops, marks, target
        self.violations, self.healing, self.covered = [], [], Counter()
        self.bad_registers = 0
        self.registers = defaultdict(list)
        for op in ops:
            self.registers[op.key].append(op)
        self.shards = {key: shard_of(key, target["shards"]) for key in self.registers}

        if not any(op.answered for op in ops):
            self.fail("the history is empty", [])
        self._check_registers()
        self._check_errors()
        self._check_losses()
        self._check_listings()
        for mark in marks:
            if mark.kind == "healed":
                self._check_healing(mark)
            elif mark.kind != "may-halt":
                self._check_span(mark)

    def fail(self, reason, ops):
        self.violations.append({"reason": reason, "record": [op._asdict() for op in ops]})

    def summary(self):
        answered = [op for op in self.ops if op.answered]
        return {
            "operations": len(self.ops),
            "outcomes": Counter(op.outcome for op in self.ops),
            "writes": Counter(op.outcome for op in self.ops if op.writes),
            "answered": Counter(op.command for op in answered),
            "answered_by": Counter(way_in(op) for op in answered),
            "answered_in_pipelines": sum(op.pipelined for op in answered),
            "operations_in_marks": self.covered,
            "seconds_to_heal": self.healing,
            "outages": self._outages(),
            "registers_not_linearizable": self.bad_registers,
            "violations": self.violations,
        }

    def _check_registers(self):
        for key, ops in sorted(self.registers.items(), key=lambda item: len(item[1])):
            ops = rank_by_resets([op for op in ops if op.command != "PAWL.SCAN"])
            if any(op.command in CONDITIONAL or op.command == "HGETALL" for op in ops):
                self._check_conditions(key, ops)
            elif violation(ops):
                self.bad_registers += 1
                if self.bad_registers <= EXAMPLES:
                    few = minimise(minimise(ops))
                    self.fail(f"{key} is not linearizable: {violation(few)}", sorted(few, key=lambda op: op.start))

    def _check_conditions(self, key, ops):
        if misfit := first_misfit(ops):
            self.bad_registers += 1
            if self.bad_registers <= EXAMPLES:
                before = sorted((op for op in ops if op.may_take_effect and op.start <= misfit.end), key=lambda op: -op.start)
                self.fail(f"{key} is not linearizable: no order of the writes explains the first of these", [misfit, *before[:30]])

    def _check_errors(self):
        spans = [mark for mark in self.marks if mark.kind == "may-halt"]
        self._forbid("an unexpected reply", [op for op in self.ops if op.outcome.startswith("unexpected")])
        self._forbid(
            "a read got a write's error",
            [op for op in self.ops if not op.writes and op.outcome in ("STALE", "UNCERTAIN")],
        )
        # In cluster mode the library may make this error up itself, and an MGET may get it for another key.
        down = [op for op in self.ops if op.outcome == "CLUSTERDOWN" and op.node is not None and op.command != "MGET"]
        self._forbid(
            "CLUSTERDOWN from a shard that was not halted",
            [
                op
                for op in down
                if not any(op.end >= m.start and op.start <= m.end and self._names(m, op) for m in spans)
            ],
        )

    def _check_losses(self):
        self._forbid("LOST, as no register may be", [op for op in self.ops if op.outcome == "LOST"])

    def _check_listings(self):
        wrong = []
        for op in self.ops:
            if op.command == "PAWL.SCAN" and op.outcome == "ok":
                ops = [other for other in self.registers[op.key] if other.command != "PAWL.SCAN"]
                must = any(o.outcome == "ok" and o.end < op.start and (o.value or o.version or o.seen) for o in ops)
                may = any(o.writes and o.start <= op.end and (o.outcome == "ok" or o.uncertain) for o in ops)
                if not (may if op.seen else not must):
                    wrong.append(op)
        self._forbid("a listing missed a key that was written, or showed one that was not", wrong)

    def _check_span(self, mark):
        """Only what lies wholly inside a mark is bound by it."""
        inside = [op for op in self.ops if mark.start <= op.start and op.end <= mark.end and self._names(mark, op)]
        match mark.kind:
            case "silent":
                wrong = [op for op in inside if op.answered]
            case "halted":
                inside = [op for op in inside if op.node is not None and op.outcome != "no reply"]
                wrong = [op for op in inside if op.outcome != "CLUSTERDOWN"]
            case "no-writes":
                inside = [op for op in inside if op.writes and not op.version]
                wrong = [op for op in inside if op.outcome == "ok"]
            case "serves":
                wrong = [op for op in inside if not op.answered and not self._raced_a_plain_write(op)]
            case "reads":
                inside = [op for op in inside if op.command in SINGLE_READS and not op.pipelined]
                wrong = [op for op in inside if not op.answered and not self._caught_in_flight(op.key, mark)]
                self.covered["reads of a register caught in flight"] += sum(not op.answered for op in inside) - len(
                    wrong
                )
        self.covered[mark.kind] += len(inside)
        self._forbid(MARKS[mark.kind], wrong)
        if not inside:
            self.fail(f"no operation tested {mark}", [])

    def _check_healing(self, mark):
        first = {}
        for op in self.ops:
            if op.start >= mark.start and op.outcome == "ok" and not (op.writes and op.version or is_rival(op)):
                for place in (("shard", self.shards[op.key]), ("node", op.node)):
                    first[place, op.writes] = min(op.end, first.get((place, op.writes), op.end))
        # Any one thread of a proxy may be stuck, so each connection that reads through one must be answered.
        readers = {}
        for op in self.ops:
            if op.client.startswith(("mixed", "reader")) and str(op.node).startswith("proxy"):
                readers[op.client] = op.node
                if op.start >= mark.start and op.outcome == "ok" and not op.writes:
                    place = ("client", op.client)
                    first[place, False] = min(op.end, first.get((place, False), op.end))
        places = [("shard", shard) for shard in mark.shards or range(self.target["shards"])]
        places += [("node", node) for node in mark.nodes or entrances(self.target)]
        wanted = [(place, writes) for place in places for writes in (False, True)]
        wanted += [(("client", client), False) for client, proxy in readers.items() if ("node", proxy) in places]
        took, place = max((first.get(it, float("inf")) - mark.start, str(it[0])) for it in wanted)
        self.healing.append(round(took / SECOND, 2))
        if took > HEALING_LIMIT:
            self.fail(f"{place} served again {took / SECOND:.1f} s after faults stopped at {mark.start}", [])

    def _outages(self):
        """For reads and for writes, the longest that a shard went without answering one, in seconds."""
        last, longest = {}, {"read": 0, "write": 0}
        for end, shard, writes in sorted(
            (op.end, self.shards[op.key], op.writes) for op in self.ops if op.outcome == "ok"
        ):
            kind = "write" if writes else "read"
            longest[kind] = max(longest[kind], round((end - last.get((shard, kind), end)) / SECOND, 2))
            last[shard, kind] = end
        return longest

    def _caught_in_flight(self, key, mark):
        return any(
            op.writes and op.outcome not in REFUSALS and op.end >= mark.start - IN_FLIGHT and op.start <= mark.start
            for op in self.registers[key]
        )

    def _raced_a_plain_write(self, op):
        """A plain SET can hide whether a change took effect, if that also races a third write or loses its node."""
        if op.command not in CONDITIONAL | DELETES or op.outcome != "UNCERTAIN":
            return False
        others = (it for it in self.registers[op.key] if it is not op and it.start <= op.end and op.start <= it.end)
        rivals = [it for it in others if it.writes]
        may_have_lost_its_node = way_in(op) in ("proxy", "command")
        return any(it.command == "SET" and it.may_take_effect for it in rivals) and (len(rivals) > 1 or may_have_lost_its_node)

    def _names(self, mark, op):
        return (mark.nodes is None or op.node in mark.nodes) and (
            mark.shards is None or self.shards[op.key] in mark.shards
        )

    def _forbid(self, reason, ops):
        if ops:
            self.fail(f"{reason} ({len(ops)} operations)", ops[:EXAMPLES])


def is_rival(op):
    return op.client.startswith("rival")


def way_in(op):
    return "node" if isinstance(op.node, int) else (op.node or "cluster mode").rstrip("0123456789")
