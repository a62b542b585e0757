# Fixes that are written and not yet applied, and new bugs

None of these patches has passed the whole of CI or had independent testing. Apply each with `git apply --3way`, and delete it once it is in.

| Patch | What it mends | State |
|---|---|---|
| [late-writes](patches/late-writes.patch) | Held writes, the count of `DEL`, and fast clocks | Unfinished |
| [committed-moves](patches/committed-moves.patch) | Stale reads after an abandoned move | The scripted and seeded runs pass |

Independent testing showed each of these on release 0.4.1. None has a script here yet.

| Bug | Cause |
|---|---|
| A colleague abandons a move whose Handover reached only the new members, which then serve stale reads | Two operators can each sign a successor of Joint, and those have quorums that do not meet |
| A forwarded `HSET` waits in a paused node, and replaces its connection's next one | A broken link brings `UNCERTAIN` within the second in which a held change may still land |
| One slow request makes a node refuse many clients' pipelines for healthy shards | Any one outcome that takes 0.4 s is taken for overload |
| `user rotate --finish` leaves a proxy's `HSET`s uncertain | The library goes on writing over a link whose password is revoked |
