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

[The protocol](../docs/protocol.md#cells) has the rules. Each has a scripted run and a mutation.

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

`testing/benchmarks/checks.py stock --rate 40000 --seconds 2` then timed release 0.4.0 in 28 whole rounds, before its time ran out. A round has three new clusters of nine one-core nodes, in a random order. Two have `--trust-single-copies`, and the second of those is the control.
Their disks were in memory, and another benchmark had the machine's other 16 cores. A change is the median over the rounds, with its 95% interval.

| | Without leases | With | Change | The control's change |
|---|---|---|---|---|
| Read p99, µs | 1060 (552-4555) | 878 (639-8919) | -8.1% (-24.7% to +12.6%) | -7.6% (-36.5% to +19.0%) |
| CPU for a request, µs | 130 (119-137) | 131 (122-136) | +0.8% (+0.0% to +1.6%) | +0.4% (-1.5% to +2.4%) |

**The CPU is within 3%. Read p99 shows no rise, but the noise is still far above 3%.** Eleven earlier rounds on another machine gave +5% for it. Each run follows its preload at once, and that checkpoint may be some of the noise.

Twenty nodes that shared one core, under a closed loop of 8,000 requests, took up to 7 s to answer. A zone restarted empty meanwhile. No lease lapsed. Nor did any while the disks of five nodes hung.

The other conditions have their evidence elsewhere. [No lease lapsed](floods-at-full-size.md) in the crowd's floods or on starved cores, and [independent testing](testing-leases-and-checkpoints.md) found no stale read.
`clone_reads_stale.py` and the two `replaced_node_` scripts are in `testing/bugs/mended`. `tools/cli/tests/processes/leases.rs` resumes an older cluster, and the alert is `PawlLeaseLapsed`.

## A voter that missed a readmission

Readmitted processes have heard from no majority, so only their clocks ranked them above earlier lives. A voter that was away could know a higher life of each, and ended them all when it returned.
The same cause had a worse effect, which we found by reading and then scripted. If the absent voter's own clock had been ahead, it outranked a successor that the readmitted majority had let in, and took over with its old memory and no wait.

| Option | Verdict |
|---|---|
| A readmission begins a generation | Ends the absent survivors too, whose memories the shards may need |
| A life's number begins with its electorate's | Built. The clock has the low 43 bits, in milliseconds |
| The same, with the raised lives put on every roll by the manifest | A manifest that arrives late would end processes that had meanwhile been admitted in the usual way. So a raised life comes onto rolls only when its process takes it up |

## At full size

One run each of `pawl chaos NAME --size full` at `d5b9548e`, with default settings, on 32 cores. Every history was linearizable, and no write was lost.

| Scenario | Healed after | Verdict |
|---|---|---|
| `undeclared-rack` | 2.5 s | **Failed:** 2 of 312,278 reads got `TRYAGAIN` during the recovery. See below |
| `declared-rack` | 0.8 s | Passed, with a read p99 of 53 ms through the outage and the recovery |
| `zone-outage` | 2.0 s | Passed, with 262 ms |
| `stale-majority` | 0.7 s | Passed |

`restart-loop` and the full narrowed crowd were not run at that commit.

### The two failed reads

That run's records were not kept, and three more cuts with the same build did not fail. Reading found a way to this very refusal, which a test of the coordinator then showed.

A replica that has recovered exposes every unsettled record, such as one that a write stored just as the rack went. A read that asks it tries to finish that record, and cannot until a write quorum is back. It used to ask the other replicas at its first timeout, and they gave a lower floor.
But a shard whose writes are being refused now refuses hopeless requests after 25 ms, which is that same timeout. So the read was refused before it had asked them. It now asks them as soon as it finds no write quorum, and is not hopeless until they have answered.

With that change, one run each on 16 cores, which the load and the 20 nodes saturate. All passed, and no read failed without an excuse.

| Scenario | Healed after | Read p99 |
|---|---|---|
| `rack-event` | 2.9 s | 0.9 s in the recovery |
| `undeclared-rack` | 2.9 s | 1.3 s in the recovery, and 1.1 to 1.2 s before the change |
| `declared-rack` | 0.4 s | 1.0 s through the outage and the recovery |
| `zone-outage` | 0.6 s | 1.6 s, likewise |
| `stale-majority` | 0.6 s | |
| `restart-loop` | 3.1 s | |

Where we looked, the load itself was late with most requests during the recovery. So these latencies show a lack of cores, and say nothing of the 262 ms above.
