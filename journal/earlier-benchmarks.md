# Earlier benchmarks on one machine

These are the figures of release 0.1.0 and of the first notaries, with the targets of that time. [The benchmarks](../docs/benchmarks.md) have the current ones.

Pawl at `2e2a297`, side by side with Redis Cluster, etcd and [its own first version](baseline.md).
**No figure includes an enclave's overhead.** Peer TLS, sealing and flush before acknowledgement were
on throughout. Runs across a network are in [separate machines](twenty-machines.md).

Under the customer's load, Pawl's read p99 is level with that of a Redis Cluster that has no replicas
and no disk. It pays for that with 3.4 times the CPU, and with writes that take milliseconds.

## The targets

Each verdict holds the median of three runs against the target. Brackets give the lowest and highest run.
"Redis's p99" is its read p99 under the customer's load on the same machine. Rows marked † come from a second
machine of the same type, where that was 378 µs (336–387) and Pawl's was 368 µs (359–757).

| Case | Target | Measured | Ratio | Verdict |
|---|---|---|---|---|
| Customer's load | No failure | 0 | | met |
| | Read p99 within 2.5 × Redis's | 369 µs (282–628) against 507 (460–19,087) | 0.73 | met |
| | CPU a request within 2 × Redis's | 88 µs (88–97) against 26 (23–26) | 3.4 | **missed** |
| | The same with `--workers 1` | 57 µs (55–58), at a read p99 of 622 µs | 2.2 | **missed** |
| | Read p99.9 within 12 × Redis's p99 | 793 µs (492–1,750) | 1.6 | met |
| | Write p99 within 12 × Redis's p99 | 5.0 ms (4.7–5.8) | 9.9 | met |
| | The same† | 4.8 ms (4.7–7.2) against 378 µs | 12.8 | **missed** |
| Whole-merchant `MGET` | Read p99 within 2.5 × Redis's | 669 µs (497–2,361) | 1.3 | met, but one run was over |
| During compaction† | Read p99.9 within 12 × Redis's p99 | 1.3 ms (1.0–1.4) | 3.4 | met |
| | Write p99 within 12 × Redis's p99 | 8.8 ms (7.4–10.2) | 23 | **missed** |
| Plain clients | Read p99, to be reported | 317 µs (307–318) | 0.63 | |
| Client TLS† | The same | 392 µs (376–409) | 1.04 | |
| 20 nodes, a core each† | The same | 1,179 µs (1,093–1,236) | 3.1 | |
| Saturated | CPU a request within 1.5 × Redis's | 24.6 µs (23.8–25.5) against 14.9 (14.9–15.5) | 1.65 | **missed** |
| | Throughput at least 10 × etcd's | 755,000/s (727–779) against 56,500 (56.1–60.2) | 13.4 | met |
| Three times the load | Read p99 within 12 × Redis's p99 | 4.0 ms (2.0–7.2) | 7.9 | met, but one run was over |
| Hot merchant | Read p99 within 3 × the ordinary | 347 µs (339–407) | 0.94 | met |
| Mass rotation | Read p99 within 3 × the ordinary | 1,186 µs (1,004–1,190) | 3.2 | **missed** |
| One node killed | No read through the others fails | 0 | | met |
| | Their p99 within 5 × healthy, every second | 1,004 µs (585–1,061) in the worst | 2.7 | met |
| One node frozen | No read through the others fails | 0 | | met |
| | Their p99 within 5 × healthy, every second | 124 ms (78–149) in the worst | 336 | **missed** |
| Rack event† | No read of the other 140 shards fails | 0 | | met |
| | Their p99 within 5 × that of 20 healthy nodes, every second | 10.0 ms (6.0–19.2) in the worst | 8.5 | **missed** |
| | Writes back within 2 s of the restart | 2.4 s (2.3–2.7) to the last failed write | | **missed** |
| Memory | 1.25 × the data, and 150 B a register | 11.3 GB for five replicas | 0.93 | met |
| | 8 KB for an idle connection | 102–361 B, not counting the kernel's | | met |
| Idle | Next to no CPU | 0.03–0.05 cores for five nodes; Redis 0.06–0.08 | | met |
| Storm of 40,000 clients | Those connected do not stall | No failure; p99 1.2 ms (1.0–1.7) in the worst second | | met |

