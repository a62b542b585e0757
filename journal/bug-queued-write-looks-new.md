# A write that had waited in a queue was taken for a new one

**Found by** independent testing, three times.

**How it showed.** A paused proxy had 4,000 closed connections in the queue of its Unix socket. It woke on a busy core, reached the last after 0.7 s, and ran its `PAWL.SET`, which undid a reset. A starved proxy did the same with no pause.
A paused node without TLS ran the `SET` of a connection that was made during the pause. An overloaded node ran a `SET` 7 s after it had arrived. Each replaced a later write.

**The cause.** We looked for [a stall](bug-held-write-undoes-reset.md), which is one long gap, and not for how long the input had waited. A proxy's suspicion then ended by the clock, and a node's did not reach the connections that it had yet to take up.

**The fix.** Each server knows the earliest that the input in hand can have come, and refuses its writes if that is over a second ago.
A node counts from when the client joined its queue, or for a first read from when it connected. A proxy dates a connection from when it last found nobody waiting to be accepted, and counts other input from [the last timer that has got through its queue](../tools/proxy/src/pulse.rs).

**The cost.** A server that is a second behind refuses writes whose clients might have waited, and a proxy may do so when it is half a second behind. So does a proxy that takes over a second to join the cluster, for the writes that waited for that.
A first write is refused if it was sent with a handshake that took a second. A proxy makes one more system call for each connection, and a node reads its clock once more for each read.

**What it does not cover.** The rest of a long pipeline counts from its last turn, so its client must close the connection when it gives up, as before. A node still lets one long `MGET` from each client past its shedder.

**The test.** The scripts [`slow_waking_proxy_undoes_reset`](../testing/bugs/mended/slow_waking_proxy_undoes_reset.py) and [`overloaded_node_runs_abandoned_write`](../testing/bugs/mended/overloaded_node_runs_abandoned_write.py),
`also_on_a_connection_that_was_made_during_the_pause` in [late_writes.rs](../tools/cli/tests/processes/late_writes.rs), and the test in `pulse.rs`. The second script shows nothing on a machine that is fast enough to answer its write in time, or where another guard refuses it first, so [client.rs](../enclave/node/src/connection/client.rs) tests its rule with a clock of its own.
