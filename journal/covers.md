# Covers: fewer connections for a quiet client

The library dialled every node. Under a limit of 20,000 open files, a node of four cores takes about 18,300 clients in a cluster of 20, and 16,400 in one of 100. The targets were 40,000 and 100,000.

## Which nodes

These are exact counts on the placements of `pawl plan`, with three zones and 2,048 shards, from `tools/plan/tests/plan/covers.rs`.

| Clients, nodes | Cover | Connections at a node |
|---|---|---|
| 40,000 on 20 | Go round the ring, and leave out each node that no read quorum needs | 15,758 to 16,194 |
| 100,000 on 100 | The same, for one member of every shard | **1,977 to 50,241** |
| 100,000 on 100 | Every eighth node, from a random start | 12,822 to 13,191 |

We expected the first method to serve both. But the planner evens out the notaries, so a tenth of the shards have a gap in their run of members. Walks from different starts meet at those gaps, and stay together.
Even steps cannot be uneven. They leave 3 to 62 of the 2,048 shards with no member, and a node that is no member coordinates those, in the same two round trips.

Quorum covers meet in the same way where the ring has a seam. At 20, 21, 23, 24 and 50 nodes, no node is in over 46% of the covers. At 22, 31 and 100, some are in 60%. Fewer clients then keep one round trip.
Placements that have been rebalanced were not measured. A cover is valid on any placement, but is small only on a ring.

## Who gives way

A node cannot know the size of the crowd, only how full it is. If every client narrowed at one level, the nodes would empty and all would widen again. So a client reviews its cover at a random time, and between any two levels there is a band in which nobody changes.
A client that is idle hears nothing, so its review asks three nodes. Nodes could have pushed the news, but that is a write to every socket at each crossing.

The first version also widened by the median of three nodes. Together with the uneven covers, 2,500 clients then made 100,000 dials in 30 s and never came to rest. Now all of a client's nodes must have room.

With the library's real logic, and nodes that only count to limits of 18,400 and 17,000, 40,000 idle clients that joined over two minutes made 399,110 dials, of which none was refused, and all ended with quorums.
100,000 made 3.6 million, of which 0.8% were refused. Two minutes later 8% had quorums, 3% had only three nodes, and the fullest node had 16,392. They were still making 2.4 dials a second at each node.

## A lost node

Replacing it at once would give two zones the connections of three, and a storm of handshakes while the cluster is weakest. So the others coordinate, and the node stays in the cover.
In the simulated crowd a frozen zone fails no read under any cover. The read p99 of its first second is 110 to 130 ms, where clients with every node stay under 50: a client waits for its silent replica before it relays.

A first version avoided, as a coordinator, the rack of any late node, replica or not. On a slow network that left one write of 6,000 uncertain, probably because clients no longer agreed on a key's coordinator. Only late replicas and awaited nodes count now.

The full-size test of that had never been run to its end, and failed: five minutes after the crowd had shrunk, 13% of the clients were still narrow. A review refreshed three of a client's 41 nodes, and it widens only when all have room.
Now, once the three have room, it asks the rest, and all widen within two minutes. The 100,000 come to rest in 150 s, to the test's bound of a thousandth of their dials in 30 s. After 120 s they make half as many again as that.

## Real instances

Our first tries had three cores of a busy machine for the nodes and the instances together. 40,000 never started, and 6,600 had 701 reads fail when a zone returned. We suspected the handshakes.

### What a dial costs

A profile of 19,600 dials gave these microseconds for each.

| | In all | Kernel | X25519 | P-256 | The rest |
|---|---|---|---|---|---|
| The library | 481 | 174 | 58 | 109 | 140 |
| The node's handshake thread | 250 | 91 | 57 | 20 | 82 |

So with TLS over TCP the floor is about 170 at the node and 290 at the client, and **a dial did not become much cheaper.** These were changed, and none was timed alone.

