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

## Real instances

We tried 20 real nodes and the instances together on three cores of a busy machine. No run of the full size was completed, so none of their answers was checked.

- Started all at once, 40,000 instances stalled at 700 to 5,200 connections a node, and their handshakes timed out. The dial window assumes that a node can take 500 logins a second.
- Started over six minutes, they twice reached 13,700 to 14,500 connections at each node, evenly and with none refused, in 13 GB. Then dials timed out, and the loads failed.
  We first blamed the kernel's search for a local port, but a range twice as wide ended at the same point. The cores had probably run out.
- 20,000 did not start in time, while other work shared the cores.

One run of 6,600 instances, at 1,000 requests a second, was completed, and its 56,682 operations were linearizable. While all was well, the read p99 was 1.6 to 5.3 ms.
A zone then froze for 7 s. No read failed, and the p99 was 125 to 150 ms for five seconds, since an instance that is this quiet has no fresh advice. It then rose to 1.8 s.
**In the 7 s after the zone returned, 701 reads failed,** and the p99 reached 4.8 s. We suspect that the handshakes for stand-ins and for the returning nodes used up the cores, but did not profile it.

## Cost for each shard

The map holds one entry for each run of shards with the same membership. The queues, counts and epochs are kept only for shards that need them.
What still grows is one epoch for each shard that a client has peeked at, a proxy's table of epochs, and a node's comparison of neighbouring memberships at each login.
