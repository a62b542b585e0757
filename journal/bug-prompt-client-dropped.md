# A node dropped prompt clients to make room for others' waiting values

**Found by** independent testing. It is open: we tried a fix, and undid it.

**How it showed.** Writes took 0.7 s, and 200 clients each pipelined a `SET` and 240 `GET`s of 4 KB. Ten others sent a `SET` and a long `MGET`, and read at once. In three runs, 4, 5 and 8 of those ten were dropped.

**The cause.** Over its budget, a node turned to the client that had lagged longest. It dropped one that had no values to discard, while younger ones held megabytes of them.
And a client with part of a long request in hand counts as lagging, even if the rest is in its socket and only waits for its turn.

**What we tried.** Every waiting value was discarded before anybody was dropped for room. The bug then showed in one run of three. But clients that never read could stay just under the budget, and each prompt client that tipped it over lost its own values, so its reads failed for 8 s.
What is left to try is to tell a client that takes no replies from one that only waits for its turn, and to drop the first kind first.

**The test.** [`prompt_client_dropped`](../testing/bugs/prompt_client_dropped.py) is expected to show it. It rests on a race, so it may hide.
