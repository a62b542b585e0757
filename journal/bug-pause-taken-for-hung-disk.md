# A pause in mid-flush was taken for a hung disk

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** Two nodes with slow disks were paused for 2.1 s during a `pawl reset`. They woke to say that their disks hung, and the reset failed with its shard frozen, and blamed the disks. That happened in 5 of 8 tries.

**Cause.** A flush was timed by the clock, which runs on while the process does not.

**Fix.** The status loop never waits for the disk, and turns several times in 100 ms. What it finds missing beyond that does not count toward a hang, of the writer, the compactor or the loader.

**Cost.** A node that is paused again and again takes longer to find that its disk really hangs. A flush that takes two seconds while the node runs still counts as a hang, whatever the reason, since no client waits that long.

**Test.** [`pause_taken_for_hung_disk`](../testing/bugs/mended/pause_taken_for_hung_disk.py).
