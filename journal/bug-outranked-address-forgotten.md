# The address of an outranked rebuild was kept only in memory

**Found by** following a lead of independent testing. No release had it.

**How it would show.** Operators on both sides of a partition each rebuild a node. If every node then restarts before any other command, one new address could be lost. This was read from the code, and has not been seen.

**The cause.** Nodes kept the addresses of an outranked manifest only in memory.

**The fix.** Before a node replaces a saved manifest with one of the same history that lacks a rebuild, it keeps a copy, and reads that at each start. To save only the address was simpler, but the operator signs what nodes report, so one host could have forged it.

**The cost** is one more file for each such rebuild. Once a rotation has dropped its signer it is ignored, but by then a command has signed the address.

**No test fails without the fix.** [`power_cut_loses_an_outranked_address`](../testing/bugs/mended/power_cut_loses_an_outranked_address.py) holds either way, most likely because the rebuilt node was installed with the outranked manifest, and tells its peers again.
