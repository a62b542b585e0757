"""`PAWL.WATCH` through stock clients, `pawl watch`, and the examples."""

import json
import re
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import pytest
import redis

from cluster import BUILD, ROOT, Cluster, Proxy
from driver import DRIVERS, LIBRARIES, Driver, Refused
from launcher import run

Server = Cluster | Proxy


@contextmanager
def lines_of(*command: object) -> Iterator[IO[str]]:
    with subprocess.Popen(["timeout", "60", *map(str, command)], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield process.stdout
        finally:
            process.terminate()


def watches_at(cluster: Cluster) -> int:
    with urllib.request.urlopen(f"http://{cluster.http(0)}/metrics") as page:
        return int(re.findall(r"^pawl_watches (\d+)", page.read().decode(), re.MULTILINE)[0])


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def next_answer(driver: Driver) -> dict[str, str]:
    return dict(json.loads(driver.process.stdout.readline()))


@pytest.mark.parametrize("mode", ["plain", "cluster"])
@pytest.mark.parametrize("library", LIBRARIES)
def test_a_watcher_gets_each_state_of_a_register(server: Server, library: str, mode: str, key: str) -> None:
    other = f"{key}:other"
    with Driver(library, server, mode) as watcher, Driver("redis-py", server, "plain") as writer:
        [(_, quiet, _, _), (name, cursor, version, value)] = watcher("PAWL.WATCH", 2000, other, 0, key, 0)
        assert (name, version, value) == (key, 0, None)
        assert watcher("PAWL.WATCH", 50, other, quiet, key, cursor) == []
        for write, state in [(("SET", key, "a"), [0, "a"]), (("PAWL.SET", key, 7, "a"), [7, "a"]), (("PAWL.DEL", key, 8), [8, None])]:
            watcher.submit("PAWL.WATCH", 2500, other, quiet, key, cursor)
            writer(*write)
            [(name, cursor, *found)] = next_answer(watcher)["reply"]
            assert (name, found) == (key, state)


def test_go_watches_at_a_node_and_through_the_proxy(insecure: Cluster, proxy: Proxy, key: str, tmp_path: Path) -> None:
    settings = ["GO111MODULE=off", "GOPATH=/usr/share/gocode", f"GOCACHE={tmp_path / 'cache'}"]
    run("env", *settings, "go", "build", "-o", tmp_path / "watch", DRIVERS / "redigo_watch.go")
    for port in (insecure.ports[0], proxy.ports[0]):
        with lines_of(tmp_path / "watch", f"127.0.0.1:{port}", key) as lines, redis.Redis(port=port) as writer:
            assert lines.readline() == "0 nil\n"
            writer.execute_command("PAWL.SET", key, 7, "on")
            assert lines.readline() == "7 on\n"
            writer.execute_command("PAWL.DEL", key, 8)
            assert lines.readline() == "8 nil\n"


def test_a_long_list_goes_on_at_another_worker(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, secure=False)
    cluster.node_flags = ["--workers=2"]
    with cluster, Driver("redis-py", cluster, "plain") as watcher, Driver("redis-py", cluster, "plain") as writer:
        cursors = {f"fence:{number}": "0" for number in range(100)}
        for value in (None, "on", "off"):
            watcher.submit("PAWL.WATCH", 2500, *(word for pair in cursors.items() for word in pair))
            if value:
                writer("SET", "fence:7", value)
            changes = next_answer(watcher)["reply"]
            assert [change[3] for change in changes] == ([value] if value else [None] * 100)
            cursors.update((change[0], change[1]) for change in changes)
            assert watcher("GET", "fence:7") == value


def test_a_cursor_is_good_at_any_server_and_a_hash_comes_whole(secure: Cluster, proxy: Proxy, key: str) -> None:
    with Driver("ioredis", secure, "plain") as at_node, redis.Redis(port=proxy.ports[0], protocol=3) as at_proxy:
        at_proxy.hset(key, mapping={"a": "1", "b": "2"})
        [(_, cursor, _, fields)] = at_node("PAWL.WATCH", 0, key, 0)
        assert fields in (["a", "1", "b", "2"], {"a": "1", "b": "2"})
        assert at_proxy.execute_command("PAWL.WATCH", 0, key, cursor) == []
        at_proxy.hdel(key, "a")
        assert at_proxy.execute_command("PAWL.WATCH", 0, key, cursor)[0][3] == {b"b": b"2"}


def test_a_request_past_a_limit_is_refused(server: Server, key: str) -> None:
    pairs = [word for number in range(1025) for word in (f"{key}{number}", 0)]
    with Driver("redis-py", server, "plain") as client:
        assert len(client("PAWL.WATCH", 0, *pairs[2:])) == 1024
        for arguments, error in [
            ((0, *pairs), "up to 1024 keys"),
            ((3_600_001, key, 0), "the timeout must be"),
            ((-1, key, 0), "the timeout must be"),
            ((0, key, "17"), "a cursor must be"),
            ((0, "k" * 513, 0), "key too large"),
            ((0, key, 0, key), "wrong number of arguments"),
        ]:
            with pytest.raises(Refused, match=error):
                client("PAWL.WATCH", *arguments)


def test_commands_wait_behind_a_watch_and_a_write_that_waits_too_long_is_refused(insecure: Cluster, proxy: Proxy, key: str) -> None:
    for server in (insecure, proxy):
        with redis.Redis(port=server.ports[0]) as client:
            [(_, cursor, _, _)] = client.execute_command("PAWL.WATCH", 0, key, 0)
            pipeline = client.pipeline(transaction=False).execute_command("PAWL.WATCH", 1300, key, cursor).ping().set(key, "late")
            changes, pong, refusal = pipeline.execute(raise_on_error=False)
            assert (changes, pong, client.get(key)) == ([], True, None)
            assert "waited too long" in str(refusal)


def test_a_watch_ends_when_its_client_hangs_up(insecure: Cluster, proxy: Proxy, key: str) -> None:
    for server in (insecure, proxy):
        with redis.Redis(port=server.ports[0]) as client:
            [(_, cursor, _, _)] = client.execute_command("PAWL.WATCH", 0, key, 0)
        for behind, reply in [(b"", b"*0\r\n"), (b"PING\r\n", b"*0\r\n+PONG\r\n")]:
            with socket.create_connection(("127.0.0.1", server.ports[0]), timeout=20) as link:
                link.sendall(b"PAWL.WATCH 3600000 %s %s\r\n%s" % (key.encode(), cursor, behind))
                link.shutdown(socket.SHUT_WR)
                assert link.makefile("rb").read() == reply
    wait_until(lambda: watches_at(insecure) == 0)


def test_a_watch_obeys_prefixes_and_ends_with_its_password(fresh: Cluster, tmp_path: Path) -> None:
    run(fresh.binary, "user", "add", "--dir", fresh.dir, "tenant", "--role=reader", "--prefix=mine:")
    tls = ssl.create_default_context(cafile=fresh.ca)
    with (
        Proxy(fresh, tmp_path, "--user=tenant") as proxy,
        Driver("redis-py", fresh, "plain", user="tenant") as refused,
        tls.wrap_socket(socket.create_connection(("127.0.0.1", fresh.ports[0]), timeout=30), server_hostname="127.0.0.1") as at_node,
        socket.create_connection(("127.0.0.1", proxy.ports[0]), timeout=30) as at_proxy,
    ):
        [(_, cursor, _, _)] = refused("PAWL.WATCH", 0, "mine:a", 0)
        with pytest.raises(Refused, match="NOPERM"):
            refused("PAWL.WATCH", 0, "mine:a", 0, "theirs:a", 0)
        replies = at_proxy.makefile("rb")
        at_proxy.sendall(b"PAWL.WATCH 60000 mine:a 0 theirs:a 0\r\n")
        assert replies.readline().startswith(b"-NOPERM")

        at_proxy.sendall(b"PAWL.WATCH 60000 mine:a %s\r\n" % cursor.encode())
        at_node.sendall(f"AUTH tenant {fresh.password('tenant')}\r\nPAWL.WATCH 60000 mine:a {cursor}\r\n".encode())
        wait_until(lambda: watches_at(fresh) == 1)
        run(fresh.binary, "user", "remove", "--dir", fresh.dir, "tenant")
        from_node = at_node.makefile("rb")
        assert [from_node.readline(), from_node.readline()[:7]] == [b"+OK\r\n", b"-NOAUTH"]
        assert replies.readline().startswith((b"-NOPERM", b"-TRYAGAIN"))


def test_a_watch_fails_without_a_quorum_and_when_its_node_stops(tmp_path: Path) -> None:
    with Cluster(tmp_path, secure=False) as cluster, redis.Redis(port=cluster.ports[0]) as client:
        [(_, cursor, _, _)] = client.execute_command("PAWL.WATCH", 0, "key", 0)
        links = [socket.create_connection(("127.0.0.1", port), timeout=20) for port in cluster.ports[:2]]
        for link in links:
            link.sendall(b"PAWL.WATCH 3600000 key %s\r\n" % cursor)
        wait_until(lambda: watches_at(cluster) == 1)
        cluster.processes[0].terminate()
        assert links[0].makefile("rb").readline().startswith(b"-TRYAGAIN this server is stopping")
        cluster.kill(0, 2, 3, 4)
        assert links[1].makefile("rb").readline().startswith(b"-TRYAGAIN")


def test_the_command_prints_each_change(secure: Cluster, key: str) -> None:
    with lines_of(BUILD / "pawl", "watch", "--dir", secure.dir, "--count=3", key) as lines:
        assert json.loads(lines.readline()) == {"key": key, "deleted": True}
        secure.pawl("set", key, "on", "--version=3")
        assert json.loads(lines.readline()) == {"key": key, "version": 3, "value": "on"}
        secure.pawl("del", key, "--version=4")
        assert [json.loads(line) for line in lines] == [{"key": key, "version": 4, "deleted": True}]


def test_the_examples(secure: Cluster, proxy: Proxy) -> None:
    with lines_of(sys.executable, ROOT / "examples/watch_fences.py", f"127.0.0.1:{proxy.ports[0]}") as lines:
        assert [lines.readline(), lines.readline()] == ["m:{acme}:fence is not set\n", "m:{globex}:fence is not set\n"]
        secure.pawl("set", "m:{globex}:fence", "on")
        assert lines.readline() == "m:{globex}:fence is on\n"
    with lines_of(BUILD / "examples/watch_with_library", secure.dir) as lines:
        assert lines.readline() == "There is no fence.\n"
        secure.pawl("set", "m:{example}:fence", "on")
        assert lines.readline() == "The fence is on.\n"
