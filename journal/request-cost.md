# What a request costs

## The problem

With deep pipelines, a read cost the servers six times Valkey's CPU, and a versioned write on nine nodes cost 150 µs. One thread did all of a node's writes.
The targets were twice Valkey's for a read, a third of the library's 4.4 µs, a quarter of the write's cost, and 300,000 writes a second. **None of them is met.**

The changes since `3fe51b93` had also made requests dearer. This is `testing/benchmarks/cost.py` on 32 cores of an AMD EPYC: nine nodes of three cores with notaries,
200,000 keys, and three runs of 2 s, in turn. Times are µs of CPU for a request. The hypervisor stole up to 6 cores during the writes, and 12 to 15 in the last run of the two new builds.

| | `3fe51b93` | With leases, promises and the packed table | The same, with two write loops |
|---|---|---|---|
| A read: the servers | 2.7, 3.6, 3.7 | 4.2, 4.0, 6.4 | 3.7, 4.2, 3.4 |
| The library and the load generator | 3.6, 4.9, 4.9 | 5.1, 4.9, 7.6 | 4.5, 5.3, 4.2 |
| A versioned write: the servers | 115, 125, 122 | 187, 164, 220 | 158, 160, 219 |
| Thousands of writes a second | 128, 109, 113 | 64, 77, 44 | 118, 110, 58 |

## The rooflines

These are estimates, from the counts that [the cost test](../enclave/core/src/cost.rs) pins. They assume 0.1 µs for a cache miss or a BLAKE3 block, 0.2 µs to encode, decode and
dispatch a message, and 0.5 ns to encrypt, copy and decrypt a byte.

| | Work | Floor |
|---|---|---|
| A read | 2 prefetched lookups, 4 messages, 568 bytes | 0.8 µs for the servers, and 0.6 for the library |
| A versioned write, with notaries | 8 cold lookups of 4 misses, 16 digests of 2 blocks, 42 messages, 4,792 bytes | 17 µs, before any system call or flush |

So a quarter of 150 µs is about twice the floor of this protocol.

## Several write loops

A node now has a write loop for each core but one, up to eight. Each has its own coordinator, and its own links to the peers' loops of the same number.
A fixed division would spread a light load's messages over more packets. So the first loop has every shard until its turns grow long, by the rule that already calls in workers.
The rate rose by a third to four fifths with the second loop. Each loop takes files for its links: among 100 nodes, a node of four cores has room for 400 fewer clients.

## Each change alone

The machine was too busy for times. These are instructions for a request, counted by callgrind in the cost test's cluster with notaries, built for release.
They cover the library's core, the coordinator, the members and the codecs, and leave out sockets, TLS, threads and the disk.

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

With all of them, `cost.py` gave these ranges over three runs of 2 s. Five nodes with 100,000 keys shared four cores of a very busy machine, with under 0.2 cores stolen.
A read is cheaper than in the release. A write is not shown to be, and this build has not been timed on a quiet machine.

| µs of CPU | `3fe51b93` | Now |
|---|---|---|
| A read: the servers | 5.0 to 6.7 | 4.4 to 4.7 |
| The library and the load generator | 4.8 to 7.7 | 5.2 to 6.3 |
| A versioned write: the servers | 133 to 163 | 137 to 210 |

## What failed

- **Hashing a stamp's input in one call** added 431 instructions to a write. The copy cost more than the streaming hasher.
- **Fat LTO** gained 11% on a read and 8% on a write, where one codegen unit with thin LTO gained 10% and 7%. It was not worth a link on one core.
- **Keeping the client's quorum until its calls left** let it ask a node that had since fallen silent, which a test caught. It is now kept only while the time is the same.
- **Giving Valkey an I/O thread for each core that it may use** made a read cost it 13 to 62 µs where nodes shared cores. It now gets one for each core of its own.
- **We expected a few hot spots, and there are none.** In a write's instructions, copying is a seventh, BLAKE3 about an eighth, and nothing else over 4%.

## What is left

In a profile of real nodes on the busy machine, the kernel had 29% of a write and 22% of a read, copying 8% and 7%, and the allocator 7% and 8%. We did not try these:

- **One frame for each step of many writes.** Frames already share packets and TLS records. A message is 240 bytes in memory and is moved several times, so short ids would help. But a confirm
  that names only its store needs a table of stores at each member, which changes the protocol.
- **Encoding a peek's reply straight from the page,** which would save its only allocation and a copy.
- **Sending a small value from one replica only.** That saves a quarter of a read's bytes, but costs a round trip whenever that replica is behind.
- **One digest for a write in place of two.** A member hashes the old record again to take it out of the digest, since keeping that would take 48 bytes a register.

## The customer's load, beside the last release

Nine nodes with 90 shards and default settings took `pawl bench --preload --merchants 100000 --connections 2000 --rate 126000 --duration 15`, on 32 cores, with the two builds in turn.
The host held the cores back for much of the time, so the latencies settle nothing. The first pair of runs could not send all their load. Every history was linearizable.

| Runs 1 to 4 | `3fe51b93` | `d5b9548e` |
|---|---|---|
| Read p99, in ms | 5,140; 39; 3.1; 1.7 | 4,772; 140; 69; 43 |
| The nodes' CPU for a request, in µs | 141; 107; 110; 102 | 112; 122; 131; 132 |
| CPU-seconds lost to the host | 628; 122; 26; 3 | 332; 115; 47; 23 |

At a like loss to the host, the new build had the higher p99 and used about a fifth more CPU. That is probably a regression, and it has not been profiled.
