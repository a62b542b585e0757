# Watches

## The problem

A worker that had to react to a fence could only poll. On 10,000 fences it made 145,000 reads a second, which is more than the customer's whole load.
The usual complaint about other stores' watches is that they die silently. So the aim was a watch that gives the last value within 2 s or says that it cannot.

The interface was chosen first. With Valkey and Redis, each form of subscription silently lost events in some client library after a dropped connection or a slot's move. A long poll with cursors lost none.

## How to know that nothing has changed

Hints get lost, so something must confirm each second that the watched registers are as they were. Only the last of these was built. The others were ruled out on paper.

| Way | Cost while nothing changes | Why not |
|---|---|---|
| Read every register again | A million reads a second for a million watches | It is the poll, moved into the server |
| Compare digests of ranges, as first designed | One request a shard | A digest cannot say which key changed, so any write in a busy shard starts a descent of several round trips. A library cannot compute positions, which are secret |
| Replicas keep each watch | One request a shard | A watch takes memory at five nodes, and must be registered again after each restart or move |
| The proxy registers its watches at one node | One request a proxy | The best at rest. But it is a second protocol, with its own failover, and the node holds every proxy's keys |
| **Members keep a feed of settled keys** | One request a shard, from each thread that watches | |

The feed made the rest small. A follow is an ordinary operation, so it has the coordinator's rolls, leases and moves, and the library's relay, with no new code. The watches only begin operations, so one module serves the node, the proxy and the library.

Three points took thought, and each now has a scripted run and a mutation:

- A feed of settles is not enough, because a write is complete before its settles arrive, and they may all be lost. Members also name every unsettled register.
- Asking only a read quorum is cheaper, but then a node's death makes every follower read all its registers again, just when the cluster is weakest. So all five replicas are asked.
- A restarted replica's first bookmark cannot be trusted until the next round.

The first design put the era and the tag in the cursor, and then compared values. A hash of the version and the value does both in 8 bytes.

## Measured

`testing/benchmarks/watches.py`, with five nodes of two cores each, 200 shards, and six cores for the clients. Other work ran on the machine's other 16 cores. etcd is reached through its JSON gateway.

### From a write's acknowledgement to one watcher

The lowest and highest p99 of three runs of 400 writes, in ms. The watcher is at another node than the writer.

| | At a node | Through a proxy | etcd |
|---|---|---|---|
| Hints from one member | 25.8 to 27.0 | 1.3 to 26.5 | 0.5 to 1.2 |
| **Hints from a read quorum** | **0.5 to 0.9** | **0.7 to 1.7** | 0.5 to 1.2 |
| The same, from the write's request | 2.6 to 4.4 | 2.8 to 5.0 | 3.7 to 8.2 |

One hinting member seemed enough, since every member gets every settle. But only those that confirmed the write get it at once. The others' waits up to 25 ms for a packet to share. A read quorum always has one that confirmed. It costs a second read for each change.

The median is 0.3 to 0.4 ms, and etcd's is 0.1. The floor here is a hint's hop and a read's round trip, since no value is taken from a hint. A read's median under load is 0.23 ms.

### To a thousand watchers of one key

The lowest and highest p99 of three runs of 20 writes, in ms. The thousand proxies share the clients' six cores, and one Python thread reads every watcher.

| At the nodes | Through a proxy each | etcd |
|---|---|---|
| 24 to 37 | 91 to 129 | 17 to 23 |

### A million watches

A thousand connections each watch a thousand keys of their own at the nodes.

| | Timeout | Cores at each node, at rest | Bytes a watch | Read p99 in ms, without and then with, for each run |
|---|---|---|---|---|
| All rounds at the same moment | 30 s | 0.104 to 0.113 | 139 | 1.7, 10.2 |
| **Rounds in batches** | 10 s | 0.048 to 0.070 | 104 to 133 | 2.0, 5.4; 4.1, 1.7; 2.8, 4.2; 2.1, 2.8; 3.1, 6.2 |
| The same | 600 s | 0.031 to 0.064 | 113 to 132 | 1.7, 2.4; 4.1, 1.8; 19.3, 2.9; 2.0, 4.4 |
| The same, through ten proxies | 10 s | 0.061 to 0.079 | None seen | 1.8, 4,956; 1.9, 2.3; 4.5, 0.8; 1.6, 16.4; 4,086, 3.8 |

