# How a read picks its second replica

## The problem

A read needs this node's replica and one other. Which other, and how long to wait for it, decides both the healthy p99 and what a
frozen node costs. None of it bears on safety.

## What was tried

Commit `1282443` has all four behind a variable, and the next removes it. One run of 6 s each on five nodes; µs.

| Second replica | Read p50 | Read p99 | Hot merchant p99 | p99 through other nodes, in the second that one froze |
|---|---|---|---|---|
| Ask all four, and take the first | 479 | 2,145 | 1,236 | 974 |
| A different one each time | 210 | 949 | 723 | 660 |
| A fixed partner, left as soon as it owes a reply for 300 µs | 196 | 802 | 518 | 573 |
| A fixed partner, hedged after 1 ms, and left only after 200 ms | 162 | 537 | 429 | 1,653 |

## The choice

The last two, combined: a fixed partner, left once a reply is as overdue as the hedge (four smoothed round trips, and at least 1 ms).
Only the reads sent in that first millisecond pay for a freeze. A failed link or a refusal turns reads away at once.

We expected asking everyone to have the best tail, at a cost in CPU. It had the worst. The tail here is made by busy threads and not by
slow peers, and four times the packets makes threads busier. Leaving a partner at the first hiccup was a small dose of the same mistake.
With a fixed partner, a turn's reads share one packet to a thread that is awake.

## Writes spare the readers

A replica that has confirmed a write, and not yet heard that it settled, makes reads of that register ask again. Under the customer's
Zipf traffic the hottest register is written 200 times a second, so a window of 0.7 ms would catch, by our estimate, 1.2% of all reads:
enough to set the p99.

But any four of the five may confirm, in any order. So a write leaves out its node's reading partner, and asks its own replica last, in
the same turn that settles it. A client that follows the slot map then reads from two replicas that are never seen half-way.
Read p99 was 454 µs with this and 535 without; write p99 was 5.5 ms and 4.9, since the write waits up to 2 ms for particular disks.
Before writes had their own thread it was a loss (773 against 574, one run each). Clients that ignore the slot map gain nothing.

This was later replaced by [deciders](caught-writes.md), which wait for no particular disk.

## When to give up

A request was at first refused after 0.4 s if too few replicas had answered. Two fault tests, run on a starved machine, showed the
flaw: with one node down and another stalled for half a second, requests were refused that would have succeeded. Now silence counts for
nothing. A request is refused after 0.4 s only if links have failed or replicas have refused, and otherwise after 1.8 s.
