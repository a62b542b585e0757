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

**This does not show the 10% either.** Watches cannot speed reads up, so the pairs were biased. The runs without watches began straight after the preload, and the others 15 s later. The script now waits as long in both, but has not been run since.
Against the very best run without watches, the median run with them is 14% higher at the nodes and 8% higher through proxies.
The nodes also gave back the preload's memory meanwhile, as the negative bytes show. So a watch at a node may take up to 92 bytes more than the table says.

`testing/clients/test_watches.py` covers stock clients, limits, prefixes and revocation. The audit's `watches` trial and [independent testing](testing-watches-and-salvages.md) cover faults. No test runs the Go and Java examples.

## What is left

- A thread sends a follow for each watched shard each second. That is cheap for a few keys, or a few threads. 100,000 proxies that each watched 100 shards would send ten million a second. Registering them at one node would be the cure.
- A follow scans the shard's last second of writes, so a hot shard's cost is its writes times its followers.
- A change is read up to three times: for each of two hints, and in the next round. A tag in the feed would make that once.
