"""`salvage --yes` left out the disk of a node that was running, and lost the write that only that disk had.

Nodes 0 to 2 are rolled back, and node 3 has missed the write. Node 4's disk stalls as it is read. Then its files
cannot be opened, then that disk is full as well, and then only its peers can reach it. In the control nothing is wrong with it.
"""

from rig import CONTROL, ip, main, say, until

# Root without its right to read any file, like the user `pawl` of the systemd unit.
UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def stall(rig):
    paths, calls = [word for it in rig.state(4).glob("*.seg") for word in ("-P", it)], "read,pread64"
    rig.start(4, under=["strace", "-f", "-D", "-o", "/dev/null", *paths, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=20s"])
    rig.await_listening(4)


def hide_files(rig):
    for path in rig.state(4).glob("*.seg"):
        path.chmod(0)
    rig.start(4, under=UNPRIVILEGED)
    rig.await_listening(4)


def hide_files_and_fill(rig):
    rig.fill_disk(4)
    hide_files(rig)
    assert until(lambda: "disk-failing" in str(rig.status()["alarms"]), 30)


def cut_off_the_operator(rig):
    rig.start(4)
    rig.await_listening(4)
    rig.rule(f"ip saddr {ip(4)} ip daddr 10.9.4.1 drop")
    assert not rig.metrics(4)


def loses_a_write(rig, spoil):
    key = spoil.__name__
    rig.put(0, key, 1, "retired")
    rig.pause(0, 1, 2)
    rig.snapshot(key, 0, 1, 2)
    rig.wake(0, 1, 2)
    rig.kill(3)
    rig.put(0, key, 2, "current")
    rig.kill(*rig.nodes)
    rig.restore(key, 0, 1, 2)
    rig.start(0, 1, 2, 3)
    rig.await_listening(0, 1, 2, 3)
    if not CONTROL:
        spoil(rig)
        code, text = rig.pawl("salvage", "--yes")
        say(f"{key}: exit {code}:", text)
        assert code == 0 or ("node 4" in text and "LEFT OUT" in text)
        rig.kill(4)
        rig.mend()
        (rig.state(4) / "filler").unlink(missing_ok=True)
        for path in rig.state(4).glob("*.seg"):
            path.chmod(0o600)
    rig.start(4)
    rig.await_listening(4)
    rig.must("salvage", "--yes")
    assert rig.await_ready(*rig.nodes, seconds=30)
    assert until(lambda: all(rig.ready(it, "/readyz/disk") for it in rig.nodes), 30)
    return rig.ask(0, "PAWL.GET", key, seconds=20) != [2, "current"]


def scenario(rig):
    rig.form()
    rig.give_small_disk(4)
    return any([loses_a_write(rig, it) for it in (stall, hide_files, hide_files_and_fill, cut_off_the_operator)])


main(scenario)
