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

`SCAN` must leave deleted keys out. Reading every key would cost a round for each, and trusting one replica could list a deleted key. So each member marks its keys as live, deleted or unsure, and only those on which a read quorum does not agree are read.

## What was tried by hand

| Program | Result |
|---|---|
| GLIDE for Node, plain and cluster, and ioredis 5.4 | Read version 2^53 + 1 exactly, from a node and from a proxy |
| Keyv | `delete` and `clear` take effect, on both |
| redis_exporter 1.45 | `redis_up 1` and no scrape error, on both. It logs once that `LATENCY` is unknown. A proxy has no `db0`, which it shows as 0 keys |
| redis-py 8.2.1's own suite | It starts. Its teardown needs `FLUSHDB`, which we refuse. With a scan and deletes in its place, 17 of 18 chosen tests of commands that Pawl has passed. The other wants at least 100 commands |
