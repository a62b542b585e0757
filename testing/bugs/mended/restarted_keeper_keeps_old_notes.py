"""A keeper that starts while the clocks are behind its file of notes takes no note of a later epoch.

The cluster is stopped and resumed, and the nodes come back with clocks that are 20 minutes slow. The keeper's is right.
With --keeper it is the other way round. In the control all are right.
"""

import time
from pathlib import Path

from rig import CONTROL, flag, main, say, until


def scenario(rig):
    library = next(Path("/usr/lib").glob("**/faketime/libfaketimeMT.so.1"))
    slow = ["env", f"LD_PRELOAD={library}", "FAKETIME=" + ("+0" if CONTROL else "-20m"), "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    notes = rig.dir / "keeper/notes.json"
    rig.form(shards=2)
    keeper = rig.begin("keep")
    rig.put(0, "key", 1, "retired")
    assert until(notes.exists, 10)
    time.sleep(2)
    keeper.terminate()
    keeper.wait()
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes, under=[] if flag("keeper") else slow)
    rig.await_listening(*rig.nodes)
    rig.must("resume")
    before = notes.read_text()
    keeper = rig.begin("keep", "--metrics", "127.0.0.1:6381", on=slow if flag("keeper") else [])

    time.sleep(2)
    rig.snapshot("old", *rig.nodes)
    time.sleep(2)
    rig.put(0, "key", 2, "current")
    time.sleep(6)
    assert keeper.poll() is None
    say("the file of notes", "is as before the stop" if notes.read_text() == before else "has changed")
    say(*(it for it in rig.http("127.0.0.1:6381", "/metrics").splitlines() if it.startswith("pawl_keeper_note")), "at", time.time())
    rig.power_cut("old", *rig.nodes)
    code, text = rig.pawl("salvage", "--yes")
    say(f"salvage: exit {code}:\n{text}")
    if code != 0:
        assert "ROLLED BACK" in text
        return False
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("the key reads", reply)
    return reply != [2, "current"]


main(scenario, 110)
