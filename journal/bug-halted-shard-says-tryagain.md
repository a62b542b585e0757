# A halted shard answered `TRYAGAIN`

**Found by** the audit, in `past-the-bound:zones` and `no-bound:zones`. Nothing was written, but the error told the client to retry, and not to call the operator.

**How it showed.** On three busy cores, seven operations of one trial got it from nodes. All were writes, or a read behind one. Four ended after 0.41 to 0.44 s and one after 61 ms, while other writes at the same nodes got `CLUSTERDOWN`.

**The cause.** Two refusals make a write hopeless, and it is then given up after 0.4 s, or sooner if another just was. But it takes all but one replica's refusals to prove a halt. So one slow member decided which error came. A read is hopeless only once the halt is proved.

**The fix.** A coordinator remembers for one deadline that it found the shard halted, as the library does, and names that when it gives up. Any other outcome from the members, or a member that is recovering, ends the memory.

**The test** is `a_shard_that_has_just_been_found_halted_is_called_so_though_a_member_is_slow` in [limits.rs](../enclave/core/tests/coordinator/limits.rs).

## What is still open

A coordinator that has not yet heard all the refusals in time still says `TRYAGAIN`. `so_is_one_that_has_not_been_found_halted_yet` is expected to fail.
It could wait for the slow members, but would then hold every write for 2 s while a shard is unavailable, and use up its clients' connections.

A write that has waited for a second behind others in its pipeline is refused without asking the shard. With the fix, a debug build on three busy cores showed both kinds in one `no-bound:zones`. The audit excuses neither.

[A patch](patches/hear-slow-members.patch) has a request wait only while a halt could still be proved, and passes that test. It is not applied, since it changes the simulator's schedules and [one seed then fails](harness-findings.md#the-simulator-took-an-erased-version-for-a-buried-one).
