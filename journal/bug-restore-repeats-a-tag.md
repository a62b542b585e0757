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

**What replaced it.** Nothing could make an operator give that command, and it mended one counter of four. Ballots now [come from the operator's clock](one-history.md), and none is left out.

**The test.** The scripts [`restore_repeats_a_tag`](../testing/bugs/mended/restore_repeats_a_tag.py) and [`early_accept_repeats_a_reset`](../testing/bugs/mended/early_accept_repeats_a_reset.py).
