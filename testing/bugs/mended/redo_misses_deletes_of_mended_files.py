"""`--redo` does not bring back a DEL that a mistaken salvage lost, once the tombstone was forgotten.

Node 4 misses a DEL. Nodes 0 to 3 then cannot open their newest segment (--oldest: their oldest) in a salvage.
The files are mended, and the salvage is redone. The cluster had a sound salvage before all this.
In the control it had none, and all their segments were unread.
"""

import time

from rig import CONTROL, flag, main, say, until

UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
FOUR = range(4)


def segments(rig):
    return {path for node in FOUR for path in rig.state(node).glob("*.seg")}


def read(rig):
    return [rig.ask(0, "GET", it, seconds=20) for it in ("key", "witness")]


def scenario(rig):
    rig.form()
    assert rig.ask(4, "SET", "key", "retired", seconds=10) == "OK" == rig.ask(4, "SET", "other", "x")
    if not CONTROL:
        rig.power_cut()
        rig.must("salvage", "--yes")
        assert rig.await_ready(*rig.nodes)
    time.sleep(1)
    older = segments(rig)
    for node in FOUR:
        rig.kill(node)
        rig.start(node)
        assert rig.await_ready(node)
        time.sleep(1)
    rig.kill(4)
    assert rig.ask(0, "DEL", "key", seconds=10) == 1
    rig.must("erase", "other", "--yes")  # In place of waiting a day for tombstones to go.
    assert until(lambda: all(rig.ask(it, "PAWL.INFO", "key")[5] is None for it in FOUR), 120, 1)
    time.sleep(5)
    assert rig.ask(0, "SET", "witness", "current") == "OK"
    rig.kill(*rig.nodes)
    files = segments(rig) if CONTROL else older if flag("oldest") else segments(rig) - older
    say(len(files), "of", len(segments(rig)), "segments are unread")
    for path in files:
        path.chmod(0)
    rig.start(*rig.nodes, under=UNPRIVILEGED)
    rig.await_listening(*rig.nodes)
    time.sleep(2)
    rig.must("salvage", "--yes", "--accept-loss", "--despite-unread-files")
    mistaken = read(rig)
    assert rig.await_ready(*rig.nodes, seconds=20)
    time.sleep(1)
    rig.kill(*rig.nodes)
    for path in files:
        path.chmod(0o600)
    rig.power_cut()
    time.sleep(2)
    say(rig.must("salvage", "--yes", "--redo", "--accept-loss"))
    say("key and witness after the mistake:", mistaken, "after --redo:", found := read(rig))
    return found[0] == "retired" or rig.import_history(2, "key", "witness") != [None, "current"]


main(scenario)
