# The target

The target is 500 million registers, 1.6 million reads and 80,000 writes a second, and 100,000 instances of the library, on 100 nodes of four cores. That is nine cells, each with a ninth of it.

## One cell on one machine

`target.py 11 11000 healthy zone --seconds 12 --rate 184800 --merchants 400000 --shards 57 --workers 2 --ramp 5` ran on a quiet machine with 32 AMD EPYC cores, three times in turns. That is a cell's whole load and crowd, but only 1.2 million registers.
Each figure is the median second's, and every history was linearizable.

| | Cells (`e697db4e`) | Leases (`ec01d930`) |
|---|---|---|
| Healthy: read p50; p99, in ms | 7.6 to 9.5; 47 to 49 | 36 to 49; 123 to 169 |
| Write p99 | 90 to 100 | 191 to 253 |
| A zone returns with old disks: read p99 | 107 to 118 | 152 to 244 |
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

- **A node sent 100,000 TCP segments a second, where Valkey sent 45,000,** with its workers on only 1.1 cores. Both counts include the tunnel's own. Even the bulk load sent ten for each write. [Peers that are milliseconds away now get fewer](busy-loops.md).
- **Jitter alone gave every node its full pressure,** at 0.4 of a core.
- **A zone that returned with disks a minute old was not whole after 100 s.** Any pressure at a witness held the whole recovering node to one page in each round trip, for as long as the pressure lasted.

The first check reported 26 violations for Pawl and 454 for Valkey, with an allowance of 20 ms for the clocks. They had drifted 41 ms apart. With 45 ms, Pawl's history was linearizable. Later runs set the clocks first, and allow 8 ms.

That leaves the same three questions for a build with those changes, and whether the keeper restores a node of that size within five minutes. One more machine is its spare.
