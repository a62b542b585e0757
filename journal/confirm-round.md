# The confirm round against crash vectors

A replica can acknowledge a store, restart, and recover from peers that the record has not reached.
If its old reply still counts, the write ends up on too few replicas and a read can miss it.
There are two known cures. We built both: the confirm round at `86e36b3`, and crash vectors as the one
commit on top of it, `1766211`. That commit is in the history, undone by the merge that follows it.

## The options

**Confirm round.** With W store replies in hand, the coordinator asks each sender whether it is still
the same incarnation. Incarnations are random numbers and need no order. Every write pays a round.

**Crash vectors**, after Michael et al. and TEE-Rex, in our own rendering. Each replica remembers the
latest *generation* of every other and puts that vector in its store replies. A reply is void once
another reply knows a later generation of its sender. Writes save a round, and restarts pay instead:

1. *Learn.* No counter survives a restart, so ask R serving replicas for the highest generation taken.
2. *Reserve* the next one on a write quorum. Otherwise an incarnation that dies half-way can leave a
   generation above its successor's, whose replies then never count beside those that carry it.
3. *Announce* it to a write quorum. Only then read from witnesses, and tell each of them too.

Recovering replicas must count in these quorums, or three that restart together wait for each other.
They have no generation yet, so steps 2 and 3 each end with a confirm round. That makes five rounds.

Without a confirm, a store reply is the last word that a replica has on a write, so it must show the
record as `exposed`. To be fair to the variant, it does so only once its flush ends and the reply
leaves. Reads still meet writes that wait for the *other* replicas' flushes.

## In the simulator

`cargo run --release -p pawl-sim --example costs` at `1766211`; for the left column, copy
`examples/costs.rs` and `tests/testbed` to its parent. One shard, W = 4, 100 to 300 µs a message, no
CPU cost. The load is 20,000 requests/s, 5% writes, Zipf 0.99 over 1,000 registers. That is some 30
times the customer's mean for a shard, so the read figures are those of a hot one.

| | Confirm round | Crash vectors |
|---|---|---|
| Messages for a write | 33 | **25** |
| A lone write, 2 ms flush | 3.73 ms | **3.20 ms** |
| Reads that need more than one round, 0.2 ms flush | 1.2% | 1.3% |
| the same, 2 ms flush | **1.2%** | 3.1% |
| the same, 20 ms flush | **1.0%** | 21.6% |
| Reads that finish another's write, and so wait for disks, 20 ms flush | **0.0%** | 11.5% |
| Registers unreadable with three replicas off, 0.2 ms flush (mean of 200) | **0.5** | 0.8 |
| the same, 2 ms flush | **0.7** | 3.4 |
| the same, 20 ms flush | **2.2** | 25.3 |
| Recovery of an empty shard, three restarted | 0.9 ms | 4.4 ms |
| One restarts while one is off | recovers | recovers |
| One restarts while two are off | **recovers** | waits for one of them |
| Three off; one returns, a survivor restarts, the other two return | **heals** | halts, for the operator |
| Lines in `enclave/core/src` | **3,595** | 3,768 |

The halt follows from the row above it. The first replica back cannot announce itself, so it cannot
become a third witness, and the shard stays one restart from halting until a second one is back.

With W = 3 the two agree on all six recovery cases tried, and neither left a register unreadable with two
off. A write takes 31 messages against 25, and at a 20 ms flush 0.9% of reads repeat against 18.8%.

## Is the variant right?

It passed 300,000 seeds, of which three in nine draw W = 4 of 5 and two in nine W = 3. On real
processes, the customer's load at a tenth of its size gave a clean history of 155,406 operations.
We also removed each rule in turn. The scripts are that commit's `testing/sim/tests/crash_vectors.rs`.

| Rule removed | Script | Up to 40,000 seeds |
|---|---|---|
| Announce to a write quorum (only witnesses are told) | **A write is lost.** A stores, restarts, recovers from B and E. B restarts and recovers from C and D, who never heard of it. B, C and D store; a read at A and E misses | Seed 2345: a complete record is on too few disks |
| Tell each witness | **A write is lost.** A, C and D store. A restarts, announces to C, D and E, and recovers from B and E. B stores | Not found |
| The coordinator compares vectors | **A write is lost**, in the run above | Found |
| Reserve before announcing | With one other replica off, a write is not acknowledged | Not found |
| Confirm the reservation and the announcement | None written; this rule rests on argument alone | Not found |

## Wrong guesses

- That announcing to a write quorum is enough. The one replica that it misses can be the very witness
  that stores late, while the rest replied before they heard. We saw this while writing the argument;
  40,000 seeds did not.
- That crash vectors do away with the confirm round. Ours only moves it from each write to each restart.
  A scheme that orders recovering incarnations some other way might drop it; we did not find one.
- That the cost would be in recovery time. It is a few milliseconds. The cost is in reads, which come
  to depend on the disks, and in when recovery is possible at all.

Not tried: letting a read wait for the writer's settle instead of finishing the write itself. It would
save messages at slow flushes, but not the wait.

## On real processes

Five nodes with two workers each on one quiet 32-core machine, 2 million registers, 126,000 requests a second.
The two commits took turns, three runs of 5 s each, and every history was clean. Times are in µs: the median, and the range.
Both predate the work in `threads.md`, so compare them only with each other.

| | Read p50 | Read p99 | Read p99.9 | Write p99 | `PING` p99 | CPU a request |
|---|---|---|---|---|---|---|
| Customer's load, confirm round | 221 | 580 (548–925) | 833 (792–1,569) | 2,549 (2,417–2,999) | 308 | 71 (70–73) |
| crash vectors | 218 | 649 (575–685) | 1,118 (1,018–1,282) | 2,279 (2,199–2,305) | 309 | 69 (69–71) |
| Hot merchant, confirm round | 264 | 970 (842–1,016) | 1,427 (1,177–1,554) | 2,905 (2,755–3,095) | 447 | 69 (68–70) |
| crash vectors | 272 | 1,443 (1,220–1,451) | 2,269 (2,019–2,473) | 2,637 (2,401–2,707) | 560 | 67 |

To repeat it, build both and give them to `testing/benchmarks/compare.py --workers 2` as `--pawl` and `--baseline`, with the cases `customer hot-merchant`.

## The choice

**The confirm round stays.** Crash vectors take a tenth off a write and 2% off the CPU. Ordinary reads cannot tell the
two apart, but with a hot merchant their read p99 is half as high again, as the simulator foretold. Reads
are 95% of the load, and the confirm round also recovers in cases where crash vectors wait or halt.
