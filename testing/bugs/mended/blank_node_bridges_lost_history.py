"""A lost history with the higher serial got into a restored cluster that served, by way of a node that restarted on an empty disk.

That node must join the history that serves, whether it meets both at once or the lost one first. Last, it is cut off
with a process of the lost history that has never met the other, and may follow that. The others must keep theirs.
In the control it restarts on its own disk. --majority and --move give the cluster majorities, and the lost history a move.
"""

import glob
import os
import shutil
import time

from rig import CONTROL, flag, ip, main, say, until


def scenario(rig):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    slow = ["env", f"LD_PRELOAD={library}", "FAKETIME=-600", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    rig.form("abcdefg" if flag("majority") else "abcdef")
    replicas = [it["node"] for it in rig.status()["shards"][0]["replicas"]]
    left = max(it for it in rig.nodes if it not in replicas)
    restored, bridge, asked = [it for it in rig.nodes if it != left], replicas[-1], replicas[2]
    rig.put(0, "key", 1, "backed up")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.start(*rig.nodes)
    rig.must("resume")
    rig.must("user", "add", "unwanted", "--role", "writer")
    unwanted = (rig.dir / "clients/unwanted.password").read_text().strip()
    if flag("move"):
        for new, old in enumerate(replicas[:2], len(rig.nodes)):
            rig.must("add", ip(new), "--rack", "abcdefg"[old])
            rig.install(new)
            rig.start(new)
        rig.must("retire", "--node", replicas[0], "--node", replicas[1], "--yes")
    time.sleep(2)
    rig.kill(*list(rig.running))

    rig.dir = backup
    shutil.rmtree(os.environ["XDG_STATE_HOME"], ignore_errors=True)  # Another machine.
    rig.restore("backup", *restored)
    rig.start(*restored, under=slow)
    rig.must("resume", "--accept-old-folder")
    rig.must("user", "add", "wanted", "--role", "writer")
    rig.put(asked, "key", 2, "after the restore")
    rig.start(left, under=slow)
    assert until(lambda: "a restore has left behind" in rig.pawl("status")[1] and "another history" in rig.log(f"node-{left}"), 30)

    def works(user, password=None):
        try:
            return rig.client(asked, user, password)("GET", "key")
        except OSError as cause:
            return str(cause)[:40]

    def look():
        seen = works("unwanted", unwanted), works("wanted"), rig.ask(asked, "SET", "other", "x", seconds=10)
        say("unwanted, wanted, a write:", seen, "exited:", [n for n in restored if rig.running[n].poll() is not None])
        return seen

    before = look()
    for is_cut_off, is_fresh in (False, False), (True, False), (True, True):
        rig.kill(bridge, *[left] * is_fresh)
        if not CONTROL:
            rig.restore(None, bridge)
        if is_cut_off:
            rig.cut([bridge, left], [it for it in restored if it != bridge])
        rig.start(bridge, *[left] * is_fresh, under=slow)
        if is_cut_off:
            time.sleep(3)
            rig.mend()
        if is_fresh:
            time.sleep(6)
        elif not rig.await_ready(bridge, seconds=30):
            say("the emptied node does not recover")
            return True
        if look() != before:
            return True
    return False


main(scenario)