## How it was measured

Each machine is a virtual one with 32 AMD EPYC cores and Linux 6.18. Five nodes get four cores each, and
the load gets the other twelve. The customer's load is 120,000 reads and 6,000 writes a second, open
loop, over 40,000 unpipelined connections and 2 million registers. Redis is 7.0.15 and etcd is 3.5.1.
[`testing/benchmarks/README.md`](../testing/benchmarks/README.md) says how each is set up.

The systems took turns. A first short run warmed each cluster's memory, except for etcd and compaction, and was thrown away unread. Every
other run is reported. **Runs are short**, 5 s after a warm-up (8 s for kill and freeze, 6 s for the storm, 25 s for the rack), so they say little
about rare stalls. The hypervisor stole at most 0.04 cores on the first machine and 0.28 on the second. The 99 runs checked 157 million operations
and found no wrong answer. Memory and idle CPU come from a busy machine of the same size.

## Steady load

![Read p99, write p99 and CPU for each steady case](img/latency.png)

Times are in µs. `PING` is a bare round trip under the same load. No request failed.

| | Read p50 | Read p99 | Read p99.9 | Write p99 | `PING` p99 | CPU a request |
|---|---|---|---|---|---|---|
| **The customer's load** | 121 | 369 (282–628) | 793 (492–1,750) | 5,043 (4,747–5,787) | 225 | 88 (88–97) |
| with `--workers 1` | 157 | 622 (451–745) | 892 (698–1,286) | 4,875 (4,751–4,915) | 320 | 57 (55–58) |
| on the baseline | 240 | 937 (835–1,066) | 1,913 (1,506–2,343) | 2,953 (2,821–3,119) | 585 | 102 (96–103) |
| on Redis Cluster | 74 | 507 (460–19,087) | 1,571 (1,242–56,447) | 495 (476–22,127) | 478 | 26 (23–26) |
| Whole-merchant `MGET` | 144 | 669 (497–2,361) | 1,721 (1,244–6,879) | 6,731 (5,971–9,151) | 346 | 105 (93–112) |
| Plain clients | 103 | 317 (307–318) | 757 (739–1,048) | 5,503 (4,883–5,791) | 164 | 88 (87–88) |
| Hot merchant | 110 | 347 (339–407) | 1,171 (985–1,774) | 6,439 (5,455–6,655) | 205 | 93 (78–100) |
| Mass rotation | 154 | 1,186 (1,004–1,190) | 1,813 (1,715–1,861) | 9,263 (8,583–9,311) | 726 | 95 (90–96) |
| **Three times the load** | 221 | 4,023 (1,973–7,191) | 18,207 (13,623–42,143) | 13,263 (11,015–15,807) | 3,093 | 48 (48–49) |
| on Redis Cluster | 794,111 | 2,316,287 (2,238,463–2,701,311) | 2,400,255 (2,334,719–2,797,567) | 2,316,287 (2,238,463–2,701,311) | 2,303,999 | 16 (15–16) |
| **A tenth**, 2,000 connections | 130 | 374 (353–402) | 938 (881–1,119) | 2,701 (2,633–2,703) | 197 | 220 (217–222) |
| on Redis Cluster | 64 | 142 (136–157) | 841 (451–1,223) | 147 (140–164) | 138 | 34 (34–36) |
| on etcd | 3,957 | 50,975 (41,183–58,143) | 72,127 (56,543–112,639) | 31,823 (25,807–34,527) | 671 | 989 (984–1,019) |

Redis's third run had a p99 of 19 ms with nothing stolen. Its busiest node is close to its one core at this load.
Held against Redis's *best* run there, 460 µs, no verdict changes. On the second machine:

