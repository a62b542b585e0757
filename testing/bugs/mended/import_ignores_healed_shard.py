"""An import from a pipe must take a shard's lines again once that shard has healed.

Lines of one merchant (one shard of four) come at 50 a second. Nodes 0 and 1 are paused until the import names its first
line, and five seconds more. Ten seconds after the shard writes again, 200 more lines come.
The control has an outage of 20 s.
"""

import json
import subprocess
import threading
import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form(shards=4)
    command = rig.begin("import", stdin=subprocess.PIPE)
    sent, done = [], threading.Event()

    def feed():
        while not done.is_set():
            key = f"m:{{acme}}:{len(sent)}"
            command.stdin.write(json.dumps({"key": key, "version": 1, "value": "v"}).encode() + b"\n")
            command.stdin.flush()
            sent.append(key)
            time.sleep(0.02)
        command.stdin.close()

    threading.Thread(target=feed, daemon=True).start()
    time.sleep(1)
    rig.pause(0, 1)
    until(lambda: "Gave up" in rig.log("import"), 18 if CONTROL else 60)
    time.sleep(2 if CONTROL else 5)
    rig.wake(0, 1)
    rig.put(2, "m:{acme}:probe", 1, "v")
    say("the shard writes again")
    time.sleep(10)
    first = len(sent)
    until(lambda: len(sent) >= first + 200 or command.poll() is not None, 40)
    done.set()
    late = sent[first:]
    assert len(late) >= 200, "the import stopped reading"
    say("exit", command.wait(60), "|", rig.log("import")[-420:])
    missing = sum(it != "v" for it in rig.client(2).many([("GET", key) for key in late]))
    say(f"of {len(late)} lines that were produced 10 s or more after the shard had healed, {missing} were not imported")
    return missing > 0


main(scenario)
