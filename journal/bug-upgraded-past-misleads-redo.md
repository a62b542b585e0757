# The past of an upgraded ledger misled `--redo`

**Found by** independent testing, in random chains of commands across an upgrade from 0.4.1.

**How it showed.** In two ways, each after a salvage from the wrong disks. `--redo` with three true disks served a version that 0.4.1 had erased, over a later write. And from a folder that had caught up under 0.4.1, it revived a deleted key without listing it.

**The cause.** The converted log has only summaries. The mistake took those for no reset, and so lifted the erased version above the later write. And a range of epochs that the old folder had only guessed at became a redone salvage, whose horizons never count again.

**The fix.** A salvage from disks that are known to be old lifts nothing over a summary that may hide a reset. A guessed range becomes epochs of unknown cause, which a read quorum of disks overrules.

**The tests.** `so_it_does_if_an_earlier_release_made_the_erasure` in `scripted/objections.rs`, and the one after it.
