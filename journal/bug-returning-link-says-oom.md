# A write can get `OOM` just as a cut link comes back

**Found by** independent testing. It is still open.

**How it shows.** One of five replicas is at its quota, and a link between two others is cut and then mended. In the first second after that, some writes get `OOM`, though four replicas have room. Nothing is written.

**The likely cause.** A node [says `TRYAGAIN` instead](bug-quota-says-tryagain.md) only if a member is absent when the write ends. One that was absent while the write waited, and has just been heard again, does not count.

**Why it is open.** We have not tried a fix. The write would have to remember whom it had waited for.

**The test.** [`returning_link_says_oom`](../testing/bugs/returning_link_says_oom.py) is expected to show it.
