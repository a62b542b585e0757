# What separate machines showed

The current figures are in [twenty-machines.md](twenty-machines.md). This page has what we learned, and then every earlier set of runs, oldest first.
Each set used other machines, so compare ratios between them and not times.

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

## Runs with stock clients, before the library

These runs are of older commits and plain clients, with twelve load machines of 4 cores. The next two sections are of `25f5974`. The others
predate notaries and quorums by rack, and are of `6af9824`, or where marked † of `bfd7ad4` with the slot-map fix described below. The checker's allowance was 1.1 to 3.6 ms.

| Target | Result | |
|---|---|---|
| One of three zones loses power: nothing is refused | None refused in six cuts. 12,000 to 14,000 requests sent to the lost nodes failed in each | Met |
| The site with every replica loses power: all shards serve within 10 s of the restart, unaided | 3.8 to 5.3 s, and no register lost | Met |
| Rack event: 99% of reads served while the power is off | 99.2 to 99.5%. An earlier build served 98.9% | Met, narrowly |
| The other 140 shards refuse nothing | None refused, but about 4,300 reads already sent to the rack timed out | Met |
| Their read p99 within 5 times the healthy figure in every second | Up to 2.2 s for the first three seconds, and about twice after that | **Missed** |
| Writes back within 10 s, and within 2 s from a recent snapshot | 1.6 to 2.6 s; 1.7 s from a recent snapshot | Met |

### One of three zones loses power

The 20 nodes were in zones of 7, 7 and 6, with the default plan: quorums by rack, and notaries among those nodes. Each zone had one run of
70 s at the customer's load, with stock clients. It lost power twice, which dropped its unflushed writes, and restarted 14 s later each time.
The first cut was silent. After the second the machines answered with resets. Each history, of 9.3 million operations, was linearizable.

| Zone | A, silent | B, silent | C, silent | A, resets | B, resets | C, resets |
|---|---|---|---|---|---|---|
| **Requests refused, or failed at a surviving node** | **0** | **0** | **0** | **0** | **0** | **0** |
| Reads sent to a lost node, which failed | 13,021 | 12,888 | 11,084 | 13,021 | 12,841 | 11,075 |
| Writes, the same | 691 | 698 | 543 | 692 | 712 | 536 |
| Longest that any shard served no read | 4.1 s | 1.9 s | 2.1 s | 0.6 s | 0.6 s | 0.6 s |
| Longest that any shard served no write | 4.3 s | 2.1 s | 2.5 s | 0.8 s | 0.8 s | 0.9 s |

One request failed on each connection to a lost node, and all were due within a second of the cut. The pauses fell on the shards whose
clients were waiting for a new slot map. The last row includes the wait for a shard's next write to be sent.
Zone A's 4 s fits the load generator, which then tried the nodes in order for its map, and waited 0.55 s on each of that zone's seven.

Below is the p99 of the reads served in each second, in ms. The cuts came at 7.8 and 40.2 s, and the restarts at 22.5 and 54.4 s.

| Zone | Seconds 0 to 7 | 8 | 9 | 10 | 11 to 21, off | 22 to 39 | 40 | 41 | 42 to 53, off | 54 to 69 |
|---|---|---|---|---|---|---|---|---|---|---|
| A | 15 to 24 | 4,182 | 3,463 | 2,740 | 2,022 at first; 38 to 151 from second 15 | 36 to 184 | 449 | 182 | 76 to 164 | 35 to 148 |
| B | 18 to 68 | 1,928 | 996 | 68 | 13 to 20 | 16 to 92 | 1,010 | 319 | 12 to 18 | 17 to 65 |
| C | 13 to 19 | 2,025 | 1,214 | 223 | 16 to 31 | 15 to 19 | 151 | 26 | 22 to 50 | 13 to 32 |

These machines were noisier than those of the later sections. In 60 s with no fault, read p99 was 18 ms, and from 12 to 47 in single
seconds. A bare `PING` had a p50 of 2.2 ms and a p99 of 11. Why zone A's run stayed slower after its first cut is not known.

### A whole site loses power

All 20 nodes were on one site, with counted quorums. Three more machines of the same size were notaries only, each a round trip of
10 ms from the site and from the others. In each run of 60 s all 20 lost power in second 10, and restarted 14 s later. No operator's
command was given. Times are from the first node's restart, as the clients saw them.

| | Silent | With resets | Silent, and 12 disks rolled back |
|---|---|---|---|
| The last refused read | 3.8 s | 4.1 s | 4.8 s |
| **Every shard writing (target 10 s)** | **3.8 s** | **4.1 s** | **5.3 s** |
| The last failure of any kind | 3.8 s | 5.2 s | 6.0 s |
| Read p99 back under 40 ms, with the clients' backlog served | 6 s | 6 s | 7 s |
| Lost registers | 0 | 0 | 0 |
| History of 6.5 million operations | Linearizable | Linearizable | Linearizable |

The rollback took three of every shard's five replicas back by six minutes, to before any of the load. After each run, every
register that it had written was read back.

**Distant notaries add about 15 ms to a write**, against near ones, and 16 ms against none. Reads do not ask them, and their p99 moves
with `PING`'s. Each cell has three runs of 60 s with no fault and no failure, in ms. "Near" is the same three machines with no delay added.

