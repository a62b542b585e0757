"""A revoked password must get no new request through any node, once `pawl user remove` has exited with 0 or 3.

A rotation of keys has signed its switch to the new keys, and has yet to send it. The host restarts node 0 with its files from
before the rotation, and then lets the switch through. Node 0 cannot check what the new key signs, so it must close its links.

The control restarts node 0 with its new files, and cuts it off from the operator.
"""

import json
import shutil
import time

from keyrig import deliver
from rig import CONTROL, ip, main, option, say, until

OPERATOR = 61


def scenario(rig):
    rig.form()
    rig.must("user", "add", "eve", "--role", "writer")
    password = (rig.dir / "clients/eve.password").read_text().strip()
    rig.put(0, "key", 1, "before")
    old_files = shutil.copytree(rig.root / "node-0", rig.root / "old-files", ignore=shutil.ignore_patterns("state"))
    assert rig.tell("rotate-keys", "--yes") == 3
    deliver(rig, rig.dir)
    time.sleep(2)

    def node_keys():
        return [it["key"] for it in json.loads((rig.dir / "manifest.json").read_text())["body"]["nodes"]]
    before, calls = node_keys(), "fsync,fdatasync"
    slowly = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_exit=300ms"]
    rotation = rig.begin("rotate-keys", "--yes", on=[*rig.machine(OPERATOR), *slowly])
    assert until(lambda: node_keys() != before, 60, 0.005), rig.log("rotate-keys")
    rig.rule(f"ip saddr {ip(OPERATOR)} meta l4proto tcp reject with tcp reset")
    say("the switch is signed")

    rig.kill(0)
    if not CONTROL:
        (rig.root / "node-0/next-certificate.pem").unlink(missing_ok=True)
        shutil.copytree(old_files, rig.root / "node-0", dirs_exist_ok=True)
    rig.start(0)
    assert rig.await_ready(0, seconds=20), rig.log("node-0")
    for round in range(60):  # So that each of its threads has its links.
        rig.ask(0, "SET", f"other{round}", "value")
    rig.mend(*[f"ip saddr 10.9.0.1 ip daddr {ip(0)} tcp dport 7001 reject with tcp reset"] * CONTROL)
    mark = len(rig.log("node-0"))
    say("rotate-keys exits with", rotation.wait(60), rig.log("rotate-keys")[-250:])
    code, text = rig.pawl("user", "remove", "eve")
    say("user remove: exit", code, text)
    assert code in (0, 3)
    rig.put(2, "key", 2, "after")

    def as_eve(node, *words):
        try:
            return rig.client(node, "eve", password)(*words)
        except OSError as cause:
            return str(cause)

    time.sleep(option("wait", 0))
    read, write = as_eve(0, "PAWL.GET", "key"), as_eve(0, "PAWL.SET", "key", 3, "eve's")
    say("at node 2 eve gets:", as_eve(2, "PAWL.GET", "key"))
    say("at node 0 she reads", read, "and her write gets", write, "| node 2 now has", rig.ask(2, "PAWL.GET", "key"))
    say("node 0's log:", rig.log("node-0")[mark:][:900])
    is_shown = read == [2, "after"] or write == "OK"
    assert is_shown or CONTROL or "no key that this node obeys" in rig.log("node-0")[mark:]
    return is_shown


main(scenario, 140)
