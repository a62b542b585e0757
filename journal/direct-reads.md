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
itself, and a budget holds hedges to a tenth of the requests meanwhile. Replacing a node that has been silent for 100 ms is not charged.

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
