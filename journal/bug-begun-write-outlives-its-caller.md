# A write that had begun outlived its caller, and replaced a later one

**Found by** independent testing, in three ways. Release 0.4.1 has it too.

**How it showed.** A `SET` began behind a slow `GET`, and landed after its client had hung up at 3 s. A proxy was paused just after it had read a pipeline, and began its writes on waking. A program put its own timeout on the library's `set`, which then undid the next one.

**The cause.** Only writes that had not begun were refused. One that had went on for its whole deadline, and could be ranked after its caller had given up.

**The fix.** Such a write is *called off*: the library accepts no more offers for it, and a node ranks it no more. That happens when its future is dropped, when its connection hangs up or goes silent after a second's wait, and when a proxy finds that it has stalled. A proxy now also looks for a stall at the end of each turn, before the library runs.

**The cost.** An allocation for each of the library's writes. A proxy looks for a hang-up every 5 ms while a connection has been blocked for over a second. At a node, writes that share a round with one that is called off are refused too.

**What is left.** A server learns of a hang-up only when it arrives, so [a write that the network holds](bug-held-set.md) is no safer.

**The tests.** [`begun_write_outlives_hang_up`](../testing/bugs/mended/begun_write_outlives_hang_up.py), [`paused_proxy_begins_old_writes`](../testing/bugs/mended/paused_proxy_begins_old_writes.py), [`node_ranks_write_after_hang_up`](../testing/bugs/mended/node_ranks_write_after_hang_up.py), `a_write_whose_future_was_dropped_accepts_no_offer`, and the core's tests of calling off at the library, a forwarder and a coordinator.
