"""Decides whether one register's history is linearizable.

Versions only rise, so the history falls in two. Between versions the order is forced, and one pass checks it.
Within version 0, where plain writes and deletes live, the order has to be searched for.
A refused write is left out of both, so any read of its value is a violation.
"""

from collections import defaultdict

from conditions import CALL, RETURN, SOME_VALUE, first_misfit


def violation(ops):
    """Returns None, or the reason why `ops` cannot be put in order."""
    if len({op.client for op in ops}) == 1:
        # One client's commands on one key run in the order sent, even within a pipeline.
        ops = [op._replace(start=2 * index, end=2 * index + 1) for index, op in enumerate(ops)]
    if reason := version_violation(ops):
        return reason
    # Whatever saw version 0 took effect before anything that saw a higher one returned.
    limit = min((op.end for op in ops if op.answered and version_in_force(op)), default=float("inf"))
    plain = [
        op._replace(end=min(op.end, limit))
        for op in ops
        if (op.outcome == "ok" or op.uncertain) and version_in_force(op) == 0 and op.start <= limit
    ]
    return "no order of the writes explains the answers" if first_misfit(plain) else None


def rank_by_resets(ops):
    """Renumbers versions so that they only rise: each reset begins a range above all that was offered before it.

    A write from before a reset that takes effect after it is then a version that went back.
    This needs each version to be offered in one range only, which scenarios that reset see to.
    """
    resets = [op.start for op in ops if op.command == "RESET"]
    if not resets:
        return ops
    ranks = {0: 0}
    for op in sorted(ops, key=lambda op: op.start):
        ranks.setdefault(op.version, op.version + 10**20 * sum(start <= op.start for start in resets))
    return [op._replace(version=ranks[op.version], seen_version=ranks.get(op.seen_version, op.seen_version)) for op in ops]


def minimise(ops):
    """Drops operations while a violation remains, but never a write that could explain a read that is kept."""
    size = len(ops)
    while size > 1:
        size = (size + 1) // 2
        for start in reversed(range(0, len(ops), size)):
            rest = ops[:start] + ops[start + size :]
            needed = {explanation_needed(op) for op in rest if op.answered}
            kept = [op for op in ops[start : start + size] if explanations_given(op) & needed]
            fewer = ops[:start] + kept + ops[start + size :]
            same_rules = (len({op.client for op in fewer}) == 1) == (len({op.client for op in ops}) == 1)
            if same_rules and violation(fewer):
                ops = fewer
    return ops


def explanation_needed(op):
    if op.seen_version:
        return "version", op.seen_version
    return None if op.writes and op.seen is None else ("value", op.seen or None)


def explanations_given(op):
    if not op.writes:
        return set()
    return {("version", op.version)} if op.version else {("value", op.value), ("value", op.value and SOME_VALUE)}


def version_in_force(op):
    return op.version if op.writes and op.outcome != "STALE" else op.seen_version


def version_violation(ops):
    offers = defaultdict(list)
    for op in ops:
        if op.may_take_effect:
            offers[op.version].append(op)
    answered = [op for op in ops if op.answered]

    values = {}
    for op in answered:
        version, value = version_in_force(op), op.value if op.writes else op.seen
        sources = (offer for offer in offers[version] if offer.start <= op.end)
        if op.outcome == "STALE":
            if version < max(op.version, 1):
                return "STALE names a version that does not block the write"
            if not any(version > op.version or source.value != value for source in sources):
                return "STALE, but no such write was in force"
        elif version:
            if not any(source.value == value for source in sources):
                return "a read returned a version that was refused or not yet written"
            if values.setdefault(version, value) != value:
                return "one version had two values"

    # A version is in force only once its winner has been offered, and no value that it has refused is that.
    losers = {(op.version, op.value) for op in answered if op.outcome == "STALE" and op.seen_version == op.version}
    first_offer = {}
    for version in filter(None, offers):
        winners = (op for op in offers[version] if values.get(version, op.value) == op.value)
        first_offer[version] = min((op.start for op in winners if (version, op.value) not in losers), default=float("inf"))
    events = []
    for op in answered:
        version = version_in_force(op)
        if first_offer.get(version, 0) > op.end:
            return "STALE, but the version's winner was not yet offered, or was itself refused"
        events += [(max(op.start, first_offer.get(version, 0)), CALL, version), (op.end, RETURN, version)]
    floor = 0
    for _, event, version in sorted(events):
        if event == RETURN:
            floor = max(floor, version)
        elif version < floor:
            return "the version went back"
    return None
