# Independent testing of changes and of one history

[Atomic changes](changes.md) and [one history](one-history.md) had been tried under faults mostly in the simulator. This is an attempt to break both on real processes, by a tester who wrote neither.
It ran on four cores of a busy machine, often with several clusters at once, so its times are no results.

## What was found

All four came from reading the code and aiming a script. No random run found any.

| Script in `testing/bugs` | What happens | State |
|---|---|---|
| `mended/restore_by_a_shared_wrong_clock` | A restore by a clock that is two days behind is not refused if one node shares that clock. The lost manifest wins, shards halt, an acknowledged key reads as nil, and lost users log in | Mended. Most of the nodes now judge the clock, and not all |
| The same, with `--error=-60` | The same halts and false nil, if the restore's clock is behind the lost history's last command and too nearly right to be refused | [Mended](dates-of-restores.md) |
| `mended/unsent_step_outranks_abandon` | A command whose clock is a minute fast saves a move's next step, and dies. A colleague abandons the move. The first folder's next `pawl status` puts the step in force, and the shard halts | Mended |
| `mended/unsent_step_beside_a_halt` | The same with right clocks, if the colleague acts while another shard is halted. That manifest has no date, so it loses | [Mended](dates-of-restores.md#a-step-that-was-never-sent) |

The step to joint and the step to handover both halted the shard, and the first and last steps did not. A salvage ended both halts, and the key that we read had its last value.

The turn was meant to rank a dead command's signature below the next holder's, which took clocks that agree. Now each claim carries its date, and a node tells the next holder the latest.
We rejected a date that runs on at the node, since one fast clock would then keep all later serials ahead for good, and defeat a later restore.
We did not use the nodes' date while a shard is halted. An old copy's own earlier claim would then let it outrank what it has missed.

A lesser find: a cluster that was planned with `--trust-single-copies` gets leases at its next resume, if its folder was rebuilt from `keys.json`.

## What held

**Walks against an exact model.** Six runs on eight nodes, three of them with leases, checked 20,088 reads through every node and a proxy, and every password at every node after each step.
They made 22 restores, 16 salvages with disks of any earlier time or history, 10 resets, 6 revocations and 10 folders from `keys.json` alone, and changed between old copies of the folder. Their writes came between the steps.
Another 17 stops and resumes met old and unreadable disks, 5 starved nodes, 9 links that lost a quarter of their packets, and 14 that lost large ones. Following the refusals' advice worked, though a salvage was run where one advised `readmit`.

**Rivals in the audit.** Every scenario now has clients that race for one version, for a condition and on one hash. They meet on ticks of the machine's clock, so that cold and new registers are raced for too.
The new checker agrees with trying every order on 20,000 random histories. The checker of versions had to become stricter: a `STALE` now needs the version's eventual winner to have been offered.

In 33 trials with 1.79 million operations, every register was linearizable, except in the two controls.
Four of the trials gave each process a clock that was up to ten minutes out. One had two folders give 26 commands, many at the same time. These failed:

| Trial | Cause |
|---|---|
| `rack-outage` on leased-racks | One `SET NX` was `UNCERTAIN`, on a key that also gets plain writes. The protocol allows that in a race with one, and the judge now does, for that overlap alone |
| `quorums` and `lone-restart` on leased-racks | Our first model expected silence at once from a side without a majority, though a lease lasts 2 s. Both pass with the model corrected |
| `halt-in-move` on leased-racks, with wrong clocks | One salvage took 13.1 s, against a limit of 10. The machine's load was about 300. The cause is not established |
| `reset` on leased-racks | Two salvages took 10.2 and 11.9 s to bring service back, and one read in a halt got `TRYAGAIN`. Another trial shared its cores. The cause is not established |
| `readmission` on safe-w4 | We had renamed the binary, and the scenario looks for its name in the advice. It passes under the name `pawl` |
