# The checks of leases filled a crowd's links

**Found by** a run of [the narrowed crowd](../testing/crowd/README.md). No release had it.

**How it showed.** At the usual load every link was full, where release 0.4.1 had used two thirds of the busiest. The simulated crowd, once it had leases, refused up to 216 reads a second.

**The cause.** Checks were spaced so that a node sends at most 5,000 probes and as many echoes a second. It reaches that at any load that keeps an answer waiting, and the rig's nodes may send 6,000 packets in all. Other links between nodes slow down under pressure, and these did not.

**The fix.** While a node has a crowd, the gap between its checks grows with the pressure on itself or its busiest voter, to eleven times, or 50 ms. It asks the least busy voters first. That changes only when a check begins, so no answer's freshness rests on a clock.

| At the usual load | Before | After |
|---|---|---|
| Simulated: packets a second, of 120,000 | 120,000 | 87,000 |
| Read p99 in the median second, in ms | 140 | 37 |
| Reads refused | 570 in 9 s | None in 12 s |
| Real, `--small usual` on four cores: read p50 and p99 in ms | 60 and 153 | 21 and 63 |
| Packets a request, where 0.4.1 took 4.2 | 8.0 | 7.5 |
| Requests that failed | None | None |

Each is one run. The real rig still missed its p99 of 50 ms, and the full one was not run.

| Tried in the simulator, and not kept | What happened |
|---|---|
| Going by the node's own pressure | Idle nodes kept the busy ones echoing: 96,000 packets or so |
| Going by the median voter's | A hot merchant that kept changing had 11,000 requests refused |
| Always asking the same voters, to save TCP's acknowledgements | 85,000 packets, but no fewer failures |
| A gap half as long again | 80,000 packets, and a p99 of 50 ms |
| Easing the gap over a minute | Nothing, since some node is always busy |

**The cost.** While one voter is busy, every read of a crowd waits for up to 22 ms on 20 nodes. And checks still take packets, so such nodes [carry less](crowd-refusals.md) than those without leases.

**The test** is `checks_leave_room_for_the_usual_load` in [crowd.rs](../testing/sim/tests/crowd.rs).
