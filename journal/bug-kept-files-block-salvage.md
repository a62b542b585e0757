# Kept files filled a disk that the next salvage needed

**Found by** independent testing. It came with [the end of deleting them for room](lacked-disks.md), so no release had it.

**How it showed.** After a second power cut, `salvage --no-redo --yes` refused for lack of a write quorum, and freed nothing.

**The cause.** In a halt, the operator's word reached the nodes only with the vouch, which needs their disks to flush.

**The fix.** The word goes into the ledger before the salvage begins. The command sends it to the nodes whose disks take no writes, and waits for them. A replica obeys it whether or not it serves.

**The cost.** Up to 4 s more, if such a disk stays full. A `--no-redo` salvage that is cut short has still given the files up.

**Shown by** [`kept_files_block_salvage`](../testing/bugs/mended/kept_files_block_salvage.py).
