# A copy that had missed a change of authority cut off every client

**Found by** independent testing. Release 0.4.1 does not show it.

**How it showed.** A rotation's first step was run again with `--authority`, after the second copy had been made, and was finished. The second copy caught up by its remedies. Its next `ca.pem` trusted no node.

**The cause.** The authority can change under one operator's key, and a copy compared only that key and the certificates' dates and names.

**The fix.** A copy refuses if a node has ended its rotation with a certificate from another authority. `rotate-keys --authority FILE` or `--cluster-authority` then corrects it, if the nodes' certificates are from that one. That needs only the nodes that run. Such a command in mid-rotation now asks them once more.

**The test.** [`old_copy_hands_out_wrong_authority`](../testing/bugs/mended/old_copy_hands_out_wrong_authority.py), which also takes `--back`.
