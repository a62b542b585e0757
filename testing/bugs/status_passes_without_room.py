"""`pawl status` exits with 0, although two of five replicas are at their quotas and no new register can be written.

In the control only one is, so a write quorum has room.
"""

from rig import CONTROL, main, say, until

FULL = [4] if CONTROL else [3, 4]


def scenario(rig):
    rig.form()
    rig.load(500, 4096)
    for node in FULL:
        rig.kill(node)
        rig.start(node, flags=["--max-memory", 1])
        assert rig.await_ready(node, seconds=30)
        assert until(lambda: f'pawl_alarm{{alarm="memory-quota",node="{node}"}}' in rig.metrics(node), 30)
    passes = until(lambda: rig.tell("status") == 0, 20, 1)
    replies = (rig.ask(0, "PAWL.SET", f"new{index}", 1, "value", seconds=5) for index in range(10))
    reply = next(it for it in replies if it.startswith(("OK", "OOM")))
    say("PAWL.SET ->", reply)
    return passes and reply.startswith("OOM")


main(scenario)
