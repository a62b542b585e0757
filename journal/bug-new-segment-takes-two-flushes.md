# Each new segment of the log took two flushes, one after the other

**Found by** CI, where [`slow_disks_heal_late`](../testing/bugs/mended/slow_disks_heal_late.py) once took 13.9 s of the 10 allowed.

**How it showed.** With flushes of a second, no write could be acknowledged from a segment's first batch, and the disk counted as hung. A recovery begins two or three segments, by how its records fall into batches. So healing took 6 s or 9, and a retry that just missed a flush added 2 more.

**The cause.** The writer flushed a new file's contents and then its name. Together those outlast a write's 1.8 s.

**The fix.** A helper thread flushes the contents while the writer flushes the name. Nothing counts until both have succeeded, and a power cut could always keep either without the other.

[An earlier attempt](bug-slow-disks-heal-late.md) gave the name to the helper, and was undone for a test whose fault fails each thread's first flush of the folder. The name now stays with the writer.

A debug build had six cores, of which a busy loop took a quarter, and the threads of a node with 32:

| | Runs | Seconds to heal |
|---|---|---|
| Before | 6 | 6.9 to 13.3, and three over 10 |
| Before, with the delay from a preloaded library and not from `strace` | 10 | 6.2 to 11.4, and one over 10 |
| Now | 22 | 4.6 to 8.6 |

We first blamed `strace`, which stops a node at every system call. The second row shows that it only made the bug likelier. We did not keep segments open for longer on a slow disk, since the room of an open segment cannot be freed.

**The cost.** A short-lived thread for each segment.

**The test** is [`new_segment_takes_two_flushes`](../testing/bugs/mended/new_segment_takes_two_flushes.py).
