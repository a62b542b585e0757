"""With --insecure-clients, a proxy takes another cluster's node at a dead node's address for its own.

In the control the dead machine is not used again. With --tls the clusters have the default settings, and the promise holds.
With --old-folder the clients' folder is as release 0.5.0 wrote it.
"""

import json
import shutil
import socket
import time
from collections import Counter

from rig import CONTROL, PAWL, Client, Error, flag, ip, main, say, until

KEYS = [f"key{it}" for it in range(40)]


def scenario(rig):
    def proxy(name, folder):
        path = rig.root / f"{name}.sock"
        rig.others.append(rig.spawn(name, [PAWL, "proxy", "--dir", folder, "--listen", path]))
        sock = socket.socket(socket.AF_UNIX)
        sock.settimeout(5)
        assert until(lambda: sock.connect_ex(str(path)) == 0, 10), rig.log(name)
        client = Client(sock)
        until(lambda: not isinstance(client("GET", "any"), Error), 3)
        return rig.others[-1], client

    def fill(client, value):
        for key in KEYS:
            assert until(lambda key=key: client("PAWL.SET", key, 1, value) == "OK", 10)

    def answers(client):
        return [it for it in (client("GET", key) for key in KEYS) if not isinstance(it, Error)]

    flags = [] if flag("tls") else ["--insecure-clients"]
    rig.form(shards=8, flags=flags)
    own = rig.root / "client-machine"
    shutil.copytree(rig.dir / "clients", own / "clients")
    if flag("old-folder"):
        file = own / "clients/cluster.json"
        file.write_text(json.dumps({name: it for name, it in json.loads(file.read_text()).items() if name != "cluster"}))
    _, running = proxy("running", own)
    fill(running, "ours")

    # Node 0 dies, and its machine becomes node 0 of a second cluster of the same size.
    rig.kill(0)
    other, machines = rig.root / "other", [30 if CONTROL else 0, 31, 32, 33, 34]
    (rig.root / "other-hosts").write_text("".join(f"{ip(it)} {rack}\n" for it, rack in zip(machines, "abcde", strict=False)))
    rig.must("plan", "--hosts", rig.root / "other-hosts", "--shards", 8, *flags, dir=other)
    for node, machine in enumerate(machines):
        command = [*rig.machine(machine), PAWL, "node", "--dir", other / f"node-{node}"]
        rig.others.append(rig.spawn(f"other-{node}", command))
    rig.must("init", dir=other)
    process, client = proxy("other-proxy", other)
    fill(client, "theirs")
    process.kill()

    read, began = Counter(), time.monotonic()
    while time.monotonic() - began < 20:
        read.update(answers(running))
    say("the running proxy read", dict(read))

    strayed, lost = 0, 0
    for index in range(20):
        process, client = proxy(f"new-{index}", own)
        values = Counter(answers(client))
        strayed += bool(values.keys() - {"ours"})
        is_saved = client("PAWL.SET", f"new{index}", 1, "saved") == "OK"
        process.kill()
        if is_saved and not flag("tls"):
            node = Client(socket.create_connection((ip(1), 7003), 4))
            lost += node("GET", f"new{index}") is None
    say(f"of 20 new proxies, {strayed} read the other cluster's values, and {lost} had a write acknowledged that ours lacks")
    return bool(read.keys() - {"ours"}) or strayed > 0 or lost > 0


main(scenario, 145)
