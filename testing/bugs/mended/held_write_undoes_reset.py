"""A write that the network held undid a reset, if the server had nothing to date its connection by.

That was so if the write was held with the end of the handshake, of TCP at a proxy or of TLS at a node,
or if a proxy had never touched the shard. In the control the client reads the register before it writes.
"""

import socket
import ssl
import time

from rig import CONTROL, Client, ip, main, say, until

PROXY = 9
KEY = "{a}:key"
# An old connection's first write is refused for that alone. More of a held pipeline may follow, so it is sent again.
WAITED = "waited too long"


def connect(port, key=None):
    client = Client(socket.create_connection((ip(PROXY), port), 60))
    if key:
        assert until(lambda: client("PAWL.GET", key) == [7, "seven"], 30)
    return client


# Each way sends the write, and returns what lets it through and gives its reply.


def send(rig, client, write):
    client.send(*write)

    def release():
        rig.release(PROXY)
        reply = client.reply()
        return client(*write) if WAITED in reply else reply

    return release


def with_the_handshake(rig, port, write):
    connect(port, write[1]).close()
    rig.hold(PROXY, port)
    return send(rig, connect(port), write)


def at_an_untouched_shard(rig, port, write):
    client = connect(port)
    assert until(lambda: client("PING") == "PONG", 30)
    rig.hold(PROXY, port)
    return send(rig, client, write)


def after_a_read(rig, port, write):
    client = connect(port, write[1])
    rig.hold(PROXY, port)
    return send(rig, client, write)


def with_the_tls_handshake(rig, _, write):
    """The client's last flight is kept back here, since its first must pass."""
    sock, incoming, outgoing = socket.create_connection((ip(0), 7000), 60), ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=rig.dir / "clients/ca.pem")
    tls = context.wrap_bio(incoming, outgoing, server_hostname=ip(0))

    def finish(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                sock.sendall(outgoing.read())
                incoming.write(received) if (received := sock.recv(65536)) else incoming.write_eof()

    def read(lines):
        replies = b""
        while replies.count(b"\n") < lines and (more := finish(tls.read)):
            replies += more
        return replies.decode()

    def release():
        try:
            if WAITED not in (replies := read(2)):
                return replies
            tls.write(Client.pack(*write))
            return read(1)
        except OSError as cause:
            return f"BROKEN {cause}"

    finish(tls.do_handshake)
    tls.write(Client.pack("AUTH", "writer", (rig.dir / "clients/writer.password").read_text().strip()))
    tls.write(Client.pack(*write))
    return release


def undoes_reset(rig, way):
    """A server that has stalled refuses the write for that, which shows nothing, so it is tried again."""
    # Until it has heard of the reset, a node does not say why it refuses. So the later tries give it time.
    for pause in (0, 1, 1):
        reply, final = hold_through_a_reset(rig, way, pause)
        if final != [9, "nine"]:
            return True
        if "older than a reset" in reply:
            return False
    raise AssertionError("the held write was never refused for its epoch")


def hold_through_a_reset(rig, way, pause):
    port = 6379 + len(rig.others)
    key = f"{KEY}{port}"
    rig.put(1, key, 7, "seven")
    rig.remote_proxy(PROXY, port)
    release = way(rig, port, ("PAWL.SET", key, 900, "mistake"))
    time.sleep(3)  # The client gives up, and sends the write elsewhere.
    assert rig.ask(2, "PAWL.GET", key, seconds=20) == [7, "seven"], "the write was not held"
    rig.put(1, key, 900, "mistake")
    rig.must("reset", "--yes", "--version=8", key, "eight")
    rig.put(1, key, 9, "nine")
    time.sleep(pause)
    reply, final = release(), rig.ask(2, "PAWL.GET", key, seconds=20)
    say(f"{way.__name__}: the held write got {reply!r}, and the register holds {final}")
    assert isinstance(final, list), final
    return reply, final


def scenario(rig):
    rig.form(shards=4)
    ways = [after_a_read] if CONTROL else [at_an_untouched_shard, with_the_handshake, with_the_tls_handshake]
    return any([undoes_reset(rig, way) for way in ways])


main(scenario)
