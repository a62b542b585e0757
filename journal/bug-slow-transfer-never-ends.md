# A transfer that took longer than a collection's period never ended

**Found by** reading the code. A test of the core then showed it. It has not been shown on real nodes, where it takes a large shard and a very slow link.

**How it showed.** Under deletes, a member's horizon moves about every 30 s. A recovery or catch-up that copied it began again each time. It kept its records, but had to compare the whole shard anew.

**The cause.** A transfer is of one horizon. With the earlier one, a recovery could forget a delete that it had helped to complete. With the later, it could take a value that came after its range was copied for deleted.

**The fix.** Each pull says how often its transfer has begun again. From the second time, the peer neither collects nor takes a horizon in a catch-up, until a period passes with no such pull.

We did not give each range a horizon of its own. That would also let a full node forget keys as it goes, but every read, page, fence and disk stamp would have to know of it.

**The cost.** The peer keeps its tombstones for the length of one slow pass. If it reaches its quota it forgets them all the same, and the transfer begins again. A pull is one byte longer.

**The tests.** [horizons.rs](../enclave/core/tests/replica/horizons.rs), with a mutation for each half of the rule.
