"""A watch whose values took over 1.8 s to read gave only errors, through the library and through the proxy.

It has 1,024 hashes of 16 KB, and a link of 40 Mbit/s. In the control the link is not narrowed.
"""

import socket
import subprocess

from rig import CONTROL, PAWL, Client, Rig, ip, main, say, until

MACHINE, PORT, SECONDS = 50, 6000, 30
KEYS = [f"m:{it}" for it in range(1024)]
FIELDS = [word for it in range(4) for word in (f"rule-{it}", "x" * 4000)]


def has_all(client: Client, cursors: dict[str, str]) -> bool:
    reply = client("PAWL.WATCH", 1000, *(word for pair in cursors.items() for word in pair))
    if isinstance(reply, list):
        assert len(reply) < 300, "a reply has far more than 4 MB"
        cursors.update(change[:2] for change in reply)
    say(len(reply) if isinstance(reply, list) else reply)
    return "0" not in cursors.values()


def scenario(rig: Rig) -> bool:
    rig.form(shards=20)
    writer = rig.client(0)
    for first in range(0, len(KEYS), 16):
        writes = [("PAWL.HSET", key, 1, *FIELDS) for key in KEYS[first : first + 16]]
        assert until(lambda: set(writer.many(writes)) == {"OK"}, 20)  # noqa: B023
    rig.remote_proxy(MACHINE, PORT)
    if not CONTROL:
        rig.narrow(MACHINE, 40)

    client, cursors = Client(socket.create_connection((ip(MACHINE), PORT), SECONDS)), dict.fromkeys(KEYS, "0")
    if not until(lambda: has_all(client, cursors), SECONDS):
        return True
    command = [*rig.machine(MACHINE), PAWL, "watch", "--dir", rig.dir, f"--count={len(KEYS)}", *KEYS]
    stream = rig.spawn("watch", command, stdout=subprocess.DEVNULL)
    rig.others.append(stream)
    return not until(lambda: stream.poll() == 0, SECONDS)


main(scenario)
