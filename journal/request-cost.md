# What a request costs

## The problem

At `3fe51b93` a pipelined read cost the servers six times Valkey's CPU, a versioned write on nine nodes cost 150 µs, and one thread did all of a node's writes.
Leases, promises and the packed table then made a write a third dearer, and the main job seemed to have regressed.

Unless a figure says otherwise, it is from a quiet virtual machine with 32 AMD EPYC cores, with the builds in turn and every history checked. *The main job* is nine default nodes in three racks, with 90 shards,
under `pawl bench --preload --merchants 100000 --connections 2000 --rate 126000`. Times are in µs.

## Where each target stands

**No target is met in full.** Each range is of three runs, unless it says otherwise.

| Row | Target | Measured |
|---|---|---|
| Servers' CPU for a read through the library | 2 times Valkey's | 3.0 to 3.3, from 4.5 to 4.7 at `3fe51b93`. Valkey took 3.4 to 3.7, but its I/O threads spin, so that proves nothing. On 13 shared cores, without those: 2.0 to 2.6 against 1.2 to 1.4, or **about 1.8 times**. That run put `3fe51b93` at 3.4 times, not 6 |
| The library's CPU for it, with the load generator | 1.5 | 3.6 to 4.6, from 4.9 to 5.7 in the same run |
| Servers' CPU for a versioned write | 38 | 113 to 140, against 109 to 119 at `3fe51b93`, before the last change to the loops. The final build, on 13 shared cores: 120 to 128 against 110 to 116 |
| Writes a second | 300,000 | 126 to 203 thousand, against 116 to 135, before the last change to the loops. The final build, on 13 shared cores: 94 to 98 against 89 to 92 |
| `pipelined` | 1.5 times Redis Cluster's | 0.48 times: 901 to 919 thousand a second against 1,628 to 1,953. [In turns](#pipelined-has-regressed), `3fe51b93` serves over a quarter more. On 16 cores of a busy machine it was 0.23 |
| `one-core-saturated` | Level | 0.51 times, on 16 cores of a busy machine with `--scale 0.1`: 81 to 145 thousand a second against 239 to 274. The host took up to 6 cores. It was 0.65 to 0.74 |
| `customer`: read p99; CPU | 1.3; 1.5 times Redis's | 1.9 to 4.3 and 2.4 to 2.7 times, in [runs of 60 s](release-figures.md#the-last-figures-before-these). It was 1.6 to 1.9 and 2.1 to 2.6, in long runs |
| The highest rate with read p99 under 2 ms | Twice replicated Valkey's, and ten times etcd's | Two runs of 1 s steps: 212 and 75 thousand a second, against 27 and 31. etcd, through its gateway, held no rate down to 250. That is over the target, but it is two short runs |
| Packets for a write, in the crowd | 28 | Not measured again. No message was removed |
| The main job: CPU; read p99 | Well below `3fe51b93` | 116, 120 and 98 against 114, 107 and 90; 3,301, 3,847 and 1,365 against 2,149, 1,932 and 889. The host took up to 0.9 cores from the new build's runs, and 0.3 from the old |

## The rooflines

The first two are estimates, from the counts that [the cost test](../tools/client-core/tests/cost.rs) pins. They assume 0.1 µs for a cache miss or a BLAKE3 block, 0.2 µs to encode, decode and
dispatch a message, and 0.5 ns to encrypt, copy and decrypt a byte.

| | Work | Floor |
|---|---|---|
| A pipelined read | 2 prefetched lookups, 4 messages, 568 bytes | 0.8 µs for the servers, and 0.6 for the library |
| A pipelined versioned write, with notaries | 8 cold lookups of 4 misses, 16 digests of 2 blocks, 42 messages, 4,792 bytes | 17 µs, before any system call or flush |
| A stock client's request, unpipelined | The nodes send 2.2 to 2.4 segments to each other and one to the client, and switch threads 0.7 times. Redis sends one segment | Over twice Redis's CPU, until the load is so high that reads share packets |

The third row was counted in the main job. A stock read is two round trips where Redis's is one, and nothing may spare the second that rests on a clock.
So `customer` and `one-core-saturated` cannot be met by stock clients at these rates. The library makes one round trip, and costs the nodes a quarter less.

## The profiles

