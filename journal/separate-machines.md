# What separate machines showed

The figures are in [docs/separate-machines.md](../docs/separate-machines.md).

## A cut-off node drew all the clients

Four of twenty nodes lost their peers and kept their clients. Every answer was right, but for four seconds the 140
shards that had a quorum served no read at all. The clients happened to take their slot map from one of the four. It saw
sixteen dead nodes, and so dealt every slot to its own side.

- *Leave the choice to clients.* A stock library asks whichever node answers, and believes it.
- *Refuse `CLUSTER SLOTS` when in a minority.* Then two survivors of five could not give a map, though they can serve reads.
- **Name the other side.** A node that hears from a minority, and cannot read a shard, names the replicas that it cannot reach.

Reads served during the partition rose from 63% to 99.0%. The price: when four of five nodes really are dead, a cluster
client gets connection errors where it used to get the survivor's refusal. Neither serves anything.

## Deeper pipelines were slower

480 connections, 64 deep, served 197,000 requests a second with every worker four fifths idle. We first blamed writes for
blocking the pipeline, but reads alone gave 214,000. The cause is the rule that one key's commands run in order: the
hottest key is 3.3% of the load, and each connection can serve it once a round trip. With merchants equally popular the same
connections, 128 deep, served 1,429,000.

Reads of one key that are all waiting before a round begins could safely share it. We left that unbuilt, since the
customer's clients do not pipeline.

## 1,000 processes

- The first preload had not ended after four minutes. The generator opens a connection to every node from each thread, and
  sized its window by that: 112,000 writes in flight where 4,096 were meant. The window now follows the connections asked for.
- An empty node took 31 MB, most of it the allocator's huge pages, so a 32 GB machine ran out of memory. With
  `MIMALLOC_ALLOW_THP=0` the thousand took about 9 GB. That matters to nobody who runs one node on a machine.
- With 5 cores and a real disk, the preload ran at a pace that would have taken over ten minutes, and we gave it up.

## Sizing the machines

Five one-core nodes had a read p99 of 80 ms at 30,000 requests a second, with Pawl using 15% of the core. The tunnel and
the hypervisor took most of the rest. The tunnel has one thread on a machine, so the load went on many small machines.

## The library's first runs, at `eb65af4`

[The runs at `838521b`](../docs/separate-machines.md) replace these. They used other machines of the same sizes: one cluster of 20 nodes with 16 load machines for latency, and beside it
another with 12 for faults and throughput. The hypervisor stole up to 19% of some machines' time, and in a few runs 26 to 40% of one's. The checker allowed 3.4 to 5.9 ms for clocks,
and found no wrong answer. Times are in ms, and CPU is in µs a request.

### Reads were 2.6 to 2.8 times as slow as Redis's

| Way | Read p50 | Read p99 | `PING` p50 | `PING` p99 | Write p99 | CPU: nodes | Programs | Proxies | Connections at a node |
|---|---|---|---|---|---|---|---|---|---|
| Redis Cluster | 1.5, 1.7, 1.5, 1.5 | **5.2, 6.7, 5.3, 4.6** | 1.5 to 1.7 | 5.2, 6.7, 5.3, 4.6 | 4.5 to 6.7 | 31 | 49 | | 2,000 |
| Library, 32 instances | 5.0, 5.1, 4.9 | **13.6, 14.1, 13.6** | 4.0 to 4.2 | 11.3, 11.4, 11.1 | 44 to 46 | 93 to 102 | 89 | | 32 |
| 32 proxies, 1,250 programs each | 5.1, 5.3, 5.2 | **14.0, 14.6, 14.7** | 4.1 to 4.2 | 11.0, 11.2, 11.4 | 43 to 45 | 91 to 96 | 51 | 101 | 32 |
| Stock clients | 7.4, 7.1, 6.5 | **24.8, 18.3, 24.3** | 2.8 to 3.1 | 12.8, 10.1, 19.2 | 41 to 56 | 106 to 109 | 55 | | 2,000 |

Runs in which a mistake in the set-up kept most load machines from starting were thrown away and made again, so the turns were uneven.

The library's read p99 was 1.2 times that of a `PING` beside it, but that `PING` was twice as slow as one beside Redis's load. A read is two requests, and a write was then 41 messages.
A node's machine took in 23,000 to 31,000 packets a second, for 6,300 requests, and its tunnel used more CPU than Pawl did. From an idle machine, the kernels took this long to refuse a connection, at the median.

| | Under Redis's load | Under the library's |
|---|---|---|
| Nodes' machines | About 2.0 ms | 3.4 ms |
| Load machines | About 1.8 ms | 2.4 ms |

