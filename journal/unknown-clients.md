# Clients whose names we do not know

**The problem.** Independent testing ran programs that others wrote against Pawl. iovalkey and older ioredis send no `CLIENT SETINFO`, so they missed the remedies that we gave by name: a read overtook a refused write, and a version above 2^53 was rounded.
GLIDE gives a name that we did not know, and rounded too. Keyv swallowed the refusal of `UNLINK`, and phpredis lost its place after the refusal of `SCAN`.

## Who gets the safe replies

| Option | Result |
|---|---|
| Add more names | Misses the libraries that give none, and the next one |
| Give everyone the safe replies | Changes the documented replies for programs that speak the protocol themselves, and the typed errors of libraries that did no harm |
| Give them to anything that looks like a library, unless its name shows that it needs none | Chosen |

[The test for a library](../docs/clients.md#how-a-library-is-recognised) is a guess. One that writes in upper case, sends no greeting and uses RESP2 is taken for a bare program. We know of none that also rounds or sends commands again.

## What a node counts and lists

A plain client asks one node, and some cluster clients ask them all. A node cannot tell which it has. If it listed only its own slots, a plain client that clears a prefix would silently leave most of it. So every node answers `SCAN` and `DBSIZE` for the whole cluster.
Redis allows a scan to repeat keys, so that costs only work. A sum of `DBSIZE` is wrong, though. We had expected `redis-cli --cluster check` to read `INFO`, whose `db0` does add up, but it reported 1,500 keys for 300 on five nodes.

We looked again for an answer that is right for both kinds of client. **On one address there is none for `DBSIZE`.** A cluster client fetches the map on one connection, and its connections to the other nodes carry just what a plain client's would.
The plain client needs the whole count from that node, and the cluster client a share.

| Option | Verdict |
|---|---|
| Own slots, for a connection that has sent `CLUSTER` or `READONLY` | Marks one connection of many, so the sum is still wrong |
| Own slots, for an address that has lately fetched the map | One host can run both kinds, and the plain one would silently miss keys |
| The map names a second port, which answers for own slots | The only way to tell them apart. Not built: every firewall, service and advertised address would need a fourth port, or cluster clients would stop working at the upgrade |
| Refuse `DBSIZE` at nodes | Takes a right answer from plain clients. [Later chosen](bug-cluster-client-sums-dbsize.md) for addresses that have fetched the map |

Own slots would be wrong for `SCAN` on any port. Each node deals the slots by its own view of who is well, so they move whenever a node goes or returns. A slot that moves from a node not yet scanned to one already scanned is missed.
Redis's contract forbids that, and allows a key to come twice. So the whole cluster is the only answer to `SCAN` that keeps it.

`SCAN` must leave deleted keys out. Reading every key would cost a round for each, and trusting one replica could list a deleted key. So each member marks its keys as live, deleted or unsure, and only those on which a read quorum does not agree are read.

## What was tried by hand

| Program | Result |
|---|---|
| GLIDE for Node, plain and cluster, and ioredis 5.4 | Read version 2^53 + 1 exactly, from a node and from a proxy |
| Keyv | `delete` and `clear` take effect, on both |
| redis_exporter 1.45 | `redis_up 1` and no scrape error, on both. It logs once that `LATENCY` is unknown. A proxy has no `db0`, which it shows as 0 keys |
| redis-py 8.2.1's own suite | It starts. Its teardown needs `FLUSHDB`, which we refuse. With a scan and deletes in its place, 17 of 18 chosen tests of commands that Pawl has passed. The other wants at least 100 commands |
