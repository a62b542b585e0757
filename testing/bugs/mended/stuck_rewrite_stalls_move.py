"""A move waited for a replica that was to stay, and whose log could not be written afresh, though the other four had copied.

Node 0's checkpointer hangs, and then its segments are removed. It still takes writes. In the control they are left alone.
"""

from pathlib import Path

from rig import CONTROL, ip, main, until


def hang_checkpointer(rig, node):
    threads = Path(f"/proc/{rig.running[node].pid}/task").iterdir()
    (thread,) = [it.name for it in threads if (it / "comm").read_text() == "checkpointer\n"]
    calls = "futex"
    words = ["strace", "-p", thread, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_exit=600s"]
    rig.others.append(rig.spawn("strace", words))
    assert until(lambda: "attached" in rig.log("strace"), 30), rig.log("strace")


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "one")
    hang_checkpointer(rig, 0)
    if not CONTROL:
        for path in rig.state(0).glob("*.seg"):
            path.unlink()
        rig.put(0, "key", 2, "two")
        assert until(lambda: any("disk-failing" in series for series in rig.metrics(0)), 30), rig.log("node-0")

    rig.must("add", ip(5), "--rack", "f")
    rig.install(5)
    rig.start(5)
    assert rig.await_ready(5, seconds=30)
    if rig.tell("retire", "--node", 4, "--yes", "--wait", 30) != 0:
        return True
    rig.put(5, "key", 3, "three")
    return False


main(scenario)
