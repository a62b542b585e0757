# With leases, distant writes run out of time in a restart

**Found by** independent testing. Release 0.4.1 did not have it, and a part is still open.

**How it shows.** Nine nodes were 90 ms apart, on a default plan and a debug build. In two runs each, a rolling restart failed 7 of 266 and 7 of 269 lone writes, and with no fault one failed. With `--round-trip-ms 90`, none of 325 did.

**The cause.** With [checks](../docs/protocol.md#cells), a query or a confirmation takes about 2.5 round trips. A write in a quiet shard took 11 to 13 of the 18 to 20 that its deadline allows at 100 ms. We traced each stage of the writes that failed.

| What took the rest | The fix |
|---|---|
| A stopping node read no more, so it missed the acceptances of its own offers. Another node had to bury each, and the write began again | It reads a direct client while that has a write under way, and refuses all but acceptances |
| A member left between a write's store and its confirmation | Writes that begin after [a peer's notice](bug-restarted-peer-not-dialled.md#between-distant-nodes) do not count on that peer |
| A write that the recovered member had outbid gave up, though the others were about to confirm it. No timer is longer than 0.1 s | It waits twice as long as that member took to reply |
| A write loop dialled a restarted peer only when it needed it | It dials when the peer calls |
| The library sent a second copy early, since it had timed a refusal, which waits for no check | It goes by the replicas' usual times too |
| An announced write was forgotten before its client's peek ended, and only then raised the limit | It is kept for 0.4 s, and raises the limit meanwhile |

Independent testing found that a restarted peer [stayed shunned](../testing/bugs/mended/restarted_peer_stays_shunned.py) if it dialled before its old link had ended. That now ends as soon as requests go by another link.

Waiting by each member's estimated round trip did not help. We suspect that the reply to a request is timed from its repetition.

**The cost.** A direct client's connection remembers its open offers. A stop can take a second longer if such a client has died.

**The tests** are [`distant_checks_fail_in_a_restart`](../testing/bugs/mended/distant_checks_fail_in_a_restart.py), at 75 ms, and [the coordinator's](../enclave/core/tests/coordinator/restarts.rs).

## What is still open

A write that meets a recovery may have to raise the limit twice, which takes 16 round trips or more. At 90 and 100 ms, 3 of 827 writes failed in three runs. [`farthest_checks_fail_in_a_restart`](../testing/bugs/farthest_checks_fail_in_a_restart.py) is expected to show that. It has 120 ms, at which such a write fails on idle cores too.

We have not tried to send the second query with the limit's confirmation, which would save 2.5 round trips each time.
