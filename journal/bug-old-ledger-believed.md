# An old ledger was believed over the nodes

**Found by** independent testing.

**How it showed.** The runbook asked for a backup after `stop`, and for none after `resume`. With that backup in use, `stop` fenced nothing, reported success and ended the nodes. After a power cut, `resume` took the one disk
that had stayed off since the stop, and overwrote four true ones. A salvage from it also turned clone safety off.

**The cause.** The procedure stepped over any higher epoch that a member showed, and `stop` returned as soon as the ledger had a digest.

**The fix.** Every step first asks whether a member shows an epoch, a ballot or a record that the ledger cannot account for, and one shard that does stops the command for all. A stop that is on record counts only
with a write quorum in sight. A refusal needs a way on, so `pawl resume --accept-old-folder` puts an old ledger in the place of a lost one. [The protocol](../docs/protocol/epochs.md#opening-an-epoch) has the argument.

A mark of each epoch on every disk would also catch a cluster in which nothing was written. It would change the disk format, and such a cluster has no write to lose, so it was left out. Turning clone safety on or off signs a manifest, which does leave a mark.

**The cost.** A second `stop`, after the nodes have exited, now fails. A ledger of 0.2.0 whose last command was a reset that was cut short looks old, since it did not record that reset.

**The test.** `scripted/old_ledgers.rs` and `processes/old_folders.rs`. The simulator's operator now gives commands from backups, and sometimes loses the newest ledger.
