"""`pawl export` succeeds, and leaves out a register that has had a version since before it began.

Nodes 0 to 4 are the replicas. No node stops and no packet is lost: some are delayed, for under a second.
The export's machine reaches only node 5, so that the script knows where its read goes.
In the control no write of a higher version is under way. The defence is the default, unless --trust-single-copies is given.
"""

import asyncio
import json
import os
import threading
import time

from piperig import Gates
from rig import CONTROL, flag, ip, main, option, say, sh, until

REPLICAS = [0, 1, 2, 3, 4]
READER, DELETER, REPEATER, WRITER = COORDINATORS = [5, 6, 7, 8]
NODES = list(range(9 if flag("trust-single-copies") else 11))
PAUSE = option("pause", 0.04)
EXPORTER, PORT, KEY_BYTES = 50, 7000 + 3 * READER, 500


class Latch:
    """Between the export and its node. It delays the export's read, which it knows by the size of the key."""

    def __init__(self, gates):
        self.gates, self.caught, self.opened = gates, threading.Event(), None
        asyncio.run_coroutine_threadsafe(asyncio.start_server(self.serve, "0.0.0.0", PORT), gates.loop).result()
        chain = f"type nat hook prerouting priority -101; ip saddr {ip(EXPORTER)} tcp dport {PORT} redirect;"
        sh("nft", "-f", "-", input=f"table ip latch {{\nchain prerouting {{ {chain} }}\n}}\n")

    async def serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection(ip(READER), PORT)
        await asyncio.gather(self.pump(reader, far_writer, True), self.pump(far_reader, writer, False), return_exceptions=True)

    async def pump(self, reader, writer, may_catch):
        total = 0
        while data := await reader.read(1 << 16):
            if may_catch and total > 2000 and KEY_BYTES < len(data) < KEY_BYTES + 80 and not self.caught.is_set():
                self.opened = asyncio.Event()
                self.caught.set()
                await self.opened.wait()
            total += len(data)
            writer.write(data)
        writer.close()

    def open(self):
        self.gates.do(self.opened.set)


def attempt(rig, gates, latch, clients, prefix):
    key, path = prefix.ljust(KEY_BYTES, "."), rig.root / "export.jsonl"
    assert until(lambda: clients[DELETER]("SET", prefix + "other", "x") == "OK", 10)
    assert until(lambda: clients[DELETER]("PAWL.SET", key, 5, "old") == "OK", 10)
    for node in COORDINATORS:
        clients[node]("PAWL.SET", f"warm:{key}:{node}", 1, "up")
    time.sleep(PAUSE)
    latch.caught.clear()
    export = rig.begin("export", path, "--prefix", prefix, on=rig.machine(EXPORTER))
    until(lambda: latch.caught.is_set() or export.poll() is not None, 10, 0.002)
    if not latch.caught.is_set():
        export.wait()
        return False
    gates.hold(REPLICAS, COORDINATORS)

    # The delete of version 7 is stored and confirmed by replicas 0 to 3. Their confirmations are slow.
    clients[DELETER].send("PAWL.DEL", key, 7)
    for _ in ("query", "store"):
        time.sleep(PAUSE)
        gates.hold([DELETER], [4])
        gates.step(REPLICAS, [DELETER])
    time.sleep(PAUSE / 2)

    # The same delete comes to another node, and gets promises. A write of version 12 gets as far as replica 0.
    clients[REPEATER].send("PAWL.DEL", key, 7)
    if not CONTROL:
        clients[WRITER].send("PAWL.SET", key, 12, "new")
    time.sleep(2 * PAUSE)
    gates.hold([WRITER], REPLICAS[1:])
    gates.step(REPLICAS, [WRITER])

    # The read tries to finish the delete, and replica 4 says that it is outbid. So it queries at version 7.
    latch.open()
    time.sleep(2 * PAUSE)
    gates.step(REPLICAS, [READER])
    time.sleep(PAUSE / 2)
    gates.step([4], [READER])
    time.sleep(option("wait", 0.4))

    # The delete ends and settles.
    gates.release(REPLICAS, [DELETER])
    deleted = clients[DELETER].reply()
    time.sleep(PAUSE / 2)
    # Replicas 0 and 1 answer that query, so the reader queries at version 12. Replicas 2 and 3 answer that.
    gates.step([0, 1], [READER])
    time.sleep(0.15)
    gates.step([2, 3], [READER])
    time.sleep(PAUSE)

    gates.release(NODES, NODES)
    code = export.wait()
    saved = [it for it in map(json.loads, path.read_text().splitlines() if code == 0 else []) if it.get("key") == key]
    saved = [f"version {it.get('version')}" for it in saved]
    others = [clients[node].reply() for node in ([REPEATER] if CONTROL else [REPEATER, WRITER])]
    say(f"PAWL.SET 5: OK; PAWL.DEL 7: {deleted}; export: exit {code}, with {saved or 'no line for the key'}")
    say(f"the other writes: {[it[:5] for it in others]}")
    return code == 0 and not saved


def scenario(rig):
    gates = Gates(NODES)
    (rig.root / "replicas").write_text(json.dumps([REPLICAS]))
    flags = ["--placement", rig.root / "replicas", "--notaries", 0, *["--trust-single-copies"] * flag("trust-single-copies")]
    start = rig.start
    rig.start = lambda *nodes: start(*nodes, flags=["--workers", 1])
    rig.form("abcdefghijk"[: len(NODES)], flags=flags)
    clients = {node: rig.client(node, timeout=8) for node in COORDINATORS}
    latch = Latch(gates)
    rig.rule(f"ip saddr {ip(EXPORTER)} tcp dport != {PORT} reject with tcp reset")
    for number in range(option("attempts", 40 if CONTROL else 60)):
        for node, client in clients.items():
            client("SET", f"mark{node}", "x")
            marks = [("SET", f"mark{node}:{it}", "x" * 4000) for it in range(12)]
            gates.mark(node, lambda client=client, marks=marks: client.many(marks))
        if attempt(rig, gates, latch, clients, f"key{number}:"):
            return True
    assert rig.metrics(READER)['pawl_reads_total{path="finishing"}'] > 0 or CONTROL, "no read had to finish a write"
    return False


os.environ["TMPDIR"] = "/dev/shm"  # The rig's own, so that no flush is slow.
main(scenario, 140)
