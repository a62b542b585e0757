#!/usr/bin/env python3
"""Has a released `pawl` run a small cluster through its life, and archives the folders that it leaves.

Each archive also has `expected.json`, which lists what this script wrote and which passwords it made and revoked.
"""

import argparse
import base64
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from launcher import PawlNodes  # noqa: E402

HIGHEST_VERSION = 2**63 - 1
# Once node 8 has replaced node 0.
REPLICAS = [1, 2, 3, 4, 8]

Register = tuple[bytes, int, bytes | None]


def wait_for(what: str, holds: Callable[[], object], pause: float = 0.05) -> None:
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(pause)


def encoded(data: bytes) -> str:
    return base64.b64encode(data).decode()


def without_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


class Cluster(PawlNodes):
    binary: Any

    def __init__(self, folder: Path, args: argparse.Namespace) -> None:
        super().__init__(folder, args.base_port, 8)
        self.args = args
        self.binary = args.planned_by or args.pawl
        self.registers: dict[bytes, dict[str, object]] = {}
        self.hashes: dict[str, dict[str, str]] = {}
        self.logins: list[dict[str, object]] = []

    def form(self) -> None:
        placement = self.folder / "placement.json"
        placement.write_text(json.dumps([{"replicas": [0, 1, 2, 3, 4], "notaries": [5, 6, 7]}] * 2))
        self.plan("--racks", "a,a,a,b,c,d,e,f", "--placement", placement, *["--clone-safe"] * self.args.clone_safe)
        super().form()
        wait_for("every member", self.is_whole)
        self.note_login("writer", "writer")
        self.note_login("reader", "reader")

    def attempt(self, *words: str) -> bool:
        return subprocess.run([self.binary, *words, "--dir", self.dir], capture_output=True).returncode == 0

    def expect(self, key: bytes, version: int, value: bytes | None) -> None:
        self.registers[key] = {"key": encoded(key), "version": version, "value": None if value is None else encoded(value), "lost": False}

    def write(self, *registers: Register) -> None:
        lines = ""
        for key, version, value in registers:
            line: dict[str, object] = {"key_base64": encoded(key)}
            line |= {"version": version} if version else {}
            line |= {"deleted": True} if value is None else {"value_base64": encoded(value)}
            lines += json.dumps(line) + "\n"
            self.expect(key, version, value)
        self.pawl("import", input=lines)

    def write_some(self, stage: bytes) -> None:
        """Writes each kind of register, and replaces some, so that the disks hold older records too."""
        self.write(*((b"%s:%d" % (stage, n), n % 2, b"first") for n in range(12)))
        self.write(*((b"%s:%d" % (stage, n), n % 2 * 7, b"second of %d" % n if n < 4 else None) for n in range(8)))
        self.write((b"last stage", 0, stage), (b"last stage, versioned", len(self.registers), stage))
        if self.args.hashes:
            self.write_hash(f"hash of {stage.decode()}", 0, {"key": "cl\u00e9", "": "empty name", "empty value": ""})
            self.write_hash("last hash", len(self.registers), {stage.decode(): "on"})

    def write_hash(self, key: str, version: int, fields: dict[str, str]) -> None:
        line: dict[str, object] = {"key": key, "fields": fields}
        line |= {"version": version} if version else {}
        self.pawl("import", input=json.dumps(line) + "\n")
        self.hashes[key] = fields

    def note_login(self, user: str, role: str, prefix: str = "") -> dict[str, object]:
        password = (self.dir / "clients" / f"{user}.password").read_text().strip()
        self.logins.append({"user": user, "password": password, "role": role, "prefix": prefix, "revoked": False})
        return self.logins[-1]

    def user(self, *words: str) -> None:
        wait_for(f"user {words}", lambda: self.attempt("user", *words))

    def add_user(self, name: str, role: str, prefix: str = "") -> dict[str, object]:
        self.user("add", name, "--role", role, *(["--prefix", prefix] if prefix else []))
        return self.note_login(name, role, prefix)

    def change_users(self, stage: str) -> None:
        self.add_user(f"{stage}-confined", "writer", "m:{acme}:")
        self.add_user(f"{stage}-removed", "writer")["revoked"] = True
        self.user("remove", f"{stage}-removed")
        self.add_user(f"{stage}-rotated", "writer")["revoked"] = True
        self.user("rotate", f"{stage}-rotated")
        self.user("rotate", f"{stage}-rotated", "--finish")
        self.note_login(f"{stage}-rotated", "writer")
        self.add_user(f"{stage}-rotating", "reader")
        self.user("rotate", f"{stage}-rotating")
        self.note_login(f"{stage}-rotating", "reader")

    def replace_node_0(self) -> None:
        self.pawl("add", "--rack", "a")
        self.start(8)
        wait_for("the move", lambda: self.attempt("retire", "--node", "0", "--yes"))
        self.kill(0)
        self.nodes = range(1, 9)
        assert all(sorted(replica["node"] for replica in shard["replicas"]) == REPLICAS for shard in self.shards())

    def shards(self) -> list[dict[str, Any]]:
        return list(json.loads(self.pawl("status", "--json"))["shards"])

    def lose_values(self) -> None:
        """Rolls back every disk once the notaries hold only tags, which leaves bare tags on the disks."""
        lost: list[Register] = [(b"lost", 0, b"gone"), (b"lost, versioned", 5, b"gone")]
        self.write((b"lost", 0, b"retired"), (b"lost, versioned", 4, b"retired"))
        for node in REPLICAS:
            shutil.copytree(self.state(node), self.folder / f"old-{node}")
        self.write(*lost)
        wait_for("the notaries to forget", lambda: not any(shard.get("kept_values") for shard in self.shards()))
        self.kill(*REPLICAS)
        for node in REPLICAS:
            shutil.rmtree(self.state(node))
            (self.folder / f"old-{node}").rename(self.state(node))
        self.start(*REPLICAS)
        wait_for("the loss", lambda: self.is_whole() and sum(shard["lost"] for shard in self.shards()) == len(lost))
        for key, _, _ in lost:
            self.registers[key]["lost"] = True

    def reset(self, key: str, version: int) -> None:
        self.write((key.encode(), HIGHEST_VERSION, b"mistake"))
        self.pawl("reset", key, "right", "--version", version, "--yes")
        self.expect(key.encode(), version, b"right")
        wait_for("every member", self.is_whole)

    def stop(self) -> None:
        self.pawl("stop")
        for node in self.nodes:
            self.processes.pop(node).wait()

    def come_back(self, *command: str) -> None:
        self.start(*self.nodes)
        time.sleep(2)
        self.pawl(*command)
        wait_for("every member", self.is_whole)

    def erase(self, prefix: str) -> None:
        keys = [b"%s%d" % (prefix.encode(), n) for n in range(8)]
        self.write(*((key, n % 2 * 9, b"erased") for n, key in enumerate(keys)))
        self.pawl("erase", prefix, "--yes")
        for key in keys:
            self.expect(key, 0, None)
        wait_for("every member", self.is_whole)

    def restore(self) -> None:
        """Copies every folder at a stop, goes on writing, and then goes back to the copy."""
        self.stop()
        backup = shutil.copytree(self.dir, self.folder / "backup")
        expected = dict(self.registers), dict(self.hashes)
        self.come_back("resume")
        self.write_some(b"left behind")
        self.kill(*self.nodes)
        shutil.rmtree(self.dir)
        backup.rename(self.dir)
        self.registers, self.hashes = expected
        self.come_back("resume")

    def cut_a_reset_short(self) -> None:
        """Kills the command once its decision is in the ledger."""
        self.write((b"cut short", HIGHEST_VERSION, b"mistake"))

        def is_decided() -> bool:
            return any(shard.get("reset") for shard in json.loads((self.dir / "operator" / "ledgers.json").read_text())["shards"])

        with subprocess.Popen([self.binary, "reset", "cut short", "right", "--version=7", "--yes", "--dir", self.dir]) as command:
            wait_for("the decision", is_decided, pause=0)
            command.kill()
        assert is_decided(), "the reset finished before it could be killed"
        self.expect(b"cut short", 7, b"right")

    def archive(self, state: str, *more: str) -> None:
        expected = {"registers": list(self.registers.values()), "hashes": self.hashes, "logins": self.logins}
        (self.folder / "expected.json").write_text(json.dumps(expected, indent=1))
        with tarfile.open(HERE / f"{self.args.name}-{state}.tar.gz", "x:gz") as archive:
            for name in ["plan", "expected.json", *more]:
                archive.add(self.folder / name, "." if name == "plan" else name, filter=without_owner)


