# Runs of the independent check

These are the tables of [the independent check](../docs/verification.md), at the release and at earlier commits. [Its findings](independent-check.md) have their own page.

## What it does

Each scenario starts a new cluster with 8 shards, client TLS and three proxies, in one or more of these layouts:

| Layout | Nodes | Quorums |
|---|---|---|
| w4 | Five | Counted. A write needs four replicas |
| w3 | Five | Counted. A write needs three |
| notaries | Five replicas, and three nodes that are notaries only | Counted. A write needs four replicas and two notaries |
| racks | Eight in three racks, with the same members for every shard | By rack, with notaries |
| zones | Nine in three racks, as `pawl plan` places them | By rack, with notaries |

These are planned with `--trust-single-copies`. Each has a twin, such as safe-w4, that is planned with `--clone-safe`. The last three also have one with the default leases, such as leased-racks.

The clients are redis-py, with its re-sending turned off. They connect to each node, to each proxy and in cluster mode, and one more runs `pawl get`, `set` and `del`.
They send plain and versioned writes, deletes, reads, pipelines and listings. Two fifths of the requests go to eight hot registers, which makes races.
Half go to 4,000 cold ones, which are read after a recovery, before the load can overwrite what a fault has lost.
Other clients race each other forty times a second, with rival values for one version, conditional writes and changes to a hash. They were added after a reading of the server's code.

The host kills, pauses and restarts nodes and proxies. It replaces a node's state folder with one that is old, empty, torn, damaged, mixed or another node's.
It holds, drops or slows the bytes of any link, including the operator's, and can deliver held bytes after their sender has died.
It starts second copies of nodes, and chooses which copy each caller reaches.

Some trials are *controls*. They do what the documents say will break the promises, and pass only if the judge notices. Before every run, the
judge must also reject 25 doctored histories, and agree with trying every order on 20,000 small random ones.

## The six trials again, at 80fb11c9

The six that failed at 0.4.0 were played five times each after [the fixes](writes-in-doubt.md). No answer was wrong, and no write that raced at a healthy node ended early as `UNCERTAIN`.
With four cores to themselves, all 12 plays passed. On four cores that builds and other tests shared, 12 of 18 did:

| Trial | What failed |
|---|---|
| `rolling-restart:zones`, `change-rules:w4` | Three `PAWL.SET`s of hot keys through a proxy were `UNCERTAIN`, just as a node was stopped or killed. That fits the known case of a write whose node fails, and which is then overtaken. The audit does not excuse it |
| `grow-and-shrink`, three times | The slowed command did not reach its stage within 30 s. On two cores, 0.4.0 also missed that |
| `grow-and-shrink:leased-racks` | 20 operations failed when writes ran out of time. All eight shards' writes stalled together while reads went on, so we suspect the shared disk |

## Release 0.4.0

These are of commit 6ea23afd, with the default seed, from one run of 40 minutes on 16 cores. For most of it the simulator ran on those cores too, at idle priority.
**218 of 224 trials passed, and no answer was wrong.** The six that failed were not played again. In each, writes got an error where the trial allows none:

| Trial | What failed | When |
|---|---|---|
| `grow-and-shrink` on racks, safe-zones and leased-racks | Three, two and one writes were `UNCERTAIN` | In a move, with no fault |
| `change-rules:w4` | Five operations were `UNCERTAIN`. One was in a run at 66b76b02 | In a move, with no fault |
| `rack-outage:racks` | One `SET` was `UNCERTAIN` | 2.4 s after the rack's restart |
| `rolling-restart:zones` | One `SET` got `TRYAGAIN`, after 0.4 s | Just after another node's clean stop |

The uncertain writes were to keys that other clients write too, and ended after 0.15 to 0.8 s, so none ran out of time. [The causes](writes-in-doubt.md) were traced later.

Of [the 11 trials that failed at 3fe51b93](audit-failures.md), ten passed. `grow-and-shrink:safe-zones` now reaches every stage, and failed only as above.

