# One loop for reads and writes, and an engine with no I/O

## The problem

A node had workers for reads and [write loops](less-work.md) for writes, each with its own links. Every write changed thread twice, and shared no packet with a read or a check. A node of two cores had one worker, which [capped it](where-the-time-goes.md) while half a core was idle. The simulator had its own copy of what `exchange.rs` decided.

## Where a write is coordinated

Two coordinators of one key outbid each other, where one lets the writes share rounds. And the answer to an offer must reach the coordinator that made it.

| Option | Why not |
|---|---|
| Each shard has a loop, as before | With n loops, all but one write in n change thread |
| A write always stays, until its key is [contested](bug-hot-key-starves-distant-writers.md) | A key counts as contested only after 100 ms of losing, and never for versioned writes. Until then a cluster client's hot key would have a coordinator on each core, where it had one |
| **A write stays, unless another loop has had a write of its key in the last 25 ms** | Chosen |

The first two were argued, and not built. The loops share [one table](../enclave/core/src/flow/key_homes.rs) of 128 KB, with no lock. A contested key keeps its loop for a whole deadline, since distant writes come seldom. An acceptance goes to the loop that its offer names.

A write that must move is forwarded to the node itself, exactly as it would be to a peer. So deadlines, lists of users and the rule against late writes needed no second form. The price is an offer's extra step, for hot keys on nodes with several busy workers.

## Reads go first

The write loops had one merit: no read waited behind a burst of writes. A smaller read from each socket would not replace that, since a read's frames are in the same streams. So a worker decodes all that has come, handles the frames of reads and checks, and [leaves](../enclave/node/src/peers/backlog.rs) all but 256 of the others for its next turns. A turn with fewer queues nothing.

The protocol allows any order of messages, but two things do not. A settle that passed its store would leave the record unsettled, and a drain's mark must follow all that its link has brought. Both keep their places among the writes.

The 256 is from an estimate of 2 µs a frame. **The gain has not been measured.** A batch of writes [now waits undecoded](write-batches.md#what-each-change-gained), and turns are longer while no reads come.

## Sleeps

The poll rounds its timeout up to a millisecond, which is longer than the gap between checks. A loop now has [a timer](../enclave/node/src/peers/timer.rs) that is exact, and is set only when it would otherwise be late. Its gain by itself has not been measured.

## How many workers

A node has a worker for each core. One takes all the clients until it cannot keep up, because each further worker makes its own checks, in its own packets.

The old rule called in a worker when turns took a millisecond. A read takes up to three turns, so that came only after reads had become slow. One measure now decides both ways: the time spent on requests, without that on peers' sockets. A worker that is over 72% for 40 ms calls in more, and one is stood down if the rest would be under 56%.

Two simpler rules were timed against it, on a quiet virtual machine. Nine default nodes had two cores each, TLS, 180,000 registers and 40,000 connections. Each cell has three runs, and no request failed. The last row is of a slightly different commit.

| Workers that take clients | The customer's load: read p50, µs | p99 | CPU a request, µs | Twice that: read p50 | CPU a request |
|---|---|---|---|---|---|
| **As the load needs** | 1,002-1,038 | 2,183, 2,329, 5,291 | 93-102 | 2,567-12,511 | 59-63 |
| One | 832-1,283 | 1,759, 2,477, 22,463 | 73-74 | 10,727-27,743 | 37-38 |
| [Always both](patches/every-worker-takes-clients.patch) | 877-977 | 2,635, 3,153, 4,895 | 123 | 1,697-1,910 | 65 |

One worker is full at the customer's load. Using both always takes a quarter more CPU there, for no better p99, and a node of 32 cores would make 32 sets of checks. So the count stays. But both had the better median at twice the load, where every row's p99 was over 30 ms, and we have not found out why.

## Counts

Nine default nodes in three racks shared six cores, with TLS, the customer's mix, 20,000 merchants and 1,000 connections. The hypervisor took 35 to 57% of the time, so no time or rate from these runs is worth giving. Each row is one run of 3 s, and each figure is for one request. Segments include the clients' own.

| Load | Build | System calls | Segments | Wake-ups |
|---|---|---|---|---|
| 20,000 a second offered, 15,700 served | Before | 6.7 | 4.8 | 1.02 |
| | Without write loops, and still with leases | 6.7 | 4.7 | 0.84 |
| Pipelines of 16 | Before | 2.3 | 1.55 | 0.40 |
| | Without write loops, and still with leases | 2.1 | 1.45 | 0.34 |

So deleting the write loops saved about a sixth of the wake-ups, and few packets. We had expected more. At 5% writes, a write's frames seldom leave in the same turn as a read's to the same peer.

With cells, on four cores and with pipelines of 16, a request took 1.11 segments and 0.24 wake-ups with up to three workers a node, and 0.70 and 0.09 with `--workers 1`. A worker that has no core looks busy, and calls in others that have none either. Nodes that share cores should be given `--workers 1`.

## The engine

[The engine](../enclave/core/src/engine/mod.rs) is generic over its process and its links, so the seam adds no queue and no copy. Forwarded writes became messages of `core`. The simulator's dispatch, its held replies, its hints and the whole of its forwarding were deleted.

One race then failed: 5 of 1,733 writes of a hot key. The new driver ticked a node after every event, so one that had been paused ticked ahead of the replies that had come meanwhile. The server never does that. With ticks where they had been, it passed.

## What is left

- The simulated node has one loop, no lists of users, no drains and no departures. [The engine's own tests](../enclave/core/tests/engine/main.rs) and real processes cover those. Of the simulator's drivers, only the races forward writes.
- A frame is still decoded into an owned message, and moved through the inbox. With pipelines, `memmove` had 6.5% of the samples, the dispatch 3.6% and the allocator over 3%. No other function of a worker in our program had 2%.
- TLS still allocates for each record.
