"""The kinds of cluster that are tested, and their quorums as docs/protocol.md defines them."""

import json
from typing import NamedTuple

SHARDS = 8
REPLICAS, NOTARIES = [0, 1, 2, 3, 4], [5, 6, 7]


class Layout(NamedTuple):
    """Unless Pawl chooses the placement, every shard has the same members, so that faults can be aimed exactly."""

    racks: str  # A letter for each node.
    write_quorum: int | None  # None for quorums by rack.
    notaries: bool = False
    notaries_only: bool = False
    placed_by_pawl: bool = False
    clone_safe: bool = False
    leases: bool = False

    def plan_flags(self, folder, random):
        hosts, placement = folder / "hosts.txt", folder / "placement.json"
        roles = ["notary" if self.notaries_only and node in NOTARIES else "" for node in range(len(self.racks))]
        hosts.write_text("".join(f"127.0.0.1 {rack} {role}\n" for rack, role in zip(self.racks, roles, strict=True)))
        flags = [f"--hosts={hosts}", f"--shards={SHARDS}", f"--notaries={3 * self.notaries}"]
        if self.write_quorum:
            flags.append(f"--write-quorum={self.write_quorum}")
        if self.clone_safe:
            flags.append("--clone-safe")
        elif not self.leases:
            flags.append("--trust-single-copies")
        if not self.placed_by_pawl:
            shards = [random.sample(REPLICAS, len(REPLICAS)) for _ in range(SHARDS)]
            if self.notaries:
                shards = [{"replicas": replicas, "notaries": NOTARIES} for replicas in shards]
            placement.write_text(json.dumps(shards))
            flags.append(f"--placement={placement}")
        return flags


LAYOUTS = {
    "w4": Layout("abcde", 4),
    "w3": Layout("abcde", 3),
    "notaries": Layout("abcdefgh", 4, notaries=True, notaries_only=True),
    "racks": Layout("aabbcabc", None, notaries=True),
    "zones": Layout("abcabcabc", None, notaries=True, placed_by_pawl=True),
}
DEFAULT_LAYOUTS = " ".join(LAYOUTS)
LAYOUTS |= {f"safe-{name}": layout._replace(clone_safe=True) for name, layout in LAYOUTS.items()}
LAYOUTS |= {f"leased-{name}": LAYOUTS[name]._replace(leases=True) for name in ("notaries", "racks", "zones")}


class Shard:
    """A shard as `pawl status` showed it. Each rule says what the nodes in `up` are enough for."""

    def __init__(self, status, nodes, racks, layout):
        self.votes = {node["node"]: node["votes"] for node in nodes if layout.leases or layout.clone_safe}
        self.voters = {node for node, votes in self.votes.items() if votes}
        self.admitted = nodes_of(node for node in nodes if node.get("process") in ("admitted", "cut_off"))
        self.number, self.state, self.lost = status["shard"], status["state"], status["lost"]
        self.racks, self.write_quorum, self.clone_safe = racks, layout.write_quorum, layout.clone_safe
        self.replicas, self.notaries = nodes_of(status["replicas"]), nodes_of(status["notaries"])
        move = status.get("move", {"stage": None, "joining": [], "leaving": []})
        self.stage, self.moving = move["stage"], nodes_of(move["joining"] + move["leaving"])
        members = status["replicas"] + status["notaries"] + move["joining"]
        self.serving = nodes_of(member for member in members if member["state"] == "serving")

    def replicas_read(self, up):
        if self.write_quorum:
            return len(self.replicas & up) > len(self.replicas) - self.write_quorum
        return len(self._racks(self.replicas & up)) >= 2

    def reads(self, up):
        return self.replicas_read(up) or len(self.notaries & up) >= 2

    def writes(self, up):
        if self.notaries and len(self.notaries & up) < 2:
            return False
        if self.write_quorum:
            return len(self.replicas & up) >= self.write_quorum
        return len(self._racks(self.replicas - up)) <= 1

    def heals(self, up):
        """In a move, only members of both sides are counted, since either side may be the one that is read."""
        witnesses = up & self.serving - self.moving
        return self.admits(up & self.admitted) and self.reads(witnesses)

    def admits(self, up):
        return len(self._racks(self.voters - up)) <= 1 if self.clone_safe else self.keeps_leases(up)

    def keeps_leases(self, up):
        if self.clone_safe:
            return len(self._racks(self.voters & up)) >= 2
        return not self.votes or 2 * sum(self.votes.get(node, 0) for node in up) > sum(self.votes.values())

    def _racks(self, nodes):
        return {self.racks[node] for node in nodes}


def nodes_of(members):
    return {member["node"] for member in members}
