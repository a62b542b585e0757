# A reset that waited for a silent member made its shard say that it was halted

**Found by** independent testing.

**How it showed.** One replica was paused just as `pawl reset` began. The reset succeeded after 3 to 4 s. From 1.8 s on, every request to the shard got a `CLUSTERDOWN` that advised a salvage.

**The cause.** [The first fix](bug-reset-advises-salvage.md) counted its 1.8 s from the fence. The operator's command waits longer than that for a member that goes silent, with the others fenced.

**The fix.** The time counts from the member's last order, which a command repeats at each step. So a shard calls itself halted only once the command has ended or died.

**The cost.** During a long `pawl stop`, requests wait and get `TRYAGAIN`, where they got `CLUSTERDOWN` at once. The reset is no quicker: it took 3.1 s in each of three runs, and the reads in that time got `TRYAGAIN`.

**The test.** `resets::a_request_is_told_of_no_halt_while_a_reset_waits_for_a_silent_member`, with a mutation.
