# Giving back the memory of deleted keys

## The problem

A tombstone was kept for good, even for a key that had never existed. Deletes of absent keys put an empty cluster at its quota, and a merchant who had left stayed in memory and in every export.
A tombstone cannot simply be dropped: a member that missed the delete, or an old disk in a salvage, would bring the value back.

## The options

Only the last was built. The others were ruled out by argument, and have no figures.

| Option | Why not |
|---|---|
| Drop a tombstone once every member has it | One member that is away stops all collection, and a rolled-back disk still revives the value |
| Drop it after a grace period | Safety would rest on a clock, which the host controls |
| Drop tombstones only when an epoch opens | It needs the operator, and holds the shard still |
| A horizon for each member | Chosen. [The protocol](../docs/protocol/deletes.md#forgetting-deleted-keys) has the rules, which were first checked in a model of one register |

## What the model had left out

- **The comparison of digests.** Two members that both lack a key have equal digests, though one has seen it come and go. Its short answer gave the other's horizon, and a third member's old value won.
- **Catch-up.** A member takes a peer's report of one of its own recent digests to be old. With forgetting, a shard comes back to old digests, so a member that had missed a delete kept the value for good.
- **A disk during a recovery.** A lagging witness put a deleted value on a true disk, and a tombstone could leave the disk before the horizon reached it.
- **A salvage's own removals.** A record that is dropped with its history, or held back for a rival, leaves a key absent, and a horizon then calls it deleted.
- **A resume.** An old disk can have the stop's keys and a lower horizon.
- **A mistaken salvage.** Its horizons would bury all that it had lost. Versions survive them, and for plain keys the operator [must choose](#independent-testing).
- **Clocks.** The simulator found notaries that had forgotten a tombstone which the replicas' clocks called young, so the members never agreed. The same cause would have ended collection for good once a wrong clock had raised a shard's minimum. A minimum that is far ahead now stands in for the clock.

## Keeping it off the path of requests

The model puts the tombstone back when a store meets an absent key. That is an allocation and two hashes for every new key. The write's pending state holds the tag instead.
A read of an absent key sends no record either: the horizon is its exposed tag, and a byte that was there already says so. The counts in `cost.rs` have not changed.

A scan takes 512 registers at a time under the shard's lock, and at most about a quarter of a recovery loop's time. It passes over segments without tombstones. Members go by the same 30 s grid and pause before they forget, so that they copy each other while their tables still agree.

An erasure is a reset of many keys, so it needed no new argument for a command that is cut short. A reset for each key would have opened half a million epochs in the run below.

## Figures

Five nodes with 200 shards shared 16 cores with the load, and an eighth of a core or less was stolen. The figures are node 0's.

`testing/benchmarks/deletes.py erase` removes 100,000 merchants of five registers each, and keeps 20,000. Every register then read as it should.

| Build, run alternately | `pawl erase` | Resident MB before they came | With them | 33 s after | Returned | Disk MB: before, with, after |
|---|---|---|---|---|---|---|
| 66b76b02 | 12.5 s | 82.1 | 177.5 | 113.8 | 67% | 22, 138, 38 |
| | 12.2 s | 89.7 | 180.5 | 108.1 | 80% | 23, 138, 31 |
| | 11.6 s | 76.8 | 181.3 | 110.3 | 68% | 23, 135, 27 |
| Idle threads let go | 12.3 s | 76.0 | 189.3 | 72.3 | 103% | 23, 138, 33 |
| | 11.8 s | 79.1 | 176.7 | 70.4 | 109% | 23, 137, 32 |
| | 13.5 s | 81.5 | 183.2 | 67.4 | 114% | 23, 139, 34 |

The table was not to blame, and shrinking its index had gained nothing. mimalloc frees a thread's pages only while that thread allocates, so each idle loop kept those of its busiest moment. The links and the log's writer kept their buffers too.
Now, once a node's data has fallen by an eighth, each event loop is told to shrink its buffers and collect. No request pays for a check. The log's two threads collect when they are idle.

One run each shows the parts. The loops and the writer's buffer, without those two threads' collections, left 77.1 MB. On two cores, making the old build's allocator collect and purge all the time left 75.1 MB in place of 93.8.

Over 100% comes back because the first import's slack goes too. A node that has only imported still keeps that. Nor is 70 MB the floor: the allocator counted 37 MB in use, and the rest is the program and, we suppose, half-empty pages.

`testing/benchmarks/deletes.py churn --seconds 155` sets and deletes 3,000 new keys a second. From 60 s to 150 s the node held 138,000 to 146,000 registers, 48 to 51 MB of memory and 15 to 22 MB of disk, while the keys written rose from 180,000 to 450,000. That is one run.

## Independent testing

Real nodes ran a churn of SET, DEL and NX beside live plain, versioned and hash registers. Reads were checked as it went, and every key at the end. These runs used a debug build, and none gave a wrong answer.

| What was done | Runs |
|---|---|
| A member was killed, cut off, paused or cloned across a collection. Then, at random: rollbacks, cuts, stops and resumes, erasures with and without a power cut, and salvages with three disks old, mixed, truncated, emptied or short of a file | 10, of which 3 had notaries and 1 had only the random faults |
| A move across a collection, and an upgrade from 3fe51b93 whose old disks then came back in a salvage | 1 each |
| A node's clock an hour fast, or an hour slow, and proxies with both. No request was refused, then or afterwards, and every tombstone had gone 70 s after the churn ended | 3 |
| 20 power cuts of all nodes, each just after a node's files had changed, over 52,105 keys. No honest disk failed to match its stamp | 1 |
| Two writes held at a paused node across a collection, which ended uncertain and took no effect | 1 |
| Erasures of nested prefixes, half a hash tag, an empty one and none, under watchers. Each watcher got one nil, and was not woken when the tombstone went | 1 |

The faults were all in what follows a mistaken salvage. The first was shown on real nodes, and the others were found by reading.

- **A second salvage deleted the plain keys that the first had lost,** and then overwrote their only copies, with a warning that `--yes` passes. The build before brought them back. Ignoring the horizon by default would revive deleted keys whenever a disk was merely old, and no disk says which case it is. So the command now refuses until it has `--redo` or `--no-redo`. It does not ask unless a disk missed a salvage and another has a horizon from after that.
- **`--redo` ignored every horizon if no disk was from before the mistake,** and so did `--despite-stop`. A member that had missed a delete then brought the value back, though all disks were true.
- **`--redo` believed the horizon of a first mistake** if a second had followed. The ledger now lists the salvages.
- **A disk with a horizon and no registers never counted as outdated.** One left from a mistake that had been mended deleted every plain key that the mending had brought back.

## What a second look found

Each of these failed in a scripted run, with a read quorum of true disks, before it was mended. The runs are `mended_mistakes.rs` and `incomplete_disks.rs`.

| What went wrong | The rule now |
|---|---|
| A disk of a mended mistake, given to a later `--redo` or `--despite-stop`, deleted every plain key that the mending had brought back. So it did if an ordinary salvage had done the mending | The ledger lists the epochs whose horizons a salvage went without, and a salvage's fence drops those |
| Part of a recovery on such a disk turned its horizon into real tombstones | They go with it, and are no blind writes |
| `--other-history=keep` let the restore's horizon delete what the kept history had written, versions too | The epoch after a gap counts as a salvage |
| A disk that missed a stop deleted an uncertain write that the stop had completed | `--redo` drops such a disk's horizon |
| A power cut before a recovery's checkpoint left an honest disk `MAY BE INCOMPLETE`, and a deleted value came back | A disk with a horizon defers nothing. One that is behind keeps its tombstones, and begins no gathering |

We did not take these ways:

- **Doubting every horizon in a `--redo`** needs no ledger. But the right disks could then not delete again what the mistake had revived. A copy of the ledger that has missed an era has to come near this, and errs toward keeping a key.
- **A stamp that stays true while records are deferred** needs the disk's own tag of each such key, and a second digest. So an old disk of a shard that has ever forgotten a key now recovers at the log's pace. An empty disk defers as before. The difference was not timed.

**A disk that the host has damaged cannot hold back a deleted value, and no rule could make it.** Take two keys, delete one, and let the host remove the other from A's disk. Whichever was deleted, A has no record, and a member that missed the delete has both. A stamp could name a few missing keys, but the host can drop the stamp too, just as it could drop a tombstone. This is past the static bound. A scripted run shows both cases, and that a second true disk settles them.

The simulator once excused an absent key if a delete that high had merely been sent. The tombstone must now be complete, by a settle or a vouch, for reads, listings, watches and disks. A listing's `Live` and `Deleted` need such a record too.
30,000 seeds pass under that. `collection_in_moves.rs` forgets a key at each step of a move, and the process tests forget the tombstones of stored releases, and restore a backup across an erasure.
