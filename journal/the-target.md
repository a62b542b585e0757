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
