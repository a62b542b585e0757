"""`salvage --yes` left out a node that went away while the command waited, and lost the write that only its disk had.

Nodes 3 and 4 have intact disks, and node 4 has missed the write. Node 3 is cut off from its peers, and is killed while the
command waits for its links. That is before the first report, and then in a second attempt, after a cut that follows the first.
With --returns it starts again at once, and the command must succeed. With --silent it is cut off from the operator
instead. With --remembers it has outlived the power cut. In the control the cut is mended, and it stays up.
"""

import re
import time

from rig import CONTROL, flag, ip, main, say, sh, until


def has_polled(node):
    counts = re.findall(r"data_segs_in:(\d+)", sh("ss", "-tni", "dst", f"{ip(node)}:{7001 + 3 * node}"))
    return any(int(it) > 20 for it in counts)


def loses_a_write(rig, key, is_cut_late):
    rig.put(0, key, 1, "retired")
    rig.pause(0, 1, 2)
    rig.snapshot(key, 0, 1, 2)
    rig.wake(0, 1, 2)
    rig.kill(4)
    rig.put(0, key, 2, "current")
    rig.kill(0, 1, 2, *[3] * (not flag("remembers")))
    rig.restore(key, 0, 1, 2)
    if not is_cut_late:
        rig.cut([3], [0, 1, 2, 4])
    rig.start(*(it for it in rig.nodes if it not in rig.running))
    rig.await_listening(*rig.nodes)
    assert until(lambda: rig.status()["shards"][0]["state"] == "halted", 30)

    (rig.root / "salvage.log").unlink(missing_ok=True)
    salvage = rig.begin_slowly("salvage", "--yes")
    if is_cut_late:
        assert until(lambda: "Found:" in rig.log("salvage"), 60, 0.005), rig.log("salvage")
        rig.cut([3], [0, 1, 2, 4])

    def is_waiting():
        return "has held up" in rig.log("salvage") if is_cut_late else has_polled(3)

    assert until(lambda: is_waiting() or salvage.poll() is not None, 90), rig.log("salvage")
    if CONTROL:
        rig.mend()
    elif flag("silent"):
        rig.rule(f"ip saddr {ip(3)} drop")
    else:
        rig.kill(3)
        rig.mend()
        if flag("returns"):
            time.sleep(0.5)
            rig.start(3)
    say(f"pawl salvage --yes: exit {salvage.wait()}:", rig.log("salvage"))
    assert salvage.returncode == 0 or not flag("returns")
    rig.mend()
    rig.start(*(it for it in rig.nodes if it not in rig.running))
    rig.await_listening(3)
    if salvage.returncode != 0:
        rig.must("salvage", "--yes")
    assert rig.await_ready(*rig.nodes, seconds=30)
    say(f"GET {key} ->", found := rig.ask(0, "GET", key, seconds=20))
    assert found in ("retired", "current")
    return found == "retired"


def scenario(rig):
    rig.form()
    return loses_a_write(rig, "first", is_cut_late=False) | loses_a_write(rig, "second", is_cut_late=True)


main(scenario)
