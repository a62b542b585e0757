# Too many writes

## The problem

Once [reads no longer collapsed](hot-keys.md) under an overload, writes did. On 20 separate machines at `a56d577`, fifteen times the customer's load had 99.4% of its reads served, and 6,000 of its 90,000 writes a second.
Ten times the load failed 26% and 60% of its writes, on machines that were slower than those which had held it before. Most of those ended as `UNCERTAIN`, which is the worst way to fail.

The profiles showed the write loop's thread full on up to ten nodes. Its CPU for each write that was answered rose from 100 µs to 1,360. A coordinator took on up to 32,768 writes, so each of their rounds
waited behind all the others. They were sent again as they grew late, and ran out of time half done. About 30% of the thread's time went to looking through them for timers.

We reproduced it on one machine, with 20 nodes on eight cores and the client library. Of 95,000 writes offered a second, 900 to 2,000 were done.

## The options

| Option | |
|---|---|
| A fixed limit on the writes under way | Not built. One that protects a slow machine is too low for the node that has the hot shards |
| Refusing the excess at once | Not built. A stall of half a second would fail writes that now only wait |
| One limit for the whole coordinator, from its recent pace | Not built. Writes to a shard that is down would use it up |
| **A limit for each shard, from that shard's recent pace, with a queue** | Kept. A shard may have as many under way as it ended in the last period, and a few spare |

These are single runs of 7 to 10 s on that machine, whose speed drifted by a tenth or more. They were made to choose the constants.

| Period | Spare | Nothing is held back below | Writes done a second, of 95,000 |
|---|---|---|---|
| No limit | | | 900 to 2,000 |
| 400 ms | 16 | | 25,000 |
| 150 ms | 8 | | 49,000 |
| 150 ms | 8 | 256 writes | 41,000 |
| 150 ms | 8 | 512 | 40,000 |
| 150 ms | 8 | 1,024 | 37,000 |
| 300 ms | 4 | 512 | 44,000 |
| **400 ms** | **4** | **512** | 43,000, 40,000 and 41,000 |

A short period does most in a deep overload, but it takes any write that is slower than the period for a sign of one. On the separate machines, healthy writes at ten times the load took 100 to 300 ms. So we kept 400.
The floor of 512 is meant to leave a slow disk alone at the customer's load. Below the limit, at 600,000 requests a second, write p99 was 82 and 88 ms with the change and 87 and 99 without.

## What it costs

A coordinator cannot tell a queue from a delay. In a scripted run with 10,000 writes a second and replicas that had no limit, none was refused while each of a write's three rounds took 110 ms. At 120 ms a fifth were, and at 150 ms 38%.
Nothing refused such writes before. Writes that wait for a shard that is down also count toward the 512, and then the other shards must double their pace from four at a time.

## What did not help

- **Letting the pace fall only slowly** (`a9f2088`), so that a stall would not be taken for an overload. It moved the point of the first refusal no further, and a closed loop failed more writes with it.
- **Reading less from each peer in a turn,** and **having the library spread a shard's writes over its replicas.** We hoped that these would help when three of the 20 nodes had a quarter of the others' share of CPU. About a quarter of the writes failed either way.
  We think that those belong to shards with slow members in two racks. Such a member is also sent every write that does not need it, and nothing sheds those. That is still so.

## What a second reader found

- Reads counted toward the 512, so reads that waited for one shard held back the writes of all the others.
- A node that was cut off just as it refused its waiting requests could leave queued writes with no timer.
- The queues kept their memory after a burst: 122 MB for 200 shards.

The simulator's runs are too small to fill the queue. With the floor at 0 and one spare, 20,000 seeds passed.
