# Leases: one life of a node at a time

**The problem.** A cluster that was planned with no options gave a stale read when an orchestrator replaced a machine that it could not reach. Independent testing showed it in two seconds.
We had [argued](bug-clone-reads-stale.md) that no fix was possible. That holds only if any two replicas must go on reading alone for ever.

## The options

| Option | Result |
|---|---|
| Make `--clone-safe` the default | Safe with no clock. But three of five replicas restarting would wait for the operator, and the rack event must heal alone. Kept for fewer than seven nodes |
| A lease for each shard, with weights | On a real plan of 20 nodes, 1,800 of the 4,845 possible racks of four left some shard waiting for the operator |
| A weaker rule for five or six nodes | Stale in the model: restarting three nodes beside two replaced ones looks just like the rack event |
| **A lease for each process, from a majority of the cluster** | No such rack strands a shard, and a read is still one round trip. The model gave no stale read in 623,200 runs |

[The protocol](../docs/protocol.md#leases) has the rules. Each has a scripted run and a mutation.

## What changed between the design and the code

- **Rolls travel as differences,** not digests. A probe at rest has the same size in any cluster, and no second exchange is needed before an echo counts.
- **A process probes only a majority,** in turns. That is at most 11 probes each 0.5 s, with 21 nodes or with 200.
- **A stop records no roll.** No shard has an open epoch after it, so `resume` begins a new generation instead, whose first lives need not wait.
- **Replies between nodes carry no roll.** The link says which process sent them, and the receiver has its own roll. The same check refuses a replaced process's stores, which keeps a revoked password's write from landing.
- **Probes have a thread and links of their own,** so that they queue behind no request, page, manifest or flush.

## What failed

- **New generations could chase one another for ever.** The simulator found it. If only a minority of the processes were new, a generation admitted those and restarted the rest, and the next did the reverse. A generation now admits a majority or nobody.
- **A stop hung on a member that reached its shard, but too few voters.** It answered the operator and ignored every order. Commands now treat such a member as cut off.
- **A copy that nobody could call took the lease, and kept it,** since renewals need only outgoing links. Independent testing found that. Voters now prefer the process that answers at the node's address.
- **The wait made a restart loop starve other shards.** A node that lives for 2 s never opens, so its shards stay read-only for the whole loop. Each refused write held its connection for 400 ms, and the client's pool ran dry: `pawl chaos restart-loop` left 1,862 requests of healthy shards unsent. A coordinator that has just refused a request for want of members now refuses the next after 25 ms. The same run then failed none.

## What it costs

- A restarted node serves 2.25 s after its admission at the earliest. It reads its disk and fetches meanwhile.
- With half of the votes out, nothing serves, even a shard whose members are all up. If that many restart together, the cluster waits for `pawl readmit`.

We timed the commits before and after, alternately and five times each, on 32 otherwise idle cores of a shared AMD EPYC host. Each run was `pawl bench` at 126,000 requests a second for 10 s, on 20 nodes with a core each.

| | Before | After |
|---|---|---|
| The nodes' CPU for a request, median and range | 120.1 µs (114.8 to 120.8) | 120.8 µs (118.4 to 122.0) |
| Read p99 | 3.6 ms (1.9 to 49) | 2.8 ms (2.1 to 6.0) |
| The slowest read | 16 ms (11 to 140) | 50 ms (11 to 201) |

The cores waited for the host for 1 to 40 s in a run, so the latencies are too noisy to show a change of 3% either way.

Twenty nodes that shared one core, under a closed loop of 8,000 requests, took up to 7 s to answer. A zone restarted empty meanwhile. No lease lapsed. Nor did any while the disks of five nodes hung.

## What is still open

Without leases, a second copy can still [land a revoked password's write](bug-removed-users-write-lands.md#what-is-still-open). That includes a clone-safe cluster, and so the default for fewer than seven nodes.

## At full size

One run each of `pawl chaos NAME --size full` at `d5b9548e`, with default settings, on 32 cores. Every history was linearizable, and no write was lost.

| Scenario | Healed after | Verdict |
|---|---|---|
| `undeclared-rack` | 2.5 s | **Failed:** 2 of 312,278 reads got `TRYAGAIN` during the recovery. The cause is not known |
| `declared-rack` | 0.8 s | Passed, with a read p99 of 53 ms through the outage and the recovery |
| `zone-outage` | 2.0 s | Passed, with 262 ms |
| `stale-majority` | 0.7 s | Passed |

`restart-loop` and the full narrowed crowd were not run.
