# A quarter of the target, on separate machines

## The question

Does the main job hold when each node has its own cores, disk and network, at the target's density? One machine cannot say. It has held 32 million registers a node with few clients, and [40,000 clients](covers.md#whole-runs) with few registers at 20,000 requests a second.
There the clients and the nodes took each other's cores just when a zone returned.

The smallest cluster that answers it has 25 nodes of four cores in three zones, with 125 million registers, 420,000 requests a second and 40,000 instances of the library. We want to know:

1. Is read p99 within 1.3 times that of a Valkey cluster with no replicas?
2. Does a zone lose power and return with old disks, with no failed read or `PAWL.SET`?
3. When an undeclared rack with three of five replicas does that, does every shard serve within 10 s?

## The machines

Each node had a virtual machine with 4 AMD EPYC cores and 16 GB, in zones of 9, 8 and 8. The plan had every default: 512 shards, notaries, leases and client TLS. The limit on open files was 20,000.
The load came from 32 more machines of that size. It was `all-small.toml`, which has the customer's mix and skew with values of 64 bytes. A node then holds up to 25 million replicas and 16 million notaries' copies.
One with 38.8 million copies had 5.39 GB resident, or 139 bytes for each, and 3.9 GB on its disk.

- **The network is tunnelled in software, on the machines' own cores.** That takes over a core of each node. An idle round trip is 1 to 2 ms, and one TCP stream carries 220 MB a second. It slows as it carries more packets, and sets most of every latency here.
- **The machines were noisy.** The hypervisor took between 2% and 50% of a machine's time in a run, and their processors can differ by a factor of two.

Valkey 9.1 had a node on each of the same 25 machines, with two I/O threads and no replicas, TLS or persistence. It held the same 125 million keys.

A *power loss* cuts the machines off, kills their programs without closing a connection, and 10 s later starts them on copies of their disks from before the run.
The *rack* is three nodes, one from each zone, that have three of the five replicas of the hottest merchant's shard. They are also two or three members of many other shards, so a third of all writes stop.

## What a first run changed

That run began at `b4b3b17b`. The rack lost power at 420,000 requests a second, from 32 busy instances. Only the three restarted nodes had each later build. Each row is one run.

| Build | Writes back after | Disks read after | All members serve after |
|---|---|---|---|
| `b4b3b17b` | 22 s | 8.5 to 9.6 s | 32 to 36 s |
| With a delay-based window for pages | 32 s | 7.6 to 8.6 s | 47 to 55 s |
| An awaited recovery bears a longer queue, and spare notaries wait for awaited ones | 11 s | 9.9 to 12.2 s | 27 to 37 s |
| Awaited replicas are read from the disk first | 9 to 10 s | 11.3 to 13.8 s | 30 to 36 s |

We had expected the disk's load to be the limit, as it is on one machine. But half of the nodes' cores were idle from the tenth second on. Three things were wrong, and none had shown on five nodes without notaries.

- **Any pressure at a witness cut recovery to one page at a time.** Here the network's own delay gives most nodes some pressure all the time. A window that is steered by delay was worse still, since that delay was not of its making.
  So [the window](floods-at-full-size.md) now knows whether writes are waiting.
- **Notaries that no write needed gave way for only 3 s.** That limit is for replicas, which may be waiting for a hung disk. A node has 2 GB of notaries to copy, of which about half are awaited, so the spare ones took half the link. We did not time this change apart from the last.
- **The disk was read in the order of the shards' numbers.** The nodes already shared out the recoveries that a write quorum needs, but only once the disks were read. They now make the same choice while they load. Writes then return before the load ends.

The price is that a recovery which no write awaits is slow on a busy network. A zone that returned to 126,000 requests a second was whole after 40 to 50 s, and until then another zone's loss would have stopped writes.

That cluster's whole history, of 249 million operations, was linearizable.

## Release 0.4.0

A new cluster ran `6ea23afd`. Eight machines loaded it in 657 s, and no write failed. All its runs were checked as one history with that load: 337 million operations, which were linearizable.
The check allowed 3 to 30 ms for the measured difference between clocks, and 100 ms in the load. A read that was stale by less could have gone unnoticed.

**The load as it was asked for does not hold on this network.** A quiet client has nothing to batch, and each of its reads asks two nodes. So we also ran each half: the full rate from 32 busy instances, as a proxy on each machine would send it, and 40,000 instances at the brief's 126,000 a second.

### Beside Valkey

