"""In a default cluster, two nodes that were cut off answer with a retired value once one has been started again.

Five nodes on separate hosts are now clone-safe by default. The control asks for that with --clone-safe.
"""

from rig import CONTROL, main, say

OLD = [0, 1]


def scenario(rig):
    rig.form(flags=["--clone-safe"] if CONTROL else [])
    rig.put(2, "key", 1, "retired")
    rig.cut(OLD, [2, 3, 4, 100])
    rig.clone(0, callers=[2, 3, 4])
    if not rig.await_clones(0, seconds=5):
        say("the second copy is not admitted")
        return False
    rig.put(2, "key", 2, "current")
    reply = rig.ask(0, "PAWL.GET", "key")
    say("the first copy of node 0 answers", reply)
    return reply == [1, "retired"]


main(scenario)
