# What the first fixes since 0.5.0 cost the main job

`testing/benchmarks/compare.py customer --systems pawl --repeats 1 --seconds 8`, in turns, on a quiet machine with 32 AMD EPYC cores. That is 126,000 requests a second over 40,000 connections to nine default nodes. No request failed, and no answer was wrong. Times are in ms.

| | `c68e8da6` | `c9647bcb` |
|---|---|---|
| Read p50 | 0.63; 0.55; 0.50; 0.44 | 0.58; 0.56; 0.54; 0.53 |
| **Read p99** | 2.56; 1.63; 1.33; 1.18 | 1.56; 1.59; 1.61; 1.59 |
| p99 of a bare `PING` in the same run | 1.49; 0.71; 0.65; 0.57 | 0.68; 0.70; 0.73; 0.73 |
| Write p50 | 4.0; 2.6; 3.5; 2.3 | 3.0; 2.6; 3.4; 2.5 |
| Write p99 | 14; 5.4; 15; 4.5 | 9.9; 5.6; 20; 5.3 |
| CPU for a request, in µs | 135; 129; 115; 128 | 134; 136; 140; 134 |

The median read p99 went from 1.48 to 1.59 ms, which is inside the release's own range. The median CPU rose by 5%. Four runs cannot tell either from noise. This load writes with versions, so it does not show what [the reservations](reserve-every-write.md) cost a plain `SET`.
