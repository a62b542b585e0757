# One winner for each version, and atomic changes

Two controllers that rotated a key to one version were both told `OK` in 824 of 1,000 races. A versioned write was blind: its tag was a hash of its value, and the higher hash won later.
The fix makes the write's query the first phase of Paxos. [The protocol](../docs/protocol.md#changes) has the rules. They were tried in a model of their own before they were built.

## Keeping a promise through a restart

A replica cannot trust its disk, so it cannot log a promise.

| Option | Verdict |
|---|---|
| Recovery copies promises | Wrong. A, B, C and D promise 9. A, B and C each restart, and recover from members that the promise has not reached. 5 completes on A, B, C and E. The record for 9 lands on D, and the next writer builds on it |
| The store names the incarnations that promised | Wrong, by the same run: D is still the incarnation that promised |
| A complete limit caps every promise, and a recovered replica refuses all below it | Built |

The model kept the limit in a hidden register, raised in the background. We keep it in memory, since no promise outlasts its epoch, and put it in each change's own store and settle. So it needs no format on disk, and no message while changes flow.
The model had one limit. We have two, so that a workload of `PAWL.SET` and `SET` leaves plain counters as they were. And a move raises the minimum once, where the side that reads changes, and not at all four steps.
