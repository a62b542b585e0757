"""Every disk goes back while notaries remember. Exactly the values that were on no other disk must be LOST."""

import time

from client import Request
from history import Mark, now
from host import wait_until
from layouts import NOTARIES, REPLICAS
from recorder import batches, versioned_write
from trial import LOADED_PROXIES, scenario

EACH = 12


@scenario("A value on no disk is `LOST` and never old, and a write or a true disk mends it", "notaries racks")
def lost_registers(trial, host):
    """Old disks lose the newest values. Some are written anew, and one true disk brings back the rest."""
    keys, true = lose(trial, host, "old")
    lost = keys["rewritten"] + keys["new"] + keys["rotated"]
    check_lost(trial, host, keys, lost)

    for request in (versioned_write(lost[-1], 2), versioned_write(lost[-1], 1), Request("SET", lost[-1:], 0, "plain")):
        for way in (0, LOADED_PROXIES[0]):
            trial.expect(trial.send(way, request)[0].outcome == "LOST", f"{request} gets LOST at {way}")
    mixed = trial.send(way, Request("MGET", [keys["untouched"][0], lost[0]]))
    trial.expect(mixed[0].outcome == "LOST", "an MGET that names one lost register gets LOST")
    export = ["export", f"--prefix={trial.target['prefix']}:{{quiet"]
    trial.expect(host.ask(*export).returncode, "an export fails on a lost register")
    lines = host.ask(*export, "--skip-lost").stdout
    trial.expect(all(key in lines for key in keys["untouched"]), "--skip-lost exports the others")
    trial.expect(not any(key in lines for key in lost), "--skip-lost leaves lost registers out")
    mends = [Request("SET", lost[:1], 0, "mended"), Request("DEL", lost[1:2]), versioned_write(lost[-1], 3)]
    trial.expect(all(op.outcome == "ok" for op in trial.send(way, *mends)), "a write mends a lost register")
    lost = lost[2:-1]

    for nodes in (NOTARIES, REPLICAS):  # The loss must outlive every memory that first knew of it.
        trial.restart(nodes, bad=[])
        trial.heal(sweep=False)
    check_lost(trial, host, keys, lost)

    node = trial.pick(1, REPLICAS)
    host.kill(node)
    host.restore(node, true)
    host.start(node)
    trial.heal(sweep=False)
    trial.send(way, *(Request("PAWL.GET", [key]) for key in lost))
    check_lost(trial, host, keys, [])


@scenario("A loss outlasts a stop and a salvage, and holds up a move", "notaries racks", spare=1)
def all_lost(trial, host):
    """Empty disks lose every value. That survives a stop and a salvage, and holds up a move until all is rewritten."""
    keys, _ = lose(trial, host, "empty")
    lost = [key for kind in ("untouched", "rewritten", "new", "rotated") for key in keys[kind]]
    with trial.span("may-halt"):
        trial.stop()
        host.start(host.nodes)
        trial.heal("resume", sweep=False)
        check_lost(trial, host, keys, lost)
        trial.salvage_from_few_true_disks("empty", sweep=False)  # An old disk would rightly bring values back.
    check_lost(trial, host, keys, lost)

    host.add(like=0)
    trial.expect(not host.operate("retire", "--yes", "--node=0", "--wait=3"), "shards with lost registers do not move")
    version = (now() - trial.target["began"]) // 1000
    for batch in batches(host.ask("lost").stdout.split()):
        trial.send(1, *(mend(key, version) for key in batch))
    trial.expect(host.ask("lost").stdout == "", "nothing is lost once all that was listed has been written")
    trial.retire([0])
    trial.heal()


@scenario("A value is not `LOST` while a disk that has it is away", "notaries racks")
def last_disk_away(trial, host):
    """The one disk that has the newest values is out of reach while the others recover. They are not LOST.

    It comes back, and is wiped as soon as `--can-stop` allows. By then the others must have taken the values.
    """
    for frozen in (True, False):
        missed, *rolled_back, last = trial.pick(5, REPLICAS)
        host.kill([missed])
        old = host.snapshot()
        time.sleep(3)
        (host.pause if frozen else host.kill)([last])
        host.kill(rolled_back)
        host.restore(rolled_back, old)
        host.start([missed, *rolled_back])
        time.sleep(4)
        host.start([] if frozen else [last])
        host.wake()
        trial.require(wait_until(lambda last=last: host.ready(last) and host.can_stop(last), 10), "it can soon be spared")
        host.restart([last], "empty")
        trial.heal()


def mend(key, version):
    return Request("SET", [key], 0, "mended") if key.endswith(("plain", "kept")) else versioned_write(key, version)


def lose(trial, host, disk):
    """Writes registers that the load leaves alone, before and after a snapshot. Returns them and the true disks."""
    families = {"untouched": "kept", "rewritten": "plain", "deleted": "plain", "new": "kept", "rotated": "versioned"}
    keys = {kind: [trial.key(f"quiet-{kind}{n}", family) for n in range(EACH)] for kind, family in families.items()}
    before = [Request("SET", [key], 0, "before") for key in keys["untouched"] + keys["rewritten"] + keys["deleted"]]
    after = [Request("SET", [key], 0, "after") for key in keys["rewritten"] + keys["new"]]
    after += [Request("DEL", [key]) for key in keys["deleted"]]

    def write(requests, version):
        ops = trial.send(0, *requests, *(versioned_write(key, version) for key in keys["rotated"]))
        trial.require(all(op.outcome == "ok" for op in ops), "a whole cluster takes writes")
        time.sleep(2)  # So that the notaries have let go of the values.

    write(before, 1)
    since = now() if disk == "old" else 0
    host.pause(REPLICAS)  # A copy from under a running node could miss a file, and so lose older values too.
    old = host.snapshot()
    host.wake()
    write(after, 2)
    host.kill([*REPLICAS, NOTARIES[0]])
    trial.folder.mark(Mark("rolled-back", since, now()))
    true = host.snapshot()
    host.restore(REPLICAS, old) if disk == "old" else host.spoil(REPLICAS, disk)
    host.start([*REPLICAS, NOTARIES[0]])
    trial.heal(sweep=False)
    trial.recorder.sweep([0, LOADED_PROXIES[0]])
    return keys, true


def check_lost(trial, host, keys, lost):
    every = [key for some in keys.values() for key in some]
    for way in trial.pick(1) + trial.pick(1, LOADED_PROXIES):
        ops = trial.send(way, *(Request("PAWL.GET", [key]) for key in every))
        wrong = [(op.key, op.outcome) for op in ops if op.outcome != ("LOST" if op.key in lost else "ok")]
        trial.expect(not wrong, f"exactly the lost registers get LOST at {way}, but {len(wrong)} differ: {wrong[:2]}")
    for folder in (host.dir, host.root / "observer"):
        listed = host.ask("lost", dir=folder)
        quiet = {key for key in listed.stdout.split() if "{quiet" in key}
        trial.expect(not listed.returncode and quiet == set(lost), f"pawl lost lists exactly those, in {folder.name}")
    trial.expect(sum(shard.lost for shard in host.shards()) >= len(lost), "status counts them")
    trial.expect(not host.ask("status").returncode, "status still exits with 0")