| Promise | Test | Operations checked | Faults injected | Result |
| --- | --- | --- | --- | --- |
| **An acknowledged write is never lost, and each register is linearizable** | All 210 histories | 17,803,212, with 3,739,473 acknowledged writes | Kills 3,707, clean stops 53, replaced disks 2,226, pauses 275, cuts 536, slow links 1,200, killed commands 183, clones 30, forged files 8, resets 80, nodes added 136, nodes retired 114 | Pass |
| That holds by every way of connecting | All 210 histories | Answered: 9,729,697 by nodes, 763,805 in cluster mode, 5,647,544 by proxies and 27,360 by the command line. 2,283,130 were in `MGET`s | The same | Pass |
| A refused write never takes effect, and an uncertain one at most once | All 210 histories | 1,076,431 refused and 79,628 uncertain writes | The same | Pass |
| **A shard serves within 10 s of the last fault** | Every scenario that heals | 616 returns to service | The same | Pass, in 6.4 s at worst |
| Any state folder is safe to restart on | `bad-disks` on w4, w3, racks, leased-racks | 190,722 | Kills 48, replaced disks 48 | Pass |
| A restarted member serves nothing until it has recovered | `lone-restart` on w4, w3, notaries, racks, leased-notaries, leased-racks | 353,779 | Kills 29, replaced disks 5, cuts 12 | Pass |
| An acknowledged write beats a stale majority | `stale-majority` on w4, w3, notaries, racks, leased-notaries, leased-racks | 192,635 | Kills 21, replaced disks 19, pauses 9, cuts 6 | Pass |
| Two notaries, or two replicas, are enough to heal a shard | `near-the-bound` on notaries, racks | 150,473 | Kills 48, replaced disks 29 | Pass |
| A write made in an outage survives the rollback of its disks | `write-in-outage` on notaries, racks | 96,228 | Kills 30, replaced disks 16 | Pass |
| Restarts in the middle of recovery are safe | `restart-loop` on w4, w3, notaries, racks, zones, leased-notaries, leased-racks, leased-zones | 408,596 | Kills 376, replaced disks 234, slow links 8 | Pass |
| Within the bound, a shard heals from any faults | `random-faults` on w4, w3, notaries, racks, zones, safe-w4, safe-w3, safe-racks, safe-zones, leased-notaries, leased-racks, leased-zones | 999,154 | Kills 507, replaced disks 319, pauses 37, cuts 163, slow links 66 | Pass |
| What is left serves exactly as the quorums say | `quorums` on w4, w3, notaries, racks, zones, leased-notaries, leased-racks, leased-zones | 901,708 | Kills 31, replaced disks 16, pauses 100 | Pass |
| The loss of a rack fails no request elsewhere | `rack-outage` on w4, racks, zones, safe-racks, safe-zones, leased-racks, leased-zones | 689,769 | Kills 19, replaced disks 19, pauses 19, cuts 14 | **Failed** on racks |
| Nodes restarted one at a time fail no request elsewhere, and `--can-stop` is right | `rolling-restart` on w4, notaries, zones, safe-w4, safe-zones, leased-notaries, leased-zones | 685,531 | Clean stops 53 | **Failed** on zones |
| A node that is cut off refuses at once | `cut-off` on w4, notaries, zones, leased-notaries, leased-zones | 134,648 | Cuts 5 | Pass |
| An outage that spares the writer's node leaves its registers readable | `surviving-writer` on w4, w3 | 217,461 | Kills 10, replaced disks 10, pauses 10, slow links 8 | Pass |
| The same holds if that node has no replica | `outside-writer` on w4, w3 | 197,715 | Kills 10, replaced disks 10, pauses 10, slow links 8, nodes added 2 | Pass |
| Many reads of one key through one proxy see each rotation in time | `hot-key` on w4, w3, zones, leased-zones | 317,660 | Slow links 64 | Pass |
| No answer is wrong, however fast nodes restart | `no-bound` on w4, w3, notaries, racks, zones, leased-notaries, leased-racks, leased-zones | 210,048 | Kills 444, replaced disks 402, slow links 8 | Pass |
| Exactly the shards past the bound halt, and a salvage loses nothing | `past-the-bound` on w4, w3, notaries, racks, zones | 422,540 | Kills 99, replaced disks 51 | Pass |
| Old or empty disks that agree are not believed | `all-restart` on w4, w3, notaries, racks, leased-notaries, leased-racks | 277,837 | Kills 126, replaced disks 131 | Pass |
| A resume needs one true disk, and refuses without it | `stop-and-resume` on w4, w3, notaries, racks, safe-racks, leased-notaries, leased-racks | 206,647 | Kills 50, replaced disks 64 | Pass |
| A stop's disks are good for one resume | `hidden-resume` on w4, w3, racks, leased-racks | 197,606 | Kills 52, replaced disks 52, cuts 4, slow links 4 | Pass |
| An interrupted salvage can be run again | `broken-salvage` on w4, w3, notaries, zones, leased-notaries, leased-zones | 294,236 | Kills 308, replaced disks 21, slow links 36 | Pass |
| A salvage that never finished spoils no later one | `mistaken-salvage` on w4, w3, racks | 211,373 | Kills 36, replaced disks 25, slow links 3 | Pass |
| A value that is on no disk comes back from the notaries | `lost-registers` on notaries, racks | 129,895 | Kills 28, replaced disks 20, pauses 10 | Pass |
| Values outlive five empty disks, also after a stop, a salvage and a move | `all-lost` on notaries, racks | 201,728 | Kills 48, replaced disks 39, pauses 10, nodes added 2, nodes retired 2 | Pass |
| No value depends on the one disk that has it | `last-disk-away` on notaries, racks | 168,697 | Kills 22, replaced disks 16, pauses 2 | Pass |
| No old disk undoes a reset | `reset` on w4, w3, notaries, racks, leased-notaries, leased-racks | 880,121 | Kills 133, replaced disks 70, cuts 12, resets 12 | Pass |
| A reset in a split network finishes with a write quorum, or changes nothing | `reset-in-partition` on w4, racks | 230,876 | Cuts 4, resets 2 | Pass |
| A reset cannot be replayed | `held-reset` on w4, notaries, zones, leased-notaries, leased-zones | 611,881 | Cuts 30, slow links 30, killed commands 30, resets 30 | Pass |
| A proxy's late copy of a write cannot undo a reset | `held-write` on w4, racks, leased-racks | 334,922 | Resets 15 | Pass |
| Moves fail no request, and can be interrupted or called off | `grow-and-shrink` on w4, w3, notaries, racks, zones, safe-w4, safe-zones, leased-notaries, leased-racks, leased-zones | 1,086,368 | Kills 33, replaced disks 28, slow links 30, killed commands 30, nodes added 30, nodes retired 30 | **Failed** on racks, safe-zones, leased-racks |
| Restarts, a reset, a stop and a salvage are safe at each stage of a move | `halt-in-move` on w4, w3, notaries, racks, leased-notaries, leased-racks | 1,405,818 | Kills 236, replaced disks 129, slow links 18, killed commands 18, resets 18, nodes added 18, nodes retired 18 | Pass |
| A manifest that is delivered late restarts no move | `held-move` on w4, notaries, zones | 447,836 | Kills 60, replaced disks 35, cuts 9, slow links 9, killed commands 9, nodes added 9 | Pass |
| Retired nodes answer nothing, even all together on their old disks | `old-cluster` on w4, w3, notaries, racks | 255,983 | Kills 45, replaced disks 40, pauses 4, cuts 20, nodes added 26, nodes retired 26 | Pass |
| Nodes that are rolled back to before the others were added still heal | `first-manifest` on w4, notaries | 68,003 | Kills 4, replaced disks 3, nodes added 9, nodes retired 9 | Pass |
| A cluster gains and gives up racks and notaries while it serves | `change-rules` on w4 | 66,325 | Kills 7, replaced disks 7, nodes added 3 | **Failed** on w4 |
| Moves are safe amid random faults | `random-moves` on w4, w3, notaries, racks, zones, leased-notaries, leased-racks, leased-zones | 1,707,153 | Kills 699, replaced disks 302, pauses 54, cuts 202, slow links 904, killed commands 94, nodes added 24, nodes retired 24 | Pass |
| A watcher gets the last value within 2 s or an error, and never an older one | `watches` on w4, racks, leased-racks | 449,894 | Kills 22, replaced disks 12, pauses 10, cuts 6, resets 3, nodes added 3, nodes retired 3 | Pass |
| Limits, unsupported commands, listings, logins and sealed disks are as documented | `contract` on w4, zones | 270,194 | None | Pass |
| A clone that too few have admitted completes no write | `clone` on safe-w4 | 43,395 | Kills 1, cuts 1, clones 1 | Pass |
| An old copy is in no quorum once its clone is admitted | `admitted-clone` on safe-w4, safe-w3 | 177,902 | Kills 3, cuts 6, clones 3, nodes added 4 | Pass |
| That holds if the other replica has since been rolled back | `forgotten-clone` on safe-w4 | 53,838 | Kills 2, replaced disks 1, cuts 2, clones 1 | Pass |
| That holds for a notary | `cloned-notary` on safe-notaries, safe-racks | 83,878 | Kills 2, cuts 4, clones 2 | Pass |
| That holds for a whole rack | `cloned-rack` on safe-racks | 80,488 | Kills 3, cuts 3, clones 3, nodes added 2 | Pass |
| That holds for a newcomer, in the handover of a move | `cloned-in-handover` on safe-w4 | 110,645 | Kills 1, cuts 3, slow links 1, killed commands 1, clones 1, nodes added 3, nodes retired 1 | Pass |
| A newcomer's old copy does not cross to the new side | `cloned-newcomer` on safe-w4 | 67,316 | Kills 1, cuts 1, slow links 1, killed commands 1, clones 1, nodes added 1, nodes retired 1 | Pass |
| Two copies that both reach their peers give no wrong answer | `duel` on safe-w4, safe-racks | 109,553 | Kills 8, cuts 4, clones 8 | Pass |
| A revocation is confirmed only if it shuts out the old copy too | `clone-and-revocation` on safe-w4 | 129,524 | Kills 1, cuts 3, clones 1 | Pass |
| A true word to `readmit` lets in no clone, and revives no old copy | `clone-and-readmit` on safe-w4 | 62,181 | Kills 5, replaced disks 4, cuts 3, clones 1 | Pass |
| A stop and a resume revive no old copy | `clone-and-stop` on safe-w4 | 80,429 | Kills 1, cuts 3, clones 1 | Pass |
| Past the bound a shard says why it does not write, and `readmit` loses nothing | `readmission` on safe-w4, safe-notaries, safe-racks, safe-zones | 231,520 | Kills 33, replaced disks 20 | Pass |
| The option can be turned on and off at a stop, and no old disk or salvage turns it off | `change-of-mind` on w4 | 82,544 | Kills 12, replaced disks 6 | Pass |
| With leases, a node or a rack can be replaced while it runs | `replaced-while-running` on leased-notaries, leased-racks, leased-zones | 163,789 | Kills 7, cuts 6, clones 7 | Pass |
| With leases, half of the votes wait for `readmit`, which loses nothing | `lapsed-leases` on leased-zones | 32,189 | Kills 5, replaced disks 5 | Pass |
| A revoked password stays revoked, whatever is rolled back | `revocation` on w4, notaries, zones, leased-notaries, leased-zones | 316,923 | Kills 20, replaced disks 10, cuts 10 | Pass |
| The read-only folder changes nothing, and can be shut out | `observer` on w4, zones | 57,156 | Kills 9, replaced disks 5 | Pass |
| A node does not start on a manifest or a list of users that the host has edited | `forgeries` on w4, zones | 73,453 | Kills 8, forged files 8 | Pass |
| Overload is shed, and silent strangers keep no peer out | `floods` on w4, w3 | 153,145 | Kills 2, replaced disks 2, slow links 2 | Pass |
| A node flushes what it loads before it serves | `copied-disk` on w4 | 21,284 | Kills 2, replaced disks 1 | Pass |
| The check sees a stale read in a default cluster | `clone` on w4 | 22,799 | Cuts 1, clones 1 | Caught in 100 registers |
| The check sees a stale read in a default cluster | `admitted-clone` on w4, w3 | 46,566 | Cuts 6, clones 3, nodes added 4 | Caught in 53 / 176 registers |
| The check sees a stale read in a default cluster | `forgotten-clone` on w4 | 13,771 | Kills 1, replaced disks 1, cuts 2, clones 1 | Caught in 39 registers |
| The check sees a stale read in a default cluster | `cloned-notary` on notaries, racks | 25,520 | Cuts 4, clones 2 | Caught in 22 / 22 registers |
| The check sees a stale read in a default cluster | `cloned-rack` on racks | 22,001 | Cuts 3, clones 3, nodes added 2 | Caught in 113 registers |
| The check sees a stale read in a default cluster | `cloned-in-handover` on w4 | 37,334 | Cuts 3, slow links 1, killed commands 1, clones 1, nodes added 3 | Caught in 54 registers |
| The check sees a stale read in a default cluster | `cloned-newcomer` on w4 | 31,201 | Cuts 1, slow links 1, killed commands 1, clones 1, nodes added 1, nodes retired 1 | Caught in 52 registers |
| The check sees a stale read in a default cluster | `clone-and-stop` on w4 | 35,675 | Cuts 2, clones 1 | Caught in 206 registers |
| The check sees a lost write | `old-salvage` on w4, w3, racks | 91,445 | Kills 18, replaced disks 18 | Caught in 335 / 307 / 296 registers |
| The check sees a stale read after a false word to `readmit` | `false-readmit` on safe-w4 | 27,465 | Cuts 1, clones 1 | Caught in 23 registers |

