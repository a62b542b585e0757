"""An import whose lines alternate between a few shards that take no writes went on at one line in two seconds, without end.

Nodes 0 and 1 are paused, so shards 0 to 3 only read. Shard 4 serves. The file has 2,000 lines that go round shards 0 to 3,
and then 100 lines of shard 4. In the control the same lines are sorted by shard. With --mixed, shard 4's lines are among the rest.
"""

import binascii
import json
import time

from rig import CONTROL, flag, main, option, say, until

SHARDS = 5


def scenario(rig):
    shard = lambda *replicas: {"replicas": replicas, "notaries": []}
    (rig.root / "placed").write_text(json.dumps([shard(0, 1, 2, 3, 4)] * 4 + [shard(2, 3, 4, 5, 6)]))
    rig.form(racks="abcdefg", shards=SHARDS, flags=["--placement", rig.root / "placed"])
    keys = [[] for _ in range(SHARDS)]
    for key in (f"key{it}" for it in range(5000)):
        keys[binascii.crc_hqx(key.encode(), 0) % 16384 * SHARDS // 16384].append(key)
    pairs = [(index, it) for index in range(500) for it in range(SHARDS if flag("mixed") else 4)]
    pairs += [] if flag("mixed") else [(index, 4) for index in range(100)]
    lines = [keys[it][index] for index, it in (sorted(pairs, key=lambda it: it[1]) if CONTROL else pairs)]
    path = rig.root / "file"
    path.write_text("".join(json.dumps({"key": key, "version": 1, "value": "v"}) + "\n" for key in lines))
    (rig.kill if flag("kill") else rig.pause)(0, 1)
    time.sleep(2)
    assert rig.ask(5, "SET", keys[4][-1], "v", seconds=5) == "OK"
    command = rig.begin("import", path)
    for _ in range(option("rounds", 5)):
        has_ended = until(lambda: command.poll() is not None, 30)
        named = rig.log("import").count("Gave up on")
        written = sum(it == "v" for it in rig.client(5).many([("GET", key) for key in keys[4][:500]]))
        say(f"ended: {has_ended}; named {named} of 2000; the serving shard has {written} lines")
        if has_ended:
            say(rig.log("import")[-200:])
            return False
    return True


main(scenario)
