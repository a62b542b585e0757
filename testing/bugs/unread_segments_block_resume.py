"""Two nodes with files that they cannot read keep `resume` from opening a shard, though three disks match the stop.

In the control the files can be read.
"""

from rig import CONTROL, main

# Root without its right to read any file, like the user `pawl` of the systemd unit.
UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def restart_unable_to_read(rig, *nodes):
    rig.kill(*rig.nodes)
    for node in rig.nodes:
        for path in rig.state(node).glob("*.seg"):
            path.chmod(0 if node in nodes and not CONTROL else 0o600)
    rig.start(*rig.nodes, under=UNPRIVILEGED)
    rig.await_listening(*rig.nodes)


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.must("stop")
    restart_unable_to_read(rig, 3, 4)
    code, said = rig.pawl("resume")
    assert code == 0 or "logs of nodes 3-4 say of their disks" in said, said
    return code != 0 or rig.ask(4, "GET", "key", seconds=20) != "retired"


main(scenario)
