# Batches of writes

**The target is missed.** A pipelined write should cost the servers 15 times Valkey's CPU, or about 32 µs. Flat batches took nearly half its bytes, and no CPU that we could measure.

Unless it says otherwise, a figure is from nine default nodes in three racks, with TLS, 200 shards and 200,000 registers of 64 bytes. They had one worker each and shared three cores, and their logs were in memory.
The host took up to half of those cores, so only counts and shares mean much.

## Where the time goes

This is a worker's time under pipelined versioned writes, before the changes. The kernel has a quarter to a third of a node's.

| | Share of the workers' samples |
|---|---|
| `memmove` | 11% |
| Dispatch and prefetching, mostly waiting for a replica's header, a segment's unsettled registers or a task | 13% |
| The allocator, mostly the miss on its free list. A member allocates three times for a store | 8% |
| Promises | 3.5% |
| Decoding, encoding and the set of owed replies | 5% |
| BLAKE3 | 2% |

No caller has over an eighth of `memmove`. The largest are the moves of a frame, of nearly 300 bytes, into and out of the inbox, and TLS's copies.

Callgrind counted the core alone, with 90 shards, nine coordinators and no sockets. A versioned write took 156,000 instructions, in 37 messages between nodes.

| | Thousands of instructions |
|---|---|
| Encoding, decoding and moving messages | About 35 |
| The coordinator, of which choosing members is 10 | About 38 |
| The table | About 32 |
| 16 digests | About 24 |
| SipHash, for positions and stamps | 10 |
| Promises, and the replica's dispatch | About 11 |

## What was built

[A batch](../enclave/core/src/protocol/flat.rs) is one frame with consecutive messages of reads and writes, of any shards. A message is up to 16 words and a tail, and only the words that differ from the last message of its kind are sent.
A further `Confirmed` takes 11 bytes. Each message comes out as it went in, so no rule of the protocol knows of batches, and a property test stands in for the simulator.

| Change | What it gained |
|---|---|
| Flat batches | 2,261 bytes between nodes for a write, from 4,167. With TCP, TLS and the client: 3,115 to 3,400, from 4,471 to 4,915. Packing takes as many instructions as Borsh did |
| A settle looks up no promise while nothing is reserved. Replicas' headers and unsettled registers are prefetched for 16 messages together, and a reply to a write loads only the start of its task. Sets of nodes are bits. Owed replies are hashed. The log's next batch begins with room | Not measured apart, and nothing that the runs below can show |

| Three runs of 3 s, in turns | Before | With both |
|---|---|---|
| CPU for a pipelined write, µs | 300, 215, 201 | 272, 222, 214 |
| Its segments; wake-ups | 1.2 to 1.5; 0.4 to 0.5 | 1.3 to 1.5; 0.5 |
| At 1,500 writes a second: CPU | 1,084, 962, 1,024 | 996, 1,050, 1,069 |
| Segments; wake-ups | 15 to 17; 4.4 to 5.2 | 13 to 18; 4.1 to 5.3 |

The two builds may also differ by one change to the choice of a read's members. The last rows include what an idle cluster spends. Those nodes were short of cores, so their writes shared more packets than a lone write would.
The core took 153,000 instructions afterwards. That includes the path of a reply through the early checks, which came between the two counts.

## Wrong guesses

- **That a hand-written form would be much cheaper than Borsh.** Packing takes 160 instructions, and unpacking about as many. The cost is in building and moving a `Message`, which both forms do.
- **That versioned writes were six times dearer than plain ones.** The first profiles had their logs on a busy disk, and sent their plain writes to versioned registers, which refused them.

## What was not built

The prototype has one table for a node and one state for a batch. Pawl has a replica for each shard and a state for each write, and visits both for each message. A cheaper frame leaves all those visits, so the rest of the gap needs these:

1. **Handlers that read a batch in place.** `Replica::receive` and the coordinator would take borrowed views, and no `Message` would be built. That is most of the 35,000 instructions, and much of `memmove`. The simulator's scripts hold up single messages, so it would have to split batches.
2. **A confirm or a settle by a batch's number.** A member would keep a handle to each record that it stored. Segments are split, compacted and shared with checkpoints meanwhile, so the unsettled registers must first move out of them, into one slab for each table. That also saves an allocation.
   Each record must still be checked against its shard's epoch, membership and incarnation.
3. **Digests that travel with the store.** Every member hashes the same two records, so the coordinator could send the results, with the name of its digest key. That is 2 digests for 16, at about 100 bytes a store.
4. **Shorter promises.** A versioned write leaves an entry of about 300 bytes and its record at five replicas, for up to two seconds, and both are cold when they are freed.

The log's format did not change. Its writer had 3 to 7% of the time.

## A promise needs a limit that its coordinator knew

An early check does not show that a replica was still its node's latest process when it answered. So a promise counts only below a limit that was complete before the round began, and [the query now names that limit](../docs/protocol.md#keeping-promises).

| How a coordinator learns the limit | |
|---|---|
| From its own writes, and from a refusal | A coordinator that has not written to the shard for a deadline asks twice |
| And from the settles that its node is sent | Kept. A member then knows what its replica does, and only a node outside the shard asks twice |
| From the confirm round's check, which begins after the promise | Unsafe. The record has been stored by then, and anybody may finish it |

With only the first, a race of twelve proxies on one register, 80 ms apart, failed one write in its 20 seeds. It passes with the second. Over 300 seeds, that race lost 33 of 26,000 writes without the rule, and 45 with only the first way. So it was near its deadline already.

A quiet shard takes no more rounds than a node outside it always took: a query, two rounds for the limit, and another query. The deadline for distant nodes already counts those.
