# A cheaper write, and cores that sleep

[The last section](#the-result) has the long runs. All other figures on this page are from single runs of 6 to 45 s on a shared machine, made to choose between designs.

## What the packets were

We counted each packet under the last message in it, at 1,400 writes a second in [the crowd](../testing/crowd/README.md), with notaries and three zones.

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
| The peek goes beside the write, which names a guess of its epoch | Lost, after it had been built and used. `cc51594` has it |
| **The write is announced with its peek, and the coordinator queries meanwhile. A plain write has no peek** | Kept |

We chose the third first. It needed a guess of the epoch, which was unsafe in its first form, and a list of epochs in every welcome. Then a zone's freezing left a `PAWL.SET` uncertain in two runs of five.
We blamed the peek's waiting for the same dead coordinator, and kept it out of that rack. [The independent check](../docs/verification.md) showed that this was not the whole cause, in about one rack outage in six.
A write that really is behind had already been sent when its peek said so. If its coordinator was dead, nobody could tell whether it had come first, and the only true answer was `UNCERTAIN`.

An announcement saves the same round trip and risks nothing, since the write is not sent until the peek is back. The client is as simple as it was before. The price is that a value goes to its coordinator twice.
A node that is already writing the register ignores the announcement, since the write will share the next round.

One of these changes failed an old test of a stall, for an unrelated reason. After the stall a busy client gave one node 8,600 peeks while others had 500, since a node's times show its queue only when the replies come.
It now weighs each node by the peeks that it has not answered, and at their longest the five queues are within a third of each other.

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

## The result

In the crowd, `3c36bcf` had one run of 60 s at each rate, and no write failed. The count includes acknowledgements and the heartbeat.

| Writes a second | 350 | 1,400 | 5,600 |
|---|---|---|---|
| Packets a write | 56.4 | **39.8,** against 48.9 at `fbf301c` | 33.9 |

**So 32 is missed,** for [the reasons above](#what-the-packets-were), and the figure does fall as the load rises. A write takes four round trips and a flush, which a test of the simulated crowd now checks.
The exception is a plain `SET` from a client that has heard from no node for 1.8 s. It first peeks to find one alive, and takes five. [Another page](roofline.md#what-each-mechanism-gains-by-itself) says what each saving gains by itself.

`dc805c2` took turns with `fbf301c` and Redis Cluster on a 32-core machine that ran nothing else, in three runs of 60 s each. These are five nodes with default settings and stock clients. Every answer was checked and was right. Times are in µs.

    testing/benchmarks/compare.py customer mass-rotation-large --seconds 60 --baseline OLD_BUILD

| The customer's load | Read p50 | Read p99 | `PING` p99 | Write p50 | Write p99 | CPU a request |
|---|---|---|---|---|---|---|
| `dc805c2` | 296, 330, 324 | 677, 788, 816 | 343, 393, 392 | 2,641, 2,839, 2,781 | 4,647, 5,007, 5,183 | 48.8, 50.4, 60.2 |
| `fbf301c` | 166, 166, 171 | 479, 480, 657 | 247, 258, 368 | 1,795, 1,791, 1,792 | 3,007, 3,141, 3,463 | 79.2, 79.4, 85.1 |
| Redis Cluster | 75, 81, 91 | 346, 392, 567 | 340, 383, 586 | 78, 85, 96 | 350, 394, 568 | 24.9, 26.4, 27.7 |

- **CPU within twice Redis's: met in two runs of three,** at 1.96, 1.91 and 2.17 times. It was 3.0 to 3.2 times.
- **Read p99 within 1.6 times: missed in two of three,** at 1.96, 2.01 and 1.44 times. A bare `PING` to a node is now as slow as one to Redis, and a stock client's read is two such trips, one to the coordinator and one to its partner.
  Its p99 is 2.0 times the `PING`'s in every run. The old build met the target by keeping cores awake, which made each trip shorter. `--dedicated-cores` still does that.

Later, on a slower and noisier machine, `3c36bcf` took turns with [the baseline](baseline.md) in the same way. It used 65, 59 and 57 µs a request against 93, 92 and 94.
Its read p99 was 4,755, 1,668 and 1,925 µs against 1,731, 1,718 and 1,932, and its write p99 two or three times the baseline's 5 ms.

On that machine `--dedicated-cores 2` gains much more than we had seen before. These also took turns, for three runs of 60 s.

| `3c36bcf` | Read p50 | Read p99 | In the worst second | `PING` p99 | Write p99 | CPU a request |
|---|---|---|---|---|---|---|
| By default | 320, 416, 402 | 2,201, 8,703, 5,827 | 101,887, 92,159, 76,735 | 895, 4,895, 3,375 | 10,023, 20,143, 15,791 | 63, 61, 63 |
| `--dedicated-cores 2` | 102, 113, 122 | 421, 444, 472 | 3,009, 2,681, 2,531 | 293, 302, 304 | 3,049, 3,261, 3,249 | 89, 89, 89 |

Much of that is the machine's, whose idle cores seem slow to wake. In two further turns of only 12 s, Redis Cluster's read p99 was 2.5 to 2.8 ms, beside the default's 1.9 to 2.8, and 1.1 to 1.2 with one dedicated core.
In those the default took 2.8 times Redis's CPU, so the target for CPU does not hold on every machine. That was not profiled.

| The mass rotation, in ms | Failed writes | Read p99 | Write p99 | In the median second | In the worst | Five bare writers, MB a second |
|---|---|---|---|---|---|---|
| `dc805c2` | 0, 0, 0 | 4.7, 4.4, 3.8 | 402, 185, 550 | 95, 16, 19 | 530, 308, 805 | 504, 482, 453 |
| `fbf301c` | 43,298, 0, 0 | 67, 2.8, 2.5 | 1,145, 617, 517 | 47, 13, 18 | 1,889, 963, 901 | 491, 511, 498 |

**A write p99 under 50 ms is missed, and the disk is the floor.** The nodes' logs need 420 MB a second before any compaction. The same disk gave five bare writers 453 to 504 in their median second, and 422 in their worst.
No write failed. Read p99 was 4.7 to 7.0 times the healthy figure, so it met its limit of 5 in one run.
