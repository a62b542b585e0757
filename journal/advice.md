# Advice and shared rounds

## The problem

At `fbf301c` all protection against hot keys and overload was in the client, and a quiet client has nothing to batch and hears too little to learn in time.
In [the narrowed crowd](../testing/crowd/README.md), one merchant with 38% of the traffic failed 24% of the reads and 68% of the writes. At four times the usual load the cluster had not
recovered 12 s after the overload ended. Those are single runs of 8 s. [The long runs](crowd-runs.md) have the result, and [the census](timing-constants.md) has the constants.

We first put the crowd into the simulator, with the real client, coordinator and replicas behind a limit on packets. A case takes seconds and repeats exactly, so nearly every
choice below was made there. Its figures are for 1,000 clients and 6,000 packets a node.

| Simulated | Before, at `f43fbfb` | After |
|---|---|---|
| One hot merchant | Read p99 790 ms, 1,466 writes uncertain | 5 to 10 ms, none fails |
| Twice the load | Read p99 650 ms | 23 ms, with 25,500 reads a second served |
| Four times the load | Read p99 1,100 ms, 16,361 writes uncertain | 21 ms after the first two seconds, none uncertain |

The later model of TCP is the harsher one, as told below.

## What was wrong, and it was not what we thought

We expected that a hot merchant needs relays. Mostly it needed us to stop making it worse.

- **Early hedges were the amplifier.** A quiet client hedged after about a millisecond, which is before any node can see its own queue. So the hot shard's other replicas got the same reads too.
  A client that met a write also asked further replicas, outside the budget. Without those two, one hot merchant hardly overloads its replicas at all.
- **Follow-ups multiply as writes slow down,** since more reads meet a write that is under way. So one register has one write round at a time, and the rest ride on the next. Four at a time was clearly worse.

The first has a price. A quiet client now waits 10 ms before it hedges, where a busy one still goes by its round trips.

| A quiet client's least patience | One hot merchant, read p99 | Four times the load |
|---|---|---|
| None | 14 to 20 ms | Read p99 150 ms, 261 writes uncertain |
| 3 ms | 12 to 15 ms | 21 ms |
| **10 ms** | **4 to 6 ms** | **21 ms** |
| 25 ms | Better when the hot merchant changes | A zone's loss costs 26 ms in its first second, and not 11 |

## The controller

