# The target

The target is 500 million registers, 1.6 million reads and 80,000 writes a second, and 100,000 instances of the library, on 100 nodes of four cores. That is nine cells, each with a ninth of it.

## One cell on one machine

`target.py 11 11000 healthy zone --seconds 12 --rate 184800 --merchants 400000 --shards 57 --workers 2 --ramp 5` ran on a quiet machine with 32 AMD EPYC cores, three times in turns. That is a cell's whole load and crowd, but only 1.2 million registers.
Each figure is the median second's, and every history was linearizable.

| | Cells (`e697db4e`) | Leases (`ec01d930`) |
|---|---|---|
| Healthy: read p50; p99, in ms | 7.6 to 9.5; 47 to 49 | 36 to 49; 123 to 169 |
| Write p99 | 90 to 100 | 191 to 253 |
| Around a zone's return with old disks: read p99 | 107 to 118 | 152 to 244 |
| Failed reads in the whole run | None | 0, 140 and 20,525 |
| Cores in use, with the instances | 26 | 26 |

## The question

The target gives a cell 44 cores, and its clients others. Here both shared 32, and used 26 of them. So that run cannot say whether the 48 ms is the nodes', the instances', or their wait for each other's cores.

1. With four cores for each node, and the instances elsewhere, does one cell serve its share of 55 million registers within twice the p99 of Valkey on the same network?
2. If so, do the faults of the target meet their limits there?
3. Do several cells each serve what one does?

The smallest cluster that answers the first two is 11 machines for the nodes, and enough for the instances that their own network is not the limit.

## One cell on 11 machines

Each node had a virtual machine with four AMD EPYC cores, in zones of 4, 4 and 3, with the default plan and 57 shards. Eleven more machines had 1,000 instances each.
The network is tunnelled in software on the machines' own cores, and an idle round trip is about 2 ms. **The hypervisor took from 5% to 60% of a machine's time,** and which machines it starved changed from minute to minute.
Valkey 9.1 ran on the same machines, with TLS, no replicas and 11,000 connections. It was not preloaded.

### A first run, of `e697db4e`

The bulk load made 63,000 writes a second, and was stopped at 38 million registers. Each row is one run.

| | Read p50, ms | p99 | Failed reads |
|---|---|---|---|
| The whole share, 184,800 requests a second | 70 | 336 | 5.4% |
| Valkey at that load | 20 | 4,252 | 0.3% |
| A third of it, through a zone's loss and return | 58 | 279 | 0.02% |

So the network was the limit for both, and these say little about latency. They did show three things.

- **A node sent 100,000 TCP segments a second, where Valkey sent 45,000,** with its workers on only 1.1 cores. We blamed the packets between nodes, and [sent fewer](busy-loops.md#peers-that-are-milliseconds-away). But most of both counts were the tunnel's own.
- **Reads were shed, though a node's workers used 0.4 of a core.** We take it that jitter alone gave the nodes their pressure, but did not read that from them.
- **A zone that returned with disks a minute old was not whole after 100 s.** Any pressure at a witness held the whole recovering node to one page in each round trip, for as long as the pressure lasted.

The first check reported 26 violations for Pawl and 454 for Valkey, with an allowance of 20 ms for the clocks. They had drifted 41 ms apart. With 45 ms, Pawl's history was linearizable. Later runs set the clocks first, and allow 8 ms.

That leaves the same three questions for a build with those changes, and whether the keeper restores a node of that size within five minutes. One more machine is its spare.

### A second run

This was `864c1ba8` with the first change to recovery below, on other machines of the same kind, which were as noisy. The last two faults had the second change too.
It loaded **55 million registers** in about 10 minutes, and a node then had 4.9 to 5.6 GB resident. In that load a node sent its peers 10,600 segments and 30 MB a second, and the tunnel added 58,000 segments.
Each row is one run, from 11,000 instances. Times are in ms. A versioned write that a higher one had overtaken is not counted as failed.

| Healthy | Read p50 | p99 | Failed reads | Versioned write p99 |
|---|---|---|---|---|
| The whole share, 184,800 requests a second, for 15 s | 61 | 419 | **16%** | 733 |
| Valkey at that load | 4.8 | 143 | None | |
| A third of it, for 12 s | 20 | 176 | None | 474 |
| Valkey at that load | 2.9 | 40 | None | |

| Fault | Target | Result |
|---|---|---|
| A zone is lost for 10 s and returns with old disks, at the whole load | 99.99% of reads served | **64%,** with a p99 of 1,191. The zone was not whole after 165 s, of which the last 110 had no load |
| Three nodes in two zones return with disks that are 13 minutes old, at a third of the load | Every shard writes within 10 s | **About 22 s,** of which 9 to 15 went in reading the disks. Three fifths of the writes had stopped. Eight more writes failed in the next 11 s. The nodes were whole after 70 to 80 s |
| A node dies for good, at a third of the load | Full strength within five minutes | The keeper replaced it after 122 s. It was whole after 292 s, **but only since the load had ended** 17 s before. Nine seconds before that, 30 of its 40 shards were still to go. Six reads of 17 million failed |

**The cell did not hold its share, so we ran no more cells.** The flood, the clients' restart and the growth to nine cells have no figure from separate machines.

Every history was linearizable, each checked by itself. The last was five minutes long, and showed four violations with the usual allowance, all in its last 40 s and by under 1 ms. The clocks were 14.5 ms apart a minute later, and with an allowance of 12 ms it had none.

**One rollback halted two shards.** We restarted four nodes while a notary of those shards had still not recovered from the zone's loss, nearly four minutes before. That is five members, and past the bound. A salvage opened them in 5 s. So a slow recovery is not harmless, even if no write awaits it.

### Why it missed

- **Healthy.** The busiest nodes had their tunnel's one thread at 0.85 of a core, and their workers at 1.2 of four. Others lost a third or half of their time to the hypervisor. A read waits for a majority of the cell, where Valkey's waits for one node, and the overload rule refuses reads once a queue stands.
  We think that those are the causes, but could not part them on these machines. The first run refused fewer reads, with the older rule and other machines.
- **Recovery from an old disk** is made of round trips. A disk that lacks a hundredth of 40 million registers needs about a million questions by our estimate, and a pull held 32. The recovering threads used a quarter to a half of a core.
- **A copy to a spare** took over five times as long for each shard under load as without. A window of pages grows only while they come within 5 ms of the quickest, which we think that this network's jitter prevents.

| Change | What it gained |
|---|---|
| A recovery gives way to busy peers for only 30 s | Not timed by itself. With it alone, the zone was still not whole after 165 s |
| A pull has up to 256 questions, by its peer's distance | Three nodes were whole after 70 to 80 s, of which the first 60 were under load. That is another fault than the zone's, so it is a sign and not a measure |

Nothing was tried for the spare's copy, or for the time that a disk takes to read.

## The questions for a third run

The simulator's noisy machines refuse 0.03% of the reads at eight times its usual load, and not 16%. And this kernel cannot add jitter to a link. So these are left for one cell on separate machines:

1. Were the refusals needed? A build that can leave out the limit, or all pressure, and that logs each beat, should show what the nodes took for a queue.
2. Do a window that allows for jitter, and a load that begins with the awaited shards, shorten the recoveries of 55 million registers?
3. At a load that one cell holds, do three cells each serve what one does?