| Notaries | Write p50 | Write p99 | Read p50 | Read p99 | `PING` p50 | `PING` p99 |
|---|---|---|---|---|---|---|
| None | 11.0, 10.6, 10.1 | 38, 27, 24 | 4.0, 3.8, 3.8 | 16, 13, 14 | 1.8, 1.8, 1.7 | 9, 8, 11 |
| Near | 12.4, 12.4, 12.8 | 36, 29, 49 | 4.3, 4.3, 4.5 | 17, 14, 28 | 2.0, 1.9, 2.0 | 11, 9, 20 |
| 10 ms away | 26.9, 27.4, 25.3 | 57, 56, 39 | 4.6, 5.1, 4.1 | 19, 20, 13 | 2.1, 2.2, 1.8 | 11, 11, 9 |

With notaries at either distance, the median read was about 0.5 ms slower than with none, and the median `PING` 0.2 ms.

### Faults, at the customer's load

**The rack event.** Four machines held 3 of 5 replicas of 60 shards, placed as by `pawl chaos`. They were cut off, so that
they sent no resets, and lost power, which dropped their unflushed writes. They restarted 13 s later with cold caches.

| Disks on return | Reads served in those 13 s | Refused reads a second | Last failed write, after the restart | Every replica serving |
|---|---|---|---|---|
| Rolled back to a fifth of the data | 99.5% | 25 | 2.6 s | 2.9 s |
| Rolled back by about a minute | 99.2% | 380 | 1.7 s | 1.7 s |
| As the power cut left them | 99.4% | 165 | 1.6 s | 1.6 s |
| By seconds, on the earlier commit `99081a3` | 98.9% | 720 | 2.2 s | Not recorded |

About 7,500 reads in each run had gone to the rack before anyone knew that it was silent, and timed out. Others waited up
to 2.2 s for the slot map to change. After that the other shards' read p99 was 10 to 15 ms, recovery included, against 6.