At first a thread began all its 200 rounds together, to share packets. Each named a thousand keys in 2 KB, to five replicas, and each timeout asked for all 200 again.
Now a few rounds begin every 5 ms, long timeouts are rounded to half a second so that they share rounds, and an interest that has not changed is not merged again.
These three came together, so what each gains alone is not known.

**The aim of raising read p99 by under 10% is not shown.** It rose by more in 9 of these 14 pairs, and fell in the other 5. The runs without watches differ among themselves by far more than 10%, so this needs a quiet machine.
Two runs had reads wait for seconds, one with watches and one without. In the second a write took 4.4 s, and the load's reads wait behind its writes, so a stall of the shared disk is the likely cause. The first failed 11,047 reads and did not record its writes.

### Spreading the work

A profile of a node at rest showed why reads would suffer. Its worker had 51 bursts of 0.7 to 4 ms in 5 s. These changes came together, and left 6:

- Each shard has its own phase of the second, and timeouts wait for those phases.
- A repeated list of keys finds each register from the one before it.
- Interests are encoded with one copy, hold 4,096 hashes, and merge into a bitmap. They used to give up at 1,024, and then every write sent hints.

Then timeouts of 10 s or more were left to the regular rounds. That makes a third as many rounds as at first, and the price is an empty reply that comes up to 1.2 s late, where it was 0.7.
Small phases cost more CPU through proxies, since their rounds go to different nodes and shared no packets. Phases five times as large cut 21,700 segments a second to 6,800.

`watches.py million million-through-proxies --rounds 6` timed release 0.4.0 on 16 cores, with disks in memory, while another benchmark had the other 16. Each round has two runs without watches, of which one is the control. Intervals are 95%.

| | Cores at the busiest node, at rest | Bytes a watch | Read p99 in µs, without | With | Change | The control's change | Cores stolen |
|---|---|---|---|---|---|---|---|
| At the nodes | 0.057 to 0.067 | 95 to 112 | 1,474 (947 to 4,643) | 812 (624 to 2,649) | -49% (-63 to +71) | -23% (-85 to +613) | 0.21 |
| Through ten proxies | 0.043 to 0.047 | -92 to -57 | 1,192 (782 to 2,283) | 625 (526 to 741) | -44% (-72 to -31) | -44% (-63 to -1) | 0.04 |

**This does not show the 10% either.** Watches cannot speed reads up, so the pairs were biased. The runs without watches began straight after the preload, and the others 15 s later.
Against the very best run without watches, the median run with them is 14% higher at the nodes and 8% higher through proxies.
The nodes also gave back the preload's memory meanwhile, as the negative bytes show. So a watch at a node may take up to 92 bytes more than the table says.

### Measured soundly, 0.4.0 missed

The script now weighs the watches on a new cluster, which has no memory to give back. It then preloads, waits out the checkpoint, and times reads on that one cluster while the watches come and go.
These runs had a quiet machine of 32 cores: four for each node, 126,000 requests a second, and disks in memory. At most 0.03 cores were stolen.

| | Pairs | Read p99 in µs, without | With | Change | The control's change | Change in p50 | Cores at rest | Bytes a watch |
|---|---|---|---|---|---|---|---|---|
| 0.4.0, at the nodes | 8 | 736 (643 to 916) | 984 (833 to 2,649) | +45% (+3 to +275) | +17% (-20 to +33) | +18% | 0.051 | 179 |
| 0.4.0, through proxies | 6 | 741 (643 to 2,279) | 934 (657 to 1,296) | +3% (-52 to +86) | -1% (-49 to +15) | +4% | 0.048 | 17 |
| `4dadb4d7`, at the nodes | 18 | 754 (657 to 914) | 782 (691 to 9,367) | **+3.3% (-2.3 to +15.0)** | -0.6% (-6.4 to +12.8) | +2% | 0.053 | 201 |
| `4dadb4d7`, through proxies | 18 | 683 (559 to 976) | 734 (625 to 1,000) | **+7.9% (-6.9 to +20.4)** | +5.3% (-9.6 to +17.3) | +7% | 0.050 | 28 |

Both medians are now under 10%, but **neither interval excludes it.** The last two rows are of `watches.py million million-through-proxies --rounds 3`, whose runs come in blocks of six. The machine drifts between blocks, so the true intervals are wider.
The run of 9,367 µs is unexplained. The next worst was 934. With two cores a node, on a busy machine, 12 pairs gave +6% (-51 to +63).

