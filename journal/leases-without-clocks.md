# Leases without clocks

**The problem.** The host has the clock, and yet the default defence against clones rested on it. [Two frozen replicas](bug-thawed-clones-read-stale.md) gave a stale read.

## The options

A read must hear, after it began, from someone who would know of any successor. A shard heals alone once a read quorum of it and a majority of the voters have stayed up. So the read must meet every such pair of sets, which takes a write quorum of the shard or a majority of the voters. Two replicas cannot do, since the brief's rack event replaces three.

| Option | Verdict |
|---|---|
| A process is admitted by so many of a shard's members that every reader meets one | Not built. That is `--clone-safe`, under which the rack event waits for the operator |
| A reader asks a write quorum | Not built. It doubles a crowd's packets, which cannot be shared, and a shard that only reads would still need the voters |
| A node holds each request until the voters have answered | Not built. It reorders stores and settles, and the process handles the request after it may have been replaced |
| **A node holds each answer until the voters have answered** | Built. The argument is one sentence, and all the answers of a node share a round of probes |

We chose by these arguments, and the simulator is the only model. Its clocks may now stop, crawl or race in worlds with clones too, and it asserts that no process passes a check that began after its successor's first lease.

## Details

- **The gap between checks grows with the cluster,** by 0.1 ms a node. Each check asks half of the voters, so a voter gets about 5,000 probes a second at most. We did not tune it. It is also half of the last round trip, up to 50 ms. Without that, an import of 5,000 registers through a test router that adds 20 ms did not end in 100 s.
- **A check asks the voters that owe no vote,** and turns to others after two gaps. Asking in turns, as an idle renewal does, would stall every read on a dead voter.
- **A store's reply does not wait,** since only its confirmation counts.
- **A reply whose check fails is dropped.** A refusal would tell the coordinator that the member had not confirmed.
- **A planned round trip counts twice** in a request's deadline. We had missed that, and 12 of the 120 requests of `distant_writes_run_out_of_time.py` failed.
- **What went.** Receivers no longer screen replies and pages, and peeks no longer carry the processes of their shard. Those caught frozen clocks short of a read quorum. The lease also needs no clock of its own.
- **What stayed.** A new process still waits 2.25 s. Safety no longer needs that, but peers turn away a process that they have not heard of.

## What it costs

We ran `pawl chaos rack-event --size full` before and after, alternately and three times each, on 32 otherwise idle cores of a shared AMD EPYC host. It has 20 nodes and 126,000 requests a second. All six runs passed.

| | Before | After |
|---|---|---|
| Every shard read and wrote after, s | 2.8, 3.2, 4.1 | 3.2, 3.3, 3.3 |
| CPU of the whole run, with its load and its check, s | 1,856, 1,916, 2,198 | 2,363, 2,411, 2,497 |
| The whole run, s | 83, 87, 114 | 104, 104, 111 |
| Reads that met an unfinished write in the outage | 249, 3,579, 6,246 | 3,085, 5,746, 9,014 |

[The latencies](cost-of-the-fixes.md) were timed on nine nodes. Where voters are on several sites, a read now waits for the nearest majority. We did not measure that, nor a cluster of 100 nodes, whose gap is 10 ms.
