"""Two members of shard 1 are off, so `pawl resume` keeps shard 0 closed for its whole wait. It must also open shard 1 once they start.

In the control they start with the rest.
"""

import json

from rig import CONTROL, main, say, until

LATE = [5, 6]


def scenario(rig):
    shards = [{"replicas": it, "notaries": []} for it in ([0, 1, 2, 3, 4], [2, 3, 4, 5, 6])]
    (rig.root / "shards").write_text(json.dumps(shards))
    rig.form("abcdefg", 2, flags=["--placement", rig.root / "shards"])
    rig.load(20, 10)
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*(it for it in rig.nodes if CONTROL or it not in LATE))
    resume = rig.begin("resume")
    if not until(lambda: rig.status()["shards"][0]["state"] == "serving", 25, 0.5):
        return True
    if not CONTROL:
        rig.start(*LATE)
    code = resume.wait(60)
    say(rig.log("resume"))
    assert code == 0
    return not all(rig.ask(2, "GET", f"key{it}", seconds=5).startswith(f"1:{it}:") for it in range(20))


main(scenario)
