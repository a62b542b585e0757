# The proxy, and the commands on top of the library

The client library reads in one round trip and is held up by no node, but only a Rust program can link it. The proxy gives the
same to any Redis client. Its own time and CPU are added to every read, so the aim was to add no more than a socket must.

## One thread, and a task for each connection

The node has its own event loop on `mio`, and the proxy could have had a copy. But the library already runs on Tokio, so a second
loop would have needed a second thread and a hand-off each way for every request. We did not build that. Each local connection
is instead a task on the library's own single-threaded runtime. The tasks that have input run first, and the library's task after
them, so batching needs no timer.

System calls of the proxy for 5,000 `GET`s from `redis-benchmark`, counted by `strace -c`, with five nodes and TLS. Tracing slows
the proxy, which makes the batches larger than they would be.

| Clients | Writes to clients | Writes to nodes | Reads | `epoll_wait` |
|---|---|---|---|---|
| 1 | 5,002 | 10,033 | 15,037 | 12,413 |
| 50 | 5,002 | 734 | 5,692 | 293 |

So a lone read costs three writes and three reads, with no call that finds nothing to do. The proxy adds one small allocation to
each request, for the channel that brings its outcome back.

## What it shares with the node

It runs the node's own `Session`, so the two cannot drift apart in commands or errors. The `Server` trait asked for memberships and
the liveness of nodes, which a proxy would have had to invent. Those moved to a `Topology` trait that only a node has. The counters
and the HTTP port moved from the node to a crate that both use.

## What moving the commands to the library showed

**A clean refusal became an uncertain one.** With two of five nodes frozen, `pawl set` used to say `TRYAGAIN`. Through the library it
said `UNCERTAIN` in one run of two, because the library and the node both gave up at 1.8 s. The library now waits 2 s for a plain
write. A versioned write in that state can still end as `UNCERTAIN`, since its later copies are unanswered, but it is safe to repeat.

**The fault harness still needs a client of its own.** It asks particular nodes about halted shards, and a node that can read no
shard does not let the library in. Its other requests go through the library, so direct reads are now in the checked histories.

**`redis-benchmark --cluster` refuses a cluster of one node.** The four libraries and `redis-cli -c` accept it, so the map stays true.
