# An old ledger goes unnoticed when every disk in sight is as old

**Found by** independent testing. It is what remains open of [an old ledger that was believed](bug-old-ledger-believed.md).

**How it shows.** The operator's folder is copied at a planned stop. The cluster resumes, takes a write, and loses power. Four nodes come back with their disks from that stop, and the fifth stays off.
`pawl resume` from the copy succeeds, and the retired value is served. From the newest folder it is refused.

**The cause.** A folder is known to be old only by a node that remembers a later epoch, or by a disk that has a write from one. The host can hide both.

**Why it is open.** The folder and the four disks are, byte for byte, those of a first resume with one node off, which must succeed. So no check can tell the two apart.
It would take something outside the folder that cannot go back, and the folder is [what Pawl trusts](../docs/threat-model.md#what-is-trusted) for that. The runbook asks for a new backup after each `resume`.

**What has been tried.** The operator's machine now keeps the last history that it signed, outside the folder. If that is later than the folder's, `resume` and `salvage` say that this is a restore, and ask at a terminal.
They cannot refuse without one, since a script restores a backup with the same command, folder and disks. To ask whenever a node is off would not help either: the host can hand back five old disks as well as four.

**The test.** [`old_folder_taken_for_a_restore`](../testing/bugs/mended/old_folder_taken_for_a_restore.py) answers at a terminal. [`old_ledger_with_old_disks`](../testing/bugs/old_ledger_with_old_disks.py) is expected to show the retired value. Its control uses the newest folder.
