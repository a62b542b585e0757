# A log of epochs

**The problem.** The ledger kept conclusions, and a copy that caught up guessed them. Independent testing showed salvages that erased live registers, revived deleted ones and undid restores, and a manifest that outgrew a frame.

**The design.** The manifest lists each epoch with its cause, its shards and the nodes that were absent. A command gives its shards one ballot. Past 384 KiB, summaries replace the oldest entries.
`operator/past.rs` derives the rest. A salvage goes by the disks of the latest epoch, and compares older ones key by key, so that it asks only if the answer matters.

| Option that was argued, and not built | Why not |
|---|---|
| Have nodes report what opened each era | A halted node knows only its disk |
| Ask whenever a disk missed a salvage | Most such questions would be false |
| Tell a lost key from a deleted one by its age | Wrong if it was written again and then deleted |
| Keep every tombstone after a salvage | Memory has no bound |

**A wrong guess.** We first only ignored the horizons that followed a mistake. Seed 857 of the chains lost a write, since a member that copies another holds real tombstones at that one's horizon. The fence now drops both.

**The cost.** Ledger format 3 and manifest format 4. A reset or an erasure signs a manifest. A salvage with an older disk lists its keys first, which was not timed.

**The tests.** [The seeded chains](seeded-chains.md) and `scripted/objections.rs`.

**Its size.** A synthesised log of 10,000 commands on 16,384 shards adds 144 KB to `manifest.json`. The frame has 0.94 MB of its 8 MiB, and a copy's ledger 5.0 MB. To make that ledger took 0.17 s in one run, with no nodes:
`cargo test -p pawl-operator ten_thousand -- --nocapture`.

## Tombstones after a salvage

`--redo` must bring back a key that the mistake lost, and not one that was deleted since. Without a tombstone, the disks are the same in both cases.

| Option | Outcome |
|---|---|
| Only list the keys in doubt | One forgotten delete puts every lost plain key of its shard in doubt, so nearly every `--redo` would need the operator to sort them by hand. Built, and a script of independent testing was refused its `--redo` |
| Only keep tombstones | They must go at some time, and an erasure forgets them at once. `--redo` would then guess, or be refused for good |
| Both, with tombstones for a day | Built first. It [broke the promise](bug-salvage-keeps-tombstones.md) that a delete is forgotten in about a minute |
| Hide those tombstones from scans | Their memory would still not be freed |
| A filter in the horizon's tag | It would travel for nothing, but has only 64 bits to spare |
| List the keys, less those that a set of hashes shows were never deleted | Chosen. It takes at most 4 KiB a shard, in memory, in the log at each rise of the horizon, and in the first page of a transfer |

A `DEL` of a key that the mistake had lost writes nothing and answers 0, so `--redo` brings that key back.

## Whether every salvage should lift

[An earlier check](check-of-0.4.1.md) found four chains past the bound in which a salvage that skipped its lift lost a version that lifting kept. Those chains were not kept, and the rule under which they ran is gone: a salvage then took higher versions from the disks of any epoch.

A lift keeps a version from losing to a lower one that was written in an epoch which lacked it. A salvage skips the lift only if the last epoch opened with every older version in the union. It then adds no such version, and leaves what a stop and a resume would have left.

`scripted/lifts.rs` repeats the experiment. Each chain has 14 steps of writes, abandoned versions, resumes and salvages, some cut short or redone, from any mix of old, blank and damaged disks. It runs with the lift skipped and with it forced.
Of 40,000 chains, 21,797 went back to a lower version even with the lift. In none did skipping lose a version that had been read and that lifting kept. In eight it was the other way round. So the lift is still skipped.
