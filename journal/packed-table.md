# Packing records into pages

## The problem

Each record was an allocation of its own, in one of 256 hash tables. A copy of a 24-byte key and a 64-byte value took 232 B, against Valkey's 133.
Memory that one size of value had freed was no use to another, so a node with `--max-memory 128` passed 256 MiB. Growing, listing or lifting a bucket took time in proportion to the shard, under its lock.

## The rooflines

| | Floor | Why |
|---|---|---|
| Memory | About 122 B | 88 of data, a random writer of 16, a counter of 8, about 6 for the rest of the header, and 4 to find it |
| A lookup | Two dependent misses | One for the index and one for the record. Those of different keys can overlap |
| Loading | About 430 ns | Reading, decrypting and decoding take 150 (measured). The digest is a stored format that needs two BLAKE3 compressions, about 200. Two SipHashes and the first touch of memory are about 80 |

## The options

Only the last was built. The figures for the others are arithmetic.

| Design | Why not |
|---|---|
| A trie whose leaves are single allocations of a few dozen records | Size classes waste a tenth, which is all the margin there is |
| One log of pages and one index for each shard | Growth and copy-on-write are then as large as the shard |
| `hashbrown` as a segment's index | 6 to 11 B a key, one more miss, and no hash order |
| Segments of up to 4,096 keys or 512 KiB, each with its own pages and a sorted index of 5 B a key | Chosen |

- A segment is the unit of splitting, compaction and sharing, so each of those is bounded. It is compacted when a sixteenth of it is dead. A record of the same size is overwritten in place.
- Epochs and passwords are spelt out once in each segment. So a salvage lifts a segment by changing that list, and shares every page with the union.
- A changed copy of a segment still shares its pages. Otherwise a few scattered differences would double a recovering shard.
- The pages hold each register's newest record, and the side table holds the settled one while a write is under way. So scans need no merge, and a settle touches no page.
- An unsettled record adds its hash times a generator of GF(4) to the digests. A store and a settle then take one BLAKE3 each. Digests at rest, which are the ones that stops record, are unchanged.
- Keys are placed by SipHash instead of XXH3, since a segment of colliding keys could not be split.

## What it gained and cost

`cargo run --release -p pawl-core --example table -- 200 10000000 64`, and `200 400000 4096`, on a quiet virtual machine with 32 AMD EPYC cores. Old and new ran in turn, three times each. Times are in ns.
A read is a whole peek, and a write is a replica's four messages. These runs had pages of 8 KiB, and decoded each record more often than the final code does.

| | Old, 64 B | New | Old, 4 KB | New |
|---|---|---|---|---|
| An empty shard, in bytes | 29,172 | **1,834** | | |
| A read of even keys | 1,134 to 1,265 | 878 to 1,162 | **955 to 1,048** | 1,702 to 1,810 |
| With 16 prefetched | | **393 to 568** | | 1,065 to 1,228 |
| A read of Zipf keys | 640 to 773 | 636 to 845 | **470 to 589** | 1,153 to 1,562 |
| With 16 prefetched | | **379 to 512** | | 820 to 1,033 |
| A write of the same size | 3,844 to 3,937 | **2,623 to 3,178** | 3,471 to 3,913 | 3,016 to 3,777 |
| Of any size | 3,747 to 3,830 | 2,970 to 3,765 | 5,069 to 6,494 | **3,501 to 4,177** |
| Loading in a checkpoint's order | **473 to 549** | 615 to 668 | **463 to 570** | 3,258 to 3,602 |
| In random order | **571 to 633** | 1,229 to 1,343 | **544 to 713** | 2,325 to 3,032 |

**Loading got slower, and misses its roofline.** The old figures leave out the first touch of each record's memory, which happened before the timer. But with real files in random order (`pawl-disk`'s `measure`), 3 million registers took 4.9 to 7.2 s on one core, against 2.7 to 2.8.
A split hashes its records again, and a random insert moves half a segment's index. A read of a large value now copies it, where it used to share it.

### Memory, one change at a time

| Resident bytes for each register | 64 B value | 4 KB value |
|---|---|---|
| Old (200 shards) | 232 | 5,198 |
| Pages of 8 KiB (50 shards, as are the rest) | 140 | 4,657 |
| 4 KiB | 140 | 4,642 |
| 10 KiB | 140 | 4,661 |
| **7 KiB** | **133** | **4,427** |
| 7 KiB, with 200 shards | 130.5 | 4,360 |

The benchmark builds each shard twice, so the figures include one spare shard. After two million writes, half of which changed the size, the 130.5 B had become 138.4.

A real node with 3 million small registers in 20 shards held 138 B for each after an import, and 129 after a restart. The last 2 million added 131 B each.

### Giving pages back

Five nodes with `--max-memory 128` were filled, lost seven values in eight, and were filled with larger ones, six times over. An empty node had 9 to 11 MiB.
Each row is one run on a busy machine, and gives the largest node's resident memory in MiB.

| | Highest after a fill | After 15 s of rest | One node's CPU, user and system |
|---|---|---|---|
| The new table alone | 204 | 193 | |
| A thread has mimalloc purge twice a second | 186 | 167 | |
| No thread, and a purge delay of 10 ms | 174 | 179 | 16.8 and 6.9 s |
| No thread, and no delay | 163 | 150 | 16.8 and 9.8 s |
| **The thread, and no delay** | **157** | **152** | 17.9 and 11.1 s |

To purge at once costs an eighth to a fifth more CPU under this load, and saves some tens of MiB. So a node does it only within 256 MiB of its quota.

## Wrong guesses

- We took a power of two for the ideal page. The allocator seems to fit only seven blocks of 8 KiB in its 64, and that cost 5%.
- We expected huge pages to pay well. With `MIMALLOC_ALLOW_THP=1`, a lone read took 721 to 849 ns, but a prefetched one 370 to 409, and each register 8 B more. So they [stay off](huge-pages.md), and there is no `unsafe`.
- The first search for the start of a range looked up the empty key there. The property test found that this fails beside a real empty key.

## Not tried

- Loading without digests, and hashing each register once at the end. That would spare splits and overwritten records their BLAKE3. Hashing 16 records at once needs an interface that the `blake3` crate lacks.
- Encoding a reply straight from the pages.
