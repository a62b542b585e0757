# A proxy's held HSET replaced a later, acknowledged one

**Found by** independent testing of 0.4.1.

**How it showed.** A node paused with a proxy's `HSET` unread, just after another node's restart. The proxy said `UNCERTAIN`, and a second proxy wrote the field. When the node woke, the older value came back.

**The cause.** The only guard refused a change if the register's counter was a second above its stamp. A recovery puts counters 1.8 s ahead of the clock, and they then rise by ones.

**The fix.** A relayed write is stored only under [an offer](offers.md) that its sender accepted while it still waited.

**The tests** are `testing/bugs/mended/held_change_replaces_later_write.py` and the scripted runs in `offers.rs`.
