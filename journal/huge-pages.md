# Huge pages

## The problem

During a mass rotation to large values, read p99 was 8 ms where it is otherwise 0.3, although the nodes had 40% of their cores idle.
A bare `PING` was as slow, so the workers were stalling, and not the protocol.

A profile put a tenth of the workers' time in the kernel's clearing of new pages. The rotation makes a node grow by about 70 MB a second, and
the allocator asked for that memory in huge pages of 2 MB. A loop of ten lines then showed that the first touch of one takes 4.2 ms at the median on
these virtual machines, or 0.2 ms if the host has already backed it. The thread that stores the record pays for it, often while it holds a shard's lock.

## The options

Five nodes had two cores each, on a machine that had other work. Each cell has three runs of 10 s, made in turn, and the saturated ones lasted 8 s. The same
binary ran both ways, switched by `MIMALLOC_ALLOW_THP`. Times are in µs.

| | Huge pages | Small pages |
|---|---|---|
| The customer's load: read p99 | 321, 342, 310 | 352, 325, 319 |
| Read p99.9 | 2,034, 2,317, 2,269 | **536, 465, 481** |
| A mass rotation: read p99 | 9,951, 9,159, 8,351 | **1,945, 1,486, 2,151** |
| Write p99 | 29,359, 31,247, 24,031 | **11,767, 8,775, 10,967** |
| Saturated on one core a node, in thousands a second | **218 to 263** | 209 to 249 |
| The rack event with empty disks, in seconds to heal, twice | 6.8, 5.1 | 5.6, 5.6 |

## The choice

Every Pawl program now takes small pages. A small page's first touch stalls one request a little, where a huge page's stalled every client of that worker.
The price is about 5% of saturated throughput, which is within the spread of the runs, and which we put down to misses in the processor's address cache. The tail of reads comes first.

We did not build a thread that touches huge pages ahead of the workers. It might keep both gains, but it depends on the allocator
handing out exactly the pages that were touched, which nothing promises.

## A wrong guess

We had meant to lower the priority of the compactor, on the theory that it was taking the worker's core. It had 0.07% of the profile.
