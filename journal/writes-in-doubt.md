# Writes that were left in doubt though their nodes were well

## The problem

[Six trials of the audit](audit-runs.md#release-040) failed at release 0.4.0. Racing writes ended `UNCERTAIN` in moves and after restarts, and one write got `TRYAGAIN` in a rolling restart.

A recovery or a handover raises a replica's minimum to [the limit](changes.md#keeping-a-promise-through-a-restart), which is 1.8 s ahead of the clock. That outbids the writes that are under way, even blind ones.
Each then asks what has become of its first attempt. If another write of the key got there first, the replicas often could not say.

The seeded simulator never objected, since under its faults any write may be uncertain. So we built `pawl-sim races`. About twelve clients race on five registers through a restart or a move, and no message is lost.
Each node stands still for up to 150 ms, several times a second. Every failure is counted, and every history is checked.

## The causes

1. **A blind write was not in the trail.** A replica notes one only if the register already has a promise. So a plain `SET` that another had overtaken found a record of unknown descent.
   The tag already says whether a record is a change's, and the replica now goes by that. A horizon looks blind too, but stands for a delete that may be far older, so it does not count.
2. **A plain write was overtaken by the register's first version.** It is now ordered just before that version, once a member has it settled. The write's first query saw no version, so none was complete when it began.
   A conditional write is still uncertain there, since the version may hide that a rival won.
3. **A doubt was final too soon.** The record that hides an attempt may still be on its way to the members that know its descent, or may never be complete. The write now asks again until one has settled.
4. **Counters stopped standing for time.** After a handover, a replica says who won a version only to an attempt whose counter is above all those from before Joint. The clock sees to that, except for 1.8 s after a recovery,
   when every counter is the minimum and a little more. Every move begins with a recovery. A replica now raises its minimum above those counters as it takes up a membership.
5. **A bid could tie with a forgotten record,** for the same reason. The minimum now passes those too.
6. **An old failure of a link ruled its node out.** A write loop that has no shards does not dial a peer that has restarted. When it got some, and the next node stopped, it counted both as gone, and refused a write after 0.4 s if the dial took longer.
   A failure now stands for a second, or for as long as the heartbeat finds the node away. A newcomer's refusals likewise end with the membership.

The first two give new answers, and have mutations in `testing/mutations/rules/doubts.toml`. The others only wait, ask again or refuse a bid.

We looked at four uncertain writes of the real audit. Three were plain `SET`s that fit the first cause, and one was a versioned write that was overtaken at a handover.
The audit's `TRYAGAIN` did not come again, so the sixth cause is inferred. We staged it on five real nodes: one restarts while the writer's node is idle, another stops, and links take 160 ms.
In three runs each, 0.4.0 answered `TRYAGAIN` after 0.41 s, and the new build `OK` after 0.82 or 0.83 s.

## What each change gains

These are the failed requests in 300 seeds of `pawl-sim races CASE --stall-ms 150`, with quorums by rack. A restart has 211,000 writes, and a move 275,000.

| | `restart` | `move-three` | `move-all` |
|---|---|---|---|
| None of the first five | 45 | 309 | 350 |
| **As built** | **0** | **7** | **20** |
| With heirs too, which are unsafe | 0 | 0 | 20 |
| That, without the first | 38 | 179 | 204 |
| Without the second | 5 | 53 | 66 |
| Without the third | 1 | 16 | 37 |
| Without the fourth | 0 | 0 | 99 |
| Without the fifth | 1 | 0 | 20 |

## What failed

- **[Heirs](patches/heirs.patch).** A replica that stays in a move kept its memory of winners, if every new read quorum of such replicas was an old one too. It passed every test, and 1,800 seeds of races without a failure. It is wrong.
  A newcomer that was away for the copy has not been overtaken, so it counts in the quorum without claiming to remember anything. With an heir that missed the winner, it gave a version a second winner.
  We saw that on reading the change again. The run is `a_replica_that_stays_in_a_move_does_not_say_who_won_before`.
- **Asking only about what came after a write's last attempt,** and not its first. Without the fourth change, that took 27 uncertain versioned writes in 100 seeds to 18. With it, it took 6 in 200 seeds to 5, so it was dropped.

## What is left

A versioned write is still uncertain if its first attempt is from before Joint, it has not ended by Handover, and a higher version overtakes it. Joint lasts only a few of the operator's polls if there is little to copy.
A conditional write that outlasts a move of all five replicas can be uncertain too. Over three kinds of move and three of quorum, that is 89 of 2.6 million writes. No restart failed any, in 683,000.

| Option | Why it is not built |
|---|---|
| Heirs mark their replies, which then count only with each other | It changes the peer format |
| Joint lasts at least a second | Four shards move at a time, so moving 512 would take up to two minutes more |

## Distant sites

At a planned round trip of 300 ms, the deadline is 5.4 s. But replicas still forgot a record's parent after 1 to 2 s, and a loser still paused for at most 100 ms. So rivals kept outbidding each other between a query and its store.
The memory now grows by twelve round trips, as the deadline does, and the longest pause by six. Neither changes if the plan states no round trip.

| 300 seeds of `pawl-sim races none --round-trip-ms 300` | Writes | Failed |
|---|---|---|
| Neither | 15,406 | 2,393 |
| The longer memory alone | 15,588 | 2,045 |
| The longer pause alone | 17,254 | 617 |
| Both | 17,554 | 287 |

Real nodes gained less, under a harder load. Eight were 300 ms apart, and a client at each sent `HSET`s for 40 s to one of two keys, with up to a second between them. The machine was busy. No field was wrong at the end.

| Three runs each | Written | `UNCERTAIN` | `TRYAGAIN` |
|---|---|---|---|
| 0.4.0 | 26, 24, 14 | 25, 26, 25 | 22, 20, 25 |
| `80fb11c9` | 60, 46, 44 | 20, 31, 28 | 5, 5, 2 |

So twice as many are written, and as many are uncertain as before. In the simulator, all that still fail have run out of time. A bid wins only if no higher one comes within a round trip, which allows about one change in 0.8 s for each key.
Of 25 settings of the pause and of a loser's lead, the best failed 41 where this one fails 130. We did not take it, since it was fitted to one simulated load.
The cure is to send a contended key's writes to one coordinator, which applies them in one round. [That is now done](bug-hot-key-starves-distant-writers.md) for writes with no version.
