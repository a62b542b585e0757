# The slowest reads: who has the core

## The problem

At the customer's load, whole runs on nine default nodes had a median read of 0.5 to 0.8 ms, and a p99 of 1.9 to 15.8. Valkey's was 0.9. [Polling](busy-loops.md) had shortened only the median, and had made writes' p99 worse.
Our first guess was that reads turned from a slow peer too late.

## How it was measured

[A patch](patches/scheduling-settings.patch) to `e99f01a1` switches settings in running nodes, and counts what each slow read did. Its script is `testing/benchmarks/knobs.py`. One steady load ran, and the settings took turns in random order, for a second each.
Nine default nodes in three racks had two cores each, with TLS, 2 million registers and 40,000 connections. The virtual machine had 32 AMD EPYC cores, one disk, and Linux 7.3 with a tick of 4 ms.

**A latency here is the median of three to seven seconds' own figures, and histories were not checked.** So it leaves out a long run's rare stalls. Times are in µs.
The host's speed changed much between one table and the next, so compare only figures from one cluster. Differences of a tenth are noise.

## What slow reads waited for

**Not for a hedge, and not for a write.** Of 10,000 requests, 237 were reads that spent over 1 ms in their coordinator. Of those, 212 had asked only their first peers, 22 had turned to another, and 3 had hedged. Hardly any asked again or finished a write.
A `PING`, which asks no peer, had a p99 of 1,143.

**For a core.** Two polling workers leave none free. These are the waits of all nine nodes in 0.8 s, during a checkpoint, from `perf record -e sched:sched_switch -e sched:sched_waking`. Each is put down to the thread that ran last before it ended. The two traces are of different clusters, and in the second the checkpointer ran a quarter as long. That one also had short time slices.

| Milliseconds in waits of over 0.3 ms, and the longest | Before | With the change |
|---|---|---|
| The log's writer, behind a worker | 983; 8.4 | 29; 1.4 |
| A worker, behind the checkpointer | 520; 22 | 53; 2.0 |
| A worker, behind the log's writer | 258; 16 | 30; 1.5 |

A thread that woke either took the core in the middle of a turn, whose replies were not yet sent, or did not get it until the next tick. In later traces, workers also waited behind each other on one core, for up to 8 ms.

## What was built

While every core of a node has a worker that polls, [three things change](../enclave/node/src/worker/scheduling.rs). They are undone as soon as one stops polling, as it does when it shares its core.

- Each worker yields after every turn.
- The node's other threads become `SCHED_BATCH`, so that they do not preempt a worker on waking.
- Each worker keeps to one core.

A node with a core to spare, or under a quota of CPU time, is scheduled as before. None of this needs a privilege.

Each column is one load on one cluster, with two workers on every node. The cells are read p99 and write p99. All but the first two rows also had time slices of 100 µs, which were dropped.

| | `customer` | `whole-merchant` | `mass-rotation` | `customer`, in a checkpoint |
|---|---|---|---|---|
| Before | 1,852; 7,609 | 1,582; 6,887 | 3,065; 8,807 | |
| **As built** | 1,412; 5,321 | 1,195; 4,799 | 2,123; 6,067 | 1,382; 5,371 |
| With the short slices | 1,420; 5,679 | 1,266; 4,675 | 1,997; 6,003 | 1,418; 5,147 |
| Workers not kept to a core | 1,560; 5,431 | 1,603; 5,379 | 3,829; 9,607 | 1,731; 5,927 |
| No `SCHED_BATCH` | 1,551; 6,147 | 1,185; 4,427 | 2,981; 7,455 | |
| No yielding | 1,424; 36,847 | | | |

The parts need each other. With yielding only in idle turns, or only the cores, an earlier run had 1,890 and 1,661 against 1,707.

## What it gains elsewhere, and costs

Each row is one cluster. The first three are the seconds after the preload, with its checkpoint under way.

| | Before: read p99, its worst second; write p99 | As built |
|---|---|---|
| `customer`, where nodes chose 1.8 workers on average | 2,263, 6,291; 8,003 | 1,591, 1,966; 5,631 |
| The same, with 1.4 | 1,620, 3,181; 12,207 | 1,414, 1,678; 9,551 |
| The same, with 1.7, and short slices | 2,281, 3,353; 10,147 | 2,143, 3,643; 11,387 |
| One core a node, at half the load | 1,777, 2,139; 7,383 | 1,268, 1,801; 4,506 |
| A neighbour on each node's cores, which runs for 3 ms in 15 | 4,057, 4,739; 10,747 | 4,079, 4,511; 10,231 |
| All nine nodes on two cores, at 3% of the load. None polled | 2,809, 3,871; 7,963 | 3,107, 3,923; 7,959 |

