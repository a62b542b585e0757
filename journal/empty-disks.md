# Filling a rack of empty nodes

## The problem

With every register at 4 KB, four empty nodes must each take in 2 GB, and every shard must write again within 10 s. On one machine
that took 5.7 to 10.7 s, and we did not know what set the time.

## What sets it

The disk, which all twenty nodes share there. In a run that healed in 3.6 s it took 1.9 to 2.1 GB/s throughout. In one that took
9.1 s it fell to 0.3 to 0.6 GB/s for half of the time, of which the live load needs 0.2. It does that without Pawl too: twelve
plain 4 GB writes in a row ran at 1.7 to 1.9 GB/s, then at 0.43 to 0.53, then at 1.4 to 2.3, then at 0.7.

A replica must flush before it serves, for the static bound. So the only way to be faster is to need fewer bytes.

## Copy two of the three

A shard writes once two of its three lost replicas are back, which is 4.9 GB of the 8.2. Our first try (`3ce2831`) put the third
replicas last in each queue, and gained nothing. We took the idea for wrong, but the mistake was in the queue: a node copies 24 shards
at once, so the urgent ones of the second wave shared the disk with all the others, and ended with them.

Now the keeper holds the third replicas back altogether while a shard waits for this node. Four fills of each, on one machine:

| | Every shard writes after | Every replica serves after |
|---|---|---|
| `ec09ab7` | 4.75, 4.67, 5.04, 5.20 s | 5.0 to 5.5 s |
| `30accdb`, holding back | 2.74, 3.73, 3.49, 3.19 s | 4.0 to 5.1 s |

## Let the last ones take turns

On [separate machines](separate-machines.md#the-rack-event-with-every-register-at-4-kb) that took 7.4 to 9.4 s, and each node's
rate sagged half-way. A shard has one page in flight, which at those rates is about 10 MB/s, whatever the disk can do.
Thirty shards in 24 places are two waves, and we guessed that the second, of six, took as long as the first. So a porter's last 16
shards now share its 8 places by turns, and end together.

The test of that was inconclusive. The next set of machines was faster, and neither version sagged. Run alternately, every shard wrote
after 3.8, 4.2 and 4.3 s with turns, and 4.3, 4.2 and 4.6 without. Every replica served 0.3 to 0.9 s sooner, and the median shard wrote
0.7 s later. We kept it, since the worst shard is what counts.

## What did not help

Lowering the porters' priority (`nice` 8) was meant to spare live reads. In three alternating runs of two fills each, their p99
during recovery ranged from 4 to 367 ms with it and from 4 to 588 without, with the machine's own noise as large. It was not kept.

Those twelve fills, at `90b7d47`, also show what a slow spell of the disk does. Eight took 3.8 to 4.8 s and one 6.4. The other three took
10.0, 10.1 and, at the lower priority, 12.8 s. Twenty nodes on one disk cannot be relied on for the ten seconds at this size.
