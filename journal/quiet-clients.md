# Many quiet clients

## The problem

On separate machines, 1,008 instances of the library failed 4% of their reads at the customer's ordinary load, and
[4,008 failed 78%](separate-machines.md#many-quiet-instances-collapsed). That network slows as it carries more packets. We reproduced the collapse in two ways.

- **A model,** [`crowd.rs`](../tools/client-core/tests/direct/crowd.rs). 400 clients make three requests a second each, half of them fetches of three registers. All packets pass through one
  queue, which the necessary ones keep 70% busy. With no fault at all, the old client failed 88% of its reads in the first five seconds and every read later, at nine calls a read.
- **Real processes,** in a network namespace on one machine: nine nodes in three racks, with TLS and 200 shards, and `pawl bench --instances 1000 --rate 3000` with `customer-fetches.toml`.
  A `tc` class of kind `htb` held the client ports to 30,000 packets a second, by counting each as at least 1,000 bytes. The load needs 18,500. The link then all but stalled for half a second.

We had blamed one thing, the free replacement of silent nodes. There were six.

| Cause | Now |
|---|---|
| Each register of a fetch drew its own two replicas, so a fetch was 9.0 packets, counting both ways and TCP's acknowledgements | Chance is drawn once for all the calls that leave together. A fetch is 6.2 packets |
| A node that had owed a reply for 100 ms was replaced for free, even when every node had | Another node must have answered, and the silence must be twice the longest that a live node has lately kept |
| The budget always allowed 16 hedges in 5 to 10 s, of two calls each. That is most of a quiet client's reads | A reserve of 48 calls, which requests refill, and time by only one call in 5 s |
| A new client gave an unknown node 3 ms, and replies slower than 100 ms taught it nothing | No reply is late before 1.5 times the newest reply's time, or for 250 ms if none has come |
| A connection that was silent for 3 s was replaced, so congestion brought a TLS handshake with every node | If no node answers, one handshake must work first. The 3 s grow with the silences of live nodes |
| Each lost connection asked for a fresh map, by dialling one more node every 50 ms until one answered | It asks at once only if half are lost, and otherwise after 8 to 23 failed dials. It dials one node at a time |

The common idea is that a clock cannot tell a dead node from a slow network, but the other nodes can. Keepalives were not a cause, since they begin after an idle minute.

## What each rule is worth

Each row is the model with one rule taken out, and each fails a test. Two calls a read is the least possible, and the healthy p99 is 8 ms.

| Without | Where it shows | With the rule | Without it |
|---|---|---|---|
| One draw for calls that leave together | p99 from 5 to 18 s after a stall | 9 ms | 1,023 ms |
| Another node's answer, before a node is silent | Calls a read in the 5 s after a stall | 2.31 | 2.66 |
| The longest silence of live nodes | Calls a read when each packet is delayed by a random 100 ms or so | 2.13 | 2.79 |
| The slow refill, against 16 calls in 5 s | The same | 2.13 | 2.61 |
| The newest reply's time | p99 of the first 5 s | 9 ms | 518 ms |
| The wait when no node has answered | The same | 9 ms | 183 ms |
| Asking a rack last for a second, after a hedge when none of its nodes has answered | Calls a read in the first second of a silent zone | 2.33 | 2.64 |

Over twelve seeds, the worst second of a silent zone had a p99 of 2.0 to 2.9 times the healthy one, so the target of 3 is met narrowly. Waiting for twice the newest reply's time gave 2.2 to 3.2.

## With real processes

Each cell is one run of 30 s, with about 86,000 reads. The link was limited from 5 s to 28 s, and stalled at 8 s.

| | Old | New | With no hedges or reconnection at all |
|---|---|---|---|
| **A queue of 20,000 packets:** reads that failed | 55,363 | 11,435 | 6,610 |
| Recovered after | Not while the limit lasted | 15 s | 15 s |
| Hedges, and new connections | 2,188,099 and 101,000 | 8,950 and 1 | |
| **A queue of 1,000, which drops the rest:** reads that failed | 24,108 | 173 | 52 |
| Recovered after | Not while the limit lasted | 9 s | 3 s |
| Hedges, and new connections | 1,311,894 and 84,000 | 25,950 and 11 | |

The old build collapsed as soon as the link was limited, before the stall. What keeps the queue full now is mostly TCP, which resent 38,000 to 50,000 packets.

With no limit on the link, a node and then a zone were frozen for 7 s, and no read or `PAWL.SET` failed. In the quietest of four runs, read p99 went from 0.9 ms to at most 2.4 and 2.8 while they were frozen. The old build's was 4 to 6 ms,
and up to 93 once the frozen zone had made it open 60,000 connections. The new one opened 2,000.

On separate machines, 1,008 and 4,008 instances [then failed no request](separate-machines.md#many-quiet-instances).

## What we did not choose

- **Charging every hedge.** That is the simplest bound. But one large `MGET` can put a thousand reads on a dead node, and they would fail for want of budget.
- **Adding the margin to the newest reply's time,** in place of multiplying it. Reads then failed in the model's uneven network.

## Wrong guesses

- **That it was enough to ask whether some other node answers.** Where packets are lost, one always does. With all the rest in place, the short queue still collapsed, with 20,606 failed reads and
  25,000 new connections, until the wait before replacing a connection grew with the silences of live nodes.
- **That a client need not ask for a map until half of its nodes are lost.** One that had fallen idle in the middle of a move went on dialling the retired nodes, as a test of moves showed.
- **That the proxy wasted CPU.** At 4,000 requests a second it took 112 µs for each, before and after, and 78% of that was in the kernel. No function outside the kernel took 2%.
  Each request cost one read and one write on the program's socket, 1.4 writes to nodes (1.7 before), 1.2 reads from them and 1.2 waits.

## What is left

- **A quiet instance's read is six packets,** because it has no later request to carry its two acknowledgements. Only sharing connections, as a proxy does, saves those.
- **All instances reconnect to a node that comes back, at once.** When the frozen zone woke, read p99 was 17 to 79 ms in the worst second, and 960 ms in a run that shared its cores with a build.
- **A stall empties the reserve.** A client that makes three requests a second takes a minute or two to refill it. Until then, a dead node may cost its reads 100 ms or more.
