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
