# A retirement outlasted the restore that undid it

**Found by** independent testing. Release 0.4.1 has it.

**How it showed.** After a restore from before its retirement, a node that was started as it was exited, and said that its folder could be deleted. The cluster counted it as a replica.

**The cause.** It obeyed its saved manifest before it spoke to anyone.

**The fix.** Such a node first fetches the manifests of some peers, and starts if a later one has it as a member. It then recovers like any other. If it is started before the restore is over, it exits and says when to start it.

**The cost.** A retired node takes longer to refuse if its peers are silent.

**The test** is [`retired_disk_outlasts_restore`](../testing/bugs/mended/retired_disk_outlasts_restore.py).
