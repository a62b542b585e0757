#!/usr/bin/env python3
"""Has a released `pawl` run a small cluster through its life, and archives the folders that it leaves.

Each archive also has `expected.json`, which lists what this script wrote and which passwords it made and revoked.
"""

import argparse
import base64
import json
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from launcher import PawlNodes  # noqa: E402

HIGHEST_VERSION = 2**63 - 1
# Once node 8 has replaced node 0.
REPLICAS = [1, 2, 3, 4, 8]
# So that even root cannot read a file whose mode is 0.
UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
# A node forgets a tombstone in about a minute.
PATIENCE_S = 150

Register = tuple[bytes, int, bytes | None]


def wait_for(what: str, holds: Callable[[], object], pause: float = 0.05) -> None:
    deadline = time.monotonic() + PATIENCE_S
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
        self.under: list[str] = []

    def command(self, node: int) -> list[object]:
        return [*self.under, *super().command(node)]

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
        self.pawl("add", "--rack", "a", *["--spare"] * self.args.keeper)
        self.start(8)
        if self.args.keeper:
            self.kill(0)
            wait_for("the replacement", lambda: self.attempt("replace", "--node", "0", "--yes"))
        else:
            wait_for("the move", lambda: self.attempt("retire", "--node", "0", "--yes"))
            self.kill(0)
        self.nodes = range(1, 9)
        # A spare takes the number of the node that it replaces.
        numbers = [0, 1, 2, 3, 4] if self.args.keeper else REPLICAS
        assert all(sorted(replica["node"] for replica in shard["replicas"]) == numbers for shard in self.shards())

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
        self.come_back("resume", "--accept-old-folder")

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

    def cut_a_salvage_short(self) -> None:
        """Kills the command once the replicas have gathered, while it flushes the ledger that it must save before it vouches."""
        self.start(*self.nodes)
        time.sleep(2)
        private = self.dir / "operator"

        def is_gathering() -> bool:
            return any(shard["unvouched"] for shard in json.loads((private / "ledgers.json").read_text())["shards"])

        def log_sizes() -> dict[Path, int]:
            sizes = {}
            for path in self.dir.glob("node-*/state/*.seg"):
                with suppress(FileNotFoundError):
                    sizes[path] = 0 if "checkpoint" in path.name else len(path.read_bytes().rstrip(b"\0"))
            return sizes

        def have_lifted(before: dict[Path, int]) -> bool:
            return len({path.parent for path, size in log_sizes().items() if size > before.get(path, 0) + 1000}) >= 4

        slowly = ["strace", "-D", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=800ms"]
        with subprocess.Popen([*slowly, self.binary, "salvage", "--yes", "--accept-loss", "--dir", self.dir]) as command:
            wait_for("the order to gather", is_gathering)
            before = log_sizes()
            wait_for("the lifted records", lambda: have_lifted(before))
            command.kill()
        assert is_gathering(), "the salvage has vouched"

    def copy_disks(self, folder: Path, nodes: list[int]) -> None:
        for node in nodes:
            shutil.copytree(self.state(node), folder / str(node))

    def put_back_disks(self, folder: Path) -> None:
        for disk in folder.iterdir():
            shutil.rmtree(self.state(int(disk.name)))
            shutil.copytree(disk, self.state(int(disk.name)))

    def await_forgetting(self) -> None:
        """Until no replica has a plain tombstone."""
        kept = sum(it["version"] != 0 or it["value"] is not None for it in self.registers.values()) + len(self.hashes)

        def held(node: int) -> float:
            with urllib.request.urlopen(f"http://{self.http(node)}/metrics") as page:
                return sum(float(line.split()[1]) for line in page if line.startswith(b"pawl_registers "))

        wait_for("the tombstones to go", lambda: all(held(node) == kept for node in REPLICAS), pause=1)

    def fail_conditions(self, keys: list[bytes]) -> None:
        """A write that changes nothing stores a copy of the record, if its replicas have restarted since that was written."""
        for node in REPLICAS:
            self.kill(node)
            self.start(node)
            wait_for("every member", self.is_whole)
        path = self.folder / "proxy.sock"
        self.launch("proxy", [self.binary, "proxy", "--dir", self.dir, "--listen", path], None)
        wait_for("the proxy", path.exists)
        time.sleep(1)
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(str(path))
            for key in keys * 2:
                client.sendall(b"*4\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$5\r\nother\r\n$2\r\nNX\r\n" % (len(key), key))
                assert (reply := client.recv(1000)) == b"$-1\r\n", reply
        self.kill("proxy")
        path.unlink()

    def archive(self, state: str, *more: str, **notes: object) -> None:
        expected = {"registers": list(self.registers.values()), "hashes": self.hashes, "logins": self.logins, **notes}
        (self.folder / "expected.json").write_text(json.dumps(expected, indent=1))
        with tarfile.open(HERE / f"{self.args.name}-{state}.tar.gz", "x:gz") as archive:
            for name in ["plan", "expected.json", *more]:
                archive.add(self.folder / name, "." if name == "plan" else name, filter=without_owner)


class Mistake:
    """A salvage that misses some acknowledged writes, and the `--redo` that brings them back."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name = cluster, name
        # The tags put the keys in both shards.
        self.prefixes = [f"{name}:{{{tag}}}:".encode() for tag in "ab"]
        self.write((b"versioned", 1, b"retired"), (b"plain", 0, b"retired"), (b"deleted", 0, b"retired"), (b"deleted since", 0, b"retired"))
        self.missed: dict[bytes, dict[str, object]] = {}
        self.since: list[bytes] = []

    def keys(self, name: bytes) -> list[bytes]:
        return [prefix + name for prefix in self.prefixes]

    def write(self, *registers: Register) -> list[bytes]:
        written = [(key, version, value) for name, version, value in registers for key in self.keys(name)]
        self.cluster.write(*written)
        return [key for key, _, _ in written]

    def write_what_will_be_missed(self) -> None:
        for key in self.keys(b"new") + self.keys(b"new, versioned"):
            self.cluster.expect(key, 0, None)
        before = dict(self.cluster.registers)
        keys = self.write((b"versioned", 2, b"right"), (b"plain", 0, b"right"), (b"deleted", 0, None))
        keys += self.write((b"new", 0, b"right"), (b"new, versioned", 3, b"right"))
        self.missed = {key: self.cluster.registers[key] for key in keys}
        self.cluster.registers = before

    def go_on(self) -> None:
        """Leaves new records, sets of forgotten keys and copies on the disks."""
        self.since = self.write((b"written since", 0, b"new"), (b"written since, versioned", 4, b"new"), (b"deleted since", 0, None))
        self.cluster.await_forgetting()
        self.cluster.fail_conditions(self.keys(b"plain"))

    def archive(self, state: str, *more: str) -> None:
        self.cluster.archive(state, *more, missed=list(self.missed.values()), written_since=[encoded(it) for it in self.since])

    def redo(self) -> None:
        self.cluster.come_back("salvage", "--yes", "--accept-loss", "--redo", "--revive-deleted")
        self.cluster.registers |= self.missed
        self.write((b"deleted since", 0, None))


def salvage_despite_unread_files(cluster: Cluster) -> None:
    """Four replicas cannot open their files, and the fifth was off for the last writes."""
    *unread, laggard = REPLICAS
    mistake = Mistake(cluster, "unread")
    time.sleep(1)
    cluster.kill(laggard)
    mistake.write_what_will_be_missed()
    cluster.kill(*cluster.processes)
    files = [path for node in unread for path in cluster.state(node).glob("*.seg")]
    for path in files:
        path.chmod(0)
    cluster.under = UNPRIVILEGED
    cluster.come_back("salvage", "--yes", "--accept-loss", "--despite-unread-files")
    mistake.go_on()
    cluster.kill(*cluster.nodes)
    cluster.under = []
    for path in files:
        path.chmod(0o600)
    mistake.archive("unread-files")
    mistake.redo()


def salvage_from_wrong_disks(cluster: Cluster) -> None:
    mistake = Mistake(cluster, "wrong")
    wrong, right = cluster.folder / "wrong-disks", cluster.folder / "right-disks"
    cluster.stop()
    cluster.copy_disks(wrong, REPLICAS)
    cluster.come_back("resume")
    mistake.write_what_will_be_missed()
    time.sleep(1)
    cluster.kill(*cluster.nodes)
    # They are in two racks, so they are enough for a salvage.
    cluster.copy_disks(right, [3, 4])

    cluster.put_back_disks(wrong)
    cluster.cut_a_salvage_short()
    cluster.kill(*cluster.nodes)
    mistake.archive("salvaging", right.name)

    cluster.come_back("salvage", "--yes", "--accept-loss")
    mistake.go_on()
    cluster.kill(*cluster.nodes)
    mistake.archive("wrong-disks", right.name)
    cluster.put_back_disks(right)
    mistake.redo()


def salvage_without_a_disk(cluster: Cluster) -> None:
    """The only disk with the last writes is off, and its node keeps it when it returns. Then a keeper takes notes."""
    absent, others = 4, [node for node in cluster.nodes if node != 4]
    present = [node for node in REPLICAS if node != absent]
    mistake = Mistake(cluster, "absent")
    wrong, behind = cluster.folder / "before-the-writes", cluster.folder / "behind-notes"
    cluster.stop()
    cluster.copy_disks(wrong, present)
    cluster.come_back("resume")
    mistake.write_what_will_be_missed()
    time.sleep(1)
    cluster.kill(*cluster.nodes)
    cluster.put_back_disks(wrong)
    cluster.start(*others)
    time.sleep(2)
    cluster.pawl("salvage", "--yes", "--accept-loss")
    for node in others:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    mistake.archive("absent-disk")
    for node in others:
        cluster.processes[node].send_signal(signal.SIGCONT)

    cluster.start(absent)
    wait_for("every member", cluster.is_whole)
    assert list(cluster.state(absent).glob("*.keeps"))
    cluster.launch("keeper", [cluster.binary, "keep", "--dir", cluster.dir], None)
    time.sleep(2)
    cluster.copy_disks(behind, REPLICAS)
    mistake.since = mistake.write((b"written since", 0, b"new"), (b"written since, versioned", 4, b"new"))
    time.sleep(3)
    cluster.kill(*cluster.processes)
    mistake.archive("kept-disk", behind.name)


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
    if args.mistakes:
        salvage_despite_unread_files(cluster)
        salvage_from_wrong_disks(cluster)
        cluster.await_forgetting()
        cluster.fail_conditions([b"last stage"])
    cluster.write_some(b"before the crash")
    cluster.kill(*cluster.nodes)
    cluster.archive("crashed")

    cluster.come_back("salvage", "--yes")
    cluster.write_some(b"before the stop")
    cluster.pawl("export", cluster.folder / "export.jsonl", *["--skip-lost"] * args.bare_tags)
    cluster.stop()
    cluster.archive("stopped", "export.jsonl")

    if args.keeper:
        cluster.come_back("resume")
        salvage_without_a_disk(cluster)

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
    ending = parser.add_mutually_exclusive_group()
    ending.add_argument("--cut-reset", action="store_true", help="also archive the cluster in the middle of a reset")
    ending.add_argument("--keeper", action="store_true", help="replace node 0 with a spare, and archive a kept disk and the notes")
    parser.add_argument("--mistakes", action="store_true", help="salvage wrongly twice, archive that, and redo each. It needs root")
    parser.add_argument("--base-port", type=int, default=7000)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), args) as cluster:
        live(cluster, args)


if __name__ == "__main__":
    main()
