# A node passed its quota by 256 KiB for each shard

**Found by** independent testing.

**How it showed.** With 512 shards, a node with `--max-memory 20` grew to 150 MiB.

**The cause.** Each member had a margin of its own for the writes that were on their way, and nothing bounded the sum.

**The fix.** The node keeps one count of its members' memory, and has one margin: a sixteenth of the quota, and 4 MiB. It counts at each message, since an import would outrun the status loop's look every half second. To divide the margin among the shards would have left some with less than one record.

**The cost.** One atomic addition for each write that changes a register's size.

**The tests.** [`quota_margin_grows_with_shards`](../testing/bugs/mended/quota_margin_grows_with_shards.py).
