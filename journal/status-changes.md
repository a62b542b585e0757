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

## Hundreds of nodes, and 16,384 shards

300 nodes failed with `EAGAIN` as they started, since each peer handshake had a thread. [The steps of a handshake](../enclave/wire/src/opening.rs) now never wait, and one thread drives them all.
A `stop` of 16,384 shards took 96 s, since every page made a recovery loop poll its list from the front. A shard is now polled again for its own page, and whole passes are spaced by what they cost.

These are single runs of `at_rest.py` on 16 quiet cores, with under a fifth of a core stolen.

| Nodes, shards | At rest: of a core, KB a second | MiB a node | `plan` | Start and `init` | `status` | `stop` | Start and `resume` |
|---|---|---|---|---|---|---|---|
| 20, 16,384 | 1.9%, 29 | 76 | 0.3 s | 4.4 s | 0.7 s | 4.6 s | 6.9 s |
| The same, with shared memberships | 1.9%, not counted alone | 65 | 1.5 s | 6.0 s | 0.6 s | 5.5 s | 7.5 s |
| 300, 1,500 | 1.6%, 40 | 32 | 0.6 s | 20 s | 0.3 s | 4.8 s | **Failed** |
| 300, 16,384 | 1.8%, 41 | 59 | 1.7 s | **71 s** | 1.1 s | **46 s** | Cut off by the run's time limit |

The metrics and the status page took 30 ms at most. With two of 12 nodes down and 8,192 shards, `status` prints five lines.

## What is still slow or large

- **300 nodes that start together swamp 16 cores.** With 1,500 shards the status loops had 56% of the CPU, and handshakes 23%. Each node dials every other, and each change in a node's health or outline makes it poll all 299, who poll back.
  That is 180,000 exchanges in a tick, and each node has a twentieth of a core. The nodes logged 180,000 lost peers. The run with 16,384 shards was not profiled. Spreading such news over several ticks was not tried, since eras would spread as slowly.
- **The failed `resume`** found no write quorum of some shards at one step, though every node answered a moment later. It is safe to run again. We take it that the operator's polls had timed out.
- **An empty shard costs a member 7 KB, and the aim was 4.** That is 5,461 shards on each of 12 nodes, beyond a node with 11. It was about 12 KB on 20 nodes, and is 9 there now.
  By the sizes of the types, 1.5 KB is the replica, and 1.5 the eight members' reports. Each event loop's coordinator has about 140 bytes for every shard of the cluster, held or not, which is 1 KB more.
  Links may keep 1 KB a shard of the room that a whole status took. The rest was not traced. An empty table allocates nothing.
- A node with 6,554 shards has 2.9 MB of metrics, since each shard has nine series. The alerts count shards by those series, so they were left.
