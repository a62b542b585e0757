# A write that had waited behind watches or failures replaced a later one

**Found by** independent testing, in three forms.

**How it showed.** A `SET` ran over 4 s after it was sent, and replaced a value that had been acknowledged meanwhile. It had waited on its own connection: behind eight watches of half a second, or behind three writes that a proxy could not make, or behind one watch while the node meant to move the connection to another worker.

**The cause.** The wait was timed for each watch alone, and not at all behind other commands. A connection that is about to move is not read, so there the wait was not even seen.

**The fix.** A session [adds up](../enclave/resp/src/hold_up.rs) the time that its input waits behind watches and behind commands that fail, until its socket is empty. Past a second it refuses the writes that wait. A node dates a moving connection's input from when the socket became readable.

We first kept one time from watch to watch, which missed the second form. To count every wait would refuse `redis-cli --pipe`, whose commands wait for seconds in the two sockets with no fault. A write behind commands that succeed has [a rule of its own](bug-write-behind-successes.md).

**The cost.** When one shard cannot write, a shared connection's writes to other shards can be refused too.

**The test.** `a_write_waits_only_so_long_behind_all_the_watches_before_it` and the next in [ordering.rs](../enclave/resp/tests/session/ordering.rs), and `so_is_that_of_a_client_whose_move_has_waited_for_a_watch` in [client.rs](../enclave/node/src/connection/client.rs).
