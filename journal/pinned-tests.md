# Each test has cores of its own

**The problem.** CI took 35 minutes on 32 cores, and refused three of five changes, each for one job that fails now and then. About 800 jobs start processes, so one failure in 900 is enough.
The runner counted cores but did not assign them. Each script's node took the machine for its own, and started 71 event loops. The build was barely optimised, and the deadlines are those of production.
Six jobs ran alone, the jobs began strictly in order, and the checks and builds ran one after another.

## What was measured

Every job but the upgrade ran once, pinned, on an optimised build: most scripts on 2 cores, the tests of commands on 3, and trials and loaded scripts on 4. That was on 14 cores of a machine that was also compiling.

| | |
|---|---|
| Jobs | 820, of which 818 passed |
| Their times, added up | 9,080 s |
| Their CPU | 7,059 s |
| Stolen from their cores by the hypervisor | 494 s, and up to 0.9 s in one second from a job of two cores |
| Jobs that never took over 1.6 cores for two seconds | 710 |

So most jobs wait for a timer, and the run's length is set by the cores that they hold meanwhile.

| Cores for a job, from 2 to 8 | Core-seconds in all | Minutes on 32 cores, by division |
|---|---|---|
| Its peak over 2 s | 21,608 | 11.3 |
| **1.25 times that** | 23,520 | 12.3 |
| 1.5 times that | 25,483 | 13.3 |
| 1.25 times its peak over 1 s | 24,177 | 12.6 |

The audit's trials and `grow-and-shrink` get 8 cores whatever their peaks, since [they failed on too few](chance-failures.md). A peak cannot exceed the cores that it was measured on, so a job that fills its cores gets more after each measurement, up to 8.

The builds and static checks of a fresh clone took 4,000 s of CPU, and 301 s side by side on 14 cores. Half of that is the tests' build, and a quarter the upgrade's second program. The upgrade used to make two release builds. Its older program is now the one that all the tests use.

## The whole run

At `5b2bedc3`, `.ci/run` passed its 882 jobs in a fresh clone in 1,135 s on 32 cores, of which the builds and checks took 208 s. The hypervisor stole 4.8 cores meanwhile. The newest tests had no measurement yet, and so four cores each.

The next run, of nearly the same code, failed `upgrade`, which had 26 requests refused and 7,275 unsent. Its five cores came from a peak that had been measured on four, and so was too low. The hypervisor stole 308 of their 634 seconds, and its threads waited 3,519 s for a core. No answer was wrong.
We guessed that it lacked cores, and gave every job twice its peak and the upgrade twelve. It failed again, with 3,206 requests unsent, and now eight of the twelve cores were stolen, though the rest of the machine was nearly idle.

So the time was lost in waking: a virtual core that has gone idle waits for its host each time. Two upgrades then ran side by side on twelve cores each, one of them beside a spinning process of idle priority on every core.
In two stretches of 12 s, the plain one had 82 and 74 s stolen, and the other 10 and 3 s. The headroom is a quarter again, and the upgrade has eight cores.

Spinners for every job were the next wrong guess. With all 32 cores spinning, the host took 36 to 43% of their time, and the audit's `replaced-while-running` had three writes `UNCERTAIN`, with 159 of its 444 core-seconds stolen. The host seems to give the machine a share, which the spinners used up.
**So only jobs of four cores or more have spinners,** and each then left as many cores idle. No limit or load changed. The run is longer for it.

In the second failure, the unsent requests that we sampled were all for two shards, from the end of the rebalance on. Why slowness has that effect on the load generator has not been traced.

## Jobs that were near their limits

Three whole runs then failed, each on another script. So we looked for the next ones. Every script ran three to a pair of cores, on a debug build, beside compilers.
All but the six heaviest then ran again beside a real-time process on each core, which took a fifth of it in bursts. Most bursts were about 8 ms, and one in 250 was up to 0.6 s.

