"""The host poses as a node, with a certificate from an authority that the client's system trusts.

The documented clients must refuse it. The controls at the end show that others do not.
"""

import asyncio
import base64
import json
import re
import shlex
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager
from types import SimpleNamespace

import pytest
import redis
import redis.asyncio

from cluster import BUILD, EXAMPLES, ROOT, Cluster, Proxy
from launcher import run
from driver import DRIVERS, TLS_LIBRARIES, Driver
from impostor import Impostor, PublicAuthority

PAWL = BUILD / "pawl"
SMALL_LOAD = "--merchants 100 --connections 10 --rate 200 --warmup 0 --duration 1".split()
# These cover every node's slots.
KEYS = [f"key-{number}" for number in range(30)]


@pytest.fixture(scope="module")
def authority(tmp_path_factory):
    return PublicAuthority(tmp_path_factory.mktemp("authority"))


@pytest.fixture(autouse=True)
def system_store(authority, monkeypatch):
    for name, path in authority.environment().items():
        monkeypatch.setenv(name, str(path))


@pytest.fixture
def impostor(authority, secure):
    return Impostor(authority, secure)


@pytest.fixture
def misdirected(authority, tmp_path, request):
    """A cluster whose slot map names an impostor in place of node 1, or else of node 0, and that impostor."""
    victim = getattr(request, "param", 1)
    cluster = Cluster(tmp_path, secure=True)
    impostor = Impostor(authority, cluster)
    for file in cluster.dir.glob("node-*/addresses.toml"):
        listen, nodes = file.read_text().split("[[nodes]]", 1)
        nodes = nodes.replace(f"127.0.0.1:{cluster.ports[victim]}", impostor.address)
        file.write_text(f"{listen}[[nodes]]{nodes}")
    with cluster:
        # A node leaves a peer out of its map until their link is up.
        deadline = time.monotonic() + 20
        while str(impostor.port) not in slot_map(cluster, 1 - victim):
            assert time.monotonic() < deadline, "the slot map does not name the impostor"
            time.sleep(0.1)
        yield cluster, impostor


def slot_map(cluster, informant=0):
    return run("redis-cli", "-p", cluster.ports[informant], *cluster.login(), "CLUSTER", "SLOTS").split()


@contextmanager
def refused(impostor):
    with impostor:
        yield
    assert impostor.heard == b""
    assert impostor.failed_handshakes, "the client never came to the impostor"


@contextmanager
def accepted(impostor, password):
    with impostor:
        yield
    assert password.encode() in impostor.heard


def attempt(*command, input=""):
    """Whether a program succeeded. What the impostor heard is the better evidence."""
    command = [str(word) for word in command]
    result = subprocess.run(command, input=input, text=True, cwd=DRIVERS, timeout=90)
    return result.returncode == 0


def assert_keeps_refusing(impostor, command):
    """For a program that goes on trying after a failed handshake."""
    with refused(impostor), subprocess.Popen(command) as process:
        impostor.wait_for_client()
        process.kill()


@pytest.mark.parametrize("library", TLS_LIBRARIES)
@pytest.mark.parametrize("mode", ["plain", "cluster"])
def test_a_library_that_dials_the_impostor(secure, impostor, library, mode):
    with refused(impostor), Driver(library, secure, mode, ports=[impostor.port]) as send:
        # Some libraries keep trying to connect and never answer.
        send.submit("GET", "key")
        impostor.wait_for_client()


@pytest.mark.parametrize("misdirected", [0], indirect=True)
@pytest.mark.parametrize("library", TLS_LIBRARIES)
def test_a_library_that_follows_the_slot_map(misdirected, library):
    """Node 0 is the one that every library's map gives slots to."""
    cluster, impostor = misdirected
    with refused(impostor), Driver(library, cluster, "cluster", ports=cluster.ports[1:2]) as send:
        for key in KEYS:
            send.submit("GET", key)
        impostor.wait_for_client()


@pytest.mark.parametrize("mode", ["plain", "cluster"])
def test_redis_asyncio_still_reaches_the_real_nodes(secure, mode):
    with Driver("redis.asyncio", secure, mode) as send:
        assert all(send("SET", key, "value") == "OK" for key in KEYS)


@pytest.fixture(scope="module")
def retirement(tmp_path_factory):
    """A cluster that has retired node 5, whose host has taken the key from it."""
    folder = tmp_path_factory.mktemp("retirement")
    with Cluster(folder, secure=True, nodes=6) as cluster:
        old_ca, node = shutil.copy(cluster.ca, folder / "old-ca.pem"), cluster.dir / "node-5"
        cluster.pawl("retire", "--node", 5, "--yes")
        cluster.ports.pop()
        key = save_key(node / "enclave.json", "client_key", folder)
        yield SimpleNamespace(cluster=cluster, old_ca=str(old_ca), certificate=node / "certificate.pem", key=key)