## Results on one machine

These are of commit afd3398, with the default seed, on 20 cores of a machine that was busy with other work too. **All 131 trials passed.** A *trial* is one scenario on one layout.

**One failure was rarer than one run can show.** When every node was cut off and retired in turn within ten seconds, as in `old-cluster`, a proxy could miss the move. It never
connected to the new nodes, and answered `TRYAGAIN` from then on. On this commit that happened to one proxy in 108 further trials, each with three proxies. No answer was wrong.
It has [since been mended](direct-reads.md#a-client-that-missed-a-move): a node now sends the new nodes' addresses with the news of a move.

The operations in a row are all those in that scenario's histories, answered or not. A command that names several keys counts once for each. The first four rows leave out the controls.
A node or proxy counts as back in service once it has answered a read and a plain write. A proxy must also have answered a read on each of the load's connections, which are spread over its threads.

| Promise | Test | Operations checked | Faults injected | Result |
| --- | --- | --- | --- | --- |
| **An acknowledged write is never lost, and each register is linearizable** | All 127 histories | 13,474,180, with 2,696,881 acknowledged writes | Kills 2,612, clean stops 22, replaced disks 1,604, pauses 180, cuts 371, slow links 1,037, killed commands 141, forged files 8, resets 50, nodes added 93, nodes retired 79 | Pass |
| That holds by every way of connecting | All 127 histories | Answered: 7,045,346 by nodes, 636,529 in cluster mode, 4,774,118 by proxies and 11,739 by the command line. 2,158,560 were in `MGET`s | The same | Pass |
| A refused write never takes effect, and an uncertain one at most once | All 127 histories | 540,082 refused and 36,941 uncertain writes | The same | Pass |
| **A shard serves within 10 s of the last fault** | Every scenario that heals | 372 returns to service | The same | Pass, in 1.8 s at worst |
| Any state folder is safe to restart on | `bad-disks` on w4, w3, racks | 103,337 | Kills 36, replaced disks 36 | Pass |
| A restarted member serves nothing until it has recovered | `lone-restart` on w4, w3, notaries, racks | 260,078 | Kills 19, replaced disks 4, cuts 8 | Pass |
| An acknowledged write beats a stale majority | `stale-majority` on w4, w3, notaries, racks | 146,480 | Kills 14, replaced disks 13, pauses 5, cuts 4 | Pass |
| Two notaries, or two replicas, are enough to heal a shard | `near-the-bound` on notaries, racks | 178,447 | Kills 48, replaced disks 28 | Pass |
| A write made in an outage survives the rollback of its disks | `write-in-outage` on notaries, racks | 131,630 | Kills 30, replaced disks 16 | Pass |
| Restarts in the middle of recovery are safe | `restart-loop` on w4, w3, notaries, racks, zones | 287,615 | Kills 272, replaced disks 156, slow links 5 | Pass |
| Within the bound, a shard heals from any faults | `random-faults` on w4, w3, notaries, racks, zones | 641,647 | Kills 362, replaced disks 244, pauses 22, cuts 90, slow links 37 | Pass |
| What is left serves exactly as the quorums say | `quorums` on w4, w3, notaries, racks, zones | 712,782 | Kills 23, replaced disks 13, pauses 52 | Pass |
| The loss of a rack fails no request elsewhere | `rack-outage` on w4, racks, zones | 408,403 | Kills 7, replaced disks 7, pauses 7, cuts 6 | Pass |
| Nodes restarted one at a time fail no request elsewhere, and `--can-stop` is right | `rolling-restart` on w4, notaries, zones | 284,432 | Clean stops 22 | Pass |
| A node that is cut off refuses at once | `cut-off` on w4, notaries, zones | 92,162 | Cuts 3 | Pass |
| An outage that spares the writer's node leaves its registers readable | `surviving-writer` on w4, w3 | 269,771 | Kills 10, replaced disks 10, pauses 10, slow links 8 | Pass |
| The same holds if that node has no replica | `outside-writer` on w4, w3 | 295,025 | Kills 10, replaced disks 10, pauses 10, slow links 8, nodes added 2 | Pass |
| Many reads of one key through one proxy see each rotation in time | `hot-key` on w4, w3, zones | 406,480 | Slow links 48 | Pass |
| No answer is wrong, however fast nodes restart | `no-bound` on w4, w3, notaries, racks, zones | 196,781 | Kills 275, replaced disks 254, slow links 5 | Pass |
| Exactly the shards past the bound halt, and a salvage loses nothing | `past-the-bound` on w4, w3, notaries, racks, zones | 481,275 | Kills 99, replaced disks 51 | Pass |
| Old or empty disks that agree are not believed | `all-restart` on w4, w3, notaries, racks | 205,996 | Kills 78, replaced disks 83 | Pass |
| A resume needs one true disk, and refuses without it | `stop-and-resume` on w4, w3, notaries, racks | 136,904 | Kills 26, replaced disks 34 | Pass |
| A stop's disks are good for one resume | `hidden-resume` on w4, w3, racks | 173,229 | Kills 36, replaced disks 36, cuts 3, slow links 3 | Pass |
| An interrupted salvage can be run again | `broken-salvage` on w4, w3, notaries, zones | 279,833 | Kills 189, replaced disks 13, slow links 24 | Pass |
| A salvage that never finished spoils no later one | `mistaken-salvage` on w4, w3, racks | 235,541 | Kills 36, replaced disks 25, slow links 3 | Pass |
| Before notaries kept values: a value on no disk is `LOST` and never old, and a write or a true disk mends it | `lost-registers`, as it was, on notaries, racks | 176,996 | Kills 30, replaced disks 12, pauses 10 | Pass |
| Before notaries kept values: a loss outlasts a stop and a salvage, and holds up a move | `all-lost`, as it was, on notaries, racks | 241,010 | Kills 28, replaced disks 19, pauses 10, nodes added 2, nodes retired 2 | Pass |
| A value is not `LOST` while a disk that has it is away | `last-disk-away` on notaries, racks | 172,751 | Kills 22, replaced disks 16, pauses 2 | Pass |
| No old disk undoes a reset | `reset` on w4, w3, notaries, racks | 598,810 | Kills 86, replaced disks 45, cuts 8, resets 8 | Pass |
| A reset in a split network finishes with a write quorum, or changes nothing | `reset-in-partition` on w4, racks | 372,397 | Cuts 4, resets 2 | Pass |
| A reset cannot be replayed | `held-reset` on w4, notaries, zones | 552,313 | Cuts 18, slow links 18, killed commands 18, resets 18 | Pass |
| A proxy's late copy of a write cannot undo a reset | `held-write` on w4, racks | 309,676 | Resets 10 | Pass |
| Moves fail no request, and can be interrupted or called off | `grow-and-shrink` on w4, w3, notaries, racks, zones | 584,216 | Kills 20, replaced disks 17, slow links 15, killed commands 15, nodes added 15, nodes retired 15 | Pass |
| Restarts, a reset, a stop and a salvage are safe at each stage of a move | `halt-in-move` on w4, w3, notaries, racks | 1,118,157 | Kills 153, replaced disks 81, slow links 12, killed commands 12, resets 12, nodes added 12, nodes retired 12 | Pass |
| A manifest that is delivered late restarts no move | `held-move` on w4, notaries, zones | 529,531 | Kills 60, replaced disks 35, cuts 9, slow links 9, killed commands 9, nodes added 9 | Pass |
| Retired nodes answer nothing, even all together on their old disks | `old-cluster` on w4, w3, notaries, racks | 407,606 | Kills 45, replaced disks 40, pauses 4, cuts 20, nodes added 26, nodes retired 26 | Pass |
| Nodes that are rolled back to before the others were added still heal | `first-manifest` on w4, notaries | 91,697 | Kills 4, replaced disks 3, nodes added 9, nodes retired 9 | Pass |
| A cluster gains and gives up racks and notaries while it serves | `change-rules` on w4 | 75,151 | Kills 7, replaced disks 7, nodes added 3 | Pass |
| Moves are safe amid random faults | `random-moves` on w4, w3, notaries, racks, zones | 1,509,065 | Kills 554, replaced disks 281, pauses 48, cuts 194, slow links 840, killed commands 87, nodes added 15, nodes retired 15 | Pass |
| Limits, unsupported commands, listings, logins and sealed disks are as documented | `contract` on w4, zones | 200,997 | None | Pass |
| A revoked password stays revoked, whatever is rolled back | `revocation` on w4, notaries, zones | 370,209 | Kills 12, replaced disks 7, cuts 6 | Pass |
| The read-only folder changes nothing, and can be shut out | `observer` on w4, zones | 60,093 | Kills 9, replaced disks 5 | Pass |
| A node does not start on a manifest or a list of users that the host has edited | `forgeries` on w4, zones | 110,959 | Kills 8, forged files 8 | Pass |
| Overload is shed, and silent strangers keep no peer out | `floods` on w4, w3 | 201,250 | Kills 2, replaced disks 2, slow links 2 | Pass |
| A node flushes what it loads before it serves | `copied-disk` on w4 | 32,635 | Kills 2, replaced disks 1 | Pass |
| The check sees a lost write | `old-salvage` on w4, w3, racks | 115,389 | Kills 18, replaced disks 18 | Caught in 554 / 559 / 492 registers |
| The check sees a stale read | `clone` on w4 | 46,195 | Cuts 1, clones 1 | Caught in 179 registers |

## Results with clones

These are of commit 1de1d37, with the default seed, on 32 cores. They are the 41 trials that concern [clones](../docs/protocol.md#cells), from one run of the whole check. This plays only those, in about three minutes:

```sh
testing/audit/run --only safe-w4 safe-w3 safe-notaries safe-racks safe-zones clone admitted-clone forgotten-clone \
    cloned-notary cloned-rack cloned-in-handover cloned-newcomer clone-and-stop change-of-mind
```

**No clone caused a wrong answer in a clone-safe cluster, and all 41 trials passed in that run.** `pawl readmit` brought every shard back within 0.8 s in `readmission`.
Eight of the plays are also controls on a default cluster. In all of those but `clone`, a write to every shard must be acknowledged on the clones' side, and is then read back from each old copy
and through a proxy that is shut in with them. The default cluster must give a stale answer by each of those ways, and the clone-safe one must give no answer at all.
In `admitted-clone`, `cloned-rack` and `cloned-in-handover` the old copies must also go on answering that proxy's peeks. Those three now take insecure clients, since a node that checks logins stops doing so 3 s after its cut.

| Promise | Test | Operations checked | Faults injected | Result |
| --- | --- | --- | --- | --- |
| **An acknowledged write is never lost, and each register is linearizable** | All 30 histories | 2,621,210, with 521,927 acknowledged writes | Kills 213, clean stops 14, replaced disks 144, pauses 22, cuts 104, slow links 30, killed commands 8, clones 23, nodes added 8, nodes retired 8 | Pass |
| That holds by every way of connecting | All 30 histories | Answered: 1,439,826 by nodes, 151,686 in cluster mode, 967,263 by proxies and 2,270 by the command line. 493,467 were in `MGET`s | The same | Pass |
| A refused write never takes effect, and an uncertain one at most once | All 30 histories | 58,673 refused and 4,883 uncertain writes | The same | Pass |
| **A shard serves within 10 s of the last fault** | Every scenario that heals | 66 returns to service | The same | Pass, in 1.6 s at worst |
| Within the bound, a shard heals from any faults | `random-faults` on safe-w4, safe-w3, safe-racks, safe-zones | 540,538 | Kills 124, replaced disks 94, pauses 16, cuts 67, slow links 22 | Pass |
| The loss of a rack fails no request elsewhere | `rack-outage` on safe-racks, safe-zones | 268,384 | Kills 6, replaced disks 6, pauses 6, cuts 4 | Pass |
| Nodes restarted one at a time fail no request elsewhere, and `--can-stop` is right | `rolling-restart` on safe-w4, safe-zones | 206,159 | Clean stops 14 | Pass |
| A resume needs one true disk, and refuses without it | `stop-and-resume` on safe-racks | 35,712 | Kills 8, replaced disks 11 | Pass |
| Moves fail no request, and can be interrupted or called off | `grow-and-shrink` on safe-w4, safe-zones | 262,666 | Kills 2, replaced disks 2, slow links 6, killed commands 6, nodes added 6, nodes retired 6 | Pass |
| A clone that too few have admitted completes no write | `clone` on safe-w4 | 65,720 | Kills 1, cuts 1, clones 1 | Pass |
| An old copy is in no quorum once its clone is admitted | `admitted-clone` on safe-w4, safe-w3 | 105,641 | Kills 3, cuts 6, clones 3 | Pass |
| That holds if the other replica has since been rolled back | `forgotten-clone` on safe-w4 | 52,773 | Kills 2, replaced disks 1, cuts 2, clones 1 | Pass |
| That holds for a notary | `cloned-notary` on safe-notaries, safe-racks | 74,017 | Kills 2, cuts 4, clones 2 | Pass |
| That holds for a whole rack | `cloned-rack` on safe-racks | 43,237 | Kills 3, cuts 3, clones 3 | Pass |
| That holds for a newcomer, in the handover of a move | `cloned-in-handover` on safe-w4 | 86,102 | Kills 1, cuts 3, slow links 1, killed commands 1, clones 1, nodes added 1, nodes retired 1 | Pass |
| A newcomer's old copy does not cross to the new side | `cloned-newcomer` on safe-w4 | 60,334 | Kills 1, cuts 1, slow links 1, killed commands 1, clones 1, nodes added 1, nodes retired 1 | Pass |
| Two copies that both reach their peers give no wrong answer | `duel` on safe-w4, safe-racks | 196,475 | Kills 8, cuts 4, clones 8 | Pass |
| A revocation is confirmed only if it shuts out the old copy too | `clone-and-revocation` on safe-w4 | 52,939 | Kills 1, cuts 3, clones 1 | Pass |
| A true word to `readmit` lets in no clone, and revives no old copy | `clone-and-readmit` on safe-w4 | 46,603 | Kills 5, replaced disks 4, cuts 3, clones 1 | Pass |
| A stop and a resume revive no old copy | `clone-and-stop` on safe-w4 | 94,533 | Kills 1, cuts 3, clones 1 | Pass |
| Past the bound a shard says why it does not write, and `readmit` loses nothing | `readmission` on safe-w4, safe-notaries, safe-racks, safe-zones | 287,833 | Kills 33, replaced disks 20 | Pass |
| The option can be turned on and off at a stop, and no old disk or salvage turns it off | `change-of-mind` on w4 | 141,544 | Kills 12, replaced disks 6 | Pass |
| The check sees a stale read in a default cluster | `clone` on w4 | 37,260 | Cuts 1, clones 1 | Caught in 156 registers |
| The check sees a stale read in a default cluster | `admitted-clone` on w4, w3 | 51,498 | Cuts 6, clones 3 | Caught in 79 / 250 registers |
| The check sees a stale read in a default cluster | `forgotten-clone` on w4 | 18,772 | Kills 1, replaced disks 1, cuts 2, clones 1 | Caught in 82 registers |
| The check sees a stale read in a default cluster | `cloned-notary` on notaries, racks | 31,899 | Cuts 4, clones 2 | Caught in 23 / 18 registers |
| The check sees a stale read in a default cluster | `cloned-rack` on racks | 26,132 | Cuts 3, clones 3 | Caught in 185 registers |
| The check sees a stale read in a default cluster | `cloned-in-handover` on w4 | 40,691 | Cuts 3, slow links 1, killed commands 1, clones 1, nodes added 1 | Caught in 166 registers |
| The check sees a stale read in a default cluster | `cloned-newcomer` on w4 | 40,463 | Cuts 1, slow links 1, killed commands 1, clones 1, nodes added 1, nodes retired 1 | Caught in 340 registers |
| The check sees a stale read in a default cluster | `clone-and-stop` on w4 | 56,531 | Cuts 2, clones 1 | Caught in 162 registers |
| The check sees a stale read after a false word to `readmit` | `false-readmit` on safe-w4 | 36,730 | Cuts 1, clones 1 | Caught in 38 registers |

**Five of the other 130 trials failed, and some failures came only in other runs.** No answer was wrong in any of them. The first two below also happen at dc805c2, which has no clone-safe clusters.

- **The loss of a rack can fail a versioned write through a proxy.** In `rack-outage`, a single `PAWL.SET` got `UNCERTAIN`. In this run that happened on w4 and zones, and in both earlier runs on safe-zones.
  In further trials it happened in 3 of 12 on safe-zones, in 1 of 12 on zones, and in 2 of 8 on zones at dc805c2.
- **A proxy can answer `CLUSTERDOWN` for a shard that serves.** In `old-cluster`, proxies that had followed the move did so while the retired nodes ran on their old disks.
  In this run that happened on w3, notaries and racks. In further trials it happened in 13 of 16, and in 12 of 16 at dc805c2.
- **Two default clusters failed once each in an earlier run.** In `halt-in-move` on racks, a salvage took 10.3 s. In `no-bound` on zones, a halted shard answered one read with `TRYAGAIN`.
  Neither happened again in three and nine further trials.
- **`cloned-rack` can fail for want of CPU.** If the relays are slow, an old copy notices that it is cut off and refuses peeks, so its proxy is not put to the test. The trial then fails, as 1 of 12 further ones did on safe-racks.
  Since then, each group is shut in with an empty node of another rack, so that it is never met by a complete silence.

## Results on separate machines, with power loss

These are of the same commit. **No answer was wrong in 4.5 million operations, but two promises about service were broken.** Both failures have since been mended.

- **A rack's loss stopped one shard's writes during a move.** When a node must change between notary and replica, the shard moves in steps, and a step could have two notaries in one rack.
  The cluster had been planned with `--placement`, and 31 of 200 shards passed through such a step when that was repeated. From the placement that `pawl plan` chooses, none did.
  The planner now [judges every step](planning-moves.md#what-was-wrong-at-first), and none of the 200 does. That was checked on one machine with no faults; the power loss was not repeated.
- **While the whole cluster was halted, proxies answered `TRYAGAIN` after 1.8 s.** Nodes answered `CLUSTERDOWN` at once, as documented. A proxy
  [now does too](direct-reads.md#a-halt-of-every-shard), after the same wait. That was checked on one machine.

Twelve virtual machines with two cores and ext4 stood in three racks. They ran two clusters of 200 shards, each with its own recorder and two proxies on another machine.
One cluster had quorums by rack and notaries, and began on nine nodes. The other had counted quorums and no notaries, and began on five. Pairs of figures are for those two, in that order.
A power loss killed a machine's programs without closing their connections, and dropped what they had not flushed.

| Promise | Test | Operations checked | Faults injected | Result |
|---|---|---|---|---|
| Within the bound no write is lost, a rack's loss stops only what the quorums say, and only rolled-back values are `LOST` | Each rack loses power, two of them silently. Five machines lose it at once, twice. Then a stale majority, and five old disks | 595,290 / 507,598 | Power losses 34 / 21, old or empty disks 30 / 21, partitions 3 | Pass. By rack, 1,142 registers were lost, and two true disks mended them all. With counted quorums, 47 of 12,535 reads in an outage were refused for a write caught in flight |
| Past the bound a shard refuses, and a salvage or a resume loses nothing | Every machine loses power three times, and once more after a stop | 365,274 / 272,206 | Power losses 48 / 32, old or empty disks 14 / 13, partitions 1, slow disks 1 | Nothing was answered while halted, and nothing was lost. **Failed** for the error that proxies gave |
| A write is flushed before it is acknowledged | Every machine loses power, once / twice. The last time, one slow disk has the only true copy of the newest writes | 136,905 / 177,509 | Power losses 12 / 16, old disks 3 / 6, partitions 1, slow disks 1 | Pass |
| Moves are safe, and shards serve during them | During a rebalance onto more nodes, two racks in turn lose power, and then every machine. One of two nodes loses it while they are retired, and both return on their first disks | 817,302 / 568,814 | Power losses 22 / 15, old or empty disks 14 / 10, partitions 2. The operator's machine lost power three times | Nothing was lost, and retired nodes answered nothing. **Failed** by rack, where one shard refused writes |
| Within the bound, a shard heals from any faults | Random faults for two minutes, after those moves | 651,437 / 402,530 | Power losses 29 / 17, old or empty disks 23 / 12, partitions 10, pauses of a rack 4, lossy links 2 | Pass |
| A shard serves within 10 s of the last fault | All of those | 19 / 20 returns to service | The same | Pass, in 5.2 / 6.0 s at worst. That includes the time that the clients took to try all 200 shards |
| The check sees a missing flush | A third cluster, whose `fsync` and `fdatasync` do nothing, loses all power | 182,070 | Power losses 5, old disks 3 | Caught in 986 registers |

These virtual disks keep a write that was made with `O_DIRECT`, as Pawl's are, whether or not it was flushed. So the first two rows say nothing about flushing. From the third row on, a preloaded
library took that flag away. In the third row and the last, each cluster also had the machines to itself.
