# A slot map with one primary, and a tab for every client

**The problem.** A cluster client can get [a multiple of `DBSIZE`](bug-cluster-client-sums-dbsize.md). ioredis can have [a read overtake a `PAWL.SET`](bug-bar-ends-at-the-wrong-place.md#what-no-server-can-mend). And a client that gives no sign of its library can [send a refused command again](bug-lone-refusal-sent-again.md), after later ones.
[The check of the proofs](proofs-checked.md) left two fixes to try. [One patch](patches/one-primary-and-tabs.patch) has both, and neither was kept. ioredis [has since been given](bug-ioredis-read-overtakes.md) the first.

## One primary

`CLUSTER SLOTS` gave every slot to the first node that was well, and named the others as its replicas. **That mends the first two bugs.** ioredis kept its 200 rotations in order. All 13 clients of `test_failover.py` were served within 0.3 s of a kill, 0.8 s of a cut and 5.1 s of a freeze.

`pawl bench --merchants 2000 --connections 200 --rate 3150 --duration 6` then ran against 20 nodes with 200 shards, all on three cores, three times in turn. The figures include what idle nodes spend, so they understate the difference. The customer's full load was not run.

| For each request | Today's map | One primary |
|---|---|---|
| Bytes on the network | 6,185 to 6,403 | 7,470 to 7,866 |
| Packets | 34.0 to 34.8 | 38.8 to 40.7 |
| CPU of the busiest node, µs | 52 to 56 | 108 to 114 |

Pawl's interface promises that a cluster client saves traffic by following the map. With one primary it sends just what a plain client of that node would. And one node coordinates every request, however many are added, so a load that a cluster carries today can be refused with no fault.

| Which node is the primary | Why not |
|---|---|
| The first that is well | As above |
| The same, but only for ioredis, which names the connection that asks | The same, for a fleet that uses ioredis. It leaves the sum |
| The node that is asked | Each fetch of the map can move every slot, so a `GET` could overtake a plain `SET` with no fault |
| One for each client address | The same, behind a load balancer with several addresses |

**So while the map saves traffic, these two stay.** It must then name several nodes.

- A client that has its map through a load balancer sends each node the bytes that a plain client would, from an address that has fetched no map. The plain client needs the whole count, so the other gets it from each. Only [a second port](unknown-clients.md#what-a-node-counts-and-lists) tells them apart, which no existing firewall or service passes.
- ioredis sends the write and the read to different nodes, and the read may be answered before the write reaches any. To refuse its `PAWL.SET` would fail the programs that await each reply.

## A tab for every client

Every `TRYAGAIN` and `CLUSTERDOWN` was followed by a tab. We ran the load and the checker of earlier independent testing, which speak the protocol themselves, through 10 s of cuts. With the space they passed. With the tab the checker crashed, since the load finds an error's word by splitting at a space. Three other such harnesses split in the same way.

redis-py decides whether to send a command again by that very split. So no text can give the word to the one and hide it from the other, and a client with no sign of a library may be either. To refuse whatever follows on that key would fail a program that has read the refusal and gone on, which sends the same bytes.

At a proxy that has restarted, redis-py's cluster client likewise looks like its plain one. Release 0.4.1 promises typed errors to the plain one, and its examples exit without them.
We ran its `watch_fences.py` at a proxy that gave the tab, since its address had fetched the map, and killed the nodes. It exited at the first refusal. With the space it went on.
These are costs in format, and so no proofs.

## A new map

It [still splits a pipeline](bug-new-map-splits-a-pipeline.md#what-no-server-can-mend) with one primary, whenever that node goes or returns.
