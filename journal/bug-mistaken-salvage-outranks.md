# A mistaken salvage outranked the right disks

**Found by** independent testing.

**How it showed.** A salvage on old disks was interrupted, and run again with three true ones. It showed them, reported success, and served the retired version. The runbook also admitted that one disk of a finished salvage could outrank the right ones later.

**The cause.** There were two. The second salvage delivered the vouch that the first had recorded, and the true disks then recovered from those who took it. And a salvage lifts versioned records into its own epoch, where a retired version
outranks the current one of an earlier epoch.

**The fix.** A salvage fences the members that wait for an earlier vouch. And a lifted record yields to one with a higher version that would have outranked it without the lift. Refusing to mix disks from before and after a salvage
was the alternative. But that is also what an ordinary rollback looks like, which a salvage must mend.

**The cost.** A salvage that meets lifted records compares digests with each source twice, and lists again the buckets that differ.

**The test.** `scripted/mistaken_salvages.rs`. The fix was [not whole](bug-mistake-lifted-twice.md) at first.

## What cannot be mended

**A salvage from too many old disks cannot be noticed.** Take two runs. In one, the power fails at some moment. In the other, a write is acknowledged after that moment, the power fails, and the host hands back
the disks as they were at that moment. No member remembers anything, the disks are the same byte for byte, and so is the ledger, since the operator takes no part in a write. A salvage must go on in the first run, and so goes on in the second.
Only something that takes part in every write and cannot be rolled back could tell them apart. A notary that stays up is such a thing. A trusted counter would be another, and the design has none.
[`salvage_of_old_disks`](../testing/bugs/salvage_of_old_disks.py) is expected to show the lost write.

**A version that was reset came back.** Let a mistaken salvage lift version 9 from before a reset, and let the right disks have version 4 from after it. By their tags that is also a version 9 which a sound salvage has revived and clients
have read, beside a stray version 4 of a later epoch. There version 9 must win. The disks cannot tell these apart, but [the ledger now can](one-history.md), since it keeps each key's last reset.
