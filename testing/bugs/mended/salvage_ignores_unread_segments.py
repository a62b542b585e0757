"""A salvage took disks that their nodes could not read for true ones, and dropped what was on them.

Every node loses power. Four come back with files that they may not open, and the fifth was down during the last write.
The salvage must be refused. Once the files are mended, a second one must lose nothing. In the control they can be read.
"""

from rig import CONTROL, main, say

# Root without its right to read any file, like the user `pawl` of the systemd unit.
UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def restart_with_mode(rig, mode):
    """A mode stands in for the wrong owner, since a user namespace has no second user."""
    rig.kill(*rig.nodes)
    for node in range(4):
        for path in rig.state(node).glob("*.seg"):
            path.chmod(mode)
    rig.start(*rig.nodes, under=UNPRIVILEGED)
    rig.await_listening(*rig.nodes)


def scenario(rig):
    rig.form()
    rig.put(4, "key", 1, "retired")
    rig.kill(4)
    rig.put(0, "key", 2, "current")
    restart_with_mode(rig, 0o600 if CONTROL else 0)
    if rig.tell("salvage", "--yes") != 0:
        restart_with_mode(rig, 0o600)
        rig.must("salvage", "--yes")
    reply = rig.ask(0, "PAWL.GET", "key", seconds=20)
    say("after the salvage:", reply)
    return reply != [2, "current"]


main(scenario)
