"""A relay between the rig's nodes that can delay one direction of a TCP connection, or cut a pair off. It changes and reorders nothing."""

import asyncio
import socket
import threading
import time

from rig import ip, sh


class Pipe:
    def __init__(self, source, target, writer):
        self.source, self.target, self.writer = source, target, writer
        self.waiting, self.bytes, self.is_for_requests, self.twin = b"", 0, False, None


class Gates:
    """Make it before the cluster starts. Only the connections that `mark` has found are ever delayed, so heartbeats pass."""

    def __init__(self, nodes):
        self.pipes, self.held, self.loop = [], set(), asyncio.new_event_loop()
        self.cuts, self.delays = set(), {}
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        for node in nodes:
            def serve(reader, writer, node=node):
                return self.serve(node, reader, writer)
            asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, "0.0.0.0", 7001 + 3 * node), self.loop).result()
        ports = ",".join(str(7001 + 3 * node) for node in nodes)
        chain = f"type nat hook prerouting priority -100; tcp dport {{{ports}}} redirect;"
        sh("nft", "-f", "-", input=f"table ip gates {{\nchain prerouting {{ {chain} }}\n}}\n")

    async def serve(self, node, reader, writer):
        caller = int(writer.get_extra_info("peername")[0].split(".")[2])
        if (caller, node) in self.cuts:
            return writer.close()
        try:
            far_reader, far_writer = await asyncio.open_connection(ip(node), 7001 + 3 * node)
        except OSError:
            return writer.close()
        for end in (writer, far_writer):
            end.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        out, back = Pipe(caller, node, far_writer), Pipe(node, caller, writer)
        out.twin, back.twin = back, out
        self.pipes += [out, back]
        await asyncio.gather(self.pump(reader, out), self.pump(far_reader, back))

    async def pump(self, reader, pipe):
        try:
            while data := await reader.read(1 << 16):
                if delay := self.delays.get((pipe.source, pipe.target)):
                    await asyncio.sleep(delay)
                pipe.bytes += len(data)
                pipe.waiting += data
                if not (pipe.is_for_requests and (pipe.source, pipe.target) in self.held):
                    self.flush(pipe)
        except OSError:
            pass
        self.flush(pipe)
        pipe.writer.close()

    @staticmethod
    def flush(pipe):
        if pipe.waiting and not pipe.writer.is_closing():
            pipe.writer.write(pipe.waiting)
        pipe.waiting = b""

    def do(self, action):
        async def run():
            return action()

        return asyncio.run_coroutine_threadsafe(run(), self.loop).result()

    def mark(self, node, write):
        """Finds a node's connections for requests, as those that carry what `write` sends: 40 KB or more."""
        before = {pipe: pipe.bytes for pipe in self.pipes}
        write()
        time.sleep(0.05)
        for pipe, count in before.items():
            if pipe.source == node and pipe.bytes - count >= 40_000:
                pipe.is_for_requests = pipe.twin.is_for_requests = True

    def hold(self, sources, targets):
        self.do(lambda: self.held.update((a, b) for a in sources for b in targets))

    def step(self, sources, targets):
        """Delivers what waits now, and goes on holding what follows."""
        self.do(lambda: [self.flush(it) for it in self.pipes if it.source in sources and it.target in targets])

    def release(self, sources, targets):
        self.do(lambda: self.held.difference_update((a, b) for a in sources for b in targets))
        self.step(sources, targets)

    def cut(self, side, rest):
        """Breaks their connections, with whatever waits in them, and refuses new ones."""

        def action():
            self.cuts.update(pair for a in side for b in rest for pair in ((a, b), (b, a)))
            for pipe in self.pipes:
                if (pipe.source, pipe.target) in self.cuts:
                    pipe.waiting = b""
                    pipe.writer.close()

        self.do(action)

    def mend(self):
        self.do(lambda: (self.cuts.clear(), self.held.clear()))

    def waiting(self, source, target):
        return sum(len(it.waiting) for it in self.pipes if (it.source, it.target) == (source, target))
