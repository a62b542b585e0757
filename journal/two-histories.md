# A salvage never merges two histories

**The problem.** `salvage --redo` took the union of the disks from before and after a mistaken salvage. A tag orders the writes of one history, and says nothing across two. So each mended bug added a rule: lifts, their rivals, original tags on copies, horizons that no longer count, sets of forgotten keys, and a library's memory of the writes that it had given up. Three wrong answers were still known, and [each](bug-redo-takes-released-lock.md) [had](bug-redo-misses-write-under-a-copy.md) [a run](bug-redo-misses-deletes-of-mended-files.md) with the same disks in which the other answer was right.

**The decision.** Every salvage gathers one base. A redo then compares the other history with it by value and version, and leaves `LOST` what no version decides. [The protocol](../docs/protocol/salvage.md#redoing-a-salvage) has the rule. In all three bugs the histories disagree about the key, so each ends in `LOST`.

The options below were reasoned through, and only the chosen ones were built.

## Who compares

| Option | Verdict |
|---|---|
| Each member, as it gathers | A source changes as it gathers itself, so members would see different histories. That is what the repeated looks for rivals were for |
| The operator, before the fence | Chosen. The rule is one pure function, the report can count the lost keys before the yes, and the values are at hand for an export. Members get the outcomes in pages, as records of the ballot |

## What decides

- **"The later write wins"** is right for a plain `SET` or `DEL`. But a record does not say whether it was one. A failed condition stores a copy, and a `SET NX` may have won only because the holder's write was lost. To mark them is the rule that we were removing.
- **"Absence is a value"** would make every key that was made after the mistake `LOST`. A whole disk that lacks a key and has no horizon has never had it, so it has no say. With a horizon it may have deleted the key, and does.
- **An earlier write of the same line** has no say either. If the base's record is from before the salvage and is the higher, the other disk is only old.
- **A lost key takes its own version again.** Two values for one version is the usual dispute, since clients go on from the version that they read. Otherwise neither export could be imported.

## Lifts

They were put back once, when [four chains](check-of-0.4.1.md) lost a version without them. Those chains were not kept, and ran when a salvage took higher versions from disks of any epoch. A lift kept such a revived version from losing to a lower one later. Now a salvage revives nothing from before its base, and a redo writes its winners in the new epoch, which is a lift of only those keys.
`any_series_of_mistakes_ends_with_the_highest_version_that_a_disk_has` draws 300 such chains, with redos that are cut short, and `scripted/epochs.rs` has the two that showed the need. They hold with no lift.

## Keeping a disk

| Option | Verdict |
|---|---|
| Link every disk at every salvage | Each power cut would double every disk until somebody said otherwise. A disk of the base epoch loses nothing in a union, so it is not needed |
| The same, only at a salvage | It misses the commonest loss: the right node was off, comes back, and recovers over its disk |
| Write out the differences | They are known only once the transfer has overwritten some. It cannot keep a file that cannot be read |
| Link a disk that missed a salvage, before a salvage or a recovery overwrites it | Chosen. Unread files are kept in the same way, which ends [the mark in the headers](bug-old-mark-makes-salvage-ask.md) |

Links are read only when a salvage asks, so no other start pays for them. At first an erasure deleted them, and they yielded to a full disk. [That lost writes](lacked-disks.md), and has been undone.

A first version compared every kept disk in every redo. The seeded chains showed that a disk which a restore had left behind then undid that restore, in the redo of a much later salvage. To ignore such disks would silently skip the right one, if some node had only missed a later, sound salvage. So they win nothing, and still dispute what looks like a lost write.

## How it was checked

[The seeded chains](../testing/sim/src/chains) found one more wrong value. A redo leaves an equal key its old tag, and a second mistake then made a value from in between look like the later one. So a lower tag counts as earlier only if its disk's epoch did not open after the higher was written.

Independent testing played ten random chains on real processes, and killed a redo of 300,000 keys part of the way through. It found no wrong answer.

## What it costs

A redo cannot tell a plain key that only the base has changed from one that both have. So all those are `LOST`, and the number grows with the time since the mistake. `pawl lost --export 1` and `pawl import` put them back. To tell them apart would take the base's state at the mistake, which would mean keeping every disk.

Without `--redo`, a salvage does not ask about a plain key that the base has written since, even if that was only a failed condition's copy. Any old disk looks like that. The other disk is kept.
