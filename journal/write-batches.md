# Batches of writes

**The target is missed.** A pipelined write should cost the servers 15 times Valkey's CPU, or about 32 µs. Flat batches gained no CPU. A second round, on the table, the backlog and the turns, took it from 141 µs to 104. The core alone, with no socket, TLS or disk, takes over 40.

## The result

This is `testing/benchmarks/compare.py pipelined-writes --seconds 5`, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Nine default nodes had two cores each, TLS, and 15,360 writes under way. The builds took turns. No write failed, and no answer was wrong.

| | CPU a write, µs | Thousands a second |
|---|---|---|
| `5b90293d` | 148.5, 141.4, 134.4 | 115, 121, 129 |
| `fa38ce92` | 107.8, 104.2, 93.6 | 138, 146, 180 |

**Mixed loads gained nothing that we could measure.** These are the same builds at `--scale 0.5 --seconds 4`. One run of the older build is missing, since the host took nearly three of its cores and it ran out of time. No request failed, and no answer was wrong.

| | `5b90293d` | `fa38ce92` |
|---|---|---|
| `saturated`: CPU a request, µs | 65.8, 59.9 | 65.3, 60.8, 56.3 |
| `customer`: CPU a request | 148, 144 | 152, 149, 151 |
| Its read p99 | 1,171, 1,143 | 1,145, 1,159, 1,336 |
| `mass-rotation`: CPU a request | 123, 199 | 138, 187, 127 |
| Its read p99 | 2,073, 3,459 | 2,893, 4,163, 1,539 |
| Its write p99 | 8,083, 8,471 | 7,763, 16,327, 8,039 |

The customer's load took 3% more CPU in these few runs, and we have not found out whether that is noise. A write that travels alone costs mostly packets, wake-ups and flushes, and none of those changed.

## How to count

[An example](../enclave/wire/examples/writes.rs) runs nine engines on one thread, with checks, flat batches and prefetching. It repeats exactly, so callgrind gives the same count on a busy machine.

    cargo build --release -p pawl-wire --example writes
    valgrind --tool=callgrind --toggle-collect='*::measured' target/release/examples/writes 3000 1152 3000

*The small rig* is nine nodes with one worker each on three cores of a very busy machine, with 200,000 registers and their logs in memory. Its times vary by half from one minute to the next, so only its counts mean much.

## What each change gained

| Change | By itself |
|---|---|
| [Flat batches](../enclave/core/src/protocol/flat.rs). A message is up to 16 words and a tail, and only the words that differ from the last of its kind are sent | 2,261 bytes between nodes for a write, from 4,167. No CPU that we could measure |
| [The writes under way](../enclave/core/src/table/under_way.rs) left the segments, for one map in each table. A confirm reads no segment, and neither it nor a settle hashes the key's position. Tags lost their padding, a query its box, and prefetching loads only what each kind of message reads | 207,000 instructions became 185,000. Lookups of a position fell from 27 to 12, and allocations from 38 to 25 |
| A batch is of reads or of writes, and one of writes waits its turn [as it came](../enclave/node/src/peers/backlog.rs). Members take messages by reference. A store or a settle is built once for all members. Promises are prefetched | 179,000 instructions. The example has no backlog, so the gain from leaving batches packed was not measured apart |
| A turn takes 2,048 frames of writes, not 256, while no read has come for 0.1 s | In the small rig, turns of 256, 1,024 and 4,096 gave 1.0, 0.6 to 0.7 and 0.4 packets a write, and 101 and 86, 97 and 76, and 78 and 80 µs |
| A pass through a segment loads each record eight ahead | `Records::get` fell from 2.6% of the small rig's samples to 0.8%. Checkpoints and transfers were most of it |

**The long turns do nothing for a mixed load,** whose packets leave for its reads anyway. They help imports and this benchmark. The first read after a spell with none can wait behind one such turn at each hop, which is a few milliseconds.

No rule of the protocol changed, and none knows of batches. Each message comes out as it went in, which property tests check.

## Where the rest goes

These are shares of the samples on the nodes' cores in the three runs above, of which 7 to 18% were idle.

| | Share |
|---|---|
| Workers, in our program | 53 to 57% |
| Workers, in the kernel | 10 to 15% |
| Workers, in the C library, which is nearly all `memmove` | 6% |
| Checkpoints | 5% |
| The log's writer, and catch-up | 1 to 5% each |

