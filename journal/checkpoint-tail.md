# Checkpoints that requests do not wait for

## The problem

Release 0.4.0 had [a worse p99 than `3fe51b93`](release-figures.md), for reads and for writes, in the minute after a preload. Only 0.4.0 writes a checkpoint then, but nobody had shown that requests wait for it.
After a bulk load of 4 KB values it also [refused every write for 7 s](large-recoveries.md).

All runs here are of five nodes on one virtual machine with AMD EPYC cores and one disk. That has a single queue, and ext4 with `discard` and no journal. No answer was wrong. **The host was seldom quiet,** so each table says how many cores it stole.

## Where requests waited

**For a core.** The checkpointer scanned and sealed 8 MiB without a rest, and the kernel often wakes a worker on a core that is in use. These are from `perf record -e sched:sched_switch -e sched:sched_waking` over the nodes' cores, under `compare.py customer`. The host stole 0.2 cores from the first run, and 1.4 from the second.

| µs | The checkpointer's runs: p99; longest | A worker's waits behind one: p99; longest | All such waits |
|---|---|---|---|
| 0.4.0, for 1.5 s | 4,407; 11,156 | 3,545; 6,964 | 156,000 |
| Steps of 128 KiB, before streaming | 735; 2,907 | 784; 2,905 | 42,000 |

In 0.4.0 no other thread kept workers waiting so long. The log's writer was next, with 79,000 µs in waits of 36 at the median.
We did not trace the shards' locks. A scan holds one only while it shares a segment of the table.

**For the disk.** It seems to do one thing at a time, so the log's flush waits for whatever came first. On the idle machine:

| | Median, µs |
|---|---|
| The log's write and flush | 115 |
| A direct write of 32 KiB; 128; 512 | 123; 153; 272 |
| Freeing 256 KiB of a file; 1 MiB; 16 MiB | 192; 318; 1,906 |

When the last shard had its checkpoint, 0.4.0 deleted all that was left of the bulk load's log at once. For 2 GB that is a quarter of a second of the disk, from each node. It would explain a write p99 of 166 ms, but we did not catch it in a trace.

**And the checkpoint sped up as it went,** from 4 to 11 times the rate of the writes, since its rule did not know how much was left to write.

## What changed

| Change | What it gains |
|---|---|
| Scanning and writing [rest after every 64 KiB or so](../enclave/disk/src/pace.rs). The disk is given each step at once, and the file is flushed only at its end | The first table |
| A shard of over 4 MiB streams from the table to the file. A header must say whether its segment ends the shard, so the stamp gets a small file of its own | It holds 256 KiB of records, where it held 8 MiB twice. The checkpointer's page faults fell from 604-675 a second to 119-120 |
| A dead segment is unlinked, and then freed 1 MiB at a time | The second table. Not timed under load |
| [A schedule](../enclave/disk/src/throttle.rs) says how much must be written before each segment of the log can go, and gives one speed for all of it | Under 5 times the rate of the writes, in [the model](../enclave/disk/src/sizes/tests.rs) |
| Whether a segment is superseded is a binary search, where each step had built 200 hash sets | Not measured alone |

Small steps may be too slow for a disk with a long round trip. A checkpoint that has lost half a second to them takes large ones until it has caught up.

## The result

**Read p99 is a third lower than in 0.4.0, but not yet that of `3fe51b93`.** By the medians it is 11% higher than there, write p99 is 15% higher, and read p99.9 is twice as high.

The three builds took turns on 32 cores, in a rotating order and with a new cluster each time. `compare.py --seconds 30 customer` was followed by 3 s of `pipelined`, and `one-core-saturated` had `--seconds 3 --scale 0.1`.
No request failed. The host stole at most 0.01 cores from `customer`, 0.7 from the first `pipelined` of `3fe51b93`, and under 0.2 otherwise. Release 0.4.1 also has [changes to the table and the request path](request-cost.md).

| µs | 0.4.1 | 0.4.0 | `3fe51b93` |
|---|---|---|---|
| Read p50 | 336; 291; 313 | 335; 308; 306 | 300; 283; 320 |
| Read p99 | 1,045; 731; 841 | 1,475; 1,286; 1,214 | 757; 698; 826 |
| In the median second | 966; 715; 760 | 1,401; 1,084; 1,101 | 691; 660; 772 |
| In the worst second | 2,551; 1,176; 1,557 | 2,097; 22,559; 6,991 | 1,395; 1,636; 1,129 |
| Read p99.9 | 2,799; 2,355; 2,809 | 3,611; 18,511; 2,711 | 1,361; 1,130; 1,307 |
| Write p50 | 2,959; 2,611; 2,751 | 3,003; 2,799; 2,799 | 2,655; 2,553; 2,809 |
| Write p99 | 5,615; 4,939; 5,423 | 6,559; 5,939; 5,831 | 4,727; 4,567; 5,035 |
| CPU | 54.4; 62.0; 63.4 | 66.0; 52.6; 54.8 | 49.3; 49.7; 50.6 |
| `pipelined`, thousands a second | 863; 1,023; 937 | 859; 958; 845 | 1,085; 1,340; 1,196 |
| `one-core-saturated`, likewise | 153; 170; 154 | 158; 156; 164 | 129; 185; 155 |

