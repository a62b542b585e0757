"""A cut-off node tells a client that it cannot be sure of a good password, and yet audits it as `wrong-password`.

With --control the node is cut off only after `user rotate`.
"""

import json
import signal

from rig import CONTROL, ip, main, say


def scenario(rig):
    start = rig.start
    rig.start = lambda *nodes: [start(n, flags=["--audit-log", rig.root / f"audit-{n}.jsonl"]) for n in nodes]
    rig.form()
    if CONTROL:
        rig.must("user", "rotate", "writer")
    rig.cut([0], [1, 2, 3, 4])
    rig.rule(f"ip daddr {ip(0)} tcp dport 7001 drop")
    if not CONTROL:
        rig.must("user", "rotate", "writer")
    say(replies := [str(rig.ask(0, "GET", "k")) for _ in range(3)])
    assert rig.ask(1, "GET", "k", seconds=20) is None
    rig.kill(0, how=signal.SIGTERM)
    say(reasons := [it.get("reason") for it in map(json.loads, (rig.root / "audit-0.jsonl").read_text().splitlines())])
    assert CONTROL or any("LOADING" in it for it in replies)
    return "wrong-password" in reasons or not (CONTROL or "unknown-password" in reasons)


main(scenario)
