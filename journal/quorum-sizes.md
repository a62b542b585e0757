# A write quorum of four, or of three

With five replicas, a write quorum of W needs a read quorum of 6 − W. A majority, 3 and 3, is the usual choice. But the
failure that Pawl is built for takes three replicas at once and returns them rolled back, and with W = 3 those
may be the only three that held a write. With W = 4, one of the two survivors always has it.

## What each survives

| Replicas down or rolled back | W = 4, reads ask 2 | W = 3, reads ask 3 |
|---|---|---|
| 1 | Reads and writes | Reads and writes |
| 2 | Reads | **Reads and writes** |
| 3 | **Reads, and it heals by itself** | Nothing; it halts if all three restarted |
| 4 or 5 | Nothing; it halts if four restarted | Nothing |
| Rolled-back disks that a salvage can bear | **3** | 2 |

Neither ever gives a stale answer. Where W = 4 only reads, a register caught in mid-write waits for four replicas.

## What each costs

Five nodes at `2e2a297` on one 32-core machine, taking turns: the median of three runs of 5 s, and the range.
`testing/benchmarks/compare.py customer quorum-3` repeats the first five rows.

| | W = 4 | W = 3 |
|---|---|---|
| Read p50 at the customer's load | **128 µs** (123–157) | 219 µs (217–261) |
| Read p99 | **368 µs** (359–757) | 678 µs (661–693) |
| Write p50 | 3.7 ms (3.6–3.9) | **3.5 ms** (3.5–3.6) |
| Write p99 | 4.8 ms (4.7–7.2) | 4.7 ms (4.7–4.9) |
| CPU a request | 84 µs (81–92) | 93 µs (92–106) |
| Saturated, thousand requests a second | **644** (591–645) | 547 (539–553) |
| CPU a request, saturated | **29 µs** (29–32) | 34 µs (34–35) |

A read asks one peer in place of two, and 95% of requests are reads. A write goes to all five either way, and only waits
for one more. These nodes share a disk, so separate disks of uneven speed would favour W = 3 more than this shows.

## The choice

**Four is the default.** It survives the rack event and reads faster. Its price is that two replicas down
stop a shard's writes. Where that matters more than the loss of three, use `pawl plan --write-quorum 3`.
