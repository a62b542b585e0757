# A resume overwrote the disk that missed a salvage

**Found by** independent testing, in 0.5.0.

**How it showed.** A node was off for a mistaken salvage, and first came back for a resume. The later redo exited with 0, and served the retired version.

**The cause.** Only a salvage's fence and a recovery kept a disk. The fences of a resume, a stop, a reset and an erasure did not.

**The fix.** Those fences carry what a recovery learns from its witnesses, and the replica applies the same rule, `keep_if_wanted`. A disk that matches the stop is exempt, unless a salvage lacked it. Without that exemption, the first resume of a folder from 0.4.1 kept every disk.

**The cost.** None that we know of.

**Shown by** [`resume_overwrites_missed_disk`](../testing/bugs/mended/resume_overwrites_missed_disk.py), and the seeded chains.
