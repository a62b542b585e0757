# Storage: one sealed log for each node

A node keeps every record in memory and reads its disk only at start. So the disk has three jobs:
flush a write in a millisecond or two for little CPU, take gigabytes quickly during recovery, and
open whatever the host hands back. `enclave/disk` does this with append-only segments.

## Why not redb or fjall

We did not benchmark them; they were ruled out on fit. Both are built for lookups on disk, which we
never do, and pay for that in page writes or merges. Neither encrypts, and keys would need hiding
as well as values. Above all they assume that their files are their own, so we would be parsing a
hostile host's bytes with code that was not written for it, where a bad page can cost the whole
store. Here nothing is decoded until it is authenticated, except a frame's length, and one bad
byte costs one frame of about 64 KB at most (or its segment, if it is in the 60-byte header).

## Making a flush cheap

Five logs on one ext4 virtual disk, each taking 6,000 writes/s of 700 B. Latency runs from `append`
to durable. CPU is that of one writer thread, as a share of a core. Ranges cover three runs of 3 s.
Other work shared the disk, which makes p99 vary widely from run to run.

| Writes | Flush spacing | CPU | p50, ms | p99, ms |
|---|---|---|---|---|
| Plain append | none | 25-28% | 1.0-1.2 | 3.2-4.9 |
| Plain append | 1 ms | 19-23% | 1.2-1.3 | 2.2-2.4 |
| Zeros ahead | 1 ms | 12-16% | 0.9-1.1 | 1.9-7.1 |
| Direct | 1 ms | 16-19% | 1.1 | 1.8-5.4 |
| Direct, zeros ahead | none | 22-24% | 0.7-0.9 | 1.4-2.9 |
| Direct, zeros ahead | 0.5 ms | 20-24% | 0.7-0.8 | 1.7-16 |
| Direct, zeros ahead | 1 ms | 12-14% | 0.8-1.1 | 1.7-6.8 |
| Direct, zeros ahead | 1.5 ms | 8-10% | 1.1-1.3 | 2.1-2.7 |
| Direct, zeros ahead | 2 ms | 8-9% | 1.4-1.5 | 2.7-2.8 |
| **Direct, zeros ahead, no `fstat`** | **1 ms** | **8-10%** | **0.8** | **1.6-33** |

"Zeros ahead" pads a write that grows the file to 256 KB, so that the next sixty or so only
overwrite and have no metadata to flush. In a bare write loop (one run each, direct, 1 ms) a flush
cost 165 µs of CPU when appending, 127 µs after `fallocate`, 98 µs when overwriting and 96 µs with
`O_DSYNC` as well. Recycled segments would also overwrite, but need a pool and leave stale frames
that look like damage. Zeros ahead gets the same from three lines.

The surprise was `fstat`, called after each flush to notice a deleted file. It cost a quarter of the
writer's CPU, most likely because Linux updates an inode on the first write after its times were
read. `access` did not have that cost, but [missed a file that was replaced](bug-writes-to-replaced-file.md). The writer now asks `statx` for the inode alone.

## Bulk

| Three logs of 2.4 GB at once | Fill | Load straight afterwards |
|---|---|---|
| Through the page cache | 12.0-12.3 s | 0.25-0.40 s, from the cache |
| **Direct** | **3.2-3.8 s** | 2.4-2.9 s, from the disk |

Recovery after a rack event has ten seconds, so this decided for direct writes. Their price is that
a restart reads from the disk, as it would anyway after a power cut. One log of 2 million records
(1.7 GB) loads in 1.0 s from the disk and 0.22 s from the cache. These times leave out the node's
own indexing. A file system that refuses direct writes gets ordinary ones.

## Compaction

The oldest segment is read back, its live records are appended again, and it is deleted once they
are durable. This starts at 1.6 times the live data and doubles its speed for each 0.06 beyond,
since a fixed speed is either too slow for a mass rotation or too rough for ordinary load.
Five logs of 300 MB, Zipf 0.99, two runs each:

| Writes/s for each log | Run | Peak size over live data | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|---|
| 6,000 | 65 s, the last 25 compacting | 1.74 | 0.8-0.9 | 4.0-4.9 | 16-53 |
| 40,000 | 14 s | 1.92-1.95 | 1.1 | 5.3-8.1 | 8-18 |

That p99 leaves little of a 5 ms write for the network. Two runs at 6,000/s with 75 MB logs gave a
p99 of 3 ms and of 43 to 49 ms. We suspected deletions, which take 2 to 16 ms on
this disk, but in two traced runs the longest stalls mostly came when nothing was being
deleted. The disk was shared, and the figure should be taken again on a quiet one.
A tiny store overshoots under heavy load: 1.7 MB at 40,000 writes/s peaked at 6.3 MB.

Two copies of one record, left by a crash in mid-compaction or by mixed snapshots, both look live.
If a pass over the log moves a quarter more than the live data, the node [squeezes](bug-log-outgrows-disk.md) the earlier copies out.
If a segment turns out damaged, missing or replaced, it logs from memory what the segments lack, and then moves and deletes them one at a time.

## What the host leaves behind

- A segment that does not open may be another node's only copy, in the wrong folder by mistake. It
  stays in place, so that swapping the folders back undoes the mistake, and is deleted once the
  node has run for a day. It goes sooner only if [records are waiting for its room](bug-foreign-disk-never-heals.md).
- A segment too short for a header is deleted at once. Anything else is counted and left alone.
- Every segment is flushed at load, and the folder too, because recovery takes loaded records as
  being on disk. At first only the newest was, on the argument that the last run had flushed the
  others. But a folder that was just copied into place has been flushed by nobody. The independent
  check copied the folders back, let the nodes recover, cut the power and salvaged, and lost
  acknowledged writes in 1,018 registers. A restart from a fresh copy now waits for that flush.
- A full disk stops compaction too, since it must write before it deletes. The node then
  [shrinks the segments where they are](bug-log-outgrows-disk.md).

To measure again:
`cargo run --release -p pawl-disk --example measure -- /tmp/logs 5 400000 700 6000 65`.
The rejected rows were temporary edits to `segment.rs` and `writer.rs`.
