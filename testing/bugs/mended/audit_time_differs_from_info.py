"""Through the proxy, a plain write's time in the audit log is not its time in PAWL.INFO. With --control it goes to a node."""

import json
import signal

from rig import CONTROL, main, say, until


def scenario(rig):
    start = rig.start
    rig.start = lambda *nodes: [start(n, flags=["--audit-log", rig.root / f"audit-{n}.jsonl"]) for n in nodes]
    rig.form()
    client = rig.client(0) if CONTROL else rig.proxy("proxy")[1]
    assert until(lambda: client("SET", "first", "v") == "OK", 20)
    keys = [f"k{it}" for it in range(50) if client("SET", f"k{it}", "v") == "OK"]
    times = {it: rig.ask(0, "PAWL.INFO", it, seconds=20)[7] for it in keys}
    rig.kill(*rig.nodes, how=signal.SIGTERM)
    lines = [json.loads(it) for path in rig.root.glob("audit-*") for it in path.read_text().splitlines()]
    gaps = [min(abs(it["time"] - times[key]) for it in lines if it.get("key") == key) for key in keys]
    say(f"{sum(map(bool, gaps))} of {len(keys)} differ, by up to {max(gaps)} ms")
    return any(gaps)


main(scenario)
