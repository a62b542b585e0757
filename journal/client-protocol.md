# The client protocol

## Why the Redis protocol

Forty thousand service instances, in several languages, must each get a client. A register store
needs only get, set and delete, so the choice was about who writes and maintains those clients.

| Option | For | Against |
|---|---|---|
| Our own protocol and library | The client could ask the quorum itself, saving a hop | A library for each language, each inside the safety argument |
| gRPC, or etcd's API | Generated clients | HTTP/2 state on each of 40,000 connections; etcd's API promises revisions, watches and transactions that registers cannot give |
| HTTP | Works with anything | Caches and proxies on the way may repeat an old answer |
| RESP | Mature clients everywhere, with pooling, TLS, passwords and slot routing | Clients assume Redis: they re-send writes and offer commands that we must refuse |

We took RESP, and wrote the parser ourselves. The subset is small, and we need one thing that a
general codec does not offer: refusing a value from its length alone, then discarding its bytes as
they come, so that the connection survives and nothing is buffered.

## The pipelining rule

Replies come in order, so a client takes its pipeline for a sequence. The options:

1. One command at a time. Plainly right, but a hundred pipelined writes wait for a hundred flushes.
2. All at once. `SET k 1`, `GET k` could return the old value. Less obviously, so could the second
   of two `GET k`: reads that overlap may be ordered either way, and the client would see key
   version 8 and then 7.
3. All at once, except that a command waits for earlier ones of its connection on the same key.

We took the third. Nothing is promised between different keys: a client that needs `a` written
before `b` waits for the reply to `a`.

A command that must wait simply stays in the input, and so do those behind it. A queue for each
key would let later commands overtake, but their replies could not, and it would need its own
bounds. Commands that the node answers alone wait for the pipeline to empty, so no reply is ever
queued, and `HELLO` or `AUTH` cannot change the rules under a running command. The price: a
pipeline that repeats one key runs one command at a time, and when that key's shard is away each
of them waits its full turn before it is refused.

A connection has up to 256 operations under way, which is 1 MB of full-size values. One command
may name 1,024 keys; above 256 it runs alone, and its reply can reach 4 MB.

## Smaller choices

- **`MULTI`.** Refusing it is not enough. redis-py's default pipeline sends `MULTI`, the writes and
  `EXEC` before it reads anything, so the writes would land one by one while the caller sees a
  failed transaction. What follows a `MULTI` is therefore refused until `EXEC` or `DISCARD`. At first a
  command that arrived on its own and wrote nothing also ended the block, for the sake of a client
  that had read the refusal. [That let a transaction run in part](bug-multi-runs-in-part.md).
- **A `DEL` of several keys** that fails for one and succeeds for another is `UNCERTAIN`, since
  every other error promises that nothing was written.
- **The slot map names no replicas.** A Pawl node is first for some shards and second for others,
  while the libraries keep one role for each address, and none sends a write to a replica anyway.
  Every live node is a primary of some slots. With fewer shards than nodes a shard's slots are
  dealt in pieces, because a client that knows one node has nobody to ask when that node dies.
- **`PAWL.SCAN`, not `SCAN`.** A listing merges the keys of a read quorum, and only a read can say
  which of them hold a value. Redis promises that `SCAN` never returns a key that was absent
  throughout. Export wants the deleted keys anyway, so we offer the plain list under our own name.

## What the stock clients taught us

The handshakes all worked at the first try. Losing a node did not.

- We expected every cluster client to reload the slot map when a node stopped answering. The
  `redis` crate's blocking connection (1.8.6) does so only when the server redirects it, and a dead
  node redirects nobody: it had not reached the shard after 10 s, and its source shows no path by
  which it would. No reply of ours can help, so the documents say to take a new connection.
- Killing a process is the easy case, since the kernel resets its connections. With a node frozen
  instead, a request hung for over 20 s. node-redis has no reply timeout by default, and needs
  three settings together: a socket timeout, pings so that idle connections do not trip it, and a
  reconnect strategy, as the default one gives up after a timeout. Both faults are now tests.
