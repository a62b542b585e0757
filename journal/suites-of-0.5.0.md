# The slow suites, on release 0.5.0

These ran while the release's last changes were landing, so each row names its commit. They shared four cores of a busy machine.
**The simulator found one wrong answer, which is mended, and [a gap in its own model of links](#seed-41939).**

| Suite | Commit | Result |
|---|---|---|
| The simulator | `27325696` to just after `3186efab` | About 45,000 seeds, of those below 50,000. Seeds [36911](#seed-36911) and 41939 failed. 30,000 chains passed |
| `testing/mutations/run`, in three parts | `0cf0f576` | 621 of 628 removals were caught. [The other seven](#the-mutations) now are. The 617 that need no process or build of their own were all caught at `3186efab` |
| `testing/mutations/trusting-build` | `0cf0f576` | Convicted in all five scenarios |
| `testing/audit/run` | `27325696`, `3186efab` | One layout each of 37 scenarios, out of 60. No answer was wrong, and [three failed](#the-audit) |
| `testing/packages/run` | `0cf0f576` | All 21 passed, the chart's in a second run. The first was started with no parent process, which they need |
| `testing/fuzz/run 75` | `0cf0f576` | 20 targets took 9 million inputs. `welcome` [failed twice](#the-fuzzers) |
| What earlier releases stored | `7c3006f1` | All 54 tests passed |
| 184 scripts of earlier independent testing | `27325696` | 171 held at once. [The others](#scripts-that-did-not-hold) showed nothing new |
| Upgrades of `d3928c8a` and `0eed4666` | `27325696`, `3186efab` | [The changelog's steps work](#the-upgrades) |
| Hosts files, placements, imports and workloads, as other programs save them | `27325696` | Each was read rightly, or refused with its cause |

The 14 timed scripts of `.ci/full` held on `8c261428`.

Not run: the rest of the audit, the earlier scripts' controls, and `manifest_outgrows_frame`.

## Seed 36911

A write stored an attempt, was outbid, and asked again. Meanwhile a salvage opened a new epoch, in which readers saw its value.
A member of that epoch answered that its record descended from none of the attempts, since a trail does not outlast its epoch.
The write forgot its attempts, and so ended with `TRYAGAIN`. A resume does the same. It now believes that answer only in its own epoch, and ends `UNCERTAIN`.
The test is `a_later_epoch_cannot_tell_a_write_that_its_attempt_had_no_effect`.

## Seed 41939

Two notaries were cloned before `init`. The old copies, of an ended generation, never got its manifest, but recovered from members that had.
The simulator then found them a stale read quorum. No client read from them.

A real link queues its sender's manifest ahead of any later frame, and the receiver adopts it before it handles the next. So a process of an ended generation has lost its admission before its first page.
But three in ten seeds pass no manifests between nodes, on the claim that safety does not need that. For generations it does, and the simulator already assumed as much of the operator's orders.
A page now brings the manifest that began its sender's generation. The seed passes with that, and [the argument](../docs/protocol/epochs.md#generations) names the order of frames.

**So the simulator takes that order on trust.** It rests on reading `links.rs` and `exchange.rs`, and on the process test `a_process_of_an_ended_generation_starts_afresh_though_an_upgrade_has_removed_its_program`.
Independent reading found no way round it, but two places where a node can pass over a genuine manifest and keep the link. One takes a truncated `addresses.toml` and a restore, and the other a race with the machine's renumbering. Other checks appear to stop both, and neither was run.
The sounder rule is for a witness to refuse a pull from another generation, which the simulator could drive. That changes the protocol, and was not built.

## The mutations

| Rules | What hid their removal | What catches it now |
|---|---|---|
| 3 signs of an old ledger | The epoch that a disk names | The same reports without it |
| Witnesses are asked again after an admission | A catch-up, straight after the recovery | The member must not serve on one witness |
| A promise is for one version | The write had yet to bid | A write that has bid |
| A revoked client gets no value | The loss of its prefixes | A user who had none |
| No rotation during a stop | The command now looks twice | Both looks are removed. The second, for a stop during the command, has no test of its own |

## The audit

- `mistaken-salvage` waited for a rewrite of the disks that a salvage no longer makes. It now waits for any write to each, and passed on two layouts when it ran alone.
- `rack-outage:leased-racks` failed in both runs, for one and four requests that got an error. `reset:leased-notaries` once took 22 s to heal. Other trials or clusters shared their cores, and neither was run alone.

## The fuzzers

`ledger` is new, for the operator's own files. `state` now has the names of kept disks. Both failures of `welcome` were inputs that the protocol allows.
One stated a long round trip, so the target now goes by the client's deadline. The other came from node 65,535, for which the client's tables take 13 MB. The target now skips numbers from 16,384 on.

## Scripts that did not hold

| Scripts | Why | What stands in |
|---|---|---|
| `tiny_salvage_heals_late`, `hot_key_fails_long_after_stall` | A debug build on crowded cores | Both held alone, on a release build |
| `commands_abort_after_restore`, `proxy_shuns_restored_nodes`, `salvage_erases_restored_writes`, `deleted_keys_return_after_upgrade` | Their resume needs `--accept-old-folder` | All held with a wrapper that adds it |
| `redo_fails_after_upgrade`, `redo_revives_deleted_key` | The first needs that flag too. The key in dispute then reads `LOST` | `redo_revives_a_deleted_key` in `testing/bugs/mended`, and the stored `d3928c8a-mistakes` |
| `tenant_disarms_guard_on_held_writes` | It speaks an earlier format of the library's protocol | Its namesake in `testing/bugs/mended` |
| `k2_`, `k18_`, `dev_early_ctrl_c` | [As in 0.4.0](release-suites.md#scripts-that-no-longer-run-as-written) | |
| `erase_leaves_records_on_disk` | It shows a stated limit | |

## The upgrades

Each cluster had nine nodes in three racks, by default or `--clone-safe`. One of `d3928c8a` had 24, and was split into two cells.
They held plain, versioned and deleted keys, hashes, and a confined, a reading and a revoked user. All were right after the resume, the rebalance and a second stop.

The audit's recorder ran throughout, and passed for `d3928c8a`. For `0eed4666` it found, in three runs of six, keys with racing `DEL`s that were not linearizable.
That release [miscounts them](bug-del-miscounts.md): it failed so in two runs of three with no upgrade. A record that began after the upgrade passed.
