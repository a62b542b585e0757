"""A revoked password must get no new request through any node, once `pawl user remove` has exited with 0 or 3.

A resume has opened one of two shards. The host starts second copies of those nodes, and shows the operator only them and
the nodes that were off. That looks like a power cut, so the next resume begins a generation. The first copies go on
serving their shard, and no check of the new generation knows of them.

The control ends the first copies.
"""

import json

from rig import CONTROL, Error, ip, main, say, until

PLACEMENT = [[0, 1, 2, 3, 4], [4, 5, 6, 7, 8]]
FIRST, LATER = [0, 1, 2, 3, 4], [100, 101, 102, 103, 104, 5, 6, 7, 8]
OPERATOR = 61


def scenario(rig):
    def command(*words):
        mark = len(rig.log(words[0])) if (rig.root / f"{words[0]}.log").exists() else 0
        code = rig.begin(*words, on=rig.machine(OPERATOR)).wait(90)
        say(*words, "exits with", code, rig.log(words[0])[mark:][-500:])
        return code, rig.log(words[0])[mark:]

    def as_eve(*words):
        try:
            return rig.client(0, "eve", password)(*words)
        except OSError as cause:
            return Error(f"UNREACHABLE {cause}")

    (rig.root / "placement").write_text(json.dumps(PLACEMENT))
    rig.form("abcdefghi", shards=2, flags=["--placement", rig.root / "placement"])
    rig.must("user", "add", "eve", "--role", "writer")
    password = (rig.dir / "clients/eve.password").read_text().strip()
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*FIRST)
    rig.await_listening(*FIRST)
    command("resume", "--wait", "1")
    key = until(lambda: next((it for it in map(str, range(12)) if as_eve("PAWL.SET", it, 1, "before") == "OK"), None), 30)
    assert key and rig.ledger(1)["stopped"] is not None, "the resume did not open just one shard"

    rig.cut(FIRST, LATER)
    rig.clone(*FIRST, callers=[OPERATOR, *LATER])
    if CONTROL:
        rig.kill(*FIRST)
    rig.start(5, 6, 7, 8)
    rig.await_listening(5, 6, 7, 8)
    assert until(lambda: all(rig.http(f"{ip(100 + it)}:{7002 + 3 * it}", "/healthz") is not None for it in FIRST), 30)
    command("resume")
    assert rig.ledger(1)["stopped"] is None, "the second resume did not open the other shard"

    code, text = command("user", "remove", "eve")
    reply = as_eve("PAWL.SET", key, 2, "eve's")
    say("at the first copy of node 0, eve's write gets", reply)
    assert code in (0, 3) or "may still work" in text
    return code in (0, 3) and reply == "OK"


main(scenario, 170)
