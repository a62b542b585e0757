# Healing with 32 million registers a node

[The last table](#where-each-target-stands) has every target and its present figure. The sections before it are in the order of the work.

## The problem

With [the packed table](packed-table.md), [checkpoints](checkpoints.md) and [the new transfer](transfer.md#with-32-million-registers-a-node), three restarts of five still kept writes away for 8 s, or 18 s with empty disks.
Meanwhile thousands of reads failed, and read p99 was 0.3 to 1.2 s. Nobody knew why.

## Why reads failed

We suspected the shards' locks, page faults, and the loaders' use of every core. It was none of those. With 50,000 registers, and three nodes simply left off for 6 s, 1,809 reads of 18,000 failed in the same way.

A client [limits](../enclave/core/src/flow/timing/admission.rs) how many requests of a shard may be under way. Writes that could not end took all that room, so reads queued behind them and were refused after 1.4 s. Reads and writes now have a limit each.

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

A disk that is too slow must hold some writes back. The flaw is that it holds back all of them, until the last shard is written. It has [since been mended](checkpoint-tail.md#writers-that-outrun-the-disk).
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

## A third look

Unless it says otherwise, a figure here is from five nodes of three cores, with under 0.5 cores stolen while the machine's other cores were busy. Restarts there had their folders in memory.
`recovery.py --usage` gives each restart's CPU by thread, and its bytes from the disk.

### A long log

**The cause was the checkpoints' pace.** An import uses none of the log's headroom, so they stayed at their gentlest 16 MB a second. That was meant to spare the import, and left it 3.4 GB of log beside 2.2 GB of checkpoints.
They now go at four times the rate at which the data grows, while the log has over 2 million records. The same fill leaves 1.1 GB of log beside 3.2.

**Roofline.** The large machine's one disk read 1.9 to 2.9 GB a second. So three cold folders of 4.4 GB take 4.6 to 7 s, and a third of that with a disk each. The cores need [1.5 to 2 s](#loading-and-copying).

| Change | Measured on | Before | After |
|---|---|---|---|
| The log is replayed while it is still read, with one lookup for each section. A split copies its records' bytes | 8 million in the log, three cores | 3.95, 3.31 s | 2.59, 2.35 |
| The replay alone | The same, on busy cores | 5.2 s | 3.9 |
| The log is read past the page cache | Six readers of `dd`, on a busy machine | 0.9 GB/s, for 2.8 s of CPU | 1.9, for 0.3 |
| All of those | Healing at 32 million. The host took 3.4 cores on average | 11 s | 9.5 |
| And checkpoints that keep up | The same, on a quiet host | | 5.0 |
| [Sort each 4,096 records, and move each index once for them all](patches/index-merged-by-batch.patch). Not kept | 8 million, in CPU | 8.3, 8.3 s | 8.0, 8.3 |

The stolen cores keep us from saying how the gain divides between the fourth row and the fifth. Reading past the cache was not timed alone in a node.

**Profile.** A record from the log costs 0.9 µs, and one from a checkpoint 0.46. Copying is 18%, digests 9 and the search of the index 6. Splits are 23%, with their share of those.
We blamed the copying on index entries, which the last row disproved. It is mostly the first write to a page that has left the processor's cache.

We also tried room for a quarter of the log to wait in memory. The peak rose by 24%, since the table did not reuse what was freed. With a sixteenth it is 4%.
To size the segments beforehand would spare the splits. But a log that came shard by shard would mislead any estimate, so it was not built.

### An old disk that has forgotten deletes

Such a disk [may leave nothing to a checkpoint](tombstones.md#what-a-second-look-found). The case `ancient` gives three nodes such disks from before the fill, so all their data goes through the log.
**That broke the promise of 10 s.** At 32 million the nodes were ready after 29 s, on the host that took 3.4 cores. The recovery loops allocated each record and took the queue's lock for it, and the one writer encoded them all.
The loops now encode a page into frames, and the writer only seals them. Each frame still ends with its stamp.

| Ten shards of a million | Ready after, s | Recovery loops' CPU, s | The writer's |
|---|---|---|---|
| Before | 7.0 | 11.8 | 3.5 |
| After | 4.0 | 6.3 | 1.4 |
| Empty disks, to compare | 2.8 | 4.3 | 0.1 |

**Roofline.** Writes return when two of the three have a shard, which is 8.3 GB at 32 million. The one disk wrote 1.5 GB a second, so that is 5.6 s, and 8.4 s for all three.
**Profile** of the loops: the kernel 26%, copying 8, the stamp's hash and counts 6, and encoding 4.

### Reads beside a copy, again

Recovery keeps every core busy, and the kernel's tick is 4 ms. So a worker that woke waited for that, or for a thread that had lost its core with a lock in hand.
Recovery loops and the checkpointer now [yield](../enclave/node/src/state/yielding.rs) between pages, where they hold no lock. They give away half their time at most, so that cores which are never idle cannot starve them.

| [Each setting](patches/import-and-scheduling-switches.patch) in one run, with 5 million | Read p99, ms | Writes back, s |
|---|---|---|
| Workers and write loops with a time slice of 0.1 ms | 7.2 | 1.3 |
| That, and recovery at nice 5 | 6.9 | 1.3 |
| One recovery loop fewer | 5.8 | 1.5 |
| **Yielding** | 2.6 | 1.2 |

A caught write spoiled that series' run with no change. With ten shards of a million, yielding took p99 from 6.1 ms to 1.3, and writes returned after 2.0 s against 1.8.
**The floor** is one step between yields. A page of small records takes about 0.5 ms.

**The worst second was still 240 to 720 ms in four of 13 restarts with empty disks,** and two or three reads failed in three of the other restarts. We take these for [caught writes](bug-caught-write.md), as before, and did not look at their keys.
No pair of survivors can answer for such a register. So the floor is the time until its shard writes again: the end of the old processes, the start of the new, and 100 ms of one core to copy 160,000 registers.
That shard [already goes first](#why-reads-failed). Only another protocol would meet the target in that second.

### Larger values

| Share of the profile, % | Kernel | Copying | Decrypting | Splits |
|---|---|---|---|---|
| Loading ten shards after a fill | 19 | 24 | 3 | Under 3 |
| Loading the customer's mix after a fill | 37 | 14 | 4 | 4 |
| Copying it to an empty disk | 48 | 9 | 5 | |
| Loading 4 KB values after a fill | 46 | 17 | 5 | 6 |
| Copying them | 54 | 9 | 7 | |

The kernel's part is mostly new memory and sockets. With their folders in memory, ten shards and the customer's mix met their targets. Ten shards were not run again on a disk.
**On the shared disk the customer's mix still misses,** with 6.2 s after a fill of 4 million. Its three logs hold about 11 GB, which that disk reads in 3.8 to 5.8 s. Its read p99 missed there too. The host took a core in that run, and we did not find the cause.

With 4 KB values, a log of a million records is left at the gentle pace, since checkpoints at four times such an import's rate would take the whole disk.
Three nodes then read 14.2 GB in 5.9 s, which is **the shared disk's rate**. Reads beside their copy are still slow, and we have not found why. Yielding does not reach the kernel's half of that work, which is our guess.

### Import, again

**The write loops are the limit.** Samples found nine of the ten runnable, and under 2% of them waiting for a lock. Logs in memory gained nothing.

| | Write loops | Workers | Log | Checkpoints | Client |
|---|---|---|---|---|---|
| µs for a register | 38 to 48 | 8 to 11 | 4 to 6 | 3 to 4 | 17 to 21 |

**Profile** of the loops: copying 15%, promises 7, dispatch 4, prefetches 4, and the allocator 4. No other function has 3%. Much of it seems to be first touches of memory, since a register takes 34 messages.

| [Each setting](patches/import-and-scheduling-switches.patch), for a million lines | Thousands a second | Client, µs | Nodes |
|---|---|---|---|
| As released: 8 clients, with 2,048 under way each | 119, 152, 138, 154, 147 | 17 to 21 | 55 to 70 |
| No announcement before a write, beside the first of those | 119 | 22 | 68 |
| 4 clients with 1,024, and a queue that lets the file be read ahead | 151, 151 | 16 | 55 |
| With 2,048 | 148, 147 | 16 | 56, 57 |
| [With 4,000, and lines handed over in batches](patches/import-fewer-lanes.patch) | 124, 137 | 19, 18 | 67, 62 |
| 3 clients, and three write loops always | 129 | 17 | 64 |
| 4 clients with 2,048, each with shards of its own | 149, 163 | 15, 14 | 54, 51 |
| The same with about 4,000, on three write loops and on two | 168, 182 | 15 | 54, 52 |

None was kept. Only the last is outside the noise. It would give a file that is ordered by shard one client at a time, and no client could tell that every shard had [stopped serving](bug-import-stops-at-one-shard.md).

**Roofline.** At 72 µs, 32 cores do 440,000 a second if none is ever idle. A third of their time is idle here, so the target needs about 45 µs.
No setting comes near that, so it takes new messages. This design was not built, and its figures are estimates from the profile:

1. The query, store, confirm and settle each name a run of keys of one shard, under one proposal. A replica applies today's rules to each key, and replies with the exceptions. A key that any member excepts goes on as a single write. That leaves about 39 µs on the nodes and 15 in the client, and is a new peer format.
2. The client peeks at a run and sends it in one call. That leaves about 30 and 3, and is a new direct format.

## Where each target stands

Misses are in bold. Each figure is one restart of three nodes of five, under the load of [the targets](#the-targets), with every answer checked and none wrong. Read p99 is that of the median second, as a multiple of the healthy figure.

- **L** is the large machine: six cores a node, and one disk for all. It ran `97138c39`, which wrote gentle checkpoints past the page cache. The host took under 0.1 cores.
- **F** is that machine with `713c081a`. The host took 1.0 cores on average.
- **S** is three cores a node, with the folders in memory.
- **E** is an earlier figure, from 0.4.0 or before, that was not measured again.

| | Target | Now | From | Roofline, profile and attempts |
|---|---|---|---|---|
| Memory for a copy | Valkey's | 128 B at 32 million. With 8 million, 129 at rest against Valkey's 134, and **135** straight after the fill | L, F | [Bytes of a copy](bytes-of-a-copy.md) has the second |
| With a 4 KB value | 5% over | 3.7% at rest, and **7.8%** straight after the fill | L | [Bytes of a copy](bytes-of-a-copy.md) has the first |
| `--max-memory 128` with changing sizes | 15% over | 147 MiB, of which an empty node has 10 | | [Bytes of a copy](bytes-of-a-copy.md) |
| 32 million: true disks | 5 s | 2.9 | L | |
| Straight after the fill | 5 s | 5.0, with no margin | L | [A long log](#a-long-log) |
| Not in the page cache | 5 s | 3.1 | L | |
| Old disks | 5 s | 4.1 to 4.5 | E | |
| Old disks, not in the page cache | 5 s | **6.2** | E | [A long log](#a-long-log) has the disk's rate |
| Empty disks | 10 s | 4.4 | L | |
| Disks from before the fill, which have forgotten deletes | 5 s as old ones, or 10 as empty | **7.7**, and all three were ready after **17** | L | [Its section](#an-old-disk-that-has-forgotten-deletes) |
| Read p99 meanwhile | 5 times | 1.1 to 1.4, and 2.3 with empty disks | L | |
| In the worst second | 5 times | 2.1 to **5.9 ms** against 0.8, and once **720** | L | [Reads beside a copy](#reads-beside-a-copy-again) |
| Bytes to catch up | 5 times | 2.3 | E | |
| `stop`; `resume` | 10 s each | 0.8 to 1.1; 5.8 to 8.1 | E | |
| Import | 500,000 a second | **200,000**, for 2 million lines | F | [Import](#import-again) |
| Export | 1 million | 1.7 million | F | |
| A move | 200,000, unseen | 250,000, with read p99 at 1.4 ms against 0.9 | E | |
| 40 MB across 100 ms | 3 s | 2.6 | E | |
| Ten shards of a million: after the fill; true; old; empty; ancient | 5 s, or 10 if empty | 3.1; 1.8; 2.4; 2.0; 3.0. Read p99 1.8 to 3.2 times | S | |
| Eight nodes with notaries, 4 million: true; old; empty | The same | 2.6 each. Read p99 2.9 to 4.9 times | E | |
| 4 million of the customer's mix: after the fill; empty | The same | **6.2**; 4.2. Read p99 **6.3** and **9.5** times, and **263 ms** in the worst second | F | [Larger values](#larger-values) |
| The same, with the folders in memory | The same | 3.2; 3.1. Read p99 1.4 and 2.1 times, and **626 ms** in the worst second | S | [Reads beside a copy](#reads-beside-a-copy-again) |
| 1 million of 4 KB: after the fill; true; empty | The same | **5.9**; 1.9; 2.8. Read p99 2.4, 3.3 and **8.6** times | L | [Larger values](#larger-values) |
| Skewed writes | The same | Every row has them | | |
| Growth from 2 million to 32 | No faster than the data | Memory falls from 156 B a copy to 128. Empty disks take 0.5 s on three cores, and 4.4 on six | E, L | |

## Many small shards beside busy peers

**The problem.** On nine nodes that are 100 ms apart, a restart with 114 shards of a few records each sometimes took over 30 s to recover. We showed it in every restart by stealing a fifth of the two cores, in bursts.

**The cause.** Every peer then called itself busy. A recovery that no write awaits asked busy peers for one thing at a time, and that might be a fingerprint. So it finished five shards a second.

**The fix.** It may await a page's worth from them, of which a fingerprint or a tiny shard is a sixteenth. A full page still comes alone.

With that theft, twelve recoveries took 25 to 33 s before, and four took 3.8 to 4.8 s after. Without it, five took about 8 s before on six cores, and eight took 3.7 to 5.1 s after on two. These are debug builds, polled once a second.

**The cost.** A busy peer may get sixteen small requests at once from each recovery loop.
