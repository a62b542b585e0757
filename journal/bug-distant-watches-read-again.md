# Distant watches read all their keys again and again

**Found by** CI, in which [`distant_watches_only_fail`](../testing/bugs/mended/distant_watches_only_fail.py) failed once.

**How it showed.** At a round trip of 600 ms, a watch of 1,024 keys got `TRYAGAIN` or only a part, with no fault. On busy cores that was six runs of ten. A trace of the proxy showed every key being read twice.

**The cause.** A poll waits briefly for every replica, so that all their bookmarks stay current. The wait ran from the request, so past a round trip of 50 ms it was over before any reply came.
The poll then ended with the first read quorum. Whenever chance put another replica first, the poll had no quorum of bookmarks, and every register was read again.

**The fix.** The wait runs from the moment at which a quorum has answered. Six runs of six then held on the same cores, each with 1,027 to 1,030 reads.

**A second cause** came when [peeks were held](bug-revoked-password-peeks.md) for another round trip, and 4 runs of 15 failed. The reads could queue for a fixed 0.2 s, so their number grew by only a sixth in each round.
They may now queue for a ninth of the deadline, which is the same in a near cluster. Then 15 runs of 15 held, with the first answer in 5.5 to 6.7 s of the 9 s allowed.

**The test.** `distant_replicas_are_waited_for_once_a_quorum_has_answered` in [follows.rs](../enclave/core/tests/coordinator/follows.rs), with a mutation.
`a_quorum_is_of_one_epoch` relied on the early end of the wait, so its other replicas now refuse first.
