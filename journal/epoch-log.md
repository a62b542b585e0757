# A log of epochs

**The problem.** The ledger kept conclusions, and a copy that caught up guessed them. Independent testing showed salvages that erased live registers, revived deleted ones and undid restores, and a manifest that outgrew a frame.

**The design.** The manifest lists each epoch with its cause, its shards and the nodes that were absent. A command gives its shards one ballot. Past 384 KiB, summaries replace the oldest entries.
`operator/past.rs` derives the rest. A salvage goes by the disks of the latest epoch, and compares older ones key by key, so that it asks only if the answer matters.

| Option that was argued, and not built | Why not |
|---|---|
| Have nodes report what opened each era | A halted node knows only its disk |
| Ask whenever a disk missed a salvage | Most such questions would be false |
| Tell a lost key from a deleted one by its age | Wrong if it was written again and then deleted |
| Keep every tombstone after a salvage | Memory has no bound. They are kept for a day, within a limit, and `--redo` lists the keys in doubt after that |

**A wrong guess.** We first only ignored the horizons that followed a mistake. Seed 857 of the chains lost a write, since a member that copies another holds real tombstones at that one's horizon. The fence now drops both.

**The cost.** Ledger format 3 and manifest format 4. A reset or an erasure signs a manifest. A salvage with an older disk lists its keys first, which was not timed.

**The tests.** `testing/sim/src/salvages.rs` and `scripted/objections.rs`.

**What is left.** No test has a manifest that is past a frame, or a log that is full. The four chains in which a salvage that did not lift lost a version have not been studied. A restore still outranks a lost history only by its date.
