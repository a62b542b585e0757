"""One replica's disk is full, and the link between two others is cut. Those two refuse every write, although a peer could make it.

In the control the replica is dead instead.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    if CONTROL:
        rig.kill(4)
    else:
        rig.give_small_disk(4)
        rig.fill_disk(4)

        def is_full():
            rig.ask(2, "SET", "filler", "x" * 4000)
            return 'pawl_alarm{alarm="disk-failing",node="4"}' in rig.metrics(4)

        assert until(is_full, 60, 0), "the disk did not fill"
    rig.cut([0], [1])
    rig.put(2, "key", 1, "value")

    def writes(node):
        return until(lambda: rig.ask(node, "PAWL.SET", f"at{node}", 1, "value") == "OK", 20)

    written = [writes(0), writes(1)]
    say("whether nodes 0 and 1 write:", written)
    return not all(written)


main(scenario)
