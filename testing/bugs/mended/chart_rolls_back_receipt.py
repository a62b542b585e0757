"""The chart's keeper has its receipts on the volume of the operator's folder, so old volumes resume without a question.

It reads the layout from the chart. In the control the receipts have a volume of their own, whatever that says.
"""

import os
import re
import shutil
from pathlib import Path

from rig import CONTROL, main, say, until


def shares_a_volume():
    root = next(it for it in Path(__file__).resolve().parents if (it / "deploy/helm").exists())
    text = (root / "deploy/helm/pawl/templates/keeper.yaml").read_text()
    mounts = re.findall(r"mountPath: ([/\w.-]+)", text)
    def mount_of(path):
        return max((it for it in mounts if Path(path).is_relative_to(it)), key=len, default=None)
    folder, state = re.search(r"--dir=([/\w.-]+)", text), re.search(r"XDG_STATE_HOME,\s+value: ([/\w.-]+)", text)
    say(f"the chart has the folder at {folder[1]} and the receipts at {state[1]}, with volumes at {mounts}")
    return mount_of(folder[1]) == mount_of(state[1])


def scenario(rig):
    volume = rig.root / "volume"
    volume.mkdir()
    rig.dir = volume / "cluster"
    if shares_a_volume() and not CONTROL:
        os.environ["XDG_STATE_HOME"] = str(volume / "state")

    def start():
        rig.start(*rig.nodes)
        rig.await_listening(*rig.nodes)

    rig.form(shards=4)
    rig.put(0, "key-version", 1, "retired")
    # The guide's backup of the whole cluster, made of snapshots of the volumes.
    rig.must("stop")
    assert until(lambda: all(it.poll() is not None for it in rig.running.values()), 30)
    rig.running.clear()
    rig.snapshot("backup", *rig.nodes)
    shutil.copytree(volume, rig.root / "backup-volume")
    start()
    rig.must("resume")
    rig.put(0, "key-version", 2, "current")

    # The storage comes back as it was at those snapshots.
    rig.kill(*rig.nodes)
    rig.restore("backup", *rig.nodes)
    shutil.rmtree(volume)
    shutil.copytree(rig.root / "backup-volume", volume)
    start()
    code = rig.tell("resume")
    value = rig.ask(0, "GET", "key-version", seconds=5 if code == 0 else 0)
    say("the key reads", value)
    return value == "retired"


main(scenario, 120)
