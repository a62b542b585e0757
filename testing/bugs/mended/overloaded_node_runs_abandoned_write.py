"""A node that was overloaded read a plain write long after its client had timed out, and ran it.

Nothing is paused or delayed. Many connections each send one long MGET, and the write waits behind them.
One writer hangs up when it gives up. The other does not, since other rules could then stop its write. In the control the crowd sends nothing.
"""

import resource
import socket
import ssl
import time

from rig import CONTROL, Client, Error, ip, main, option, say

CROWD, KEYS = option("crowd", 4_000), option("keys", 1_000)


def scenario(rig):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    rig.form(shards=4)
    context = ssl.create_default_context(cafile=rig.dir / "clients/ca.pem")
    password = (rig.dir / "clients/reader.password").read_text().strip()

    def connect():
        sock = socket.create_connection((ip(0), 7000), 20)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client = Client(context.wrap_socket(sock, server_hostname=ip(0)))
        assert client("AUTH", "reader", password) == "OK"
        return client

    crowd = [connect() for _ in range(CROWD)]
    reads = [Client.pack("MGET", *(f"{index}.{key}" for key in range(KEYS))) for index in range(100)]
    writer, quitter = rig.client(0, timeout=3), rig.client(0, timeout=3)
    assert writer("SET", "key", "first") == quitter("SET", "other", "first") == "OK"
    for index, client in enumerate([] if CONTROL else crowd):
        client.sock.sendall(reads[index % 100])
    quitter.sock.sendall(Client.pack("SET", "other", "old"))
    reply, gave_up = writer("SET", "key", "old"), time.monotonic()
    quitter.close()
    if not (isinstance(reply, Error) and "timed out" in reply):
        say(f"the node was not busy enough to show anything, and answered {reply}")
        return False

    assert all(rig.ask(1, "SET", key, "new", seconds=10) == "OK" for key in ("key", "other"))
    for _ in range(80):
        if any(rig.ask(1, "GET", key) == "old" for key in ("key", "other")):
            say(f"the abandoned write replaced the later one, {time.monotonic() - gave_up:.1f} s after its client had given up")
            return True
        time.sleep(0.25)
    return False


main(scenario)
