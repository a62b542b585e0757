# A move put a member with a full disk out of service

**Who found it.** Independent testing.

**How it showed.** In a clone-safe cluster, a member with a full disk served until its shard was moved, and then recovered for as long as the disk was full. One restart of another node then stopped the shard's writes.

**What caused it.** A life crosses to a new side only if it has shown, in that move, that it has not been outlived. It showed that by copying. A member whose log is behind asks for no page, and the move does not wait for it. So it began again at the handover, and a recovery needs a flush.

**How it was fixed.** On the order to copy, a member also asks a read quorum for its rolls alone. That shows the same, and needs no disk. It still does not count as having copied.

**What that cost.** One more small round trip for each member of a clone-safe move. The move still does not wait for such a member, so one that is slower over that round trip than the rest are over their copies stops serving until [it has a sponsor](bug-paused-member-forgets-at-move.md).

**Which test shows it.** `a_life_with_a_full_disk_crosses_to_the_new_side`, in `testing/sim/tests/scripted/clones.rs`.
