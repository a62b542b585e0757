"""In a default cluster of eight, two nodes are cut off, and one of them is started again elsewhere, as an orchestrator would.

The second copy must take over, and the first must not answer with the retired value. In the control nothing is started twice.
"""

from rig import CONTROL, main, say

OLD, REST = [0, 2], [1, 3, 4, 5, 6, 7]


def scenario(rig):
    rig.form(racks="aabbcabc", notaries=True)
    rig.put(3, "key", 1, "retired")
    rig.cut(OLD, [*REST, 100])
    if CONTROL:
        return rig.ask(3, "PAWL.SET", "key", 2, "current") == "OK"
    rig.clone(0, callers=REST)
    assert rig.await_clones(0, seconds=10), "the second copy does not serve"
    rig.put(3, "key", 2, "current")
    say("the first copy of node 0 answers", reply := rig.ask(0, "PAWL.GET", "key"))
    return reply == [1, "retired"]


main(scenario)
