# Reading in one round trip

## The problem

A stock client's read goes to a node, which asks its partner: two round trips in a row. On 20 separate machines that gave a read p50
of 3.6 ms against Redis Cluster's 1.3. And the client has only that one node, so a silent machine cost it its whole timeout.

No store without leases can answer from one replica alone. But the client can ask two at once, and apply the read rule itself.

## The choices

### The client is part of the core

`DirectClient` has no I/O, like the coordinator, and both hand their replies to the same `Readings`. The simulator drives it through
the same faults. The library, the proxy and the load generator add only sockets.

### Its own frames, on the client port

RESP answers in order, so a read would wait behind a write's flush, or behind a write that is stuck for 1.8 s. Two connections to each
node would cure that, at twice the connections. Instead `PAWL.DIRECT` switches one connection to frames that carry an id.

### A replica follows up

The design has a read that meets a write fall back to an ordinary `GET`. A replica is between a confirm and its settle for a round trip,
and the hottest register is written 200 times a second. So on a real network that fallback, at three round trips or more, would be taken by
enough reads to set the p99.

A replica could hold its reply until the settle. But the other reply often makes that unnecessary, and a held reply looks like a slow
node. So it answers at once, and answers again when the write ends. The second is just another reply to the same read.

### When to hedge

A reply is late after its node's mean round trip plus a margin. The margin is steered until one reply in fifty is late. That needs no
figure for the network, and counts replies without weighing them, so one frozen node cannot stretch it. In an overload it widens by
itself, and a budget holds hedges to a tenth of the requests meanwhile. Replacing a silent node is not charged. Clients that get few replies
[need more than this](quiet-clients.md).

### Revoked passwords

A peek asks no quorum, so it does not bring a node the news of a revocation. We considered having each replica encrypt its value under a
key that takes shares from two racks. That closes the gap wholly, but costs every read, and needs both replicas to hold the same tag.
Instead `PAWL.DIRECT` makes one read by a quorum before it lets the client in. What is left is in [the threat model](../docs/threat-model.md).

## What failed

**A late copy changed the winner of a contest** (simulator seed 10619 at the time). Two clients wrote different values at one version,
and one write had been sent twice. Both were answered, and then the first copy arrived, drew a fresh tag, and replaced the winner. A
versioned write's tag is now a hash of its value, so every copy makes the same record. That helps stock clients that re-send, too.

**A rotation of a hot register could end as uncertain.** When a first copy is stuck at a frozen node, and the second is told `STALE`,
the client must know whether the first could have been in force meanwhile. We first sent the write and a peek together: if the peek's
floor was lower, the write can be counted as done and replaced. But the peek was held up by the same frozen node, and by the time its hedge
returned a higher version had completed. The `unreachable` scenario met this in 2 of 409 writes.

No peek that runs beside the write can settle that, so a write now peeks first. It costs a write through the library one more round trip.
In return a plain write is no longer sent to a node that is already dead.

**A refused write took effect** (simulator seed 28644 at the time). The peek had found a higher version in force, so we reasoned that no
copy could take effect, and passed on the second copy's `STALE` while the first was stuck at an isolated node. A salvage beyond the bound then
put the version back, and the first copy went through. `pawl reset` could do the same. Such a write is now answered from its peek, and never sent.

## On separate machines