def live(cluster: Cluster, args: argparse.Namespace) -> None:
    cluster.write_some(b"new")
    cluster.write((b"", 0, b"empty key"), (b"empty value", 3, b""), (b"\0\xff\r\n", 0, bytes(range(256))))
    cluster.write((b"k" * 512, HIGHEST_VERSION, b"v" * 4096), ("m:{acme}:cl\u00e9".encode(), 2, b"key-2"))
    cluster.change_users("early")
    ledgers = cluster.dir / "operator" / "ledgers.json"
    first_ledgers = ledgers.read_bytes()
    cluster.reset("reset early", 7)
    cluster.replace_node_0()
    cluster.write_some(b"moved")
    if args.bare_tags:
        cluster.lose_values()

    cluster.stop()
    cluster.binary = args.pawl
    cluster.come_back("resume")
    if args.old_ledger:
        ledgers.write_bytes(first_ledgers)
        cluster.pawl("resume")
    for stage in [b"salvaged once", b"salvaged twice", b"salvaged thrice"]:
        cluster.kill(*cluster.nodes)
        cluster.come_back("salvage", "--yes")
        cluster.write_some(stage)
    cluster.change_users("late")
    cluster.reset("reset late", 7)
    cluster.reset("reset to plain", 0)
    if args.erase_and_restore:
        cluster.erase("m:gone:")
        cluster.restore()
    cluster.write_some(b"before the crash")
    cluster.kill(*cluster.nodes)
    cluster.archive("crashed")

    cluster.come_back("salvage", "--yes")
    cluster.write_some(b"before the stop")
    cluster.pawl("export", cluster.folder / "export.jsonl", *["--skip-lost"] * args.bare_tags)
    cluster.stop()
    cluster.archive("stopped", "export.jsonl")

    if args.cut_reset:
        cluster.come_back("resume")
        cluster.cut_a_reset_short()
        cluster.kill(*cluster.nodes)
        cluster.archive("resetting")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="what the archives' names begin with")
    parser.add_argument("pawl", help="the release's program")
    parser.add_argument("--planned-by", metavar="PAWL", help="an earlier release, which runs the cluster until its first stop")
    parser.add_argument("--bare-tags", action="store_true", help="lose some values, as only release 0.2 can")
    parser.add_argument("--hashes", action="store_true", help="write some hashes too, as releases from 0.4 on can")
    parser.add_argument("--erase-and-restore", action="store_true", help="as releases from 0.4 on can")
    parser.add_argument("--old-ledger", action="store_true", help="after the first resume, have the first ledger catch up")
    parser.add_argument("--clone-safe", action="store_true")
    parser.add_argument("--cut-reset", action="store_true", help="also archive the cluster in the middle of a reset")
    parser.add_argument("--base-port", type=int, default=7000)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), args) as cluster:
        live(cluster, args)


if __name__ == "__main__":
    main()