The largest functions are the prefetch instruction's own stalls, `memmove`, and the loop that unpacks and dispatches. Then come the prefetch's dependent loads, the promises' map, and the allocator at 2%. BLAKE3 has 2%. Nothing else in our program reaches 2%.

| In the example | Thousands of instructions |
|---|---|
| Packing, unpacking, moving and dispatching 35 messages | About 45 |
| The coordinator, of which choosing members is 10 | About 38 |
| The table | About 28 |
| 16 digests | 22 |
| Prefetching | About 16 |
| SipHash, for positions and stamps | 10 |

So no part is left whose removal would gain a fifth. The prototype's 10 µs has one table for a node, one state for a batch, and no promises. Pawl visits a member 24 times for a write and its own task 16 times, since acceptance, incarnation, decider and quorum are each record's. We think that 32 µs needs a protocol with fewer visits, and not a cheaper visit.

## Each message, questioned

| Could a write do without | |
|---|---|
| The query | No. It already goes to one other replica only |
| The notaries' confirm round, by storing there in that round | Unsafe. One notary stores, restarts and recovers from the other two, and only then does the second store. A read quorum of notaries can then miss a complete record |
| The confirm's visit, if a store exposed its record | Readers would wait through every flush, and through a stalled disk |
| The notaries' settle | They would keep two records of each register, and their digests would match nobody's. It already waits for a packet |
| The third notary's confirm | Under load its store finds a packet at once, so it replies early and is asked. [Leaving it out](patches/spare-notary-not-confirmed.patch) gave 33 messages for 35. But the simulated crowd that is too large from the start then failed its test of a zone's outage, so it lost |
| Repeated confirms | In the small rig, 5.4 went to other nodes for each write with 3,840 under way, and 7 with 15,360, where writes took half a second. Only a deep queue has them, and we left the timers alone |

## Wrong guesses

- **That a hand-written form would be much cheaper than Borsh.** Packing takes about 170 instructions, and unpacking as many.
- **That the example's time would follow its instructions.** With 17% fewer it took 44 and 48 µs, against 42 and 44 before, on the busy machine. Real nodes gained more than that predicts, but we did not time them with the table's change alone.
- **That the misses were in the tables.** The example took as long with 3,000 registers as with 200,000, and as long with huge pages, though one run of the small rig with those took a sixth less. The cold memory is that of the writes themselves: tasks, unsettled registers, promises and freed records.
- **That fewer writes under way would keep those warm.** In the small rig, 2,304 cost as much each as 15,360, and 576 half as much again, in twice the packets.
- **That SipHash of one buffer, and a fixed-size fill in packing, would save instructions.** Together they added 1,000.
- **That versioned writes were six times dearer than plain ones.** The first profiles had their logs on a busy disk, and sent their plain writes to versioned registers, which refused them.

## What was not built

These are estimates from the profile.

- **Digests that travel with the store** would save 14 of 16, or 3% of the time. They add about 100 bytes to each store, which is a third more traffic, and need a rule for a rotation of the digest key.
- **Promises that hold no record** would save about 2%, and memory under large writes. A replica would have to take the record from its table just before a higher version replaces it, at the price of another lookup for each store.
- **Handlers with no `Message` at all.** One is still built for each, in a ring that stays in the cache, and the coordinator moves a reply several times. That is at most half of `memmove`.
- **Encoding a record for the log as it is stored,** while it is warm, would save about 1.5% and add work to the workers. The log's format is as it was.

## A promise needs a limit that its coordinator knew

An early check does not show that a replica was still its node's latest process when it answered. So a promise counts only below a limit that was complete before the round began, and [the query now names that limit](../docs/protocol/conditional-writes.md#keeping-promises).

| How a coordinator learns the limit | |
|---|---|
| From its own writes, and from a refusal | A coordinator that has not written to the shard for a deadline asks twice |
| And from the settles that its node is sent | Kept. A member then knows what its replica does, and only a node outside the shard asks twice |
| From the confirm round's check, which begins after the promise | Unsafe. The record has been stored by then, and anybody may finish it |

With only the first, a race of twelve proxies on one register, 80 ms apart, failed one write in its 20 seeds. It passes with the second. Over 300 seeds, that race lost 33 of 26,000 writes without the rule, and 45 with only the first way. So it was near its deadline already.

A quiet shard takes no more rounds than a node outside it always took: a query, two rounds for the limit, and another query. The deadline for distant nodes already counts those.
