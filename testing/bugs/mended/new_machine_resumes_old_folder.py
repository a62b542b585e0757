"""On a machine that had not made the stop, `resume` from an old folder served retired values while the later disk was off.

The operator's folder and every other disk go back to a planned stop. The control keeps the newest folder.
"""

import json
import os
import shutil

from rig import CONTROL, main, say


def go_back_without(rig, off):
    shards = [{"replicas": it, "notaries": []} for it in ([0, 1, 2, 3, 4], [2, 3, 4, 5, 6])]
    (rig.root / "shards").write_text(json.dumps(shards))
    rig.form("abcdefg", 2, flags=["--placement", rig.root / "shards"])
    rig.load(8, 10)
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("old", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.start(*range(6))
    rig.await_listening(*range(6))
    rig.must("resume")  # The machine that has made the stop needs only a write quorum.
    rig.start(6)
    assert rig.await_ready(*rig.nodes, seconds=30)
    rig.load(8, 10, version=2)
    rig.kill(*rig.nodes)
    old = [it for it in rig.nodes if it not in off]
    rig.restore("old", *old)
    rig.start(*old)
    rig.await_listening(*old)
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
    rig.dir = rig.dir if CONTROL else backup


def serves_retired(rig):
    say("it reads", found := [rig.ask(2, "GET", f"key{it}")[:11] for it in range(8)])
    return any(it.startswith("1:") for it in found)


def scenario(rig):
    go_back_without(rig, [6])
    for _ in range(2):
        code, text = rig.pawl("resume")
        say(text)
        if serves_retired(rig):
            return True
        assert code != 0 and (CONTROL or "no shard was opened" in text)
    assert CONTROL or (rig.tell("resume", "--accept-old-folder") == 0 and rig.ask(2, "GET", "key0", seconds=20).startswith("1:"))
    return False


if __name__ == "__main__":
    main(scenario)
