"""The processes under test: the nodes, and the crowd of proxies."""

import asyncio
import contextlib
import os
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import cores
import size
from launcher import PawlNodes, Servers, joined, spawn
from network import gid

# So that nothing outlives a harness that is killed. The signal comes when the *thread* that
# started the process ends, so only the main thread may start one.
TIED = ["setpriv", "--pdeathsig", "KILL"]
PATIENCE_S = 90


def zone(node):
    return f"zone-{node % cores.ZONE_COUNT}"


class Nodes(PawlNodes):
    def __init__(self, folder, binary, instances):
        super().__init__(folder, base_port=7000, count=size.NODES)
        self.binary = binary
        # So the instances keep covers, as ten times as many do under the limit on open files.
        if instances:
            self.node_flags = "--max-clients", round(instances * size.COVER_ROOM)

    def form(self):
        shards = 10 * size.NODES
        self.plan("--shards", shards, "--notaries", 3, "--racks", joined(map(zone, self.nodes)))
        super().form()

    def command(self, node):
        return [*TIED, "--regid", gid(node), "--clear-groups", *super().command(node)]

    def cores(self, node):
        return cores.of_node(node)

    def page(self, node, path):
        """None unless the node answers 200. Each call costs it packets."""
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://{self.http(node)}{path}", timeout=5) as reply:
                return reply.read().decode()
        except OSError:
            return None

    def metrics(self, nodes):
        with ThreadPoolExecutor(len(nodes)) as pool:
            return list(pool.map(lambda node: self.page(node, "/metrics"), nodes))

    def add(self):
        node = len(self.nodes)
        self.pawl("add", "--rack", zone(node))
        self.start(node)
        self.nodes = range(node + 1)


class Proxies(Servers):
    def __init__(self, folder, binary, plan, count):
        super().__init__(folder, base_port=10_000, count=count)
        self.binary = binary
        self.plan = plan

    def form(self):
        with self.held(self.nodes) as release:
            release()
        self.seconds_to_serve(self.nodes)

    def command(self, proxy):
        address = f"127.0.0.1:{self.port(proxy)}"
        return [self.binary, "proxy", "--dir", self.plan, "--listen", address]

    def cores(self, proxy):
        return cores.PROXIES

    @contextlib.contextmanager
    def held(self, proxies):
        """Making many processes takes time, so this does it first, and yields what starts them."""
        waiting = {}
        wait = [*TIED, "sh", "-c", 'read _; exec "$@"', "sh"]
        reading, writing = os.pipe()

        def release():
            self.processes |= waiting
            waiting.clear()
            gate.close()

        with open(reading) as stdin, open(writing, "w") as gate:
            try:
                with open(self.folder / "proxies.log", "a") as log:
                    for proxy in proxies:
                        command, own = [*wait, *self.command(proxy)], self.cores(proxy)
                        waiting[proxy] = spawn(command, own, stdin=stdin, stdout=log, stderr=log)
                yield release
            finally:
                for process in waiting.values():
                    process.kill()
                    process.wait()

    def seconds_to_serve(self, proxies):
        """Waits until each has served a read, and returns how long each took."""
        began = time.monotonic()

        async def time_one(proxy):
            while not await self._serves(proxy):
                await asyncio.sleep(0.1)
            return time.monotonic() - began

        async def time_all():
            return await asyncio.wait_for(asyncio.gather(*map(time_one, proxies)), PATIENCE_S)

        try:
            return asyncio.run(time_all())
        except asyncio.TimeoutError:
            raise TimeoutError(f"some proxy served no read within {PATIENCE_S} s") from None

    async def _serves(self, proxy):
        """Each asks for a key of its own, which nobody writes, so that no shard is made hot."""
        key = f"absent:{proxy}"
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", self.port(proxy))
            try:
                writer.write(f"*2\r\n$3\r\nGET\r\n${len(key)}\r\n{key}\r\n".encode())
                return await reader.readline() == b"$-1\r\n"
            finally:
                writer.close()
        except OSError:
            return False