@pytest.fixture
def nameless(retirement, tmp_path):
    """An impostor with the retired key, and a certificate for it such as release 0.2 issued."""
    cluster, certificate = retirement.cluster, tmp_path / "nameless.pem"
    run(
        *["openssl", "req", "-x509", "-subj", "/CN=Pawl node", "-key", retirement.key, "-out", certificate],
        *["-CA", retirement.old_ca, "-CAkey", save_key(cluster.dir / "operator/keys.json", "client_ca_key", tmp_path)],
        *["-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1,DNS:localhost"],
    )
    return Impostor(SimpleNamespace(certificate=certificate, key=retirement.key), cluster)


def save_key(file, field, folder):
    text = base64.encodebytes(bytes.fromhex(json.loads(file.read_text())[field])).decode()
    (folder / field).write_text(f"-----BEGIN PRIVATE KEY-----\n{text}-----END PRIVATE KEY-----\n")
    return folder / field


@pytest.mark.parametrize("library", TLS_LIBRARIES)
def test_a_library_refuses_a_retired_nodes_key_and_still_reaches_the_others(retirement, library):
    cluster, impostor = retirement.cluster, Impostor(retirement, retirement.cluster)
    with refused(impostor), Driver(library, cluster, "plain", ports=[impostor.port]) as send:
        send.submit("GET", "key")
        impostor.wait_for_client()
    with Driver(library, cluster, "cluster") as send:
        assert all(send("SET", key, "value") == "OK" for key in KEYS)


def test_redis_cli_and_pawl_refuse_a_retired_nodes_key(retirement):
    cluster = retirement.cluster
    assert attempt("redis-cli", "-e", "-p", cluster.ports[0], *cluster.login(), "PING")
    with refused(impostor := Impostor(retirement, cluster)):
        attempt("redis-cli", "-p", impostor.port, *cluster.login(), "PING")
    with refused(impostor := Impostor(retirement, cluster)):
        assert not own_command("get key", cluster.dir, impostor)


def test_pawl_refuses_a_retired_nodes_certificate_of_release_0_2(retirement, nameless):
    with refused(nameless):
        assert not own_command("get key", retirement.cluster.dir, nameless)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no name that the authority could exclude")
def test_redis_cli_refuses_a_retired_nodes_certificate_of_release_0_2(retirement, nameless):
    with refused(nameless):
        attempt("redis-cli", "-p", nameless.port, *retirement.cluster.login(), "PING")


@pytest.fixture(scope="module")
def java(tmp_path_factory):
    """Logs in with the given settings, and says whether that succeeded."""
    classes = tmp_path_factory.mktemp("classes")
    run("javac", "-d", classes, ROOT / "examples" / "PawlTls.java", DRIVERS / "Login.java")
    return lambda settings, cluster, port: attempt("java", "-cp", classes, "Login", settings, cluster.dir / "clients", port)


@pytest.mark.parametrize("settings", ["usual", "example"])
def test_java_reaches_a_sound_node_and_refuses_another_authoritys(java, retirement, authority, settings):
    cluster = retirement.cluster
    assert java(settings, cluster, cluster.ports[0])
    with refused(impostor := Impostor(authority, cluster)):
        java(settings, cluster, impostor.port)


def test_the_java_example_trusts_both_authorities_of_a_rotation(java, retirement, authority, tmp_path):
    cluster = retirement.cluster
    roots = shutil.copytree(cluster.dir / "clients", tmp_path / "clients") / "ca.pem"
    with open(authority.root) as first:
        roots.write_text(first.read() + roots.read_text())
    assert java("example", SimpleNamespace(dir=tmp_path), cluster.ports[0])


JAVA_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Java ignores an authority's name constraints")


@pytest.mark.parametrize("settings", [pytest.param("usual", marks=JAVA_BUG), "example"])
def test_java_refuses_a_retired_nodes_key(java, retirement, settings):
    with refused(impostor := Impostor(retirement, retirement.cluster)):
        java(settings, retirement.cluster, impostor.port)


def test_the_java_example_refuses_it_by_its_name_if_the_folder_lacks_its_key(java, retirement, tmp_path):
    listed = shutil.copytree(retirement.cluster.dir / "clients", tmp_path / "clients") / "cluster.json"
    listed.write_text(json.dumps({**json.loads(listed.read_text()), "retired_keys": []}))
    with refused(impostor := Impostor(retirement, retirement.cluster)):
        java("example", SimpleNamespace(dir=tmp_path), impostor.port)


