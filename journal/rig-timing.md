# Do the rig's relays and races fail CI by chance?

**The problem.** CI failed now and then. Two suspects were the relays, which are Python, and the scripts of open bugs, some of which had to win a race.

## The relays

They [have a process of their own](bug-distant-writes-fail-on-busy-cores.md). We asked whether a Rust program would keep time better.
A probe sent its clock through the relays every 10 ms while a script ran, and the receiving kernel's stamp gave the delay. The figures are what the relays added to the stated delay, one way, in ms.
Each is of one run, on a release build and a shared machine. The busy cores also ran two endless loops.

| Script | 4 cores: median, p99, most | 2 busy cores | 2 busy cores, with `SCHED_FIFO` |
|---|---|---|---|
| `distant_checks_fail_in_a_restart` | 0.13, 0.30, 5.3 | 0.15, 2.4, 6.8 | 0.09, 0.39, 4.1 |
| `small_salvage_heals_late` | 0.14, 1.2, 13 | 0.15, 2.8, 11 | 0.10, 0.23, 0.3 |
| `sudden_hot_key_fails_distant_writes` | 0.14, 0.22, 0.3 | 0.14, 1.5, 3.2 | 0.09, 0.38, 1.6 |
| `distant_watches_only_fail` | 0.17, 0.32, 0.7 | | |
| `farthest_checks_fail_in_a_restart` | | 0.15, 3.5, 11 | 0.09, 0.40, 1.1 |

The relays took 0.09 to 0.42 of a core, and no bytes came early.

**We kept them as they are.** The tail is a wait for the scheduler, since `SCHED_FIFO` removes most of it, and a Rust program would wait too. It would save a part of that CPU, and was not built.
With `SCHED_FIFO` the relays took 0.04 to 0.08 of a core more, which the nodes then lacked. `small_salvage_heals_late` ran for 20 s in place of 14, and the last script failed 25 writes in place of 2. The machine's other load may have done that, but 3 ms is not worth the risk.

## The races

| Script | It rested on | Now |
|---|---|---|
| `caught_write_unreadable` | A kill that fell within a confirm round of one of eight writers | Packet filters hold one write in that round |
| `empty_watch_reply_comes_late` | A pause 20 ms before a timeout | The pause comes 0.1 s before it. Those from 0.2 s before to the timeout itself made the reply 0.41 to 0.49 s late, and one at 0.3 s before only 0.19 s |
| `farthest_checks_fail_in_a_restart` | A write that meets a recovery, which about one in 1,000 does | **It is not forced.** It showed within 36 s in each run, and has 60 restarts to do so |
| `sudden_hot_key_fails_distant_writes`, `hot_key_stays_with_lossy_replica` | Many racing writers | The same. The first failed 15 to 44 writes in a run, and needs one |

The first two keep their repeats, in case a machine stalls.