Four changes came together. Runs differ by more than any one could gain, so only the profile tells them apart.

| Cause | Evidence | Change |
|---|---|---|
| Every write in a watched shard woke a worker, which looked at all 200 shards and at each listener's interest | From the code | The feed knows what its listeners want, and names the shard to a worker only for those keys |
| A binary search of a cold interest missed the cache at most steps | The hottest instruction that watches added | The search begins where an evenly spread hash should be |
| Lists of a thousand keys, and their polls, queued ahead of reads. A watcher that changed workers also had all its keys read again | From the code | A client with 64 keys or more goes to the last worker after its answer. A node of two cores has only one |
| All watchers fell due together, and each looked at its 200 shards | 2.5 ms a second | One look serves them all |

Moving a client before its first command would spare one read of each key. But its input would then wait in memory, under the budget for slow clients, and a crowd that reconnected would be dropped.

The move raised a watch to 201 bytes. Making the first worker return its free pages changed nothing. Keeping a register's only watcher in 8 bytes, where it took 24, gave 182 and 176 bytes in runs that alternated with 202 and 201 (`million --rounds 0 --workers 3`, on 16 cores).
A client with a long list is now served by one thread of its node, however many cores that has.

## A burst of changes

An import changed all 200,000 registers that 200 clients watched at one server, with two cores a node. `watches.py burst` does the same.
Each change was read up to four times: for two hints, for the round, and for the client's next command. A failed command lost what it had found, and its repeat read that again.

| `TRYAGAIN`s in each run | At a node | The same, in one shard | At a proxy | The same, in one shard |
|---|---|---|---|---|
| 0.4.0 | 976 to 2,212 | 2,851 to 6,387 | 180 to 3,612 | 5,105 to 6,917 |
| A shard that is behind ignores hints and polls at once. A round skips registers that nobody holds. One busy shard may have 256 reads under way | 0 | 448 | 13 | 0 |
| **The same, but skipping at the head of the queue** | **0, 0** | **0, 0** | **0, 0** | **0, 0** |

The last watcher was told 0.2 to 0.7 s after the import ended, where it had been 0.7 to 4.4 s. A skipped register keeps the time of its last confirmation, so the next command gets no new 1.8 s for it.

## Distance

A watch had 1.8 s whatever the plan said, and through a proxy its first answer takes three round trips or more. It now has a request's deadline.
At 600 ms, three keys were first answered in 1.8 to 3.6 s. 1,024 keys of one shard took 8.0 s of the 9 allowed.

## Sharing the memory

An equal share for each user would shrink with every user added, and fixed shares run out. So a user may hold as much as is left free, of a pool twice the old limit. A lone user still gets 256 MiB.
A register is charged to one of its holders, and to the last one while it lingers. On real nodes one user was refused after 409,500 keys of 512 bytes, and another then watched as usual.
Several users together can still take nearly all of it.

## Go, Java and the tests

The three examples ran at two nodes and a proxy, through a write, a delete, a killed node, a restarted and a frozen proxy, a lost quorum, and a stop and resume.
The first Go example exited at the stop's `CLUSTERDOWN`, and the others had the same flaw. redis-py's own retries hid a frozen node. Once mended, all got every value.
go-redis 9.24.1 and Jedis 5.2.0 were built from their sources, with Debian 12's versions of their dependencies. Jedis 7 needs a library that Debian lacks, and Debian has no Redis client for Java, so no test uses one.

`testing/clients/test_watches.py` covers stock clients, limits, prefixes and revocation. The audit's `watches` trial and [independent testing](testing-watches-and-salvages.md) cover faults.
The simulator has too few keys to fall behind. Its seeds also passed with `BACKLOG` at 0 and at 1.
A watcher that never read its replies took 4 MiB, at a node and at a proxy, and was dropped after 10 s.

With no watches, `pawl dev` was profiled at 60,000 requests a second. The functions of watches and feeds had 64 of its nodes' 151,000 samples, or 0.04%. That leaves out any tests that were inlined.

## What is left

- A thread sends a follow for each watched shard each second. That is cheap for a few keys, or a few threads. 100,000 proxies that each watched 100 shards would send ten million a second. Registering them at one node would be the cure.
- A follow scans the shard's last second of writes, so a hot shard's cost is its writes times its followers.
- A change is read up to three times: for each of two hints, and in the next round. A tag in the feed would make that once.
