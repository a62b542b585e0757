# Threads, batching and sleep

The loops have since been renamed: the *scribe* is the write loop, the *porters* are the recovery loops, and the *keeper* is the status loop.
[Less work for each request](less-work.md) carries on from here.

## The problem

The first version ran one worker on each core, and each did everything. At the customer's load it took 103 µs of CPU for a
request, against Redis Cluster's 25. Its read p99 was *worse* with four workers a node (1.2 to 1.4 ms) than with two (0.6 ms).

Three quarters of the time was in the kernel. Counting TCP segments, with and without writes, gave the model that explains the rest:

- A client's request and reply cost about 20 µs, as they do for Redis.
- A packet to a peer that is asleep costs about 60 µs in all on these virtual machines: the interrupt, the switch, TCP, and cold caches.
- Writes are 5% of the requests and **80% of the peer packets** (160,000 of 200,000 a second), since a write is 26 messages and a read is 2.
  With writes turned off, read p99 fell from 616 to 361 µs.

## What was tried

Five nodes on four cores each, the customer's load, one run of 5 s for each row, on machines of one type. Redis Cluster's p99 alongside
them ran from 0.29 to 1.07 ms, so differences under about 100 µs mean little. Repeated runs of the result are in [the earlier benchmarks](earlier-benchmarks.md).

| Workers | Change | Read p50 | Read p99 | Write p99 | CPU, µs |
|---|---|---|---|---|---|
| 4 | First version | 254 | 1,355 | 4,751 | 103 |
| 2 | First version | 242 | 615 | 2,553 | 71 |
| 1 | First version | 409 | 1,570 | 4,155 | 43 |
| 2 | Clients heard once in 150 µs; settles wait for a packet to share | 314 | 722 | 2,665 | 71 |
| 2 | The same, 300 µs | 417 | 782 | 2,637 | 67 |
| 2 | The same, settles sent at once | 405 | 757 | 2,593 | 66 |
| 2 | The same, CUBIC for BBR | 418 | 783 | 2,659 | 67 |
| 2 | Writes on their own thread, the *scribe* | 206 | 431 | 4,033 | 88 |
| 2 | The scribe keeps a beat of 300 µs | 201 | 454 | 5,471 | 76 |
| 2 | The same, without sparing readers (see `read-routing.md`) | 201 | 535 | 4,859 | 77 |
| 1 | Scribe and beat | 280 | 1,004 | 6,215 | 53 |
| 2 | Scribe, beat, and 50 µs of polling before sleep | 115 | 300 | 5,139 | 86 |
| **1** | **Scribe, beat, and 50 µs of polling before sleep** | **135** | **499** | **5,031** | **56** |

The timed window and the unhurried settles are commit `c9da21f`, removed by the next.

## The choice

- **Writes have their own thread and links.** No read waits behind a write's bursts of packets. Under load that thread wakes on a timer
  and not for each packet, which writes can afford and reads cannot. It doubled write p99, and it limits a node's writes to one core.
- **A worker polls for 50 µs before it sleeps.** That halved both p50 and p99 for 3 µs a request, because the sleep it avoids costs as
  much as the polling. It is off when the node has no core to spare, or when it finds itself preempted.
- **As few workers as keep the tail short.** Clients move between workers as the load changes. One worker gives 499 µs at 56 µs a request
  and two give 300 at 86, so the first rule kept one for as long as it could. On a slower machine of the same type, one worker gave
  1,751 µs and two a steady 494, and that rule, changing between them, gave 844. The p99 comes first, so a second worker is now called in
  when clients take 56% of the first one's time. `--workers 1` buys the CPU back.
- **Recovery has three threads, the *porters*.** With one, 60 empty shards of 4 KB registers took 11.3 s at full size. It was
  at a whole core, 40% of it in the kernel clearing new pages. With three they took 5.7 s.

io_uring was not built. Entering the kernel was 1% of the profile. The cost is TCP and wake-ups, which it does not remove.

## Wrong guesses

- *Batching on a timer will cut CPU by a third.* It cut 8% and added 170 µs. Workers were woken by peers, not by clients, and mostly for writes.
- *A worker's time awake shows when to add another.* Batches shrink as workers are added, so each is awake 85% of the time at any
  number, and that rule always ran to the maximum. Time spent on clients' own requests does not inflate.
- *BBR's pacing delays small packets.* No difference.
- *Polling is free on a pinned core.* With 20 nodes on one core each it kept out the node's own scribe, and p99 was 4.7 ms.
- *A shorter scheduler slice for workers will help nodes that share a core.* 1,659 µs against 1,804, and it needed `unsafe`. Left out.
