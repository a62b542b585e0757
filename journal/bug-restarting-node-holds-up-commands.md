# A node that kept restarting failed every salvage, and could freeze an erasure

**Found by** independent testing.

**How it showed.** A node that restarted every 1.5 s failed four salvages of four. If another had just restarted once, an erasure refused reads for 59 s.

**The cause.** A salvage made one attempt. The other commands left out unsteady members in order of number, and so could drop the healthy one for good. Reading that code showed the opposite mistake too: a salvage went on without a disk whose node had restarted between the report and the fence.

**The fix.** The member that was last seen unsteady is the first to be left out. A salvage tries again without a member if another has the same records, and otherwise fails and names it, whenever it left. That disk may hold the last copy of a write, so only the operator may leave it out, by stopping its node.

**The test.** [`restarting_node_fails_salvage`](../testing/bugs/mended/restarting_node_fails_salvage.py), and `scripted/unsteady_members.rs`.