These were taken on 12 to 16 cores of a busy machine, and only their shares count.

| | Kernel | Waiting for memory in the table and the promises | Copying | Allocator | The rest |
|---|---|---|---|---|---|
| The main job | 61%: sending 32, of which waking the receiver is 10, switching threads 13, receiving 6 | About 2% | 3% | 3% | No function over 2% |
| A pipelined write | About 30% | About 17% | 7% | 6% | BLAKE3 2%, TLS 1% |
| A pipelined read, at the servers | 29% | 22% | 7% | 4% | The peek itself 12%, TLS 5% |
| The same, in the client | 14% | | 8% | 8% | The load generator about a fifth. No function of the library over 6% |

In the main job, writes are 5% of the requests and over a third of the CPU. The log's writer alone has a tenth, since each flush is about four switches of thread.

## The main job's regression

It was real, and had two causes. Both follow a burst of writes, such as the preload.

| Three runs of 6 s | `3fe51b93` | Extra write loops stay for 5 to 10 s | They leave within a second |
|---|---|---|---|
| CPU for a request | 104, 97, 85 and 94, 106, 105 | 144, 142, 141 | 111, 115, 99 |
| Switches of thread for a request | 0.65 to 0.84 | 1.26 to 1.34 | 0.63 to 0.78 |
| Read p99 | 1,224, 902, 859 and 1,095, 1,373, 1,295 | 7,015, 3,747, 4,987 | 2,383, 2,633, 1,481 |
| Write p99 | 5,500 to 6,900 | 15,900 to 17,500 | 16,900 to 21,000 |

- **The preload called in extra write loops.** A third of the messages no longer made a loop count as busy, so each was woken for every packet. With 22 of the 32 cores in use, the kernel then stacked threads on one core,
  and even the load generator ran 1 to 3 ms late. Loops now follow their load within a second, and a loop's beat is multiplied by the number of loops.
- **The preload makes a checkpoint due,** which runs for about 8 s. It took 4.6 µs for each request, and its flushes share the one disk with nine logs. This remains.
  With 30,000 merchants and the checkpoint over, the builds were level in CPU: 98 to 102 against 87 to 101.

Shard locks and leases were not causes. On 13 cores at 63,000 requests a second, a request cost 117.8, 118.8 and 119.6 µs with leases, and 118.1, 120.1 and 119.3 with `--trust-single-copies`. The lease's thread had 0.1.
On 32 cores read p99 was 1,083, 2,225 and 1,709 with leases, and 1,275, 2,493 and 1,169 without. Runs differ far too much to show 3% of that.

## Who takes the write loop's turns

The main job with 30,000 merchants, after its checkpoint. Six clusters were up, and took turns for three runs of 4 s.

| | CPU | Read p50 | Read p99 | Write p50 |
|---|---|---|---|---|
| A worker, after every turn of under 50 µs, as before | 99, 98, 102 | 434 to 481 | 1,083, 2,225, 1,709 | 3,300 to 3,600 |
| Only its own thread | 104, 96, 102 | 400 to 406 | 1,855, 1,187, 1,643 | 4,000 to 4,200 |
| The same, and a second worker sooner | 94, 109, 111 | 385 to 412 | 914, 2,863, 2,020 | 3,900 to 4,200 |
| **A worker, after a turn of under 100 µs and 200 µs apart, while the thread sleeps** | 94, 92, 79 | 475 to 520 | 1,287, 1,914, 1,296 | 3,800 to 4,000 |

