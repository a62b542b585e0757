"""Counts packets and CPU time from outside, which costs the nodes nothing."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


class Meter:
    def __init__(self, rig):
        self.rig = rig
        self.queues = rig.network.queues()
        self.cpu_s = {}
        self.totals = _machine_totals()
        self.take()

    def take(self):
        """What has been spent since the last call. The lists have an entry for each node."""
        before, self.queues = self.queues, self.rig.network.queues()
        earlier, self.totals = self.totals, _machine_totals()
        nodes = self.rig.nodes

        def rise(name):
            # The kernel's counters have 32 bits.
            return [(self.queues[node][name] - before[node][name]) % 2**32 for node in nodes.nodes]

        return {
            "packets": rise("packets"),
            "dropped": rise("drops"),
            "queued": [self.queues[node]["qlen"] for node in nodes.nodes],
            "node_cpu_s": [self._cpu_s(nodes.processes.get(node)) for node in nodes.nodes],
            "proxy_cpu_s": sum(map(self._cpu_s, list(self.rig.proxies.processes.values()))),
            **{name: total - earlier[name] for name, total in self.totals.items()},
        }

    def each_second(self, began, seconds):
        """Takes readings in the background, and returns a future of their list."""

        def take_all():
            readings = []
            for second in range(seconds):
                sleep_until(began + second + 1)
                if self.rig is None:
                    break
                readings.append(self.take())
            return readings

        return ThreadPoolExecutor(1).submit(take_all)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.rig = None

    def _cpu_s(self, process):
        if process is None:
            return 0
        try:
            # This is clock_getcpuclockid. The ticks of /proc are too coarse for a quiet proxy.
            total = time.clock_gettime(~process.pid << 3 | 2)
        except OSError:
            return 0
        before, self.cpu_s[process] = self.cpu_s.get(process, 0), total
        return round(total - before, 6)


def _machine_totals():
    """These two tell a slow second that was the machine's fault from one that was a queue's."""
    stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:"))))
    return {"stolen_s": stolen_ticks / os.sysconf("SC_CLK_TCK"), "resent": int(tcp["RetransSegs"])}


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))
