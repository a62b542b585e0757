# The collapse on separate machines

## The question

[A quarter of the target](quarter-of-the-target.md) collapsed when 40,000 instances offered 420,000 requests a second, and a zone was lost and returned. No run on one machine has done that, and we kept no figures from the nodes.
Which queue stands, and what multiplies the work? Does a mended build hold there?

It showed only with 25 nodes and 32 load machines, so we use those again. The size of the data should not matter, so there are 3 million registers.

[The study on one machine](saturated-crowd.md) has the causes and the new rules. This page has the runs on separate machines, made as [before](quarter-of-the-target.md#repeating-this). Each figure is one run.
A zone of nine nodes lost power about 25 s into a run, and returned 10 to 15 s later with old disks. Of 420,000 requests a second, 400,000 are reads.

**Only runs on the same cluster can be compared.** On clusters A, B, C and E the hypervisor took about 0.3 of each node's four cores. On D and F it took 0.5 to 0.8, and up to 2.7 of one node's.

## Where the queue was

On cluster A, release 0.4.0 carried 200,000 requests a second through the zone's loss. Its return then failed 378,000 reads, while hardly any were shed. Clients waited 300 to 480 ms at the median, and nodes coordinated a read in 50.

We guessed that the queue was in the kernel's list of ready sockets, where a node could not time it. That was wrong. On cluster B we counted the sockets' queues, timed UDP echoes, and logged each beat. These are medians during a return at 240,000 a second.

| Node | Clients | With unread input | With unacknowledged replies | Echo from the load | From peers | The delay that it saw | Shed |
|---|---|---|---|---|---|---|---|
| 10 | 17,135 | 93 | **14,765** | **1,340 ms** | 29 ms | 9 ms | 0 |
| 19 | 15,289 | 68 | **10,341** | **339 ms** | 25 ms | 10 ms | 0 |
| 11 | 14,182 | 15 | 131 | 7 ms | 14 ms | 4 ms | 0 |
| 24 | 16,749 | 26 | 276 | 13 ms | 20 ms | 5 ms | **80%** |

So this network queues for each destination apart, and a node that times only its peers is blind to its clients' queue. Node 24 shows the opposite fault: once it had begun to shed, any delay of 5 ms kept it shedding.

## Timing the replies

| Option | Verdict |
|---|---|
| TCP's smoothed round trip | A quiet connection has about one sample a second, so it lags by many seconds. Not built |
| The share of sockets with unacknowledged data | A few dead clients would look like a long queue at a low rate. Not built |
| The least wait of the last eight replies to be acknowledged | Built. A unit test with a third of the clients slow read 1.8 s, since slow replies fill every place and then end together |
| Rounds, which take a reply every 5 ms and end when any has arrived | Chosen, in `reply_wait.rs`. That test reads 0 |

Delayed acknowledgements hide the first 40 ms. Its gain was not measured apart from the other changes.

## The runs

| Cluster | Build | Requests a second | Reads served a second, before any fault | In the worst second | Failed reads | Read p99 in ms |
|---|---|---|---|---|---|---|
| A | 0.4.0 | 420,000 | 264,000 | 169,000 | 42% | 1,724 |
| A | 0.4.0 | 200,000 | All | 156,000 | 2.8%, nearly all in the return | 1,590 |
| C | The first mends | 420,000 | 391,000 | 247,000 | 14% | 937 |
| C | The first mends | 200,000 | All but 8 | 182,000 | 0.4%, in the outage | 139 |
| D | Those, tuned for sudden floods | 420,000 | 259,000 | 115,000 | 43% | 660 |
| D | The same, from 30 machines | 188,000 | 171,000 | 133,000 | 11% | 414 |
| F | 0.4.1 | 420,000 | 245,000 | 140,000 | 47% | 761 |
| F | 0.4.0, from 29 machines | 381,000 | 141,000 | 122,000 | 53% | 1,592 |
| F | 0.4.1 | 200,000 | 188,000 | 181,000 | 1.2% | 467 |

On F, 0.4.0 served more than 0.4.1 while the zone was out: 250,000 to 270,000 a second against 140,000 to 160,000, at several times the p99. **So 0.4.1 sheds more than it need on such machines.** The fall to 17,000 did not recur with either release, so only the rig shows that collapse and its end.

These ran for 25 s on cluster E, at 420,000 a second, with no fault and no preload.

| Build | Reads served a second | Failed reads | Read p50, p99 in ms |
|---|---|---|---|
| 0.4.0 | 309,000 | 23% | 21, 85 |
| Back to peeks once most replicas shed | 396,000 | 1.0% | 27, 93 |
| Always through one replica, as 0.4.1 does with a cover | 399,000 | 0.3%, in the first seconds | 27, 97 |
| And shedding only above 25 ms | 398,000 | 0.4% | 32, 141 |

At 126,000 a second on C, reading through one busy replica gave a p50 of 7.4 ms and a p99 of 28, against 6.2 and 35 without.

The histories of A, C, D and of 0.4.1 on F were linearizable together with their preloads, and E's each by itself. The check allowed 50 ms between clocks. B's was not checked.
**The check of 0.4.0 on F failed, in 21,193 registers.** Our script had wiped the nodes for the next run while a load machine was still reading. All five counterexamples that were kept are reads of nil, sent 5 s after the wipe. The history was not kept, so that run counts as unchecked.

## What is left

- A node that the hypervisor starves sheds nearly everything, and a few percent of all requests are then refused though other nodes have room.
- On a busy network the returning zone takes 20 to 30 s to be whole, even with 3 million registers, since a busy witness is asked for one page at a time.
- Node 9 is at a seam of the ring, and so was at its limit of clients in nearly every run. It was often the first to shed.