def test_control_a_client_with_the_authoritys_old_certificate_accepts_a_retired_nodes_key(retirement):
    cluster, impostor = retirement.cluster, Impostor(retirement, retirement.cluster)
    login = [retirement.old_ca if word == cluster.ca else word for word in cluster.login()]
    with accepted(impostor, cluster.password("writer")):
        assert attempt("redis-cli", "-p", impostor.port, *login, "PING")


def test_the_settings_in_the_guide_are_those_of_the_tested_programs():
    guide = (ROOT / "docs" / "clients.md").read_text()
    section = guide.split("## Trust only the cluster's authority")[1].split("\n## ")[0]
    # Each excerpt follows a link to the program that it is from.
    excerpts = re.findall(r"\]\(\.\./(\S+)\):\n\n```\w+\n(.*?)```", section, re.DOTALL)
    assert len(excerpts) == section.count("```") / 2 > len(TLS_LIBRARIES)
    for program, excerpt in excerpts:
        assert " ".join(excerpt.split()) in " ".join((ROOT / program).read_text().split()), program


def documented_redis_cli_commands():
    documents = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
    pattern = r"redis-cli (-[^`\n]*--(?:tls|user)[^`\n]*)"
    commands = [command for file in documents for command in re.findall(pattern, file.read_text())]
    assert commands
    return commands


@pytest.mark.parametrize("command", documented_redis_cli_commands())
def test_redis_cli_as_the_documents_show_it(secure, impostor, command, monkeypatch):
    monkeypatch.setenv("REDISCLI_AUTH", secure.password(re.search(r"--user (\w+)", command)[1]))
    command = re.sub(r"-[hp] \S+ ", "", command)
    words = [secure.ca if word.endswith("/ca.pem") else word for word in shlex.split(command)]
    assert attempt("redis-cli", "-e", "-p", secure.ports[0], *words, input="PING\n")
    with refused(impostor):
        attempt("redis-cli", "-p", impostor.port, *words, input="PING\n")


def redis_benchmark(cluster, port):
    return ["redis-benchmark", "-p", str(port), *cluster.login(), "-t", "get", "-c", "5", "-q"]


def test_redis_benchmark_that_dials_the_impostor(secure, impostor):
    assert_keeps_refusing(impostor, redis_benchmark(secure, impostor.port))


def test_redis_benchmark_that_follows_the_slot_map(misdirected):
    cluster, impostor = misdirected
    assert_keeps_refusing(impostor, [*redis_benchmark(cluster, cluster.ports[0]), "--cluster"])


@pytest.mark.parametrize("example", EXAMPLES)
def test_an_example(secure, impostor, example):
    assert_keeps_refusing(impostor, [*EXAMPLES[example], impostor.address, secure.dir / "clients"])


def test_the_audits_client(secure, impostor, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "testing" / "audit"))
    target = dict(addresses=[["127.0.0.1", impostor.port]], credentials=f"{secure.dir}/clients")
    script = f"import client; client.connect({target}, 0).get('key')"
    with refused(impostor):
        assert not attempt(sys.executable, "-c", script)


OWN_COMMANDS = ["get key", "set key value", "del key", "import", "export"]
each_own_command = pytest.mark.parametrize("command", OWN_COMMANDS)
REGISTER = json.dumps(dict(key="key", value="value")) + "\n"


def copy_of_folder(cluster, parent):
    return shutil.copytree(cluster.dir, parent / "plan", ignore=shutil.ignore_patterns("node-*"))


def own_command(command, folder, impostor):
    where = ["--dir", folder, "--address", impostor.address]
    return attempt(PAWL, *command.split(), *where, input=REGISTER)


@each_own_command
def test_pawls_own_command(secure, impostor, command):
    with refused(impostor):
        assert not own_command(command, secure.dir, impostor)


def test_the_library_that_follows_the_nodes_addresses(misdirected):
    cluster, impostor = misdirected
    with refused(impostor):
        # Node 1 is left out of the folder's list, so the welcome comes from a node that misdirects.
        operators = cluster.dir / "addresses.toml"
        operators.write_text(operators.read_text().replace(f":{cluster.ports[1]}", f":{cluster.ports[0]}"))
        cluster.pawl("set", "key", "value", "--version", 1)
        impostor.wait_for_client()


def proxy_for(impostor, cluster, folder):
    proxy = Proxy(cluster, folder)
    settings = dict(json.loads((proxy.dir / "clients" / "cluster.json").read_text()), addresses=[impostor.address])
    (proxy.dir / "clients" / "cluster.json").write_text(json.dumps(settings))
    return proxy


def test_the_proxy_that_dials_the_impostor(secure, impostor, tmp_path):
    with refused(impostor), proxy_for(impostor, secure, tmp_path) as proxy:
        assert "TRYAGAIN" in run("redis-cli", "-p", proxy.ports[0], "GET", "key")
        impostor.wait_for_client()


