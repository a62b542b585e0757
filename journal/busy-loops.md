# Busy loops: polling, workers and packets

## The problem

At the customer's load of 126,000 requests a second, nine default nodes had a median read of about 1 ms, and a p99 of 2.7 to 8.8. [No function](early-checks.md#where-a-reads-time-goes) had much of the time.
We took the cause to be the number of packets between nodes, and meant to cut it.

## How it was measured

[A patch](patches/loop-settings.patch) lets a file switch each setting in running nodes. One steady load ran throughout, and the settings took turns in random order, for 3 s each, of which the first was not counted.
Nine default nodes in three racks had two cores each of a virtual machine with 32 AMD EPYC cores, with TLS, 180,000 registers and 40,000 connections.
A latency is the median of the counted seconds' own figures, so it leaves out the rare stalls that a long run's p99 has. **Histories were not checked in these runs.**

Times are in µs. CPU, TCP segments and stolen time are for one request. Segments include the clients' own, which are about three. Stolen time is what the hypervisor held back, and a row with more than about 3 says little.

## What was tried

Each row has four counted seconds. In all but the first two, the frames of writes also waited up to 1 ms for a packet to share.

| Workers | Setting | Read p50 | p99, and its worst second | Write p50 | CPU | Segments | Stolen |
|---|---|---|---|---|---|---|---|
| 1 | As it was | 1,220 | 3,301, 3,949 | 4,005 | 76 | 4.51 | 0 |
| 2 | As it was | 1,862 | 8,083, 11,071 | 7,515 | 117 | 5.35 | 12 |
| 1 | Writes' frames wait | 1,752 | 11,203, 23,455 | 6,189 | 76 | 4.26 | 8 |
| 2 | Writes' frames wait | 929 | 4,290, 5,327 | 3,891 | 124 | 6.02 | 0 |
| 1 | Settles wait too | 1,082 | 2,785, 3,277 | 4,098 | 74 | 4.44 | 0 |
| 1 | Checks 400 µs apart | 1,046 | 2,535, 2,785 | 3,872 | 75 | 4.53 | 0 |
| 1 | A check every 250 µs, and votes wait to leave with it | 1,026 | 2,875, 13,791 | 3,955 | 76 | 4.46 | 0 |
| 1 | A check asks one more voter than it needs | 988 | 3,039, 3,563 | 3,805 | 81 | 4.89 | 0 |
| 1 | Peers are heard after every four clients | 1,404 | 22,315, 35,679 | 9,579 | 75 | 4.22 | 0 |
| 1 | Hedges after two round trips and 200 µs | 1,106 | 3,258, 3,617 | 4,153 | 75 | 4.42 | 0 |
| 2 | The same hedges | 914 | 2,956, 3,521 | 3,828 | 123 | 6.03 | 0 |
| 1 | **Polls for 200 µs before it sleeps** | **648** | 2,029, 2,185 | 3,008 | 82 | 5.35 | 0 |
| 2 | **Polls** | **531** | 2,042, 5,415 | 3,047 | 141 | 7.61 | 0 |
| 2 | Polls, yields between polls, and is pinned to a core | 668 | 2,034, 2,155 | 3,238 | 141 | 7.19 | 0 |
| 2 | That, with the quick hedges | 546 | 1,688, 2,019 | 2,935 | 143 | 7.63 | 0 |

**The guess was wrong.** A busy loop sends as many packets as it has time for. Whatever is saved on one kind goes to another, so no rule of pacing moved one worker's count by a tenth.
Polling nearly halved the median, and it did so with half as many packets between nodes *again*. So what a packet costs here is probably mostly the waking of its receiver, which the sender pays for too.

An [earlier trial](request-cost.md) of polling had shortened only the median. That was on five nodes, whose reads asked one peer. A read now waits for the slowest of four.

## What was built

- **A worker [polls](../enclave/node/src/worker/polling.rs) for 200 µs after each turn that had work,** if its turns take a quarter of its time. So polling at most quadruples a worker's CPU, and a quiet node pays nothing.
- **It stops for a second if it has waited for a core** for a third of the last 0.1 s, by the kernel's count. Counting cores cannot tell: containers and tests share theirs unseen. Beside its own node's log it waits for a tenth.
- **Under a quota of CPU time, one core's worth is left unused,** since a container that spends its quota is stopped whole.
- **A worker that polls calls in a second at a load of 54%,** and not 72%. One that shares its core goes by the old figure, since more threads would gain it nothing.
- It did not yield between polls, and was not pinned. Neither gained anything by itself, but [they do with a third change](read-tail.md).

