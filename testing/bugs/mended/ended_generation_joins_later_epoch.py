"""No second copy of a node may cause a stale read, with the default defence of nine hosts. No file is edited, and nothing is restored.

The old processes miss the order to exit after a stop, and the host starts new copies of five nodes. A resume begins a
generation among those, but no history, since the other shard is out of sight. Two old processes then call the new ones, and
take a colleague's manifest while those calls are held. An amendment to their own would not fit that. They must not
recover into the new epoch, or they could later serve an outdated value.

The control leaves the colleague's command out.
"""

import json
import shutil
import socket
import ssl
import subprocess
import time

from dialrig import Gate
from rig import CONTROL, PAWL, Client, Error, copy_in_use, ip, ips, main, say, sh, until

OPERATOR, COLLEAGUE = 61, 62
PLACEMENT = [[0, 1, 2, 3, 4], [4, 5, 6, 7, 8]]


def command(rig, machine, folder, *words):
    words = [*rig.machine(machine), PAWL, *map(str, words), "--dir", str(folder)]
    done = subprocess.run(words, capture_output=True, text=True, timeout=60, stdin=subprocess.DEVNULL)
    say(words[5], "exit", done.returncode, "|", " | ".join((done.stdout + done.stderr).splitlines())[-260:])
    return done.returncode


def serial(folder):
    return json.loads((folder / "manifest.json").read_text())["body"]["serial"]


def scenario(rig):
    (rig.root / "placement").write_text(json.dumps(PLACEMENT))
    rig.form("abcdefghi", shards=2, flags=["--placement", rig.root / "placement"])
    keys = [f"key{it}" for it in range(12)]
    for key in keys:
        rig.put(0, key, 1, "outdated")
    old, new = rig.nodes, [100, 101, 102, 103, 104]

    # The stop is recorded, but the host drops the order to exit.
    stop = rig.begin("stop", on=[*rig.machine(OPERATOR), "strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
                                 "-e", "inject=fsync,fdatasync:delay_exit=300ms"])
    assert until(lambda: all(rig.ledger(it)["stopped"] for it in (0, 1)), 20, 0.01), rig.ledger(0)
    rig.rule(f"ip saddr {ips([OPERATOR, *new])} ip daddr {ips(old)} meta l4proto tcp reject with tcp reset")
    say("stop: exit", stop.wait(30), "|", " | ".join(rig.log("stop").splitlines()))
    assert all(rig.metrics(it) for it in old), "an old process has exited"
    colleague = shutil.copytree(rig.dir, rig.root / "colleague")

    # The host starts nodes 0 to 4 again elsewhere, and leads the operator to those.
    sh("nft", "-f", "-", input="table ip clones {\nchain prerouting { type nat hook prerouting priority -100; }\n}\n")
    for node in range(5):
        sh("nft", f"add rule ip clones prerouting ip saddr {ips([OPERATOR, *new])} ip daddr {ip(node)} dnat to {ip(100 + node)}")

    def resume(has_disks):
        rig.kill(*new)
        for node in range(5):
            shutil.rmtree(rig.root / f"node-{100 + node}", ignore_errors=True)
            copy_in_use(rig.root / f"node-{node}", rig.root / f"node-{100 + node}")
        if not has_disks:
            rig.restore(None, *new)
        rig.start(*new)
        assert until(lambda: all(rig.http(f"{ip(100 + it)}:{7002 + 3 * it}", "/healthz") for it in range(5)), 30)
        command(rig, OPERATOR, rig.dir, "resume", "--wait", 1)

    # Each serial is the last plus a random number. Resumes that fail for want of a disk put the resume's above the colleague's.
    for _ in range(10):
        if serial(rig.dir) > serial(colleague) + (1 << 21):
            break
        resume(has_disks=False)
    resume(has_disks=True)

    def at_new(*words):
        return new_client(rig, 2)(*words)
    key = until(lambda: next((it for it in keys if at_new("PAWL.GET", it) == [1, "outdated"]), None), 10)
    assert key, "the resume opened no shard"

    # Old nodes 2 and 3 restart, so old nodes 0 and 1 call them afresh. The host holds those calls, and leads them to the new copies.
    gate = Gate({7001 + 3 * node: (ip(100 + node), 7001 + 3 * node) for node in (2, 3)})
    sh("nft", f"add rule ip clones prerouting ip saddr {ips([0, 1])} tcp dport {{7007, 7010}} redirect")
    rig.kill(2, 3, 8)
    rig.start(2, 3)
    time.sleep(0.5)  # So that each of their threads calls.
    assert until(lambda: {caller for caller, _ in gate.held} == {ip(0), ip(1)}, 20), gate.held
    gate.takes_more = False
    say("calls held:", len(gate.held))
    if not CONTROL:
        assert command(rig, COLLEAGUE, colleague, "certificate", "--node", 8, "--host", ip(50)) == 0
        assert serial(colleague) < serial(rig.dir)
        assert all(f"serial={serial(colleague)}" in rig.log(f"node-{it}") for it in (0, 1))
    rig.kill(2, 3)
    marks = {it: len(rig.log(f"node-{it}")) for it in (0, 1)}
    gate.is_open.set()

    def has_ended_or_joined(node):
        return "must start afresh" in rig.log(f"node-{node}")[marks[node] :] or rig.ask(node, "PAWL.GET", key) == [1, "outdated"]

    # On a slow machine the calls that were held may have run out of time. Only then are others let through.
    gate.takes_more = not until(lambda: has_ended_or_joined(0) and has_ended_or_joined(1), 10)
    assert until(lambda: has_ended_or_joined(0) and has_ended_or_joined(1), 30), rig.log("node-0")[marks[0] :]
    say("node 0's log:\n" + rig.log("node-0")[marks[0] :][:1500])

    gate.end()
    assert until(lambda: at_new("PAWL.SET", key, 2, "current") == "OK", 20), at_new("PAWL.SET", key, 2, "current")
    seen = [rig.ask(it, "PAWL.GET", key, seconds=3) for it in (0, 1)]
    say("version 2 was acknowledged. New node 2 reads", at_new("PAWL.GET", key), "and old nodes 0 and 1 read", seen)
    return [1, "outdated"] in seen


def new_client(rig, node):
    context = ssl.create_default_context(cafile=rig.dir / "clients/ca.pem")
    try:
        client = Client(context.wrap_socket(socket.create_connection((ip(100 + node), 7000 + 3 * node), 4), server_hostname=ip(node)))
        client("AUTH", "writer", (rig.dir / "clients/writer.password").read_text().strip())
    except OSError as cause:
        failure = Error(f"UNREACHABLE {cause}")
        return lambda *_: failure
    return client


main(scenario, 140)
