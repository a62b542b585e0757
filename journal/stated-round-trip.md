# Stating the round trip between sites

**The problem.** Every request had 1.8 s. With [over 240 ms between the sites](bug-distance-taken-for-silence.md), writes ended `UNCERTAIN`.

**What was chosen.** `pawl plan --round-trip-ms` puts the figure in the manifest, and a node's welcome gives it to the library. A request has 1.8 s and twelve round trips.
A client waits six more before it gives a write to a second node. The other timers measure their own round trips, or are long enough up to 600 ms, which is the limit.

These are from `testing/bugs/mended/distant_writes_run_out_of_time.py`: eight nodes and a proxy, all that far apart, and 120 requests from 20 clients.

| Deadline | Failed at 400 ms | At 600 ms |
|---|---|---|
| 7.5 round trips, which is 1.8 s at 240 ms | 44 | 44 |
| 4.5 s | 4 | Not run |
| 1.8 s and 12 round trips, with the later second copy | None, in 11 runs | None, in one |

**The wrong guess** was that a write through the library takes five round trips. A versioned one took 5 to 8 once its links were open. The first took 9 to 13, since its coordinator had to dial, and to raise the shard's limit.

**Options that were not built.**

- **Slowing the nodes' clock,** so that every timer stretches at once. The clock also ranks writes, and is compared with the clients'.
- **A deadline that follows measured round trips.** A stock client's timeout must exceed it, so it has to be known beforehand. A host could also stretch it.

**What is left.** The figure cannot be changed after `plan`. A coordinator keeps an announced write's query for only 100 ms, so a distant write gains nothing from it. Faults were not played at such distances.
