# An old ledger goes unnoticed when every disk in sight is as old

[Receipts](receipts-and-histories.md) have since replaced the fix below, and ended the first two cases that it left.

**Found by** independent testing. It is what remains open of [an old ledger that was believed](bug-old-ledger-believed.md).

**How it shows.** The operator's folder is copied at a planned stop. The cluster resumes, takes a write, and loses power. Four nodes come back with their disks from that stop, and the fifth stays off.
`pawl resume` from the copy succeeds, and the retired value is served. From the newest folder it is refused.

**The cause.** A folder is known to be old only by a node that remembers a later epoch, or by a disk that has a write from one. The host can hide both.

**The fix.** The operator's machine keeps, outside the folder, the last epoch that each copy's ledger has had. If any is later than this folder's, `resume` says that to go on is a restore. At a terminal it asks.
Without one it refuses if some node is off, or if the later folder is still in its place, unless it has `--accept-old-folder`. A salvage has its `--yes`.
For a time it took both, so as to break no script that restores into a new path. Such a script now needs the flag.

The record also has the ballot of the machine's last stop. Without that, independent testing found that the machine which had opened the last epoch passed for the one that made the stop.
A machine whose record does not reach the folder's last epoch and its stop cannot tell whether the stop has been resumed elsewhere. There `resume` does without a node only after a yes at a terminal, or with `--accept-old-folder`.
The cost is that a script which stops on one machine and resumes on another needs every node, or the flag. So does one that has no lasting home folder. A stop by release 0.4.1 or earlier is exempt, since those kept no record, and every upgrade with a node off would be refused.

**What is left.** In three cases the command's whole input is that of a run in which it must succeed.

1. *With every node running, on a machine that has seen no later folder.* Take a run in which the cluster is stopped, its folder is carried to that machine, and nothing else happens. The folder, the machine's files and the nodes' disks are the same, byte for byte, and no process remembers anything. That resume must succeed.
2. *In a script, with every node running and the later folder gone.* Those are the files and the command of the documented restore. The command prints that it is a restore. We built a refusal here too. All three scripts of independent testing that restore a stop by the guide then failed at that `resume`, so it was taken out.
3. *With a node off, on the machine that made the stop, after a colleague has resumed it from another.* That is the input of an ordinary resume with a dead node, for which a write quorum must be enough. So is an earlier release's stop, on any machine.

Only a witness that no host can roll back, and that every operator consults, could tell the runs of the first case apart. The design has none.

**The tests.** [`old_copy_resumes_old_disks`](../testing/bugs/mended/old_copy_resumes_old_disks.py), and [`old_folder_taken_for_a_restore`](../testing/bugs/mended/old_folder_taken_for_a_restore.py) at a terminal. [`new_machine_resumes_old_folder`](../testing/bugs/mended/new_machine_resumes_old_folder.py) has a node off on another machine, and [`other_machine_resumes_unasked`](../testing/bugs/mended/other_machine_resumes_unasked.py) on the one that ran `init`. [`old_ledger_with_old_disks`](../testing/bugs/mended/old_ledger_with_old_disks.py) has the first case.
