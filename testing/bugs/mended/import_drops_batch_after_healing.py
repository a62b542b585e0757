"""An import from a pipe must not pass over a batch of lines that comes long after their shard has healed.

Lines of one shard of four come at 50 a second. Nodes 0 and 1 are paused until the import names its first line. The feed
then goes quiet, the nodes wake 3 s later, and ten seconds after the shard writes again, 1,000 lines come in one batch.
In the control the same lines come at 200 a second.
"""

import json
import subprocess
import threading
import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form(shards=4)
    command = rig.begin("import", stdin=subprocess.PIPE)
    done = threading.Event()

    def send(keys):
        command.stdin.write(b"".join(json.dumps({"key": it, "version": 1, "value": "v"}).encode() + b"\n" for it in keys))
        command.stdin.flush()

    def feed():
        count = 0
        while not done.wait(0.02):
            send([f"m:{{acme}}:early{(count := count + 1)}"])

    feeder = threading.Thread(target=feed, daemon=True)
    feeder.start()
    time.sleep(1)
    rig.pause(0, 1)
    assert until(lambda: "Gave up" in rig.log("import"), 60)
    time.sleep(5)
    done.set(), feeder.join(), time.sleep(3)
    rig.wake(0, 1)
    rig.put(2, "m:{acme}:probe", 1, "v")
    say("the shard writes again")
    time.sleep(10)
    late = [f"m:{{acme}}:late{index}" for index in range(1000)]
    if CONTROL:
        for key in late:
            send([key]), time.sleep(0.005)
    else:
        send(late)
    command.stdin.close()
    say("exit", command.wait(60), "|", rig.log("import")[-330:])
    missing = sum(it != "v" for it in rig.client(2).many([("GET", key) for key in late]))
    say(missing, "of 1000 late lines were not imported")
    return missing > 0


main(scenario)
