"""A rotation that reached no node still replaced the password in the clients' file, with one that no node knew.

The operator's machine loses the nodes just after the command has checked them. In the control it does not.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "value")
    listed, file = rig.dir / "access.json", rig.dir / "clients/writer.password"
    before, old = listed.read_text(), file.read_text()
    command = rig.begin_slowly("user", "rotate", "writer")
    assert until(lambda: listed.read_text() != before, 30, 0.005)
    if not CONTROL:
        rig.rule(*(f"ip saddr 10.9.{node}.1 tcp dport {7001 + 3 * node} drop" for node in rig.nodes))
    say("the command exits with", command.wait(), rig.log("user"))
    rig.mend()
    is_served = lambda: all(rig.ask(node, "PAWL.GET", "key") == [1, "value"] for node in rig.nodes)
    if not until(is_served, 10):
        return True
    if file.read_text() == old:
        rig.must("user", "rotate", "writer")
    assert file.read_text() != old and until(is_served, 10)
    return False


main(scenario)