| Tried | What happened |
|---|---|
| PIE's control law (RFC 8033) | Oscillated. Its share is clamped at both ends, and the crowd acts on it late. The pressure now rises at once and eases slowly |
| Shed whenever a queue stands | A network that had only slowed by 50 ms lost reads for nothing. A node now sheds only what exceeds four thirds of the load that it has carried with ease. With no such headroom, the same case lost 17,000 reads |
| Shed only once most nodes are busy | At four times the load the news came too late: read p99 111 ms, and 373 writes uncertain |
| Cut by the measured delay alone | A delay is known a queue late. At four times the load, read p99 stayed near 700 ms. The first cut in a flood is now doubled |
| Relay through any node that does not shed | It coupled the nodes' controllers, and was worse in every overload. Only nodes with room relay |
| Let replicas inherit pressure if a shard has a third of their reads | It spread to every node. It now takes most of the reads, and the same shard at both |
| Pace busy links at 20, 15 or 10 ms | 15 ms served 28,800 reads a second against 26,400, but a changing hot merchant then missed 50 ms. We kept 10 |
| Pace them at 5 ms, and longer only while shedding | Kept, in place of 10 ms throughout. See [below](#a-lighter-pace) |
| Have busy clients shed too | One that sends as fast as it is answered only fails the faster. They keep to their own window |

## Wrong guesses

- **The first model of TCP was too kind.** It gathered writes while a packet was queued, and the controller looked finished. Real nodes then collapsed at four times the load, because an
  arriving packet flushes the socket, and a packet that waits 200 ms is sent again. The model has both now.
- **Nodes that were called away escaped shedding,** since hedges around them were free. One that is silent under pressure is now charged for.
- **Random advice in the seeded runs found a division by zero** within a second, in a client that had advice and no connection.
- **An independent reading found three faults in riders,** none of them a wrong answer. A write from the queue lost its deadline, a delete could be refused for the size of the write that
  it rode on, and two values of one version could both ride. It also found six tests that we had weakened in adapting them, and those are mended. A node is now taken for silent after three times the newest reply's time, and not two.
- **The long runs failed reads in their first seconds, before the hot merchant came.** A new cluster had carried nothing, so it took the usual load for a surge, and shed at its first queue of 10 ms. A node now
  begins to shed only behind a queue of 25 ms, and learns what it can carry while it is busy too. With 50 ms, four times the load collapsed again in one of three simulated runs.
- **When every node was busy, clients could not tell them apart,** and the longest queues drained last. They now go by the length of the queue too.

## Noisy machines

The rig and the simulator had steady machines. [On separate ones](separate-machines.md#a-zones-return-in-a-crowd-at-ac31876), whose hypervisor stole up to 40% of a node's time, the library refused 21% of the
customer's reads with no fault, and 48% with a zone off. The old library served them all. So advice was worse than none. We gave the simulator such machines, starting from idle, and it refused 12% and 30% in two runs.

| What was wrong | Now |
|---|---|
| A node that had been idle took any load for a flood, and in a flood believed one sample | One sample is believed only as a flood begins. Every node is taken to carry 1,000 arrivals a second |
| It learnt what it could carry only when calm, which it never was | It learns in every beat that meets no queue |
| It timed probes across its own pauses | Those are dropped. That alone took nine tenths off the refusals that were left |
| Any busy shard's reads were diverted, which only added a hop | Only a hot shard's, or those that would be shed |

The same runs now refuse nothing. The price is in a true overload, where the queue stands at about 40 ms and not 20, and in some seconds write p99 is over 250 ms.
An independent reading had found the same fault from the other side: a cluster with ten requests a second shed three quarters of them when its network slowed by 20 ms.

Letting any growing queue be shed, whatever the load, helped a hot merchant at twice the load. But it refused 3,600 reads after a stall, so only a hot shard's replicas may shed more than their surge.

A slow node then relapsed every few seconds. Clients went on shunning it for its old times while its pressure eased, and all came back when that reached zero. A busy node's times are now ignored, since it sets its own share.

## A lighter pace

With a hot merchant the busiest node sent only about 4,000 of its 6,000 packets, while writes took 20 ms and the reads that met them 25. So the pace was costing more than it had to. `ad3bd54` has the old one.

| A busy link's least pace | 10 ms | **5 ms, and up to 15 with shedding** | 10 ms, easing off faster |
|---|---|---|---|
| Simulated, four seeds: a moving hot merchant, mean read p99 | 25 | 16 | 24 |
| One hot merchant at 1.5 times the load | 29 | 16 | 28 |
| Noisy machines, and reads refused | 69, and 1,137 | 58, and 356 | 68, and 119 |
| Reads a second at four times the load | 27,900 | 28,100 | 27,500 |
| Real nodes, four runs of 36 s with a moving hot merchant: read p99 in the median second | 24 to 26 | 11 to 13 | 21 to 24 |
| Seconds over 50 ms, of 148 | 4 | 9 | 5 |

A flat 5 ms served only 24,200 reads at four times the load, so the pace grows with the shedding. The choice halves the usual second's p99, and has more slow seconds when the merchant changes. We took it because a sale lasts longer than its first second.

## A queue that outran its advice

On a machine about 40% slower than the earlier ones, [four times the load](crowd-runs.md#the-runs-that-judge-the-work) collapsed the cluster in both runs of `8a9f6ed`. In one, four nodes kept queues of thousands of packets
for the whole minute, 30,000 writes ended uncertain, and reads were slow for 11 s after the end. The simulator did the same at six times the load, which no test had asked for.

A trace of each beat showed that the nodes decide within 80 ms. By then the queue is hundreds of milliseconds long, and the advice must wait in it. From there three things kept it standing.

- **A cut was only enough to stop the queue from growing.** It was limited to the surge, so nothing drained what had piled up.
- **Clients that were stuck behind the queue sent less,** so the node took the surge to be over, and eased off.
- **Its peers forgot that it was shedding,** since its next word was in the queue too.

`ee11e20` has every remedy that we tried. These are simulated, with two or three seeds of 6 s each. Each cell is the mean read p99 of the last four seconds in ms, and then the uncertain writes.

| | Six times the load | Four times, with 5,200 packets |
|---|---|---|
| As it was | 1,160 and 4,836 | 235 and 345 |
| Alone: each further 25 ms of queue sheds the same share again | 892 and 2,047 | 64 and 0 |
| Alone: no easing off while the queue stands | 1,133 and 4,732 | 76 and 267 |
| Alone: peers call a late node that was shedding fully shut | 683 and 3,046 | 153 and 99 |
| Alone: cut by how fast the delay grows | 1,323 and 4,522 | 257 and 314 |
| Alone: cut again after 100 ms, not 300 | 1,120 and 3,318 | 89 and 158 |
| Alone: a client avoids a shedding node that has owed it a reply for 100 ms | 869 and 3,034 | 91 and 102 |
| The first two | 371 and 1,716 | 64 and 0 |
| The first three | 167 and 1,486 | 71 and 0 |
| **The first two, and peers only keep a late node's last word** | **167 and 1,552** | **46 and 0** |

The choice needs no new constant. Shedding in proportion to the queue, whatever the share, did as well, but refused five times as many reads after a stall.
The client's own rule would do nothing for a crowd of 40,000, whose members seldom have a reply owing. We had expected the slope of the delay to be the answer, since it gives the excess exactly, but the size of the first cut was not the trouble.

**The first second stays slow, and no advice can mend that.** If the load is R times what a node carries and it decides after T, its news leaves at R × T, and the queue is then R × (R − 1) × T long.
For the busiest nodes at four times the usual load, R is about 3, so a decision in 60 ms means a queue of 360 ms. That is what the simulator shows.
T was [later cut](bug-flood-outlasts-its-load.md), and with it the number of queues that the news must pass.

## What is left

- A sudden fourfold load still costs one to three slow seconds, because the queue fills before its news has gone round.
- The second in which the hot merchant changes is near 50 ms, on either side.
- A stall of half a second in every link now leaves a slow second behind it, and sheds a few reads.
- A busy node paces its links, and on noisy machines most nodes are busy. That probably explains why writes took 60 ms there.

## Datagrams

Reads over UDP were tried for the third design, with a bare echo server and thousands of quiet sockets. A request is two packets in place of three, and on loopback one core served 160,000 a second.
Between separate machines the server's CPU was the same within a tenth, and latency was better in four pairs of runs out of six.
That does not pay for a second transport and a cryptographic protocol of our own inside the enclave, so it is not built.
