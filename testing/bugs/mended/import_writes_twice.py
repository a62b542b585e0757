"""An import must not repeat a plain write that is in doubt, over a client's change. `pawl set` must exit with 3 for one.

Flushes take 3 s for a while. The import is suspended until the client has changed the register. The control's disks are quick.
"""

import signal
import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    (rig.root / "file").write_text('{"key": "key", "value": "imported"}')
    slow = [] if CONTROL else [rig.spoil_flushes(node, "delay_enter=3s") for node in rig.nodes]
    importer, locker = rig.begin("import", rig.root / "file"), rig.begin("set", "lock", "mine", "--if-absent")
    time.sleep(1)
    importer.send_signal(signal.SIGSTOP)
    code = locker.wait(30)
    time.sleep(1)
    for it in slow:
        it.terminate()
    is_changed = until(lambda: rig.ask(0, "SET", "key", "changed", "IFEQ", "imported") == "OK", 20)
    importer.send_signal(signal.SIGCONT)
    say("the import exits with", importer.wait(60), rig.log("import"))
    say("the set exits with", code, rig.log("set"))
    value = rig.ask(0, "GET", "key", seconds=10)
    say(f"the change was acknowledged: {is_changed}, and the register holds {value}")
    return (is_changed and value != "changed") or ("UNCERTAIN" in rig.log("set")) != (code == 3)


main(scenario)
