# A cheaper write, and cores that sleep

All figures on this page are from single runs of 6 to 45 s on a shared machine, made to choose between designs. [The long runs](crowd-runs.md) have the result.

## What the packets were

We counted each packet under the last message in it, at 1,400 writes a second in [the crowd](../docs/crowd.md), with notaries and three zones.

| For each write | Before | After |
|---|---|---|
| Replies to the client's peeks, and the outcome | 3 | 2 |
| Queries and their replies | 4.6 | 2.0 |
| Stores and their replies | 13.6 | 12.4 |
| Confirms and their replies | 11.4 | 9.8 |
| Settles that a reader may wait for | 2.8 | 2.9 |
| Messages that found no packet to share | 3.2 | 2.2 |
| The heartbeat, surveys and catching up | 2.5 | 2.5 |
| Bare acknowledgements | 8.6 | 6.4 |
| **In all** | **49.8** | **40.2** |

That misses the aim of 32. The two rounds to a write quorum and the settles alone are 25, and a link carries a packet only every 10 ms, so few messages meet.

## What was tried

`d3fd3ec` has the three losers behind switches.

| Saving | Packets | Its price | |
|---|---|---|---|
| Query only a read quorum, and trust the heartbeat for the rest | 2.6 | An outage gives uncertain writes for half a second, as it already did for notaries | Kept |
| The third notary's store waits for a packet, and it is not asked to confirm | 3 | A notary that dies costs 25 ms until that is known | Kept |
| Unhurried messages wait 25 ms, not 5 | 1 | | Kept |
| The fifth replica's store waits too | 0.4, and 1.3 in the simulator | A write needs four particular disks before notaries can forget it | Lost |
| Every settle waits | 3.7 | The crowd's read p99 went from 0.2 to 7 ms in the simulator | Lost |
| Leave input in the socket until the next write, so that Linux sends no bare acknowledgement | 0.6 | A second system call, and a trick that nobody would expect | Lost |

The last was our best guess. It took three quarters of the acknowledgements out of a model of one link, and hardly any out of real ones. We did not find out why.

Leaving notaries out of the store round would save about four more, and not reach 32 either. It changes what recovery must keep, so we did not build it.

## Round trips

| Way to four | Verdict |
|---|---|
| The client peeks, and the coordinator skips its query | Unsafe. A node with an old list of users would store a revoked password's write before any peer could tell it. This is also why `PAWL.SET` cannot take three |
| No peek at all | A versioned write whose coordinator dies, and which is overtaken, could no longer be shown to have succeeded |
| **The peek goes beside the write, and a plain write has none** | Kept |

The write then has to name an epoch before its peek has found one. We first guessed the highest that the client had seen for any shard, and made a second copy wait for the peek.
That is unsafe even with one copy, since an epoch that the shard has not reached is the very one that its next reset may take. A quiet client has seen few shards, so
each welcome now gives every shard's epoch. It first gave only the lowest, and an independent reading found that a client which could not peek
was then refused for good by any shard that had been reset.

## Cores

At the customer's load on five nodes the default had used two workers on each, which polled for 50 µs after every event. The second came in at a load of 56% and left at 42%, so after a preload it stayed.
A worker now calls in another only when most of its time goes in turns of over a millisecond, and none polls unless `--dedicated-cores` says so. That removed the code which judged whether a core was shared.

| Three runs of 8 s, in turns | Read p99, µs | CPU a request, µs |
|---|---|---|
| Pawl | 514 to 1,224 | 46 to 47 |
| Redis Cluster | 229 to 1,588 | 18 to 23 |

The workers have 80% of that, the write thread 11% and the log 8%. No function has more than 6%, and most of the largest are the kernel's.

## The mass rotation

The nodes append 420 MB a second between them, and the disk was given 720. Each batch that grew the file was padded with zeros to 256 KB, which pays for batches of 4 KB and not for those of 100.
Large batches are no longer padded. The disk now gets 440, and write p50 went from 7.8 ms to 4.6.

The tail is the disk's. Its flushes took 0.5 ms for half a minute and then 2 to 11, beginning before compaction did, and write p99 was 90 and 234 ms in two runs of 45 s. Five bare writers of 64 KB, each with a flush,
got between 223 and 608 MB a second from the same disk, second by second. So it cannot always take what five nodes ask of it.
