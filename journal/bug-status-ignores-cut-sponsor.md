# `pawl status` said that there was nothing to do, while a member waited behind a cut link

**Found by** independent testing.

**How it showed.** In a clone-safe cluster, a member had missed a move, three others had restarted, and the link to its only [sponsor](bug-paused-member-forgets-at-move.md) was cut. The shard served nothing until that was mended. `pawl status` listed the cut, but said that there was nothing to do.

**The cause.** Such a member reports that it is recovering. Where every node answered, the advice took that for progress.

**The fix.** If too few members serve for the others to recover from, and links between its members are cut, the advice is to mend those and to restart nothing.

**The cost.** None.

**The test.** The script [`status_ignores_cut_sponsor`](../testing/bugs/mended/status_ignores_cut_sponsor.py).

Sponsors went with each shard's crash vector. The script now demands that status names the cut link, and that the `pawl readmit` it advises brings the value back.
