# Earlier lives that waited for a vouch crossed a move, and served a retired version

**Found by** independent testing.

**How it showed.** In a clone-safe cluster, a rack was cut off between the gathering and the vouch of a `resume`. Its two nodes were started again elsewhere, and a move made them a read quorum. A later `resume` reached only the first copies and gave them their vouch. They answered version 1 while version 3 was in force.

**The cause.** Only a life that has copied may cross to a new side, but that was asked only of members that serve or recover. A fenced one always crossed, with what it had gathered.

**The fix.** A fenced member that crosses to a new side begins again. That gives it a new incarnation, which no vouch names.

**The cost.** The rule holds in a default cluster too, since a fenced member cannot tell which kind it is in. One that stays fenced through a whole move loses its memory at the handover, as it would on finding that the shard had gone on.

**The test.** `a_life_that_waits_for_its_vouch_does_not_cross_to_the_new_side`, in [clones.rs](../testing/sim/tests/scripted/clones.rs), with a mutation.
