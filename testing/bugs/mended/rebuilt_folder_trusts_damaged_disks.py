"""The operator's folder is rebuilt from keys.json, as docs/backup.md says, in a cluster that has had no command since
`init`. A salvage from that folder counts damaged disks as intact. It needs no --accept-loss, and serves retired versions.

The control keeps the first folder, and the salvage is refused.
"""

import shutil
import time

from rig import CONTROL, main, say, short

DAMAGED = (0, 1, 2, 3)
KEYS = [f"key{index}" for index in range(5)]


def rebuild_folder(rig):
    lost = rig.dir.rename(rig.root / "lost")
    (rig.dir / "operator").mkdir(parents=True, mode=0o700)
    shutil.copy(lost / "operator/keys.json", rig.dir / "operator")
    for name in ("manifest.json", "access.json", "addresses.toml"):
        shutil.copy(rig.root / "node-0" / name, rig.dir)
    assert rig.tell("resume", "--accept-old-folder") == 0
    shutil.copytree(lost / "clients", rig.dir / "clients", dirs_exist_ok=True)


def contents(rig, node):
    return {it: it.read_bytes() for it in rig.state(node).iterdir() if it.suffix == ".seg"}


def scenario(rig):
    rig.form()
    if not CONTROL:
        rebuild_folder(rig)
    for key in KEYS:
        rig.put(0, key, 1, "retired")
    time.sleep(1)
    before = {node: contents(rig, node) for node in DAMAGED}
    rig.put(0, KEYS[0], 2, "current".ljust(3000))
    time.sleep(1)
    after = {node: contents(rig, node) for node in DAMAGED}
    for key in KEYS[1:]:
        rig.put(0, key, 2, "current")
    time.sleep(1)

    say("the power fails, four disks each get a bad byte in one write, and node 4 stays off")
    rig.kill(*rig.nodes)
    for node in DAMAGED:
        path, then = next(it for it in after[node].items() if it[1] != before[node].get(it[0]))
        data = bytearray(path.read_bytes())
        data[len(then.rstrip(b"\0")) - 1500] ^= 1
        path.write_bytes(data)
    rig.start(*DAMAGED)
    rig.await_listening(*DAMAGED)
    time.sleep(1.5)
    code, text = rig.pawl("salvage", "--yes")
    say(f"salvage: exit {code}:\n{text}")
    if code != 0:
        assert "KNOWN TO BE FALSE" in text
        say("the operator starts node 4, whose disk has the write, and accepts that the rest are damaged")
        rig.start(4)
        rig.await_listening(4)
        rig.must("salvage", "--yes", "--accept-loss")
    reply = rig.ask(0, "PAWL.GET", KEYS[0], seconds=10)
    say(KEYS[0], "reads", short(reply))
    return code == 0 or reply != [2, "current".ljust(3000)]


main(scenario, 110)