The steady refusals fit [registers whose write was caught before it settled](../docs/protocol.md#reading), which need a write
quorum to be read again. Their share is a matter of luck: the hottest register alone is 3.3% of all reads.

**A partition** cut the same four machines from the other nodes for 12 s, while clients could still reach everyone. The
first run served only 63% of reads, because the cut-off nodes' slot map named themselves for every shard.
[That was fixed](#a-cut-off-node-drew-all-the-clients), and such a node now [hands out no map](../docs/clients.md#a-node-that-is-cut-off). The second † served 99.0%. The other 140 shards refused 12,700 requests in
the first three seconds and none later. The 60 had a write quorum on neither side, and wrote again within a second of the repair.

**A slow disk.** One node was held to 20 operations and 1 MiB a second for 12 s, and its flushes took up to a second.
Nothing failed. Over the 22 s run read p99 was 7.1 ms and write p99 15.8 ms. Reads through that node had three bad seconds,
with a p99 of 40 to 259 ms.

### The rack event with every register at 4 KB

These runs are of commit `9486c95`, with `testing/workloads/all-4kb.toml`: 2 GB on each node. The nodes had their default three
workers, and ten machines sent the customer's load. With no fault they served all 126,000 requests a second, with a read
p99 of 41 ms against `PING`'s 22. Then came three runs of 60 s, the only ones on those machines. In each the rack was cut off and lost
power in second 7, had its state deleted, and restarted 14 s later, in second 21.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Reads served in the 14 s, of 1.7 million (target 99%) | 99.4% | 99.5% | 99.6% |
| Reads sent to the silent rack, which timed out | 7,369 | 7,433 | 7,425 |
| Reads refused by the 60 shards: power off, and after the restart | 2,242 and 629 | 203 and 113 | 11 and 3 |
| Requests refused by the other 140 | 0 | 0 | 0 |
| **Every shard writing, after the restart (target 10 s)** | **7.4 s** | **9.4 s** | **8.6 s** |
| Every replica serving | 13.2 s | 14.6 s | 15.9 s |
| `PING` p99: before the cut, and from the restart until writes were back | 17 and 15 ms | 13 and 15 ms | 15 and 19 ms |
| History of 8 million operations, with 3.4 to 3.5 ms allowed for clocks | Linearizable | Linearizable | Linearizable |

No other read failed. Those that timed out date from about the first second of the cut. Some 4,100 of them in each run were
for the other 140 shards, which lost 200 to 250 writes in the same way. The refused reads were of one to three registers.

Below is the p99 of the reads served in each second, in ms. As with smaller values, the other shards **miss** the target of
five times their healthy figure for three seconds after the cut. They meet it throughout the recovery.

| Run and shards | Seconds 0 to 7 | 8 | 9 | 10 | 11 to 20, power off | 21 to 37, recovery | 38 to 59 |
|---|---|---|---|---|---|---|---|
| 1, the 60 | 30 to 39 | 2,204 | 1,690 | 719 | 20 to 42 | 18 to 55 | 16 to 23 |
| 1, the 140 | 29 to 37 | 2,126 | 1,616 | 650 | 20 to 34 | 19 to 48 | 18 to 25 |
| 2, the 60 | 17 to 37 | 2,275 | 1,508 | 524 | 21 to 26 | 22 to 51 | 17 to 19 |
| 2, the 140 | 19 to 37 | 2,185 | 1,426 | 451 | 21 to 24 | 23 to 42 | 17 to 21 |
| 3, the 60 | 20 to 35 | 2,179 | 1,270 | 283 | 26 to 32 | 28 to 70 | 21 to 36 |
| 3, the 140 | 20 to 35 | 2,099 | 1,198 | 216 | 24 to 28 | 27 to 54 | 19 to 32 |

**The 10 s were met with little to spare.** A plain write and flush of 2 GiB on the rack's disks ran at 190 to 270 MB/s before
the runs and 300 to 400 after, which is 5 to 11 s. One TCP stream between idle machines carried 100 to 180 MB/s, and four into
one machine 490. A recovering node began at 250 to 390 MB/s, about its disk's speed. It did not keep that up: part-way through,
most fell below 100 MB/s, one of them for five seconds, and then rose again. The cause is not confirmed. It fits a node
holding back the replicas that no write waits for, until its last slow copy of the others ends.

**Repeated on faster machines.** Commit `d7c918f` lets the last shards of a recovery take turns, to remove that slowdown. Six
more runs, all shown, used a fresh set of machines. The rack restarted 14.5 s after the cut, alternately with `99b1ee5`, which
has the change, and with the earlier build. The other 16 nodes ran `99b1ee5` throughout. The rack's disks wrote and flushed
2 GiB at 410 to 430 MB/s before the runs and 440 to 490 after.

| Run, and the rack's build | 1, new | 2, old | 3, new | 4, old | 5, new | 6, old |
|---|---|---|---|---|---|---|
| Reads served while the power was off | 99.6% | 99.6% | 99.6% | 99.6% | 99.6% | 99.6% |
| Requests refused by the other 140 | 0 | 0 | 0 | 0 | 0 | 0 |
| Half of the 60 shards writing | 3.5 s | 2.9 s | 3.6 s | 3.1 s | 3.9 s | 3.1 s |
| **Every shard writing (target 10 s)** | **3.8 s** | 4.3 s | **4.2 s** | 4.2 s | **4.3 s** | 4.6 s |
| Every replica serving | 5.6 s | 6.5 s | 6.3 s | 6.9 s | 6.6 s | 6.9 s |

All six histories were linearizable, with 2.6 to 2.8 ms allowed for clocks. About 7,400 reads sent to the silent rack timed out
in each, as before. **The halved times are not the change's doing**, since the old build was nearly as fast here. With the change
the last shard wrote up to 0.5 s sooner, which is within the spread between runs, and the median shard about 0.7 s later. Neither
build fell below 200 MB/s part-way through, so these runs do not show whether the change cures the slowdown on slower machines.

### 5, 20 and 100 nodes, with stock clients †

Closed loop, two runs of 5 s each, with the same number of requests in flight for each node. The 100 nodes had 48 load machines.

| Nodes | Equally popular merchants, a second | For each node | Pawl's CPU a request | The rest of the machine's | The customer's skew, a second |
|---|---|---|---|---|---|
| 5 | 776,000 to 783,000 | 156,000 | 8 µs | 9 µs | 456,000 to 461,000 |
| 20 | 1,900,000 to 2,270,000 | 104,000 | 8 to 9 µs | 14 µs | 754,000 to 781,000 |
| 100 | 8,385,000 to 8,460,000 | 84,000 | 10 to 11 µs | 17 µs | 750,000 to 782,000 |

The even load kept 3,072 requests in flight for each node, 128 deep. The skewed one kept 2,400, 4 deep.

With an even load, twenty times the nodes gave eleven times the throughput. A request needs the same messages at any size,
but a node of five sends them to four peers, and a node of a hundred to dozens. Fewer share a packet, and most of the added
cost is outside Pawl, where packets are paid for. With the customer's skew nothing is gained past 20 nodes. At 100, the
median read took 3.6 ms while the p99, queued for the hottest node, took 3 to 4 s.

**On paper, 1,000 nodes would need:**

- Reads of a hot shard spread over its five replicas. Any node serves any key, but the slot map names one.
- About 2,000 shards, to keep ten replicas on a node. A node then shares shards with at most 40 others.
- Cluster clients. Plain ones make every worker link to every node, which is thousands of TLS links for each node.
- A way to learn of distant failures. Above 128 nodes, each watches only its neighbours, and its slot map assumes that the rest are well.

### 1,000 processes on one machine

`testing/benchmarks/thousand.py --under /dev/shm` runs the customer's literal shape: a process for each replica. It was run once to
the end, on 32 cores that other work was also using, with the state in memory, so flushes cost nothing.

The processes started and were initialised in 5.8 s, and took 2 million registers in 102 s. They served 30,000 requests a
second over 40,000 connections with no failure and a clean history, at 338 µs of CPU a request and 30 GB resident. Read
p50 was 43 ms and p99 979 ms, with the generator itself starved. Then 180 were killed and rolled back, and served again
1.9 s after their restart. The shape works, but nothing shares a packet or a flush in it. Put many shards on a node.

## The library's first runs, at `eb65af4`

[The runs at `838521b`](#the-second-runs-at-838521b) replaced these, which used other machines of the same sizes: one cluster of 20 nodes with 16 load machines for latency, and beside it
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

Each column is one run of the [same seven faults](#faults-through-the-library-and-the-proxy), with 24 instances or proxies. A cell is the read p99 of the worst second.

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

## The second runs, at `838521b`

Twenty nodes held ten times the customer's load for a minute at a time, and served the ordinary one to 4,008 instances of the library. Through the library or the proxy,
the loss of a machine or a zone failed no read. But once, [a zone that was cut off from its peers failed 412 `PAWL.SET`s](#writes-that-went-to-a-cut-off-zone).
Read p99 was 1.25 times Redis Cluster's through the library and 2.1 times through the proxy, on machines too noisy to be sure of either. None of these runs gave a wrong answer.

| Target | Result at `838521b` | |
|---|---|---|
| Read p99 through the library within 1.3 times Redis Cluster's | 10.3 ms against 8.3, or 1.25 times, as medians of three. One turn was 1.6 times | Met, within the noise |
| Through the proxy within 1.5 times | 17.3 ms, or 2.1 times | **Missed** |
| Write p50 within four bare round trips and a flush | 18.9 ms against 13.8 | **Missed** |
| A machine or a zone is silent, frozen or cut off, and recovers: no read fails | None in 49 faults | Met |
| No `PAWL.SET` fails | None in 48 of them, and 412 in one | **Missed** |
| The worst second's read p99 within 3 times the healthy figure, at the customer's load | 2.4 times at most | Met |
| The same at three times the load | 2.8 times at most | Met, narrowly |
| Ten times the load with no failure | None in three runs of 60 s, at a read p99 of 112 to 130 ms | Met, with little to spare |
| With the customer's skew, 80% of the throughput of even traffic | 90% | Met |
| The same with a hot merchant under rotation | 85% | Met |
| On 100 machines, 50% | Not measured | |

### The machines

The 20 nodes were in zones of 7, 7 and 6, with 200 shards, notaries and 2 million registers. Client TLS, peer TLS, sealing and flushes were on.
Each node had a virtual machine with 4 AMD EPYC cores and 16 GB, and ran with `--workers 2`. The load came from 16 machines of 8 cores. Only one run was under way at a time.

- **The network is tunnelled in software, on the machines' own cores, and slows as it carries more packets.** So each figure has the bare
  round trip beside it: a `PING` from the same load machines to the same nodes during the same run. Expect lower latency from a real network.
- **The machines were noisy.** In most runs the hypervisor stole over 20% of some machine's time, and in a few over 40%. Which machines it was, and how much, changed from minute to minute.
  That sets much of every p99 here, Redis's too. Processors also vary between machines.
- **No figure includes an enclave's overhead.**

Every run lasted at least 60 s, and none was thrown away. During several, a few machines were profiled for 5 s.
Each run's recordings were joined and checked as one history. The load machines' clocks were set from one of them before
each run, and compared with it before and after. The worst difference that those round trips left possible became the
checker's allowance: 3.3 to 4.1 ms, and up to 6.3 in the longer runs with faults. A read that was stale by less than that could have gone unnoticed.

### The three ways, beside Redis Cluster

The load is `customer-fetches.toml`: 126,000 requests a second, with half of the reads fetching a whole merchant. Redis 7.0.15 had a node on each of the same
20 machines, with no replicas, TLS or persistence. The first three ways took three turns of 60 s, and stock clients had one run after them. No request failed.
Times are in ms, and CPU is in µs a request.

| Way | Read p50 | Read p99 | `PING` p50 | `PING` p99 | Write p50 | Write p99 | CPU: nodes | Programs | Proxies |
|---|---|---|---|---|---|---|---|---|---|
| Redis Cluster, 40,000 connections | 1.4, 1.5, 1.6 | **8.3, 6.5, 10.9** | 1.4, 1.5, 1.6 | 8.4, 6.5, 10.9 | 1.4 to 1.6 | 6.5 to 10.9 | 26 to 28 | 44 | |
| Library, 32 instances | 2.1, 2.5, 2.8 | **8.5, 10.3, 13.6** | 1.9, 2.3, 2.5 | 7.9, 10.7, 13.5 | 12 to 16 | 25 to 46 | 86 to 88 | 76 | |
| 32 proxies, 1,250 programs each | 2.5, 2.5, 3.6 | **11.6, 25.2, 17.3** | 2.2, 2.2, 3.2 | 9.2, 16.8, 13.9 | 15 to 20 | 32 to 52 | 86 to 89 | 46 | 88 to 93 |
| Stock clients, 40,000 connections | 7.1 | **26.5** | 3.3 | 17.0 | 19 | 52 | 94 | 51 | |

The programs' CPU includes making up requests and judging the answers.

**These runs cannot settle either target for read p99.** Turn by turn, the library's was 1.0, 1.6 and 1.25 times Redis's, and the proxy's 1.4, 3.9 and 1.6 times.
A load machine's p99 followed the time that was stolen from it, with a correlation of 0.7 to 0.99 in each of these runs. In the proxy's worst run, one that lost 40% had a p99 of 58 ms, and the four that lost least had about 6.

| | Redis Cluster | Library | Proxy |
|---|---|---|---|
| Most stolen from one load machine | 16%, 12%, 15% | 10%, 25%, 25% | 20%, 40%, 26% |
| Read p99 of the median load machine | 5.0, 5.9, 9.9 | 6.2, 7.8, 9.2 | 7.3, 6.7, 13.0 |
| Read p99 of the median second | 6.4, 5.8, 10.2 | 6.3, 10.0, 11.2 | 11.0, 16.3, 16.0 |

Noise that slows both sides flatters a ratio. On quieter machines Redis's p99 [was 5.3 ms](#the-librarys-first-runs-at-eb65af4).
The medians are steadier, and there the library and the proxy both took about 1.7 times as long as Redis.

**A read takes one round trip, but Pawl's traffic makes the round trip slower.** The library's read p99 is within a tenth of that of a `PING` beside it. But the median `PING` is about half as slow
again as one beside Redis's load, because a read is two requests and a write is 20 messages even without notaries. The median node's machine took in 25,000 packets a second, against Redis's 11,000.
It kept 2.1 cores busy, of which Pawl's process was 0.55, and the tunnel most of the rest. The proxy adds a process that the hypervisor can hold up, and 0.1 to 0.2 ms beyond the library at the median.

**A write took 18.9 ms at the median, where four bare round trips and a flush are 13.8.** That is the run with stock clients, whose `PING` took 3.26 ms. By `pawl_flush_duration_seconds`,
a flush took 0.8 ms on average on the median node, and 1.4 on the slowest. A write is four round trips, but three are between two busy nodes, and two of those wait for the slowest member of a write quorum.
A stock client's read shows the same: it is two round trips, and took 7.1 ms. We did not time a write's rounds one by one.
A write through the library has a fifth round trip, and took about 6.5 times as long as a `PING`.

#### Many quiet instances

The same load, spread more thinly, in one run each. Rows marked * are of [`eb65af4`](#many-quiet-instances-collapsed), on other machines, and have not been repeated.

| Way | Reads that failed | Read p50 | Read p99 | `PING` p50 | `PING` p99 | CPU: nodes | Proxies | Hedges for 100 reads of a register |
|---|---|---|---|---|---|---|---|---|
| Library, 1,008 instances | 0 | 5.2 | 24 | 4.5 | 21 | 87 | | 2.0 |
| Library, 4,008 instances | 0 | 4.9 | 21 | 4.2 | 19 | 89 | | 2.0 |
| 512 proxies, 16 programs each | 0 | 3.9 | 22 | 3.3 | 19 | 89 | 164 | 1.5 |
| 1,024 proxies, 4 programs each* | 0 | 8.5 | 2,857 | | 39 | 112 | 243 | |
| Library, 16,000 instances* | **99%** | 67 | 1,760 | | 5,018 | | | |

**A few thousand instances no longer collapse.** Before [the library was changed](quiet-clients.md), 1,008 failed 4% of their reads and 4,008 failed 78%.
Now no read or write failed. A read takes twice as long as with 32 instances, and so does a `PING`, since no two requests share a packet.
The median node's machine took in 31,000 and 34,000 packets a second. No fault was tried with this many instances.

#### What to deploy

| 40,000 instances that use | Connections at each node |
|---|---|
| The library | 40,000 |
| A proxy on each machine | One for each machine, and for each further thread of its proxy |
| Stock cluster clients | Up to 40,000, since each connects to every node that it has a key for. The run above spread 40,000 over all the nodes |

**Run a proxy on each machine that has many instances, whatever their language.** Link the library into services with up to a few thousand instances in all, which saves about 60 µs of CPU a request.
Up to 4,008 instances and 512 proxies were seen to work, but faults were tried with only 32 of either. 40,000 instances of the library have never been run.
Quiet instances also cost more: each read is six packets, and every instance makes a TLS handshake with a node that comes back.

### Faults, through the library and the proxy

Each column is one run of 125 s of the same workload, with 32 instances or proxies. Each fault lasted 7 s. The machine is the one that coordinates
the hottest merchant's writes, and the zone is its zone, which has two of that merchant's five replicas. A fault's cell is the read p99 of the worst
second, in ms, from the start of that fault until the start of the next. "Healthy" is the median of the eight seconds before the first.

| | Library | Library, again | Proxy | Library, 3 times the load | Again | Proxy, 3 times | Again |
|---|---|---|---|---|---|---|---|
| Healthy | 21 | 15 | 20 | 24 | 29 | 25 | 28 |
| `PING` p50 and p99, over the whole run | 3.6 and 22 | 3.5 and 17 | 3.3 and 20 | 7.5 and 24 | 7.8 and 26 | 7.3 and 22 | 7.4 and 25 |
| Machine silent | 25 | 28 | 28 | 26 | 42 | 56 | 30 |
| Machine frozen | 21 | 22 | 26 | 25 | 29 | 56 | 32 |
| Machine cut off from its peers | 24 | 22 | 24 | 26 | 39 | 39 | 27 |
| Zone silent | 31 | 17 | 45 | 47 | 30 | 41 | 50 |
| Zone frozen | 34 | 22 | 30 | 67 | 33 | 41 | 42 |
| Zone cut off from its peers | 29 | 36 | 38 | 46 | 49 | 40 | 55 |
| Zone silent, loses power and restarts | 41 | 21 | 36 | 46 | 55 | 37 | 53 |
| The worst, as a multiple of healthy | 2.0 | 2.4 | 2.2 | 2.8 | 1.9 | 2.2 | 1.9 |
| Reads that failed | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `PAWL.SET`s that failed | 0 | 0 | 0 | 0 | 0 | 0 | **412** |
| Plain `SET`s that failed | 355 | 391 | 351 | 1,354 | 1,745 | 909 | 6,096 |

At the customer's load the healthy figure was higher than in the runs above, as was `PING`'s. That makes the target of 3 times easier to meet.

A plain `SET` is never sent twice, so those that were at a node when it was lost did fail, and so did those that a cut-off node refused.

#### Writes that went to a cut-off zone

In the run of the last column, writes failed for the whole 7 s that the zone was cut off from its peers, and not only in the first second. The proxies kept sending them to that zone's nodes,
which refused them at once. Up to 1,300 failed in a second, most of them plain `SET`s. A `PAWL.SET` was sent again and again, and 412 of them ran out of their 1.8 s. All but two ended as `TRYAGAIN`.
At three times the load the library showed a milder form, in which plain `SET`s went on failing for three to five seconds.

The likely cause is in how the client chooses a write's coordinator. It ranks a replica that is late with a peek below one that has just refused a write, and a cut-off node still answers peeks promptly.
So while the shard's other replicas are late, every copy goes back to the cut-off zone. In one load machine's recording, the two shards that failed most had two of their other three replicas on machines that were losing 29% and 41% of their time to the hypervisor.
That is from reading the code beside the recordings. A test of the client has since reproduced that choice, and a node that has refused now ranks below a late one.
The run has not been repeated with that change.

### Ten times the load, and skew

These runs last 60 s and go through the library, with reads of single registers. Times are in ms.

**Skew costs 10 to 15% of the throughput.** The three loads took three turns, each with 9,216 requests under way from 32 instances. No request failed.

| Load | Thousands served a second | Of even traffic, by the medians | Read p50 | Read p99 | `PING` p99 | Write p99 |
|---|---|---|---|---|---|---|
| Even | 821, 805, 832 | | 8.4 to 8.5 | 20, 22, 20 | 20, 24, 21 | 89 to 92 |
| The customer's skew | 739, 739, 737 | 90% | 9.1 | 27, 27, 26 | 24, 24, 22 | 94 to 97 |
| A 40% merchant under rotation | 691, 700, 702 | 85% | 9.4 to 9.5 | 31, 28, 29 | 23, 23, 22 | 89 to 95 |

That is throughput at one depth, and not a true peak. The round trip limits it, and the cluster serves more when more is offered, as below. The three loads were not compared at that rate.

**Ten times the load was held, and fifteen times was not.** These have the customer's skew and a fixed rate, from 32, 48 and 64 instances.

| Load | Served a second | Failed | Read p50 | Read p99 | `PING` p50 | `PING` p99 | Write p99 |
|---|---|---|---|---|---|---|---|
| Six times, one run | 756,000 | 0 | 14 | 38 | 11 | 30 | 119 |
| Ten times, three runs | 1,260,000 | 0 | 28, 26, 25 | 113, 112, 130 | 19, 17, 17 | 72, 72, 78 | 289, 259, 259 |
| Fifteen times, 1,890,000 a second, one run | 1,788,000 | 0.7% of reads, and **97% of writes** | 105 | 1,315 | 44 | 569 | 1,959 |

- **There is little to spare at ten times.** Read p99 rose during each run, from 53 to 91 ms in the first five seconds to as much as 236 ms in a later one. No longer run was made, so it may not hold for long.
  Writes were slow enough that 7 to 8% of `PAWL.SET`s were overtaken by a higher version and got `STALE`, which is an answer and not a failure.
- **The tunnel is nearest to its limit.** At ten times, its one thread used 0.8 of a core on the nodes and up to 0.9 on the load machines, and the median node took in 100,000 packets a second.
  The busiest node's process used 1.2 cores of the four. In profiles of two nodes, no function of Pawl's took more than a few percent.
- **Past the limit, writes collapse.** At fifteen times only about 2,900 a second were answered, against 60,000 at ten times, and 4.4 million ended as uncertain. So the cluster did not shed the excess and finish the rest. That was not traced.
  The hedge budget held, at 3 hedges for 100 reads.
- **The overload did not outlast its cause.** Ten seconds after that run, every shard was serving and no thread of any node used over 5% of a core. No node had called another unreachable.
  The run with 512 proxies began about 20 s later still, and failed nothing.

## Notes of runs at `f309d0d`

**The recordings and reports of these runs were lost.** What follows is from notes made at the time, and cannot be checked. No other page relies on it.

- In seven runs of the faults, no read and no `PAWL.SET` failed. Four runs missed the target of 3 times the healthy read p99: 3.02, 3.03, 3.09, and 5.5 with 1,008 instances.
  The notes put that down to time stolen by the hypervisor, or to a stall of 0.1 s in one node.
- A cut-off zone refused 548 plain `SET`s. The cause has since been mended.
- Read p99 was 1.06 times Redis Cluster's through the library and 1.42 times through the proxy, but stolen time had raised Redis's own to 15 ms.
- The proxy's hop cost 0.11 ms at the median. At p99 it cost 0.7 ms on machines that lost little time, and 4.2 ms on those that lost over 10%.
- At fifteen times the load, 95% of writes failed. Write rounds that were sent again added to the queues that had made them late.
- Write p50 was 13.4 to 14.3 ms, against a limit of 9.3 to 9.9. A `PING` between nodes took 2.7 ms and a wait for a quorum 3.1 to 4.2, so only one round fewer would have met it.

## Overload made reads collapse, at `cb9c287`

[The current figures](twenty-machines.md#peak-throughput-skew-and-overload) are of this commit. These were the first runs on 100 machines through the library, and the first to compare skews
at a true peak. Hedges and relayed reads are the library's own counts over 60 s, for each 100 direct reads.

| Nodes and load | Hedges | Reads relayed | Reads that failed |
|---|---|---|---|
| 100, even, 196,608 under way | 0.8 | 0.001 | 0 |
| 100, the customer's skew, 49,152 under way | 1.5 | 0.01 | 0 |
| The same with 196,608, two runs | **79, 68** | 15, 13 | 12%, 10% |
| 100, the hot merchant, 24,576 under way | 7.5 | 0.1 | 0 |
| The same with 196,608, two runs | **193, 140** | 46, 31 | 35%, 24% |
| 20, ten times the load | 0.6 | 0.008 | 0 |
| 20, fifteen times | 13 | 3.3 | 42% |

**On 100 nodes the hedge budget, which allows 10, did not hold.** The registers that failed most were the hottest merchant's. One of its replicas served 7,211 relayed reads in a run, and refused 797,000.
Those five nodes used over twice the CPU of the median one. The likely cause is in the code that charges for a hedge. It was free if the late node counted as silent, which needs only a long
silence and an answer from some other node. With skew, 95 nodes answer promptly while five are swamped. `709e4a6` gives a busy replica longer, and gathers a hot key's reads into fewer rounds.

**At fifteen times the load the failures moved from writes to reads.** At `838521b`, 0.7% of reads and 97% of writes had failed. Now 42% and 53% did, and the cluster served 1,078,000 requests a second where it can hold 1,260,000.
The nodes answered 235 million peeks for 63 million reads served, against 2.1 for each at ten times. So nearly half of that work was of no use to anybody.

**The depths came from trials of 6 s** with even traffic, which were checked like the rest. On 10 nodes, 16,384 requests under way served 920,000 a second. With 40,960 and 81,920 they served 912,000 and 962,000, and writes failed.
So every cluster of 4-core machines was given about 1,640 for each node. On 100 nodes, 24,576 under way served 888,000, and each doubling then gave 1,271,000, 1,701,000 and 2,260,000. With 344,064 they served 2,499,000, and 132 writes failed.
Only two depths of each skewed load were tried there, so their peaks may lie between those. The shallower runs had 32 load machines, and the others 48.

## A zone's return in a crowd, at ac31876

**The return went as designed, but the cluster refused reads that it could have served, even with no fault.** At the customer's load the library held back
21% of its reads before anything was cut, and up to 48% while the zone was off. The library of `b0e99fd`, which takes no advice, failed no read on the same nodes. The narrowed crowd had not shown this.

The 20 nodes were in zones of 7, 7 and 6, with 200 shards, notaries, client TLS and 2 million registers. Each had a virtual machine with 4 AMD EPYC cores, and ran with `--workers 2`.
Another 32 such machines each ran 500 instances of the library, with `customer-fetches.toml` in an open loop. The crowd had over a minute to connect. A zone of seven then fell silent,
lost power, and restarted 10 s later. The network is tunnelled in software, and the hypervisor stole up to 40% of the worst-hit node's machine, though only 2 to 6% of the median one's. Processors can differ between machines.

One run was planned. It was never calm, so three more followed on the same cluster to find the cause, and each was made once. In those the load rose in steps over its first 30 s.
The nodes were of `ac31876` throughout. Times are in ms, and are those of the median second unless they are called the worst. `PING` is the bare round trip from the same load machines.
CPU is that of the median surviving node, in percent of one core. "Busy" is the median node's `pawl_busy_ratio`, and "shed" is the highest `pawl_shed_ratio`.

| Run | Span | Reads that failed | Writes that failed | Read p50 | Read p99 | Worst p99 | `PING` p50 and p99 | Write p50 | CPU | Busy | Shed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1. 126,000 a second, begun at once | 69 s before the cut | **21%** | 110 | 5.1 | 31 | 55 | 3.4 and 17 | 59 | 54 | 1.0 | 0.97 |
| | The zone is off | **48%** | 8,444 | 6.2 | 34 | 421 | 3.8 and 21 | 61 | 58 | 1.0 | 0.97 |
| | 40 s from the restart | **27%** | 12,760 | 6.9 | 40 | 45 | 3.6 and 22 | 59 | 55 | 1.0 | 0.96 |
| | The next 80 s | **13%** | 3 | 7.9 | 37 | 45 | 3.9 and 17 | 61 | 56 | 1.0 | 0.97 |
| 2. The same, reached in steps | 45 s before the cut | **0.1%** | 0 | 8.1 | 40 | 47 | 5.1 and 20 | 69 | 61 | 0.91 | 0.50 |
| | The zone is off | **33%** | 2,015 | 7.9 | 39 | 474 | 5.3 and 26 | 82 | 66 | 1.0 | 0.82 |
| | 40 s from the restart | **8%** | 1,820 | 8.5 | 43 | 290 | 4.4 and 21 | 70 | 64 | 0.97 | 0.66 |
| | The next 71 s | **3%** | 0 | 7.0 | 41 | 117 | 4.4 and 26 | 72 | 62 | 1.0 | 0.72 |
| 3. As run 2, with the library of `b0e99fd` | 29 s before the cut | 0 | 0 | 5.7 | 24 | 27 | 4.4 and 17 | 60 | 62 | 0.41 | 0.80 |
| | The zone is off | 0 | 148 | 12 | 56 | 89 | 8.7 and 38 | 111 | 77 | 1.0 | 0.98 |
| | 40 s from the restart | 0 | 0 | 6.0 | 31 | 114 | 4.8 and 23 | 69 | 65 | 1.0 | 0.96 |
| | The next 37 s | 0 | 0 | 5.8 | 26 | 29 | 4.6 and 19 | 66 | 59 | 0.85 | 0.97 |
| 4. As run 2, at a third of the load | 30 s before the cut | 0 | 0 | 2.2 | 11 | 15 | 1.8 and 9.9 | 15 | 43 | 0 | 0 |
| | The zone is off | 0 | 8 | 5.7 | 30 | 37 | 2.6 and 16 | 43 | 53 | 0 | 0 |
| | 40 s from the restart | 0 | 108 | 2.5 | 14 | 32 | 1.9 and 11 | 18 | 47 | 0 | 0 |
| | The next 66 s | 0 | 0 | 2.0 | 13 | 24 | 1.7 and 12 | 12 | 44 | 0 | 0 |

Half of the writes that failed in runs 1 and 2 were `PAWL.SET`s, all of them refused. In runs 3 and 4 only plain `SET`s failed.

### Nodes took a slow machine for an overload

- **The refusals came from advice.** Every read that failed was refused, and none timed out. In run 1 the library counted 9.7 million registers and writes as shed, which is about two for each refused request, as the workload would have it.
- **The nodes were not full.** Before the cut in run 1, no node averaged more than 0.72 of a core, and every node's machine was at least a third idle. A profile of one node's machine found it 57% idle, with 14% in the tunnel, 9% in Pawl's workers and no hot function.
- **Shedding followed stolen time.** Across the 20 nodes the correlation was 0.92 in run 1 and 0.76 in run 2, though only 0.08 in run 3, where nobody obeyed it. The worst-hit node lost 36% of its time. It asked clients to shed 97%,
  and went on asking while it answered 400 peeks a second and the others answered up to 35,000. It had often called itself busy before the load began, too. So shedding did not cure the delay, and nothing made the node give it up.
- **A load that begins at once is taken for a surge.** By the code in `timing/pressure.rs`, a node sheds what exceeds four thirds of the load that it has carried with ease, and it learns that load only while it is not busy at all.
  On these machines most nodes were busy from the first second, and so could not learn it. That fits run 1 against run 2, but no metric shows the figure, so it was not seen directly. A zone's loss gives each survivor half as much again, which is also more than four thirds.
- **The machines could carry the load.** In run 3 the nodes advised as much shedding as before, and the old library ignored it. It served every read, with a zone off too, when its read p99 was 56 ms.
  With all zones up it was also faster than the new library, which was sending about a third of its reads through other nodes.

Writes were slow whenever nodes were busy, with either library: 60 to 70 ms at the median, against 12 to 15 at a third of the load. The likely cause is the pace that busy nodes keep on their links, which is 10 ms or more for each packet.
No run with older nodes was made to confirm that.

### The return itself

- **The dials were spread as advised.** Each returning node gained about 540 clients a second, and had nearly all 16,000 back within 38 s of its restart. With the old library it accepted up to 6,300 connections in one second, before it was ready.
- **The zone served again within 10 s.** Its last node took 5.3, 8.1 and 3.0 s in runs 1, 2 and 4. Under the old library's crowd it took 14.6 s.
- **At a third of the load the crowd hardly noticed.** No read or `PAWL.SET` failed, and read p99 stayed under 37 ms in every second. The median read was back to its old time about 25 s after the restart, and no slow waves followed.
  At the full load the shedding hides whatever the return may cost, so that question is still open.
- **Most plain `SET`s that failed in run 4 did so after the restart,** 108 of 116, in its first five seconds. Probably quiet clients still held connections from before the cut, and used them once advice no longer called the node away. This was not traced.
- **The cut was harder on the new library at the full load.** Read p99 in that second was 421 and 474 ms, against 89 with the old one. Run 2 also had seconds of 290 and 117 ms later, each with a burst of resent packets. Neither was traced.
- In run 3, six restarting nodes warned for 0.1 s that one more restart would halt some of their shards, before they had heard from their peers.

### The check

Each run's recordings were merged and checked as a history of its own, 130 million operations in all, and each was linearizable. **Run 1 needed an allowance of 15 ms for the clocks,** which were measured to have drifted up to 14.6 ms apart by its end.
A first check of it with 3 ms reported 250 violations. The clocks' rates were then corrected, and they stayed within 1.4 ms. The later runs were checked with 1.5 to 2 ms. A read that was stale by less than the allowance could have gone unnoticed.

### The same again, at dda3630

**With [the mended advice](advice.md#noisy-machines), none of 18 million reads failed, and the library shed nothing.** Run 1 was repeated once, with nodes and library of `dda3630`, on fresh machines in the same layout.
They were about as noisy as before. Before the cut the hypervisor stole 32% of the worst-hit node's machine, and 8% of the median one's. A second run on the same cluster had no fault, but one merchant suddenly took 38% of the reads and writes.
The columns are as above, so "shed" is the highest ratio in the median second.

| Run | Span | Reads that failed | Writes that failed | Read p50 | Read p99 | Worst p99 | `PING` p50 and p99 | Write p50 | CPU | Busy | Shed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 5. As run 1 | 70 s before the cut | 0 | 0 | 6.1 | 32 | 58 | 4.3 and 20 | 52 | 51 | 0.36 | 0 |
| | The zone is off | 0 | **436** | 8.5 | 63 | **341** | 6.3 and 34 | 77 | 58 | 1.0 | 0 |
| | 40 s from the restart | 0 | 0 | 6.6 | 33 | 68 | 4.5 and 19 | 50 | 53 | 0.38 | 0 |
| | The next 29 s | 0 | 0 | 5.6 | 25 | 38 | 4.1 and 18 | 41 | 51 | 0.15 | 0 |
| 6. The same load, and a hot merchant | 30 s before it | 0 | 0 | 5.1 | 23 | 43 | 3.9 and 18 | 34 | 48 | 0 | 0 |
| | 45 s with it | 0 | 0 | 5.9 | 41 | 75 | 3.1 and 15 | 44 | 47 | 0.09 | 0 |

The zone's last node served 7.7 s after its restart, and each had nearly all of its clients back in about 40 s. No request failed during the return, and no slow waves followed it.
Both histories were linearizable, with 37 and 19 million operations. The clocks' rates were corrected beforehand, and the allowances were 2.2 and 2.1 ms, which were the measured bounds at each run's end.

These things went badly.

- **The cut still costs two slow seconds and some writes.** Read p99 was 341 ms in its second and 120 in the next, where the old library's worst in run 3 was 89. Of the writes due in those two seconds, 422 plain `SET`s and 14 `PAWL.SET`s ended uncertain, against 148 and none in run 3.
  The run's slowest read took 1.2 s. Read p99 was also 123 ms in the second when the network came back. None of this was traced, and run 3 was on other machines.
- **Writes are still slow.** Their median was 34 to 52 ms with all zones up, against 12 to 15 at a third of the load in run 4. It was 34 ms even while the median node was not busy at all, though some node nearly always was. The pace on busy links is still the unconfirmed suspect.
- **Reads miss a p99 of 10 ms here throughout,** but so does a bare `PING`. These machines cannot show whether that target is met.
- **The hot merchant nearly doubled read p99 for as long as it stayed,** while the bare round trip got no slower. Other nodes coordinated about 57,000 reads a second, swinging between 17,000 and 92,000.
  Five nodes, presumably its replicas, were busy at about 0.64 while each used under half a core. So diverting may have cost more than it saved, but no run without it was made.
- **One node still advised shedding for four seconds,** up to 0.46, about 27 s after its restart. It was losing 31 to 49% of its time to the hypervisor. No client shed anything because of it.