| Job | What it showed | Now |
|---|---|---|
| `starved_node_holds_up_resume` | 8 to 12 s of the 10 allowed | [1 to 3 s](commands-on-large-nodes.md#waits) |
| `second_folder_misreads_erasures` | It failed seven runs of nine on busy cores. An erasure got an entry in the manifest for each step at which some of its shards finished | They are joined |
| `farthest_checks_fail_in_a_restart` | Its recoveries took up to 33 s | [5 s](large-recoveries.md#many-small-shards-beside-busy-peers) |
| The same | On idle cores its bug did not show in five restarts | Its nodes are 120 ms apart, and not 100 |
| `sudden_hot_key_fails_distant_writes` | On idle cores its bug showed in five clusters of ten, and it formed at most ten | It forms up to 60 |
| Ten files of property tests | They had no seed | The suite gives them one |

After those fixes, all 254 scripts of the second run ended as expected. In the first, `slow_disks_heal_late` took 16 s and two scans' imports timed out, on about a fifth of the cores that CI gives them. We changed nothing for those.

A third run had four scripts to a pair of cores, with that theft. `slow_disks_heal_late` and `small_salvage_heals_late` missed their 10 s there, and took 5.2 and 3.8 s on three cores.
`unread_file_jams_full_disk` had not recovered after 40 s. On three cores it took 0.9 to 2.1 s in ten runs, so we take that for starvation, but have not ruled out [a disk that stays full](bug-unread-file-jams-full-disk.md#no-room-for-both-states).

These are still near their limits. Their times are set by timers, and hardly moved under either load.

| Script | Took | Limit |
|---|---|---|
| `proxy_del_outlasts_two_seconds` | 1.92 s | 2.25 |
| `cut_laggard_stalls_salvage` | 42 and 43 s | 60 |
| `distant_watches_only_fail` | 6.1 and 7.4 s | 9 |

## A share for the loaded jobs

Each loaded job left as many cores idle as it had, and they all ran first. So half of the machine spun for half of the run, and then little of it did anything.
Now they have 14 cores of 32 throughout, and the jobs that mostly wait have the rest. No two jobs share a core.

By the measurements of 817 jobs, the old way held 37,111 core-seconds, or 1,160 s of 32 cores. Replayed through the runner, a share of 12 cores takes 973 s, 14 take 889 and 16 take 820. With 16, the other jobs' bursts would come on top of the most that used to spin.

The check of the mutations is a dozen compilations in a row, with 221 s of CPU. The tests used to wait for it, and it is now a job beside them.

## The two failures

- **`backlog_dropped_by_move` missed its trigger.** It needs over 512 KB to wait in the log when a disk fills. Ten runs left 0.4 to 3.7 MB, and fewer cores left less. With flushes of 0.1 s during the burst, 12 runs left 8.4 to 10.0 MB. With 0.4 s, eight runs left 10.8 to 10.9 MB, and the script now has that.
- **The test of what `pawl-node` links** found two names from the operator's logic. Both were of code that drops a value, which the optimiser had probably merged with its like. That logic has since left the node's crates.

## Whether two cores hide bugs

On two cores a node has one worker, one write loop and two recovery loops. On one it has no write loop, so no job gets one core.

- The tests of commands pass `--workers=2`, and those of write loops pass `--write-loops`. An import has two lanes at least.
- A node calls in a second worker or write loop only under load. A job with load has more cores, and so has those loops.
- We played 25 scripts of mended bugs, which get two cores, against `d3928c8a`. There 23 showed their bugs. The other two held on six cores too.
- The scripts of open bugs show them on their budgets, or CI would fail.

The scripts of bugs that were mended before `d3928c8a` were not played against older builds. Nothing in CI now runs a node with more than seven workers by default.

## Disks

All jobs used to flush to one file system. Beside builds, a flush of 4 KB there took 3 ms at the median, 22 ms at p99 and 143 ms at most, in 4,040 tries. We did not see that fail a job, and did not run the pinned suite that way.
It is a wait that one job causes another, so each job's `$TMPDIR` is now in memory. A test of a slow or failing disk injects that fault, as before.

The cost is that few clusters in CI write to a real disk. The tests of `enclave/disk` and of the order of flushes still do.

## What we did not choose

- **Sharing cores among the jobs that wait.** It would save most of the time, but a burst in one would be a wait in another, and a failure could not be laid at one job's door.
- **Moving scripts out of CI.** None had to go.

## A wrong guess

`nice` did not make the checks yield to the main build. Each had a session of its own, and the kernel divides the CPU among sessions first. They now stay in the runner's session, where `sudo` can also ask for a password.
