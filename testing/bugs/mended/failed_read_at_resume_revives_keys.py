"""One unread file at a planned restart lets a much later salvage with two intact disks revive deleted keys.

Node 3 fails to read one segment as it starts for a plain `pawl resume`, and is then ready by /readyz/disk. Node 4 goes
off, keys are deleted and forgotten, and the power fails. Nodes 3 and 4 have their own disks, and the rest are rolled back.
With --control the read fails at an ordinary restart instead.
"""

import time

from rig import CONTROL, main, say, until

KEYS = [f"gone{it}" for it in range(50)]


def scenario(rig):
    rig.form()
    assert set(rig.client(0).many([("SET", it, "secret") for it in KEYS])) == {"OK"}
    time.sleep(1)
    if not CONTROL:
        rig.must("stop")
    restarted = [3] if CONTROL else rig.nodes
    rig.kill(*restarted)
    segment = max(rig.state(3).glob("*.seg"), key=lambda it: len(it.read_bytes().rstrip(b"\0")))
    inject = ["-P", segment, "-e", "trace=read", "-e", "inject=read:error=EIO"]
    rig.start(3, under=["strace", "-f", "-D", "--seccomp-bpf", "-o", "/dev/null", *inject])
    rig.start(*(it for it in restarted if it != 3))
    rig.await_listening(*rig.nodes)
    if not CONTROL:
        time.sleep(1)
        assert rig.tell("resume") == 0
    assert until(lambda: all(rig.ready(it, "/readyz/disk") for it in rig.nodes), 20)
    assert "1 unread" in rig.log("node-3")
    rig.snapshot("old", 0, 1, 2)
    rig.kill(4)
    assert rig.ask(0, "DEL", *KEYS, seconds=5) == len(KEYS)
    assert until(lambda: rig.ask(3, "PAWL.INFO", KEYS[0])[5] is None, 100, 1), "not forgotten"
    time.sleep(5)
    # Enough other writes for a checkpoint.
    for version in range(1, 6):
        rig.load(500, 4000, version=version)
    time.sleep(3)
    say("node 3 is ready by /readyz/disk:", rig.ready(3, "/readyz/disk"), "; alarms:", rig.pawl("status")[1].count("ALARM, node 3"))
    rig.power_cut("old", 0, 1, 2)
    code, text = rig.pawl("salvage", "--yes")
    say(f"salvage --yes: exit {code}:", text.splitlines()[1])
    assert code == 0 and rig.await_ready(*rig.nodes), text
    revived = sum(rig.ask(0, "GET", it, seconds=5) == "secret" for it in KEYS)
    say(f"{revived} of {len(KEYS)} deleted keys are back")
    return revived > 0


main(scenario)
