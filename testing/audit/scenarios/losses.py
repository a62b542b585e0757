"""Every disk goes back while notaries remember. No value may be lost."""

import time

from client import Request
from layouts import NOTARIES, REPLICAS
from recorder import versioned_write
from trial import LOADED_PROXIES, scenario

EACH = 12


@scenario("A value that is on no disk comes back from the notaries", "notaries racks")
def lost_registers(trial, host):
    """Old disks lack the newest values. Those outlive every memory that first had them, with no true disk."""
    keys, old = roll_back(trial, host, "old")
    check_values(trial, host, keys)
    lines = host.ask("export", f"--prefix={trial.target['prefix']}:{{quiet").stdout
    kept = [key for kind, some in keys.items() if kind != "deleted" for key in some]
    trial.expect(all(f'"{key}"' in lines for key in kept), "an export has every value")

    trial.restart(NOTARIES, bad=[])
    trial.heal(sweep=False)
    host.kill(REPLICAS)
    host.restore(REPLICAS, old)
    host.start(REPLICAS)
    trial.heal()
    check_values(trial, host, keys)


@scenario("Values outlive five empty disks, also after a stop, a salvage and a move", "notaries racks", spare=1)
def all_lost(trial, host):
    """Every disk is wiped. That is done again after each command that gives the notaries their state anew."""
    keys, _ = roll_back(trial, host, "empty")

    def wipe(replicas):
        host.restart(replicas, "empty")
        trial.heal(sweep=False)
        check_values(trial, host, keys)

    check_values(trial, host, keys)
    with trial.span("may-halt"):
        trial.stop()
        host.start(host.nodes)
        trial.heal("resume", sweep=False)
    wipe(REPLICAS)
    with trial.span("may-halt"):
        trial.salvage_from_few_true_disks("empty", sweep=False)
    wipe(REPLICAS)

    host.add(like=0)
    trial.retire([0])
    trial.heal()
    check_values(trial, host, keys)


@scenario("No value depends on the one disk that has it", "notaries racks")
def last_disk_away(trial, host):
    """The one disk that has the newest values is out of reach while the others recover. They are not LOST.

    Once it has been back, the others must have taken the values, since it is then rolled back too.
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
        trial.heal()
        host.restart([last], "empty")
        trial.heal()


def roll_back(trial, host, disk):
    """Writes registers that the load leaves alone, before and after a snapshot. Returns them and that."""
    families = {"untouched": "kept", "rewritten": "plain", "deleted": "plain", "new": "kept", "rotated": "versioned"}
    keys = {kind: [trial.key(f"quiet-{kind}{n}", family) for n in range(EACH)] for kind, family in families.items()}
    before = [Request("SET", [key], 0, "before") for key in keys["untouched"] + keys["rewritten"] + keys["deleted"]]
    after = [Request("SET", [key], 0, "after") for key in keys["rewritten"] + keys["new"]]
    after += [Request("DEL", [key]) for key in keys["deleted"]]

    def write(requests, version):
        ops = trial.send(0, *requests, *(versioned_write(key, version) for key in keys["rotated"]))
        trial.require(all(op.outcome == "ok" for op in ops), "a whole cluster takes writes")
        time.sleep(2)  # So that they are settled, and on every disk.

    write(before, 1)
    host.pause(REPLICAS)  # A copy from under a running node could miss a file, and so lose older values too.
    old = host.snapshot()
    host.wake()
    write(after, 2)
    host.kill([*REPLICAS, NOTARIES[0]])
    host.restore(REPLICAS, old) if disk == "old" else host.spoil(REPLICAS, disk)
    host.start([*REPLICAS, NOTARIES[0]])
    trial.heal(sweep=False)
    trial.recorder.sweep([0, LOADED_PROXIES[0]])
    return keys, old


def check_values(trial, host, keys):
    """The history's judge says whether the answers are the right ones."""
    every = [key for some in keys.values() for key in some]
    for way in trial.pick(1) + trial.pick(1, LOADED_PROXIES):
        ops = trial.send(way, *(Request("PAWL.GET", [key]) for key in every))
        wrong = [(op.key, op.outcome) for op in ops if op.outcome != "ok"]
        trial.expect(not wrong, f"every register is read at {way}, but {len(wrong)} are not: {wrong[:2]}")
    for folder in (host.dir, host.root / "observer"):
        listed = host.ask("lost", dir=folder)
        trial.expect(not listed.returncode and not listed.stdout, f"pawl lost lists nothing, in {folder.name}")
    trial.expect(not any(shard.lost for shard in host.shards()), "status counts no lost register")
