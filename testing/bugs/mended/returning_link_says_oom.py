"""With one node at its quota, a write must not get OOM as a cut link comes back, since four replicas have room throughout.

In the control the link stays cut.
"""

import itertools
import threading
import time

from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    rig.load(500, 4096)
    rig.kill(4)
    rig.start(4, flags=["--max-memory", 1])
    assert rig.await_ready(4, seconds=30)
    time.sleep(2)
    refused = []

    def write(name, client):
        for index in itertools.count():
            if client("SET", f"{name}-{index}", "v").startswith("OOM"):
                refused.append(name)
                say("OOM at", name)
            time.sleep(0.05)

    for name, client in [("proxy", rig.proxy("proxy")[1]), ("node-0", rig.client(0)), ("node-1", rig.client(1))]:
        threading.Thread(target=write, args=(name, client), daemon=True).start()
    for turn in range(6):
        rig.cut([0], [1])
        time.sleep(5 + turn * 0.13)
        if not CONTROL:
            rig.mend()
            say("mended")
        time.sleep(3)
    return bool(refused)


main(scenario)
