# A hot merchant, and too much load

## The problem

On [100 separate machines](separate-machines.md), even traffic reached 2.2 million requests a second. With one merchant drawing 40% of the reads, the cluster served a quarter
of that, and a tenth when it was pushed harder. On 20 machines, fifteen times the customer's load failed 42% of the reads, although the nodes answered every peek.

To reproduce it on one machine, we put 20 nodes in a network namespace and held each one's replies to 60 Mbit/s with `tc`. So the network is the limit, as it was there, and the
other work on that machine hardly matters. There were 300,000 registers and 32 instances of the library. Each figure is from one run of 12 s, made to choose a design.

There were three causes.

## Five replicas cannot carry 40% of a large cluster

Spreading a key over its replicas gives it five nodes' worth, whatever the cluster's size. The only way past that is to send fewer peeks. Reads of one key already shared a round if they came in
the same turn, which is by luck. Now a client has at most four rounds of a key under way, and holds the next back until one ends. Reads gather in the held round. The slower the replicas, the more gather,
so nothing has to be tuned to the load.

We chose four by arithmetic. At the customer's load on 32 instances, the hottest key has about half a round under way in each, so it seldom reaches four, and would often reach one or two.
This helps instances and proxies that are busy. It does nothing for 40,000 instances that each read three times a second.

## A busy node looked dead

A node serves its clients by turns, so under a deep queue each client hears nothing for 100 ms or more at a time. The client [allows for the silences of live nodes](quiet-clients.md), but it kept one figure for all of them, and
the prompt replies of the idle nodes wore that down within milliseconds. Replacing a dead node is free of the hedge budget. So each read of the hot shard asked all five replicas, and was then handed to a node as well.
Now a node that has just ended a silence is also judged by that silence. A worker's turn also counts peeks toward its limit, which it did not.

With 1,024 requests under way at each instance:

| | Served a second, before | After | Reads that failed, before | After |
|---|---|---|---|---|
| Even traffic | 148,000 | 149,000 | 2 | 0 |
| The customer's skew | 134,000 | 164,000 | 5,559 | 995 |
| A 40% merchant under rotation | 60,000 | **235,000** | 37,251 | 0 |

## Replies came after their reads had given up

Offered more than it can serve, a node's queue grows until every reply takes longer than the 1.8 s that a read waits. The node is then fully busy, and all of its work is thrown away.
The client now reckons, from each slow reply, how many peeks that node can answer in a set time, and lets it owe no more. A request that finds no room waits in the client, and is refused after 0.8 s.

| Served a second, of about 148,000 | No limit | A queue of 0.5 s | A queue of 0.8 s |
|---|---|---|---|
| 200,000 offered | 69,000 | 141,000 | 141,000 |
| 450,000 offered | Not run | 141,000 | 134,000 |
| 1,024 under way at each instance: reads that failed, of 1.7 million | 0 | 49,237 | 7,443 |

The last row is the price. A client that keeps nearly a second of work under way, and waits for its answers, used to get them all. We kept 0.8 s, which costs it least. The other is in `e343669`.

We did not build refusing at the node. It cannot see the queue, which is mostly in the network and in sockets' buffers.
A client may always have 128 peeks at a node, so an overload that comes from thousands of quiet clients is not held back. That figure was 16 in the runs above.
The simulator's seed 16,147 then had a client refuse a request when it had only a few dozen under way, after its nodes had stalled.

## What a second reader found

- After a pause of the process, ending one round released a held one, which ended too. A loop over all tasks then met its empty slot, and panicked.
- A node that was frozen for 1 s, and then died, was excused for 2 s, which is longer than a read waits. A fifth of a burst of reads failed. The excuse now ends at 0.9 s.
- A new read could join a held round that was about to run out of time.
- The first limit on a node's queue counted only replicas that had been prompt with writes as having room. So one slow node beside four idle ones shut a shard, and a steady round trip of 0.5 s refused a quarter of the reads.
- It also took a stall for a queue. One limit remains: on a network whose round trip is over 0.8 s, a busy client refuses reads that it could have had.

## Mending that brought the collapse back

We gave stalls their excuse without repeating the overload. Just before the final runs we did repeat it, and of 450,000 requests offered a second only 10,000 were served.
Behind a deep queue a client hears nothing for half a second at a time. Each such silence passed for a stall, and lifted the limit. The simulator had not noticed, since it judges answers and not how many there are.
These are single runs of 8 s on the narrowed network, with 450,000 offered:

| A reply that waited through a stall | Served a second | A true stall fails no read |
|---|---|---|
| Lifts the limit, and the smallest limit is 16 and not 128 | 13,000 | Not tried |
| Leaves the limit as it is | 114,000 | Yes |
| Counts like any other | 137,000 | No |
| **Counts only if it also waited long outside the stall** | 144,000 | Yes |

A scripted test now has nodes that serve by turns, and counts what is served.
