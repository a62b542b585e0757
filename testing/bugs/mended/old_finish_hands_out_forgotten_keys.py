"""An old copy's --finish succeeds though a later rotation has begun, and the next remedy brings back forgotten disk keys.

The old copy's operator takes over, as its refusal says to if the newest is lost.
In the control no later rotation has begun. With --late the copy is made after the first --finish.
"""

import json

from keyrig import copy, deliver, restarts, through
from rig import CONTROL, flag, main, say, until


def former_keys(rig):
    return json.loads((rig.root / "node-0/enclave.json").read_text()).get("former_sealing_keys", [])


def hand_over(rig, dir):
    def counts():
        return [rig.log(f"node-{node}").count("took up new keys") for node in rig.nodes]

    before = counts()
    deliver(rig, dir)
    return until(lambda: all(now > then for now, then in zip(counts(), before, strict=True)), 20)


def scenario(rig):
    rig.form()
    through(rig)
    second = copy(rig)
    through(rig, "--finish")
    if flag("late"):
        second = copy(rig, "third")
    through(rig, "--forget-disk-keys")
    assert not former_keys(rig)
    if not CONTROL:
        assert rig.pawl("rotate-keys", "--yes")[0] == 3
        assert hand_over(rig, rig.dir)
    if rig.tell("rotate-keys", "--finish", "--yes", dir=second) == 0:
        say("it is told to replace the newer copy")
        return True
    through(rig, "--accept-old-folder", dir=second)
    through(rig, "--finish", dir=second)
    code = rig.tell("observer", dir=second)
    deliver(rig, second)
    assert restarts(rig, 0)
    say("forgotten disk keys at node 0:", len(former_keys(rig)))
    return bool(former_keys(rig)) or code != 0


main(scenario)