def test_the_proxy_that_follows_the_nodes_addresses(misdirected, tmp_path):
    cluster, impostor = misdirected
    with refused(impostor), Proxy(cluster, tmp_path) as proxy:
        # A lost connection is dialled again at the address that the nodes give.
        cluster.processes[1].kill()
        impostor.wait_for_client()
        assert run("redis-cli", "-p", proxy.ports[0], "PAWL.SET", "key", 1, "value") == "OK\n"


def bench_login(cluster):
    return ["--password-file", cluster.dir / "clients" / "writer.password"]


def test_pawl_bench_that_dials_the_impostor(secure, impostor):
    flags = ["--nodes", impostor.address, "--tls-ca", secure.ca, *bench_login(secure)]
    with refused(impostor):
        assert not attempt(PAWL, "bench", *flags, *SMALL_LOAD)


def test_pawl_bench_that_follows_the_slot_map(misdirected):
    cluster, impostor = misdirected
    with refused(impostor):
        attempt(PAWL, "bench", "--dir", cluster.dir, *SMALL_LOAD)


def test_pawl_bench_sends_no_password_without_tls(secure, impostor):
    flags = ["--nodes", impostor.address, *bench_login(secure)]
    with impostor:
        succeeded = attempt(PAWL, "bench", *flags, *SMALL_LOAD)
    assert impostor.heard == b"" and not succeeded


@each_own_command
def test_a_manifest_from_the_host_cannot_turn_tls_off(secure, impostor, command, tmp_path):
    folder = copy_of_folder(secure, tmp_path)
    manifest = json.loads((folder / "manifest.json").read_text())
    manifest["body"]["insecure_clients"] = True
    (folder / "manifest.json").write_text(json.dumps(manifest))
    with impostor:
        succeeded = own_command(command, folder, impostor)
    assert impostor.heard == b"" and not succeeded


@pytest.mark.parametrize("kind", [redis.Redis, redis.RedisCluster])
def test_control_redis_py_with_ssl_ca_certs_is_fooled(misdirected, kind):
    cluster, impostor = misdirected
    port = impostor.port if kind is redis.Redis else cluster.ports[0]
    password = cluster.password("writer")
    settings = dict(ssl=True, ssl_ca_certs=cluster.ca, username="writer", password=password)
    with accepted(impostor, password), kind("127.0.0.1", port, **settings) as client:
        assert all(client.set(key, "value") for key in KEYS)


def test_control_redis_asyncio_with_ssl_ca_certs_is_fooled(secure, impostor):
    password = secure.password("writer")
    settings = dict(ssl=True, ssl_ca_certs=secure.ca, username="writer", password=password)

    async def ping():
        async with redis.asyncio.Redis(host="127.0.0.1", port=impostor.port, **settings) as client:
            return await client.ping()

    with accepted(impostor, password):
        assert asyncio.run(ping())


NODE_CONTROLS = {
    "ioredis": "await new (require('ioredis').Redis)(url, { tls: {} }).ping()",
    "node-redis": "await require('redis').createClient({ url }).connect()",
}


@pytest.mark.parametrize("library", NODE_CONTROLS)
def test_control_a_node_library_with_no_authority_is_fooled(secure, impostor, library):
    password = secure.password("writer")
    script = f"(async (url) => {{ {NODE_CONTROLS[library]}; process.exit() }})(process.argv[1])"
    with accepted(impostor, password):
        assert attempt("node", "-e", script, f"rediss://writer:{password}@{impostor.address}")


def test_control_the_redis_crate_with_no_authority_is_fooled(secure, impostor):
    with accepted(impostor, secure.password("writer")):
        with Driver("redis-rs", secure, "plain", ports=[impostor.port], ca=None) as send:
            assert send("PING")


def test_control_redis_cli_with_no_authority_is_fooled(secure, impostor):
    password = secure.password("writer")
    with accepted(impostor, password):
        assert attempt("redis-cli", "-p", impostor.port, "--tls", "-a", password, "PING")


def test_control_pawl_accepts_the_impostor_if_told_to_trust_its_authority(
    secure, impostor, authority, tmp_path
):
    folder = copy_of_folder(secure, tmp_path)
    shutil.copy(authority.root, folder / "clients" / "ca.pem")
    with accepted(impostor, secure.password("writer")):
        assert own_command("set key value", folder, impostor)


def test_control_the_proxy_accepts_the_impostor_if_told_to_trust_its_authority(secure, impostor, authority, tmp_path):
    proxy = proxy_for(impostor, secure, tmp_path)
    shutil.copy(authority.root, proxy.dir / "clients" / "ca.pem")
    with accepted(impostor, secure.password("writer")), proxy:
        impostor.wait_for_client()
