# The slow suites, on release 0.4.0

These are of the product code of commit `6ea23afd`, on one 32-core machine. Each suite had two to four cores of its own, and the audit had 16.
The simulator ran on the same cores at idle priority. **No suite found a wrong answer or a lost write.**

| Suite | Result |
|---|---|
| `testing/audit/run` | 218 of 224 trials passed. [Six failed](audit-runs.md#release-040), each for a few writes that got an error |
| `testing/mutations/run` | All 510 removals were caught, in 13 minutes on four cores |
| `testing/mutations/trusting-build` | Convicted in all five scenarios |
| The simulator | Just over a million seeds ran. Four [failed](#the-seeds), for faults of the simulator. Those from 180,000 to 650,000, the thousand from each failure on, and 2,000 from a million on ran after it was mended |
| `testing/fuzz/run 60` | 18 targets took 5.2 million inputs, and none failed |
| What earlier releases stored | All 21 tests passed |
| `testing/packages/run` | 13 of 15 passed. One [hung in `kubectl`](#the-packages) and spoilt the next. Both passed once the test was mended |
| The 95 scripts of earlier independent testing | 91 held. Four [can no longer run as written](#scripts-that-no-longer-run-as-written) |
| `pawl chaos`, and `zone-outage --instances 16` | All 31 passed |
| `pawl chaos random --seed 7 --duration 1800 --layout zones` | Passed, with 3.7 million operations |
| `pawl chaos --size full` | [Four scenarios](fault-runs.md#release-040) passed, on 24 cores without the simulator. They served again after 0.66 to 2.68 s, against 0.16 to 1.01 s at `000c7dd` on 28. A restarted node now waits 2.25 s for its lease. Read p99 was 185 ms during the recovery in `rack-event` |
| `cargo run --release -- dev` in a fresh clone | It built in 4 min 19 s on four cores, and the README's session gave the README's answers |

## The mutations

The runner built the protocol once for each rule. The eight rules that still need that take 95 s of CPU each, so 500 would take about 13 hours, and the whole list had not been run for a long time.
A function that rules change now becomes a `match` on an environment variable, so one build serves the other 502.

The first whole run, shortly before this commit, found 13 rules that were not being tested:

| Rules | What was wrong | What catches them now |
|---|---|---|
| 5 | The replacement no longer compiled. `--check` only looks for the text to replace, so this can happen again | The same tests |
| 5, on lifts, resumes and horizons | An ordinary salvage now leaves disks of earlier epochs out of its union, which hid their removal | The runs also end in a salvage with `--redo`, which takes every disk |
| 1, on calling back a laggard | The run no longer left the laggard out before the disk failed | It waits for that, and asserts it |
| 1, on a slow source's turns | The gathering met the time limit without the rule | The order in which the sources are asked |
| 1, on values as progress | Getting further through a source counts as progress too | Values that arrive in a range that was compared before |

`trusting-build` also failed. In `total-rollback` half of the voters restart, so no node gets a lease, and even the faulty build answers nothing. That scenario and two like it now run with `--trust-single-copies`.

## The seeds

| Seed | The simulator said | What had happened |
|---|---|---|
| 98104, 719218, 930226 | The newest ledger was taken for an old one | The newest had been lost, and a backup had caught up without seeing its last order. When a member showed that order, the backup was rightly refused. The simulator now allows the refusal only for a ballot up to the lost ledger's highest, and only while no command is unfinished |
| 109148 | A few requests were too many | A node's clock jumped while a listing waited, so the node refused it as late. The simulator judged the wait by the true time, and now goes by that node's clock |

All four pass with those changes, which draw no random number. The seeds that had passed were not all run again.

A seed took 43 ms, so a million need 12 hours of CPU. The profile is flat, apart from 12% for reports and 11% for follow-ups. These are single runs of 300 seeds on a busy machine:

| Build | Seconds of CPU |
|---|---|
| Before | 13.5 |
| Each node's report is made once for all its peers | 12.5 |
| Also each follow-up, and built with a profile and `target-cpu=native`, as for the run above | 9.8 |

## The packages

In the test of a full stop, `kubectl delete pods` was still waiting seven minutes after all nine pods had been replaced, and was ended by hand. It had returned in an earlier run.
The test now waits for the new pods by itself. [The Kubernetes guide](../docs/kubernetes.md) gives the same command.

## Scripts that no longer run as written

| Script | Why | What stands in for it |
|---|---|---|
| `k2_notary_restart_drops_values` | It reports its bug, but the reply was `CLUSTERDOWN`. With four of eight nodes off, a restarted notary gets no lease | The same script held with `--trust-single-copies`. `write-in-outage` plays that outage with leases |
| `k3_settle_releases_too_soon` | Each restart waits for a lease, so its 20 rounds outlast its limit of 170 s | It held in 175 s with `--limit=300` |
| `k18_revoked_password` | Its first peek, in direct format 3, gets no value | `revoked_password_writes_late` in `testing/bugs/mended`, and `a_revoked_password_that_is_welcomed_by_a_node_with_an_old_list_gets_no_peek` |
| `dev_early_ctrl_c` | Its full pipe now holds `pawl dev` before the resume, which first prints a line | `ctrl_c_during_the_start_keeps_the_data` |

`strangers_pile_up_threads` held, but broke in two of four earlier runs. It may connect before its restarted node listens.
