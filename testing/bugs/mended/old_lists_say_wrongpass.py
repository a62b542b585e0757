"""A write quorum with old lists of users said WRONGPASS to a later password. In the control the disks are true."""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    def login(user, password=None):
        try:
            return rig.client(0, user, password) and "OK"
        except OSError as cause:
            return str(cause)[:60]

    rig.form()
    say("at first:", login("writer", "guess"))
    assert until(lambda: login("writer", "guess").startswith("WRONGPASS"), 5), "with no fault, a wrong password must be called so"
    say("a wrong password is called so")
    rig.snapshot("old", *rig.nodes)
    rig.must("user", "add", "later", "--role", "reader")
    time.sleep(2)
    rig.kill(*rig.nodes)
    if not CONTROL:
        rig.restore("old", 0, 1, 2, 3)
    rig.start(0, 1, 2, 3)
    rig.await_listening(0, 1, 2, 3)
    replies = {time.sleep(0.2) or login("later") for _ in range(25)}
    say(replies)
    return any(it.startswith("WRONGPASS") for it in replies)


main(scenario)
