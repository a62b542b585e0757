"""Nodes that a restore could not reach must stop serving when they meet the restored nodes.

Three of five are cut off during a restore, on a machine that has never commanded them. So its manifest does not list
their history, and they cannot take it. The control restores on the machine that has.
"""

import os
import shutil

from rig import CONTROL, ip, main, say, until

OLD, MOVED, KEPT = [0, 1, 2], [100, 101, 102], [3, 4]


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "outdated")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    for node in OLD:
        shutil.copytree(rig.root / f"node-{node}", rig.root / f"node-{100 + node}")
    rig.start(*rig.nodes)
    rig.must("resume")
    assert rig.await_ready(*rig.nodes, seconds=30)

    rig.cut(OLD, MOVED + KEPT)
    rig.kill(*KEPT)
    rig.dir = backup
    if not CONTROL:
        shutil.rmtree(os.environ["XDG_STATE_HOME"])
    rig.restore("backup", *KEPT)
    for folder in [backup, *(rig.root / f"node-{it}" for it in MOVED + KEPT)]:
        text = (folder / "addresses.toml").read_text()
        for node in OLD:
            text = text.replace(f"{ip(node)}:", f"{ip(100 + node)}:")
        (folder / "addresses.toml").write_text(text)
    rig.start(*MOVED, *KEPT)
    rig.must("resume", "--accept-old-folder")
    rig.put(3, "key", 2, "current")

    def reads(nodes):
        return [rig.ask(it, "PAWL.GET", "key") for it in nodes]

    assert until(lambda: reads(OLD) == [[1, "outdated"]] * 3, 30), reads(OLD)
    rig.mend()
    assert CONTROL or until(lambda: all("another history" in rig.log(f"node-{it}") for it in OLD), 30)
    has_stopped = until(lambda: [1, "outdated"] not in reads(OLD), 30, 0.2)
    say("the nodes that were left behind read", reads(OLD), "and those that they call", reads(KEPT))
    assert until(lambda: all(rig.http(f"{ip(100 + it)}:{7002 + 3 * it}", "/readyz") is not None for it in OLD), 30)
    rig.kill(*OLD)
    assert until(lambda: reads(KEPT) == [[2, "current"]] * 2, 30), reads(KEPT)
    return not has_stopped


main(scenario)
