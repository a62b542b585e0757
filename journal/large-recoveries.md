# Healing with 32 million registers a node

## The problem

With [the packed table](packed-table.md), [checkpoints](checkpoints.md) and [the new transfer](transfer.md#with-32-million-registers-a-node), three restarts of five still kept writes away for 8 s, or 18 s with empty disks.
Meanwhile thousands of reads failed, and read p99 was 0.3 to 1.2 s. Nobody knew why.

## Why reads failed

We suspected the shards' locks, page faults, and the loaders' use of every core. It was none of those. With 50,000 registers, and three nodes simply left off for 6 s, 1,809 reads of 18,000 failed in the same way.

A client [limits](../enclave/core/src/timing/admission.rs) how many requests of a shard may be under way. Writes that could not end took all that room, so reads queued behind them and were refused after 1.4 s. Reads and writes now have a limit each.

What was left was 150 to 400 failed reads in about one restart of three. Their rate and the client's counts fit [a caught write](bug-caught-write.md) of a hot register, which two survivors cannot answer for. It lasts until its shard can write, and shards came back in the order of their numbers.
But such a shard shows itself: its readers send stores to the restarted nodes. Those now load and recover it first. The reads then wait, which is the worst second of 400 ms in the tables below.

## Loading and copying

A load took 1.3 µs of a core for each register. BLAKE3 was 29% of that, the kernel's first touch of memory 17%, and the rest was spread over an allocation, two searches and several copies of each record.

| The floor, for one register | ns | |
|---|---|---|
| Read and decrypt | 45 | From the profile |
| Two SipHashes | 40 | From the profile |
| Two BLAKE3 compressions | 37 | Measured, 16 at once with AVX-512 |
| Decode, and pack again | 50 | A guess |
| First touch of 131 B | 100 to 200 | Measured. It depends on whether the host has backed the page |

That is 270 to 370 ns, or 1.5 to 2 s for 32 million on six cores. A checkpoint now loads at 310 ns in the table alone, and a whole node takes about 4.4 s until its last shard writes.

| For the digests | ns | |
|---|---|---|
| The `blake3` crate, one at a time | 185 | A compression is one chain of dependent steps |
| 16 at once, in plain Rust, with SSE2 | 104 | |
| With AVX2 | 64 | |
| **With AVX-512, chosen at run time** | **37** | A test holds it to the crate's output at every length |
| Store them in checkpoints and pages | 0 | Not built. It does nothing for the log or for splits, and a second witness would no longer check what the first had sent |

Each row below adds one step. Five nodes had three cores and 16 million registers each, which is the same share of a core as at full size. Each figure is one run, with under 0.6 cores stolen.

| Writes return after, in s | True disks | Old | Empty |
|---|---|---|---|
| `5c7db111` | 7.7 | | 9.6 |
| Records go into the table in groups, with no allocation, and pages carry the stored form | 3.9, 3.5 | 5.2, 4.9 | 6.5, over 7.5 |
| A large shard skips the log; XXH3 for checksums; old disks are compared side by side | 4.1, 3.5, 3.3 | 4.8 | 3.3, 3.3, 3.1 |

Empty nodes had been fighting for the lock of the log's queue, once for each record. The disk kept up often enough that little was deferred, and then the checkpoint wrote it all again.

## Readers beside a copy

While empty nodes were filled, read p99 was 8 to 15 ms against 1. We changed the threads' scheduling from outside, in one run each.

| | Median second, ms | Worst |
|---|---|---|
| As it was | 9.8 | 15.1 |
| Recovery and checkpoints at nice 10 | 5.2 | 7.4 |
| Workers with a time slice of 0.1 ms | 4.1 | 4.8 |
| Both | 9.6, 18.2 | 17.9, 27.5 |
| Recovery and checkpoints kept off one core of three | 27.7 | 39.9 |

The last row was meant to leave the workers a free core. That it was the worst suggests that they wait for threads which lost their core while they held a shard's lock.
So a page and a checkpoint's batch are now made outside the lock, from segments that are shared at one moment. At full size the median second was then 7 to 9 ms, so that gained little by itself. The change of scheduling was not tried again after it.

## Import and export

One client's thread spends 12 µs on a write and 6 on a read, so it was the limit. Both commands now use a client for every two cores once the job has 20,000 registers. An import divides its lines by key, so that each key keeps its order and every client sees every shard.

An import is still ordinary writes. Each costs the five nodes 90 µs and the client 29, so 32 cores could do 270,000 a second at best.
The one disk that five logs share would take 400,000 to 800,000. To reach 500,000 needs a round that stores many registers at once, which was not built.

## Wrong guesses, and what was not kept

- Huge pages halved the kernel's time in a load, which is a tenth of the whole, and once tripled it. [They stay off](huge-pages.md).
- A log that holds all the data loads at about 1.1 µs a register. We blamed its waves of 64 MiB, each of which visits every shard. Waves of 256 MiB, and a single wave, took as long: 4.8 to 5.3 s for 8 million on two cores.
  The time goes on moving index entries, and on splitting segments as they grow. To size the segments beforehand would spare the splits, and is untried.

## The targets

`testing/benchmarks/recovery.py --registers 32000000` ran on a 32-core AMD EPYC machine that ran nothing else. Five nodes had six cores each and shared one disk.
The load was 10,000 reads and 6,000 writes a second, both with a Zipf skew of 0.99. Every answer in these runs was checked, and none was wrong. Each figure is one restart of three nodes.

| Disks | Writes back, s | Target | Read p99 before, ms | Median second | Worst second | Failed reads |
|---|---|---|---|---|---|---|
| True | 4.6, 4.4 | 5 | 1.3, 1.0 | 2.3, 1.9 | 7.5, 438 | 0 |
| Old | **6.3, 5.1** | 5 | 1.2, 1.1 | 3.7, 2.1 | 11, 2.7 | 0 |
| Empty | 4.7*, 4.4, 5.0 | 10 | 1.1, 0.9, 0.9 | **7.7, 7.0, 9.0** | 422, 365, 12 | 0 |
| True, not in the page cache | **5.7** | 5 | 1.3 | 1.9 | 3.6 | 0 |
| Old, not in the page cache | **6.2** | 5 | 1.0 | 1.7 | 5.4 | 0 |
| True, straight after the fill | **Over 12.2*** | 5 | 1.0 | 4.7 | 24 | 0 |

The run marked * lost 337 CPU-seconds to the host in 251 s, with its fill. The others lost 16 or fewer. In the last row the whole data is in the log, and its checkpoints take about four minutes.

| | Result | Target |
|---|---|---|
| Memory for a copy | 131 B, and **136** after the fill. [Beside Valkey](#memory-beside-valkey), with 8 million: **144** against 134 | 133 |
| With a 4 KB value | **7.0 to 7.4%** over the data. The table alone is 4.6% over, with segments of 1 MiB, and was 5.4% with 512 KiB | 5% |
| With `--max-memory 128` and changing sizes | 145 MiB at most, with checkpoint files a quarter as large. It was 157. An empty node has 10 | 15% over |
| Bytes to catch up | 2.3 times what changed | 5 |
| `stop`; `resume` | 0.8 to 1.1 s; 5.8 to 8.1 s | 10 each |
| Import, of 1.5 million | **122,000** a second. [Later](#import), 132,000 to 152,000 on half the cores | 500,000 |
| Export, of 7.5 million | 1.3 million a second | 1 million |
| A move, of shards of a million | 250,000 a second, with read p99 at 1.4 ms against 0.9 | 200,000 |
| 40 MB across 100 ms | 2.6 s three times, with fuller pages from a distant peer. It was 3.0 to 3.3 | 3 |

### Other shapes

These had 16 cores, which is three for each of five nodes, with under 0.4 stolen. The disk was shared with other work. Each is one run.

| | True disks, s | Old | Empty | Read p99 before, ms | Median second | Failed reads | Memory for a register, B |
|---|---|---|---|---|---|---|---|
| Ten shards of a million | 4.7 | **5.2** | 2.8 | 0.9, 4.6, 0.9 | 1.3, 5.7, **151** | 0, 23, 1 | 136 |
| Eight nodes with notaries, 4 million | 2.6 | 2.6 | 2.6 | 1.8, 2.8, 0.7 | 6.3, 8.1, 3.4 | 32, 1, 0 | 233, with the notaries' |
| 2 million | 1.2 | | 0.5 | 0.8, 0.9 | 1.2, 4.5 | 0 | 156 |
| 2 million, with `3fe51b93` | 1.4 | | 1.3 | 0.8, 1.0 | 14.4, 3.7 | 0 | 248 |
| The customer's mix, 2 million | 3.7 | | 2.5 | 1.3, 1.5 | 3.1, **17.8** | 18, 0 | 979 |
| 500,000 of 4 KB | **Over 7.2** | | No result | 1.0 | **13.6** | 0 | **4,438**, after the fill |

The last two rows are of half the size that was asked for, since the disk had no room for more.
With 4 KB values the nodes were ready in 3.4 s, but some writes failed until the load ended. The five logs took 120 MB a second besides their checkpoints, and we suspect the disk.

**The next load on that cluster failed its check.** In its first 0.4 s, before any restart, one register was read with two values that this load had not written. Their ids date both from 16 s earlier, at about the end of the load before, and the later id was read second.
That is what an `UNCERTAIN` write of one load does to the check of the next, if it takes effect late. But no history was kept, so we cannot show that this write was one.
We then played 26 overloaded loads of 4 KB values in a row, with 13 restarts of three nodes. Five failed their own checks in the same way, and all 1.85 million operations together were linearizable. The benchmark now keeps the histories, and checks them as one if a load fails alone.

We take the failed reads and the 151 ms for caught writes, but did not look at their keys.
From 2 to 16 million on the same cores, empty disks went from 0.5 s to 3.3, and 32 million on twice the cores took 4.4 to 5.0. So neither time nor memory grows faster than the data.
`3fe51b93` was not run again with 32 million. It took 11 s with true disks and 21 s with empty ones.

### The log's flushes

[Checkpoints had made them slower](checkpoints.md#measurements), and the likely cause was their volume. A log of under 2 million records loads quickly, so it may now grow until the folder is 1.6 times the data, as it did before format 5.
In three alternating runs, p99 was 6.3, 6.2 and 19.5 ms before that, and 8.6, 2.8 and 6.6 after. Other work was using the disk, so that shows no gain for certain.


## A second look at the misses

These runs had 16 cores, three for each node, with at most 0.21 stolen. The machine's other cores and its disk were busy with builds. Each figure is one run, and the builds did not strictly alternate.
Nothing was run again with 32 million registers, or with 1 million of 4 KB.

### Writes of 4 KB still fail after a bulk load

`recovery.py --bytes 4096` logs 25 MB a second on each of five nodes, which share one disk.

| Build | Registers | Disks | Load after the restart, s | Ready after, s | Writes |
|---|---|---|---|---|---|
| `66b76b02` | 400,000 | True | 10 | 3.9 | Back after 4.1 s. The load ended before the slack could run out |
| With paced checkpoints | 300,000 | True | 22 | 2.3 | Back by then. **About 10 s later, nearly all were refused for 7 s** |
| The same cluster, next | 300,000 | Empty | 22 | 1.7 | Back after 1.6 s, and none failed later |

The recovery is over long before the refusals. They fit the log's limit, though we did not sample the log in that run.
After a fill no segment of the log can go until every shard has a checkpoint. The slack is a quarter of the data, or 310 MB here, which is 12.5 s of writes. The refusals began after about 14 s of them.
So checkpoints must go at four times the rate of the writes, and five nodes need 625 MB a second from their disk. In the first run it gave 1,200. In the second, write p50 was 23 ms against 4, which suggests that it had less to give.

A disk that is too slow must hold some writes back. The flaw is that it holds back all of them, until the last shard is written. **That is not mended.**
The limit could rise by half of what checkpoints have superseded in the log. Writes would then go on in step with the checkpoint, but a folder could reach 2.75 times its data. It was not built.

All four checked loads, these and one of small values, were linearizable by themselves. So the read of values from an earlier load did not recur. A failed benchmark now leaves its histories and the nodes' logs behind.

### Import

The file had a million lines with versions. CPU is in µs for a register.

| | Thousands a second | Client | Five nodes |
|---|---|---|---|
| Before: 8 clients, with 2,048 under way each | 107, 106, 129 | 27, 26, 21 | 82, 81, 68 |
| 512 each; 256 each | 106; 108 | 25; 29 | 76; 75 |
| 4 clients with 1,024; 3 with 512 | 126; 107 | 19; 21 | 68; 77 |
| Runs of one shard, of up to 64 lines | 133 | 20 | 66 |
| Of 256 | 152, 148, 132 | 17, 18, 20 | 55, 58, 64 |
| **Of 512** | 142 | 17 | 56 |
| Of 2,000 | 146 | 18 | 56 |
| A file that was sorted into runs of 250 | 131, 137 | 18, 17 | 60, 56 |
| The same with logs in memory; with three write loops | 154; 159 | 17; 16 | 54; 54 |
| Before, with no versions in the file | 155 | 17 | 53 |

Runs save about a quarter of the CPU. They share packets, and find their shard in the caches. The check of the file takes only 0.3 µs a line, so it stays on one thread.

With runs, the write loops have 70% of the nodes' time, the workers 15, the log 8 and checkpoints 5. Copying is 13%, spread over more than 15 callers. Promises are 6%, and prefetches of the table 5. No other function has 3%.
At 73 µs a register, 32 cores could do 440,000 a second at best, so the target still needs a round that stores many registers at once.

### Healing straight after a fill

The log is written past the page cache, so this restart is always a cold one. A folder took 183 B a register after a fill, which makes 17.5 GB for three nodes of 32 million.
The one disk read 1.5 GB a second with direct reads, and 2.2 in the best second of a load. **So the floor on a shared disk is 8 to 12 s,** and a third of that with a disk each.
The cores need 0.8 µs a register, or 4.4 s on six. With 8 million on three cores, and the folders in memory, writes were back after 2.5 s.

One node loaded 4 million registers in 25 shards, from 398 MB of log and 279 MB of checkpoints:

| | Three cores, ms | Six, cold | Peak memory on six, MB |
|---|---|---|---|
| In waves | 1,184, 1,158 | 764, 713 | 670 to 688 |
| [The whole log sorted at once](patches/log-sorted-at-once.patch), and put into each table in hash order | 1,122, 1,072 | 741, 651 | 879 to 926 |

In waves, copying is 14% of the profile, packing and unpacking records 13, and digests 8. Sorting traded moved index entries for cache misses, and took a third more memory, so it was not kept.

Two smaller changes were kept, and **neither has been timed.** The next wave is read while this one is replayed, where the disk had stood idle.
And whether a section is superseded now takes two lookups, where it took a search of every checkpoint that named its segment, of which there can be 200.

### Memory beside Valkey

`recovery.py --cases memory` gives one Valkey 9 the same registers, and measures both once they are idle. No node had restarted since the fill.

| Resident bytes for a register | Pawl's five nodes | Valkey |
|---|---|---|
| 8 million of 64 B | **143 to 144** | 134 |
| 900,000 of 4 KB | **4,407 to 4,426** | 5,245 |
| The same, with every idle thread told to give its memory back | 4,382 to 4,395 | 5,243 |

In both of the first rows about 100 MB lies beyond what the table takes alone. That weighs less in a larger node, as the 131 to 136 B with 32 million show. The last row won back a quarter of it, and was not kept.
For 4 KB the floor of this layout is about 3%: 1% for the tag and the index, and 1.8% for the fit of pages in the allocator's blocks. [Other sizes of page](packed-table.md) were worse.
