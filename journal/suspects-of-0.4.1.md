# What was suspected of 0.4.1, settled

Each of these was seen once or only read, or was a failed check that nobody had explained. Unless a row says otherwise, the runs are of a release build of `5a3c108c`, with five real nodes on three cores of a busy machine.

## Failed checks

| What failed | Outcome | How we know |
|---|---|---|
| [21,193 registers read nil](collapse-on-machines.md) after a wipe | **Not reproduced by a wipe alone** | All five disks were wiped under a recorded load. `init` was refused, and the history was linearizable. Once `salvage --accept-empty --accept-loss` opened the empty shards, 639 of 900 registers failed with such reads of nil. That fits a script that had gone on to open its next cluster. The old history is gone, so it is no proof |
| [A phantom read of 4 KB values](large-recoveries.md) | **Reproduced, and no bug** | We recorded 16 loads in a row, and struck two or three nodes near the end of each but the first. Eight failed their own check. Together, their 144,338 operations were linearizable, with 840 uncertain writes. So each load had only lacked the writes of those before |
| [The run of 32 million registers](transfer.md#what-failed-and-what-is-not-known) | **Not tried again** | Independent testing had got the symptom twice from a read-back that gave up, with no wrong answer. We had no room for that size |
| [76,772 failed reads](quarter-of-the-target.md) were taken for caught writes | **Not reproduced** | The audit's `reads` mark does look at each failed read's key, and fails unless a write of it was in flight. `quorums:w4` passed with a debug build. That is far below the rate of the old run |
| [Six replays of the audit](audit-runs.md) on shared cores | **Reproduced, with no wrong answer** | `rolling-restart` passed on `zones` and `safe-zones`. `change-rules:w4` and `grow-and-shrink:leased-racks` failed in both of two runs each, as [below](#racing-plain-writes). All writes never stalled together |
| A halted shard said `TRYAGAIN` | **Reproduced, and [narrowed](bug-halted-shard-says-tryagain.md)** | |
| No clone had its turn in `duel` | **Reproduced, and [the trial mended](loosened-tests.md#changed-since-041)** | |
| `mistaken-salvage` gave wrong answers | **[The trial was wrong](loosened-tests.md#mistaken-salvage)** | |
| A salvage with no lift lost a version | **Not reproduced** | [40,000 chains](epoch-log.md#whether-every-salvage-should-lift) of `scripted/lifts.rs`, under today's rule |

## Suspected

| What | Outcome | How we know |
|---|---|---|
| An unreadable segment revives forgotten keys | [Mended already](bug-unread-segment-revives-keys.md) | `so_do_starts_that_each_fail_to_read_other_files` |
| A folder that catches up changes the defence against clones | [Mended already](bug-second-folder-changes-the-defence.md) | `a_copy_that_catches_up_keeps_the_choice_to_trust_single_copies` |
| A cluster that shrinks below seven nodes keeps its leases | True, and safe | Five of seven were left, and three restarted empty. It refused until `pawl readmit`, and then gave the right value. The guide now says so |
| `pawl set --if-absent` exits with 1 after `UNCERTAIN` | [Mended already](bug-import-repeats-doubtful-write.md) | `import_writes_twice` |
| A node that keeps restarting fails salvages | [Mended already](bug-restarting-node-holds-up-commands.md) | `restarting_node_fails_salvage` |
| A load of the disk, or a flood of hashes, passes a container's memory | Not reproduced | 100 connections wrote hashes of 16 KB until 5,792 had got `OOM`. The quota was 192 MiB, as in a container of 256. No node passed 239 MiB, nor 220 in a restart |
| `DEL` gets `OOM` at the quota | True of an absent key, [on purpose](bug-deletes-pass-the-quota.md) | `deletes_fill_the_quota` |
| The reserve is taken, or `O_DIRECT` is refused | [Mended already](bug-reserve-is-taken.md) | `reserve_taken_by_another_program`, and `a_file_system_that_refuses_direct_writes_is_written_through_the_cache` |
| A `SCAN` pattern holds up other clients | [Mended already](bug-pattern-holds-up-clients.md) | `a_near_match_takes_little_longer_than_a_plain_miss`. We did not try the stalls of 0.2 s by 40,000 prefixes, or by one hash that a watch names 1,024 times |
| A password's rotation leaves writes `UNCERTAIN` | [Mended already](bug-rotation-leaves-writes-uncertain.md) | `rotation_leaves_writes_uncertain` |
| A byte order mark is refused | [Mended already](bug-byte-order-marks.md) | `an_export_reads_client_files_that_have_byte_order_marks` |
| A dry run says "differs" of a register that it would delete | Mended already | `backups.rs` demands "would be DELETED" |
| The changelog omits two removed fields | Mended | |
| Seed 12745 failed the judge of watches | Not reproduced | It passes, though a changed protocol makes it another run |

The suspects among writes, salvages and keys are on the pages of [their bugs](README.md#bugs).

## Racing plain writes

The audit's relay was short of CPU, so a read took 18 to 58 ms. Plain writes of a hot key then ran out of time, while others of that key succeeded. Each row is one run, within its `serves` marks.

| Trial | Build | Hot keys: p50 and p99 in ms | Failed | Cold keys |
|---|---|---|---|---|
| `change-rules:w4` | 0.4.1 | 69, 289 | 0 of 935 | 63, 221 |
| | `5a3c108c` | 82, 1,281 | 2 of 1,233 | 67, 210 |
| `grow-and-shrink:leased-racks` | 0.4.1 | 104, 344 | 0 of 1,646 | 114, 331 |
| | `5a3c108c` | 254, 2,034 | 75 of 2,805 | 165, 487 |

In those runs 0.4.1 had 14 and 11 registers that were not linearizable, and the later build had none.

## The fuzz targets

Each of the 18 ran for a minute from an empty corpus, and none failed.
