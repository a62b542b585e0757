# A failed command's fences froze the shards after a resume

**Found by** independent testing.

**How it showed.** The operator's machine lost its link as `pawl stop` or `pawl reset` sent its first orders. The command failed, and `pawl resume` said that every shard served.
Then the operator's kernel sent the old fences again, and the shards answered `CLUSTERDOWN` until another resume.

**Cause.** A member obeyed any fence above its epoch, and a resume that found the shard open sent nothing.

The simulator replayed orders, but only among other faults, where any halt is excused and its operator mends it. Nothing held a resume to what it had said.

**Fix.** A resume of an open shard has a write quorum confirm the ledger's last ballot, and a member refuses any fence up to the one that it has confirmed. To open an epoch would have served too, but would fence a shard that serves, over a link that has just failed.
Every run of the simulator now ends with a resume, in half of the shards after a stop whose fences are held. It then delivers every order that was ever given, and a write quorum must go on serving.

**Cost.** Such a resume takes one more poll, if a ballot has been used that too few members show. No format has changed.

**What is still open.** A node of 0.2.0 confirms, but obeys the fence all the same. It has the same guard against an outage as for [an order to exit](bug-late-exit.md), and another resume mends what a host does.

**Test.** [`late_orders`](../testing/sim/tests/scripted/late_orders.rs), and [the simulator](../testing/sim/src/world/held_orders.rs).
