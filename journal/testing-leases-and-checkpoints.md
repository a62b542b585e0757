# Independent testing of leases, checkpoints and repeated plain writes

**The problem.** The model of leases left out moves, operators, revocations, duels, overload and upgrades. Disk format 5 and the repeating of plain writes were new too.
So all three were tried on real processes, each in its own network namespace, on four busy cores. **No answer was wrong, and no acknowledged write was lost.** Four outages were found.

## What was tried

| Aim | Runs | Checked |
|---|---|---|
| Clones, in default plans of 7, 9, 11 and 5 + 3 nodes | 12 runs, one upgraded from `3fe51b93`. 231 clones behind silent, reset and one-way cuts and pauses, and 40 duels. Among them 14 nodes added, 9 retired, 10 stops, 4 resets, 13 salvages and 7 runs of `readmit` | 1,181,157 requests, at both copies and through proxies on both sides |
| A revoked password's write at a replaced copy | The copy paused, cut off, or still holding its lease | It did not land in the first two. In the third the removal rightly refused to succeed |
| Overload | Seven nodes on one core with 4,000 connections, and twice on links of 10 Mbit/s full of writes | No lease lapsed |
| Long cuts | Six, of 4 to 30 s | Every node wrote again within 2.2 s |
| Format 5 | 290 kills, 28 of them with a checkpoint's draft on the disk. 3 migrations, 34 damaged folders, 25 salvages | 294,000 reads against 85,527 acknowledged writes |
| A stop while a checkpoint is behind | 11, each resumed from the two lagging disks alone | Nothing lost. `--can-stop` said no each time |
| Kills on disks of 16 MB, half full or more | 100 salvages, about half of them from two disks | Every register after each, against 601,272 acknowledged writes |
| Plain writes sent again | 157 faults: lost replies, held requests, resets, pauses and kills. The proxies' clocks were 7 s apart | 670,942 requests, with 121,800 plain writes acknowledged by proxies |

As a control, the clones were played once with `--trust-single-copies`. The checker reported 1,314 violations in 20 s.
Clones were not tried with frozen clocks, and the library was tried only inside the proxy and `pawl bench`. A kill drops no unflushed write, so these runs say nothing about missing flushes.

## What was found

| Outage | Script in `testing/bugs` | State |
|---|---|---|
| A copy that nobody could call took the lease after a pause of 2 s, and kept it. Two such nodes left a shard read-only | `mended/unreachable_copy_is_admitted.py` | Voters now prefer the copy at the node's address |
| `pawl reset` counted copies without leases, fenced the rest, and hung | `mended/reset_behind_second_copies.py` | Mended |
| A voter that missed a readmission ends the readmitted lives when it returns, if their earlier lives had clocks that were ahead | `mended/returning_voter_undoes_readmit.py` | [Mended](leases.md#a-voter-that-missed-a-readmission) |
| On disks far below the advised size, the reserve was used up and no salvage could succeed | None | Gone once the log's writer was kept out of the reserve's room |

**Wrong guesses.** We expected full links to starve the probes, and TCP's backoff to delay leases after a long cut. Neither happened.
The random runs hid the first outage, since each round ended by turning one copy off. It showed only as an operator's command that timed out.
