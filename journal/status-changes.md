# Sending only the changes to a node's status

**The problem.** Twice a second, each node made a report of every shard that it held, and sent all of them to every peer.
Twenty idle nodes with 16,384 shards each sent 30 MB a second. Above 128 nodes a second mode watched only neighbours.
In that mode an era took 4 s to spread, and no node could tell that every shard was in memory.

The figures below are single runs, mostly on four cores of a busy machine, with at most 1% stolen where that was recorded.
Its other load varied, so trust the counts more than the times. `testing/benchmarks/at_rest.py` measures the same things.

## What was chosen

- A node looks only at *active* shards. Any change makes a shard active, until it has no work left and agrees with its peers.
- A peer asks for the changes since a revision. The asker keeps that number, so a lost frame or a restart leaves no gap.
- Whole reports go only to a shard's members. Every node gets an outline, in which neighbouring shards that stand alike are one entry.
- A node polls its neighbours and four other peers at each tick. With news for all, it polls everyone once, and they poll back.
- A node that is not well probes 24 peers in 100 ms, and not all of them. Nothing changes for 25 nodes or fewer.

| Nodes, shards | Build | KB a second for a node | Packets | Of a core | `init` |
|---|---|---|---|---|---|
| 20, 16,384 | Before | | | | Failed: leases lapsed |
| | Changes and active shards | | | | Failed the same way |
| | And paced reviews, an index of reports, and fewer polls of waiting members | 29 | 251 | 1.3% | 84 s |
| | And fewer wakes of the recovery loops, with the new transfer | 29 | 261 | 1.7% | 12 s |
| 100, 1,000 | Before | 2,130 | 887 | All there was | 55 s |
| | All but the bound on probes | 158 | 2,004 | All there was | 15 s |
| | With it | 32 | 315 | 1.8%, and 2.4% for the busiest | 10 s |

What is left at rest is mostly the kernel's work for the heartbeat's 40 probes a second.
At 500 writes a second, each of 20 nodes with 16,384 shards sent 800 KB a second, the writes included.

## Wrong guesses

Status was expected to be the whole cost. At 100 nodes the heartbeat was worse: a node that saw 5 ms of delay probed every peer, which delayed the others.

A halted cluster was expected to be cheap. But every shard is then active, and each probe woke the recovery loops to poll all of them.
A third of that time went to cache misses in a binary search of 192-byte reports.

## Options that were not built

- **Changes, from every peer at every tick.** At 300 nodes that is 1,200 packets a second for each, four times the whole cost at 100 now.
- **Gossip.** It needs fewer links, but a node would hear of eras at second hand, and several ticks later.
- **Every report at every node.** That is 28 MB of memory for each node at 16,384 shards.

## The default number of shards

With 512, each of 100 nodes holds 25 or 26 replicas, and each shard has 32 slots. Nine nodes with 512 shards take under a second to `init`, `stop` or `resume`.
More would balance little better, and would slow those commands and the metrics.

## What is still slow or large

- With 16,384 shards on 20 nodes, `stop` took 96 s. In a profile of nine nodes, half of the CPU went to the recovery loop, which begins its list again for every page.
  Most of the rest went to the status loop, which sends the operator every report at every poll.
- With 16,384 shards on 140 nodes, `init` had not ended after 140 s on eight cores. The cause was not found.
- 300 nodes were not measured. With 1,500 shards they swamped eight cores as they started, and `init` failed with `EAGAIN`, probably for want of threads.
- A node with 6,554 empty shards has 90 MiB, which is about 12 KB for each beyond an empty node. The members' reports are 1.5 KB of that. The rest was not broken down.
- Its metrics are 2.9 MB, and take 40 ms.
