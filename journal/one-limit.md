# One limit for an overloaded node

## The problem

The overload rules were built for peeks. With [reads through one node](one-node-reads.md), nine tests of the simulated crowd missed their limits, and the flood from 40,000 quiet clients never finished.
All figures here are from that simulator, with seed 1. Most steps were measured on top of the ones before, and the counts are chaotic: a small change moves a p99 by 10 ms.

## What a trace showed

**The crowd fell on whichever node shed least.** A client drew one number, and took any node that would accept it. A peek could choose only among five replicas, but a read may go to any node.
In a flood one node of 20 got 22% of the requests. The choice by time also favoured busy nodes, by half.

**A share is the wrong thing to steer.** The node cut its share, raised that to a power of its queue, and eased it off over 6 s. After a flood's first second, links of 6,000 packets a second carried 2,400 while half the reads were refused.
On a network that had only slowed by 50 ms, one cut was never undone, and 25,000 requests were refused.

**There is a cliff.** A reply that takes over 40 ms costs a second packet, for TCP's acknowledgement. So a node serves about 3,000 requests a second, but once behind only 2,100.

## What was built

A node now keeps a limit on its arrivals, and works out the share from that and from the load that it takes clients to have. The limit falls while a queue stands, and rises slowly while there is none.
A quiet client chooses its node first, and draws against that one.

| Step | What it gained |
|---|---|
| The simulator gives two nodes one link, as real ones have | A checked hot merchant's p99 came to 42 ms, under its limit of 100. Other floods still missed |
| The client chooses first, and then draws | Behind pools of connections, refusals' p99 went from 98 ms to 0 |
| The limit, with the client's batches and its allowance removed | The slow network refused nothing, in place of 31,000. A hot merchant's p99 went from 84 to 37 ms |
| A shorter queue halves the load | Ten times the load: p99 from 321 to 65 ms |
| No hedge to replicas that shed, and no longer pace for swamped nodes | Clients short of cores: p99 from 281 to 172 ms |
| The limit rises slowly, and falls from a queue of 5 ms | Four times the load: write p99 from 615 to 144 ms |
| The share may rise only so fast, and slowly behind a queue | A node that clients avoided had stopped shedding, and was flooded again. Ten times the load: p99 from 470 to 48 ms |
| A node of a large crowd refuses reads at once | The quietest flood ends, and its simulation takes a minute. Its clients also share one map there now |
| A client puts off its review when it hears of a larger crowd | 40,000 clients had all pinged in the same 5 s. With checks, 56 failures became none |
| A client that sheds lets one request through when its advice is old | In a zone's return, the worst second served 12,100 reads in place of 5,800 |
| A crowd spreads the dials that replace a lost node | The same second served 28,500 in place of 15,700. The handshakes had been the queue |
| A crowd holds its second hedge for 0.4 s | In the client's own test, a stall at 70% full failed no read, where it had failed 3,174 |
| With no added load, a queue must stand for six beats | With 5 ms of jitter, pressure went from 100 to under 25. Read p50 stayed at 34 ms, which is the wait for the slowest voter |

**Removed:** the client's batches of slow reads, its allowance of requests under way, its deferral of dials after a slow read, a node's guess that its peers are flooded too, the longest pace, and the foresight, aftermath and doubt of the old cut.
That guess had helped at twenty times the load, but made a stall of half a second refuse 130 to 400 requests.

## What failed

- **Ending the limit as soon as nothing is shed.** At four times the load the node then fell over the cliff every 2 or 3 s.
- **A limit that fell at full speed from a queue of 10 ms.** It passed every trial, but real machines showed round trips of 7 to 30 ms with idle cores. There it would have stayed at its floor. It now falls in proportion to the queue.
- **A longer pace for every busy node.** Four times the load was no better, and a hot merchant's p99 went to 54 or 61 ms.
- **Preferring replicas that are not busy.** The crowd moved as one, and a Zipf skew's p99 went from 36 to 79 ms.
- **Holding every quiet client's second hedge.** One that met three dead replicas ran out of time.
- **In the quietest flood,** no second try after a refusal changed nothing, and a later first hedge gained a second. Neither is kept. Eight times that crowd's load is all that its links can send, so little is served until every client has been told.

## What is not known

Real nodes have met this only in `small_crowd_collapses_in_flood` and the process tests. The narrowed crowd has not been run.
That script's links drop packets and count bytes, which the simulator's do not. In three runs each, the nodes were back to 590 of 660 reads a second 2 to 4 s after the flood, where they had taken 7 to 9 s.
But in the flood's last six seconds they served a mean of 170 to 460 reads a second, where they had served 300 to 480. We did not trace that.
A limit that begins far too low, as on a node that was idle, should take about 10 s to grow tenfold. On a jittery network it did not grow at all, which [a later run](the-target.md#why-reads-were-refused) found and eased.
Watches still poll. A node could follow a shard once for all its clients, but that changes what a bookmark proves, and was not tried.