| | Read p50 | Read p99 | Read p99.9 | Write p99 | `PING` p99 | CPU a request |
|---|---|---|---|---|---|---|
| **The customer's load** | 128 | 368 (359–757) | 698 (550–2,171) | 4,847 (4,683–7,223) | 205 | 84 (81–92) |
| on Redis Cluster | 66 | 378 (336–387) | 1,060 (1,037–1,602) | 390 (351–392) | 337 | 24 (23–25) |
| with client TLS | 136 | 392 (376–409) | 862 (760–1,461) | 4,927 (4,899–5,535) | 235 | 102 (100–105) |
| with [write quorum 3](quorum-sizes.md) | 219 | 678 (661–693) | 1,190 (995–1,816) | 4,683 (4,679–4,947) | 344 | 93 (92–106) |
| during compaction | 147 | 559 (426–678) | 1,300 (972–1,447) | 8,847 (7,399–10,247) | 292 | 96 (87–98) |
| on 20 nodes | 298 | 1,179 (1,093–1,236) | 1,851 (1,845–1,979) | 4,999 (4,839–5,203) | 668 | 119 (118–120) |

With five nodes every node holds every shard, so plain clients, which ignore the slot map, lose nothing.

At three times the load Pawl served all 378,000 requests a second. Redis fell behind, at 310,000 to
329,000. The generator is near its own limit there: its lateness, which counts as latency, had a p99 of 0.4, 0.7 and, in
Pawl's worst run, 5.4 ms.

## What notaries cost

These runs are of `25f5974`, and of `1f44aee`, which predates notaries. Nine nodes in three racks had two cores, and so one worker, each.
The replicas were placed alike in all three cases. Each run is 60 s of the customer's load on a newly loaded cluster, and the cases took
turns. Every run is shown, in µs. No request failed and no answer was wrong.

| | Read p99 | `PING` p99 | Write p50 | Write p99 | CPU a request |
|---|---|---|---|---|---|
| `1f44aee` | 469, 466, 408 | 257, 254, 220 | 3,029, 3,013, 2,905 | 4,515, 4,391, 4,279 | 96, 96, 94 |
| `--notaries 0` | 621, 601, 480 | 314, 311, 250 | 3,101, 3,141, 2,927 | 4,687, 4,643, 4,295 | 98, 99, 95 |
| `--notaries 3` | 544, 563, 566 | 280, 291, 296 | 3,623, 3,657, 3,687 | 4,947, 4,947, 5,023 | 99, 100, 101 |
| `1f44aee`, second machine | 507, 484, 799* | 274, 270, 424* | 3,123, 3,085, 3,363* | 4,511, 4,483, 6,131* | 98, 98, 100* |
| `--notaries 3`, second machine | 1,108*, 564, 552 | 550*, 292, 281 | 3,885*, 3,685, 3,681 | 7,931*, 5,043, 4,979 | 103*, 101, 101 |

In the two runs marked * the hypervisor stole about 0.2 cores, and in the rest at most 0.04.

