# With one node at its quota and another down, a write was told only to try again

**Found by** a reading of the code, when [the quota was mended](bug-quota-of-one-node.md).

**How it showed.** One of five replicas was at its quota, and another was off. A write of a new register got `TRYAGAIN too few replicas or notaries`, although four had answered.

**The cause.** A coordinator said `OOM` only when the members that had said that they lacked room left no write quorum. One that was silent counted as having room, so the write waited for it, and was then refused for want of a quorum.

**The fix.** The write waits, [though not for long](bug-quota-leaves-writes-in-doubt.md) if that member is known to be gone. If it then has answers from a write quorum, and only their quotas stand in its way, it gets `OOM`.
But if a member is only cut off from this node, and a write quorum has room with it, the write gets `TRYAGAIN`, since another node can make it, and is [handed on](bug-full-disk-and-cut-link.md) once that member is lost. Independent testing found that gap, and [`cut_link_says_oom`](../testing/bugs/mended/cut_link_says_oom.py) tests it.

**The cost.** Clients retry `TRYAGAIN`, but give up on `OOM`. So while one node is at its quota, writes that need memory now fail during another's restart, where a client's retries could have outlasted it, and `pawl import` ends.
`pawl status --can-stop` refuses such a restart. A reply that named both causes would have hidden the quota from programs, which go by the first word.

**The tests.** `a_write_that_ends_for_want_of_a_quorum_names_the_quota_if_that_alone_stood_in_its_way` in [writes.rs](../enclave/core/tests/coordinator/writes.rs), and the test of [`pawl status`](bug-status-passes-without-room.md).
