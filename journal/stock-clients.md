# Getting stock clients off a node that is cut off or silent

## The problem

On separate machines, a node that was cut off from its peers, but not from clients, held each request for 1.8 s, and reads kept
failing for as long as the cut lasted. A silent node stayed in the slot map for two seconds, and a link to it stayed in use for three.

Everything below was measured on one machine of 32 cores with a load average of 75 to 100 from other work.

## Finding a silent node

Surveys are large and go to every peer, so making them more frequent would cost in proportion to the cluster. So would pinging every
peer: 2,000 messages a second, each way, on each of 100 nodes. We did not build either.

Each node pings only the next live node in a ring, every 50 ms. Any set of silent nodes has an edge in that ring. The node at the edge
notices after 100 ms and calls a roll, at which every node pings all its peers once. A peer that owes an answer for 250 ms is silent.
It leaves the map, and coordinators ask it last. After 1.5 s its links are closed, and coordinators stop waiting for it.

| Twenty idle nodes, test build | Before | After |
|---|---|---|
| From freezing a node until it has left all 19 maps, five times | 1.86 to 2.01 s | 0.42 to 0.47 s |
| CPU of the keeper thread, in ms a second | 5.4 | 10.7 |
| Maps that lacked a healthy node | 0 of 8,260 | 0 of 8,300 |

The difference is 0.3% of two cores. The pings do not grow with the cluster, but a roll call does, and we have not measured 100 nodes.
Time is counted in the node's own beats, so a pause of the node or of the whole machine counts for 50 ms, however long it was.

Coordinators do not rule a peer out at 250 ms. [That was tried before](read-routing.md#when-to-give-up), and refused requests during a
stall of the only other survivor.

## Who is cut off?

No node can tell a cut from the loss of everyone else, so this is a guess, and it can only cause refusals. A node takes itself to be cut
off when nobody outside its rack answers, and more than half of those fell silent within one second. A link that is reset does not
count, since a reset shows that the network works. In a rack outage the survivors hear each other, and do not qualify.

The guess is wrong if all the other racks freeze or lose power at once. A test of overload did just that, for 800 ms, and now kills three
peers and freezes the fourth. The guess misses a cut that resets connections, and one that leaves two racks together. Such a node still
refuses what it cannot serve, after 0.4 to 1.8 s, but its map names only its own side. We removed an older rule by which an outnumbered
node named the replicas that it could not reach, because it named dead nodes when it was they that had failed.

That guess [has since become](bug-cut-off-node-keeps-clients.md) only the quick way to a rule that covers every cut.

## What makes a library leave

One of five nodes was cut off while each library, in cluster mode with the documented settings, read every shard in turn for 10 s.
The figure is the seconds from the cut to the end of the last read that failed or took over 250 ms. One run each.

| What the node does | redis-py | ioredis | node-redis | redis crate |
|---|---|---|---|---|
| Holds requests, as before | never | never | never | never |
| `TRYAGAIN` at once, and no map | never | 8.6 | never | never |
| `CLUSTERDOWN` | 0.7 | 0.6 | never | never |
| `MOVED` | 0.4 | 0.5 | 0.4 | never |
| `TRYAGAIN`, and closes | 1.8 | 0.5 | never | never |
| The same, and also to greetings such as `HELLO` and `PING` | raises an error that the program did not expect | 0.4 | 1.4 | 0.3 |
| Closes without a word, at greetings too | 0.3 | 0.5 | 1.5 | 0.7 |
| **`TRYAGAIN` to requests, `LOADING` to greetings, and closes** | 0.5 | 0.5 | 1.5 | 0.4 |

We expected that closing would be enough. But a library that can connect again carries on with its old map, so the node must also refuse
greetings. Closing without a word would leave a writer unsure of a write that was never begun. node-redis's 1.5 s fell to 0.6 s with
`topologyRefreshOnReconnectionAttemptStrategy: 100`, which is now the documented setting.

A node that can still read some shards keeps its connections, and only withholds its map. If the guess is wrong, those reads are all
that the cluster has left.

For a frozen node nothing changed: 3.0, 3.1, 4.9 and 4.4 s, before and after. A library waits out its own timeout, and the map was
already right by then. What the faster map allows is a shorter timeout. With 1 s, the first three took 1.0, 1.1 and 2.4 s.

## Spreading a shard's clients over its replicas

Commit `c9d3c46` gives each client its own map, and the next removes it. Each shard's primary is drawn by a hash of the client's name,
the shard and the node, so a client gets the same map from any node, and a failure moves only the failed node's shards.

Seven nodes had one core each, and `pawl bench` had three and stood for 50 clients. There were 20,000 merchants. The hot one drew 40%
of reads and was rotated 500 times a second. The variants ran in turn, for 2 to 4 s each.

| | One map | A map for each client |
|---|---|---|
| Peak with the customer's skew, thousands a second | 228, 153, 94, 99 | 237, 103, 91, 109 |
| Peak with the hot merchant | 99, 85, 52, 94 | 175, 130, 94, 118 |
| Read p99 at 15,000 a second, customer's skew, median of six, ms | 6.3 | 5.9 |
| The same with the hot merchant | 6.0 | 6.8 |
| Read p99 of 20 redis-py clients, beside 30,000 a second with the hot merchant, ms | 3.6, 3.6, 4.8, 2.2 | 4.0, 5.8, 5.8, 3.1 |
| The same for ioredis | 5.4, 6.8, 15.8, 9.0 | 10.9, 14.1, 19.0, 4.0 |

It raises the peak by 1.25 to 1.8 times when one node is the limit. On seven nodes the customer's skew does not make one the limit; on
twenty it does, and we did not measure that. With the real libraries p99 was worse in seven pairs of eight. Up to 0.2% of reads had to
finish another node's write, which none did before, since a reader's pair no longer includes the write's decider. The latencies are
mostly the machine's noise, so they are weak evidence. And ioredis names the connection on which it asks for the map, so in the first
column its clients shared one drawn map, and not the load generator's.

We did not keep it. It did not win with the real libraries, and it needs each instance to have a name of its own, which they do not by
default. The client library and `pawl proxy` spread a hot merchant without either cost.

## A cut that was never noticed

Twice, on a busy machine, a test cut off a node just after the cluster had started, and the node went on handing out maps for good. The logs were not kept, so the cause is inferred.
A peer whose machine has refused a connection is *down*, which is no sign of a cut, and it stayed down until it answered. A node that starts before its peers finds them all down. If the cut came
before it had heard from them, they never fell silent. A test that brings this about on purpose failed. A peer that is down now counts as silent once a dial has waited for a second with no word from it.
