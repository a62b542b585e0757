# Copying a shard by a tree of fingerprints

## The problem

A transfer compared 256 fixed buckets, listed every key of those that differed, and fetched 96 records a round trip, with one page in flight.
With 32 million registers a node, a true disk moved 1.8 GB to learn 16 MB, and writes returned 11 s after three restarts, or 21 s with empty disks.
A 40 MB shard took 12 s across a round trip of 100 ms. Those figures are of `3fe51b93`.

[The protocol](../docs/protocol.md#transfers) describes what replaced it.

## Options

Only the chosen ones were built. The others' figures are arithmetic.

| At a range of about 50 keys that differs | Bytes, besides the record of 152 | |
|---|---|---|
| List keys and tags | 5,400 | Far over the goal of five times the change |
| Descend to single keys | About 220, and three more round trips | Both members hash every key at each step |
| Send 64-bit checksums | 400 | An answer would rest on 64 bits, where all else has 128 |
| **Send 16-bit checksums, and check one fingerprint** | 140 | A collision costs the whole range once more, and tests meet collisions without help |

| Where a cached record waits | |
|---|---|
| Copy it to the proven table when a witness names it | A second load, and a second copy of the shard, since packed tables share only whole segments |
| **Begin with a copy of the cache, and take out what is not confirmed** | The tables share their pages. It needs a set of unconfirmed ranges |

## What was measured

A shard of 60,000 registers of 147 bytes, from `cargo test -p pawl-core --test replica differences -- --show-output`:

| One register changed in | 1 | 10 | 100 | 1,000 | 3,000 |
|---|---|---|---|---|---|
| Bytes of pulls and pages, over bytes changed | 1.10 | 1.33 | 2.33 | 3.20 | 3.83 |

Each further factor of four adds about 0.5, so a change of less than one register in some tens of thousands misses the goal of 5. On real nodes, with 100,000 registers of which 1% changed, all loopback traffic was 3.1 times the change.

Pipelining alone takes an empty member through 130 pages in under 16 round trips. Without it they take 130.

Across 100 ms, through relays in Python, on four cores of a busy machine, from the restart of three empty nodes to the first write:

| | 60 MB | 40 MB |
|---|---|---|
| No pipelining from a busy witness | Over 10 s | |
| A busy witness's link is kept full | 3.0 to 3.1 s | 3.0 to 3.3 s |

The two sizes take as long, so the time is round trips and not bytes. About a second goes on starting, handshakes and the first reports, and seven round trips on opening the window.

### With 32 million registers a node

Independent testing ran `testing/benchmarks/recovery.py --registers 32000000 --seconds 25 --keep FOLDER` on `4e700f5f` four times, with the cases `true empty`, `old catch-up`, `true empty` and `old`.
Five nodes had six cores each of a 32-core AMD EPYC machine that ran nothing else, and shared one disk and a warm page cache. The load was 10,000 reads and 6,000 writes a second.

| Three nodes restart with | Writes back | All ready | Read p99, median second | Worst second | Failed reads |
|---|---|---|---|---|---|
| True disks, straight after the fill | 14.4 s | 14.3 s | 560 ms | 1,196 ms | 5,402 |
| True disks | 7.7 s | 7.6 s | 661 ms | 1,086 ms | 1,940 |
| Old disks | 8.0 s | 8.3 s | 665 ms | 1,085 ms | 1,837 |
| Old disks | 8.5 s | 9.0 s | 645 ms | 1,113 ms | 2,075 |
| Empty disks | 18.1 s | 25.0 s | 344 ms | 1,144 ms | 11,367 |
| Empty disks | 19.1 s | 26.5 s | 428 ms | 1,090 ms | 11,111 |

- The checker found no violation in 3.27 million operations, on about 205,000 registers a case. No reply was corrupt, every read-back finished, and the nodes ended each case with 160 million copies.
- **Empty disks miss the goal of 10 s,** and so did one run with true disks. The run that held the fill and the first and fifth rows lost 290 CPU-seconds to the host in 249 s. The others lost 16 or fewer.
- **Reads suffer during a recovery.** Their p99 was about 1 ms before each restart. In a further run with empty disks, all 6,017 failures were `TRYAGAIN`. The cause is not known.
- One node that lacked 1% of the writes caught up with 115 MB on loopback, which is 2.4 times the change.
- A restarted node's memory peaked at 133 to 140 bytes a register. A stop took 0.8 s, and a resume 7.8 to 10.0 s. The cluster took up to 27 GB of disk.

[A later page](large-recoveries.md) has the cause of those failures, and the figures since.

## Rooflines

- **Catch-up.** With one change in *n* keys, a tree of four parts costs about 73 bytes for each of log4(*n*/50) levels, and the leaf 140. For *n* = 1,000 that is 3.1 times the record, against 3.2 measured.
- **An empty node.** Decryption, hashing and indexing allow about 2.5 million registers a second on a core. Writes need two of the three nodes, which is 64 million registers, or 26 core-seconds and 9.7 GB. The two witnesses then need 4 Gbit/s each to meet 10 s.
- **Distance.** A link has up to 48 pages of 64 to 128 KB in flight, so 30 to 60 MB a second at 100 ms. Linux's default send buffer of 4 MB allows 40.
- **A move.** Four pages every 4 ms allow at least 430,000 such registers a second.

## What failed, and what is not known

- The first version sent a busy witness one pull at a time. But a transfer that fills a path makes the queue by which nodes call themselves busy. It ran for half a second, crawled for three, and so on. Now only a witness that sheds requests gets one at a time.
- **The first run with 32 million registers failed.** That attempt with `testing/benchmarks/recovery.py` filled and stopped that cluster, and resumed it. Then, in one of the restart cases, writes were still failing at the end and the load reported a failure.
  The output was cut, so it does not show whether that was a failed read-back or a wrong answer. We guessed at a full disk. The other runs were lost to a wrong port in the command.
  Independent testing got the same symptom with `--seconds 12 --cases empty` and 59 GB free: in both runs the last write failed 17.7 s into a load of 16 s.
  This time it was a failed read-back, with no violation in 249,847 operations. The recovery outlasted the load, one register got `TRYAGAIN`, and the read-back gives up after a pass that gains nothing. At this size, use `--seconds 25` or more.
- At a pace of 8 ms, a move of shards of 10,000 ran at 20,000 registers a second, which is half a second for each shard that moved. A large shard's move has not been timed.
- With all nodes on four shared cores, the p99 of reads during a recovery was 2 to 350 times the healthy one.
- A shard is copied from one witness at a time, though different shards use different ones. Near by, the limit should be the member's inserts under the shard's lock, so a second source was not built.
