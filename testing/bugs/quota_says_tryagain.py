"""With one node at its memory quota and another down, a new register is refused with TRYAGAIN, which hides the quota.

In the control both nodes are at their quotas, and the refusal is OOM.
"""

from rig import CONTROL, main, say, until

FULL = [3, 4] if CONTROL else [4]


def scenario(rig):
    rig.form()
    rig.load(500, 4096)
    for node in FULL:
        rig.kill(node)
        rig.start(node, flags=["--max-memory", 1])
        assert rig.await_ready(node, seconds=30)
        assert until(lambda: f'pawl_alarm{{alarm="memory-quota",node="{node}"}}' in rig.metrics(node), 30)
    if not CONTROL:
        rig.kill(3)
    replies = []
    for index in range(12):
        replies.append(rig.ask(0, "PAWL.SET", f"new{index}", 1, "value"))
        if replies[-1].startswith("OOM"):
            return False
    say("PAWL.SET ->", set(replies))
    assert any(it.startswith("TRYAGAIN") for it in replies)
    return True


main(scenario)
