# PAWL.INFO did not show a DEL of a missing key

**Found by** the owner's checker of recorded load. No release had it.

**How it showed.** After two `DEL`s of one key, `PAWL.INFO` gave the first one's user and time. Release 0.4.1 gave the second's.

**The cause.** A relayed `DEL` that removed nothing was stored with no [offer](offers.md), so it could land after its sender had given up. To hide that it kept the earlier author, and the manual was changed to match.

**The fix.** It is offered like any other write, and has its own author. That costs it one round trip.

**The tests** are `a_delete_that_finds_nothing_is_the_last_write_once_it_is_accepted` in [idle_writes.rs](../testing/sim/tests/scripted/idle_writes.rs), which replaces a run that demanded the first name, and [`idle_writes_fill_the_quota`](../testing/bugs/mended/idle_writes_fill_the_quota.py).
