# A node dropped prompt clients to make room for others' waiting values

**Found by** independent testing. It is mended in part.

**How it showed.** Writes took 0.7 s, and 200 clients each pipelined a `SET` and 240 `GET`s of 4 KB. Ten others sent a `SET` and a long `MGET`, and read at once. In three runs, 4, 5 and 8 of those ten were dropped.

**The cause.** Over its budget, a node turned to the client that had lagged longest. It dropped one that had no values to discard, while younger ones held megabytes of them.
And a client with part of a long request in hand counts as lagging, even if the rest is in its socket and only waits for its turn.

**The fix.** Every waiting value is discarded before anybody is dropped for room. It costs nothing more, since those values were already open to that.

**What is still open.** The second cause. When unsent replies alone fill the budget, such a client can still go before one that is really behind.

**The tests.** `values_are_discarded_before_anybody_is_dropped_for_room` in `enclave/resp/src/slow_clients.rs`. [`prompt_client_dropped`](../testing/bugs/prompt_client_dropped.py) still shows the bug in some runs.
