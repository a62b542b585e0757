# Timing constants

When nodes began to give advice, the coordinator's and the client's timing moved into one module, `enclave/core/src/flow/timing`. The aim was to be left with
fewer than half of the tuning constants. This page counts them before, at `fbf301c`, and after, at `676cf1a`. **The aim was missed.**

| | Before | After | Share left |
|---|---|---|---|
| Constants in the parts that were reworked | 95 | 84 | 88% |
| Of those, independent figures | 87 | 46 | 53% |
| Of those, derived from another constant | 8 | 38 | |
| Constants on the whole of the read and write paths | 156 | 145 | 93% |
| Of those, independent figures | 147 | 106 | 72% |
| Of those, derived from another constant | 9 | 39 | |
| Detectors and controllers | 28 | 29 | 104% |

What did change is that the reworked parts now have four independent times: `DEADLINE`, `INTERVAL`, `TARGET` and `GRANULE`. Their other independent figures are counts and ratios.
The coordinator and the client no longer have a mechanism each for the same question. But pressure, pacing and diversion are new, and they cost more mechanisms than that saved.

## How they were counted

The count is by hand, with the same rule on both sides.

- A *constant* is any named constant or bare literal that tunes timing, load or choice. A factor such as the 2 in `2 * patience` is one. So is a bound on the number of requests.
- It is *derived*, and in italics below, if it is defined from another constant, as `BRIEF_WAIT / 2` is. Its factor was still somebody's choice, so it is counted. The old heartbeat's counts of beats
  are derived too. A factor on something measured is independent.
- A further use of a constant, unchanged, is not counted. That favours the new code, where `INTERVAL` alone stands in for several old figures that happened to be 100 ms.
- Left out are units, the sizes of buffers and messages, and tests. So are recovery, moves, compaction, the status loop's surveys and sweeps, and stopping.

## The parts that were reworked

