"""`pawl get`, `set`, `import` and `export`, and the two examples."""

import json
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import EXAMPLES, Cluster
from launcher import run


def test_get_and_set(cluster, key):
    assert "no value" in cluster.pawl("get", key, fails=True)
    cluster.pawl("set", key, "plain")
    cluster.pawl("set", key, "second", "--version", 2)
    assert "STALE version 2" in cluster.pawl("set", key, "first", "--version", 1, fails=True)
    assert cluster.pawl("get", key) == "second\n"
    cluster.pawl("set", key, "--delete", "--version", 3)
    line = json.loads(cluster.pawl("get", key, "--json"))
    assert abs(line.pop("time") / 1000 - time.time()) < 60
    assert line.pop("user", None) == ("writer" if cluster.ca else None)
    assert line == dict(key=key, version=3, deleted=True)


def test_an_export_holds_what_was_imported_even_with_a_node_down(fresh, tmp_path):
    registers = [dict(key=f"m:{{{n}}}:fence", version=n, value=f"on {n}") for n in range(1, 5000)]
    registers += [
        dict(key_base64="/wA=", value_base64="AAEC"),
        dict(key="retired", version=4, deleted=True),
        dict(key="empty", value=""),
    ]
    superseded = [dict(key="empty", value="first"), dict(key="gone", value="soon")]
    fresh.processes[0].kill()
    fresh.pawl("import", input=lines([*superseded, *registers, dict(key="gone", deleted=True)]))
    fresh.pawl("export", tmp_path / "export.jsonl")
    exported = list(map(json.loads, (tmp_path / "export.jsonl").read_text().splitlines()))
    assert exported[0].pop("export") == dict(format=2)
    assert exported[-1].pop("end")["registers"] == len(registers)
    assert sorted(exported, key=str) == sorted(registers, key=str)


def test_an_export_can_be_of_one_prefix(cluster):
    keys = ["x:{acme2}:a", "x:{acme}:a", "x:{acme}:b", "y:{acme}:a"]
    cluster.pawl("import", input=lines(dict(key=key, value="v") for key in keys))
    for prefix, expected in [("x:{acme}:", keys[1:3]), ("x:", keys[:3])]:
        exported = cluster.pawl("export", "--prefix", prefix).splitlines()
        assert sorted(json.loads(line)["key"] for line in exported) == expected


def test_an_old_export_rolls_back_only_registers_without_a_version(fresh):
    def store(version):
        fresh.pawl("set", "plain", version)
        fresh.pawl("set", "versioned", version, "--version", version)

    store(1)
    old = fresh.pawl("export")
    store(2)
    fresh.pawl("import", input=old)
    assert [fresh.pawl("get", key) for key in ("plain", "versioned")] == ["1\n", "2\n"]


def test_a_bad_line_is_named_and_nothing_is_imported(insecure, tmp_path, key):
    (tmp_path / "bad.jsonl").write_text(lines([dict(key=key, value="v")]) + '\n{"key": 3}\n')
    assert "line 3" in insecure.pawl("import", tmp_path / "bad.jsonl", fails=True)
    insecure.pawl("get", key, fails=True)


each_example = pytest.mark.parametrize("example", EXAMPLES.values(), ids=EXAMPLES)


@each_example
def test_example(cluster, example):
    credentials = [cluster.dir / "clients"] if cluster.ca else []
    before = json.loads(cluster.pawl("get", "m:acme", "--json")).get("version", 0) + 1
    cluster.pawl("set", "m:acme", "--version", before, "--field", "rules", "kept")
    first, second, *rest = run(*example, f"127.0.0.1:{cluster.ports[0]}", *credentials).splitlines()
    stored = json.loads(cluster.pawl("get", "m:acme"))
    assert stored == dict(rules="kept", key=stored["key"], fence=f"fence-{before + 2}")
    assert first.startswith(f"rotated to version {before + 1}: key-")
    assert second == f"rotated to version {before + 2}: {stored['key']}"
    assert rest == [f"version {before + 2} has one winner", f"merchant acme: {stored['key']} {stored['fence']}"]


def test_examples_that_race_never_share_a_version(insecure):
    commands = [[*example, f"127.0.0.1:{port}"] for example in EXAMPLES.values() for port in insecure.ports]
    with ThreadPoolExecutor(len(commands)) as pool:
        output = "".join(pool.map(lambda command: run(*command), commands))
    assert len(set(re.findall(r"rotated to version (\d+)", output))) == 2 * len(commands)


@each_example
def test_an_example_sits_out_the_loss_of_its_write_quorum(tmp_path, example):
    with Cluster(tmp_path, secure=False) as cluster:

        def tell_two_nodes(what):
            for node in list(cluster.processes.values())[-2:]:
                node.send_signal(what)

        tell_two_nodes(signal.SIGSTOP)
        assert "TRYAGAIN" in cluster.pawl("set", "probe", "value", fails=True)
        threading.Timer(3, tell_two_nodes, [signal.SIGCONT]).start()
        assert "fence-2" in run(*example, f"127.0.0.1:{cluster.ports[0]}")


def lines(registers):
    return "".join(json.dumps(register) + "\n" for register in registers)
