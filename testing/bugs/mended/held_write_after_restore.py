"""After a restore from backups, a write that the network held undid a reset, at a node or a proxy that had stayed up.

They had seen a higher epoch than the restored shard's, and bound their connections to that. The control keeps the newest folder.
"""

import json
import shutil
import socket
import time

from rig import CONTROL, Client, ip, main, say, until

MEMBERS, OUTSIDER, PROXY = range(5), 5, 19
KEYS = {"node": "{b}:node", "proxy": "{b}:proxy"}  # Both are in shard 0.


def scenario(rig):
    placement = [{"replicas": list(range(first, first + 5)), "notaries": []} for first in (0, 5)]
    (rig.root / "placement").write_text(json.dumps(placement))
    rig.form(racks="abcdeabcde", shards=2, flags=["--placement", rig.root / "placement"])
    rig.remote_proxy(PROXY, 6379)
    at_proxy = lambda: Client(socket.create_connection((ip(PROXY), 6379), 60))
    rig.snapshot("backup", *MEMBERS)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    for _ in range(3):
        rig.must("reset", "--yes", "--version=1", "b", "lost")
    assert until(lambda: at_proxy()("PAWL.GET", "b") == [1, "lost"], 30)
    assert rig.ask(OUTSIDER, "PAWL.GET", "b", seconds=30) == [1, "lost"]
    time.sleep(1.5)

    rig.kill(*MEMBERS)
    rig.restore("backup", *MEMBERS)
    rig.start(*MEMBERS)
    rig.await_listening(*MEMBERS)
    folder = rig.dir if CONTROL else backup
    rig.tell("resume", "--accept-old-folder", dir=folder)
    assert until(lambda: rig.tell("salvage", "--yes", "--accept-loss", dir=folder) == 0, 30)
    rig.put(OUTSIDER, "b", 2, "restored")
    assert until(lambda: at_proxy()("PAWL.GET", "b") == [2, "restored"], 30)
    time.sleep(1.5)

    clients = {"node": rig.client(OUTSIDER, timeout=60), "proxy": at_proxy()}
    assert clients["proxy"]("PING") == "PONG"
    rig.hold(OUTSIDER, 7000 + 3 * OUTSIDER)
    rig.hold(PROXY, 6379)
    for name, client in clients.items():
        client.send("PAWL.SET", KEYS[name], 900, "mistake")
    time.sleep(3)  # The clients give up.
    for key in KEYS.values():
        rig.must("reset", "--yes", "--version=8", key, "eight", dir=folder)
    rig.release(OUTSIDER)
    rig.release(PROXY)
    finals = []
    for name, client in clients.items():
        reply = client.reply()
        finals.append(rig.ask(2, "PAWL.GET", KEYS[name], seconds=20))
        say(f"at the {name} the held write got {reply!r}, and the register holds {finals[-1]}")
        assert isinstance(finals[-1], list)

    def writes_when_old(client):
        time.sleep(1.5)
        return client("PAWL.SET", "b", 3, "later") == "OK"

    for connect in (lambda: rig.client(OUTSIDER), at_proxy):
        assert until(lambda: writes_when_old(connect()), 30), "a new connection cannot write"
    return finals != [[8, "eight"]] * 2


main(scenario)
