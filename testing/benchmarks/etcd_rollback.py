#!/usr/bin/env python3
"""Rolls back two of the three etcd members that acknowledged a write, and shows what is read.

etcd never promised to survive this: Raft takes it for granted that a disk keeps what was flushed.
"""

import argparse
import json
import shutil
import tempfile
import time
from pathlib import Path

import tools
from clusters import Etcd, Shape, Site, output_of, split_cores, wait_until

KEY = "bench:{42}:key-version"
ROLLED_BACK, FRESH, LAGGING = [0, 1], 2, [3, 4]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=11500)
    base_port = parser.parse_args().base_port
    print(output_of(tools.etcd("etcd"), "--version").splitlines()[0])
    for scenario in [fresh_member_away, fresh_member_leading]:
        print(f"\n{scenario.__doc__}")
        with tempfile.TemporaryDirectory() as folder:
            with Etcd(Site(Path(folder) / "etcd", base_port, *split_cores()), Shape()) as etcd:
                rotate_and_roll_back(etcd)
                scenario(etcd)


def rotate_and_roll_back(etcd):
    """Leaves only FRESH running, and only its disk holding the acknowledged write."""
    put(etcd, "retired")
    wait_until(lambda: all(get(etcd, node) == "retired" for node in etcd.nodes), "the first write")
    etcd.kill(*ROLLED_BACK)
    for node in ROLLED_BACK:
        shutil.copytree(etcd.state(node), f"{etcd.state(node)}.old")
    etcd.start(*ROLLED_BACK)
    wait_until(lambda: make_leader(etcd, FRESH), "the lead to move")
    etcd.kill(*LAGGING)
    put(etcd, "current")
    print(f"  members {[*ROLLED_BACK, FRESH]} acknowledged 'current'; {ROLLED_BACK} now roll back")
    etcd.kill(*ROLLED_BACK)
    for node in ROLLED_BACK:
        shutil.rmtree(etcd.state(node))
        shutil.move(f"{etcd.state(node)}.old", etcd.state(node))


def fresh_member_away(etcd):
    """The one member with the write is down while the others return."""
    etcd.kill(FRESH)
    etcd.start(*ROLLED_BACK, *LAGGING)
    show(etcd)
    print(f"  member {FRESH} returns")
    etcd.start(FRESH)
    show(etcd)


def fresh_member_leading(etcd):
    """The one member with the write is the leader, and stays up."""
    etcd.start(*ROLLED_BACK, *LAGGING)
    show(etcd)


def show(etcd):
    time.sleep(8)
    for node in sorted(etcd.processes):
        if etcd.processes[node].poll() is None:
            print(f"    member {node}: a linearizable read gives {get(etcd, node)!r}")
        else:
            log = (etcd.site.folder / f"{node}.log").read_text().splitlines()
            panic = next((line for line in log if line.startswith("panic:")), log[-1])
            print(f"    member {node} has crashed: {panic}")


def make_leader(etcd, node):
    answers = [etcd.ask(member, "endpoint", "status", "-w", "json") for member in etcd.nodes]
    if None in answers:
        return False
    statuses = [json.loads(answer)[0]["Status"] for answer in answers]
    ids = [status["header"]["member_id"] for status in statuses]
    leader = statuses[node].get("leader")
    if leader in ids and leader != ids[node]:
        etcd.ask(ids.index(leader), "move-leader", f"{ids[node]:x}")
    return leader == ids[node]


def put(etcd, value):
    wait_until(lambda: etcd.ask(FRESH, "put", KEY, value), "a write")


def get(etcd, node):
    value = etcd.ask(node, "get", KEY, "--consistency", "l", "--print-value-only")
    return value and value.strip()


if __name__ == "__main__":
    main()
