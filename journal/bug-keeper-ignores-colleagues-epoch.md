# The keeper saw a colleague's epoch, and a salvage from its folder ignored that

Found by independent testing.

**How it showed.** A colleague erased a prefix, or stopped and resumed, from another copy of the operator's folder. After a power cut every disk came back from before that. `salvage --yes` in the keeper's folder exited with 0, served retired versions, and brought back the erased register.

**Cause.** The keeper had replaced its notes with those of the later epoch, which a salvage from its folder does not count. The folder's receipt still matched. `pawl status` cancels a receipt when the nodes show its folder to be old, and the keeper did not.

**Fix.** The keeper now cancels it too, when the nodes show an epoch or a stop that its folder lacks, and logs that. The salvage, or a resume, then needs `--accept-old-folder`.

To count notes of a later epoch against the disks was dropped. After a restore by a slow clock, the lost history's notes have the higher epoch, and would refuse every salvage until the clock had caught up.

At first it went by the same test as `status`. Independent testing showed that a colleague's move then cancelled the receipt too, needlessly.

**Tests.** `keeper_ignores_colleagues_epoch.py` and `colleagues_move_cancels_receipt.py` in `testing/bugs/mended`.

**Cost.** After a colleague's stop, reset or erasure, run `pawl resume` in the keeper's folder, or a salvage from there asks.
