# How near a read is to what the machine allows

The main job is a read from one of a crowd of quiet clients. This page gives the least that such a read can cost, in each thing that it uses, and how far Pawl is from that.
The figures are of `8a9f6ed`, on one virtual machine with 32 cores, in [the narrowed crowd](../testing/crowd/README.md) with only reads.

## The floor

A replica's own word proves nothing after a rollback, so a read must hear from two. That fixes the counts. For the times, [`floor.c`](../testing/crowd/floor.c) runs the same 20 nodes and 1,000 proxies,
with the same sockets and packets, but with no protocol, TLS, data or packet filter. It ran once for 60 s, and Pawl twice, for 20 and 25 s under a profiler.

| For each read | The floor | Pawl | |
|---|---|---|---|
| Round trips to the nodes | 1 | 1 | At the floor |
| Packets that the nodes send | 2 | 2.27, with the heartbeat | At the floor, but for the heartbeat |
| System calls in the nodes' workers | 6 | 5.8, since some wakings find two requests | At the floor |
| System calls in the proxy | 9 | 9.5 | At the floor |
| CPU in the nodes, µs | 79 | 200 and 217 | 2.6 times |
| CPU in the proxy, µs | 113 | 335 and 351 | 3 times |
| p99, ms | 0.95 | 2.2 and 2.5 | 2.5 times |

## What lies between

Of the nodes' 200 µs, about 115 are the workers' time in the kernel, 65 their own code, and 20 the heartbeat. Half of the proxy's time is its own code.
No function has a tenth of either. The largest in a node are the copy of the value and the lookup of the key, and in a proxy the allocator and Tokio's event loop.

That is the profile of cold caches, and not of work. A proxy here wakes 14 times a second, among a thousand others. Through eight busy proxies the same code [takes 105 µs](crowd-runs.md), kernel included,
and five nodes at the customer's full rate [take 50](cheaper-writes.md#the-result). So the gap closes as the load rises, which is when it would matter.

## What was tried

Less code should mean fewer misses, so we built it in two other ways. These are three runs of 12 s each, in turns, of the case `unlimited`.

| Build | Code, MB | Nodes' µs | Proxies' µs | Read p99 in the median second, ms |
|---|---|---|---|---|
| **As it is, with thin LTO** | 11.7 | 373, 311, 326 | 345, 288, 316 | 4.8, 2.3, 2.7 |
| Fat LTO, in one unit | 9.4 | 326, 318, 305 | 288, 299, 273 | 2.7, 3.0, 1.7 |
| The same, optimised for size | 6.3 | 290, 353, 314 | 262, 315, 293 | 2.0, 2.8, 2.4 |

Any gain is under a tenth, and within the spread of one build's own runs. A build took three times as long. We kept neither.

We had also guessed that resetting Tokio's timer for each read costs the proxy two system calls of its own. The count shows none.
[Datagrams](advice.md#datagrams) and [io_uring](threads.md#the-choice) would remove parts of the kernel's share, and each has been judged not to pay.

## Under a limit on packets

Twenty nodes with 6,000 packets each have 120,000 a second. Two for each read and [40 for each write](cheaper-writes.md) would carry about 30,000 requests a second in the usual mix, if every node were equally busy.
At twice the usual load the cluster [serves 27,000](crowd-runs.md), with writes favoured. So what is left to gain there is in the write, and not in the read.

## What each mechanism gains by itself

`d182a94` puts each of this round's mechanisms behind a switch, and the next commit removes the switches. Every figure is from the simulated crowd, as the mean of three seeds with a main phase of 8 s.
*Alone* is the gain from turning on only that one. *Last* is the gain from turning it on when all the others are. Read p99 is the mean over the seconds, in ms.

    OFF=pace,relays pawl-sim crowd hot --load 1.5 --seconds 8

| Mechanism | Where it tells most | Alone | Last |
|---|---|---|---|
| Pacing busy links | A moving hot merchant: read p99 | 1,480 to 199 | 443 to 18 |
| | Twice the load: read p99 | 1,425 to 35 | 44 to 28 |
| Shedding at the client | Four times the load: reads a second | 11,300 to 16,100 | 13,000 to 26,700 |
| Relays for a hot shard | A hot merchant at 1.5 times the load: reads refused | Nothing | 29,200 to none |
| Writes that ride on one round | The same | Nothing | 1,320 to none |
| Reads that share a round at a node | The same: read p99 | 1,127 to 998 | **Nothing:** 24 to 28 |
| A quiet client's patience | A moving hot merchant: read p99 | Nothing | 23 to 18 |
| Advice that a node is away | A zone's loss and return: uncertain writes | 60 to 37 | 56 to 37, and the worst second's read p99 from 203 to 10 |
| Turns for dials | A deploy: the worst second's read p99 | 563 to 241 | 563 to 99 |
| A query of only a read quorum | Packets a write | 49.7 to 38.1 | 46.4 to 35.1 |
| A spare notary | The same | 49.7 to 46.4 | 38.0 to 35.1 |
| Announcing a write | Write p99, where a round trip takes 0.2 | 2.90 to 2.75 | 2.95 to 2.81 |
| All of them | A hot merchant at 1.5 times the load: read p99, and reads refused | | 1,127 to 28, and 62,000 to none |

- **Pacing is the largest single gain,** and it was a late entry in a list of savings for writes. We had expected shared rounds to be.
- **Shared read rounds save no packets once links are paced,** since the pace already puts a hot key's requests into one. What they still save is the replicas' lookups and bytes, which this model does not charge for. That saving has not been measured.
- **Patience has a price.** It takes the worst second of a zone's loss from 3 ms to 10, and its gain has shrunk since [it was chosen](advice.md#what-was-wrong-and-it-was-not-what-we-thought). It is the first candidate for removal.
