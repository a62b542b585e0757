# Monitoring

## Counting without slowing the requests

At 120,000 reads a second, a library histogram would put one lock or one set of shared counters on every worker's path.
Instead each worker has its own `Meter`, aligned to its own cache lines, with a single writer, so a count is a load and a
store. A scrape adds them up. Durations use the clock reading that each turn of the event loop takes anyway. The price is
that they leave out time in the socket and the rest of the last turn, which the manual says. The cost of the counting
itself was not measured.

Everything about shards comes from the statuses that the keeper already collects, so a visitor takes no replica's lock.
With 20 nodes and 200 shards, `/metrics` was 20 KB and took 2.3 ms, and the page's data 56 KB and 1 ms (one request each,
over loopback).

`prometheus-client` writes OpenMetrics, where a counter is declared as `x` and sampled as `x_total`. `promtool check
metrics` reads the older format, in which the two names must agree. So counters are declared under their full names.

## The HTTP server

The port has no password, so it needs limits on connections, request size and time. `hyper` on a one-thread `tokio`
runtime gives all three in a few lines. At the limit the oldest connection goes: refusing the newest would let 64 idle
sockets fail every health check.

## What the probes mean

`/healthz` ignores the shards. A supervisor answers a failed liveness probe with a restart, and a restart is the one thing
that turns a read-only shard into a halted one. `/readyz` asks only about this node's replicas, and whether it is cut off. If it asked that whole
shards serve, a rack event would take the surviving nodes out of the load balancer while they could still answer reads.

## Whose view an alert takes

Five nodes report on each shard. The worst view would page for every node that is cut off, so the rules take the best. A
halt is the exception, since a node reports one only when four replicas say that they lack witnesses.

## Found by watching a rack event

The run had 20 nodes, 200 shards and 1.2 million registers. Four nodes, holding three replicas of 60 shards, were killed
and came back with empty disks.

- Just after `pawl init`, a node logged "one more restart halts these shards" for 38 healthy shards. Their replicas had
  opened together, but their reports arrived one by one. The warning now waits one tick after a halt ends.
- A node that had just started was drawn in red, as lacking witnesses, beside four serving replicas. It had not yet heard
  from them. The page now draws that only if the shard really is short.

## With notaries

Serving replicas minus witnesses needed no longer says how safe a shard is: two replicas of one rack are no witnesses,
and two notaries are. So nodes export the membership's own answer, `pawl_shard_restarts_to_halt`.

The alert on lost registers takes the worst view, unlike the rest, because a node that sees no serving replica counts none.

The memory quota charged each register its record and 64 bytes. That was too little for both kinds.
These are the growth of resident memory from 150,000 to 750,000 of the customer's registers, for each
register, on a node that held only that kind:

| | Record | Beyond it, as written | Beyond it, after a restart | Now charged |
|---|---|---|---|---|
| Replica | 894 bytes | 216 | 267 | 229 |
| Notary | 63 bytes | 95 | 77 | 90 |

One rule fits both: 80 bytes and a sixth of the record. A notary's record is a key of 24 bytes and a header, so it needs
134 bytes beyond the key.
