# A FIFO in the state folder kept a node from starting

**Found by** independent testing.

**How it showed.** With a FIFO at `state/manifest.json` or `state/access.json`, a node never started.

**The cause.** It opened those files whatever they were, and to open a FIFO waits for a writer.

**The fix.** Anything there but a regular file counts as missing. It is replaced when the node next saves, unless it is a folder, of which the node only warns.

**The cost.** None that we know of.

**The test.** `a_fifo_in_place_of_a_saved_list_or_manifest_holds_nothing_up`, in [users.rs](../tools/plan/tests/plan/users.rs).
