"""At the quota and just after a restart, conditions that fail on missing keys use up the margin, and then get TRYAGAIN.

In the control no node restarts once the cluster has had a write.
"""

from rig import CONTROL, main, say


def scenario(rig):
    def restart(node):
        rig.kill(node)
        rig.start(node, flags=["--max-memory", 2])
        assert rig.await_ready(node)

    rig.form()
    for node in rig.nodes:
        restart(node)
    assert rig.ask(0, "SET", "other", "value", "NX", seconds=10) == "OK"
    client = rig.client(0)
    assert any(client("SET", f"key{it}", "x" * 4000).startswith("OOM") for it in range(3000))
    if not CONTROL:
        restart(0)
    client = rig.client(0, timeout=20)
    for first in range(0, 12_000, 100):
        if (replies := set(client.many([("DELIFEQ", f"{first + it:0500}", "mine") for it in range(100)]))) != {0}:
            break
    say(f"after {first} DELIFEQs of missing keys:", replies)
    return replies != {0}


main(scenario)