We kept the last at first, and [took it out](#the-main-job-in-long-runs) after longer runs. Here it saves about a tenth of the CPU, for 40 µs of read p50 and 0.5 ms of a write. No row is shown to have the best p99.
The last three rows also counted a loop as busy from a third of the load. That makes no difference at this rate, and we left it out, since it would slow a few writers who wait for each reply.
`--dedicated-cores 1` gave a p50 of 229 to 259 and a p99 of 701 to 1,087, for 107 to 109 µs.

## The main job in long runs

Runs of a few seconds hid two things. This is `compare.py --seconds 60 customer`, in turn, with under 0.01 cores stolen.

| | `3fe51b93` | `3d445129` |
|---|---|---|
| Failed writes | 0, 0, 0 | **53,397, 34,615, 0** |
| Read p99 | 699, 641, 1,063 | 1,258, 1,340, 1,288 |
| Write p50 | 2,439, 2,447, 2,731 | 3,475, 3,689, 3,353 |
| Write p99 | 4,439, 4,111, 5,143 | 66,303, 70,783, 14,191 |

**The checkpoint after the preload refused writes.** They were held back once the log exceeded the live data by a slack of at most 80 MB. After a bulk load the log already holds all the data, and no segment of it can go until every shard has a checkpoint.
So the whole checkpoint had to fit in the time that the writes took to log 80 MB, on a disk that five nodes shared. In one run here, every write was refused from the 25th second on. The slack is now a quarter of the data.
The price is that a folder can reach 2.25 times its data.

**Spacing the workers' turns slowed writes and saved nothing.** In one run of 45 s each, with the new slack, write p50 was 2,867 with it and 2,287 without, and CPU 55.4 and 54.9. Read p99 was 1,086 and 1,138. [The code](patches/spaced-write-turns.patch) is kept.

With both changes no write failed in [three runs](release-figures.md#the-last-figures-before-these). A checkpoint that was near the limit still ran at the disk's full speed, and write p99 was 10 to 60 ms meanwhile.

The next three sections use `customer` and `pipelined` on five nodes of four cores. Each table is from one machine, and no two are from the same. No request failed and no answer was wrong.

## Pacing checkpoints by the writes

This is the rule of 0.4.0, which [has been replaced](checkpoint-tail.md).

Two rules sent the checkpoint after an import to full speed. One applied once a quarter of the slack was gone. The other doubled the speed for each 0.06 by which the folder passed 1.6 times the data, which the checkpoint's own bytes brought about.

One rule replaces them: while a hundredth of the data is written, the writes may use a hundredth of the headroom that is left. A whole checkpoint then ends with 37% of the slack to spare, at 4 to 11 times the rate of the writes.
It never goes below 16 MB a second, which is all that a node of the target needs. It goes at full speed only in the last quarter of the slack. An import's own bytes raise the limit too, so they do not hurry it.

We did not build the exact schedule, with a deadline for each segment of the log. It would keep one speed, but must find every shard's place in every segment at each step.

The slack is now capped by what the disk has beyond twice the data. Capping that alone would not have been enough, since the limit also follows the log, and had been higher earlier in the import.
[The tests](../enclave/disk/src/sizes/tests.rs) run 5 GB on a modelled disk and clock.

The log's flushes still queue behind a checkpoint's. Here five nodes each wrote 25 MB a second of checkpoints to one disk. Settings changed every 2 s in one running cluster, whose workers polled. Each figure is the median of six seconds, and the host took about one core.

| A checkpoint's flushes | Read p99 | Write p50 | Write p99 |
|---|---|---|---|
| No checkpoint | 566 | 2,452 | 6,809 |
| One for 8 MiB | 750 | 3,045 | 27,247 |
| 512 KiB, back to back, as before | 643 | 3,019 | 16,379 |
| **512 KiB, with rests between** | 813 | 2,983 | 10,975 |
| 128 KiB, back to back | 1,527 | 4,467 | 13,563 |
| 128 KiB, with rests | 858 | 3,315 | 10,543 |
| 512 KiB, past the page cache | 812 | 2,964 | 12,231 |
| The same, with rests | 2,883 | 3,636 | 11,675 |
| 128 KiB with rests, past the page cache, into a preallocated file | 637 | 2,683 | 9,015 |

Read p99 varied more within a row than between most rows. A segment's flushes are now spread over three quarters of the time that the pace gives it.
The last row is better still, and filling the page cache is 41% of the checkpointer's CPU. We left it out because a restarted process would then load from a cold disk, which we did not time.

With both changes, write p99 was 8,943, 5,583 and 5,827 in the 12 s after the preload. Those runs end before the checkpoint's fastest part. The pace was not timed without the spreading.

## Where read p99 goes

**It is still above that of `3fe51b93`:** 1,480, 1,104 and 1,130 in the median second of those runs. On another machine of the same type, `3fe51b93` had 716 twice.

We traced the scheduler under `3fe51b93`, whose workers are arranged as today's are. A node's one worker is running for 83 to 94% of the time. Its turns, with those that it takes at the write loop, last 30 to 40 µs at the median and 170 to 315 at p99.
A stock read waits for three turns to end: at its node, at the partner, and at its node again. That is enough to explain 700 µs, where Redis waits once.
A worker spends another 3 to 8% of its time waiting for its core to wake, at 30 µs each time, and under 0.5% behind other threads. So periodic work is not the cause.

What today's build adds is probably the checkpoint after the preload, which `3fe51b93` does not write. The table above suggests that, but does not prove it.

| Three runs of 12 s | Read p50 | Read p99, median second | Write p50 | CPU |
|---|---|---|---|---|
| **A worker takes the write loop's turns** | 346, 317, 313 | 1,480, 1,104, 1,130 | 3,037, 2,853, 2,847 | 65, 55, 52 |
| [Only its own thread does, woken by each packet](patches/writes-on-their-own-thread.patch) | 291, 287, 270 | 1,046, 1,056, 954 | 2,105, 2,095, 2,105 | 72, 65, 74 |

By the medians that gains 7% of read p99 and a quarter of a write, for 30% more CPU. It probably also sends more packets, and was not run in the crowd. We left it out. The host took at most 0.02 cores, here and in the next table.

| Two runs of 20 s | Read p50 | Read p99, median second | Write p50 | CPU |
|---|---|---|---|---|
| `3fe51b93` | 298, 311 | 716, 716 | 2,661, 2,757 | 50, 50 |
| That patch, and [a busy worker polls for 100 µs](patches/polling-workers.patch) | 170, 209 | 950, 973 | 2,065, 2,061 | 76, 69 |

We had expected polling to halve p99, since in noisy runs it halved p50 and the best second's p99. On a quiet machine it shortened only the median. Not yielding the core between polls made no clear difference.

These were tried for a few seconds each on noisy machines, and showed no gain: answering peers before reading clients, answering clients before reading more, four clients a turn, and a second worker throughout.

## `pipelined` has regressed

| Thousands a second, in runs of 2 to 5 s | `3fe51b93` | Newer |
|---|---|---|
| 2 million registers, with 0.1 to 2.7 cores stolen | 1,290, 1,027, 1,084 | 787, with paced checkpoints, while it was profiled |
| 2 million, with at most 0.3 stolen | 1,333, 1,271, 1,269, 1,256 | 872, 856, 978, 891, with all three patches |
| 300,000, with up to 1 stolen | 1,072, 937, 1,025 | 940, 783, 917, with all three patches |
| 300,000, on two cores a node of a busy machine | 513, 446, 442 | 452, 444, 439, with paced checkpoints |

**Profiles showed no one cause.** [Counts did better](#counting-the-regression). At full size a request costs 19 to 21 µs against 14 to 17. Workers have 69% of that, write loops 21%, checkpoints 7% and the log 3%.
Waking the receiver and copying have about 8% each, and no function of ours has over 3%. The gap grows with the number of registers, which points to the packed table's cache misses, and with the cores.

- With checkpoints paused it served 751, and with them past the page cache 778. With turns of 1,024 operations it served 653, with one write loop 886, and with that and two workers 460. Each is one run, with 1.4 to 3.9 cores stolen.
- A `send` carries only about four requests, since a pipeline is answered in pieces around its writes. Holding a pipeline's first replies while the worker has a queue gave 940, 783 and 917, against 905, 827 and 960 without. We left it out.

## Counting the regression

We compared the two releases, and switched single changes on and off in one running cluster. **We did not bisect the commits between them,** and these machines count no instructions. [`counts.py`](../testing/benchmarks/counts.py) repeats the comparison.

Reads alone had not regressed. This is `pipelined` with 2 million registers, in three runs of 3 s each. All three clusters were up throughout, and the runs began soon after their preloads. The host took 0.1 to 2.0 cores with writes, and at most 0.1 without.

| | `3fe51b93` | 0.4.0 | Now |
|---|---|---|---|
| Reads alone, thousands a second | 1,361, 1,355, 1,507 | 1,448, 1,321, 1,490 | **1,798, 1,795, 1,957** |
| With the writes | 850, 935, 969 | 710, 671, 714 | 939, 809, 895 |
| Workers' CPU for a request | 13.5 to 14.9 | 15.0 to 15.6 | 11.5 to 12.4 |
| Write loops' | 3.2 to 3.6 | 4.9 to 5.1 | 4.5 to 4.9 |
| Checkpoints' | 0 | 2.3 to 3.3 | 1.3 to 2.2 |
| Segments | 0.76 to 0.83 | 0.80 to 0.90 | 0.50 to 0.53 |
| Switches of thread; moves between cores | 0.033; 0.001 | 0.066; 0.005 | 0.067; 0.005 |

So the regression is the checkpoints and dearer writes, with twice the switches. On 16 cores 0.4.0 also made 0.36 sends for a request against 0.31, and woke another loop 0.034 times against 0.014. **Most of that remains.** We won the time back from the workers:

| Thousands a second, on another machine of that type, with 0.1 to 1.1 cores stolen | Three runs of 2 s |
|---|---|
| `3fe51b93` | 993, 1,080, 1,102 |
| 0.4.0 | 733, 773, 780 |
| [The new table](bytes-of-a-copy.md), and a prefetch for the partner's lookup | 746, 767, 779 |
| And a pipeline's reads of one key share a round | 736, 904, 870 |
| And its replies are gathered | 871, 1,009, 929 |

- **A repeated key stalled its pipeline** until the first read was answered, and the hottest node sets the pace. A read now shares the outcome of one that began after it arrived, if nothing else on that key lies between. Without a limit of 15 sharers, the test of shedding failed, since nothing was left to shed.
- **Replies wait for the rest of their pipeline,** for up to 25 ms, once a node has called in its last worker. The earlier attempt waited only while input was queued, which it seldom is. So did our first, which gave 691, 767 and 797. The price is read p50 at saturation: 26 to 33 ms against 19 to 22, while p99 falls from about 165 to 105.

With no core stolen, in four runs each:

| | `3fe51b93` | 0.4.0 | Now |
|---|---|---|---|
| `one-core-saturated` with 150,000 registers, thousands a second | 168, 177, 179, 151 | 159, 161, 195, 157 | 155, 176, 175, 185 |
| 126,000 a second over 2,000 connections, with 300,000 registers: read p50 | 261, 259, 254, 249 | 300, 262, 325, 234 | 297, 289, 317, 271 |
| Read p99 | 559, 577, 585, 558 | 1,011, 882, 1,147, 822 | 626, 694, 773, 620 |

**Read p50 is not mended.** The gain in p99 comes with rarer compactions and gentler checkpoints, which were not timed apart.

These were tried too:

- **No worker takes the write loop's turns.** Read p50 was 218 to 249 against 275 to 320, and p99 565 to 662 against 643 to 968, before holes were merged. But write p50 rose from about 2,700 to 3,700, and CPU by 9%. We left it out.
- **Turns of 64 operations** gained as much as gathering, and nothing on top of it. They cost `one-core-saturated` an eighth.
- **One write loop** saved 1.2 µs a request, which the workers then spent. A beat of 300 µs for three loops gained nothing on 16 cores.
- **No prefetching,** in case its locks caused the switches, served 717 to 841 thousand on 16 cores, against 842 to 934.
- **The prefetch instruction** in place of plain loads moved the waiting within the profile, and showed no gain. The new table was timed only with it, so it stays.

## What each change gains

| Change | Measured |
|---|---|
| A second write loop | 118, 110 and 58 thousand writes a second, from 64, 77 and 44, on a noisy host |
| Frames are decoded 16 at a time, as they are handled. Confirms, settles and the coordinator's replies are prefetched, and a confirm reads no index | Together, 114 to 119 µs a write and 192 to 203 thousand a second. An earlier run without them had 158 and 118 thousand, on a noisier host. On 14 shared cores they showed no gain |
| Loops share one beat, of up to 1 ms | On 14 shared cores, with no worker taking turns, 139 and 152 µs a write against 225 and 247. No change where each node has its own cores |
| The library decodes replies one at a time, and no longer compares two empty lists with `memcmp`, which had 4% of its time | 2.9 to 3.1 µs a read with the load generator, against 3.4 to 3.7 at `3fe51b93`. That includes the changes in the next table |
| A peek's reply is encoded from the pages | No allocation at the servers. 2.5 to 2.6 µs a read, from 2.5 to 2.8, which is within the noise |
| Promises are kept in the order of their coming, and free memory is purged only when the allocator's delay is over | Page faults for a write fell from 0.4 to between 0.1 and 0.2. No time was measured alone |
| A lone TLS record leaves by `send`, not `writev` | Not measured alone. The difference was 1% of the main job's profile |

The earlier changes were counted in instructions, by callgrind in the cost test's cluster with notaries. That leaves out sockets, TLS, threads and the disk.

| Change | A read | A versioned write |
|---|---|---|
| Before | 20,995 | 226,041 |
| Clone a key with one copy, where `SmallVec` went byte by byte; assemble a record's header in words | -1,250 | -7,404 |
| Search short lists of nodes with a plain loop; do not copy a peer's timings or work out its timeout needlessly | -1,527 | -5,145 |
| Move an announced write in place of cloning it; unpack no record that a query does not return; rank members without allocating | +10 | -2,739 |
| Confirm and settle without decoding the packed record, with the table's other changes | -63 | -17,477 |
| A busy client chooses one quorum for the reads that leave together | -3,137 | +189 |
| One codegen unit, measured for all crates and kept for the four hot ones | -1,584 | -14,936 |

Four changes to the node were not measured alone. It reads the lease's clocks once for the peeks that came together, keeps the buffer that a deep pipeline has grown,
screens a frame without moving it, and posts a turn's outcomes to a worker together.

An uncontended `PAWL.SET` through the library took 1,526, 1,399 and 1,423 µs, against 1,288, 1,296 and 1,307 at `3fe51b93`, which is 10% more by the medians. From a stock client it took 1,686, 1,739 and 1,745 against 1,497, 1,639 and 1,671, or 6%.
On 16 cores of a busy machine, the final build took 1,352, 1,289 and 1,112 against 1,500, 1,259 and 1,264.

## What failed

- **Standing write loops down quickly, and adding them only after long turns,** gave 201, 154 and 126 thousand writes a second. The slow runs had a low median and a long tail, so one node was behind. A message goes to the loop that its *sender* chose.
  We think that the slowest node held its peers to a rate at which they never divided their writes. Loops are now also added when they are over half busy.
- **Huge pages** slowed writes from 192 to 203 thousand a second to 135 to 144, and did nothing for the main job.
- **Spreading the partners of reads.** Among nine nodes, one is the partner of three others, and four are nobody's. [A patch](patches/even-partners.patch) gives each node one. Read p99 was 1,083, 2,225 and 1,709 with it, and 2,101, 1,294 and 1,365 without.
  A test of the simulated crowd also failed with it, by 1%.
- **Comparing variants beside a cluster with `--dedicated-cores`.** It spun nine cores while the others took their turns, and their p99 was 4 to 24 ms.
- **`WAITAOF` for the replicated Valkey** made a write take 455 ms, apparently because a replica reports its flushes once a second. With `WAIT` it took 2.7 ms.
- **Hashing a stamp's input in one call** added 431 instructions to a write. The copy cost more than the streaming hasher.
- **Fat LTO** gained 11% on a read and 8% on a write, where one codegen unit with thin LTO gained 10% and 7%. It was not worth a link on one core.
- **Keeping the client's quorum until its calls left** let it ask a node that had since fallen silent, which a test caught. It is now kept only while the time is the same.
- **Giving Valkey an I/O thread for each core that it may use** made a read cost it 13 to 62 µs where nodes shared cores. It now gets one for each core of its own.

## What is left

There is no hot spot. A write is 42 messages at about 2.7 µs each, so a quarter of its cost needs a quarter of the messages.

- **One frame for each step of many writes,** with short ids. Frames already share packets, and at the peak a write takes under two segments. What would go is the decoding, dispatch and lookup of each confirm and settle.
  With 90 or more shards a turn has few writes of one shard, so a frame would have to span shards, each with its own quorums and lock. That is a new protocol, and we did not build it.
- **An allocator that hands back the block that was freed last.** Most of the allocator's time is the cache miss on its free list. The memory quota and the table's pages are fitted to mimalloc, so we did not change it.
- **Fewer switches of thread for a flush,** and checkpoints that bypass the page cache.
- **The command line** is the worst gap among [the ways in](../docs/benchmarks.md#the-ways-in), at 9 ms for a read. It starts a process and logs in to the nodes before it asks. Nobody who types a command notices that, so we left it.
