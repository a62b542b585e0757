# A checkpoint for each shard

## The problem

With 32 million registers a node, three restarts with true disks kept writes away for 11 s. The whole log had to be read before any shard could recover. It was up to 1.6 times the data, and in no order by shard.

There were also three ways to drop garbage. The compactor read old segments and logged their live records again. The squeeze, for a full disk, hashed every key on the disk into a map. A rebuild made another such map. And a disk could not show that none of its frames was missing, which a salvage needs in order to keep one winner for a version.

## The options

Only the one that we chose was built. The figures for the others are arithmetic.

| Option | Why not |
|---|---|
| A log of a fixed 256 MB | Even writes touch every shard, so 4 GB would be written for each 256 MB of log |
| One file for each shard's checkpoint | 16,384 files and flushes for mostly empty shards. And a node with one large shard would need room for it twice, plus the log, so a disk that was large enough before could never free itself |
| Append each shard's changes to its own file | The least writing, but a flush for each shard at each turn of the log, and two kinds of checkpoint |
| A checkpoint supersedes all earlier segments | A segment that was unreadable, or on a volume that was mounted late, would be dropped by a checkpoint that never saw it |
| Stamps made from the table's digest | That covers settled tags, which a disk does not have, and a recovery has two tables |

We chose checkpoints in segments of 8 MiB, in the log's own format. Small shards share segments. A checkpoint names the segments that it supersedes. It is due when the log is a quarter of the data, or the folder 1.6 times the data.
One thread does this, and the same code makes good a folder that the host has changed, stores what a recovery has deferred, and replaces older formats. When room is short it also shrinks old segments to the keys that the scan has not reached, which needs no map.

A recovery defers its records only while more than 8 MiB waits for the log. To defer whenever the disk was empty would have been simpler. But then even a small cluster would serve with untrue disks, and so would a node whose disk takes no writes at all.

## Measurements

These are from a quiet machine, on 10 of its 32 AMD EPYC cores, with the old and the new build alternating. Ranges cover every run.

```sh
cargo run --release -p pawl-disk --example measure -- ./logs 1 200 32000000 64 6000 1
```

| Load | Runs | Reading and decoding | With today's table too | The first shard is ready |
|---|---|---|---|---|
| Before: 32 million | 3 | 2.6 to 3.4 s | Not measured | At the end |
| 32 million in 200 shards | 6 | 0.57 to 0.66 s | 3.3 to 6.6 s | 0.18 to 0.21 s |
| Ten shards of a million | 3 | 0.22 to 0.25 s | 1.5 to 1.7 s | 1.1 to 1.2 s |
| 100,000 in 16,384 shards | 3 | 19 to 25 ms | 58 to 72 ms | 13 to 22 ms |

The first two rows are not alike. The old run had 8-byte keys and read a log that was written past the page cache. The new one had 24-byte keys and read checkpoints that were still cached. A cold load was not measured, and cannot beat the disk's rate for 3.8 GB.

**The aim of 2 s was missed.** The disk's part is 0.2 µs of a core for each register. The rest, 0.8 to 1.9 µs, is the table's inserts, digests and new memory, and the stamp's hash.

Checkpoints of all 32 million took 12 to 16 s on their one thread. That is how long an empty disk of that size stays behind. The log alone took 3.3 to 3.8 million appends a second, where the old one took 4.4 to 7.4 million with its shorter keys. So the log is not what limits an import, which was not measured here.

**A short log costs flush latency.** Five logs shared one disk, each with 200,000 registers of 700 bytes and 6,000 skewed writes a second (`./logs 5 200 200000 700 6000 35`).

| From append to durable | p50 | p99 |
|---|---|---|
| Before, five runs | 0.85 to 0.92 ms | 1.7 to 2.1 ms |
| Checkpoints flushed every 2 MiB, three runs | 0.87 to 0.89 ms | 2.7 to 3.9 ms |
| Every 512 KiB, three runs | 0.84 to 0.89 ms | 2.3 to 3.8 ms |

A sixth run of the old build waited 120 s for the host's CPUs, and had a p99 of 12 to 14 ms.
We guessed that the size of a checkpoint's flushes was the cause, but smaller ones gained nothing that shows above the noise. The likelier cause is volume: a log of a quarter of the data has four bytes of checkpoint written for each of its own, where the compactor wrote 1.7.
`LONG_LOG_PART` in `sizes.rs` trades that against the time to load. Direct writes for checkpoints are untried.

## What failed

Every existing test of full disks passed at once. A new one, `large_shard_on_a_small_disk`, overwrites 8 MB on a 16 MB disk and kills the node meanwhile. It wedged the disk on its first run.

1. The reserve is lent while segments shrink, and a kill or a write at that moment let the log take its room for good. The writer now counts the disk as full if it would take room that the reserve lacks.
2. With 11 MB in 20 shards, two runs of four still wedged: a write that was already under way took the room. The checkpointer now waits for it. Twelve runs of 25 kills each then passed.
3. The first of those checks came before the writer had locked a volume that was swapped in, so its foreign segments were never given up. `late_volume_with_own_segments` caught that.

## What is left

- A replica stamps a new epoch when it begins to serve. Stores wait for that flush, but reads do not, so for one flush a disk still shows the epoch before.
- Nothing reads a checkpoint while the node runs. Damage inside one stays until that shard's next checkpoint, or shows at the next start.
