#!/usr/bin/env python3
"""Measures what five nodes give back after `pawl erase`, or what they hold under a churn of SET and DEL over new keys.

Every reply is checked.
"""

import argparse
import json
import socket
import tempfile
import time
import urllib.request
from collections.abc import Sequence
from pathlib import Path

import clusters
import tools

BATCH = 200
SETTLING_S = 15


class Link:
    def __init__(self, cluster: clusters.Pawl) -> None:
        self.socket = socket.create_connection(("127.0.0.1", cluster.port(0)))
        self.replies = self.socket.makefile("rb")

    def expect(self, commands: Sequence[str], reply: str) -> None:
        self.socket.sendall("".join(f"{command}\r\n" for command in commands).encode())
        for command in commands:
            got = self.replies.readline().decode().rstrip()
            if got.startswith("$") and got != "$-1":
                got = self.replies.readline().decode().rstrip()
            assert got == reply, f"{command}: {got}"


def main() -> None:
    options = parse_options()
    servers, load = clusters.split_cores()
    site = clusters.Site(Path(tempfile.mkdtemp()) / "cluster", options.base_port, servers, load)
    with clusters.Pawl(site, clusters.Shape(), options.pawl or tools.pawl(), 0) as cluster:
        show(cluster, "empty")
        if options.case == "erase":
            erase(cluster, options.merchants, options.staying, options.seconds)
        else:
            churn(cluster, options.rate, options.seconds)


def erase(cluster: clusters.Pawl, leaving: int, staying: int, seconds: int) -> None:
    def load(merchants: range) -> None:
        path = cluster.folder / "registers.jsonl"
        records = ({"key": key, "version": 7, "value": value(key)} for key in keys(merchants))
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
        cluster.pawl("import", path)
        # What the import itself has used would otherwise pass for memory that the erasure returns.
        time.sleep(SETTLING_S)

    load(range(staying))
    show(cluster, "with those who stay")
    load(range(staying, staying + leaving))
    show(cluster, "with all")
    path = cluster.folder / "leaving"
    path.write_text("".join(f"m:{{{merchant}}}:\n" for merchant in range(staying, staying + leaving)))
    began = time.monotonic()
    cluster.pawl("erase", "--yes", "--file", path)
    print(f"erase took {time.monotonic() - began:.1f} s")
    while time.monotonic() < began + seconds:
        show(cluster, f"after {time.monotonic() - began:.0f} s")
        time.sleep(10)

    link, erased = Link(cluster), keys(range(staying, staying + leaving))
    for key in keys(range(staying)):
        link.expect([f"GET {key}"], value(key))
    for first in range(0, len(erased), BATCH):
        link.expect([f"GET {key}" for key in erased[first : first + BATCH]], "$-1")
    print("every register reads as it should")


def churn(cluster: clusters.Pawl, rate: int, seconds: int) -> None:
    link, began, count, shown = Link(cluster), time.monotonic(), 0, 0
    while (elapsed := time.monotonic() - began) < seconds:
        batch = [f"session:{count + index:032x}" for index in range(BATCH)]
        link.expect([f"SET {key} {value(key)}" for key in batch], "+OK")
        link.expect([f"DEL {key}" for key in batch], ":1")
        count += BATCH
        if elapsed >= shown + 15:
            shown += 15
            show(cluster, f"after {shown} s and {count} keys")
        time.sleep(max(0, began + count / rate - time.monotonic()))


def keys(merchants: range) -> list[str]:
    return [f"m:{{{it}}}:{name}" for it in merchants for name in ["key", "old-key", "fence", "limits", "webhook"]]


def value(key: str) -> str:
    return key.ljust(100, "x")


def show(cluster: clusters.Pawl, when: str) -> None:
    with urllib.request.urlopen(f"http://{cluster.http(0)}/metrics") as page:
        lines = page.read().decode().splitlines()
    metrics = {name: float(figure) for name, figure in (it.rsplit(" ", 1) for it in lines if it and it[0] != "#")}
    disk_bytes = sum(it.stat().st_size for it in (cluster.dir / "node-0/state").rglob("*") if it.is_file())
    print(
        f"{when}: {metrics['pawl_registers']:.0f} registers,",
        f"{metrics['process_resident_memory_bytes'] / 1e6:.1f} MB resident, {disk_bytes / 1e6:.1f} MB on disk",
        flush=True,
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["erase", "churn"])
    parser.add_argument("--merchants", type=int, default=100_000, help="who leave, with five registers each")
    parser.add_argument("--staying", type=int, default=20_000)
    parser.add_argument("--rate", type=int, default=3_000, help="keys a second")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--pawl", type=Path)
    parser.add_argument("--base-port", type=int, default=7000)
    return parser.parse_args()


if __name__ == "__main__":
    main()
