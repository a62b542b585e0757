"""One node whose disk hangs while it is read kept `salvage` waiting, though four true disks were up.

In the control that node is off.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "one")
    rig.kill(*rig.nodes)
    rig.start(0, 1, 2, 3)
    if not CONTROL:
        paths = [word for it in rig.state(4).glob("*.seg") for word in ("-P", it)]
        calls = "read,pread64"
        rig.start(4, under=["strace", "-f", *paths, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=800s"])
    rig.await_listening(*rig.running)
    salvage = rig.begin("salvage", "--yes")
    until(lambda: salvage.poll() is not None, 25)
    say(f"pawl salvage: exit {salvage.poll()}, having said {rig.log('salvage')[-300:]!r}")
    if salvage.poll() != 0:
        return True
    assert CONTROL or "node 4: has not read its disk, LEFT OUT" in rig.log("salvage"), "the report hid it"
    reply = rig.ask(0, "PAWL.GET", "key", seconds=20)
    rig.put(0, "key", 2, "two")
    return reply != [1, "one"]


main(scenario)
