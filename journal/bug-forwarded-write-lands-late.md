# A forwarded HSET replaced its client's next one

**Found by** independent testing of 0.4.1.

**How it showed.** A node forwarded an `HSET` to a paused peer. The link broke, so the client got `UNCERTAIN` at once, and wrote again. The first value came back when the peer woke.

**The cause.** A held change could be built on any record less than a second above its stamp. That assumed that nobody gives up sooner.

**The fix.** The forwarding node accepts [offers](offers.md) as the library does. If it has accepted none, the client now gets `TRYAGAIN`.

**The tests** are `testing/bugs/mended/forwarded_write_replaces_later_one.py`, which showed it in 3 of 3 runs before the fix, and the scripted runs in `offers.rs`.
