"""The audit log must date a write by the corrected clock, and must not accuse a confined user's idle proxy.

Node 1 starts an hour behind, and its clock is then set right. In the control it starts right, and the user has no prefix.
"""

import json
import signal
import time
from pathlib import Path

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    clock, log = rig.root / "clock", rig.root / "audit.jsonl"
    clock.write_text("+0\n" if CONTROL else "-1h\n")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    settings = [f"FAKETIME_TIMESTAMP_FILE={clock}", "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    for node in rig.nodes:
        rig.kill(node, how=signal.SIGTERM)
        rig.start(node, under=["env", f"LD_PRELOAD={library}", *settings] if node == 1 else (), flags=[f"--audit-log={log}"])
        assert rig.await_ready(node)
    clock.with_name("draft").write_text("+0\n")
    clock.with_name("draft").rename(clock)

    rig.must("user", "add", "acme", "--role", "reader", *[] if CONTROL else ["--prefix", "acme:"])
    rig.proxy("proxy", "--user", "acme")
    time.sleep(30)
    rig.put(1, "fence", 1, "on")
    assert until(lambda: '"fence"' in log.read_text(), 10)
    lines = [json.loads(it) for it in log.read_text().split("\n")[:-1]]
    error = next(it["time"] for it in lines if it.get("key") == "fence") / 1000 - time.time()
    refusals = sum(it["event"] == "denied" for it in lines)
    say(f"the write's time is off by {error:.0f} s, and the log has {refusals} refusals")
    return abs(error) > 60 or refusals > 0


main(scenario)
