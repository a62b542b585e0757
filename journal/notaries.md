# Quorums by rack, and notaries

Notaries have since been made to [keep every value](bug-values-without-a-disk.md). This page tells how they were in release 0.2.

## The problem

On 20 separate machines in three zones, losing one zone refused 42% of all writes for as long as it was off. And when restarts
swept through four replicas of a shard within half a second, 30 shards halted until a person salvaged them.

Both come from counting replicas. A write quorum of four cannot do without two, and a read quorum of two cannot be found among one.

## What was built

Quorums by rack let the replicas outside any one rack write. Notaries are members with no disk, which remember each register's tag
and so can witness for replicas that have all restarted. [The protocol](../docs/protocol.md) has the rules. This page has the places
where there was a choice.

### A notary is the same type as a replica

A separate type would have been shorter to read by itself, but it would have needed its own store, confirm, recovery, fence and
gather, and its own proof. As a `Replica` with a log that keeps nothing, it adds three things: forgetting a value, asking whether it
may (`release.rs`), and taking tags without values in a transfer.

Digests cover tags and not values, so a notary's digest of a bucket equals a replica's. A replica with an honest disk therefore
recovers from notaries by comparing 256 numbers, as it does from replicas, and takes each matching bucket as settled. Had it taken
the records of its own disk as unsettled, every read would have had to finish an old write first.

### A bare tag is always complete

The design lets a bare tag be unsettled, and then needs a rule that it never stands in for a record in a store reply. We keep a
stronger invariant instead: only a settled record is ever made bare. A replica that has a bare tag can then acknowledge a lower
store, for the same reason as one that has a higher settled record. A store of the very record puts the value back, and waits for its flush.

The invariant had one hole. In a salvage, a notary gathers the tags of records that may never have been complete, and that may not
be flushed anywhere yet. If the salvage is cut short, the next one would take those tags as proof of a lost write, though every disk
was honest. So a notary offers only what it held before it began to gather, and throws the rest away unless the vouch comes.

A tombstone has no value to forget, so a notary keeps it whole. Deleted keys stay deleted even when all five disks come back empty.

### One search, before and after serving

A replica that lacks a value asks each member once before it serves, and goes on asking members that start later. We considered
making it wait for peers that are still reading their disks. That needs a timeout, since a disk can hang, and gains nothing: a read
gets its value from whichever replica has it.

### A stop takes its state from replicas only

Two notaries are a read quorum, so they could be a stop's sources. But a disk keeps only the highest record of a register, and a
higher record stands in for a lost one only within its epoch. A stop that left such a disk out would make the loss permanent. So a
stop waits for replicas that are recovering, and while any register is lost it needs all five.

### A write does not ask the notaries first

A write should store nothing unless it has reason to think that two notaries are up. Asking them in the first round is the plain
way, and costs six messages and, for notaries on other sites, a third long round trip. Instead a coordinator counts on a notary that
acknowledged its last store for that shard, over a link that has not broken since and was heard from in the last second. That reply
also says if the notary is at its memory quota, and then the next write does ask.

The price is that writes can be uncertain, and not cleanly refused, for the 200 ms that it takes to notice two notaries falling silent.

## What the simulator found

It now draws rack layouts and notaries, and demands an excuse for every lost register. With honest disks there is none. While no
notary has forgotten anything, it takes false disks on four of the five replicas.

- **`LOST` was said too early** (seed 7854 at the time). A write heard three replicas, they were rolled back, and its retry heard
  the bare tag from the other two. It counted all five as heard, though the one with the true disk had answered before the record
  existed. No answer was wrong, but an operator would have been told to give up on a value that was safe. Now every replica must
  itself show the bare tag.

## What full size showed

