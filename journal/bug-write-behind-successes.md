# A write that had waited behind successful commands replaced a later one

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** Flushes took 60 ms. A client pipelined 100 `HSET`s of one hash and a `SET`, and then its link failed. It gave up after 3 s, and wrote a new value at another node. At 7 s the first node ran the old `SET`.

**The cause.** Such a wait had no limit, since a client that gives up hangs up. But a hang-up does not cross a partition.

**The fix.** Once a connection has been busy for a second, a node or proxy looks at its socket up to ten times a second, before it starts more commands. If TCP is retransmitting or probing in vain, and nothing has been acknowledged for 0.4 s, the waiting writes are refused.

| Option | Verdict |
|---|---|
| Count every wait | Refuses `redis-cli --pipe` with no fault |
| Go by any unacknowledged reply | A reply that has just left after a slow command looks the same |
| Go by TCP's own timeout | Chosen |

A relay that acknowledges for a client that has gone hides this, and a link that fails just before the client gives up is noticed up to half a second late. It is [a second](bug-full-window-hides-silence.md) if the client had stopped reading. To the server, both are [a write that the network held](bug-resent-set.md).

**The cost.** A bulk load gets refusals if its link loses all packets for 0.4 s.

**The test.** [`write_behind_slow_successes`](../testing/bugs/mended/write_behind_slow_successes.py), at a node and at a proxy.
