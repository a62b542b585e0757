# Adopting manifests

A node used to read its manifest once, and every thread looked at it without a lock. Moves need it to change while the node serves,
and need it to reach a peer before any message that names one of its memberships.

## What was chosen

**Each loop keeps its own copy.** A shared lock or a shared count of references would put a write to one cache line into every read.
So a loop compares one atomic serial before each frame, as it does for the list of users. The table of replicas has a slot for
every shard, so a move changes nothing outside a lock that a read takes anyway.

**The manifest is published first, and the replicas adopt it second.** The other order lets a replica answer under a membership
that its link has not announced. This order leaves a moment in which a loop could take a request under the new membership to a replica
that still has the old one. So a loop that sees a new serial waits for the adoption to end. Links do not wait, because they are
called with a replica's lock held.

**The hello carries only the serial.** Whichever end is ahead sends its manifest as its first frame. Each link remembers what its
peer has, and not each pair of nodes, since a peer may restart with an older one. So one change may cross a pair of nodes once for
each link. That is a few kilobytes for 20 shards. It has not been measured with thousands.

**A plan's manifest has serial 0, and is never sent.** That is what lets release 0.1's manifests stay as they are: their signatures
cover another layout, and no peer has to check one.

## What a small run showed

Eight nodes with 90,000 registers grew to ten and then retired one, under 3,000 requests a second with every answer checked. The machine
had a load average of 80 on 32 cores, and read p99 swung between 1 and 9 ms with no move under way. So these runs say nothing about latency.

| One page for each porter every | Rebalance, 79 MiB | Retire |
|---|---|---|
| 2 ms | 1.5 to 1.7 s | 1.3 to 1.5 s |
| 8 ms | 2.7 to 2.8 s | 2.4 to 2.9 s |

All were linearizable. At 2 ms a node could take in over 100 MB a second, which is hardly pacing, so 8 ms was kept.

In one run four requests lost their connection when the node was retired. The guess was that the client had not yet reloaded its slot map,
so `retire` now waits two seconds before it shuts out a node that is running. But two writes were lost in the same way after that. `pawl bench`
does not learn of nodes that are added after its start, and sends their slots to every node in turn, the leaver included. With the nodes
added first, three runs lost no request. The wait stays, since a client does need a moment, but these runs do not show its worth.
