# After a restore from backups, a node that returned served a value of the lost history

**Found by** independent testing.

**How it showed.** The operator's folder and four disks were restored from backups and salvaged, and a register was reset to version 8. The lost history had done the same with another value, in as many commands.
The fifth node then returned with its own disk. It recovered, and went on serving the lost value.

**The cause.** No node showed [that the folder was old](bug-old-ledger-with-old-disks.md), so it gave out its ballots again. The two resets had one tag, and a recovery compares only tags.
`pawl resume --accept-old-folder` leaves ballots out for this reason, but did nothing unless some node showed the folder to be old.

**The fix.** That command now always leaves them out. If no node shows the folder to be old, it changes nothing else in the ledger, so a planned stop is kept. The runbook asks for it after every restore of the folder.
Our first fix raised the ledger's ballot at once. Independent testing showed that this hid the folder's age if the command was first given before the nodes were up, so that a salvage then repeated an old reset. The ballots are now left out only as the next is taken.
Our second kept only a flag for that, so a backup that was made while it was set repeated the ballots. Independent testing found that too, and they now add up.

**The cost.** The epochs after it have five digits or more.

**The test.** The script [`accepted_folder_repeats_a_tag`](../testing/bugs/mended/accepted_folder_repeats_a_tag.py), and `a_ledger_that_may_be_old_keeps_its_stop_and_opens_an_epoch_above_any_that_is_lost` in [old_ledgers.rs](../testing/sim/tests/scripted/old_ledgers.rs), which has a mutation.
[`early_accept_repeats_a_reset`](../testing/bugs/mended/early_accept_repeats_a_reset.py) is for the first fix, and `so_does_a_backup_that_was_made_while_ballots_were_still_to_be_left_out` for the second.

## What is still open

Nothing can make an operator give that command, since the restored folder and disks are byte for byte those of a first history. Without it the lost history's records can also outrank later writes, in a salvage that is given one of its disks.
[`restore_repeats_a_tag`](../testing/bugs/restore_repeats_a_tag.py) is expected to show the lost value.
A backup that is older than the folder's latest `--accept-old-folder` leaves out the same ballots again, and can repeat a tag too. So back the folder up anew after each.
And if the backup was made during a salvage and no node shows it to be old, the next salvage may undo that one's lifts, and put a version back.

Ballots that were drawn from a clock would keep two histories apart without being asked. We have not tried that. It would make the order of epochs rest on the operator's clock, and one reading far ahead could never be taken back.
