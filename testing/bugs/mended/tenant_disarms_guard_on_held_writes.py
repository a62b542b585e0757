"""A writer that was limited to one prefix named a counter of 2^63 in a direct call on its own key. After that, another
user's held HSET replaced that same client's later one.

A client names a counter only among a write's earlier attempts, or in the offer that it accepts. This tenant forges
both, and accepts whatever it is offered. In the control its counter is the time.
"""

import asyncio
import os
import struct
import threading
import time

from rig import CONTROL, Error, main, say, short, until

OLD = "old".ljust(4000, ".")
WRITE, PUT_IF_ABSENT, OUTCOMES = 7, 5, range(3, 14)


class Gates:
    """Relays that, while shut, hold every connection that carries a call as long as the old value."""

    is_shut = False

    def __init__(self, hosts):
        self.hosts = hosts
        threading.Thread(target=lambda: asyncio.run(self.listen()), daemon=True).start()

    async def listen(self):
        servers = [await asyncio.start_server(self.serve, "0.0.0.0", port) for port in self.hosts]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    async def serve(self, reader, writer):
        port = writer.get_extra_info("sockname")[1]
        try:
            far_reader, far_writer = await asyncio.open_connection(self.hosts[port], port)
        except OSError:
            return writer.close()
        await asyncio.gather(self.carry(reader, far_writer), self.carry(far_reader, writer))

    async def carry(self, reader, writer):
        is_call = writer.get_extra_info("peername")[1] in self.hosts
        try:
            while data := await reader.read(1 << 20):
                was_held = False
                while is_call and self.is_shut and len(data) >= len(OLD):
                    was_held = True
                    await asyncio.sleep(0.01)
                writer.write(data)
                # The node must see the call before it sees that its sender has hung up.
                await asyncio.sleep(0.2 * was_held)
        except OSError:
            pass
        writer.close()


def set_if_absent(client, number, accepts=b"", attempts=()):
    """As the library sends SET NX, in the first epoch of shard 0. Returns the outcome."""
    key = b"tenant:key"
    call = struct.pack("<QHQBH", number, 0, 0, WRITE, len(key)) + key + struct.pack("<QBQQ", 0, 1, 1, 1)
    call += bytes([bool(accepts)]) + accepts + struct.pack("<I", len(attempts)) + b"".join(attempts)
    call += struct.pack("<BBH", PUT_IF_ABSENT, 1, 1) + b"v\0"
    client.sock.sendall(struct.pack("<I", len(call)) + call)
    while True:
        reply = client.file.read(struct.unpack("<I", client.file.read(4))[0])
        if reply[:8] == struct.pack("<Q", number) and reply[8] in OUTCOMES:
            return reply[8:]


def forge(rig):
    rig.must("user", "add", "tenant", "--role", "writer", "--prefix", "tenant:")
    client, numbers = rig.client(0, "tenant", timeout=30), iter(range(1, 1 << 30))
    client.send("PAWL.DIRECT", 7)
    client.file.read(int(client.file.readline()[1:]) + 2)
    forged = struct.pack("<Q", int(time.time() * 1e6) if CONTROL else 1 << 63) + os.urandom(16)

    def write(attempts=(), accepting=lambda offer: offer):
        outcome = set_if_absent(client, next(numbers), attempts=attempts)
        # Only an offer is so long. It begins with its proposal and its place.
        if len(outcome) > 33:
            outcome = set_if_absent(client, next(numbers), accepting(outcome[1:33]), attempts)
        say("the tenant's call ends with", outcome.hex())

    write(accepting=lambda offer: forged + offer[24:])
    write([forged])
    assert until(lambda: write() or rig.ask(0, "GET", "tenant:key") == "v", 30), "the calls are not understood"
    write([forged])


def scenario(rig):
    rig.form()
    forge(rig)
    behind_gates = rig.machine(20)
    gates = rig.relay([20], rig.nodes, Gates)
    for _ in range(16):
        rig.ask(0, "SET", "warm", "value")
        time.sleep(0.5)
    results = [has_old_value_won(rig, gates, behind_gates, f"victim-{trial}") for trial in range(4)]
    assert results != [None] * 4, "no write was held"
    return any(results)


def has_old_value_won(rig, gates, machine, key):
    process, victim = rig.proxy(key, on=machine)
    victim.sock.settimeout(30)
    for value in ("first", "second"):
        assert until(lambda value=value: victim("HSET", key, "field", value) in (0, 1), 20)
    gates.is_shut = True
    reply, has_won = victim("HSET", key, "field", OLD), None
    if isinstance(reply, Error) and reply.startswith(("UNCERTAIN", "TRYAGAIN")):
        assert until(lambda: victim("HSET", key, "field", "new") == 0 and victim("HGET", key, "field") == "new", 10)
        gates.is_shut = False
        has_won = until(lambda: victim("HGET", key, "field") == OLD, 1.5)
    gates.is_shut = False
    say(f"a held HSET: {str(reply)[:9]}. After its release:", short(victim("HGET", key, "field")))
    process.kill()
    return has_won


main(scenario)