- A node made its map and the digest at each login, on a worker, in time that grew with the shards. It now makes them once for each manifest.
- A second dial to a node checks one signature and not two.
- An idle connection of the library kept a read buffer of 32 KB, and now keeps none.
- The handshake thread gives way to the workers. It answers no hello whose client has hung up, and the newest first once the queue is 0.4 s long.

Resuming sessions would save the signatures, but not the key exchange, and a session could outlast its node's retirement. Another library for X25519 would save at most 57 µs, for more code in the enclave.

Five nodes of one core each served 30,000 requests a second while 60,000 more stock connections were opened. In three alternate runs that took 11.1, 11.3 and 10.3 s before, and 10.2, 10.1 and 9.6 s after.
The worst second's read p99 was 20, 5 and 17 ms before, and 27, 26 and 5 after. No read failed in either. So a storm did not starve a node before, and we could not show a gain in its reads.

### Whole runs

`testing/benchmarks/instances.py` starts the instances with no ramp, four at a time on each thread. They share the cores with the nodes, and send 20,000 requests a second. A node dies and returns, and then a zone freezes for 7 s and restarts with its disks.
Every history that was completed was linearizable. Times are the read p99 of the median second and of the worst, in ms.

| Instances, nodes, cores | Build | Start | All well | Zone frozen | Zone returns | Failed reads |
|---|---|---|---|---|---|---|
| 40,000, 20, 16 | Before | 38 s | 0.6, 53 | 909, 931 | 104, 2,061 | **261** |
| | Cheaper logins | 41 s | 1.4, 240 | 902, 954 | 68, 640 | 0 |
| | And a first way of heeding advice | 38 s | 1.4, 211 | 18, 902 | 66, 670 | 0 |
| | And the way that was kept | 41 s | 1.0, 238 | 9.5, 902 | 103, 733 | 0 |
| | The same | 66 s | 27, 219 | 11, 902 | 28, 573 | 0 |
| 40,000, 20, 32 | After | 27 s | 1.2, 248 | 2.0, 132 | 1.8, 211 | 0 |
| 40,000, 25, 32 | After | 48 s | 1.6, 136 | 132, 133 | 1.8, 375 | 0 |
| 100,000, 100, 32 | After | 184 s | 550, 594 | 403, 405 | 4,047, 4,809 | **12,273** |

Each is one run. The first had longer phases, and up to 1.6 cores stolen, so its failures may not be the build's. The last had up to 1.9 stolen, and the others up to 0.7. With the zone frozen, 10 to 21 of some 7,000 writes failed.
The runs on 32 cores had a wider range of local ports.

**The 900 ms** were a read that waited for a frozen replica, though the other's reply had called that one away. One stall of the client's thread had left it with a long mean, which a quiet client keeps for minutes.
A read is now relayed as soon as advice puts its quorum out of reach. The first way shortened the wait for any node that was called away, and the simulated crowd then refused too many reads after a stall.
In the first quarter of a second there is no advice yet, so such a client still waits 900 ms.

**40,000 on 25 nodes sit at the limit.** The nodes had 13,685 to 18,526 clients, and the crowd was still dialling, so some probably read in two round trips. Those would wait 130 ms for a frozen coordinator.

**100,000 start and serve, but one machine cannot bring a zone back to them.** They made 4.1 million dials in 42 GiB, and then used 21 of the 32 cores. One read failed just after the start, and none while a node was dead or the zone frozen.
The return added 362,000 dials in 20 s, the machine averaged 27 cores, and reads took over twice their deadline. So the instances' threads, which each run 900 clients and their handshakes, were not keeping up. That phase was not profiled.
On 16 cores, 100,000 did not start in four minutes. 50,000 on 100 nodes did, and the load gave up after the zone's return, with 15.7 cores busy. The dial window protects the nodes, and knows nothing of the clients' CPU.
Whether reads fail when the clients have machines of their own is still to be shown.

## Cost for each shard

The map holds one entry for each run of shards with the same membership. The queues, counts and epochs are kept only for shards that need them.
What still grows is one epoch for each shard that a client has peeked at, a proxy's table of epochs, and a node's comparison of neighbouring memberships at each login.
