"""In a quiet shard, writes were UNCERTAIN, though two disks had long been known to fail.

Each write comes 3 s after the last has ended. The control sends plain SETs, which raise no limit. --dead has one disk
fail and one node dead.
"""

import time

from rig import CONTROL, flag, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "first", 1, "value")
    rig.spoil_flushes(4, "error=EIO")
    rig.kill(3) if flag("dead") else rig.spoil_flushes(3, "error=EIO")
    assert until(lambda: all("the disk is failing" in rig.log(f"node-{it}") for it in (3, 4) if it in rig.running), 20)
    replies = []
    for index in range(4):
        time.sleep(3)
        key = f"key{index}"
        command = ("SET", key, "value") if CONTROL else (("PAWL.SET", "HSET")[index % 2], key, 1, "value")
        began = time.monotonic()
        replies.append(str(rig.ask(0, *command)).split()[0])
        say(command[0], "->", replies[-1], f"after {time.monotonic() - began:.1f} s")
    return "UNCERTAIN" in replies


main(scenario)
