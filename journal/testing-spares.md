# Testing spares, the keeper and readmission

Independent testing read the code of [spares](spares.md), [the keeper](keeper.md) and [the cells' steps](late-and-rival-steps.md), and then ran real nodes, each in its own network namespace, on three busy cores.
It found no stale read and no lost write. It found two faults, which had one cause.

## The load

Each of 48 keys had one writer, with rising versions. A reader stayed connected to every machine, including replaced ones and clones. A read had to give at least what had been acknowledged or read before it began.
That checked 1.8 million reads and 405,000 acknowledged writes. As a control, a salvage of old disks with no keeper gave 733 wrong reads.
`pawl bench` checked 117,000 more operations, through the library, a proxy and cluster clients, with folders from before the replacements.

## What was tried

There were 83 episodes, most on nine nodes in three racks with 16 shards. Others had 200 shards, two cells of 22 nodes, `--clone-safe` or `--trust-single-copies`. Most kinds ran only once or twice.

| Tried | Result |
|---|---|
| Two nodes dead in different racks | Both spares were ready 1.6 to 6.7 s after the keeper's wait, in five runs |
| Nodes paused or cut off until replaced, with clients still connected | They gave no stale read, and exited once they reached a peer |
| The old machine restarted while its spare was dead, after four peers had been rolled back | It never became ready |
| A spare restarted on old and empty disks during `replace` | It recovered |
| A cloned spare, with half of its callers sent to each copy | Neither copy was admitted in 20 s, and `replace` failed and said so. The node healed once one was gone |
| Two folders or two keepers, with two spares for a node or one for two nodes, and commands frozen between signing and sending | One won. The loser's command failed |
| `replace` killed 28 times, at steps of 0.11 s with slowed flushes, and run again | Each of four replacements used one spare |
| A replacement, and then a stop, a salvage, a restore, a move or a retirement, or one during a move or a rotation | Each worked |
| Every disk rolled back by 5 s or more, with three starts on the old disks and a readmission | All 43 salvages of the whole cluster were refused, also after a move, a replacement, a restore, or a killed stop, salvage or erasure. A shard with no write since passes by itself, as it should |
| True disks after a power cut, during restarts, recoveries, moves and those killed commands | All 34 salvages went ahead. One more was refused, rightly, since the test had meanwhile salvaged a shard on other disks |
| `salvage --redo` with two disks of a history that a restore had left | It asked. `--other-history=drop` kept the restore |

Slow or failing disks, wrong clocks and your own authority were not tried. Emptied nodes between two histories were only read, and played by their own script.

## A minority outranked the rest

**A machine that had been shut out for good served again.** Two of nine nodes were cut off, and one of them was replaced. A colleague who reached only those two then ran `pawl add --spare`.
They were a read quorum of the one shard, and still said that they served, so that manifest's serial had the time in it. It won when the link came back, and it lacked the replacement. The voters kept the old machine out, but only until a stop and a resume.

**Every process ended at once.** Five clone-safe nodes were split three to two. One operator readmitted a node among the three, and another added a spare among the two.
The second manifest won, and its cells were not made from the readmission's, so the three ended. When its command was frozen until the link was back, all five did, and the cluster needed a salvage.

A read quorum of each shard meets every change that a write quorum has confirmed. A replacement and a readmission are known only to voters. So a manifest's serial now has the time in it only if an admission's quorum of every cell answers too.
With that, neither run shows. `small_side_undoes_replacement` plays the first.

Refusing the minority's command was the other choice. But a spare must be added when a salvage or a readmission lacks nodes, which is just when no such quorum answers.

## A minority that signs more often

If neither side of a partition has an admission's quorum of every cell, neither serial has the time in it. The side that signs more often then tends to win.
In the second run, six spares on the small side outranked the readmission, and three processes ended. By the same reasoning a replacement can lose, if it was signed while some cell lacked that quorum or some shard did not serve.

Neither gives a stale read. [No answer depends on which machine has a number](../docs/protocol/replacement.md#replacing-a-node), and processes that end are like any others that restart. But the old machine was promised to stay out.

| Option | Verdict |
|---|---|
| Date every replacement and readmission | An old copy that saw only rolled-back nodes would outrank the step of a move, which loses data |
| Give a spare a smaller step in the serial | It only takes more commands |
| Refuse unless an admission's quorum answers | Five clone-safe nodes with two dead could be given no spare and no new host |
| Refuse while the *silent* voters are enough for a check | Chosen, for nodes, hosts and keys. Dead machines are silent too, so `--accept-old-folder` gives the operator's word |

[A test](../tools/cli/tests/processes/moves/spares.rs) pauses seven of nine nodes, and `small_side_undoes_replacement` now needs the flag.

## What is left

A replacement or a readmission can still be outranked, with the same effects and no others:

- by a colleague who gives that flag, or who on the other side replaces a node with `--despite-halt`, readmits, salvages, resumes or moves a shard;
- by an old copy of the folder, while every node that has heard of it is off.

`pawl replace --node 3` also left node 3's second machine running, and said that the old machine was shut out. It now says how to name the second.
