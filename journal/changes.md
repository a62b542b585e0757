# One winner for each version, and atomic changes

Two controllers that rotated a key to one version were both told `OK` in 824 of 1,000 races. A versioned write was blind: its tag was a hash of its value, and the higher hash won later.
The fix makes the write's query the first phase of Paxos. [The protocol](../docs/protocol/conditional-writes.md) has the rules. They were tried in a model of their own before they were built.

## Keeping a promise through a restart

A replica cannot trust its disk, so it cannot log a promise.

| Option | Verdict |
|---|---|
| Recovery copies promises | Wrong. A, B, C and D promise 9. A, B and C each restart, and recover from members that the promise has not reached. 5 completes on A, B, C and E. The record for 9 lands on D, and the next writer builds on it |
| The store names the incarnations that promised | Wrong, by the same run: D is still the incarnation that promised |
| A complete limit caps every promise, and a recovered replica refuses all below it | Built |

The model kept the limit in a hidden register, raised in the background. We keep it in memory, since no promise outlasts its epoch, and put it in each change's own store and settle. So it needs no format on disk, and no message while changes flow.
The model had one limit. We have two, so that a workload of `PAWL.SET` and `SET` leaves plain counters as they were. And a move raises the minimum once, where the side that reads changes, and not at all four steps.

## Contention

In the model, 38% of changes ended uncertain with 16 writers and no fault, since each record carried only its last eight ancestors.

| Option | Verdict |
|---|---|
| Hand a contended key to one replica | Not built. The first collision must be resolved anyway, and each forwarded write is one more that a fault can leave in doubt |
| Replicas remember each record's parent for a second or two | Built. Messages stay the same size however far back a loser must look |
| A coordinator applies all the waiting commands in one round | Built |
| A loser bids ahead of the clock by twice its age | Built |

These were not measured apart. With them, 16 writers at five nodes had no uncertain change in any run.

We first let a plain `SET` from the library stay blind among changes, so that it could have several copies. Through three proxies, with eight writers of each kind, 241 of 7,087 writes then ended uncertain.
Now it goes on as a change when its query finds a recent promise.

A versioned write that is outbid and then overtaken was uncertain in the model. Replicas now keep the record that they last took of each version, so the contest goes on beneath the higher one.
We guessed that a move could simply forget those. On a busy machine that left 1 of 3,393 writes uncertain in a move with no fault, so a copier now forgets only what came before Joint.
A write whose first copy is lost in a dead node, and which is then overtaken, is still uncertain.

## Salvages

A vouch may choose a change that was never complete, and a later salvage may find its rival.

| Option | Verdict |
|---|---|
| Lift every change at every vouch | Rewrites whole shards, within the ten seconds |
| Take only higher versions from disks of earlier epochs | A second salvage would no longer mend the plain writes that a mistaken one lost |
| The same, but only for changes, which a mark in the writer tells apart | Built, with `salvage --redo` for the mistake |

At first a disk named its epoch only once it served in it, and nothing waited for that flush. A power cut then left disks that held the winner and looked as old as the one with its rival.

| Option | Verdict |
|---|---|
| Serve only once the stamp is flushed | Not enough. The true disks may be ones that gathered, and that the vouch never reached |
| Name the ballot as the epoch when gathering | A salvage that was cut short would make its disks outrank true ones |
| Keep the gathering's ballot beside the epoch, and let the next fence say whether it was vouched for | Built. It shares the gathering's flush, and adds one to a resume that had nothing to write |

A recovery still waits for no stamp, so that a replica with a full disk can serve reads. It reports its disk as behind until the stamp is flushed.
A ledger that has caught up from halted nodes does not know which ballot was vouched for, and went by the epochs alone. It [now asks](large-salvages.md#the-other-wrong-answers).

## Cost

Five nodes and eight shards on one quiet machine of 32 cores, with one Python client and values of 200 bytes. Four runs each of `cd75ca3a` and `04900df6`, in turn. Each cell is the median, and then the range.

| | Before | After |
|---|---|---|
| One `PAWL.SET` at a time, µs | 1,336 (1,281 to 1,440) | 1,412 (1,336 to 1,570) |
| In pipelines of 256, µs each | 34.0 (30.7 to 35.2) | 37.9 (36.6 to 38.2) |
| The nodes' CPU for each of those, µs | 78 (69 to 81) | 90 (85 to 91) |
| The nodes' CPU for a read, µs | 4.8 (4.0 to 5.2) | 5.1 (4.7 to 5.2) |
| `HSET`s of one key a second, by 16 writers at five nodes | | 2,960 (2,770 to 3,010) |
| The slowest read of that key meanwhile, ms | | 3.1 (2.7 to 3.8) |
