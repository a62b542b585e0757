# Timing release 0.5.0

[The benchmarks](../docs/benchmarks.md) have the method and the current figures. This page has the runs that they give only as a range or a chart, and what is not understood.

Two virtual machines with 32 AMD EPYC cores ran nothing else, and the hypervisor stole under 0.3 cores in every run of `compare.py`. The first had the customer's load, the other mixes and two of the three curves, of `3186efab`.
The second had the rest, of `71915e1e`. Between those commits lie only renames and one mend of writes in doubt. The release's `pawl bench` drove every build. `f9151f9c` knows no racks, so it ran only on five nodes, with four workers each.

## The curve

Read p99 in µs.

| Requests a second | Pawl | Valkey | Valkey with five copies | etcd |
|---|---|---|---|---|
| 1,000 | 1,531; 1,368; 943 | 228; 234; 300 | 222; 233; 280 | 2,293; 2,877; 4,363 |
| 4,000 | 864; 760; 833 | 188; 231; 228 | 371; 323; 331 | 8,551; 8,311; 13,823 |
| 16,000 | 531; 476; 511 | 178; 218; 197 | 804; 716; 770 | 28,815; 43,167; 30,991 |
| 32,000 | 544; 543; 491 | 244; 221; 207 | 1,178; 1,067; 1,365 | 43,487; 54,175; 61,695 |
| 63,000 | 729; 767; 830 | 297; 419; 310 | 3,119; 3,937; 2,807 | 95,679; 78,335; 82,559 |
| 126,000 | 1,025; 1,142; 1,396 | 13,111; 416; 342 | 1,267,711; 1,779,711; 1,364,991 | 1,777,663; 2,083,839; 2,083,839 |
| 189,000 | 1,453; 1,580; 1,935 | 491; 11,823; 479 |  |  |
| 252,000 | 1,745; 2,463; 2,753 | 53,151; 39,455; 38,399 |  |  |
| 378,000 | 213,759; 359,679; 817,151 | 1,010,175; 1,137,663; 1,168,383 |  |  |

Pawl's p99 is higher at 1,000 a second than at 16,000. We did not trace that. Valkey's two outliers below its limit are not traced either.
At 252,000 a second Pawl is ahead of Valkey, whose busiest node has only one thread that runs commands.

## The customer's load

| µs | The release | `d3928c8a` | `0eed4666` | Valkey |
|---|---|---|---|---|
| Read p99 in the median second | 2,024; 1,412; 1,469 | 4,317; 3,790; 4,273 | 1,558; 1,440; 1,193 | 308; 307; 340 |
| Read p99.9 | 9,927; 3,827; 2,757 | 6,127; 5,403; 6,415 | 4,235; 7,655; 2,657 | 1,082; 16,039; 1,378 |
| `PING` p99 | 1,113; 678; 723 | 1,202; 958; 1,186 | 990; 834; 592 | 312; 329; 344 |

The release's slow run was the first on its machine, straight after the build. That is a guess at its cause.

## What is not understood

- **Empty nodes took 32 s to be ready,** in the one run with 32 million registers, though writes were back after 5 s. Release 0.4.0 took 5.5. A recovery gives way to busy peers for 30 s, which would fit, but we did not look.
- **A node that is slow by 100 or 1,000 ms raises read p99 to about 6 ms,** where one that pauses does not. At a proxy, 1,000 ms gave 12 to 61. The delay is added by a Python relay, and each run is only 2 s long.
- **Write p99 on five nodes was 11 to 126 ms,** against 3 to 6 in the first version. These runs include the checkpoint after the preload, and [its flushes](read-tail.md#where-the-rest-of-the-time-goes) are the suspect.
- **`hot-merchant` had a read p99 of 4 to 10 ms.** Stock clients send every read of a key to one node.
