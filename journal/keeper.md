# The keeper

## The problem

Nothing replaced a dead node. With two of nine dead in different racks, 134 of 200 shards took no write until a person came. And after a power cut, a salvage's report for true disks was the same as for old ones.

## What dates a disk

A note must never count against an intact disk, or operators would learn to give `--accept-loss` always. None of the losers was built.

| A note is | Why not |
|---|---|
| The highest tag of each shard | A tag's counter comes from a coordinator's clock, so one fast clock hides every later write |
| The key and tag of a recent write | An intact disk may have missed that write, so it can judge only the union, and cannot count disks. It also puts keys in the operator's folder |
| A count of changes that runs on across restarts | A disk that was old, and has recovered, is intact with a lower count |
| One position for the whole node | Shards recover one by one, and checkpoints delete the segments that had it |
| **A process and a position, in each shard's stamp** | Chosen. Checkpoints and the check of a whole disk already carry stamps |

**The cost** is 25 bytes in each section of the log, whose overhead was 32, and one stamp for each shard at a restart. Naming the process only in its first stamp would save 16 of those. But frames, checkpoints and shrinking each keep only a last stamp, and all would have had to merge two.

Four things were not obvious:

- **The position is the log's, and not a count for the shard.** A shard can leave a node and come back within one process, and a count would begin again below its note.
- **A recovery that changes nothing must still name its process.** An old disk can equal the recovered shard, if all that it lacks is a write that never completed.
- **A busy log is never all flushed.** Keeping a history of flushed stamps would have cost every write. The status gives the last appended position instead, and the keeper waits for a later status to pass it.
- **Only the last epoch's notes count.** Tying them to a history failed on paper: `salvage --shard 0` begins one, and would have freed the other shards from their notes. Counting later epochs too would refuse true disks after a restore by a slow clock. The price is that notes do nothing in a folder that has missed a colleague's reset, if the disks go back to before it.

The notes are inside the operator's folder, and not with the receipts. A service and a person may have different homes, and a salvage that did not find them would say nothing.

With `--trust-single-copies`, only the clock ranks processes, so a note could refuse a true disk. The keeper refuses such a cluster.

## When a node is dead

The keeper's own view is not enough, since it may be cut off from one node. Waiting for every peer is too slow, since in a large cluster each polls only four strangers at a tick. So it goes by the nodes that share a shard with the silent one.

A plan with no racks makes each host a rack of its own. Taken literally, the rule for a silent rack would then never replace a node, so it holds only for named racks.

## A person's command goes first

A replacement takes the folder's lock. In a thread of the keeper, a paused keeper would have kept that for good, and an emergency's salvage would have been refused. So each replacement is a process of its own, which ends itself once a command has waited 2 s. Ending at once was rejected, since a script of commands could then undo every attempt.

## Figures

Nine nodes in three racks with three spares and 200 shards, on three shared cores, in the `dev` profile. `pawl bench` sent 1,000 requests a second through the library, and found every history linearizable. Only the rollback's went unchecked. Each row is one run.

| Two nodes in different racks were | From the end of the wait until every shard wrote |
|---|---|
| Killed | 0.6 s |
| Killed, with three keepers on two copies of the folder. They used two spares | 0.6 s |
| Paused, at first | 9.3 s |
| Paused, once an unanswered poll counted as silence at once | 6.3 s, and 6.2 s in a second run |

A paused node's last status had stood until its connection timed out. Of the rest, about 4 s is the replacement's own first survey, which waits for the silent nodes while some shard lacks a write quorum.

| Also tried | Result |
|---|---|
| The keeper and its replacement killed at random moments, six times | Two spares used |
| The keeper paused, and the spare too once the manifest was signed | A `reset` succeeded in 5.5 s |
| The keeper cut off from one node, from five, and from all; a whole rack off | No replacement |
| The old machines started again or woken | They exited |
| Every disk rolled back by 5 s, and started three times | Refused each time. The true disks were then dated to about a second before the cut |

The notes of those 200 shards take 10 KB. The keeper used 0.24 s of CPU in 22 s.

Not tried: more than 12 nodes, real machines, a real systemd or kubelet.
