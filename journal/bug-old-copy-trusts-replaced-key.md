# A copy that caught up on a rotation made clients trust a replaced key

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** Under a company's authority, one copy of the operator's folder added a node in mid-rotation, and finished. Another copy then ran `--finish`. With its `cluster.json`, `pawl get` sent the password to a server that had the node's replaced key.

**The cause.** The end of a rotation banned only the key that the copy had on record. This one had only the new key.

**The fix.** It bans every earlier key of the node that the manifest lists too. This costs nothing.

**The test.** [`old_copy_unbans_replaced_key`](../testing/bugs/mended/old_copy_unbans_replaced_key.py).
