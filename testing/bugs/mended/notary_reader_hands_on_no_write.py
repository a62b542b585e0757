"""A node that reads through the notaries refuses every write, although each notary hears a write quorum.

Rack a loses its links to the other replicas. In the control it still hears one of rack b.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form(racks="aabbcdef", notaries=True)
    rig.cut([0, 1], [3, 4] if CONTROL else [2, 3, 4])
    rig.put(5, "key", 1, "one")
    assert rig.ask(0, "GET", "key", seconds=20) == "one"
    is_written = until(lambda: rig.ask(0, "PAWL.SET", "key", 2, "two") == "OK", 20)
    say("whether node 0 writes:", is_written)
    assert not is_written or rig.ask(4, "GET", "key", seconds=20) == "two"
    return not is_written


main(scenario)
