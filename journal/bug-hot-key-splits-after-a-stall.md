# After a stall, a hot key's writes failed for over a minute

**Found by** independent testing.

**How it showed.** Nine nodes with leases are 40 ms apart, and 20 clients write one key with `SET` and `GET`. Two disks stall once for 2.2 s. About 10% of the writes were then `UNCERTAIN`, even 90 s later. With no stall, none of 3,775 failed.
Release 0.4.1 forwards no contested write, and failed 189 of 232 of these with no stall at all.

**The cause.** A node [passed over a peer](bug-hot-key-starves-distant-writers.md) for a minute when a forwarded write timed out, even if the whole shard had stalled. The first replica and the library did not follow, so two coordinators outbid each other, and each new timeout began another minute.

**The fix.** The node goes on listening for the answer to that write. Traces showed that in a stall it mostly comes within 0.14 s, since the peer gives up just after the sender. So the peer is passed over only after an eighth of a deadline more.
At a stall's end some answers are 0.3 s late or more, as they are over a narrow link. So a later answer ends the minute too, but only once in 10 s.

| Option | Result |
|---|---|
| Pass over the peer at once, until any answer comes | Clients send their next writes before the answer, so each timeout fed the duel. 43 writes failed in the first 10 s |
| The same, until it answers with a failure | A stall's last answers are offers and successes, so some nodes stayed away |
| Pass over it briefly, and longer each time | Not built. A duel or a long stall would lengthen it too, and each return to a bad link fails writes |

In five runs with the fix, two of them with a stall of 7 s, no write failed after the first 10 s. In the simulator the 99th percentile after a stall fell from 836 to 353 ms (`pawl-sim races stall --round-trip-ms 40`).

**The cost.** If the first replica's link goes bad while heartbeats pass, each client loses a write or two more before its node turns away. If that link carries 0.3 Mbit/s, some nodes stay with it: in three of five runs of `hot_key_stays_with_sick_replica --narrow`, 1 to 3% of the writes got `TRYAGAIN` 10 to 20 s into the fault. In two runs before the fix, none did.

**The tests** are `a_hot_key_has_one_coordinator_again_after_a_stall` in [races.rs](../testing/sim/tests/races.rs), and those of shunning in [forwarding.rs](../tools/client-core/tests/direct/forwarding.rs).

## What is still open

A key can still get two coordinators.

- A peer that never answered, or whose time-outs went on for 10 s, is passed over for the whole minute even if the fault has ended. Nothing but a client's write could test its link. See `a_peer_whose_link_lost_a_write_is_tried_again_within_the_time_to_heal`.
- The library and the proxy leave a coordinator for a second if it fails a write. That they left it for being slow [is mended](chance-failures.md#proxies-that-left-a-slow-coordinator).

The audit's hot keys also ran out of time in moves, rolling restarts and the loss of a rack, on a busy machine. Those failures were not traced, but see [the write loops](chance-failures.md#write-loops).

## A lossy link

Independent testing found that the fix has a further cost. Five nodes were 20 ms apart, and the first replica lost a quarter of its packets. From 20 to 40 s into the fault, 163 of 1,831 writes of a hot key failed at the other nodes, in six runs. Before the fix 2 of 5,294 did.
By a reading of the code, TCP delivers each overdue answer in the end, and that excuses the peer.

So a late answer now excuses a peer only while its time-outs have gone on for less than 10 s. That replaces the rule of one very late answer in 10 s. These are single runs, from 20 to 50 s into the fault:

| | Failed | Written |
|---|---|---|
| Any time-out passes the peer over, as in `d3928c8a` | 0 | 1,738 |
| One very late answer in 10 s is excused | 25 | 435 |
| **Time-outs are excused for 10 s** | **5, and none after 40 s** | **1,106** |

The first row is better here, but one ordinary stall splits a key for a minute under it. Now that takes a stall of over 10 s, or two that are 10 to 60 s apart.
Every row goes back to the bad link after a minute, so [`hot_key_stays_with_lossy_replica`](../testing/bugs/hot_key_stays_with_lossy_replica.py) is still expected to fail.
