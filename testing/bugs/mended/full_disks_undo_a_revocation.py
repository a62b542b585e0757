"""`user remove` says "revoked for good" though no node could save the list. After a power cut, a colleague's
salvage of the five honest disks lets the password write again.

If the command fails, the disks are freed and it is run again. In the control the disks have room.
"""

import shutil
import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    for node in rig.nodes:
        rig.give_small_disk(node)
    rig.put(0, "key", 1, "one")
    rig.must("user", "add", "leaked", "--role", "writer")
    password = (rig.dir / "clients/leaked.password").read_text().strip()
    colleague = shutil.copytree(rig.dir, rig.root / "colleague")
    time.sleep(1)
    for node in [] if CONTROL else rig.nodes:
        rig.fill_disk(node)
    if rig.tell("user", "remove", "leaked") != 0:
        assert not CONTROL
        for node in rig.nodes:
            (rig.state(node) / "filler").unlink()
        assert until(lambda: rig.tell("user", "remove", "leaked") == 0, 40)

    rig.kill(*rig.nodes)
    for node in rig.nodes:
        (rig.state(node) / "filler").unlink(missing_ok=True)
    rig.power_cut()
    assert rig.tell("salvage", "--yes", dir=colleague) == 0

    def verdict():
        reply = rig.ask(0, "AUTH", "leaked", password)
        return reply if reply == "OK" or reply.startswith("WRONGPASS") else None

    say("the revoked password is told", reply := until(verdict, 30))
    assert reply, "the node gives no verdict"
    return reply == "OK"


main(scenario)
