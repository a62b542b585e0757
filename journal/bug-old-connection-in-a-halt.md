# In a halt, a connection that is older than a reset is told to try again

**Found by** the audit's `reset`. It is open.

**How it shows.** A shard is reset, and later halts. The first write to it on a proxy's connection from before the reset gets `TRYAGAIN`, where every other request gets `CLUSTERDOWN`. Nothing is written. The connection is closed, and the next one gets `CLUSTERDOWN`.

**The cause.** Such a connection [may write nothing](bug-connection-outlives-reset.md), so it is refused before the shard is asked.

**Why it is open.** The proxy would have to read the shard before it refuses. There has been no time to try that.

**The test.** `testing/audit/run --only reset` fails on it now and then. It is left as strict as it was, and CI does not run it.
