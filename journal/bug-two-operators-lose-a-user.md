# Two operators both succeeded, and one change was lost

**Found by** independent testing. It is mended for all but rebuilds.

**How it showed.** Operators on opposite sides of a partition each added a user. Both commands succeeded, and afterwards no node knew the first user.

**The cause.** A command signed with a read quorum of every shard in sight, and two read quorums need not meet.

**The fix.** A new user, password, node, key or name for a rack needs a write quorum of some one shard, before it is signed and again before it is reported. Every other command meets that quorum, and so learns of the change or is refused its turn. One shard is enough, so the loss of a rack need not stop the operator. The cost is that these commands are refused while every shard lacks a write quorum.

A revocation still needs only read quorums, since revocations merge.

**What is left.** A rebuild on another host must work while shards only read, and so may be made on both sides. The later manifest then replaces the other, and one new address must be given again. Addresses that were signed apart from the manifest would merge, as revocations do. That has not been tried.

**The test.** [`two_operators_lose_a_user`](../testing/bugs/mended/two_operators_lose_a_user.py). [`two_rebuilds_lose_an_address`](../testing/bugs/two_rebuilds_lose_an_address.py) is expected to show what is left.
