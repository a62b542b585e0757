# On busy cores, the tests of distant writes failed now and then

**Found by** CI, on a machine whose hypervisor took about 5 of its 32 cores.

**How it showed.** [`distant_checks_fail_in_a_restart`](../testing/bugs/mended/distant_checks_fail_in_a_restart.py) failed in two runs of three, once with 5 of 69 writes `UNCERTAIN`.
[`distant_checks_fail_lone_writes`](../testing/bugs/mended/distant_checks_fail_lone_writes.py) failed once, with 7 of 48. No answer was wrong.

There were two causes. Each figure below is of a debug build on five cores of a busy machine.

## The rig added more delay than it stated

Its relays shared one asyncio thread in the script's own process, which took over half a core. They began a delay only when they came to read the bytes.
We timed an echo through them, in two runs of each script.

| Stated round trip | Old relays: median | p99 | New relays: median | p99 |
|---|---|---|---|---|
| 75 ms | 93 and 86 ms | 185 and 162 ms | 76 and 77 ms | 88 and 98 ms |
| 100 ms | 111 and 105 ms | 184 and 133 ms | 102 and 102 ms | 115 and 111 ms |

**The fix.** [The relays](../testing/bugs/relayrig.py) have a process of their own, at the highest priority that it may take. They count each delay from the kernel's stamp on the bytes, so they are never early.
No script's delay, limit or workload has changed. The kernel that we test on has no `netem`.

## A timer voided a confirm round that was about to succeed

With exact relays, three runs of six still failed when another program took each core for a quarter of the time. We traced the slowest writes.

At each timeout, a coordinator began a new confirm round if a member that had stored late could stand in for one that had not confirmed. But no timer is longer than 0.1 s.
With leases and 100 ms between nodes, the replies come after 0.2 to 0.26 s, so a timeout often fell among them. The new round voided those replies and cost 2 to 2.5 more round trips.
A write in a quiet shard has two confirm rounds.

**The fix.** If a member has taken 0.1 s or more to confirm, the others get twice as long, up to 0.4 s. One whose link has failed, or which has a long queue, is not waited for, and under a crowd none is.
With that, none of 12 runs failed on cores that were taken in the same way, though the machine was less busy by then.
This decides only when a round begins, so it does not bear on safety.

**What failed.** We first waited at any distance, and for any member. Then an overload left 70 writes in doubt in the coordinator's test, where it had left none, and a simulated crowd's p99 rose to 112 ms, over its limit of 100.
Waiting under a crowd at all raised the writes' p99 past its limit of 250 ms, at four times the usual load.

**The cost.** If a distant member falls silent between its store and its confirmation, the write turns to another up to 0.2 s later than before.

**The tests** are the two scripts, and [the coordinator's](../enclave/core/tests/coordinator/confirms.rs).

## The room that is left

At 100 ms a connection's first write takes about 15 round trips of the 20 that it has. At 75 ms one that [meets a recovery](bug-distant-leases-fail-in-a-restart.md#what-is-still-open) takes up to 20, of 24 to 26.
So both scripts need cores for which the nodes do not queue.
