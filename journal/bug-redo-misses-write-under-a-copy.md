# A failed condition kept --redo from bringing a write back

**Found by** independent testing of [offers](offers.md). No release had it.

**How it showed.** A salvage of old disks lost an acknowledged `SET`. Two `SET NX`s of the key then failed. `salvage --redo` with the right disks succeeded, and the key kept its retired value.

**The cause.** To shut out a late write, a write that changes nothing may store its parent's value again. That copy is of the new epoch, so it outranked the lost write.

**The fix.** A copy keeps its original's tag, if that is of an earlier epoch or is a horizon. A salvage's fence gives it that tag back in just the epochs whose horizons it drops. The operator's comparison of the disks does the same, so it also asks about the lost write.
The union is then what it would have been with no copy, for forgotten deletes and versioned writes too. A copy takes 40 more bytes, and one more flag in disk format 6.

| Option | Why not |
|---|---|
| Only [store fewer copies](bug-idle-writes-fill-the-quota.md) | After any restart the replicas cannot rule out a late write of any key |
| Store one only if the same sender has given up a write | A lock could again be taken after its release, if its proxy had restarted in between |
| Let the copy yield to a rival, as a lifted record does | Those looks ignore horizons, so a lost delete would stay lost |

## A write that takes another back

A sender's next write must also shut out [its own uncertain one on a disk that the salvage missed](bug-redo-takes-released-lock.md). The library kept a bit for each hash of a key, for good, and such a copy outranked all earlier epochs.
It now keeps the keys themselves, at least the last 65,536, with the uncertain write's epoch. A doubt ends with the sender's next acknowledged write, and counts for nothing once the key has been written in a later epoch.

That one write counts as a write of the value that it found, so a redone salvage brings back nothing from before it. The two promises conflict there: a disk that took the uncertain write has dropped the one before it, so the only choices may be the write that was taken back and the copy.
We tried lowering the copy to just above the uncertain write's tag. `redo_takes_a_released_lock` then failed. We take it that the sender's own inquiry had stored the value again under a higher tag, as any reader may.
[`redo_misses_write_under_a_release`](../testing/bugs/mended/redo_misses_write_under_a_release.py) is expected to show the write that stays lost.

**The tests** are [`redo_keeps_repeated_condition`](../testing/bugs/mended/redo_keeps_repeated_condition.py), and the last three runs in [idle_writes.rs](../testing/sim/tests/scripted/idle_writes.rs).

## How it ended

[A salvage no longer merges two histories](two-histories.md), so the key now reads `LOST`.
