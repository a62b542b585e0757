"""A node that is restarted with a `--max-memory` below its data holds all of that data again.

In the control the quota has room for it.
"""

from rig import CONTROL, main, say, until

QUOTA_MIB = 32 if CONTROL else 2


def scenario(rig):
    rig.form()
    rig.load(2000, 4096)
    rig.kill(4)
    # With no disk to load, whatever it holds came from its recovery.
    rig.restore(None, 4)
    rig.start(4, flags=["--max-memory", QUOTA_MIB])
    rig.await_ready(4, seconds=45)
    held_mib = lambda: rig.metrics(4).get("pawl_register_bytes", 0) / 2**20
    is_exceeded = until(lambda: held_mib() > 2 * QUOTA_MIB, 5)
    say(f"with a quota of {QUOTA_MIB} MiB, node 4 holds {held_mib():.1f} MiB")
    return is_exceeded


main(scenario)
