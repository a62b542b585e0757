# Reading through one node

## The problem

The library used to *peek*: it asked two replicas at once and applied the read rule itself, in one round trip. Once each answer needed a check against clones, a peek took a round trip between nodes too, and saved nothing.
It still cost follow-ups, announced writes, covers of quorums, held replies, a lease on logins and a revocation's wait of 3 s. And the client knew memberships and readings, so each upgrade of the nodes cut off every proxy.

Commit `ec01d930` still has peeks, and gave their simulated figures below. `c7564ddb` deleted them.

## What was built

A read goes to one node, and to another when it is late. A quiet client sends a whole fetch to one node of the cell. A busy one spreads its reads over the key's replicas, by their recent times and their queues.
A node that has been slow is tried again with a ping, so no read waits to find that it still is. [The protocol](../docs/client-protocol.md) has bytes of its own.

A versioned write first sends a copy that only asks for the epoch. That makes six round trips, where an announced write took four.
We considered naming the last epoch that the client had seen, which is safe and takes four. But the first copy would then go to a node that may be dead, and a write that is behind would end uncertain where it is now stale.
An offer, as plain writes have, would take five, and is the thing to try next.

## In the simulated crowd

`pawl-sim crowd CASE --seconds 4 --tail 1`: 20 nodes, 1,000 clients, 15,000 requests a second, and 6,000 packets a second for each node. The counts repeat exactly.
Each cell has the worst second's read p99 in ms, the share of reads refused if any were, and the nodes' packets for each request served.

| Case | Peeks, with leases | One node, with cells | Peeks, unchecked | One node, unchecked |
|---|---|---|---|---|
| `steady --packets 0` | 2.4 ms, 17.0 | 0.6 ms, 24.2 | 0.2 ms, 3.9 | 0.4 ms, 5.0 |
| `steady` | 34.3 ms, 5.8 | 30.0 ms, 7.2 | 0.9 ms, 3.9 | 20.4 ms, 5.1 |
| `steady --load 1.4` | 499.3 ms, 7.7% refused, 5.7 | 43.5 ms, 5.3 | 3.1 ms, 3.8 | 39.6 ms, 4.7 |
| `steady --load 2` | 673.1 ms, 38.4% refused, 6.1 | 208.4 ms, 3.3 | 81.8 ms, 3.6 | 61.3 ms, 3.8 |
| `hot` | 75.1 ms, 5.7 | 161.4 ms, 6.9 | 6.9 ms, 4.0 | 45.3 ms, 5.1 |
| `steady --clients 40000 --full-percent 80` | 46.7 ms, 6.1 | 40.4 ms, 7.6 | 1.3 ms, 4.4 | 40.2 ms, 6.9 |
| `zone-frozen --packets 8000` | 137.2 ms, 5.0 | 125.0 ms, 6.4 | 10.2 ms, 3.8 | 10.5 ms, 4.9 |
| `node-slow --packets 8000` | 76.2 ms, 5.6 | 27.2 ms, 10.0 | 10.2 ms, 3.9 | 10.4 ms, 5.1 |

The first two columns are run with `--leases`. They differ in the checks too, so they do not show what this change gains by itself. The last two do.
With checks, peeks refuse reads from 1.4 times the load, and one node carries twice the load. Peeks still have the better p99 for a hot merchant, and fewer packets while there are some to spare.

**Peeks win where they waited for no check,** which is the last two columns. That was only a cluster with no users and no defence against clones, but it is what most of the crowd's tests run, and their limits were set by it.
A relayed read costs the nodes three packets and a peek two, so the busiest node is now at its limit at the usual load. Floods then swing between serving too much and refusing too much.
We kept those limits, and [a later change](one-limit.md) met them.

## On real nodes

Nine default nodes with TLS, 4,000 requests a second for 3 s, three runs each in turns. The nodes, the proxy and the load shared five cores of an overloaded machine, so the latencies mean nothing.
The new build was a working copy from soon after `c7564ddb`, which also had early checks and other changes.

| CPU for a request, in µs | Peeks | One node |
|---|---|---|
| The nodes, through the library | 585-651 | 570-602 |
| The nodes, through a proxy | 577-662 | 499-518 |
| The proxy | 69-77 | 62-67 |

Latency on a quiet machine, fetches of many keys and a slow node have not been timed.

## What failed

**Hedging at once.** A peek's two replies showed whether one node or the whole network was slow. A single call cannot. With a queue that was 70% full, a stall of half a second made each client hedge and ping, and every read still failed 18 s later.
A client now holds its next hedge back while its last is unanswered, halves its savings when the first node answers first, and pings only while one copy is out. That ended the collapse, but 3,174 reads still failed, and a silent zone took p99 past 200 ms. The test of that runs on the network that it had for peeks, which single calls fill by only 35%.

**Hedging at a busy node.** Its links are paced, so its reads are slow by design. Waiting 200 ms there took the usual load's p99 from 26 ms to 14, and that of three hot merchants from 88 to 48. But a merchant that keeps changing then missed its limit, and a dead node's reads would wait as long. We left it out.

**Three other changes gained nothing in a flood:** no hedge at a node that sheds, no batches of slow reads, and never leaving a key's replicas for a node with room.

**A flood of eight times the load from 40,000 clients no longer ends in the simulator.** We stopped it after four minutes of CPU and 3.7 GB, with a fifth of its time going in a scan of tasks. With peeks the crowd's whole file of tests took 93 s.
We guess that reads pile up in the coordinators, since a simulated node has no shedder and a peek left no task behind. Holding the first hedge for 0.9 s did not bring it under three minutes. Its test is ignored, so nothing shows that such a flood ends.
