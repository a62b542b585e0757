# Time to store

**The problem.** [A slow coordinator](bug-slow-coordinator-leaves-doubt.md) began stores that could not finish, and each left a write in doubt.

## What we tried

These are the uncertain writes in `slow_coordinator_leaves_bulk_writes_uncertain`, which allows 100. Each figure is one run, on four cores of a busy machine. The first five rows are release builds, and the rest are not.

| Rule | Uncertain |
|---|---|
| None | 1,017 |
| Leave the time of a store, by RFC 6298's estimate | 703 |
| Leave twice that, and at most 7/8 of the deadline | 123 |
| Also admit 32 at first, and not 512 | 250, and a loader gave up |
| Also let a quiet shard begin 1, and not 4 | 136 |
| Leave three times the longest recent store, and admit 512 | 1,420 and 424 |
| The same, admitting 32 and 1 | 22 |
| Leave twice the longest, admitting 32 and 1 | 318 |
| Also let a write that has stored wait for a failed link | 102 |
| Leave three times, and halve the writes under way | 0 |
| Halve them only once a slow store has ended, and let a quiet shard begin 4 | 141 and 235 |
| Halve them once a slow store is still waiting, and let it begin 1 | 7, 47 and 32 |

No rule was enough alone. A log of each uncertain write showed why:

- **The running estimate forgot.** Hundreds of writes end together with like times, so its deviation fell to nothing between stalls. Most of the uncertain writes had begun their stores after 1.5 s.
- **The first burst has no estimate.** Its queries are small and quick, and its stores then fill the link for seconds.
- **Many ended long before their deadlines.** The heartbeat failed on the full link, the node closed its links, and writes that had stored gave up as hopeless. They now wait, unless they have asked for confirmations, since readers may then be waiting for their retraction.
- **Refusals counted as pace,** so a shard that refused more was given more.

## Only in a backlog

We first applied the small admission and the wide margin to all writes. The simulated crowd then lost writes when every link became 50 ms slower, though nothing queued. Both now apply only to a burst or a backlog. Otherwise a write needs only the time that the last store took.

A burst of 200 writes to disks that take a second then needed over 10 s of tries, which `slow_disks_heal_late` showed. Slow disks and a full link both make stores slow, but only a full link delays the next query. So a write whose query has come back within 25 ms no longer counts toward the 32.
That left 103 in doubt with `--steal`, since a node that runs in fits has prompt queries too. It does not apply for a second after the node has stood still. That alone left 207, so such a pause also counts as a backlog.

## The cost

An overloaded node refuses more writes, and sooner. So the preload of `pawl bench` no longer gives up at the first pass in which every write gets `TRYAGAIN`, but after 10 s of those.
A write whose store is cut off ends `UNCERTAIN` at its deadline, and not after 0.4 s.
