"""Two nodes with files that they cannot read keep `resume` from opening a shard, though three disks match the stop.

The refusal is right, but the flag that it advises must open the shard. With --salvage the same is tried of a salvage.
In the control the files can be read.
"""

from rig import CONTROL, flag, main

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
    command = ["salvage", "--yes"] if flag("salvage") else ["resume"]
    if not flag("salvage"):
        rig.must("stop")
    restart_unable_to_read(rig, 3, 4)
    code, said = rig.pawl(*command)
    if not CONTROL:
        assert code != 0 and "logs of nodes 3-4 say of their disks" in said, said
        if "--despite-unread-files" not in said:
            return True
        code = rig.tell(*command, "--despite-unread-files")
    if code != 0 or rig.ask(4, "GET", "key", seconds=20) != "retired":
        return True
    return rig.ask(4, "PAWL.SET", "key", 2, "current", seconds=20) != "OK"


main(scenario)
