# A power cut lost the address of one of two rebuilds

**Found by** following a lead of independent testing. No release had it.

**How it showed.** Operators on both sides of a partition each rebuilt a node. After the partition, and before any other command, every node restarted. Some no longer called one of the rebuilt nodes.

**The cause.** Nodes kept the addresses of an outranked manifest only in memory.

**The fix.** Before a node replaces a saved manifest with one of the same history that lacks a rebuild, it keeps a copy, and reads that at each start. To save only the address was simpler, but the operator signs what nodes report, so one host could have forged it.

**The cost** is one more file for each such rebuild. Once a rotation has dropped its signer it is ignored, but by then a command has signed the address.

**The test** is [`power_cut_loses_an_outranked_address`](../testing/bugs/mended/power_cut_loses_an_outranked_address.py).
