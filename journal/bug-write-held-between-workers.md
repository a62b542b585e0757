# A write that waited while its client was between two workers looked new

**Found by** independent testing, in a reading of [the fix for queued writes](bug-queued-write-looks-new.md). It has not been shown on real nodes, since the stall must begin within one hand-over.

**How it would show.** A node changes its number of workers, and hands an idle client from one to another. It stalls just then, and the client sends a `SET`, gives up and writes elsewhere. The node wakes, and runs the old `SET`.

**The cause.** The new worker dated a client's input only if the client was already known to have some, and only by its own stalls.

**The fix.** A client carries the time at which its last worker let it go, and the next reads it at once and counts from then.

**The cost.** One more read for each client that is handed over.

**The test.** `so_is_that_of_a_client_that_has_long_been_between_two_workers` in [client.rs](../enclave/node/src/connection/client.rs).
