# The recipe for etcd's put could take effect twice

**Found by** independent testing.

**How it showed.** A client's `PAWL.SET` landed, and its reply was lost. Another client read it, and wrote the next version. The first client's repeat got `STALE`, so by the guide it wrote again, and undid that.

**The cause.** The guide did not tell `STALE` to a first try from `STALE` to a repeat.

**The fix.** It now does. No test follows the new sentence.
