# Two operators both succeeded, and one change was lost

**Found by** independent testing.

**How it showed.** Operators on opposite sides of a partition each added a user. Both commands succeeded, and afterwards no node knew the first user.

**The cause.** A command signed with a read quorum of every shard in sight, and two read quorums need not meet.

**The fix.** A new user, password, node, key or name for a rack needs a write quorum of some one shard, before it is signed and again before it is reported. Every other command meets that quorum, and so learns of the change or is refused its turn. One shard is enough, so the loss of a rack need not stop the operator. The cost is that these commands are refused while every shard lacks a write quorum.

A revocation still needs only read quorums, since revocations merge.

**Rebuilds.** A rebuild on another host must work while shards only read, and so may be made on both sides. The later manifest replaced the other, and one new address was lost.
The manifest now counts each node's changes of host. A node keeps the highest count that it has seen in its history, with its address, and tells every caller. The next command from any folder signs those that the manifest lacks.
To sign them apart, as revocations are, would have needed a format, a file and a step of each rotation. An address proves nothing, so it needs none of those. If both operators give the same node a host, only one can stand.

**The test.** [`two_operators_lose_a_user`](../testing/bugs/mended/two_operators_lose_a_user.py) and [`two_rebuilds_lose_an_address`](../testing/bugs/mended/two_rebuilds_lose_an_address.py).