| Part | Before | After |
|---|---|---|
| Shared by the coordinator and the client | **1.** 2 × the longest wait shows a clock gone back | **9.** `DEADLINE`, `INTERVAL`, `TARGET`, `GRANULE`, *`SLOW_ROUND`*, *`BRIEF_WAIT`*, *`MEMORY`*, *`DEAD_CONNECTION`*, 2 × the longest wait shows a clock gone back |
| Round trips, lateness and silence | **19.** `SILENCE`, `SHORTEST_HEDGE`, `LONGEST_HEDGE`, hedge at 4 means, gain 1/2 down, gain 1/16 up, `SHORTEST_SILENCE`, `SILENCE_MEMORY`, `RELAPSE`, `LATE_SHARE`, `MARGIN_STEP`, `FIRST_MARGIN`, `NARROWEST_MARGIN`, gain 1/8, samples capped at 2 ×, 3/2 of the newest reply, tolerate 2 × any silence, excuse 2 × its own, *up to half the deadline* | **13.** gain 1/8, gain 1/4, 4 deviations, first deviation 1/2, samples capped at 2 ×, usual time capped at 3/2 of the last, 3/2 of the newest reply, `PACED_HOPS`, *up to 2 intervals*, *2 targets for a quiet client*, silent at 2 × patience, *up to half the deadline*, *left behind by half the deadline* |
| Whom a coordinator asks | **7.** `PROBE_INTERVAL`, `REFUSAL_MEMORY`, `ROUTE_LIFE`, `TOLERANCE`, 3/2 of the fastest, `REPLICA_READY_FOR`, `NOTARY_READY_FOR` | **6.** *probe after 2 intervals*, *`REFUSAL_MEMORY`*, *tolerance of 1/4 granule*, 2 × the fastest, *`REPLICA_READY_FOR`*, *`NOTARY_READY_FOR`* |
| A coordinator's retries and deadlines | **12.** `BRIEF_WAIT`, `LONGEST_WAIT`, `SHORTEST_TICK`, `STORE_RETRY`, `QUERY_RETRY`, `LIST_RETRY`, `LONGEST_RETRY_INTERVAL`, `REPEATS_BEFORE_FINISHING`, `TIMEOUTS_IN_A_QUEUE`, back off 4 ×, lost at the 4th timeout, confirm in 2 hedges | **6.** `REPEATS_BEFORE_FINISHING`, `TIMEOUTS_IN_A_QUEUE`, back off 4 ×, lost at the 4th timeout, confirm in 2 × patience, add 2 paces |
| Whom a client asks | **4.** `AVOIDANCE`, `PEEKS_BEFORE_RETRIAL`, halve the mean on a retrial, chance within 2 × | **4.** `PEEKS_BEFORE_RETRIAL`, `MOST_RELAY_SHARES`, `BUSY_CLIENT`, chance within 2 × |
| A client's retries and deadlines, and follow-ups | **13.** `LONGEST_WAIT`, `LONGEST_PLAIN_WRITE_WAIT`, `RECONNECTION`, `FOLLOW_UP_PATIENCE`, `BLIND_PATIENCE`, `RETRY_PAUSE`, look again in 4 × patience, `HEDGE_AFTER`, `FIRST_PAUSE`, `TIME_TO_REFUSE`, 5 doublings of a pause, 3 of a hedge, the node's `LONGEST_WAIT` | **9.** *`LONGEST_PLAIN_WRITE_WAIT`*, *half a brief wait to reconnect*, *half when no node answers*, look again in 2 × patience, 3 round trips for a relay, *`TIME_TO_REFUSE`*, 6 doublings of a pause, 3 of a hedge, *half a brief wait for a follow-up* |
| The hedge budget | **5.** `CREDITS_PER_CALL`, `PERIOD`, `PEEKS_IN_RESERVE`, `RELAYS_IN_RESERVE`, savings halve | **3.** `REQUESTS_PER_HEDGE`, `RESERVE`, savings halve |
| Shared rounds | **2.** `MOST_UNDER_WAY`, `LONGEST_HOLD` | **3.** `READS_UNDER_WAY`, 1 write under way, *`LONGEST_HOLD`* |
| Admission and windows | **11.** `FEW_WRITES`, `PERIOD`, `SPARE`, `LONG_QUEUE`, `LONGEST_QUEUE`, `QUEUED`, the client's `LONGEST_QUEUE`, `SMALLEST_WINDOW`, `SHORTEST_WAIT_FOR_ROOM`, `LONGEST_WAIT_FOR_ROOM`, look again at 1/4 of its age | **5.** `FEW`, `SPARE`, *`LONGEST_QUEUE`*, *newest first after 2 brief waits*, *the client's period of 2 brief waits* |
| Pressure and pacing | **0.** None | **12.** `HEADROOM`, `FLOOD`, *`ADVICE_LAG`*, *growth over half of that*, *`EASING`*, *twice that for shedding*, *relearn at half the deadline*, to half the arrivals, hot at half the reads, writes shed from half, *a pace of one to three targets*, `ENOUGH_FRAMES` |
| The heartbeat | **9.** `BEAT`, *`LATE`*, *`SILENT`*, *`GONE`*, *`START_UP`*, *`UNANSWERED_DIAL`*, *`ROLL_CALL_INTERVAL`*, *`TOGETHER`*, cut off at half the peers | **8.** *`BEAT`*, *`LATE`*, *`SILENT`*, *`GONE`*, *`A_WHILE`*, *`PATH_MEMORY`*, *roll calls twice the late time apart*, cut off at half the peers |
| Links, and the library's silent connections | **7.** `REDIAL_INTERVAL`, `LONGEST_HOLD`, `LONGEST_SILENCE`, the library's `LONGEST_SILENCE`, `REVIEW_INTERVAL`, `FRUITLESS_WAIT`, 4 × the tolerated silence | **1.** 4 × patience |
| The shedder of deep pipelines | **5.** `SHARE`, `CROWD`, `PERIOD`, `SLOW`, `SPELL` | **5.** `SHARE`, `CROWD`, *`PERIOD`*, *`SLOW`*, *`SPELL`* |
| In all | **95** | **84** |

## The parts that were not

These 61 are the same on both sides.

