"""Operators on both sides of a partition each added a user, both were told of success, and one user was lost.

A revocation must still be signed on the smaller side. The control has no partition.
"""

import shutil

from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    operators = {"left": (rig.dir, rig.machine(20)), "right": (shutil.copytree(rig.dir, rig.root / "copy"), rig.machine(21))}
    if not CONTROL:
        rig.cut([0, 1, 20], [2, 3, 4, 21])

    def run(operator, *words):
        rig.dir, machine = operators[operator]
        return rig.begin("user", *words, on=machine).wait(60)

    run("left", "remove", "reader")
    added = [it for it in operators if run(it, "add", it, "--role", "reader") == 0]
    assert len(added) == 2 or not CONTROL
    rig.mend()
    for operator in *operators, "left":
        assert run(operator, "add", f"later-{len(rig.others)}", "--role", "reader") == 0, rig.log("user")
    users = [line.split()[0] for line in rig.must("user", "list").splitlines()]
    say(f"{added} were added, and the users are {users}")
    return "reader" in users or not set(added) <= set(users)


main(scenario)
