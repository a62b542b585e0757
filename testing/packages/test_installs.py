"""Each way to install gives programs that survive a rollback, outside the checkout. test_chart.py runs the image."""

import re
import shutil
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from shell import ROOT, attempt, run, running, until

PLAN = ["plan", "--nodes", 5, "--shards", 4]


@contextmanager
def surviving_a_rollback(pawl, node_command, state, log):
    """Node 0 comes back with an old `state`, and must serve the new value. Yields the nodes, still running."""
    with ExitStack() as stack:
        nodes = [stack.enter_context(running(log, *node_command(node))) for node in range(5)]
        pawl("init")
        pawl("set", "--version", 1, "key", "retired")
        run("cp", "-a", state, state.with_name("old"))
        pawl("set", "--version", 2, "key", "current")
        nodes[0].kill()
        nodes[0].wait()
        shutil.rmtree(state)
        state.with_name("old").rename(state)
        nodes[0] = stack.enter_context(running(log, *node_command(0)))

        def is_current():
            answer = attempt("redis-cli", "-p", 7000, "GET", "key").stdout.strip()
            assert answer != "retired"
            return answer == "current"

        until("node 0 to serve", is_current)
        yield nodes


def try_programs(programs, folder):
    def pawl(*words):
        return run(programs / "pawl", *words, "--dir", "cluster", cwd=folder)

    def node_command(node):
        return programs / "pawl-node", "--dir", folder / f"cluster/node-{node}"

    pawl(*PLAN, "--insecure-clients")
    with surviving_a_rollback(pawl, node_command, folder / "cluster/node-0/state", folder / "log"):
        assert pawl("get", "key") == "current"


def test_the_tarball(unpacked, tmp_path):
    try_programs(unpacked, tmp_path)


@pytest.fixture
def cargo():
    """A Cargo that builds quickly, and leaves no clone behind."""
    with tempfile.TemporaryDirectory() as home:
        # Cargo clones nothing while it is offline, so it stays online with copies of the crates.
        sources = run("cargo", "vendor", "--locked", "--offline", "--respect-source-config", f"{home}/vendor", cwd=ROOT)
        Path(home, "config.toml").write_text(sources)
        quick = "CARGO_PROFILE_DEV_DEBUG=false", "CARGO_PROFILE_DEV_OPT_LEVEL=0", "CARGO_INCREMENTAL=0"
        yield "env", f"CARGO_HOME={home}", f"CARGO_TARGET_DIR={home}/target", *quick, "cargo"


def test_cargo_installs_both_programs_from_the_last_commit(cargo, tmp_path):
    run(*cargo, "install", "--locked", "--git", ROOT.as_uri(), "pawl", "pawl-node", "--debug", "--root", tmp_path, cwd=tmp_path)
    try_programs(tmp_path / "bin", tmp_path)


@pytest.fixture
def machine(tmp_path):
    """A root folder like this machine's, whose changes are thrown away. Its systemctl only records its arguments."""
    layers, root = tmp_path / "layers", tmp_path / "root"
    run("mount", "--mkdir", "-t", "tmpfs", "tmpfs", layers)
    run("mkdir", layers / "upper", layers / "work")
    run("mount", "--mkdir", "-t", "overlay", "overlay", "-o", f"lowerdir=/,upperdir={layers}/upper,workdir={layers}/work", root)
    for folder in "dev", "proc":
        run("mount", "--bind", f"/{folder}", root / folder)
    (root / "run/systemd/system").mkdir(parents=True, exist_ok=True)
    (root / "usr/bin/systemctl").write_text('#!/bin/sh\necho "$@" >>/systemctl.log\n')
    (root / "usr/bin/systemctl").chmod(0o755)
    yield root
    run("umount", "--lazy", root, layers)


def unit_command(machine, unit, instance=""):
    text = (machine / "usr/lib/systemd/system" / unit).read_text().replace("%i", str(instance))
    settings = dict(re.findall(r"^(\w+)=(.*)$", text, re.MULTILINE))
    user, environment = settings["User"], settings.get("Environment", "").split()
    return "chroot", f"--userspec={user}:{user}", machine, "env", *environment, "sh", "-c", f"exec {settings['ExecStart']}"


def test_the_deb_runs_its_units_commands_and_neither_an_upgrade_nor_a_purge_ends_a_node(packages, machine, tmp_path):
    def inside(*words):
        return run("chroot", machine, *words)

    def pawl(*words):
        return inside("/usr/bin/pawl", *words, "--dir", "/cluster")

    def node_command(node):
        return unit_command(machine, "pawl@.service", node)

    shutil.copy(*packages.glob("*.deb"), machine / "first.deb")
    inside("dpkg-deb", "--raw-extract", "/first.deb", "/next")
    inside("sed", "-i", "s/^Version: .*/&+1/", "/next/DEBIAN/control")
    inside("dpkg-deb", "-Znone", "--build", "/next", "/next.deb")

    inside("dpkg", "--install", "/first.deb")
    pawl(*PLAN, "--insecure-clients")
    inside("sh", "-ec", "mv /cluster/node-* /var/lib/pawl; chown -R pawl: /var/lib/pawl/*")
    inside("sh", "-ec", "install -m 640 -g pawl-proxy /cluster/clients/* /etc/pawl/clients")
    with (
        surviving_a_rollback(pawl, node_command, machine / "var/lib/pawl/node-0/state", tmp_path / "log") as nodes,
        running(tmp_path / "log", *unit_command(machine, "pawl-proxy.service")) as proxy,
    ):
        inside("dpkg", "--install", "/next.deb")
        assert inside("dpkg-query", "--show", "pawl").endswith("+1")
        spared = 'do "/etc/needrestart/conf.d/pawl.conf"; ($unit, $on) = %{$nrconf{override_rc}}; print $on, grep /$unit/, @ARGV'
        assert inside("perl", "-e", spared, "pawl@3.service", "cron.service") == "0pawl@3.service"
        inside("dpkg", "--purge", "pawl")
        until("the proxy", lambda: attempt("redis-cli", "GET", "key").stdout == "current\n")
        assert [process.poll() for process in [*nodes, proxy]] == [None] * 6
    assert set((machine / "systemctl.log").read_text().splitlines()) == {"daemon-reload"}
    assert any((machine / "var/lib/pawl/node-1/state").iterdir())
