"""A late volume of another node's segments, with room for the data but not for one more segment, left `disk-failing` on for good.

The rebuild waited for room, and the foreign segments were given up only once a write had failed. With one other node off,
`pawl stop` was then refused. In the control the volume is quite full, and frees itself.
With --own it also has copies of the node's own segments, which cannot be moved unless the others go.
"""
import json, shutil, time
from rig import CONTROL, flag, main, say, sh, until


def scenario(rig):
    rig.form()
    rig.load(500, 4000)
    time.sleep(1)
    room, volume, count = 0 if CONTROL else (600 if flag("own") else 2500) << 10, rig.root / "volume", 0
    volume.mkdir()
    sh("mount", "--make-rprivate", "/")
    sh("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", volume)
    for path in rig.state(0).glob("*.seg") if flag("own") else ():
        shutil.copy(path, volume)
    theirs = max(rig.state(1).glob("*.seg"), key=lambda it: it.stat().st_size)
    while (free := shutil.disk_usage(volume).free) > room:
        (volume / f"{(count := count + 1)}-{theirs.name}").write_bytes(theirs.read_bytes()[: free - room])
    sh("mount", "--move", volume, rig.state(0))
    rig.mounts.append(rig.state(0))
    time.sleep(3)
    has_healed = until(lambda: "disk-failing" not in json.dumps(rig.status()["alarms"]), 25, 0.5)
    say("the alarm has ended:", has_healed, "; foreign segments deleted:", rig.log("node-0").count("deleting a foreign"), "of", count)
    print(rig.log("node-0")[-330:])
    rig.kill(4)
    return rig.tell("stop") != 0 or not has_healed


main(scenario)
