# With a full disk and one cut link, two nodes refused every write

**Found by** independent testing of [the deputies](bug-ioredis-keeps-a-cut-off-node.md).

**How it showed.** One of five replicas had a full disk, and the link between two others was cut. Those two answered `TRYAGAIN` to 24 of 24 writes, which their peers could have made. With the first replica dead instead, all were handed on and succeeded.

**The cause.** A node counted each member that it heard towards a write quorum, whether or not that member stored. So it saw no need for a deputy, and when it did, it might choose one that could not write while another could.
The same was true of a member that was recovering or at its quota.

**The fix.** A node judges itself and its peers on one scale. Each hears too few members, or a write quorum, or a write quorum of members that last said that they store. It hands a write on if a peer stands higher than it does, and chooses one of the highest.
The same 24 writes all succeed. Old reports cannot take a deputy away, and cannot make a node hand writes on unless a peer hears a member that it has lost.

**What we left as it was.** Such a node stays ready and in the slot maps. No node knows the state of a member that it has lost, and each takes that one to store.
So with two full disks and enough cut links, every node could think that a peer does better. All would then send their clients away from a shard that they can read.

**The cost.** These writes take two more round trips, and are `UNCERTAIN` if the deputy dies under them. With a member at its quota, that includes writes which need no room, and which the node could have made itself.
While a member of a shard is lost, each write of that shard looks at the other members' reports.

**The tests.** [`full_disk_and_cut_link_refuse_writes`](../testing/bugs/mended/full_disk_and_cut_link_refuse_writes.py), [`cut_link_says_oom`](../testing/bugs/mended/cut_link_says_oom.py), and one in [view.rs](../enclave/core/src/flow/view).