Our first full-size runs shared their machine with builds and tests, and five of six failed on time or on requests that found no
connection. A quarter of the load passed. We left the scenarios' limits alone, and ran each once more on a machine that did nothing
else, at a later commit: [all passed](earlier-fault-runs.md#racks-and-notaries). So we blame the lack of CPU, but have no profile of the failures.

- With 580,000 registers lost, it took the harness about 90 s to list them twice and read each once. With none lost, it reads as many
  in 3 s. Either `LOST` or the listing is slow, and we have not profiled which.
- Notaries make an undeclared rack worse in one way: a shard that has two of its notaries there cannot write, though its replicas are up.
  Spacing them along the list of nodes avoids that with 20 nodes, and not with 10. No rule can mend it, since a write must reach
  one of any two notaries that could later witness. `undeclared-rack` was left failing at the small size to say so, [until the placement changed](bug-undeclared-rack.md).

## What separate machines showed


We repeated the two failures that began this work, at `25f5974`, with power cuts that drop unflushed writes. Both were gone at the first
attempt: [six cuts of a zone refused nothing](separate-machines.md#one-of-three-zones-loses-power), and a site that held every
replica [healed by itself in 3.8 to 5.3 s](separate-machines.md#a-whole-site-loses-power).

- **Refusing nothing is not the same as delaying nothing.** A silent zone still held up a third of the shards for 2 s, until their stock
  clients had a new slot map. The first zone held them for 4 s. The generator asks the nodes for the map in order, and the first seven
  were all in that zone, so seven waits of 0.55 s would explain it. A client's list of nodes should alternate between zones.
- **A site's recovery is mostly the reading of its disks.** The node that finished last in the first run spent 3.4 s on 600 MB of log,
  and 0.3 s more until every replica served. So the 10 s depend on the data that a node holds, and larger nodes were not tried.
- **We expected distant notaries to add 20 ms to a write,** for two round trips. They added 15. The rounds that they lengthen
  already took some time, for the near replicas and their flush. We kept the simple design, and did not build the variant with stamps.
- **Read p99 on one machine is [18% above that of `1f44aee`](earlier-benchmarks.md#what-notaries-cost).** We suspected the order of the runs,
  but the gap stayed on a second machine with the order reversed. The replicas were placed alike. Two of three runs without notaries
  were as slow, so the cause may be any change between the two commits. The next section has what a profile found.

## Reads had come to cost more

Counted with callgrind, the coordinator's share of a read had grown from 5,000 instructions at `1f44aee` to 12,600. With rules by rack,
choosing whom to ask is a search among the members, and every read made it twice. `6b9f7d3` keeps each shard's choice for a moment,
which brings a read to 3,700 instructions.

Whether that closes the gap in read p99 is **not yet shown**. We repeated the comparison of `1f44aee` with `6b9f7d3`, on nine nodes of two cores, but on a
machine so slow that the hottest node was saturated under both. There the new build was the worse: read p50 was 15 to 23 ms against 2.6 to 4.0,
and p99 856 to 3,625 ms against 280 to 898, with 121 to 122 µs of CPU a request against 116 to 118. That says that the 4% of CPU
which notaries add matters to a node at its limit. It says nothing of a healthy cluster.

We then ran the same comparison on a shared machine that had the CPU for it, with `b53f655`. Each run is 60 s, in µs, and none failed a request.
The first two of `1f44aee` came first, and the rest took turns.

| | Read p50 | Read p99 | `PING` p99 | CPU a request |
|---|---|---|---|---|
| `1f44aee` | 113, 101, 116, 132 | 1,953, 1,102, 1,467, 1,232 | 1,419, 685, 901, 714 | 91, 87, 90, 91 |
| `b53f655`, with notaries | 113, 108, 124 | 2,083, 1,579, 1,325 | 1,329, 1,136, 808 | 90, 90, 94 |

The median read and the CPU are level. The ranges of p99 overlap, and it follows `PING`'s in both builds. But its median is still 17% higher, and this
machine is too noisy to tell that from nothing. The question needs a quiet one.

## A value on one disk, while every shard looked whole

The independent check froze the one replica that still had some values, and let the other four recover from the notaries with bare tags. It thawed that replica, waited until every node was ready, and wiped it.
In one run of three the values were lost, because the others had not yet fetched them. No promise was broken, since every copy had been destroyed, but `pawl status --can-stop` had said yes.
It now refuses a node that has values which the others lack.

That showed a second fault: once in twelve trials it was still refusing after 10 s. A search that timed out counted as made, and members are searched anew only one every 5 s, so the holder's turn could be 35 s away.
We had seen that in the code while mending the first fault, and wrongly judged it too rare to matter. A search that times out is now made again as soon as the other members have had their turn.
