# Where the bytes of a copy go

## The problem

In 0.4.0 a 24-byte key with a 64-byte value took 144 B at 8 million registers, against Valkey's 134. With 4 KB values memory was 7% over the data, against a target of 5%. About 100 MB of each node was unexplained.

## The result

`recovery.py --cases memory`, once for each row, with five nodes of three cores and their folders in memory. The nodes were idle after the fill. **32 million registers were not run again.**

| Resident bytes for a register | 0.4.0, [earlier](large-recoveries.md#memory-beside-valkey) | Now | Valkey 9, in the same run |
|---|---|---|---|
| 8 million of 64 B | 143 to 144 | **129** | 134 |
| 1 million of 4 KB | 4,407 to 4,426, with 900,000 | **4,266 to 4,272**, or 3.7% over | 5,249 |

A pipelined read through the library costs the nodes 2.67 to 2.89 µs, against 2.63 to 2.79 for 0.4.0 in turn (`cost.py`, three runs). That cannot exclude a loss of a few percent. Reads and loads of 4 KB values alone were not timed.
With `--max-memory 128` and changing sizes a node holds 147 MiB at most, where it held 145.

## The account

A temporary build walked the allocator's heap with `mi_heap_visit_blocks`, and asked `mincore` what was resident. Blocks are attributed by their size class. Each column is one node of 8 million registers with 16 cores, in MB. All have the shorter head, which by arithmetic saves 26 MB.

| Live; resident | Pages of 7 KiB, index in a vector | Index in blocks, pages of 28 and 2 KiB | **Index in blocks, pages of 2 KiB** |
|---|---|---|---|
| Pages, and the pointers to them | 946; 968 | 936; 1,015 | 951; 955 |
| The index | 46; 72 | 33; 34 | 33; 34 |
| Segments' digests and headers | 5; 8 | 6; 7 | Among the pages, about 7 |
| A running checkpoint's buffers | 25; 19 | 24; 19 | 24; 25 |
| Every other block | 25; 68 | 19; 42 | 19; 37 |
| Outside the heap, with the program | 18 | 25 | 20 |
| All that is resident | 1,153 | 1,142 | 1,071 |

The floor of this layout is 120 B: 88 of data, 16 for the writer, 9 for the counter and the time, 3 for lengths and the shape, and 4 in the index. Pages and segments add 3.4 B, and the rest does not grow with the data.
Most of "every other block" is the allocator's page for each thread and size class, which one live block keeps.

## What changed

- **The index was the largest waste.** All segments grow in step, so their vectors crossed each size class together. The last 112 of them, with 1.4 MB, kept 22 MB resident. Entries now take four bytes, in blocks of 1 KiB.
- **Pages are 2 KiB, and eight share a reference count.** Filling 300 MB with blocks of one size, mimalloc wasted 0.2% at 1 and 2 KiB, 1.8% at 3.5 and 7, about 7% at 4, 5, 6, 8 and 10, and 1.0% from 12 to 28. A head must stay within a page, so a segment with long keys takes pages of 16 KiB.
- **The head is 28 B, from about 31.** It also no longer varies with a write's delay, which made values of one size leave dead bytes.
- **Event loops give their buffers back after a load,** as they did after an erasure. Alone that won 30 MB.

Checkpoints were given smaller buffers at the same time, and the result includes that.

## Values that change size

These forced a compaction of the whole segment, under the shard's lock, about once in 30 writes. A record now takes the tightest hole. If none fits, a few neighbours slide together first.
[The test](../enclave/core/src/table/tests.rs) changes the size of a value about 10,000 times, in one segment of the customer's mix:

| Holes merge once this part is dead | Compactions | Bytes of the stretch that slides, for a write |
|---|---|---|
| No holes are filled, by a model | About 300 | |
| Never | 104 | 0 |
| 1/24 | 46 | 1,480 |
| 1/32 | 31 | 2,707 |
| **1/48** | 19 | 3,975 |
| 1/128 | 21 | 4,385 |

## What failed

- [Large pages with a tail of small ones](patches/two-sizes-of-page.patch) had the fewest live bytes, and lost 79 MB to free blocks in the allocator. The tails also grow in step.
- Sliding records fills padding that was never counted as dead. The test against a plain map found the count going below zero.
- We did not build a list of writers for each segment. It would save about 11 B for a stock client's write, but nothing for the library's plain writes, and less as coordinators restart.