These runs end before the checkpoint does, so they show neither the deletion of the log nor a time without a checkpoint. We did not trace the higher CPU of two runs.

With `--scale 0.35` on 16 cores of a busy machine, runs of 14 s followed the host more than the build. The stolen cores are in brackets.

| Read p99, µs | |
|---|---|
| With these changes | 611 (0.05); 1,281 (0.19); 1,235 (0.21); 2,679 (1.01) |
| 0.4.0 | 2,165 (0.23); 1,943 (0.29); 2,777 (0.51); 2,611 (0.55); 3,351 (1.06) |
| `3fe51b93` | 611 (0.09); 1,016 (0.22); 2,069 (0.59); 2,685 (1.03); 3,731 (1.86) |

## The roofline

A folder may reach 2.25 times its data, and after a bulk load the log alone is the data. So the first checkpoint must go at four times the rate of the writes or more, which for `customer` is 18 MB a second on each node.
At the lowest speed, of 16 MB a second, it takes 7 to 8% of a core, as it did before. A third of that is copying and an eighth is finding records, and we take both for cache misses, since the scan goes in hash order. Sealing is 5%.
So the work is no less, but is cut finer. Prefetching in the scan is untried.

## Past the page cache, or through it

One cluster changed between three settings every 3 s, with `--scale 0.35` on 16 cores. The host stole 0.16 cores, and other work used the disk. Each cell has the lower quartile and the median of 16 seconds, in µs.

| 12 MB a second, in steps of 128 KiB | Read p99 | Write p99 | A step's CPU, at the median |
|---|---|---|---|
| No checkpoint | 573; 868 | 3,209; 3,688 | |
| [Direct writes](patches/direct-checkpoints.patch) | 602; 712 | 3,167; 3,517 | 104 |
| **Through the cache, with `sync_file_range`** | 753; 870 | 3,299; 3,989 | 141 |

Direct writes look a little better. But a restarted process would then always load from the disk, which took 5.7 s against 4.5 with 32 million registers, and would take far longer on a slow volume. We kept the cache, and made the steps smaller.
The same comparison was run twice at full size. The host stole 6.4 and 2.2 cores, and even the seconds without a checkpoint had a p99 of 4 to 14 ms.

## Writers that outrun the disk

After a bulk load no segment of the log can go until every shard has a checkpoint. Writes took all the room at their own speed, and then had none until the end.

| Option | |
|---|---|
| Raise the limit as shards are written | Not built. A folder could reach 2.75 times its data |
| Give the same room out in step, and refuse what exceeds it | A writer that would gladly wait gets errors. This is now only the last resort |
| Slow the log's flushes | Not built. A checkpoint waits for the log, so each would hold up the other |
| **Flush at once, and report it late** | The node looks like one with a slower disk, which clients and coordinators already cope with |

The delay grows from nothing to 800 ms as the log runs ahead of the schedule. A writer then gets between a sixth and a twelfth of the checkpoint's speed.

Each run below preloads 4 KB values, and then overwrites them in a closed loop. In the rows of 80,000, on three cores, `strace` added 60 ms to each file of a checkpoint. The builds took turns, and the second of three runs is shown. The new build served 8 to 26% fewer writes in those 15 s, since it had room left.

| Registers; connections | Build | Hundreds of writes in each second | Failed |
|---|---|---|---|
| 80,000; 500 | 0.4.0 | 68 61 70 36 0 0 0 0 0 0 0 0 0 0 0 | 78,332; 108,866; 90,887 |
| | New | 47 49 21 11 8 7 5 5 6 5 5 5 6 5 5 | 0; 0; 0 |
| The same, at a fixed 4,100 a second | 0.4.0 | 40 39 38 41 41 40 0 0 0 0 0 0 0 0 0 | 36,989 |
| | New | 38 39 31 22 21 19 20 8 1 1 1 1 1 1 1 | **39,930** |
| 400,000; 2,000, on 32 cores with 0.4 stolen | New | 286 158 66 43 33 28 24 23 23 23 24 28 30 28 30 46 38 68 192 140 | 0 |

**A load at a fixed rate cannot be slowed, and is still mostly refused.** It got 100 writes a second, where the closed loop got 500. We think that nodes then take writes at different moments, and spend their room on ones that miss a quorum, but did not trace it.

### What failed

- **The first ration was a number of bytes,** which shrank whenever the work that was left did. That passed the model, where the log goes all at once. On real nodes a few early segments go first, and each took a part of the ration for good. It fell from 25 MB to 1, and writes were refused as before. It is now a rate, which no deletion changes.
- **The limit counted only closed segments,** so the log would have passed it by up to 16 MiB at a time. It now counts the open one, and has a segment's size added.
