# Writes that an outage catches

## The problem

At least 99% of reads must be served while a rack is off. At full size some runs served 97.5% or 98.7%, at a steady rate of
refusals, which points to particular keys. A survivor that has confirmed a write and not heard it settled can neither return that
write nor ignore it. The hottest register alone is 3.4% of all reads, and is written 200 times a second.

We had put this down to one unlucky round trip, and called it unavoidable. That was wrong for most of the cases. Suppose that the
coordinator *survives*. The rack's store replies are in hand before the cut, and the write waits for a survivor's slower flush. Only
then does it send its confirms, to the dead and the living alike. So the window is a flush, not a round trip. And the coordinator
knows all along that the write never completed. It only had no way to say so.

## What cannot be had

Two pairs of replicas with no member in common can each answer reads without hearing from the other. One may not say "new" while the
other can still say "old", so between the two there is a moment when some pair can say neither. No order of confirms removes that.
What can change is how long it lasts, and whether somebody who knows the outcome is left. Three survivors [are another matter](bug-caught-write.md).

## The options

| Option | |
|---|---|
| **The coordinator's replica decides.** It confirms last, and the others confirm on condition that it does | Built. Its "not yet" clears them at once, with no message added |
| **Retraction.** A coordinator that gives up says so | Built. It covers a coordinator with no replica, once its 0.4 or 1.8 s have passed |
| Coordinate every write on a node outside its shard, which a rack seldom takes too | Not built. Reads at the shard's own node would wait on every write again, and five nodes have no outsider |
| Confirm a hot register's writes in batches | Not built. It makes the commonest writes the slowest |

The decider replaced the [sparing of reading partners](read-routing.md#writes-spare-the-readers), which bought the same quiet for
healthy reads by waiting up to 2 ms for four particular disks. The decider need not have flushed, so a write waits for none in particular.

## The figures

One run of the scenario is one throw of the dice, so we cut the rack many times on one cluster: full size, every register at 4 KB.
For this the outage was shortened, and reads were counted from 0.4 to 1.2 s after each cut. Each row is one cluster.

| Clients | Commit | Cuts | Reads lost, mean | Worst | Cuts that lost over 1% |
|---|---|---|---|---|---|
| Follow the slot map | `645da7a`, before | 24 | 0.42% | 1.46% | 4 |
| | `ec09ab7`, with deciders | 24 | **0.04%** | 0.23% | 0 |
| The same, with the two hottest merchants in shards that are hit | `ec09ab7` | 16 | 0.32% | 2.58% | **2** |
| Use any node | `30accdb`, with deciders | 12 | 0.85% | 1.91% | 5 |
| | `a0fc3d0`, with retraction too | 12 | **0.11%** | 0.72% | 0 |

The third row matters. In the harness's own layout the three hottest merchants happen to lie in shards that the rack spares. Move
two of them under it, and one cut in eight still takes a hot register's coordinator at the wrong moment. So 99% is likely, not certain.

Healthy, under the customer's load, in three alternating runs of each (µs):

| | Read p99 | Write p99 | Mass rotation, read p99 |
|---|---|---|---|
| `645da7a` | 1,064, 438, 399 | 7,243, 4,703, 4,915 | 821, 411, 356 |
| `0102f77` | 411, 416, 377 | 4,563, 4,379, 4,371 | 398, 853, 670 |

Writes are about a tenth faster at p99. Reads are unchanged within the noise.

## How it was checked

Five rules were added to `testing/mutations/rules`. Without any one, its scripted test fails, and so does one of the first thousand
seeds. A sixth, that an unflushed decider is not one of the write quorum, only its script catches: 40,000 seeds miss it.
The model checker, with `--decider`, found every state safe:

| Replicas, W | Also | States |
|---|---|---|
| 3, 2 | `--gives-up --restarts 1 --overlap` | 29,843,603 |
| 3, 2 | `--gives-up --restarts 0 --reads 2` | 4,697,383 |
| 4, 3 | `--gives-up --restarts 0` | 1,867,550 |
| 5, 4 | `--restarts 0` | 5,199,917 |

Four replicas with a restart did not fit in memory. Of 155 mutants of the three files, 19 survived; new tests kill 8, and the rest
are equivalent or touch only timing and counters.

## The small test can meet it too

`rack-event-empty` failed once at the small size, during the work on 0.2.0, with 98.5% of reads served. The evidence shows this very case: a write to
one hot register was at its coordinator, node 0, as that node died, and all 52 refused reads were of that register.

To learn how often that happens, we played the same seed 120 more times. None met it, and the worst served 99.56%. At first we left the test
as it was. Counted quorums [cannot avoid the case](#what-cannot-be-had), and a looser limit would hide a window that had grown. With the rack
declared, the survivors are a write quorum and finish the write.

## The 99% was the wrong test at the small size

Then `rack-event` failed in CI, with 98.678% of 4,009 reads served. The output did not say how the 53 had failed, and the evidence stayed on that
machine, so we cannot be sure of its cause. We played it 240 times at `10ecde5`, six at a time on ten cores, and listed every failed read.

| Play | Served | Sent to a dead node | Refused |
|---|---|---|---|
| The worst | 98.576% | 16 | 50, all of one register |
| The second | 98.680% | 56 | 0 |
| The third | 98.751% | 42 | 11, all of one register |
| The other 237 | 99.005% or more | Up to 42 | Up to 25, of one register, in four plays |

No read failed in any other way. In each of the six plays with refusals, a write to that register had been at a node as it died. No store with
these quorums [can answer such a read](#what-cannot-be-had). Nor can any answer a read that was sent to a dead process. In the second play those were sent over 70 ms, which we take to be the time that
the kernel needed to close the sockets. So the test failed by chance, and yet it could have passed a store that refused one read in 200 for no reason.

**The test now demands every read,** with two excuses. Its connection died under it as its node did. Or it was refused, and a write to its merchant had lost
its connection in that way.

**Our first replacement stopped there, and was too weak.** An independent check planted defects in the store. When the coordinator took 250 ms too long over
confirming, the old test failed in 32 plays of 32 and the new one in none: a longer window catches more writes, and each became an excuse. With 50 ms the old one failed in 12.
So the excuses are now limited too. At the full size the 99% is still demanded. The small test of `rack-event` cuts the rack ten times, and those cuts may leave at most four
merchants unreadable between them. Of 480 single cuts of the true store on a busy machine, 13 left any, and 20 fell below the 99%.

A second independent check accepted that. With confirming 50 ms late, the new test failed 14 plays of 14 and the old one 3. With one read in 200 refused, it
failed both plays and the old one neither. Neither test notices if the decider is removed, which is left to the scripted tests and the simulator.

Writing down the second excuse showed a small fault in the node. It handed a write's acknowledgement to the client's thread before it sent the
settles. Had it died in between, an acknowledged write would have been unreadable at the two survivors. We never saw that happen. The settles now leave first.
