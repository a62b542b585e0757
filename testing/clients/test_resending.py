"""Version 7 lands but its reply is lost. Another writer stores 8. The library sends 7 again."""

import asyncio
import select
import socket
import threading
from contextlib import contextmanager, suppress

import pytest
import redis
import redis.asyncio

from driver import LIBRARIES, Driver, Refused
from drivers.pawl_asyncio import dropping_unsent


@pytest.fixture
def rival(insecure):
    with redis.Redis(port=insecure.ports[1]) as client:
        yield client


class RetiredKeyIsBack(Exception):
    """The one failure that is expected of a known issue."""


def expect_the_newer_key(value):
    if value == b"key-7":
        raise RetiredKeyIsBack
    assert value == b"key-8"


@pytest.mark.xfail(strict=True, raises=RetiredKeyIsBack, reason="a node cannot tell a SET that is sent again from a new one")
def test_a_resent_set_does_not_bring_back_the_retired_key(insecure, rival, key):
    with losing_one_reply(insecure, meanwhile=lambda: rival.set(key, "key-8")) as port:
        assert redis.Redis(port=port).set(key, "key-7")
    expect_the_newer_key(rival.get(key))


@pytest.mark.xfail(strict=True, raises=RetiredKeyIsBack, reason="nor one that the network has held up")
def test_a_set_that_the_network_holds_does_not_bring_back_the_retired_key(insecure, rival, key):
    """The test plays the network, between the client's socket and the node's."""
    client, network = socket.socketpair()
    with network, socket.create_connection(("127.0.0.1", insecure.ports[0])) as node:
        with client:
            client.sendall(b"".join([b"*3\r\n", *(b"$%d\r\n%b\r\n" % (len(it), it) for it in [b"SET", key.encode(), b"key-7"])]))
        rival.set(key, "key-8")
        node.sendall(network.recv(65536))
        assert node.recv(65536)
    expect_the_newer_key(rival.get(key))


STILL_SENDS = pytest.mark.xfail(strict=True, raises=RetiredKeyIsBack, reason="nor a closed asyncio socket from one that is open")


@pytest.mark.parametrize("wrap", [dropping_unsent, pytest.param(lambda it: it, marks=STILL_SENDS, id="default")])
def test_redis_asyncio_sends_no_more_of_a_pipeline_that_it_has_given_up_on(tmp_path, wrap):
    """The test plays a slow server's socket, and reads whatever comes once the client has closed."""

    async def give_up(listener):
        connection = wrap(redis.asyncio.UnixDomainSocketConnection)(path=str(tmp_path / "s"), protocol=2, driver_info=None)
        await connection.connect()
        commands = [("EXISTS", "x" * 200)] * 10_000 + [("SET", "key", "key-7")]
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(connection.send_packed_command(connection.pack_commands(commands)), 0.5)
        assert not connection.is_connected
        with listener.accept()[0] as server:
            return await asyncio.to_thread(server.makefile("rb").read)

    with socket.create_server(str(tmp_path / "s"), family=socket.AF_UNIX) as listener:
        sent = asyncio.run(give_up(listener))
    assert b"EXISTS" in sent
    if b"key-7" in sent:
        raise RetiredKeyIsBack


def test_nor_does_a_resent_versioned_write(insecure, rival, key):
    def rotate():
        rival.execute_command("PAWL.SET", key, 8, "key-8")

    with losing_one_reply(insecure, meanwhile=rotate) as port:
        with pytest.raises(redis.ResponseError, match="STALE version 8"):
            redis.Redis(port=port).execute_command("PAWL.SET", key, 7, "key-7")
    assert rival.get(key) == b"key-8"


def test_nor_does_a_resent_replacement_of_a_hash(insecure, rival, key):
    with losing_one_reply(insecure, meanwhile=lambda: rival.execute_command("PAWL.HSET", key, 8, "key", "key-8")) as port:
        with pytest.raises(redis.ResponseError, match="STALE version 8"):
            redis.Redis(port=port).execute_command("PAWL.HSET", key, 7, "key", "key-7")
    assert rival.hgetall(key) == {b"key": b"key-8"}


@pytest.mark.parametrize("get, reply", [(False, None), (True, b"key-7")])
def test_the_winner_of_a_resent_condition_is_told_so_only_by_get(insecure, rival, key, get, reply):
    with losing_one_reply(insecure, meanwhile=lambda: rival.set(key, "key-8", nx=True)) as port:
        assert redis.Redis(port=port).set(key, "key-7", nx=True, get=get) == reply
    assert rival.get(key) == b"key-7"


@pytest.mark.parametrize("mode", ["plain", "cluster"])
@pytest.mark.parametrize("library, pipelined", [(it, False) for it in LIBRARIES] + [("redis-py", True)])
def test_with_the_documented_settings_a_client_does_not_resend(insecure, rival, library, pipelined, mode, key):
    with losing_one_reply(insecure, meanwhile=lambda: rival.set(key, "key-8")) as port:
        with Driver(library, insecure, mode, ports=[port], pipelined=pipelined) as send:
            with pytest.raises(Refused):
                send("SET", key, "key-7")
            # Gives a library that holds the write back the occasion to send it.
            with suppress(Refused):
                send("GET", key)
    assert rival.get(key) == b"key-8"


@contextmanager
def losing_one_reply(cluster, meanwhile):
    """A proxy's port. In place of the first reply to key-7, it calls `meanwhile` and hangs up.

    It names itself in place of every node in a slot map.
    """
    lost = threading.Event()

    def relay(client):
        doomed = False
        with client, socket.create_connection(("127.0.0.1", cluster.ports[0])) as node:
            while True:
                source = select.select([client, node], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is node and doomed and not lost.is_set():
                    meanwhile()
                    return lost.set()
                doomed |= b"key-7" in data
                for port in cluster.ports if source is node else []:
                    data = data.replace(b":%d\r\n" % port, b":%d\r\n" % client.getsockname()[1])
                (node if source is client else client).sendall(data)

    def accept(listener):
        with suppress(OSError):
            while True:
                threading.Thread(target=relay, args=[listener.accept()[0]], daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, args=[listener], daemon=True).start()
        yield listener.getsockname()[1]
    assert lost.is_set()
