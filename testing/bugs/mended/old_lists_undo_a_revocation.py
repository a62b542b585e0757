"""After a power cut, the host puts back every node's old `state/access.json`. A salvage from a copy of the operator's
folder that is as old then let a revoked password in again. It must refuse, and leave the salvage to the newest copy.

In the control the files are left as they are.
"""

import shutil

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "one")
    rig.must("user", "add", "leaked", "--role", "reader")
    password = (rig.dir / "clients/leaked.password").read_text().strip()
    colleague = shutil.copytree(rig.dir, rig.root / "colleague")
    paths = [rig.state(node) / "access.json" for node in rig.nodes]
    assert until(lambda: all(path.exists() for path in paths), 30)
    lists = {path: path.read_bytes() for path in paths}
    assert until(lambda: rig.tell("user", "remove", "leaked") == 0, 40)

    rig.kill(*rig.nodes)
    for path in [] if CONTROL else paths:
        path.write_bytes(lists[path])
    rig.power_cut()
    code, text = rig.pawl("salvage", "--yes", dir=colleague)
    if code != 0:
        assert not CONTROL and "later list of users" in text, text
        rig.must("salvage", "--yes")
    assert rig.await_ready(*rig.nodes, seconds=30)
    try:
        reader = rig.client(0, "leaked", password)
    except ConnectionError as refusal:
        say("the revoked password is told", refusal)
        return False
    return until(lambda: reader("GET", "key") == "one", 20)


main(scenario)
