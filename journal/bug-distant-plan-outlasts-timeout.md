# In a distant plan, the manual's timeout let a closed client's SET replace a later one

**Found by** independent testing.

**How it showed.** A plan had `--round-trip-ms 200`, and a proxy on another machine was cut off just as it had read a `SET`. The client waited for the manual's 3 s, closed, and wrote a later value at a node. The proxy then reached the nodes before the close reached it, and stored the old value.

**The cause.** Such a plan gives a write 24 more round trips. `pawl plan` prints a longer timeout for clients, but the manual gave 3 s for every plan.

**The fix.** The manual now adds those round trips. The server cannot mend it, since it sees no close, and to give a write only 2 s would fail the distant writes that the flag is for. A proxy on the client's own machine sees every close at once.

**The test.** [`distant_plan_outlasts_clients_timeout`](../testing/bugs/mended/distant_plan_outlasts_clients_timeout.py), whose client takes its timeout from the manual.
