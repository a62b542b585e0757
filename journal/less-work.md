# Less work for each request

## The problem

With one core a node, Pawl served about 0.4 of what Redis Cluster did, and could barely hold the customer's load. With cores to spare
it spent 55 µs of CPU on a request against Redis's 22, and a write took 3.3 ms.

A profile of five one-core nodes at the customer's load, at `a26b34f`, divided 37 µs a request like this:

| Where | Share | What it was |
|---|---|---|
| The worker, in the kernel | 44% | Mostly `send` and `recv` for clients, which Redis pays too |
| The worker, in our code | 24% | Cache misses in table lookups and in the allocator, and copying values |
| The write loop | 17% | 26 messages for each write |
| The log's writer | 8% | A thousand flushes a second |

Lookups alone were 10%. One is four loads that depend on each other, and by our estimate a miss takes 400 ns on these virtual machines.

All figures on this page are from runs of 2 to 8 s, made to choose between designs. [The benchmarks](../docs/benchmarks.md) have the long runs.

## Work that is no longer done

- **A write's first round asks two replicas, not five.** A read quorum gives the tag. The others were asked only so that an outage
  would give a clean refusal, and a replica that answered in the last 10 ms is as good evidence. That takes a write from 26 messages
  to 20. The price is that for 10 ms after too many replicas fall silent, writes end as uncertain and not as refused.
- **A read's partner seldom looks the key up.** The request carries the digest of the whole shard, and equal digests mean equal
  registers. It is our form of the LAW paper's almost-local read, and needs no state on the link. The digest that `status` reports
  would not do. It is a XOR, so someone who watched it change for 128 writes could find a set of them that cancels a victim's write.
  The other half of the same hash is used, which never leaves the nodes.
- **Two workers share one link, and partners are mutual.** One packet then carries a node's requests and its replies.
- **A settle that nobody waits for shares a later packet.** That is the one to each notary, and to a replica that did not confirm.
- **The log's writer is woken at the end of a turn,** and not by the turn's first append. On the busiest node of a saturated cluster
  that halved the flushes: 1,183 and 1,012 in a run, against 1,828 and 2,400.
- **A read seldom allocates.** Keys are inline, and reply buffers are lent. The allocator's free lists were cold, since short-lived
  blocks share pages with records.
- **A table keeps its totals,** so a status report no longer walks 51,200 buckets twice a second.

## Who runs the write loop

Commit `e7111e1` has all of these behind switches, and the next removes the losers. Five nodes had four cores and one worker each, at the
customer's load on a quiet machine. Each cell has three runs of 8 s, made in turn. Times are in µs.

| | Read p50 | Read p99 | Write p50 | Write p99 | CPU a request |
|---|---|---|---|---|---|
| Redis Cluster | 63-74 | 278, 283, 488 | 66-78 | 277-465 | 23-25 |
| One loop does everything | 161-284 | 724, 1,177, 1,483 | 1,578-2,012 | 2,715-4,943 | 44 |
| The write loop's own thread, every 300 µs (as before) | 112-179 | 454, 527, 789 | 3,235-3,439 | 4,155-4,599 | 55-57 |
| The same every 100 µs, and flushes 0.5 ms apart | 157-165 | 638, 682, 705 | 1,879-1,918 | 2,671-2,705 | 67-68 |
| **The worker takes its turns, after a turn of under 50 µs** | 172-190 | 518, 560, 643 | 2,035-2,189 | 3,703-3,939 | 46 |
| The same, after a turn of under 100 µs | 221-225 | 604, 665, 718 | 2,008-2,053 | 3,765-3,799 | 46 |
| The same, and flushes 0.5 ms apart | 227-269 | 646, 746, 788 | 1,729-2,081 | 3,501-3,993 | 48-49 |

In the last three rows the thread stepped in after 500 µs without a turn. We kept 300.

One loop is the cheapest and the simplest, but it runs close to full. When the machine slowed, its read p99 went to 46-184 ms, where two
threads gave 1.9-77 ms. A mass rotation overloaded it altogether. A worker that takes the write loop's turns only while it is keeping up
is one loop on a good day and two on a bad one, and needs no estimate of the load. It keeps read p99 where it was, for a sixth less CPU
and a third off a write. **Its price is about 50 µs of read p50.**

A node with one core has no other thread to fall back on, so its worker coordinates writes itself, and they share the reads' packets.
Saturated, that served 168,000 requests a second against 112,000, before the other changes. It was also better for 20 nodes crowded
onto 14 cores: read p99 of 1.1 ms against 1.5, and a tenth less CPU.

## The floor

- **A worker that polls costs 39.7 µs a request** at the customer's load, since that is five cores over 126,000. Flushes add 4.
  Twice Redis's is 46 to 49. Without polling, CPU fell by only 1 to 3 µs, because sleeping and waking cost about as much.
- **Saturated on one core,** the busiest node spends 53% of its time in `send`, `recv` and `epoll`, where Redis spends 66%. The rest is
  ours: 32% in the worker, of which 7% is lookups and 5% copying, and 8% in the log. Every node stores every write, which no Redis
  node does. And the busiest node has 26.5% of the requests, against 24% under Redis's division of the slots.
- **A load generator that sleeps widens the gap.** The slower the server, the more often a reply has to wake the generator, and the
  server pays for that: 29% of the busiest node's time, against 7% when the generator polls.

## What did not help

- Polling a second time after reading the clients, to hear peers sooner. Read p99 was 454 to 789 µs with it, and 505 to 668 without.
- Taking the write loop's turns only when the worker had nothing at all to do. That was too seldom, and write p50 stayed at 2.9 ms.
- Holding write packets back for 150 or 200 µs, and turns of 32 or 1,024 clients. No gain showed, though on a noisy machine.

## Not built

- **io_uring.** It would save `epoll` and the entries into the kernel, which we put at a tenth at most, and needs `unsafe`.
- **A table with one miss fewer.** It would mean a hash table of our own, for an estimated 3%.
- **Sharing one round among writes of a key.** Keeping 256 overlapping writes in place of 16 deals with the hot register more simply.

## What a second reader found

- The first form counted on a replica as long as it answered anything. A full replica with the slowest disk always answers after the
  write has ended, so its "at quota" was never seen, and the quota was passed without limit.
- The cap on abandoned writes let one shard that could not finish them starve the rest. Each sweep now begins at another shard.

## The long runs, at `58d4926`

Five nodes on a quiet machine of 32 AMD EPYC cores, with stock clients. Each cell has three runs of 60 s, made in turn. No request failed and no answer was wrong.

| | `1f44aee` | `58d4926` | Redis Cluster |
|---|---|---|---|
| Four cores a node: read p99, µs | 503, 386, 1,797 | 403, 454, 546 | 346, 348, 421 |
| Write p99, µs | 5,219, 4,555, 8,343 | 2,477, 2,825, 3,357 | 353, 345, 424 |
| CPU a request, µs | 87, 81, 90 | 83, 79, 76 | 25, 26, 27 |
| Resident memory, GB | 11.36, 11.34, 11.36 | 11.39, 11.38, 11.40 | 2.66 |
| One core a node: read p99, ms | 260, 259, 585 | 5.0, 42, 138 | 0.38, 0.58, 0.51 |
| Saturated, thousands a second | 150, 121, 116 | 163, 132, 149 | 229, 217, 222 |

The hypervisor stole 0.8 of a core during the third run of `1f44aee` with four cores, and at most 0.08 in the others.

**The 46 µs of the short runs did not carry over.** Those had one worker a node. With the default settings the nodes used ten cores, which fits two polling workers on each. We have not profiled these runs.