[The first figures](separate-machines.md#the-librarys-first-runs-at-eb65af4) are of the last build below. At the customer's load the first build already rode out every fault. At three times
the load it did not, and the library's own counts showed why. Each row is one run at that load through the library, and times are the worst second's read p99.

| Build | Hedges, and withheld, for 100 reads | Reads relayed | A frozen zone wakes | A zone recovers from a power cut |
|---|---|---|---|---|
| As first written, seven faults | 10.5 and 8.9 | 0.7% | 185 ms | 181 ms |
| With the first three changes below, three faults | 7.8 and 19.7 | 1.9% | 50 ms | **1,744 ms, and 186,000 reads failed** |
| With all four, seven faults | 3.5 and 0 | 0.008% | 38 ms | 101 ms |

**Writes spent the reads' budget.** A tenth of all requests is twice the number of writes, so an overloaded cluster could be sent every versioned write three
times. Relays now earn their own hedges. That did not save ten times the load, which is more writes than the nodes can take.

**A late follow-up sent the read to the one node that coordinates the shard.** The client now asks other replicas first. Under a hot rotation that cut relays from
78,000 to 20,000 in 8 s, but left read p99 at 120 ms against 115. We had blamed the relays, and the cause was in the replicas: see below.

**A busy client spent its whole budget with nothing wrong.** The mean round trip and the margin moved with each reply. With dozens of replies under way from a node, both
followed every ripple in its queue, so few replies looked late when they came, though many had been late by the timers set when they left. Replies
that are under way together now share one reply's weight.

**Relays fed on themselves.** When a zone is away, a shard may have a replica that is in every read quorum. If it was late there was nobody to hedge to, so the read was
relayed, to one of the same few busy nodes. Readers of a hot register whose write was slow were all relayed too, and each might finish that write. In the collapse, the slow `PING`s were at five of the
surviving nodes. Now a replica that none can replace is waited for until it is silent, and a register that is waiting for a follow-up gets one relay at a time from each client.

### What is left

- **The exemption for silent nodes had no bound,** and a thousand quiet instances collapsed. [That has its own page](quiet-clients.md).
- **A replica kept too few overlapping writes,** and now keeps 256. With 16, a register written 1,600 times a second seldom settled, and its readers waited. A trial with 256 took a hot rotation from 53% of
  even traffic to 85%, and its read p99 from 148 ms to 29.

### Follow-ups against falling back at once

One run at the customer's load had a client that does not wait for a follow-up. It relayed 1.1% of its reads, against under 0.003%. Its read p99 was 11.9 ms, against 13.6 to 14.1 in
three earlier runs, but `PING`'s had fallen alike, from 11.3 to 9.9. So **at this load follow-ups gained nothing that we could measure.** The nodes still sent them, so their cost was not measured either.
We kept them because relays are what fed the collapse above, but did not run that client under a hot rotation or a fault.

### Wrong guesses

- **That the load machines had made the earlier runs slow.** With more and larger ones, more than half idle, `PING` p99 was still 11 ms. The tunnels at both ends slow
  with the packets that they carry, and the nodes' most.
- **That one round trip would bring reads level with Redis's.** On this network, asking two replicas makes every round trip longer.
- **That we had found wrong answers.** Runs that followed an overload reported up to 1,813 phantom values. Those that we looked at were uncertain writes of an earlier run, which took effect later,
  as they may. Checked as one history, the six runs of the first such series were linearizable. Two later short runs with phantoms were not checked again, so we repeated the case on one machine, with nine nodes.
  Five overloads left 798,000 writes uncertain, and each was followed by a run of 4 s. Alone, those five runs had 11 to 168 registers that failed the check. With the preload and every run before them,
  all were linearizable, 1.9 million operations in the end. The one overload before a run was enough only the first time, because an uncertain write can wait through several runs.

## A rotation that met a revoked password

Binding each copy of a write to the epoch of its peek had a cost that we did not see. A write whose peek found no quorum has no epoch, and so only one
copy that may be in doubt. When a password is revoked, every node closes the connections that used it, one just after another. A write that began then lost its peek, went to a
node that was about to close too, and ended as `UNCERTAIN`. The test of a password's rotation failed in that way in 9 runs of 160 on four busy cores.

We could have refused to send any write without an epoch. But a client that can reach only one node never has a quorum to peek at, and must still write. We could
have taken the epoch from a single reply, but that replica may be behind, and in this case there is often no reply at all. So a versioned write now goes on
peeking for as long as a connection has closed within the last 250 ms. The same test then failed in none of 160 runs.

## A client that missed a move

The independent check cut off and retired all five of a cluster's first nodes within ten seconds. In 2 of 36 trials, one of four clients never found the new ones, and so was dead for good.
It had heard of the move at once, but needed a map for the addresses. It asked for that once a second, at a node drawn at random, and most of those were cut off or gone.
It now asks the node that last served it a read, and takes turns with the others only if that fails.
It does that only while it lacks an address. A second reader showed that otherwise one node with an old map could keep a client from ever asking another.

That still failed in 1 of 108 trials. A map needs a new connection and a read by a quorum, so each attempt at a node that is cut off can cost seconds, and no choice of node removes the race.
A node now sends the addresses on the open connection, ahead of the news of the move, so a client that knows of a replica knows where to look for it. It sends them once for each growth of the cluster,
and not with each `Moved`, of which a busy connection gets thousands. They are hints as before: the client still checks the certificate, and the number that the node gives.
The new frame made the format 2. Both sides still speak format 1, in which the client asks for a map as above.
A client that makes no call during the whole replacement can still be left behind. Nodes could push the news to idle connections, but that would not reach one that is paused or cut off.

## A halt of every shard

No node lets a client in while it can read no shard, so requests found no connection and ended as `TRYAGAIN`. Only the refused dials said `CLUSTERDOWN`.
A request that runs out of time is now reported as halted if, while it waited, a node refused a dial in that way and none answered anything.
Refusing at once would be quicker, but dials are up to a second apart, so a proxy would go on telling programs to call the operator just after a salvage had succeeded.
