# The newest folder could not salvage or resume a write quorum that had an unrestored node

**Found by** independent testing, in [the fix for a lost history's folder](dates-of-restores.md#a-restore-while-the-nodes-clocks-are-behind). No release had it.

**How it showed.** Four nodes of five were restored. After a later power cut one of them was dead, and the fifth was started as it was. The commands waited for it, though it ran.

**The cause.** A command handed its manifest to a node of another history only if a write quorum was already of its own.

**The fix.** A read quorum of every shard is enough, if the other history has none. A restore leaves none behind.

**The test.** [`unrestored_node_blocks_a_salvage`](../testing/bugs/mended/unrestored_node_blocks_a_salvage.py).
