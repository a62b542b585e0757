# Why reads failed when a zone returned or a move began

## The problem

In [the narrowed crowd](../testing/crowd/README.md), a zone's return failed 3 reads in one run of four, and a move failed 17. We logged each failed request, beat and page, and provoked more failures with 16 cores, and with 7,000 packets for a zone's case.
Four moves of seven then failed 11 to 461 reads, and three returns of four failed 8 to 186. Each figure below is one run, and every answer was right.

**Every read that we traced was refused by its own proxy, on advice to shed.** None met a deadline. A queue held the clients up, and their requests then came in a bunch: one node counted 0, 0, 0 and 121 in four beats, against a mean of 45.
Two such beats passed for a flood. That node shed up to 37% for a second, and at first advised the same of all its peers. Less often, hedges raised a busy node's mean just past what it had carried.

## The rule

A flood comes before its queue. So for 200 ms after a queue, a lull or a node's return, no leap counts as one. And a surge of under a quarter now needs a queue that is longer in proportion.

| | Before | After |
|---|---|---|
| Simulated, twice the load: read p99 of the first second in ms, three seeds | 56, 48, 63 | 70, 51, 76 |
| The same at four times | 131, 95, 108 | 131, 95, 108 |
| Simulated stall of 500 ms: reads refused, two seeds | 335, 79 | 293, 140 |
| Real, on 16 cores: reads a second at twice the load | 26,097 | 27,776 |
| At four times | 30,960; 28,397 | 27,796; 31,063 |

So a long stall still gets reads refused. Unit tests play bunches like the logged ones, but the rule's gain on real nodes was not measured apart from the changes below.
We first [subtracted the requests that a lull had missed](patches/late-arrivals.patch). A bunch has hedges too, and with five cores stolen that build failed 483 reads.
It also failed the simulator's bound of 250 ms on a flood's p99, which writes come near under either rule.

## A move

Pages had nothing to do with it. When a node was added, each of the others sent its address to 1,000 clients at once, which is 167 ms of its packets.
They now tell one a millisecond, and any that gets a reply meanwhile. The first second's p99 went from 186 and 185 ms to 8, 7 and 5.

## A zone's return

A node's recovery loops now share a window for each witness. It starts at one page, and grows while pages queue for under 5 ms. These ran on 32 cores with under 0.1 stolen, and some had a shorter outage.

| The worst second's read p99, in ms | Empty disks | Old disks |
|---|---|---|
| Before | 140 | 92 |
| One page at a time for the whole node, to find the floor | Under 20 | Under 20 |
| The window, plus a page for each millisecond of distance as before | 147 | 28 |
| No pages for the first 25 ms of distance | 76 | |
| Only the distance that pages bear out, and the new rule above | 67 | |
| **And a pause after a late page, of three times its delay** | 21 | Under 20 |
| And a target of 2.5 ms, which was not kept | Under 20 | |
| The release | 19, 20, 21 | 15, 13, 14 |

We had guessed that late pages fed the queue. But a restarted node also took some neighbours to be 70 to 90 ms away, probably because its first probes waited for a handshake. It asked for dozens of pages to fill those "long links", and pauses did nothing until that was mended.
Even one page for each of three callers is too many, since the hottest survivor has only about a sixth of its packets to spare. Hence the pause.

## What it costs

On [separate machines](quarter-of-the-target.md) the load itself made round trips of 7 to 25 ms, and the first window kept writes away for 32 s in place of 22. So while writes await a node, its windows bear a queue of 50 ms and yield only to shedding.
Other recoveries pause only in their first 4 s, but get one page at a time from a busy witness. There a zone was whole only after 40 to 50 s, and we have no figure from before.

| Writes return after, in s | Before | After |
|---|---|---|
| 8 million registers, empty disks | Over 4.2; 2.3 | 3.0; 1.7 |
| Old disks | 2.4; 2.3 | 2.3; 2.4 |
| 40 MB across 100 ms | 4.4 | 3.0 |

The first two rows had 1 to 7 cores stolen, and the last ran on a busy machine. They show only that there is no large loss.

With 16 cores, where seven restarting nodes share two, a late build failed no read in two returns, but p99 was 134 and 155 ms.
