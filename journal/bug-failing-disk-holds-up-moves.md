# One failing disk held up a move that could do without it

**Found by** independent testing.

**How it showed.** A replica that was to stay could not write its log afresh, and a retirement stood still though the other four had their copies. It said only that the new members must finish copying.
And a node with a full disk took 44 s to fill a new notary of 23 MB.

**The causes.** A move waits for every member that could keep up, and took a replica to be one unless it served and refused writes. One whose log may lack records takes writes, but never reports a copy. Nor does a recovery end on a full disk.
A node also held back all its moves while its log was behind, or while a replica was recovering. A notary needs no disk, and neither wait could end.

**The fix.** The mover does not wait for a replica whose node has the alarm `disk-failing`. It still needs a write quorum and all the new side's disks but one, and names the alarms if those are too few.
The log's backlog holds back only replicas, and a recovery that cannot flush holds back no move.

**The cost.** A replica whose alarm would soon have ended may be left to catch up after the move, like one that was away.

**The tests.** The scripts [`stuck_rewrite_stalls_move`](../testing/bugs/mended/stuck_rewrite_stalls_move.py) and [`full_disk_slows_new_notary`](../testing/bugs/mended/full_disk_slows_new_notary.py).
