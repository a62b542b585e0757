# A `SET` behind one long scan replaced a later write

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** A client sent a scan and a `SET` together, lost its link, gave up after 3 s and wrote a new value elsewhere. The old value landed 1 s later at a node, and 23 s later at a proxy, in four runs of four.

**The cause.** The time [behind commands that succeed](bug-write-behind-successes.md) did not count, since a lost client shows by the replies that it leaves unacknowledged. But a scan has no deadline, and sends nothing until it ends.

**The fix.** The time behind a scan of over a second counts, as that behind a watch does. Every other command ends by its deadline.

**The cost.** A write that is pipelined behind such a scan gets `TRYAGAIN`. We first counted short scans too, and independent testing showed that two loops of them on a shared connection then [had prompt writes refused](../testing/bugs/mended/scans_refuse_prompt_writes.py).

**The test** is [`write_behind_long_scan`](../testing/bugs/mended/write_behind_long_scan.py).
