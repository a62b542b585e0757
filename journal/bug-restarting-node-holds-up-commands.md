# A node that kept restarting failed every salvage, and could freeze an erasure

**Found by** independent testing.

**How it showed.** A node that restarted every 1.5 s failed four salvages of four. If another had just restarted once, an erasure refused reads for 59 s.

**The cause.** A salvage made one attempt. The other commands left out unsteady members in order of number, and so could drop the healthy one for good. Reading that code showed the opposite mistake too: a salvage went on without a disk whose node had restarted between the report and the fence.

**The fix.** The member that was last seen unsteady is the first to be left out. A salvage tries again without a member if another has the same records, and otherwise fails and names it, whenever it left. That disk may hold the last copy of a write, so only the operator may leave it out, by stopping its node.
That still failed if the disk merely lacked a write, as it does after most power cuts. The command now makes up to four attempts, each with its own report and yes. It compares a disk whose node has restarted, or is cut off, key by key, and does without it if the others have all of its writes and deletes.
A cut that came after the report held the first attempt up for a minute, and now does for 5 s, as [`cut_laggard_stalls_salvage`](../testing/bugs/mended/cut_laggard_stalls_salvage.py) shows.

**What is left.** A disk that has a record of its own, as one in flight may be, still needs its node for the length of an attempt. To go on without it could lose an acknowledged write within the static bound. [`cut_off_last_copy_fails_salvage`](../testing/bugs/cut_off_last_copy_fails_salvage.py) is expected to show the failure.

**The test.** [`restarting_laggard_fails_salvage`](../testing/bugs/mended/restarting_laggard_fails_salvage.py), [`restarting_node_fails_salvage`](../testing/bugs/mended/restarting_node_fails_salvage.py), and `scripted/unsteady_members.rs`.
