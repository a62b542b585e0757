# The baseline

The first complete version is **`f9151f9`**. Later work is measured against it, with
`testing/benchmarks/compare.py --baseline`. It does not see that it is pinned, so it is given `--workers 4`.

These figures were taken afterwards, in turns with `2e2a297` and Redis Cluster on one quiet 32-core machine:
five nodes, 200 shards, 2 million registers, and the customer's 126,000 requests a second over 40,000
connections. Times are in µs: the median of three runs of 5 s, and the range.

| | Read p50 | Read p99 | Read p99.9 | Write p99 | `PING` p99 | CPU a request |
|---|---|---|---|---|---|---|
| **`f9151f9`** | 240 | 937 (835–1,066) | 1,913 (1,506–2,343) | 2,953 (2,821–3,119) | 585 | 102 (96–103) |
| `2e2a297` | 121 | 369 (282–628) | 793 (492–1,750) | 5,043 (4,747–5,787) | 225 | 88 (88–97) |
| Redis Cluster | 74 | 507 (460–19,087) | 1,571 (1,242–56,447) | 495 (476–22,127) | 478 | 26 (23–26) |

Saturated, the baseline served 717,000 requests a second (686,000 to 732,000), at 27 µs of CPU each.

It held the load and failed no request. **Every history was linearizable:** 2.7 million operations at
the customer's load and 15.0 million saturated.

Since then read p99 has fallen to 0.39 of the baseline's and CPU to 0.87. Write p99 has risen to 1.71
times, the price of [keeping writes out of the reads' way](threads.md). The rest is in
[the benchmarks](earlier-benchmarks.md).