| Thousands a second, and CPU for each | Before | As built |
|---|---|---|
| 2,000 connections that never rest | 335; 53 | 392; 46 |
| The same, 16 deep | 902; 20 | 968; 18 |

Another run of those two gained a tenth in each. CPU at the customer's load is unchanged, since the workers poll.

**Whole runs have not shown the gain.** We ran `compare.py customer whole-merchant mass-rotation --seconds 8` on the builds in turn, but the host stole up to 2.8 cores, and the latencies followed that. No answer was wrong.
Under `mass-rotation`, requests failed in three runs with 0.8 to 2.8 cores stolen, one of the old build and two of the third. The stolen cores are in brackets.

| Read p99 | Before | As built | And a second worker at a load of 36% |
|---|---|---|---|
| `customer` | 3,109 (0.01); 1,707 (0) | 39,423 (2.06); 10,671 (0.98) | 14,135 (0.56); 20,095 (0.95); 2,913 (0.2) |
| `whole-merchant` | 72,575 (2.38); 68,095 (0.72) | 2,495 (0.15); 14,031 (0.56) | 2,109 (0.02); 18,911 (0.83); 6,447 (0.02) |
| `mass-rotation` | 226,047 (2.11); 67,327 (0.86) | 4,163 (0); 11,367 (0.32) | 223,615 (2.81); 349,695 (0.79); 2,457 (0) |

## What lost

| Option | Read p99 | Against | |
|---|---|---|---|
| Hedges after two round trips and 200 µs | 1,950 | 1,707 | Their gain in [earlier tables](busy-loops.md) did not repeat |
| Only checks are that quick, so no read finishes a write sooner | 1,821; 1,401 | 1,707; 1,420 | |
| A check asks one more voter | 2,016; 1,360 | 1,707; 1,420 | |
| And a read one more replica | 1,903 | 1,707 | |
| A second check after one round trip, not two | 1,600; 1,442 | 1,707; 1,420 | |
| No polling | 2,415 | 1,707 | The median goes from 549 to 942 |
| The checkpointer at `SCHED_IDLE` | 1,793 | 1,707 | |
| Its steps are 16 KiB, not 64 | 1,614; 1,789 | 1,404; 1,418 | |
| Short slices alone | 1,518; 1,680 | 1,707; 1,751 | |
| Flushes 2 ms apart, under `mass-rotation` | 1,872 | 1,997 | The median write takes 560 longer |
| 64 frames of writes a turn, likewise | 1,983 | 1,997 | |
| 16 rounds of one key under way, not 4, under `hot-merchant` | 3,479; 5,155 | 4,226; 3,399 | Fetches gained a tenth, twice |
| Always one worker, which leaves the log a core | 1,463; 8,957 | 1,699; 2,032 | Not taken in turns. It takes 80 µs of CPU and not 141, but on a slower host the hottest node was full |
| A second worker at a load of 36%, not 54% | 2,563 | 1,591; 1,414 | Different clusters, and its checkpoint was twice as fast. Not decided |

## Where the rest of the time goes

- **About half of read p99 is not the protocol's.** With the change, a `PING` has a p99 of 0.6 to 0.85 ms in the quiet runs, which includes the load generator's own time.
- **The spikes in writes' p99 are the disk.** In seconds with a p99 of 80 to 160 ms, flushes took up to 91 ms on all nine nodes at once, and no write was throttled. The nodes share one disk, and their checkpoints were giving it 130 to 210 MB a second.
  All of those began as a trace started, which may have set them off. Without one, we saw flushes of up to 37 ms on every node, and a p99 of 35. Read p99 stayed under 7 ms in those seconds. We have not traced the disk's side.
- **Four of the worst seconds of reads** had turns of up to 15 ms on five to seven nodes at once, which points to the host.
- **`hot-merchant` misses 2 ms,** at 3.5 in its one run with the change. Stock clients send all of a key's reads to one node, whose load was over twice the median node's.
- **`mass-rotation` is at 2.0 to 3.8 ms, and `whole-merchant` at 1.2 to 2.1,** by the host's speed. Under the first, the workers have 45% of the samples in the kernel and 38% in our program. Only copying has 3%.
- **CPU at saturation and the pipelined peak still miss their targets.** We did not time `merchant-hash`, or any older kernel.
