"""Nodes 3 and 4 were once rebuilt on other hosts. Now they move again while too few nodes run for a signature, and their
peers ignore the corrected addresses.toml.

With --wiped, node 0 learns of the first rebuild only from its peers. In the control there was no earlier rebuild.
"""

import shutil

from rig import CONTROL, flag, ip, main, say, until


def scenario(rig, is_signed_later=False):
    rig.form()
    rig.put(0, "key", 1, "one")
    machines = list(rig.nodes)

    def install(node, machine):
        shutil.copytree(rig.dir / f"node-{node}", rig.root / f"node-{machine}")
        machines[node] = machine

    for node in () if CONTROL else (3, 4):
        rig.kill(node)
        rig.must("certificate", "--node", node, "--host", ip(40 + node))
        install(node, 40 + node)
        rig.start(40 + node)
        address = f"{ip(40 + node)}:{7002 + 3 * node}"
        assert until(lambda address=address: rig.http(address, "/readyz/disk") is not None, 20)
    rig.must("stop")
    rig.kill(*machines)
    for node in 3, 4:
        old = machines[node]
        assert rig.tell("certificate", "--node", node, "--host", ip(50 + node), "--accept-old-folder") == 1
        install(node, 50 + node)
        for path in [rig.dir / "addresses.toml"] if is_signed_later else rig.root.rglob("addresses.toml"):
            text = path.read_text()
            for machine in node, old:
                text = text.replace(f"{ip(machine)}:", f"{ip(50 + node)}:")
            path.write_text(text)
    if flag("wiped"):
        rig.restore(None, 0)
    rig.start(*machines)
    rig.must("resume")
    for node in (3, 4) if is_signed_later else ():
        rig.must("certificate", "--node", node, "--host", ip(50 + node))
    replies = [rig.ask(node, "PAWL.SET", "key", 2, "two", seconds=10) for node in (0, 1, 2)]
    say(replies)
    return replies != ["OK"] * 3


if __name__ == "__main__":
    main(scenario)
