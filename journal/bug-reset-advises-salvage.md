# A reset's clients were told to salvage

**Found by** independent testing.

**How it showed.** During an ordinary `pawl reset`, requests got a `CLUSTERDOWN` that advised a salvage.

**The cause.** A fenced member answered as one that is stranded, from the first moment of its fence.

**The fix.** A member that was serving lets requests wait for the first 1.8 s of a fence.

**The cost.** For that long after a `pawl stop`, a request waits and is then refused, where it was refused at once.

**The test.** `resets::a_request_waits_for_a_fresh_fence_and_is_told_of_a_halt_only_by_a_lasting_one`, with a mutation.
