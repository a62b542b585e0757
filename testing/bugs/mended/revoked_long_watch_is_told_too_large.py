"""After its password is revoked, a lawful watch of 150 keys gets `ERR request too large`, and not NOAUTH.

In the control it has 10 keys.
"""

from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    client = rig.client(0, "reader")
    cursors = {f"m:{{{it}}}:fence": "0" for it in range(10 if CONTROL else 150)}

    def watch():
        return client("PAWL.WATCH", 100, *(word for pair in cursors.items() for word in pair))

    cursors.update((key, cursor) for key, cursor, *_ in watch())
    assert watch() == []
    rig.must("user", "rotate", "reader")
    rig.must("user", "rotate", "reader", "--finish")
    say(replies := {watch() for _ in range(5)})
    return not all(it.startswith("NOAUTH") for it in replies)


main(scenario)