The load itself was late by 0.3 to 0.8 ms at p99, on machines that were more than half idle. At a tenth of the load, one run of each gave a read p50 of 1.7 ms against Redis's 1.6.
Their p99s were 11.3 and 6.1 ms, with `PING`'s at 9.5 and 5.9, while the hypervisor stole 26% and 16% of one load machine's time.

### Many quiet instances collapsed

Each row is one run at the customer's load. Rows marked * are of the second cluster.

| Way | Reads that failed | Read p50 | Read p99 | `PING` p99 | CPU: nodes | Proxies | Connections at a node |
|---|---|---|---|---|---|---|---|
| 512 proxies, 16 programs each | 0 | 7.1 | 23 | 19 | 112 | 207 | 512 |
| 1,024 proxies, 4 programs each | 0 | 8.5 | 2,857 | 39 | 112 | 243 | 1,024 |
| Library, 1,008 instances* | **4%** | 9.1 | 1,560 | 5,738 | 126 | | 1,008 |
| Library, 4,008 instances* | **78%** | 179 | 1,751 | 6,070 | | | 4,008 |
| Library, 16,000 instances | **99%** | 67 | 1,760 | 5,018 | | | About 15,400 |

In the second row 98% of the reads over 100 ms came from one load machine, which lost 40% of its time to the hypervisor.

The instances did not recover while the load lasted. With 1,008, one load machine had a read p99 of 17 ms and 3 hedges for 100 reads, while two others made about 300 and relayed most reads.
[The causes and the cure](quiet-clients.md) have their own page.

### Faults failed no read

Each column is one run of the [same seven faults](../docs/separate-machines.md#faults-through-the-library-and-the-proxy), with 24 instances or proxies. A cell is the read p99 of the worst second.

| | Library | Proxy | Library, 3 times the load | Proxy, 3 times |
|---|---|---|---|---|
| Healthy | 14.2 | 16.7 | 26.7 | 33.3 |
| `PING` p50 and p99, over the whole run | 4.8 and 13 | 4.9 and 14 | 9.7 and 25 | 9.0 and 22 |
| Machine silent | 16 | 19 | 39 | 42 |
| Machine frozen | 15 | 22 | 39 | 41 |
| Machine cut off from its peers | 18 | 18 | 46 | 44 |
| Zone silent | 16 | 20 | 55 | 40 |
| Zone frozen | 21 | 18 | 54 | 44 |
| Zone cut off from its peers | 21 | 19 | 42 | 48 |
| Zone silent, loses power and restarts | 19 | 18 | 101 | 68 |
| Reads and `PAWL.SET`s that failed | 0 | 0 | 0 | 0 |

Plain `SET`s failed 341, 425, 1,227 and 1,144 times. The one miss, of 3.8 times the healthy figure, came a second after the zone's restart and lasted two. It was not traced.

### A hot register and an overload needed changes to the nodes

Each row is one run of 60 s through the library. The first three kept 9,216 requests under way, and 32,768 made writes fail.

| Load | Served a second | Failed | Read p50 | Read p99 | `PING` p99 | Write p99 |
|---|---|---|---|---|---|---|
| Even | 741,000 | 0 | 9.5 | 20 | 19 | 94 |
| The customer's skew | 626,000, or 84% | 0 | 10.1 | 71 | 18 | 84 |
| A 40% merchant under rotation | 390,000, or 53% | 0 | 9.2 | 148 | 16 | 75 |
| Six times the load, 756,000 a second | 750,000 | 0.7% of reads, and 22 writes | 24 | 755 | 173 | 1,026 |
| Ten times, 1,260,000 a second | 1,094,000 | 9% of reads, and 86% of writes | 274 | 1,676 | 5,009 | 1,955 |

- **Skew cost only on the one register that was written most.** It had 96% of the reads that took over 50 ms under the customer's skew, and 99.8% under
  rotation. It was written about 1,000 and 1,600 times a second. A replica kept 16 overlapping writes of a register, and
  dropped older ones before they could settle, so readers waited for a settled value that did not come.
  A trial build kept 256, and also bounded the finishing of abandoned writes. It served 775,000 a second of even traffic, 93% of that with the customer's skew,
  and 85% under rotation, at a read p99 of 29 ms. At six times the load it failed no read and four plain writes. Both changes were [then made](less-work.md).
- **Ten times the load is 60,000 writes a second.** Preloading, with no reads, ran at 53,000 to 70,000. At 741,000
  requests a second a node's process used one core, of which 45% went to writes and the log, for 5% of the requests. Its tunnel used 1.1 more.
- **Overload outlasted its cause.** After two short overloads of a slightly earlier build, nodes kept a core busy with no load, still finishing abandoned writes when they
  were wiped a minute or more later. Heartbeats share that thread, so nodes called each other unreachable.
- **The hedge budget did not hold at ten times.** There were 58 hedges for every 100 reads, where it allows 10.
