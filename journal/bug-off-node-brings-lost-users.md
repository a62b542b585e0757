# A node that was off through a restore brought back the lost list of users

**Found by** independent testing.

**How it showed.** A user was added after a backup. That was restored from another machine, by clocks that were two hours behind. When an unrestored node started, the lost user could write, and a new one could not.

**The cause.** A change of users opens no epoch, so that node's manifest was no fork. Lists go by their serials alone.

**The fix.** [A list names its history](receipts-and-histories.md#no-clock-ranks-two-histories). That node's peers and the commands refuse it.

**The cost.** The node must be installed afresh, as `pawl status` says.

**The test.** [`off_node_brings_lost_users`](../testing/bugs/mended/off_node_brings_lost_users.py).
