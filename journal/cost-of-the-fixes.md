# What the fixes since 0.4.1 cost

We timed release 0.4.1 and `1e5217f1` alternately, three times each, on 32 otherwise idle cores of a shared AMD EPYC host. The later build has [offers](offers.md), [checks of leases](leases-without-clocks.md) and disk format 6.
Each run was `pawl bench` at 63,000 requests a second for 6 s, over TLS, on a new cluster from `testing/benchmarks/clusters.py`. Stock clients had 2,000 connections, and the library had four instances. Every answer was checked, and no request failed.

Times are microseconds. Each cell has the range of the three runs before, and then after.

| | Read p50 | Read p99 | Write p50 | Write p99 | Nodes' CPU for a request |
|---|---|---|---|---|---|
| Five nodes, stock | 338-366, 340-358 | 908-1,089, 843-952 | 2,181-2,333, 2,213-2,297 | 3,959-4,767, 4,091-21,375 | 101-107, 103-104 |
| Five nodes, library | 308-339, 311-338 | 560-596, 567-600 | 2,231-2,299, 2,435-2,493 | 3,527-3,555, 3,985-4,059 | 74-76, 76 |
| Nine nodes with leases, stock | 355-373, 1,548-1,596 | 1,088-1,108, 3,133-3,379 | 2,315-2,451, 4,831-4,931 | 4,331-4,855, 9,359-13,479 | 152-157, 160-165 |
| Nine nodes with leases, library | 448-458, 1,543-1,648 | 804-815, 2,541-2,717 | 2,485-2,513, 4,851-5,187 | 3,955-4,275, 8,783-9,599 | 111-112, 126-131 |

With leases, a read takes three or four times as long, and a write twice as long. Without them, only the library's writes are slower, by about a tenth. We did not trace the one write p99 of 21 ms.

## With peeks held in every cluster

We timed 0.4.1 and `e2ab9237` in the same way, on default loopback plans with 20,000 merchants. That build also [holds peeks without leases](bug-revoked-password-peeks.md), and calls off writes. No request failed, and no answer was wrong.

| | Read p50 | Read p99 | Write p50 | Write p99 |
|---|---|---|---|---|
| Five nodes, stock | 351-367, 339-374 | 709-1,308, 656-1,127 | 2,315-2,419, 2,181-2,403 | 4,667-8,131, 4,015-5,843 |
| Five nodes, library | 356-364, 432-500 | 603-661, 733-945 | 2,309-2,331, 2,429-2,619 | 3,777-3,973, 3,949-4,719 |
| Nine nodes with leases, stock | 366-426, 1,642-1,800 | 881-5,807, 3,259-20,223 | 2,493-3,033, 5,115-5,523 | 4,439-18,479, 9,319-23,215 |
| Nine nodes with leases, library | 503-528, 1,729-1,869 | 966-1,420, 2,825-3,511 | 2,757-2,831, 5,391-5,871 | 4,899-5,179, 9,775-11,239 |

The new cost is that the library's reads on five nodes take 20 to 40% longer. The machine was noisier, and we did not trace the worst p99 of either build.

## Release 0.5.0

We timed 0.4.1 and `d6652cd6` in the same way, with 20,000 merchants. No request failed, and no answer was wrong.

| | Read p50 | Read p99 | Write p50 | Write p99 |
|---|---|---|---|---|
| Five nodes, stock | 352-374, 343-372 | 888-1,099, 983-1,093 | 2,235-2,413, 2,231-2,341 | 4,013-4,639, 4,279-9,927 |
| Five nodes, library | 310-328, 435-488 | 566-617, 749-811 | 2,205-2,343, 2,487-2,631 | 3,477-3,809, 4,049-4,267 |
| Nine nodes with leases, stock | 354-368, 1,614-1,684 | 1,106-3,507, 3,501-4,659 | 2,335-2,451, 5,043-5,251 | 4,443-5,995, 10,287-23,231 |
| Nine nodes with leases, library | 457-491, 1,571-1,707 | 822-1,246, 2,567-2,825 | 2,507-2,623, 4,963-5,415 | 4,331-4,475, 9,311-10,015 |

The medians are about those of `e2ab9237`. This load has no conditional `SET`, whose cost is on [its own page](bug-repeat-does-not-settle.md).
