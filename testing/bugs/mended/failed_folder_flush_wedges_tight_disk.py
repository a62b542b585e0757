"""One failed flush of the state folder at the start kept a node with a tight disk from ever serving, long after the fault had ended.

Node 0 has a 16 MB disk. By default it is nearly full of live data, with about 2 MB free, and the node has been taking writes.
With --garbage a third of its log is garbage, and the disk has filled while the node was off.
The first fsync of the state folder fails, and then strace is taken away. In the control it succeeds.
"""
import os, shutil, signal, time
from rig import CONTROL, flag, main, say, until


def has_garbage(rig):
    """The live data is 6 MB."""
    return sum(segment.stat().st_size for segment in rig.state(0).glob("*.seg")) > 8 << 20


def scenario(rig):
    rig.form()
    rig.give_small_disk(0)
    rig.load(1500 if flag("garbage") else 3000, 4000)
    if flag("garbage"):
        # This much garbage sometimes starts a checkpoint, which removes all of it.
        for version in range(2, 8):
            rig.load(750, 4000, version=version)
            time.sleep(2)
            if has_garbage(rig):
                break
    else:
        time.sleep(2)
    assert rig.ready(0) and "ALARM" not in rig.must("status")
    rig.kill(0, how=signal.SIGTERM)
    if flag("garbage"):
        assert has_garbage(rig)
        rig.fill_disk(0)
    rig.put(1, "missed", 1, "x" * 4000)
    say("free on node 0:", shutil.disk_usage(rig.state(0)).free >> 10, "KiB")
    fault = [] if CONTROL else ["-e", "inject=fsync:error=EIO:when=1"]
    seen = len(rig.log("node-0"))
    rig.start(0, under=["strace", "-D", "-f", "-o", "/dev/null", "-P", rig.state(0), "-e", "trace=fsync", *fault])
    rig.await_listening(0)
    assert CONTROL or until(lambda: "cannot flush the state folder" in rig.log("node-0")[seen:], 10), rig.log("node-0")[seen:]
    os.kill(int(open(f"/proc/{rig.running[0].pid}/status").read().split("TracerPid:")[1].split()[0]), signal.SIGKILL)
    is_ready = rig.await_ready(0, seconds=30)
    say("node 0 serves within 30 s of the fault's end:", is_ready)
    rig.kill(4)
    reply = rig.ask(1, "PAWL.SET", "missed", 2, "y", seconds=10)
    say("a write with node 4 off:", reply)
    if not is_ready:
        print(rig.log("node-0")[seen:][-1500:])
        rig.tell("status")
        rig.kill(0)
        rig.start(0)
        say("after a plain restart it serves:", rig.await_ready(0))
    return not is_ready or reply != "OK"


main(scenario)
