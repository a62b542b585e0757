# Independent testing of transfers, covers, status and write loops

The new [transfer](transfer.md), the packed table, clients' covers, status by changes and the divided write loops were tested on real processes, each node in its own network namespace.
The runs shared three cores of a very busy machine. None gave a wrong answer, lost an acknowledged write or halted a shard unexpectedly.

## What was found

**A checksum could hide the value of a bare tag.** This came from reading the code. A member sends no checksum for a bare tag, but a whole register in the same range may have the same 16 bits.
Both sides then counted the bare tag as shared, and their fingerprints agreed, since those cover only tags. A recovery from two witnesses missed 13 of 30,000 values.
A bare tag now never counts as shared, so the fingerprints differ and the whole range is fetched. Only disks of release 0.2 have bare tags.

**A salvage after an earlier one was slower than in the last release.** Five nodes held 150,000 versioned registers in two shards. The builds ran side by side, twice.

| Salvage | `3fe51b93` | `1d57c7a1` |
|---|---|---|
| True disks | 0.3 s | 0.2 and 0.3 s |
| Three disks from before that salvage | 1.0 s, under 1 MB moved | 8.2 and 9.0 s, 2 MB |
| The same three disks again | 4.1 s, 275 MB | 9.9 and 10.1 s, 413 and 423 MB |

The first guesses, old disks and the lift, were wrong: true disks were as slow, and the nodes were idle. A member that looks for lifts to undo reports as one that lacks witnesses,
so its node polled it only twice a second. It now gets its turns. In one run of debug builds side by side, that took the last two rows from 9.2 and 9.9 s to 1.1 and 4.0 s. The last still moves more bytes than the release.

## Transfers

Five runs had 200,000 to 300,000 registers in one to three shards. One had notaries, and one had links of 150 Mbit/s. Each write gave its register a new size of up to 4,096 bytes, or deleted it.
Every reply was checked against what had been sent and acknowledged. After a recovery from replicas, all but two recovered ones restarted empty. Every register was read after every second step.

| What | Count |
|---|---|
| Acknowledged writes | 1,590,941 |
| Reads checked | 6,004,679, of which 5,799,972 in full comparisons |
| Restarts on true, old, empty and other-epoch disks | 24, 21, 99 and 62 |
| Faults during a recovery: a witness killed, restarted, paused, cut off, lossy or reset, or the member restarted | 42 |
| Stops with a resume, and salvages | 6 and 9 |
| Retirements, and restarts during them | 3 and 8 |

As a control, a salvage with all five disks rolled back was caught as stale reads.

## The rest

| Subject | What was tried | Result |
|---|---|---|
| Covers | 40 proxies on 15 nodes that took 28 clients each, so most kept 6 nodes and some 3. A zone died and returned empty, another froze, two nodes were retired, and a user was removed | 2,734 races for a version, none with two winners; 5,468 right reads; no failed request. The removed user's 12 requests were refused |
| Catch-up | 30 nodes. A member missed 1 to 3,000 writes and then saw no traffic, 6 times | Its counts of registers and bytes matched within 5.2 s |
| Resets | A write held through a reset at a node that holds no shard, 6 times, 3 with that node cut off | All refused |
| Halts | Every member restarted, twice | All 30 nodes said `CLUSTERDOWN`, and served after the salvage |
| Write loops | Pipelines of 600 commands on 150 keys, in bursts that kept two loops at work, with 6 users removed meanwhile | 146,309 reads in order, and no write after a removal |

Hashes in a transfer, distant links, leases, and more than two write loops were not tried.
