# The only folder was told that it was behind on a name that it had taken off

**Found by** independent testing. The [guard against lost names](bug-certificates-lose-names.md) brought it, so release 0.4.1 does not show it.

**How it showed.** In mid-rotation under a company's authority, `certificate --host` took a name off and asked for two certificates. The first was installed, and the second refused.

**The cause.** `--install` took any name that the node showed, and the folder's certificate lacked, for one that another copy had added.

**The fix.** It does not if the folder's certificate is dated later than the node's.

**The cost.** A copy that has somehow come by a later certificate without the name is no longer stopped at `--install`. `rotate-keys` still refuses it.

**What is left.** Equal dates tell nothing, and all the certificates of one of Pawl's own authorities have the same. So in the rotation from that to a company's, the node must be given its new `certificate.pem` before the next one is installed. The refusal says so. A record of dropped names would settle it, but would add to the folder's format.

**The test.** [`only_folder_cannot_drop_a_name`](../testing/bugs/mended/only_folder_cannot_drop_a_name.py).
