"""After a rack has restarted, a hot key's plain writes go on failing, if each library instance keeps only a few nodes.

Instances do that from 4,096 clients a node, or half of --max-clients. A low limit stands in for the crowd here. They then give
one key's writes to different coordinators. In the control the limit is high, so they keep every node and all choose the same one.
`--no-fault` keeps the low limit and leaves the restart out.
"""

import time

from loadrig import CLIENTS, Bench, Idleness, registers
from rig import CONTROL, flag, main, option, say

RACK, KILLED_AT, RESTARTED_AT, PROMISED, SECONDS = range(4), 10, 13, 10, option("seconds", 45)


def scenario(rig):
    nodes, instances = range(12), 120
    limit = ["--max-clients", 2000 if CONTROL else 56]
    rig.relay([*nodes, CLIENTS], nodes).round_trip = option("ms", 20) / 1000
    start = rig.start
    rig.start = lambda *nodes: start(*nodes, flags=limit)
    rig.form("aaaabbbbcccc", shards=12)
    workload = f"merchants = 1\nreads_per_s = {option('reads', 100)}\nwrites_per_s = {option('writes', 70)}\n" + registers(fence=False)
    bench = Bench(rig, SECONDS, workload, "--instances", instances, "--ramp", 3, lead=8)
    bench.at(KILLED_AT)
    say("clients of each node:", *(int(rig.metrics(it)["pawl_clients"]) for it in nodes))
    if not flag("no-fault"):
        rig.kill(*RACK)
        bench.at(RESTARTED_AT)
        rig.start(*RACK)
        assert rig.await_ready(*RACK)
        say(f"the rack was ready {time.time() - bench.start_at - RESTARTED_AT:.1f} s after its restart")
    bench.at(RESTARTED_AT + PROMISED)
    idleness = Idleness()
    def counts():
        return [rig.metrics(it)["pawl_write_duration_seconds_count"] for it in nodes]
    before = counts()
    bench.at(SECONDS - 1)
    say("writes ended at each node:", *(int(now - then) for now, then in zip(counts(), before, strict=False)), f"; {idleness}")
    bench.wait()
    say("failed writes by second:", *(it["failed"] for it in bench.report["write_timeline"]))
    say("before the fault:", bench.span("write", 0, KILLED_AT - 2)[1])
    share, text = bench.span("write", RESTARTED_AT + PROMISED, SECONDS)
    say(f"from {PROMISED} s after the restart:", text)
    return share > 0.01


main(scenario)