Each figure is a run of 30 s, in turns, in ms. Valkey had a pipelined connection from each load machine to each node in the first row, and 40,000 connections in all in the others. Pawl's 40,000 instances hold several times as many.
The hypervisor took 5 to 12% of the average load machine's time, and 29 to 58% of the worst one's.

| Requests a second, clients | Read p50: Pawl | Valkey | Read p99: Pawl | Valkey | Against a target of 1.3 |
|---|---|---|---|---|---|
| 420,000 from 32 | 7.3, 6.9, 6.8 | 2.6, 2.3, 2.4 | 34, 31, 26 | 22, 22, 28 | **1.4 times** |
| 126,000 from 40,000 | 5.1, 5.4 | 1.5, 1.8, 1.4 | 64, 35, about 75* | 12, 16, 12 | **5 times** |
| 420,000 from 40,000 | | 4.3 | 1,750*, and **a fifth failed** | 50 | **Overloaded** |

\* The median second before the fault, in a run of the next table. One write was uncertain in those seconds at 126,000. No other request failed in the first two rows.

Two more runs of Pawl in the first row had a p99 of 33 and 40. Valkey's turns beside them were void, since a power loss had ended nine of its nodes and we had not started them again.
In the first row a node of Pawl used 0.5 to 0.7 of a core, one of Valkey 0.2 to 0.3, and the tunnel 0.9 to 1.3. So the cores are not the limit. A write took 40 to 48 ms at the median.

### A zone loses power

Each row is one run, in which nine nodes returned with old disks. An *overtaken* write is one for which the history has a higher version, acknowledged, that began before it ended.

| Requests a second, clients | Failed reads | Failed `PAWL.SET`s | Plain `SET`s in doubt | Worst second's read p99 | The zone is whole after |
|---|---|---|---|---|---|
| 420,000 from 32 | None of 24 million | 89, all overtaken | 31 | 72 ms | 47 to 64 s |
| 126,000 from 40,000 | None of 10 million | 13, all overtaken | 151 | 497 ms | 43 to 60 s |
| 420,000 from 40,000 | **12.5 million of 24** | **70%** | 99,663 | 1,878 ms | Not by the end |

**The last row is a collapse.** The cluster served 320,000 reads a second before the fault, 150,000 when the power returned, and 17,000 when the load ended 24 s later.
Only 1.9 million reads were shed on the nodes' advice. The instances relayed 16 million, and sent 4.2 million hedges. [A later study](saturated-crowd.md) traced it.
Our guess was that a load which is too much from its first second is never seen as a surge, and that relays and hedges then multiply the packets.
The first cluster, with no fault, served 304,000 reads a second at that load with a p99 of 1.4 s, and shed all the rest. So [the stricter rule for beginning to shed](page-window.md) may have made this case worse.

### The rack loses power

These ran at 420,000 requests a second from 32 instances. The time is to the second in which the last failed write was due, and every shard is written several times a second.

| Run | Every shard writes after | Disks read after | Failed reads |
|---|---|---|---|
| 1 | **16 to 17 s** | 11.7, 18.0, 24.2 s | 76,772 |
| 2 | 8.1 to 9.2 s | 10.5 to 13.3 s | 3,688 |
| 3 | 6.5 to 7.6 s | 9.5 to 13.9 s | 2,044 |

The first run's disks were copied four minutes after the load, so much of their data was probably still in the log, which cannot be read a shard at a time. That is the known miss [after a large import](large-recoveries.md).
Reads failed at a steady rate while the rack was off, and stopped within 4 s of its return. That fits [caught writes](bug-caught-write.md), of a very hot register in the first run. We did not look at their keys.

### What is extrapolated

We did not run 100 nodes. Each would hold as much and serve as much as these, so memory and healing should be the same. The hottest merchant's five replicas would get nearly four times its reads, which is untested.
More machines of this kind would not say whether a real network carries the quiet crowd's packets.

## Repeating this

Set up the nodes by [the deployment guide](../docs/deployment.md). On load machine `M`, with an agreed Unix time `T` that is 100 s away:

```sh
B="pawl bench --yes --dir cluster --workload all-small.toml --merchants 41666667 --machine $M"
$B --preload --preloaders 8 --threads 3 --duration 0 --save pre-$M.rec    # on the first eight
$B --rate 13125 --instances 1250 --threads 6 --ramp 10 --start-at $T --warmup 5 --duration 60 --save $M.rec
```

Merge each run's recordings with `pawl bench --merge`, `--clock-skew-us` and `--history`. Then give all the histories to `pawl check`, on a machine with 32 GB.
