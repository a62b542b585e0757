# A readmission replaced five true disks with the memory of two outlived lives

**Found by** independent testing.

**How it showed.** The fence of a `reset` reached only one rack of a clone-safe cluster. That rack was cut off and cloned, a move made it a read quorum, and the other nodes lost power. `readmit`, on a word that was true, put version 3 back to version 1.

**The cause.** The two fenced lives crossed to the new side still claiming to remember the epoch, and the procedure took them for a read quorum that had never forgotten.

**The fix.** It is the rule that mends [the late vouch](bug-late-vouch-revives-clones.md). The shard is now halted in this case, and a salvage keeps everything.

**The cost.** Nothing more.

**The test.** `a_fenced_life_does_not_bring_its_memory_to_the_new_side`, in [clones.rs](../testing/sim/tests/scripted/clones.rs), with a mutation.