Within one commit, notaries add about 0.55 ms to the median write, 0.3 ms to its p99 and 2 µs of CPU to a request, and leave read p99
within the spread between runs. **Against `1f44aee`, read p99 is about 90 µs higher, or 18%**, and the undisturbed runs do not overlap.
So the aim of an unchanged read p99 is **missed**. A profile found [a costlier choice of replicas](notaries.md#reads-had-come-to-cost-more), since mended,
but the effect of that on p99 has not been shown. Resident memory rose from 11.7 to 12.7 GB,
which is 165 to 180 bytes for each register at each notary, its key of about 24 included.

```sh
pawl plan --dir cluster --shards 200 --racks a,b,c,a,b,c,a,b,c --insecure-clients --notaries 3
# Start node I under `taskset -c 2I,2I+1`, and run `pawl init`. Then, on the other cores:
pawl bench --dir cluster --preload --duration 0 && sync
pawl bench --dir cluster --duration 60 --warmup 4 --threads 6 --spin --pings 1000 --pids $PIDS
```

## Saturated

![Throughput and CPU a request, saturated](img/throughput.png)

Here 2,000 connections never rest. Pawl's lead over Redis in throughput is only a matter of cores: it
uses nearly all 20, and Redis one for each node. CPU a request is the fair comparison.

## Against the baseline

| Medians | `f9151f9` | `2e2a297` | Ratio |
|---|---|---|---|
| Read p50 | 240 µs | 121 µs | 0.50 |
| Read p99 | 937 µs | 369 µs | 0.39 |
| Read p99.9 | 1,913 µs | 793 µs | 0.41 |
| Write p99 | 2,953 µs | 5,043 µs | **1.71, worse** |
| CPU a request | 102 µs | 88 µs | 0.87 |
| Saturated throughput | 717,000/s | 755,000/s | 1.05, and the ranges overlap |

## Faults

One of five nodes is killed or frozen as second 3 begins. This is the p99, in µs, of the reads sent to the other four:

| Second | 0 | 1 | 2 | **3** | 4 | 5 | 6 | 7 | Failed at the lost node | p99 there | p99 of all reads |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Killed | 399 | 426 | 388 | 643 | 1,061 | 487 | 381 | 389 | 2,359 reads | 6.6 ms | 646 µs |
| | 328 | 366 | 317 | 442 | 585 | 344 | 311 | 311 | 2,377 | 1.7 ms | 408 µs |
| | 371 | 386 | 348 | 1,004 | 511 | 415 | 395 | 804 | 2,277 | 1.7 ms | 535 µs |
| Frozen | 343 | 1,178 | 372 | 393 | **44,575** | **78,271** | 340 | 378 | 7,527 | 1.9 s | 1.4 s |
| | 869 | 365 | 383 | 398 | 357 | **148,735** | 336 | 334 | 7,557 | 1.9 s | 1.6 s |
| | 583 | 366 | 359 | 412 | **124,095** | 625 | 611 | 335 | 7,568 | 1.5 s | 1.1 s |

![Reads, writes and read p99 for each second of a freeze](img/freeze.png)

In the rack event, three of 20 nodes are killed and come back 10 s later from an earlier snapshot. They hold three
replicas of 60 shards. The other 140 shards failed no read and no write. The 60 refused writes meanwhile, and
failed 130, 134 and **13,282** reads. That last is about 1% of all reads in the outage, probably because
the cut caught a popular register in the middle of a write. This is the run with the worst p99:

![Reads, writes and read p99 for each second of a rack event](img/rack.png)

etcd was also put through a rollback, which it never promised to survive. It
[served a retired value](etcd-rollback.md) without an error.

## What limits the misses

- **CPU.** A client's request and reply cost about 20 µs, as they do for Redis. The rest is mostly packets between
  peers and the wake-ups that they cause. Writes are 5% of the requests and 80% of those packets. Batches are small unless
  the nodes are busy, so a request costs 220 µs at a tenth of the load and 25 µs when saturated. The default also
  spends CPU on a second worker to shorten the tail. [The journal](threads.md) has what was tried.
- **Mass rotation.** A bare `PING` slows about as much as a read does, from 225 to 726 µs at p99. So the time is
  probably lost in waiting for a core or a worker, and not in the quorum. It was not profiled.
- **Freeze.** The other nodes get round a frozen peer at once: second 3 is as fast as any. The spike comes one or two
  seconds later, when the frozen node's clients give up on it and send their whole backlog to the other four.
- **Write p99.** A write takes several rounds and a flush, on a thread that keeps a beat so as to disturb reads less. That
  puts it at about 5 ms, on the edge of the target. Compaction, which shares the disk, takes it over.
- **Rack event.** Each node has one core for reads, writes and recovery. The 140 shards live on 17 of the nodes, and their p99 was
  already 2.6 to 5.9 ms before the cut. What makes up the 2.4 s was not profiled.

## Reproducing it

These are the same cases. For this page they were interleaved, so that more of them could share a loaded cluster.

```sh
git worktree add ../first f9151f9 && (cd ../first && cargo build --release)
testing/benchmarks/compare.py --seconds 5 --baseline ../first/target/release/pawl --baseline-workers 4 customer saturated
testing/benchmarks/compare.py --seconds 5 --systems pawl --workers 1 --results out/one-worker.jsonl customer
testing/benchmarks/compare.py --seconds 5 whole-merchant hot-merchant plain light mass-rotation triple
testing/benchmarks/compare.py --seconds 8 kill freeze
testing/benchmarks/compare.py --seconds 6 storm
testing/benchmarks/compare.py --seconds 5 tls quorum-3 twenty-nodes rack compaction idle
testing/benchmarks/etcd_rollback.py
```

The runs behind this page are in [`testing/benchmarks/results`](../testing/benchmarks/results), most of them cut down to the figures used here.

```sh
testing/benchmarks/summary.py testing/benchmarks/results/first-machine.jsonl
testing/benchmarks/plot.py testing/benchmarks/results/first-machine.jsonl --cases freeze
testing/benchmarks/plot.py testing/benchmarks/results/second-machine.jsonl --cases rack
testing/benchmarks/plot.py testing/benchmarks/results/first-machine.jsonl \
  --cases 'customer,customer --workers 1,whole-merchant,plain,hot-merchant,mass-rotation,saturated'
```

## After the flush at load

A node now flushes every segment that it loads, which slows a restart from a freshly copied folder. The rack figures above predate that.
The customer's load was run three more times at `3d9e620`, on a machine that lost up to 0.8 cores to its hypervisor, with no warm-up
run thrown away. No request failed and no answer was wrong.

| µs, lowest to highest | Read p50 | Read p99 | Write p99 | CPU a request |
|---|---|---|---|---|
| Pawl | 142–168 | 413–2,315 | 4,723–11,519 | 79–106 |
| Redis Cluster | 70–93 | 329–900 | 333–886 | 25–28 |

## Since then

The confirm round and the workers' handling of overload have changed. Three alternating runs of 6 s, old and new, in µs:

| | `645da7a` | `0102f77` |
|---|---|---|
| Customer's load, read p99 | 399, 438, 1,064 | 377, 411, 416 |
| Write p99 | 4,703, 4,915, 7,243 | 4,371, 4,379, 4,563 |
| CPU a request | 72, 83, 96 | 70, 80, 83 |
| Hot merchant, read p99 | 337, 366, 420 | 328, 338, 399 |
| Mass rotation, read p99 | 356, 411, 821 | 398, 670, 853 |
| Plain clients, read p99 | 369, 382, 446 | 366, 402, 413 |
| One node frozen, others' p99 in the worst second | 69,000 to 145,000 | 71,000 to 128,000 |

Only write p99 has moved by more than the noise. Pipelined clients gain most: one core now serves 2,000 connections of 16 requests each
at 180,000 to 218,000 a second, against 38,000 to 45,000. [The journal](hardening.md#the-node-was-swamping-itself) says why.

## At `5f6b8d2`

These are of commit `5f6b8d2`, beside a Redis Cluster that has no replicas and no disk, and beside [Pawl's first version](baseline.md).
Peer TLS, sealing and flushes were on throughout. **No figure includes an enclave's overhead.** No run gave a wrong answer.
Runs across a network are in [separate machines](twenty-machines.md), and [the journal](earlier-benchmarks.md) has those of earlier commits, etcd's among them.

Under the customer's load, Pawl's read p99 is 1.2 times Redis's. It pays for that with 3.2 times the CPU, and with writes that take 2 to 3 ms.

### The targets

Each verdict holds the median of three runs against the target. "Redis's p99" is its read p99 under the customer's load, which was 404 µs.

| Case | Target | Result | Verdict |
|---|---|---|---|
| The customer's load | Read p99 within 1.5 times Redis's | 1.2 times. One turn was 1.7 | Met |
| | CPU a request within 2 times Redis's | 3.2 times | **Missed** |
| | Write p99 within 6 times Redis's p99 | 7.6 times | **Missed** |
| With `--workers 1` | The same three | 1.6, 2.0 and 9.0 times | CPU met, the others **missed** |
| During compaction | Write p99 within 12 times Redis's p99 | 11.2 times. One run was 13.9 | Met, barely |
| Mass rotation of large values | The same | 130 to 760 ms, or about 1,000 times | **Missed** |
| Notaries | At most 15% more CPU a request | 8% less | Met |
| One core a node, at `58d4926` | Saturated throughput at least Redis's | 0.61 to 0.71 times | **Missed** |
| | Read p99 within 2.5 times Redis's | 5, 42 and 138 ms against 0.5 | **Missed** |
| Memory, at `58d4926` | No more than at `1f44aee` | 0.3% more | Level |

The last three rows [are in the journal](less-work.md#the-long-runs-at-58d4926), and have not been repeated.

### How it was measured

One virtual machine had 32 AMD EPYC cores. Five nodes got four cores each, or nine nodes two each, and the load got the other twelve. The load used stock cluster clients, in an open loop over 40,000 unpipelined connections.
[`testing/benchmarks/README.md`](../testing/benchmarks/README.md) says how each system is set up.

The cases took three turns, each on newly loaded clusters. Every run lasted 60 s, and none was thrown away. In the runs marked * the hypervisor took 1.5 to 2 cores, and in the rest at most 0.33.

### The runs

Times are in µs. `PING` is a bare round trip under the same load. The only requests that failed were 154 writes, in the first mass rotation.

| | Read p50 | Read p99 | `PING` p99 | Write p50 | Write p99 | CPU a request |
|---|---|---|---|---|---|---|
| **The customer's load** | 177, 165, 176 | **535, 460, 502** | 291, 247, 271 | 1,863, 1,780, 1,850 | 3,167, 2,887, 3,089 | 82, 80, 79 |
| on Redis Cluster | 72, 81, 75 | **324, 429, 404** | 323, 418, 393 | 76, 85, 79 | 329, 439, 415 | 25, 26, 25 |
| on the first version, `f9151f9` | 357*, 227, 234 | 4,327*, 802, 868 | 3,203*, 425, 474 | 2,619*, 1,825, 1,851 | 10,543*, 2,821, 2,931 | 100*, 101, 102 |
| with `--workers 1` | 283, 194, 218 | 855, 571, 637 | 403, 287, 322 | 2,563, 2,038, 2,181 | 4,179, 3,449, 3,641 | 51, 48, 49 |
| during compaction | 185, 167, 173 | 518, 579, 841 | 269, 298, 429 | 1,952, 1,782, 1,817 | 3,665, 4,543, 5,619 | 71, 87, 87 |
| with 36,000 large writes a second | 228, 240, 230 | 2,049, 1,706, 1,855 | 1,192, 1,036, 1,080 | 8,719, 6,843, 6,667 | 759,295, 129,663, 395,519 | 90, 92, 92 |
| on nine nodes, without notaries | 189, 196, 199 | 684, 744, 795 | 354, 379, 402 | 2,211, 2,259, 2,287 | 4,339, 4,607, 4,651 | 94, 95, 95 |
| on nine nodes, with notaries | 228, 263, 269 | 701, 815, 860 | 345, 401, 415 | 2,281, 2,547, 2,595 | 4,311, 4,927, 5,303 | 85, 88, 88 |

The five nodes held 11.4 GB of memory between them, and Redis 2.7 for its one copy. Notaries raised the nine nodes' memory from 11.3 GB to 12.5. They then kept no values, and [now cost more](bug-values-without-a-disk.md).

| Saturated, by 2,000 connections that never rest | Thousands a second | CPU a request, µs |
|---|---|---|
| Pawl | 658, 642, 490* | 28, 28, 34* |
| Redis Cluster | 275, 282, 262 | 17, 17, 18 |
| The first version | 592, 649, 677 | 32, 30, 29 |

Pawl serves more than Redis there only because it uses nearly all of its 20 cores, and Redis one for each node.

### What limits the misses

- **CPU.** The default spends CPU to shorten the tail. The nodes used ten cores, which fits two workers on each that poll for their next request. With `--workers 1` they used six. [The journal](less-work.md#the-floor) has profiles of one worker.
- **One core a node.** Every node stores every write, and the busiest has more than a quarter of the requests. So the customer's load leaves it almost nothing to spare.
- **The writes' tail,** at the customer's load and in the mass rotation, has not been profiled. In the mass rotation the five nodes write about 400 MB a second to one disk.