These were timed in the same way, with six counted seconds each, **on a machine whose host was busy.** All but the first and the last rows also [turn from a peer that is behind](#a-peer-that-is-behind).

| Setting | Read p50 | p99, and its worst second | Write p50 | CPU | Segments | Stolen |
|---|---|---|---|---|---|---|
| As it was | 1,696 | 8,591, 11,599 | 6,567 | 99 | 4.59 | 21 |
| Only the turn | 1,591 | 6,513, 19,791 | 6,725 | 98 | 4.69 | 19 |
| **Polling, the earlier second worker and the turn** | 854 | 2,781, 6,535 | 4,380 | 119 | 6.47 | 5 |
| With the second worker at 72% | 1,136 | 6,125, 8,775 | 5,437 | 108 | 5.34 | 18 |
| With one worker | 1,185 | 3,805, 8,047 | 4,273 | 84 | 5.04 | 3 |
| Polling for 1 ms | 669 | 2,294, 8,959 | 3,285 | 139 | 7.18 | 1 |
| Stores and their replies wait up to 1 ms | 492 | 2,166, 2,861 | 2,876 | 139 | 6.84 | 1 |
| The quick hedges | 548 | 1,660, 1,954 | 2,597 | 119 | 6.87 | 0 |
| Checks 400 µs apart | 902 | 4,630, 10,767 | 5,407 | 120 | 5.93 | 11 |
| A check every 300 µs, with the votes | 930 | 4,212, 5,859 | 4,761 | 135 | 5.84 | 7 |
| Flushes 2.5 ms apart | 872 | 3,992, 8,535 | 5,217 | 114 | 6.18 | 10 |
| Without the turn | 895 | 4,529, 8,599 | 4,795 | 134 | 6.33 | 9 |

The p99 follows the stolen time more closely than any setting. So this table shows that polling still halves the median on a busy host, and little else. The earlier second worker rests on the first table.
The quick hedges had a p99 under 1.7 ms in both tables. They were left out, because a read that has hedged goes on to finish other clients' writes, which [has left racing writes in doubt](early-checks.md#slow-voters).

At twice the load, on the quiet machine and with two workers, polling took the median from 1,636 to 1,072 µs, and p99 was 7.0 ms where rows without it had 5.7 to 24. On the busy host every setting was overloaded there.

## A peer that is behind

A read waited four round trips and a millisecond for a silent member, and up to another for the tick. That is 2 to 3 ms, which is just where p99 was. Any of four peers can cause it, by giving its core to its log.

A check that leaves while the last is unanswered now passes over each voter that has been silent for one and a half of its round trips. In the same packets, the reads that wait for such a peer ask another replica.
They do so once, and do not count as hedged. It needs no timer, so a node with few requests still waits for the hedge. It is off while any node is busy or away.

With a simulated clock and peers that take 100 µs, a read whose member falls silent now ends after 300 µs. The table above has a lower p99 with it, both with polling and without, but **its gain on real nodes is within that table's noise.**

`slow_node.py` ran only before this change, with development builds on five busy cores, at 1,500 requests a second. No read failed. Healthy runs had a p99 of 2.3 to 13 ms, and runs with a slow or pausing node 1.4 to 15. So no read waited long for that node, but the target of twice is not shown.

## Whole runs, with polling and without

`compare.py customer --seconds 8` ran `152bbd01` in turns with the same build less its polling, on a quiet machine. Each run has 2 million registers, and includes the checkpoint after their preload. Every history was checked.

| µs | Polling | No polling |
|---|---|---|
| Read p50 | 653, 517, 583, 550 | 903, 914, 953, 876 |
| Read p99 | 4,555, 1,876, 2,253, 2,321 | 3,549, 3,541, 2,457, 2,279 |
| Write p99 | 12,767, 98,431, 7,879, 16,359 | 9,471, 73,279, 7,167, 7,135 |
| CPU | 139, 118, 133, 140 | 107, 93, 91, 96 |

So polling takes two fifths off the median, for two fifths more CPU. **It shows no gain in a whole run's p99, and writes' p99 was higher in each pair.** It stays for the median. The two slow runs of writes are not traced.

## Peers that are milliseconds away

On eleven machines 2 ms apart, a node sent 100,000 segments a second for 16,800 requests, with cores to spare. Most of those [were the network's own](the-target.md#a-second-run), which we learnt only later. Ten checks were in flight, and each frame of a write left in a packet of its own. There a loop keeps up, so nothing gathers by itself.

- Checks are now a fifth of the round trip apart, from 0.2 to 1 ms. At 2 ms that halves them, and adds up to 0.2 ms to a read.
- The frames of writes and scans wait for another packet, until half a round trip after the link's last, and 1 ms at most.

On loopback neither rule changes anything. **Their gain on separate machines has not been timed by itself.** `testing/benchmarks/packets.py` counted one node's segments through relays, in three runs of development builds on five busy cores.
Its replies to clients are among them.

| Requests a second | Before: segments a request | Median, ms | After: segments | Median |
|---|---|---|---|---|
| 4,000 of the customer's mix | 2.2 to 3.0 | 5.5 to 13.4 | 2.7 to 3.1 | 4.1 to 4.5 |
| 1,000 small writes | 11 to 17 | 8.9 to 11.4 | 7.3 to 8.1 | 16 to 36 |

The relays had queues, which space the packets too, and the machine's other work changed between the runs. So only the writes' count shows anything. The rules can add at most 1 ms to each hop of a write.

## Where the rest of the time goes

With 2,000 connections that never rest, the first build served 264,000 requests a second at 61 µs each, and with pipelines of 16 it served 890,000 at 20 µs. No setting gained a tenth on either. **So the targets for CPU at saturation and for the pipelined peak are still missed, by about half.**

- **The hottest node is the limit.** The slowest tenth of those reads took over ten times the median. The other nodes spend their spare time on smaller batches, which counts as CPU.
- **Packets between nodes are then a small part of the cost.** With checks 1 ms apart and writes' frames held for 3 ms, a request still took 58 µs.
- **Most of the rest is the client's own packets,** for which Valkey pays 30 µs too. Our own code has three fifths of a pipelined request's time, and only copying, the dispatch of frames and prefetching have over 3% each.
- **The log takes 10 to 13 µs for each request at the customer's load,** which is a sixth of a core. With two workers on two cores it takes that from them, a flush at a time.

Not built: a flat list of waiting reads in place of tasks, and TLS without an allocation for each record. In a profile of pipelines, TLS's copies and allocations had 3% together, and no function of the coordinator had 1%.
