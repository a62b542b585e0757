# A recovery stayed with its second slow witness

**Found by** independent testing, before any release had it.

**How it showed.** Two nodes could send only 2 Mbit/s each. A third came back empty, and copied from one of them, though two quick nodes were a read quorum. Before [the fix for narrow links](bug-recovery-on-a-narrow-link.md) it was ready in 1.9 s.

**The cause.** That fix let only a member's first attempt give up on a page that was on its way. It took a second slow witness as proof that the narrow link was the node's own.

**The fix.** The node knows which peers owe it a page, for any shard. A member leaves a slow witness for one that owes none, as often as it takes, and doubles its wait each time.
If the node's own link is narrow, nearly every witness owes it a page, so its members stay where they are. The node was now ready in 1.7 s.

We first tried leaving for any witness that owed no *overdue* page. Then many shards left at once for the same one, and behind its own narrow link a node took in 52 MB for 25 MB of values.

**The cost.** That node now took in 32 MB where it had taken 30, and served after 26 s as before. A catch-up and a search [came to the same rule later](bug-search-stays-with-a-slow-peer.md).

**The tests** are `enclave/core/tests/replica/narrow_links.rs`.
