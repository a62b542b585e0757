"""After a mistaken salvage, a SET NX that fails twice kept `--redo` from bringing back the key's lost write.

The first follows a restart, after which the replicas cannot rule out a late write. The control only reads.
"""

from rig import CONTROL, main, say, until


def loses_a_write(rig, failures, restarts=()):
    rig.form()
    assert rig.ask(0, "SET", "key", "retired", seconds=10) == "OK"
    rig.snapshot("wrong", *rig.nodes)
    assert rig.ask(0, "SET", "key", "current", seconds=10) == "OK"
    rig.snapshot("right", 3, 4)
    rig.power_cut("wrong", *rig.nodes)
    rig.must("salvage", "--yes")
    _, proxy = rig.proxy("proxy")
    assert until(lambda: proxy("GET", "key") == "retired", 20)
    for node in restarts:
        assert until(lambda: proxy("SET", "other", "value") == "OK", 20)
        rig.kill(node)
        rig.start(node)
        assert rig.await_ready(node)
    for _ in range(0 if CONTROL else failures):
        assert until(lambda: proxy("SET", "key", "other", "NX") is None, 20)
    rig.power_cut("right", 3, 4)
    rig.must("salvage", "--yes", "--redo")
    say("GET key ->", found := rig.ask(0, "GET", "key", seconds=20))
    return not str(found).startswith("LOST") or rig.import_history(2, "key") != ["current"]


if __name__ == "__main__":
    main(lambda rig: loses_a_write(rig, failures=2, restarts=[0, 1]))
