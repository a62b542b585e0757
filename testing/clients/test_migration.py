"""The recipes of docs/migrating.md, as they are printed, against real servers."""

import base64
import json
import os
import re
import secrets
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
import redis

from cluster import BUILD, ROOT, free_ports

GUIDE = (ROOT / "docs/migrating.md").read_text()
VALKEY = Path(__file__).parent / ".valkey/bin/valkey-server"
NEEDS_VALKEY = pytest.mark.skipif(not VALKEY.exists(), reason="`run` installs Valkey only if it finds micromamba")


def recipe(language):
    return re.search(f"```{language}\n(.*?)```", GUIDE, re.DOTALL)[1]


def run(*command, **options):
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False, **options)


def load(cluster, text):
    return run(BUILD / "pawl", "import", "--dir", cluster.dir, input=text)


@contextmanager
def serving(ready, *command):
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            assert any(ready in line for line in process.stdout)
            yield
        finally:
            process.kill()


@pytest.fixture(params=["redis-server", pytest.param(VALKEY, marks=NEEDS_VALKEY, id="valkey")])
def old(request, tmp_path):
    port = free_ports(1)
    with serving("Ready to accept", request.param, "--bind", "127.0.0.1", "--port", str(port), "--save", "", "--dir", tmp_path):
        client = redis.Redis(port=port)
        client.mset({f"plain:{number}": number for number in range(50)})
        yield client


def dump(old, *flags, database="0"):
    url = f"redis://127.0.0.1:{old.get_connection_kwargs()['port']}/{database}"
    return run(sys.executable, "-c", recipe("python"), url, *flags)


def assert_stops(done, cause):
    assert (done.returncode, done.stdout) == (1, "")
    assert cause in done.stderr


def assert_imports_only_whole(cluster, text):
    assert "cut short" in load(cluster, "".join(text.splitlines(keepends=True)[:2])).stderr
    assert load(cluster, text).returncode == 0


def test_a_dump_of_redis_keeps_strings_and_hashes(old, insecure):
    old.set(b"\xff\n", b"\0\xfe")
    old.hset("hash", mapping={b"\xff": b"", b"key": b"seven"})
    assert_imports_only_whole(insecure, dump(old).stdout)
    new, strings = redis.Redis(port=insecure.ports[0]), [b"\xff\n", *old.keys("plain:*")]
    assert new.mget(strings) == old.mget(strings)
    assert new.hgetall("hash") == old.hgetall("hash")


@pytest.mark.parametrize(("command", "cause"), [("SET odd 1 EX 1000", "odd"), ("RPUSH odd 1", "odd"), ("MOVE plain:0 1", "db1")])
def test_a_dump_of_redis_stops_at_what_pawl_cannot_keep(old, command, cause):
    old.execute_command(*command.split())
    assert_stops(dump(old), cause)
    assert (dump(old, "--one-database").returncode == 0) == (cause == "db1")


def test_a_dump_of_one_database_needs_its_number(old):
    old.move("plain:0", 1)
    assert_stops(dump(old, "--one-database", database="db1"), "the database's number")
    assert '"registers": 1}' in dump(old, "--one-database", database="1").stdout


@NEEDS_VALKEY
@pytest.mark.parametrize("old", [VALKEY], indirect=True)
def test_a_dump_stops_at_a_field_that_expires(old):
    old.hset("m:acme", mapping={"key": "eight", "retiring": "seven"})
    old.execute_command("HEXPIRE", "m:acme", 1000, "FIELDS", 1, "retiring")
    assert_stops(dump(old), "has a field that expires")


@contextmanager
def etcd(tmp_path):
    """Gives a shell in which `etcdctl` reaches a new etcd."""
    port = free_ports(2)
    url = f"http://127.0.0.1:{port}"
    flags = f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls=http://127.0.0.1:{port + 1}"

    def shell(script):
        return run("sh", "-ec", script, cwd=tmp_path, env={**os.environ, "ETCDCTL_ENDPOINTS": url, "ETCDCTL_COMMAND_TIMEOUT": "60s"})

    with serving("ready to serve client requests", "etcd", f"--data-dir={tmp_path}/etcd", *flags):
        yield shell


