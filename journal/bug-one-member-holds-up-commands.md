# One bad member turned a command into a lasting halt

**Found by** independent testing.

**How it showed.** With one hung disk, or one link that was cut after the fence, `reset` and `stop` failed after a minute and left the shard frozen. One node that could not call its peers kept `resume` and `salvage` from opening any shard.
A newcomer with a full disk made `stop` freeze the other shards, and held up `resume` and `salvage` for ten minutes.

**The cause.** Every member that answered the operator joined the attempt. It waited for all of them to load and to gather, and excused only a disk that had raised its alarm.

**The fix.** Once a write quorum has gathered, the rest get fifty more steps. A member that the others cannot copy from is left out, and so is one that is loading, if the rest will do. `stop` freezes nothing until every shard can begin,
and a `stop` or a `reset` that fails tries a resume.

A salvage still waits for a replica that is loading, unless [its disk hangs](bug-salvage-waits-for-hung-disk.md). Empty and old disks load first, so going on without the slowest would leave out just the true ones. It also fails if it loses a member before the others have copied that one, since the yes was for those disks.

**The cost.** A member that is left behind must recover afterwards, and after a stop its disk may not match. With a link cut, `stop` and `reset` wait five seconds for it before they begin, and a salvage [refuses](bug-salvage-chooses-disks.md) if it would have to leave out a disk that differs.

**The test.** `scripted/stragglers.rs`, and `every_command_finishes_without_a_node_that_is_cut_off_from_its_peers` in `processes/reset.rs`. The simulator's operator is now told of broken links.
[`hung_read_blocks_resume`](../testing/bugs/mended/hung_read_blocks_resume.py) has a real node whose reads hang.
