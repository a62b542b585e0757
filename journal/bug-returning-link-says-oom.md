# A write could get `OOM` just as a cut link came back

**Found by** independent testing.

**How it shows.** One of five replicas is at its quota, and a link between two others is cut and then mended. In the first second after that, some writes get `OOM`, though four replicas have room. Nothing is written.

**The cause.** A node [says `TRYAGAIN` instead](bug-quota-says-tryagain.md) only if a member is absent when the write ends. One that was absent while the write waited, and has just been heard again, does not count.

**The fix.** A write that has waited gets `TRYAGAIN` whenever a write quorum has room, whether or not one of its members is still absent.

**The test.** [`returning_link_says_oom`](../testing/bugs/mended/returning_link_says_oom.py).
