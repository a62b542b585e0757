# Disks that a salvage lacked

A disk that a salvage did not read whole may have the only copy of a write. Release 0.5.0 kept such disks, but as a best effort. Independent testing found five ways to lose one, and the manual admitted three more. Each time the redo then exited with 0.

The rule is now that only the operator's word gives one up, and that a redo which cannot find one refuses. [The protocol](../docs/protocol/salvage.md#kept-disks) has the result. Nothing here was timed, since no request passes through it but for one atomic load in each flush.

## Who waits until the disk is kept

| Option | Outcome |
|---|---|
| The replica waits, with a timeout | That was the bug |
| The replica waits for good | A hung disk could no longer offer its records to a salvage |
| A fenced replica offers its records, and appends nothing | Every path that appends would have to know, and the checkpointer would still write from memory |
| **The log changes no segment until the disk is kept** | Chosen. A disk that cannot be kept is then a failing disk, which salvages and alarms already handle |

The price is that the node's other shards wait too. But keeping needs only an empty file and a flush of the folder, as a new segment does.

## Without hard links

| Option | Outcome |
|---|---|
| Copy | A file with the wrong owner cannot be read |
| Rename at once | It takes the segment out of the log, for every shard, before anything has replaced it |
| Symbolic links | File systems without hard links often lack those too |
| **An empty pin, and a move or copy when the segment changes** | Chosen. A node never changes a segment that it cannot read |

## What other commands do

**Our first version made `pawl erase` refuse.** Two older scripts showed that to be wrong: they erase between a mistaken salvage and its redo, which a redo handles well, since it repeats erasures. And an erasure still took effect on the kept files later, once a node had read them all. So an erasure now leaves kept files alone, and says that its records stay there.

A rotation leaves them under the old key, which nodes hold until `--forget-disk-keys`. Only that step refuses.

A rebalance refuses, even to finish or call off a move that the salvage interrupted. It could have gone ahead if nodes reported, read and discarded the disks of shards that they no longer hold, which is a second path for each of three messages. `retire` goes ahead, since to retire a dead machine is the usual step after a salvage, and its folder stays behind.

## A replaced machine

| Option | Outcome |
|---|---|
| The keeper leaves that node alone | The cluster stays a node short, for a redo that seldom comes |
| The old machine runs, and answers only the operator | It would have to be trusted again after it was shut out |
| The spare reads the old disk | It lacks the key |
| **The command reads the folder, with `--disk`** | Chosen. The operator's folder has every node's keys already |

## The record

The list of epochs already named the members that were absent from each opening. That was not enough: it joins all shards, counts a member that was only slow to gather, and misses one with unread files. It remains the fallback for salvages of 0.5.0, where it may ask about a disk that was read.
