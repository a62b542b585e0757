"""A colleague who reached only two nodes added a spare, which undid a replacement that had succeeded. The old machine served again.

Those two are a read quorum, and are cut off from the rest. In the control the colleague gives no command.
"""

import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, PAWL, Rig, ip, main, say, until

OLD, MATE, SPARE, OPERATOR, COLLEAGUE = 0, 3, 9, 90, 91


def scenario(rig: Rig) -> bool:
    def run_on(machine: int, folder: Path, *words: str) -> None:
        state = f"XDG_STATE_HOME={rig.root}/state-{machine}"
        command = [*rig.machine(machine), "env", state, PAWL, *words, "--dir", folder]
        done = subprocess.run(command, capture_output=True, text=True, timeout=100)
        assert done.returncode == 0, done.stdout + done.stderr

    rig.form("aaabbbccc")
    assert {OLD, MATE} <= {it["node"] for it in rig.status()["shards"][0]["replicas"]}
    rig.must("add", ip(SPARE), "--rack=a", "--spare")
    rig.install(SPARE)
    rig.start(SPARE)
    rig.await_listening(SPARE)
    copy = shutil.copytree(rig.dir, rig.root / "copy")

    rest = [it for it in rig.nodes if it not in (OLD, MATE)]
    rig.cut([OLD, MATE, COLLEAGUE], [*rest, SPARE, OPERATOR])
    run_on(OPERATOR, rig.dir, "replace", f"--node={OLD}", "--yes")
    if not CONTROL:
        run_on(COLLEAGUE, copy, "add", ip(10), "--rack=a", "--spare", "--accept-old-folder")
    rig.mend()

    has_exited = until(lambda: rig.running[OLD].poll() is not None, 40)
    say("the old machine", "has exited" if has_exited else "still runs")
    return not (has_exited and rig.await_ready(MATE, SPARE, seconds=30))


main(scenario)
