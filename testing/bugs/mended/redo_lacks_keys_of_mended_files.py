"""Keys that only the unread files of a mistaken salvage had are not brought back by `--redo`, once something was erased.

Four nodes cannot open their files, and the fifth missed the last writes. After the salvage one of those keys is erased.
The files are mended, and the power fails twice. In the control nothing is erased.
"""

import time

from rig import CONTROL, main, say

UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def scenario(rig):
    rig.form(shards=3)
    rig.kill(4)
    keys = [f"plain{it}" for it in range(20)]
    assert all(rig.ask(0, "SET", key, "lost", seconds=10) == "OK" for key in [*keys, "gone"])
    rig.put(0, "versioned", 2, "lost")
    rig.kill(*rig.nodes)
    files = [path for node in range(4) for path in rig.state(node).glob("*.seg")]
    for path in files:
        path.chmod(0)
    rig.start(*rig.nodes, under=UNPRIVILEGED)
    rig.await_listening(*rig.nodes)
    time.sleep(2)
    assert rig.tell("salvage", "--yes", "--accept-loss", "--despite-unread-files") == 0
    assert rig.await_ready(*rig.nodes, seconds=20)
    if not CONTROL:
        assert rig.ask(0, "SET", "gone", "again", seconds=5) == "OK" and rig.tell("erase", "gone", "--yes") == 0
    for path in files:
        path.chmod(0o600)
    for _ in range(2):
        rig.power_cut()
        time.sleep(2)
    if rig.tell("salvage", "--yes") == 0:
        return True
    if rig.tell("salvage", "--yes", "--redo", "--accept-loss") != 0:
        return True
    found = rig.import_history(2, *keys, "versioned", "gone")
    say("after --redo:", found)
    return found != ["lost"] * 21 + ["lost" if CONTROL else None]


main(scenario)
