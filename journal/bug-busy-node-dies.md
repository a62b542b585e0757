# A node that died while it was busy failed most of a batch

**Found by** independent testing.

**How it showed.** A node that advice called busy froze, and 59 of the next 100 reads or rotations through an otherwise quiet proxy got `TRYAGAIN`.

**The cause.** A hedge in place of a busy node is not free. Once the budget was spent the client sent nothing, so it never got the advice that the node was dead.

**The fix.** It is the sounding that mends [spent hedges](bug-spent-hedges.md), whose reply brings new advice.

**The cost.** Nothing more.

**The test.** `a_node_that_dies_while_it_is_called_busy_fails_no_request`, in [deaths.rs](../tools/client-core/tests/direct/deaths.rs).
