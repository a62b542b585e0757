# The manifest grew at each resume, until no node would take it

**Found by** independent testing.

**How it showed.** With 512 shards it gained 46 KB a resume, and a folder that caught up got a ledger of 386 MB. With 4,096 shards, the 129th resume locked the operator out.

**The cause.** Each shard had a ballot of its own, so the manifest listed a range for each shard and resume. A copy stored that list again for every shard.

**The fix.** A command gives its shards one ballot, and [the log](epoch-log.md) has a bound. No manifest is saved that cannot be sent. A swollen one is not sent, and is replaced at the next signature, which `resume` and `salvage` make at once.

**The test.** [`second_folder_misreads_erasures`](../testing/bugs/mended/second_folder_misreads_erasures.py), `stored::a_manifest_that_has_outgrown_a_frame_is_replaced`, and the 10,000 commands in `tools/operator/src/ledgers.rs`.
