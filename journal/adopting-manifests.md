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
each link. [With 200 shards that proved costly](#at-full-size-every-step-stalled-the-cluster).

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
did not then learn of nodes that are added after its start, and sent their slots to every node in turn, the leaver included. With the nodes
added first, three runs lost no request. The wait stays, since a client does need a moment, but these runs do not show its worth.

## At full size, every step stalled the cluster

The first run of `grow-and-shrink` with 200 shards and 2 million registers had 14 cores, so it ran at a sixth of the customer's rate. Read p99
was 2 ms at rest, and 60 ms in the median second of growing and 109 ms in that of shrinking. We had paced the copying, and assumed that was the cost.
It was the manifests. There were five or more a second, and each went at once over both directions of every link, of which 20 nodes have
thousands. Each receiver decoded and checked all 200 memberships, often on a worker, before it saw that it had that serial already.

These are single 12-second moves on 20 nodes, at 21,000 requests a second. Six of the 14 cores had other work that came and went, so they show
the size of each change and no more. Read p99 at rest was 1.3 to 4 ms.

| | Manifests | Read p99 in the seconds of the move |
|---|---|---|
| At first, retiring | 27 in 5 s | 61 to 96 ms |
| Amendments that wait for a frame, retiring | 57 to 91 | 5 to 26 ms, and once 193 |
| The same, growing | 69, for 25 shards | 8 to 36 ms |
| And shards that take their steps together, growing | 21 and 23, for 16 and 18 shards | 5 to 15 ms, and 2 to 16 ms |

- **An amendment** is the changed nodes and memberships, and the new signature. The receiver rebuilds the manifest and verifies that, so it is trusted no more
  than before. A node keeps the last 32, and sends the whole manifest after a gap or any other kind of change. We did not try merely skipping the decoding,
  since the bytes would still have grown with the number of shards.
- **It waits for the link's next frame,** so an idle link wakes nobody. The keeper surveys its peers at each manifest, which still spreads it at once.
- **Shards wait up to 0.5 s for each other** before their next step. That cut the manifests to a third, and made the move about a third slower.
- **Added nodes are part of an amendment too.** At first they were not, and ten runs of `pawl add` in a row gave a second with a p99 of 12 and 18 ms, where it is now 5 to 8.

Starting ten nodes at once on the same 14 cores gave a second of 69 to 111 ms, with or without that. Much of the extra CPU went on handshakes, and on zeroing
memory for their threads. We did nothing about it.

What is left of a move's step is about 3 ms of CPU on each node for each manifest, on the keeper's and the loader's threads. When 20 nodes share a machine, they all
spend it in the same instant, and half of the reads of the next 10 ms took over 3 ms. We have not measured it on separate machines.

## A node that knew nobody

The independent check grew a cluster, retired three of its first five nodes, and restarted the other two with empty disks. They fell back on the manifest of the
first day, and so refused the key of every node that had a newer one. No answer was wrong, but no shard took a write until an operator's command came by.
We had known that a node can be left with only retired peers, and had told the operator to run `pawl status`. We had missed that a host can bring this about at will,
within the bound under which we promise to heal.

| Option | |
|---|---|
| State it as an exception to the fifth promise | Every cluster that has replaced its machines would be exposed to it |
| Keep the newest manifest outside `state/` | The host can put back any file |
| Let TLS accept any key, and check the key afterwards | One mistake after the handshake would then let a stranger in |
| Give each added node a certificate from the operator | It needs a second kind of credential, and a retired node's would never expire |
| **A node that is refused calls again without TLS, and hands over its manifest** | Chosen |

The manifest is signed and lies on every host's disk, so this gives the host nothing that it could not do with a file. The price is that a stranger on the peer port can now make a node read up to 4 MB and check
one signature. A node does that for one caller at a time, and reads for 3 s at most. A stranger who never let go could delay this way of healing, so members [now have a turn of their own](bug-flood-keeps-links-out.md).

**The first form decoded the manifest before it checked the signature, and a second reader broke it twice.** Forgeries queued for the lock under which a manifest is adopted, and took a node from
17 MB to 3.8 GB in 10 s. And one with a million members kept the decoder busy for over 25 s. The signature is now checked on the bytes, so a stranger's reach no parser.

Our own fault tests could not have found this. They watch a cluster with `pawl status`, which hands every node the newest manifest. And on one machine, the operator's
commands rewrite the manifest in each node's folder. The first form of the new test passed without the fix for that second reason.
