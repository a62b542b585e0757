# A proxy did not count the values that waited behind a slow key

**Found by** independent testing, in which 9,000 pipelined `MGET`s took a proxy to 1.2 GB.

**How it showed.** Many clients each sent a write that was slow, and an `MGET` of 255 values of 4 KB behind it. The proxy kept every value until the write had ended, and 3,000 such clients took it to 963 MiB.

**The cause.** A connection waited only for its oldest operation. The outcomes of the later ones lay in their channels, where neither the library's limit nor the proxy's budget counted them.

**The fix.** A connection takes each outcome as it comes, as at a node. Values that wait have a budget of 128 MiB on each thread. Past it, those that have waited longest are discarded, and their commands get `TRYAGAIN`.
The budget is apart from that of slow clients, so nobody is [dropped for others' values](bug-prompt-client-dropped.md).

**The cost.** Each turn of a connection looks at all its operations, and a read that was served may be refused. The effect on speed has not been measured.

**The tests.** `values_that_wait_behind_a_slow_key_share_a_budget_and_cost_no_connection` in [proxy.rs](../tools/cli/tests/processes/proxy.rs), and one in [laggards.rs](../tools/proxy/src/laggards.rs).
