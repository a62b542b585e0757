# Early checks

With leases, a member held each reply until a check of its own had passed. A stock client's read took three round trips and a gap, and the gap grew with the cluster: 0.9 ms on nine nodes, and 10 ms on a hundred.
Now the coordinator checks, in the same packets as its requests. [The protocol](../docs/protocol.md#checks) has the argument.

## Where the rule stands

Rounds and checks draw their ids from one counter, so "the check began after the round" is a comparison of two numbers. A reply waits in front of the tasks until its sender's cell has passed. No task keeps any state for this.

| Choice | Instead of | Why |
|---|---|---|
| A check carries a digest of the asker's crash vector, and a vote carries a whole vector only if its own differs | Changes on each link | Nothing is kept for a link, and a lost message costs nothing |
| Each event loop checks on its own links | One loop for the process | A check then shares packets with its requests, and no thread is woken |
| The own vote is always current | A message to itself | With one voter, or with no defence, a check passes through the same code and sends nothing |
| A request waits to leave with its check | Leaving at once | Its reply could not be used sooner, and it would take a packet of its own |
| The own replica's answer is a hint until its check has passed | Holding it like any other | The read would take two round trips, or fetch a value that it has |

The hint had a bug, which two seeds of the simulator found within minutes. The own replica leaves out a record that the read already has. The read then sent the replica's digest with no tag, a member with the same digest echoed that, and the read returned nothing.
A digest now travels only with the tag that the replica exposed.

## Pacing

A check of nine voters costs eight packets, whether it covers one read or a thousand. We drove the real coordinator with a simulated clock, random arrivals of reads, and peers that answer after a fixed time. Each run was 4 s.
A cell gives the packets between nodes for a read, and then p99 in µs. The model charges nothing for a packet, so it shows the price of waiting and not the gain from a less busy machine.

| Reads a second, round trip | No pacing | One in flight | The same, or 250 µs apart | Always 200 µs apart | Chosen |
|---|---|---|---|---|---|
| 200, 100 µs | 8.2, 100 | 8.2, 140 | 8.2, 140 | 8.2, 240 | 8.2, 240 |
| 2,000, 100 µs | 8.0, 100 | 7.8, 190 | 7.8, 190 | 7.5, 290 | 7.6, 290 |
| 14,000, 100 µs | 7.6, 100 | 4.8, 190 | 4.8, 190 | 2.8, 290 | 3.0, 290 |
| 100,000, 100 µs | 5.5, 100 | 0.8, 190 | 0.8, 190 | 0.4, 290 | 0.4, 290 |
| 14,000, 2 ms in queues | 7.6, 2,000 | 0.3, 3,970 | 2.3, 2,240 | 2.8, 2,190 | 0.3, 3,970 |
| 14,000, 1 ms away | 7.6, 1,000 | 0.6, 1,980 | 2.3, 1,240 | 2.8, 1,190 | 2.8, 1,190 |
| 14,000, 50 ms away | 7.7, 50,000 | 0.02, 99,500 | 2.3, 50,240 | 2.8, 50,190 | 0.2, 53,110 |

14,000 is one of nine nodes' share of the customer's load.

- **One in flight** doubles the time of a distant read.
- **A limit of 250 µs on that wait** was built first. It sends most packets just when the voters have queues, since it cannot tell a queue from a distance.
- **A fixed gap** makes a lone client wait for nobody: one connection could make only 5,000 reads a second.
- **The chosen rule** sends at once if no check is under way. A request that finds one waits until 200 µs after that left, or a sixteenth of the distance. It also waits for that check to pass, unless distance explains the delay. The heartbeat knows the distance.

The 200 µs is between the prototype's 100, which saved a third of the CPU at the same p99, and its 300, which halved p99 on shared cores.

### On real nodes

These are nine default nodes with two cores each and TLS, at the customer's load, on a quiet machine where a packet costs about 10 µs at each end. Each has three runs. The first two rows have the full data, and the others 180,000 registers.

| Build | Read p50, µs | Read p99 | CPU for a request |
|---|---|---|---|
| Leases | 1,882 to 2,233 | 4,527 to 9,047 | 103 to 108 |
| Early checks, one in flight or 250 µs apart, and no write loops | 839 to 937 | 3,153 to 6,951 | 94 to 97 |
| The chosen rule, with no gap | 966 to 1,107 | 2,251 to 4,279 | 94 to 103 |
| With a gap of 200 µs | 1,002 to 1,038 | 2,183 to 5,291 | 93 to 102 |
| 500 µs | 1,033 to 1,084 | 2,267 to 4,551 | 90 to 93 |
| 1 ms | 1,222 to 1,328 | 3,049 to 3,467 | 83 to 88 |
| Valkey | 87 to 103 | 429 to 736 | |

At a tenth of that load, early checks took p50 from about 1,190 to 340 µs, and p99 from 2,260 to 1,080.

**The gap gains nothing on that machine,** where a check takes longer than the gap anyway. **Read p99 is about five times Valkey's, where the target was three.** A `PING` there has a p99 of 1.1 to 2.4 ms, so the loops are busy with packets.
A read waits for a turn at its own node, for the slowest of four peers' turns, and for another turn at its own. What is left to try is fewer packets for a write, and answering checks between a turn's clients.

### In a crowd

Where a crowd keeps a node busy, checks are at least two of its links' paces apart. Under the first rule, and while clients still peeked, the simulated crowd with a hot merchant and 20 voters had 10,343 requests refused. Now it has none, but read p99 is 161 ms in its worst second, against a limit of 100.

That simulator still gives writes a link of their own, so a query does not share its check's packet. With one link, as real nodes have, the figure is 43 ms. The simulator [now has one](one-limit.md).
With it, gaps of three, four and six paces gave 52, 74 and 86 ms at worst, and the last halved the packets.

### Timers

A read's timer first ran while its request waited for a check. Under a long gap every read would have hedged before anybody had been asked. It now starts when the request leaves.

## Slow voters

A check counts on the quickest voters, and asks all of them when one is late. In the same model at 14,000 reads a second, p99 was 290 µs with one voter slow by 1 ms or by 20 ms, as it was with none.

A node that pauses for 0.3 s in each 0.5 was harder, but only for a quiet coordinator. Two probes in a row land in pauses, and the node's timeout grows past 100 ms. One quick reply then makes it the first choice again, with that timeout.

| Reads a second | p99 at first | With a hedge after four usual round trips | And passed over for a second after a stall |
|---|---|---|---|
| 20 | 100,100 µs | 2,100 | Not run |
| 100 | 47,900 | 1,900 | 300 at most, in a test |
| 500 to 14,000 | 250 | 250 | The same test, at 5,000 |

We first tried the hedge at 14,000 reads a second, where it gains nothing: a busy coordinator forgets a stall within fifty replies.
A hedge still takes about 2 ms, since ticks are a millisecond apart. Ticking sooner left 2 of 1,745 racing writes through proxies in doubt, in a test whose p99 is near the deadline anyway, so we took that out again.
Calling a node overdue after those four round trips left 18 writes in doubt in the test of overload. A node with a queue is slow and yet keeps answering, so only one that has also fallen silent is now passed over.

## A cell without a majority

We killed six of one cell's eleven voters among 22 real nodes, at 300 requests a second. The other cell failed none of its 1,014 requests. The first's were refused with `TRYAGAIN`.
A second run also failed none of the other cell's. It timed the refusals, on an overloaded machine: those of the first two seconds took up to 1.9 s, and later ones about 20 ms, much like the reads that were served.
Until the heartbeat has given up the voters, a request waits for its check. With only 44 connections, those waits left some requests with no connection free.
The coordinator could refuse sooner, since it knows which voters' links have failed. That was [built later](lost-cell-and-clients.md).

## Where a read's time goes

This is the workers' share of a profile of nine nodes with TLS and the customer's values, before pacing and flat batches. The machine was too busy for times to mean anything.

| Percent | Pipelines 16 deep | One request a connection |
|---|---|---|
| Kernel | 31 | 53 |
| Coordinator, with its checks | 17 | 10 |
| Copying, which is mostly of values | 12 | 4 |
| Links and dispatch | 10 | 6 |
| Redis sessions | 9 | 6 |
| TLS | 7 | 9 |
| Allocation | 4 | 5 |
| Table and replica | 4 | 3 |

No function of the coordinator has more than 1.4%. So we left each read a task, and spent the effort on packets.
Two designs were considered and not built:

- **Beginning reads only when their check leaves.** Every read of one key in a round could then share a task. It needs a second pass through the inbox before each check, and a hot key's reads already share.
- **Reading the own replica last,** with no hint and no digest. A replica that is a settle behind would then cost each read of a hot key a second round trip.
