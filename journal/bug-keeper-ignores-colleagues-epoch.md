# The keeper saw a colleague's epoch, and a salvage from its folder ignored that

Found by independent testing.

**How it showed.** A colleague erased a prefix, or stopped and resumed, from another copy of the operator's folder. After a power cut every disk came back from before that. `salvage --yes` in the keeper's folder exited with 0, served retired versions, and brought back the erased register.

**Cause.** The keeper had replaced its notes with those of the later epoch, which a salvage from its folder does not count. The folder's receipt still matched. `pawl status` cancels a receipt when the nodes show its folder to be old, and the keeper did not.

**Fix.** Both now call `revoke_receipt_if_old`. The keeper does so whenever the nodes show a new manifest or ballot, and logs it. The salvage, or a resume, then needs `--accept-old-folder`.

To count notes of a later epoch against the disks was dropped. After a restore by a slow clock, the lost history's notes have the higher epoch, and would refuse every salvage until the clock had caught up.

**Test.** `testing/bugs/mended/keeper_ignores_colleagues_epoch.py`.

**Cost.** After a colleague's stop, reset or erasure, run `pawl resume` in the keeper's folder, or a salvage from there asks.
