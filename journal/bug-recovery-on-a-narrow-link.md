# Recovery filled a narrow link and kept almost nothing

**Found by** independent testing.

**How it showed.** A node with 20 shards of 1.2 MB came back empty behind a link of 10 Mbit/s, which could carry them in 20 s. After 68 s two shards served: 83 MB had come, and 6 MB were kept.

**The cause.** A member waited at most 2 s for a page, and threw away one that came later. Every shard had a page in flight, so each retry queued behind the pages that had been given up.

**The fix.** A link keeps its order, so the node knows whether a page is still on its way: its link is open, has carried bytes in the last 3 s, and has brought no page that was asked for later.
A member now waits for such a page, in a recovery, a gathering, a catch-up and a search. The narrow link may be that one witness's, so a recovery [may still leave it](bug-recovery-stays-with-a-slow-witness.md).
Any bytes now count as a sign that a link is alive, where it took a whole frame.

**The cost.** The page of a witness that is left is wasted. The same node now served after 26 s, and 32 MB came, for 25 MB of values.

**The tests** are `enclave/core/tests/replica/narrow_links.rs`, and those of `enclave/node/src/recovery_loop/awaited.rs`.
[`slow_link_never_recovers`](../testing/bugs/mended/slow_link_never_recovers.py) plays the case above on real nodes.
