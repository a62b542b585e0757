"""How a node and a proxy open, refuse and close their clients' connections."""

import asyncio
import socket
import ssl
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import pytest
import redis
import redis.asyncio

from cluster import Cluster, Proxy


def connect(server):
    """A connection that has been answered. With TLS, it raises an error if it ends without a close_notify."""
    link = socket.create_connection(("127.0.0.1", server.ports[0]), timeout=20)
    if server.ca:
        link = ssl.create_default_context(cafile=server.ca).wrap_socket(link, server_hostname="127.0.0.1", suppress_ragged_eofs=False)
    link.sendall(f"AUTH writer {server.password('writer')}\r\n".encode() if server.ca else b"SELECT 0\r\n")
    return link, link.recv(100)


def client_of(server, kind=redis.Redis):
    login = dict(ssl=True, ssl_ca_certs=server.ca, username="writer", password=server.password("writer"))
    return kind("127.0.0.1", server.ports[0], **login if server.ca else {})


def test_asyncio_closes_a_connection_at_once(secure):
    async def use_and_close():
        client = client_of(secure, lambda host, port, **login: redis.asyncio.Redis(host=host, port=port, **login))
        assert await client.ping()
        await asyncio.wait_for(client.aclose(), 4)

    asyncio.run(use_and_close())


def test_a_node_ends_tls_properly_after_a_quit_and_when_it_stops(fresh):
    (quitter, _), (idler, _) = connect(fresh), connect(fresh)
    with quitter, idler:
        quitter.sendall(b"QUIT\r\n")
        assert [quitter.recv(100), quitter.recv(100)] == [b"+OK\r\n", b""]
        quitter.unwrap()
        fresh.processes[0].terminate()
        assert idler.recv(100) == b""


def test_a_write_that_comes_with_the_end_of_a_quiet_connection_is_refused(server, key):
    link, _ = connect(server)
    with link, client_of(server) as client:
        time.sleep(1.5)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        link.sendall(f"SET {key} held\r\n".encode())
        if server.ca:
            link.setblocking(False)
            with pytest.raises(ssl.SSLWantReadError):
                link.unwrap()
            link.settimeout(20)
        else:
            link.shutdown(socket.SHUT_WR)
        assert link.recv(200).startswith(b"-TRYAGAIN")
        assert client.get(key) is None


def test_an_idle_connection_is_probed(server):
    link, _ = connect(server)
    with link:
        ends, keepalive = [f"0100007F:{port:04X}" for port in (server.ports[0], link.getsockname()[1])], "02"
        deadline, table = time.monotonic() + 10, Path("/proc/net/tcp")
        while not any(row[1:3] == ends and row[5][:2] == keepalive for row in map(str.split, table.read_text().splitlines())):
            assert time.monotonic() < deadline
            time.sleep(0.1)


class Small(Cluster):
    def command(self, node):
        return [*super().command(node), "--max-clients=4"]


def test_a_full_server_tells_its_clients_and_its_operator(tmp_path):
    with Small(tmp_path, secure=True) as cluster, ExitStack() as stack:
        for make, log in [
            (lambda: cluster, lambda: tmp_path / "0.log"),
            (lambda: stack.enter_context(Proxy(cluster, tmp_path, "--max-clients=4")), lambda: tmp_path / "proxy" / "log"),
        ]:
            server = make()
            client = stack.enter_context(client_of(server))
            assert client.ping()
            replies = [(stack.enter_context(link), reply)[1] for link, reply in (connect(server) for _ in range(23))]
            assert replies == [b"+OK\r\n"] * 3 + [b"-ERR max number of clients reached\r\n"] * 20
            assert (client.info()["rejected_connections"], client.config_get("maxc*")) == (20, {"maxclients": "4"})
            assert log().read_text().count("turning clients away") == 1
        metrics = build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{cluster.ports[0] + 2}/metrics").read().decode()
        assert "pawl_max_clients 4\n" in metrics
        assert int(metrics.split("\npawl_refused_clients_total ")[1].split()[0]) >= 20


@pytest.mark.parametrize("given, host", [("pawl.example:16379", "pawl.example"), ("[::1]:16379", "::1")])
def test_a_proxy_names_the_address_that_it_announces(insecure, tmp_path, given, host):
    with Proxy(insecure, tmp_path, "--announce", given) as proxy, client_of(proxy) as client:
        [[_, _, owner]] = client.execute_command("CLUSTER", "SLOTS")
        assert owner[:2] == [host.encode(), 16379]