| Part | Constants |
|---|---|
| Bounds on requests under way | **11.** `MAX_OPERATIONS`, `MAX_OPERATIONS_PER_SHARD`, `MAX_ABANDONED`, `MAX_TASKS`, `MAX_QUEUED`, `LISTINGS_AT_ONCE`, `MAX_HELD`, `MAX_CALLS`, `MAX_LISTINGS`, `MAX_STEPS`, `MAX_COMMANDS` |
| Work in one turn | **6.** `CLIENTS_PER_TURN`, `OPERATIONS_PER_TURN`, `EVENTS_PER_TURN`, `REQUESTS_PER_TURN`, `READS_PER_TURN`, `SHORT_TURN` |
| The library's and the proxy's dialling | **16.** `CONNECT_TIMEOUT`, `HANDSHAKE_TIMEOUT`, `HEAD_START`, 7 doublings of it, `KEEPALIVE`, `GRACE`, `SHORTEST_REDIAL`, `LONGEST_REDIAL`, 8 doublings, jitter of a half, `DIALS_BEFORE_REFRESH`, refresh at half the nodes, the refresh's `INTERVAL`, `MOST_JITTER`, `RETRY_INTERVAL`, `FIRST_ATTEMPT_WAIT` |
| A node's connections | **7.** `HANDSHAKE_TIMEOUT`, `REVIEW_INTERVAL`, `PATIENCE`, keepalive of 300 s, `MOST_PLACES`, `GRACE`, 50 ms after a failed accept |
| Busy polling | **8.** `POLL_FOR`, `PREEMPTED`, `MOST_LOST`, `PERIOD`, `SHORTEST_REST`, `LONGEST_REST`, *a relapse within 10 periods*, rest 4 × longer |
| The number of workers | **6.** `PERIOD`, `FULL_PERCENT`, `COMFORTABLE_PERCENT`, `REVIEW_INTERVAL`, `SETTLING_TIME`, grow by half |
| The write loop and the flush | **7.** `BEAT`, `MESSAGES_PER_BEAT`, `PERIOD`, `REST_AFTER_LONG_TURN`, `TIMER_SLACK_NS`, `FLUSH_SPACING`, `WORTH_A_FLUSH_BYTES` |

## Detectors and controllers

One that the coordinator and the client share counts once. Where one mechanism ends and the next begins is a judgement, so each is named.

| Question | Before | After |
|---|---|---|
| How long does a reply take? | **3.** The coordinator's mean; the client's mean with a steered margin; the newest reply | **2.** RFC 6298, for both; the newest reply |
| Is a node silent? | **6.** The coordinator's timed request; the client's tolerated silence and relapses; the doubted rack; the heartbeat; a link's silence; a library connection's silence | **4.** One test, for both; the heartbeat; a link's silence; a library connection's silence |
| Is this node cut off? | **1.** The heartbeat's judgement | **1.** The same |
| When is another node asked? | **3.** The coordinator's timer; a peek's; a relay's | **2.** One patience, for the coordinator and a peek; a relay's, which is built on it |
| Should it be, after all? | **4.** The budget; a peer that is still answering; no node has done better; no replica can stand in | **5.** The budget; a peer that is still answering; no node has done better; no replica can stand in; a peek that is left behind |
| Who has refused lately? | **2.** The coordinator's memory; the client's | **2.** The same |
| Is there too much load? | **3.** The coordinator's admission; the client's windows; the shedder | **3.** One admission, for both; the shedder; pressure, with its test for a flood |
| What follows when a node is busy? | **0.** Nothing | **4.** Its links are paced; reads are diverted or shed; its hot shard is found; quiet clients are told from busy ones |
| Which requests share a round? | **1.** The client's rule | **1.** One rule, for both |
| How does a node use its threads and sockets? | **5.** Busy polling; the number of workers; the write loop's pace; the spacing of flushes; dropping slow clients | **5.** The same |
| In all | **28** | **29** |

## Nine figures, and three detectors

A later count took every named duration in `enclave` and `tools`, of which there were about 160. 86 literals became multiples of nine figures in `timing/mod.rs`, and no value changed.
Five of the nine are new: `TICK`, `HEALING`, `CONNECT_WAIT`, `EXIT_WAIT` and `MINUTE`. The names remain, and each factor is still somebody's choice. What is gained is that timeouts of one kind move together.
About 20 stay apart. The leases do, since safety rests on them. So do the metrics crate's, which has no core, and a few that follow the hardware or the calendar.

| Who found a silent peer | Now |
|---|---|
| The heartbeat | Its table. Other threads read a copy, with one row for each peer |
| The status polls | That table. A pause of the node itself no longer counts against a peer |
| A link that owes a reply | The same |
| Recovery's awaited pages | The link. A page is lost when its link closes, which a silent one now does without waiting for the next request |
| The coordinator's and the client's timed requests | `Peers`, as before |
| A library's silent connection | `Peers`, as before |

So there are three, and the aim of one was missed. `Peers` times each request on the thread that made it, and a client has no heartbeat. A link can die while the heartbeat's link to the same peer works.
The lease has its own rule for a silent life, which is part of its safety argument.
