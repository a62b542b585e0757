"""A node that is cut off with an old list of users says WRONGPASS to a good password, while the others serve.

The library's first connection is told the same, if it can reach no other node. In the control the node keeps the newest list.
"""

from rig import CONTROL, ip, main, say, until

OTHERS = [1, 2, 3, 4]


def scenario(rig):
    rig.form()
    rig.put(1, "key", 1, "value")
    old_list = (rig.dir / "access.json").read_bytes()
    rig.must("user", "add", "newcomer", "--role", "reader")
    saved = rig.state(0) / "access.json"
    assert until(saved.exists, 30)
    rig.kill(0)
    if not CONTROL:
        saved.write_bytes(old_list)
    rig.cut([0], OTHERS)
    rig.start(0)
    rig.await_listening(0)
    rig.client(1, "newcomer", timeout=30).close()
    try:
        stock = rig.client(0, "newcomer", timeout=30) and "OK"
    except OSError as refusal:
        stock = str(refusal)
    _, library = rig.pawl("get", "key", "--user", "newcomer", "--address", f"{ip(0)}:7000")
    say(f"a stock client is told {stock!r}, and the library {library!r}")
    return "WRONGPASS" in stock or "WRONGPASS" in library


main(scenario)
