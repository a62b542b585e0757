# Where the time goes

This is the main job at the brief's full size, before cells and the new request path: 2 million registers in 200 shards, 40,000 stock TLS connections, 120,000 reads and 6,000 writes a second, with the customer's skew.
The target of 100 nodes was not run.

`testing/benchmarks/time_spent.py` ran commit `9b1ae835` on a quiet virtual machine with 32 AMD EPYC cores. Nine default nodes in three racks had two cores each, and the load had twelve. So each node is a process with its own cores, on loopback, and all nine share one disk.
The control is the same plan with `--trust-single-copies`, in which no answer waits for the voters. The two took turns, three runs of 10 s each, and every history was checked. No answer was wrong.
Each cell is the range of the runs. The control's first run waited 297 s for the host's cores, against 1 to 9 s for the others, so it is given apart, at the end.

## The table

| At the customer's load | Default | Control | The limit, and how it was counted |
|---|---|---|---|
| Read p50, µs | 1,720-1,893 | 367-381 | 270: two round trips, one to the node and one to a peer, at the control's `PING` |
| Read p99 | 3,805-4,467 | 1,151-1,385 | About 700 to 800: one `PING` at its p99, and one at its median |
| Write p50 | 6,339-7,055 | 3,305-3,339 | 540 and a flush: four round trips |
| Write p99 | 12,575-20,239 | 6,859-7,279 | |
| `PING` on the same connections, p50 and p99 | 147-177, 933-1,442 | 133-137, 563-644 | It includes the node's own queue, so the true limits are lower |
| Mean read inside a node, µs: median node, then the last | 1,375-1,503, 1,671-1,907 | 218-226, 283-301 | |
| **Seconds in each second, of a node's two cores:** median node, then the last | | | |
| Computing (user time) | 0.55-0.57, 0.61-0.66 | 0.53-0.54, 0.58-0.62 | |
| Sending and receiving (kernel time, with the disk's calls) | 0.80-0.84, 0.92-0.97 | 0.75, 0.91-0.93 | |
| Idle, in the median node | 0.59-0.64 | 0.71-0.72 | |
| Threads that were ready and had no core | 0.43-0.52, 0.50-0.67 | 0.21-0.23, 0.28-0.32 | |
| A flush under way | 0.41-0.61, 0.42-0.61 | 0.42-0.44, 0.44-0.46 | |
| The busiest node's threads: worker, writes, lease | 0.93-0.94, 0.27-0.31, 0.17-0.18 | 0.98, 0.34, none | |
| **A rack returns with old disks,** under that load | | | |
| Seconds until half the shards are whole, 90%, and the last | 5.2-7.7, 6.1-9.0, 6.3-9.1 | 4.6-5.0, 5.1-5.4, 5.3-5.4 | Not counted |
| Read p99 in the worst second, ms | 72-156 | 130-157 | |
| Reads that failed, of 2.4 million | 9,653-11,359 | 10,419-11,130 | |
| **Twice the load** | | | |
| Read p50 and p99, ms | 13-16, 110-124 | 0.9-1.2, 94-174 | |
| Mean read inside a node, ms: median node, then the last | 8-10, 20-27 | 0.5, 5.6-7.5 | |
| The busiest node's lease thread, seconds in each second | 0.03-0.04 | | |
| **Three times the load:** thousands served a second, of 378 | 324-340 | 337-339 | |
| Read p99, s | 4.1-5.1 | 4.3-4.5 | |

With nine nodes, the 90th percentile is the last node.

## What it shows

- **A read mostly waits for the voters.** It takes 6.5 to 7 times the limit at the median, and the control takes 1.4 times. About 1.2 ms of a read's 1.4 ms inside the node is gone in the control, at nearly the same CPU. So the first thing to change is how the nodes coordinate, which is what cells do.
- **That wait grows when the nodes are busy.** At twice the load the lease thread does a fifth of the work that it did, and the median read takes over ten times the control's. Its checks become rarer just when more reads wait for them.
- **The last node is last because it has more work.** The busiest coordinates 15% of the reads, where an even share is 11%, because of the skew. At the customer's load its reads take a quarter longer than the median node's. At twice the load its worker has a whole core, and they take 2.5 times as long, or over ten times in the control.
- **One thread is the ceiling.** The busiest worker is at 0.93 of a core at the customer's load, and at 0.99 when the cluster saturates, near 335,000 requests a second. Even then the nodes use only 1.5 of their two cores. A node takes about 100 µs of CPU a request at the customer's load, and three fifths of that is in the kernel, so fewer packets will gain more than less computing.
- **Recovery has almost no tail.** The last shard is whole 0.1 to 0.2 s after 90% are. Most of the time passes before half of them are, and this run does not divide that between loading disks and copying.
- **A rack's loss fails about 0.4% of a stock client's reads in those 20 s,** with either plan. The script does not say with which error, and we have not traced it. The connections to the killed nodes are the likely cause.

## What stands in the way

Nothing was made faster here. In order: the wait for the voters, the one worker of a node that has two cores, and the packets that each request costs.

## Other runs

The control's disturbed run had reads of 1,185 and 26,655 µs at the customer's load, its last shard was whole after 13.8 s, and it served 304,000 a second at most.

A first set of three runs each ended early, because the script copied a disk during a checkpoint. Until then the default's reads took 1,774-1,981 µs with a p99 of 3,993-4,795, and the control's 412-427 with a p99 of 1,616-3,299.

## With cells

The table above has not been taken again. These figures are of `c65860e1`, on a quiet machine with 32 AMD EPYC cores, three runs each in turns with the other column. Every history was checked, and no answer was wrong.

| Read p99 in ms, at 4,000 requests a second on one machine | Cells | Leases (`ec01d930`) |
|---|---|---|
| 11 nodes, stock clients | 1.6, 2.2, 2.2 | 2.8, 2.7, 2.9 |
| 100 nodes, stock clients | 2.1, 2.1, 4.9 | 12.1, 11.8, 11.9 |
| 11 nodes, the library | 1.4, 2.1, 2.1 | 2.9, 2.8, 3.1 |
| 100 nodes, the library | 1.9, 1.8, 1.8 | 12.1, 11.9, 12.1 |

The host held the machine's cores back during the third run of cells.

| Nine default nodes at the customer's load, in µs | Cells | `0eed4666` |
|---|---|---|
| Read p50 | 869, 1,048, 975 | 397, 412, 364 |
| Read p99 | 2,855, 3,175, 3,927 | 5,863, 3,339, 1,215 |
| Write p99 | 388,607, 8,447, 10,263 | 11,887, 9,943, 6,659 |

The first run's slow writes are not traced.

| `compare.py`, with 200,000 registers | Cells | Valkey with TLS | Ratio, and its target |
|---|---|---|---|
| `saturated`, CPU for a request in µs | 55-66 | 30-31 | 0.5 of its requests a CPU second, against 0.75 |
| `pipelined`, thousands a second | 893-960 | 1,571-1,898 | 0.5, against 1 |
| `pipelined-writes`, CPU for a write | 110-137 | 2.0-2.4 | 56 times, against 15 |

With 100,000 registers, the highest rate with read p99 under 2 ms was 106,000 and 53,000 a second, where replicated Valkey's was 37,000 and 45,000. The third run ran out of time.

**A wrong figure.** Valkey's pipelined write first seemed to cost 21 to 27 µs, which met the target. The load replaced each reply at once, so its requests queued for one node and went to the others singly. It now sends whole pipelines.

**What stands in the way now.** A read's median is four times a `PING`'s. It waits for a turn at its node, for the slowest of four peers, and for another turn, and the loops spend most of their time on packets. A write still costs each member a message for each step.
