# A resume kept every shard closed while one lacked nodes

**Found by** independent testing.

**How it showed.** With two members of one shard off, `pawl resume` waited its whole two minutes before it opened the others.

**The cause.** It waited for a write quorum of every shard before its first order.

**The fix.** Once no node has come for 3 s, it opens the shards that can begin, and waits on for the rest. That is what running it twice did.
It still waits first if it changes the defence against clones, which needs every shard stopped. It also waits unless this machine has recorded the folder's last epoch and no later one, since [a late node may show the folder to be old](bug-early-shards-hide-an-old-folder.md).

**The cost.** An old folder with equally old disks, on the machine that made its stop while another made the resume, [is taken for a restore](bug-old-ledger-with-old-disks.md) after seconds and not minutes. A node with a later disk has that much less time to object.

**The test** is [`resume_waits_for_every_shard`](../testing/bugs/mended/resume_waits_for_every_shard.py).
