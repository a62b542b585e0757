# In a default cluster, a second running copy of a node gives a stale read

**Found by** a reading of the code, and shown on real nodes by independent testing. It is fixed by [leases](leases.md), which give up the second promise below. The rest of this page is what we thought before that.

**How it shows.** Two nodes are cut off, and one of them is started again elsewhere while its first life runs on. The new life and the other three take a rotation. The two that are cut off still answer with the retired version.

**Why no fix is possible by default.** A default shard promises two things: that any two replicas answer reads while the other three are off, and that restarted replicas come back by themselves. Call the replicas A to E, and take three runs.

1. A and B lose power, and are started again. They must recover from C, D and E with nobody's help, and a write must then succeed.
2. C, D and E lose power. A and B must go on answering reads for as long as the outage lasts, so no lease may stop them.
3. A and B are cut off and go on running, and the host starts a second copy of each.

To the new copies and to C, D and E, the third run is the first, message for message, so they take the write. To the old copies it is the second, so they answer without it.

**What was done.** `pawl plan --clone-safe` gives up the first of those promises for as many restarts as could hide a read quorum: such a shard waits for `pawl readmit`. [A second copy of a node](clones.md) has the design and its cost. `pawl plan` says which kind of cluster it has made.

**The test.** `clone_reads_stale.py` and `replaced_node_reads_stale.py` in `testing/bugs/mended`.
