# Naming a slow node and a hot key

**The problem.** In independent testing a node kept pausing and reads took 39 ms. `pawl status` was healthy, and no metric named the node. Nothing showed a key with 8,000 reads a second either.

## What to time

| Option | Result |
|---|---|
| A node's requests, by peer | Not built. A round turns to another peer, and later ones avoid the slow one, so it has few samples. It would also cost every read something |
| The heartbeat alone | Only one node probes each, until a roll call. One witness cannot tell a slow peer from its own bad link |
| New probes to every peer | Not built. The heartbeat is a ring to save those packets |
| **Heartbeats and status polls** | They are sent anyway, and to a slow peer too. Each neighbour polls twice a second |

The first version matched a poll's answer to the oldest poll that it remembered. With two under way that gives too short a time, and a distant peer would then look late for good. A poll now carries its time, and the answer gives it back.

A limit on the round trip itself would call remote notaries slow, so lateness is counted from a link's quickest. The price is that a link which was always slow looks distant.
The comparison with the median peer keeps an overload from blaming everyone. The vote among peers keeps a node with a bad link from blaming the rest. Three late replies are needed because a node that has just started has few samples, and one hiccup would decide its mean.

At the proxy we keep the round trips that the library already times, including those that lost to a hedge.

**Series.** A histogram for each pair of 100 nodes would be 178,200 series. A node exports one gauge for each peer that it shares a shard with, which was 11 in a cluster of 24. In cells of up to 21 nodes that is at most 2,000 for 100. A proxy exports two for each node that it has lately timed.

## The slow log and the keys

Redis's entry has six members, and libraries read them by position. So the nodes that were asked are a last word of the command. The proxy asks its session for the command only once an operation has been slow.

Keys are sampled as commands come, in a reservoir for each 5 s. A ring of the last samples would cover a fraction of a second at a busy proxy. Counting at the nodes would mislead: the key below had 81% of the requests, and its shard 11% of the replicas' reads.

A node answers neither command, since its users have different prefixes. A proxy has one user.

## Under a real fault

Node 3 was stopped for 0.3 s in each 0.5. One proxy carried 8,000 reads a second of one key, and 2,000 of others. These are single runs of a dev build, with everything on three cores of a busy machine. `status` was asked about once a second.

| | 5 nodes | 24 nodes |
|---|---|---|
| `status` named a node before the fault | 0 of 20 times | 0 of 20 |
| It named node 3, and no other, during it | 20 of 20 | 79 of 80, and none once |
| It went on naming it after the fault | 8 times | 7 times |
| The peers' mean to node 3, and to the others | 190 ms, and 0.7 | 169 ms, and about 3 |
| The proxy's longest to node 3, and to the others | 287 ms, and 7 to 12 | 306 ms, and 10 to 30 |
| The proxy's read p50 and p99 | 1.6 and 8.7 ms | 2.2 and 16 ms |
| `PAWL.HOTKEYS` | 8,119 a second | 7,921 |
| `PawlNodeSlow` | Pending after 20 s | Firing after 80 s |

The first column is from before the rule of three late replies. The panels were judged by their queries' answers in Prometheus, and were not drawn in Grafana.

The peers' mean is twice the 90 ms that random probes would see, since roll calls add probes during a pause. The slow log was the weakest sign. With five nodes, 55 of its 128 entries or more had asked node 3 first. With 24 it was among none of the eight commonest routes, since the proxy avoided it. So the runbook begins with `status`.

## The cost

Callgrind counted a proxy's instructions for each read of a random key, in release builds with and without these changes, three times each.

| Reads at once | Before | After | More |
|---|---|---|---|
| 3 | 17,111-17,154 | 17,552-17,608 | 2.6% |
| 64 | 12,435-12,497 | 12,765-12,856 | 2.7% |

That leaves out the kernel's share, which is unchanged. The CPU of a request differs by 5 to 10% between [timed runs](busy-loops.md#whole-runs-with-polling-and-without) of one build. We made no timed comparison.

A node does nothing more for a request, and sends no more packets. Callgrind aborts at a node's signal, so we have no count for its status loop. An idle node took 12.3 to 14.8 ms of CPU a second before, and 11.4 to 13.5 after.