def test_a_dump_of_etcd_keeps_every_key_or_stops_at_a_lease(insecure, tmp_path):
    file = tmp_path / "data.jsonl"
    with etcd(tmp_path) as shell:
        assert shell("etcdctl put /a one; etcdctl put /b ''; etcdctl put /c three").returncode == 0
        assert shell(recipe("sh")).returncode == 0
        assert_imports_only_whole(insecure, whole := file.read_text())
        assert redis.Redis(port=insecure.ports[0]).mget("/a", "/b", "/c") == [b"one", b"", b"three"]

        assert shell("etcdctl put /lock held --lease=$(etcdctl lease grant 1000 | cut -d' ' -f2)").returncode == 0
        stopped = shell(recipe("sh"))
        assert stopped.returncode != 0
        assert "/lock has a lease" in stopped.stderr
        assert "the input is empty" in load(insecure, file.with_suffix(".part").read_text()).stderr

    assert shell("ETCDCTL_COMMAND_TIMEOUT=1s\n" + recipe("sh")).returncode != 0
    assert file.read_text() == whole


def put_by_the_guide(send, key, value):
    row = next(it for it in GUIDE.splitlines() if "`put`" in it)
    while True:
        write = "PAWL.SET", key, send("PAWL.GET", key)[0] + 1, f"{value} {secrets.token_hex()}"
        for attempt in "the first try", "a repeat":
            try:
                return send(*write)
            except redis.TimeoutError:
                continue
            except redis.ResponseError as error:
                if not str(error).startswith("STALE"):
                    raise
            if "do not write again" in re.search(f"After `STALE` to {attempt},[^.]*", row)[0]:
                return None
            break


@pytest.mark.parametrize(
    ("events", "puts"),
    [
        ("write", "mine"),
        ("rival write", "rival mine"),
        ("timeout", "mine"),
        ("write timeout", "mine"),
        ("write rival timeout", "mine rival"),
        # The repeat cannot tell this from the last. It is as if the rival had at once replaced the value.
        ("rival timeout", "mine rival"),
    ],
)
def test_the_stand_in_for_a_put_ends_as_one_put_does_in_etcd(insecure, tmp_path, events, puts):
    """`events` take the place of the first `PAWL.SET`, and `puts` are the same history in etcd."""
    client = redis.Redis(port=insecure.ports[0], decode_responses=True)
    key, pending = "put:" + events.replace(" ", "-"), events.split()

    def send(*command):
        if command[0] != "PAWL.SET" or not pending:
            return client.execute_command(*command)
        while pending:
            match pending.pop(0):
                case "write":
                    client.execute_command(*command)
                case "rival":
                    put_by_the_guide(client.execute_command, key, "rival")
                case "timeout":
                    raise redis.TimeoutError
        return "OK"

    put_by_the_guide(send, key, "mine")
    with etcd(tmp_path) as shell:
        done = shell(f"for value in {puts}; do etcdctl put {key} $value >&2; done; etcdctl get {key} -w json")
    [expected] = json.loads(done.stdout)["kvs"]
    version, value = client.execute_command("PAWL.GET", key)
    assert value.split()[0] == base64.b64decode(expected["value"]).decode()
    assert version == expected["version"] - (events == "rival timeout")


def test_the_stand_in_for_a_transaction_notices_a_put_on_an_imported_key(insecure):
    read, write = re.findall("`([A-Z.]+)`", next(it for it in GUIDE.splitlines() if "`put`" in it))[:2]
    assert load(insecure, '{"key": "imported", "value": "41"}').returncode == 0
    client = redis.Redis(port=insecure.ports[0])
    seen, _ = client.execute_command("PAWL.GET", "imported")
    version = [client.execute_command(read, "imported")[0] + 1] if write == "PAWL.SET" else []
    client.execute_command(write, "imported", *version, "500 one-token")
    with pytest.raises(redis.ResponseError, match="STALE"):
        client.execute_command("PAWL.SET", "imported", seen + 1, "42 another-token")


def test_the_stand_in_for_a_transaction_has_one_winner(insecure, proxy):
    read, write = map(shlex.split, recipe("text").splitlines())

    def take_numbers(port):
        client, taken = redis.Redis(port=port, decode_responses=True), []
        while len(taken) < 25:
            with suppress(redis.ResponseError):
                version, value = client.execute_command(*read[:2])
                number = int((value or "0").split()[0]) + 1
                update = write[3].replace("42", str(number)).replace("MY-TOKEN", secrets.token_hex())
                client.execute_command(*write[:2], version + 1, update)
                taken.append(number)
        return taken

    for ports in insecure.ports[:4], proxy.ports * 4:
        with ThreadPoolExecutor(4) as threads:
            assert len({number for taken in threads.map(take_numbers, ports) for number in taken}) == 100
