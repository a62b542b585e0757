"""After a restore from backups, a reset opened the very epoch that an idle proxy last saw, and a held write undid it.

The control keeps the newest folder.
"""

import shutil
import socket
import time

from rig import CONTROL, Client, ip, main, say, until

PROXY = 9


def salvage(rig, disks, folder):
    rig.kill(*rig.nodes)
    rig.restore(disks, *rig.nodes)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    assert until(lambda: rig.tell("salvage", "--yes", "--accept-old-folder", dir=folder) == 0, 30)


def undoes_reset(rig, key):
    connect = lambda: Client(socket.create_connection((ip(PROXY), 6379), 60))
    rig.snapshot(key, *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / key)
    # The commands before the restore use as many ballots as those after it.
    salvage(rig, key, rig.dir)
    rig.must("reset", "--yes", "--version=1", key, "lost")
    assert until(lambda: connect()("PAWL.GET", key) == [1, "lost"], 30)
    folder = rig.dir if CONTROL else backup
    salvage(rig, key, folder)
    assert until(lambda: connect()("PAWL.GET", key) == [0, None], 30)

    client = connect()
    assert client("PING") == "PONG"
    rig.hold(PROXY, 6379)
    client.send("PAWL.SET", key, 900, "mistake")
    time.sleep(3)  # The client gives up.
    rig.must("reset", "--yes", "--version=8", key, "eight", dir=folder)
    rig.release(PROXY)
    reply, final = client.reply(), rig.ask(2, "PAWL.GET", key, seconds=20)
    say(f"the held write got {reply!r}, and the register holds {final}")
    rig.dir = folder
    return final == [900, "mistake"]


def scenario(rig):
    rig.form()
    rig.remote_proxy(PROXY, 6379)
    # A proxy that has stalled refuses the write for that.
    return any(undoes_reset(rig, key) for key in ("first", "second", "third"))


main(scenario)
