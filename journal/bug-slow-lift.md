# A shard that was slow to lift could not be salvaged

**Found by** independent testing.

**How it showed.** With 600,000 versioned registers in one shard and five nodes on one core, every salvage failed, saying that the nodes had restarted or gone away.

**The cause.** A member lifted the whole shard in one call, under its lock, and so answered no survey for longer than the operator waits. The next fence lowered it all in the same way. A gathering also showed no progress, and was given up after a minute.

**The fix.** Lifting and lowering take turns of a few thousand records. A fenced member counts its turns and the pages that brought it something, in a field of its report that only serving members used. The command's minute runs from the last rise of that count.

**The cost.** None was measured.

**The test.** `stragglers::a_large_shard_is_lifted_and_lowered_in_turns_which_show_as_progress`.
