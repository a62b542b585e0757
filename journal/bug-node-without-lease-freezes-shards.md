# One cut-off node made erase, reset and stop halt healthy shards

**Found by** independent testing.

**How it showed.** One of nine nodes lost its peers, and still answered the operator. `erase`, `reset` or `stop` then fenced each shard of which it was a notary, and failed two minutes later with those shards frozen. `resume` failed too. A node that restarted every 1.5 s did the same.

**The cause.** An attempt needs all its members fenced at one instant. A member was left out only if the others could not gather beside it, and a notary is seldom a source. Without a lease it took no fence, and each new attempt included it again.

**The fix.** A member that takes no fence for 1.5 s, falls silent or restarts is [unsteady](../tools/operator-core/src/unsteady.rs), and later attempts do without it if they can. One that has no lease is unsteady from the start. It recovers afterwards, as a node that was off does. The cost is that its disk does not match a stop.

A salvage must read each disk that it has shown, so a node that restarts during one can still make it fail.

**The test.** [unsteady_members.rs](../testing/sim/tests/scripted/unsteady_members.rs).
