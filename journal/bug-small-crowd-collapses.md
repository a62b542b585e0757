# After a flood, a small crowd stayed collapsed

**Found by** independent testing. Release 0.4.1 has it.

**How it showed.** Five nodes on links of 8 Mbit/s with short queues served 660 reads a second to 600 library clients. For a minute after a flood of 8 s, they served about 250.

**The cause.** Coordinators sent late reads and queries again, into links between nodes that still had the first copies, and each copy brought a value back. We infer that from the fix.
In the flood we saw those links take two thirds or more of each node's bytes, with up to 2.8 MB waiting in one node's sockets.

**The fix** is that of [the narrow catch-up](bug-narrow-catch-up-gains-nothing.md). With it, the full rate was back within 6 s in five runs of five. Without it, it was not back after 22 s in two of two.

During the flood itself such links serve very little, at most 270 reads a second after its first second. Writes are shed last and take most of the bytes, and each peek waits for a read between nodes.

**The test** is [`small_crowd_collapses_in_flood`](../testing/bugs/mended/small_crowd_collapses_in_flood.py).
