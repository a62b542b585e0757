"""One node whose disk hangs while it is read kept `salvage` waiting, though four true disks were up.

That disk may be the only intact one, so `--yes` must not go on without it. But it must soon say so, and a yes that is
typed after the report must go on. In the control that node is off, and `--yes` is enough.
"""

import os
import pty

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
    say(f"pawl salvage --yes: exit {salvage.poll()}, having said {rig.log('salvage')[-300:]!r}")
    if not CONTROL:
        if salvage.poll() != 1 or "disk of node 4 is still being read" not in rig.log("salvage"):
            return True
        keyboard, terminal = pty.openpty()
        os.write(keyboard, b"yes\n")
        salvage = rig.begin("salvage", stdin=terminal)
        until(lambda: salvage.poll() is not None, 25)
        say(f"pawl salvage: exit {salvage.poll()}, having said {rig.log('salvage')[-900:]!r}")
    if salvage.poll() != 0:
        return True
    assert CONTROL or "node 4: has not read its disk, LEFT OUT" in rig.log("salvage"), "the report hid it"
    reply = rig.ask(0, "PAWL.GET", "key", seconds=20)
    rig.put(0, "key", 2, "two")
    return reply != [1, "one"]


main(scenario)
