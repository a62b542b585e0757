"""After a restore, nodes that returned with their own disks spread the lost history's placement and users.

Every holder dropped its copy. In the control the lost history changed nothing.
"""

import shutil

from rig import CONTROL, ip, main, say, until

KEYS = [f"key{it}" for it in range(40)]


def has_left(rig, node):
    """It gives one cause if node 4 tells it of the restore, and the other if a restored node refuses it first."""
    causes = ("exits for good", "a backup that is older than this node")
    return rig.running[node].poll() is not None and any(cause in rig.log(f"node-{node}") for cause in causes)


def scenario(rig):
    rig.form(shards=8)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    added = [] if CONTROL else [5, 6, 7]
    for node in added:
        rig.must("add", ip(node))
        rig.must("user", "add", f"lost{node}", "--role=reader")
        rig.install(node)
        rig.start(node)
    rig.await_listening(*added)
    rig.must("rebalance", "--yes")
    passwords = {it.stem: it.read_text().strip() for it in rig.dir.glob("clients/lost*.password")}

    # The others stay up, out of sight.
    restored = [0, 1, 2, 3]
    rig.pause(4, *added)
    rig.rule(f"ip daddr {ip(4)} tcp flags syn drop")  # A salvage would otherwise see that it runs.
    rig.kill(*restored)
    rig.restore("backup", *restored)
    rig.dir = backup
    rig.start(*restored)
    assert until(lambda: "Salvaged" in rig.pawl("salvage", "--yes", "--accept-old-folder")[1], 30)
    for key in KEYS:
        rig.put(0, key, 2, "current")

    rig.mend()
    rig.wake(4, *added)
    are_gone = until(lambda: all(has_left(rig, node) for node in added), 15)
    gets = [("GET", key) for key in KEYS]
    is_whole = until(lambda: all(rig.ready(it) and set(rig.client(it).many(gets)) == {"current"} for it in rig.nodes), 15)

    def logs_in(user):
        try:
            return rig.client(4, user, passwords[user])("PING") == "PONG"
        except OSError:
            return False

    say(f"{are_gone=}, {is_whole=}, users of the lost history:", users := list(filter(logs_in, passwords)))
    return bool(users) or not (are_gone and is_whole)


main(scenario)
