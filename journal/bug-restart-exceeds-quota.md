# A node that is restarted with too low a quota exceeds it

**Found by** a reading of the code, when [the quota was mended](bug-quota-of-one-node.md). It is open.

**How it shows.** A node came back empty with `--max-memory 2`, recovered, and held 7.9 MiB. It raises `memory-quota`, but a quota that stands for the machine's memory would not have kept it alive.

**The cause.** The quota limits stores and catch-up. It does not limit the loading of the log, or a recovery.

**Why it is open.** A member that serves is a witness, so it must hold every record that its own witnesses had. Leaving some out could lose an acknowledged write.
The other way is for the node not to recover the shards that do not fit. They would then stay a witness short until the operator came, and restarts with a mistaken flag would halt them. That has not been tried.

**The test.** [`restart_exceeds_quota`](../testing/bugs/restart_exceeds_quota.py) is expected to show it. In its control the quota has room.
