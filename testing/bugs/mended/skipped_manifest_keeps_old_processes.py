"""Nodes that a restore could not reach must stop when they meet the restored nodes.

Two of them cannot use the restore's manifest, because their addresses.toml lacks its last entry. They must exit, and
not start again until that is corrected. The control leaves addresses.toml whole.
"""

import shutil

from rig import CONTROL, ip, main, say, until


def point_at_new_copies(folder):
    path = folder / "addresses.toml"
    path.write_text(path.read_text().replace(f"{ip(0)}:", f"{ip(100)}:").replace(f"{ip(1)}:", f"{ip(101)}:"))


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "outdated")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    for node in (0, 1):
        shutil.copytree(rig.root / f"node-{node}", rig.root / f"node-{100 + node}")
    rig.start(*rig.nodes)
    rig.must("resume")

    # After the backup, the last node gets a new host. So the manifest has its address.
    rig.kill(4)
    rig.must("certificate", "--node", 4, "--host", ip(50))
    shutil.copytree(rig.dir / "node-4", rig.root / "node-50")
    rig.start(50)
    assert until(lambda: rig.http(f"{ip(50)}:7014", "/readyz") is not None, 20)
    for node in (0, 1):
        rig.kill(node)
        folder = rig.root / f"node-{node}"
        shutil.copy(rig.dir / "manifest.json", folder / "manifest.json")
        if not CONTROL:
            text = (folder / "addresses.toml").read_text()
            (folder / "addresses.toml").write_text(text[: text.rindex("[[nodes]]")])
        rig.start(node)
        assert rig.await_ready(node, seconds=30), rig.log(f"node-{node}")
        assert until(lambda: all(rig.ready(it) for it in (0, 1, 2, 3)), 30)

    # The restore, with nodes 0 and 1 on new machines. Their old processes are cut off meanwhile.
    new = [100, 101, 2, 3, 4]
    rig.cut([0, 1], [*new, 50])
    rig.kill(2, 3, 50)
    shutil.rmtree(rig.dir)
    backup.rename(rig.dir)
    rig.restore("backup", 2, 3, 4)
    for folder in [rig.dir, *(rig.root / f"node-{it}" for it in new)]:
        point_at_new_copies(folder)
    rig.start(*new)
    rig.must("resume", "--accept-old-folder")
    rig.put(2, "key", 2, "current")

    before = len(rig.log("node-0"))
    rig.mend()
    def is_stale():
        return any(rig.ask(it, "PAWL.GET", "key") == [1, "outdated"] for it in (0, 1))
    has_stopped = until(lambda: not is_stale() and not is_stale(), 30, 0.5)
    say("node 0's log since the cut was mended:\n" + rig.log("node-0")[before:][:900])
    say("node 2 reads", rig.ask(2, "PAWL.GET", "key"), "and node 0", rig.ask(0, "PAWL.GET", "key"), "ready:", rig.ready(0))
    if has_stopped and not CONTROL:
        assert until(lambda: all(rig.running[it].poll() == 1 for it in (0, 1)), 30), rig.log("node-0")
        assert "cannot use a newer manifest" in rig.log("node-0")
        rig.start(0)
        assert rig.running[0].wait(30) == 1
    return not has_stopped


main(scenario, 140)
