# A restart or a fast clock let a proxy's old connection undo a reset

**Found by** independent testing, of the fix for [young connections](bug-young-connection-outlives-reset.md). Release 0.4.1 does not have it.

**How it showed.** After a reset, one node was restarted. A connection to the proxy from before the reset then repeated its mistaken write, and got `OK`. So it did with no restart, 100 s after the reset, if one node's clock ran 4% fast.

**The cause.** A proxy dates an era by the age that a node gives, and keeps the earliest date. A restarted node dated the eras from its disk to 1970. And the age grew without limit, so the drift between two clocks did too.

**The fix.** A node gives an age of at most a second, and at most its uptime. A proxy needs the age only for a connection that has just come.

A proxy could do without ages, and allow only eras that it had seen before the connection came. An idle proxy would then refuse a new connection's first write after every reset, with no fault.

**What is left.** A clock that errs by a large part of a second, within the second after a reset, can admit a connection from just before it. [That has since been mended](bug-fast-clock-dates-an-era.md), by doing without ages.

**The tests.** [`old_connection_outlives_its_era.py`](../testing/bugs/mended/old_connection_outlives_its_era.py).
