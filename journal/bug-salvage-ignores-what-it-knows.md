# A salvage did not use all that it knew

Found by independent testing, in four ways. Each time `salvage --yes` exited with 0, and a retired value was served.

| How it showed | Cause | Fix |
|---|---|---|
| It left out a running node that had old keys, or that was a former spare and could not read its manifest | Only a status, or a peer's link, counted as a sign of life | A node that answers at all during the command is running, and stays so to the command's end. That includes a failed handshake, and a port that holds the connection and says nothing, as a frozen process's does |
| A node came back on an older disk between the report and the first order, and the second attempt took that | `missing_disks` asked only whether the member showed some whole disk | The survey keeps the best disk that each member has shown. One that is behind it counts as that disk left out |
| After a colleague's move, old disks passed the keeper's notes | The keeper deleted the notes of replicas that had left, and the salvage went by the folder's older manifest | Notes outlive a move. A note of a later membership than the salvage's needs `--accept-loss` |
| After a jump of the keeper's clock, disks were called current up to a time after the power cut | Of two notes with equal progress, the later time won | A new sight replaces the time. Two keepers' files merge to the earlier. The time is the lower of the keeper's clock and the node's |

**The first fix had two holes,** which independent testing found. A frozen node counted only once its handshake had timed out, and the salvage did not wait so long. A first call that has not ended now counts as a sign of life. And a restarted keeper merged its file after each look, where an older epoch's note won by its later time, so it never saved another. No time now ranks two epochs, and the file is merged before the look. `salvage_leaves_out_frozen_node.py` and `restarted_keeper_keeps_old_notes.py` show those.

**To keep the notes was not enough.** The disks of the replicas that left are as they were last noted, and may be a read quorum of the old membership. They pass their notes and lack every write since the move. So the later membership itself is the objection. That also covers files from which 0.5.0 has already deleted notes.

It can refuse needlessly: a colleague's first step of a move reached one node, the keeper noted it there, and that node is now off. Starting it ends the refusal.

**A second run forgets the better disk.** With no keeper nothing is written down, so the refusal says to put the later disk back first.

**Tests.** `scripted/unsteady_members` and `scripted/notes`, with three mutations. In `testing/bugs/mended`: `salvage_leaves_out_running_spare.py`, `salvage_leaves_out_node_with_old_keys.py`, `salvage_accepts_worse_disk.py`, `colleagues_move_drops_notes.py` and `fast_clock_sticks_in_notes.py`. After a refusal, each follows the advice and demands the write.

**Cost.** `salvage --yes` now refuses while a member is frozen, so kill it or answer at a terminal. A status has 8 more bytes.
