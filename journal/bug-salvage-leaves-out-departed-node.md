# `salvage --yes` left out a node that went away while it waited

**Found by** independent testing, from the code. We then showed it on real nodes. Release 0.4.1 has it too.

**How it showed.** Two of five disks were intact, and only node 3's had the last write. Node 3 was cut off from its peers, so the command waited 5 s for its links. It was killed in that time.
The command printed `LEFT OUT`, exited with 0, and the shard served the retired value. The same happened in a second attempt, after the first had shown that disk. It also happened if node 3 had never restarted, and only fell silent.

**The cause.** Each attempt took its copies from whoever answered when its wait ended. At a terminal the operator then reads who is left out. With `--yes` nobody does, and that yes was given while the node ran. The earlier waits, for nodes and for disks, had the same gap.

**The fix.** The survey keeps the last report of each member that has read its disk and then restarts or goes away. With `--yes`, an attempt waits up to 5 s for such a node, and then fails and names it. It goes on at once if another disk has the same records, by the rule that already applied after the report.

**A disk that was still being read.** The first fix kept no report of such a node, and independent testing lost the same write by crashing it in that wait. Nothing is known of its disk, so it now counts as one that adds something. If the operator stops it because its disk hangs, the command must be run again.

**A lead that this closes too.** A second attempt does not ask again whether members out of sight may remember the shard. It need not: each member that it cannot see was either counted as out of sight when the shard was chosen, or has been seen since and adds nothing.

**The cost.** If a node dies for good during the command, and its disk differs from all the others, the command must be run again. A node that is away when the command begins is left out as before.

**The tests** are [`salvage_leaves_out_departed_node`](../testing/bugs/mended/salvage_leaves_out_departed_node.py) and [`salvage_leaves_out_loading_node`](../testing/bugs/mended/salvage_leaves_out_loading_node.py).

## A disk that hangs

Independent testing lost the same write by making one read of node 3's disk take 12 s. The node stays up and says that its disk hangs, so the command reports it as left out and goes on.
The other four disks agree, so the command sees just what it sees in [`salvage_waits_for_hung_disk`](../testing/bugs/mended/salvage_waits_for_hung_disk.py), where they are true and it must not wait. Only one disk that it uses is intact, so the assumption that it prints is false. A dry run shows that beforehand. [One rule](consent-to-a-salvage.md) has since mended this, and replaced the fixes above.
