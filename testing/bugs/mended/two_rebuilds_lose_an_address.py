"""Operators on both sides of a partition each give a node a new host. Both succeeded, and one address was lost.

The control has no partition.
"""

import shutil
import time

from rig import CONTROL, ip, main, say, sh, until


def scenario(rig, has_power_cut=False):
    rig.form("abcdef", flags=["--notaries", 0])
    replicas = [it["node"] for it in rig.status()["shards"][0]["replicas"]]
    sides, lost = (replicas[:2], replicas[2:4]), [it for it in rig.nodes if it not in replicas[:4]]
    folders, machines = [rig.dir, shutil.copytree(rig.dir, rig.root / "copy")], [rig.machine(20), rig.machine(21)]
    rig.kill(*lost)
    if not CONTROL:
        rig.cut([*sides[0], 20], [*sides[1], 21])
    for side in 0, 1:
        rig.dir = folders[side]
        if rig.begin("certificate", "--node", lost[side], "--host", ip(50 + side), on=machines[side]).wait(60):
            return False
        shutil.copytree(rig.dir / f"node-{lost[side]}", rig.root / f"node-{50 + side}")
    rig.mend()
    rig.start(50, 51)

    def callers(side):
        return sh(*rig.machine(50 + side), "ss", "-tn", "state", "established", f"sport = {7001 + 3 * lost[side]}")

    def are_called():
        return all(ip(node) in callers(side) for node in replicas[:4] for side in (0, 1))

    if not until(are_called, 40, 0.5):
        say("with no further command, some nodes do not call a rebuilt one")
        return True
    if has_power_cut:
        time.sleep(1)
        rig.kill(*replicas[:4], 50, 51)
        rig.start(*replicas[:4], 50, 51)
        return not until(are_called, 15, 0.5)
    for side in 0, 1, 0:
        rig.tell("resume", dir=folders[side])
    manifest = (folders[0] / "manifest.json").read_text()
    say("the manifest has the new addresses:", found := [ip(50 + side) in manifest for side in (0, 1)])
    return not all(found)


if __name__ == "__main__":
    main(scenario)
