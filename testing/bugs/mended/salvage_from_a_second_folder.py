"""One copy of the operator's folder made a reset, another salvaged it under its own era, and a held write undid it.

It is played in a shard that has never been reset, and then again. The control salvages from the copy that made the reset.
"""

import shutil
import socket
import time

from rig import CONTROL, Client, ip, main, say, until

PROXY = 9


def restart(rig, disks=None):
    rig.kill(*rig.nodes)
    if disks:
        rig.restore(disks, *rig.nodes)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)


def salvage(rig, folder):
    """Returns whether the folder was believed."""
    deadline = time.monotonic() + 30
    while "Salvaged" not in (text := rig.pawl("salvage", "--yes", "--accept-old-folder", dir=folder)[1]):
        if "is an old copy" in text:
            return False
        assert time.monotonic() < deadline, text
    return True


def undoes_reset(rig, key):
    connect = lambda: Client(socket.create_connection((ip(PROXY), 6379), 60))
    rig.snapshot(key, *rig.nodes)
    copy = shutil.copytree(rig.dir, rig.root / key)
    # The first folder uses as many ballots as the copy's salvage and reset will.
    for _ in range(3):
        restart(rig)
        assert salvage(rig, rig.dir)
    assert until(lambda: connect()("PAWL.GET", key) == [0, None], 30)

    client = connect()
    assert client("PING") == "PONG"
    rig.hold(PROXY, 6379)
    client.send("PAWL.SET", key, 900, "mistake")
    # The proxy sees none of the epochs that the copy opens.
    rig.cut([PROXY], rig.nodes)
    time.sleep(3)  # The client gives up.
    restart(rig, key)
    assert salvage(rig, copy)
    rig.must("reset", "--yes", "--version=8", key, "eight", dir=copy)

    restart(rig)
    if CONTROL or not salvage(rig, rig.dir):
        say("the salvage is given from the copy")
        rig.dir = copy
        assert salvage(rig, copy)
    rig.mend()
    assert rig.ask(2, "PAWL.GET", key, seconds=20) == [8, "eight"]
    time.sleep(5)  # The proxy connects again.
    rig.release(PROXY)
    reply, final = client.reply(), rig.ask(2, "PAWL.GET", key, seconds=20)
    say(f"the held write got {reply!r}, and the register holds {final}")
    return final == [900, "mistake"]


def scenario(rig):
    rig.form()
    rig.remote_proxy(PROXY, 6379)
    return any([undoes_reset(rig, key) for key in ("first", "second")])


main(scenario)
