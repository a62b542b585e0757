# Nodes of an undone history serve on, though they can reach the restored nodes

**This is still open.** It was found by independent testing.

**How it shows.** Three of five nodes are cut off during a restore, which is made on a machine that has never commanded them. When the cut is mended they call the two restored nodes at the old addresses, are refused, and go on serving the value that the restore undid.

**Cause.** Neither manifest replaces the other, and [nothing says which came last](receipts-and-histories.md#why-no-server-can-mend-the-rest). Any rule treats both sides alike.

**What we tried.** [This patch](patches/refuse-beside-a-serving-rival.patch) makes both sides refuse, but only where both could answer. A hello says whether its sender has met a rival, and still has its voters and a read quorum. A node that is told so counts every shard as out of reach, until it has not heard that for 2.8 s.
Unlike [the first trial](dates-of-restores.md#waiting-for-the-operator-when-two-histories-meet), one forgotten node stops nobody, and no member loses its memory.

| Script | With the patch |
|---|---|
| `lost_history_serves_beside_restore` | Holds. The three old nodes refuse, and so do the two that they call, until the old ones are turned off |
| 13 other scripts of restores and histories | Hold |
| `restore_by_a_nearly_right_clock` | **Fails, in both runs.** Every read at a restored node got `TRYAGAIN` |

In that last script the lost history has a quorum of one old node and three that were added after the backup. The old node calls every restored node, so the rule applies to all of them. The restored nodes do not know the keys of the other three, so no hello passes, and the rule never reaches those.
So the patch can stop the whole of the right side and leave most of the wrong one serving. It was not kept.

**What is left to try.** A node that hears a serving rival could stop answering its own peers, or tell them, so that its whole side stops. That would end the wrong answers wherever any two nodes meet, and stop the whole restored cluster meanwhile. `restore_by_a_nearly_right_clock` demands that it serve, so that promise would have to be given up.

**Test.** [The script](../testing/bugs/lost_history_serves_beside_restore.py) shows the bug.
