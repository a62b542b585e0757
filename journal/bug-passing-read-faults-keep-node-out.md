# Passing read faults set most of a disk aside, and kept its node unready

**Found by** independent testing, as two leads.

**How it showed.** With one read in twenty failing, a load set 45 of 51 segments aside. With 200 ms flushes, one unread file kept `/readyz` failing for over 40 s.

**The causes.** One failed call gave up a whole segment, and the load then read all the others again, each with a new chance to fail. And a node that had recovered wrote all its data afresh, in small segments with several flushes each. That was to outlast the unread files' entries, which [a commit](provisional-runs.md) has since done with one small file.

**The fix.** Every call that only reads is tried up to 16 times, within 1.8 s, in the one place through which they all pass. The log is written afresh only for files that appear after the load. The first case now loads everything, and the second was ready 1.7 s after its load.

The tries do not pause, since a folder of a thousand unreadable files would then take minutes to load. So a fault that lasts longer than they do still sets a file aside.

**The tests** are [`passing_read_faults_keep_node_out`](../testing/bugs/mended/passing_read_faults_keep_node_out.py) and [`unread_file_keeps_slow_disk_unready`](../testing/bugs/mended/unread_file_keeps_slow_disk_unready.py). Two older scripts failed two reads, which no longer sets a file aside. They now fail every read of it.
