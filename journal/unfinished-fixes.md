# Fixes that are written and not yet applied, and new bugs

None of these patches has passed the whole of CI or had independent testing. Apply each with `git apply --3way`, and delete it once it is in.

| Patch | What it mends | State |
|---|---|---|
| [late-writes](patches/late-writes.patch) | Held writes, the count of `DEL`, and fast clocks | Unfinished |
| [epoch-log](patches/epoch-log.patch) | The ledger's losses and growth. It has ledger format 3 and manifest format 4 | The scripted runs pass. Swollen manifests, the audit and the fault scenarios are untried |
| [replaced-keys](patches/replaced-keys.patch) | Old folders that hand out keys, the empty prefix, and the check of expiry | Its tests have not all been run |
| [committed-moves](patches/committed-moves.patch) | Stale reads after an abandoned move | The scripted and seeded runs pass |

Independent testing showed each of these on release 0.4.1. None has a script here yet.

| Bug | Cause |
|---|---|
| A colleague abandons a move whose Handover reached only the new members, which then serve stale reads | Two operators can each sign a successor of Joint, and those have quorums that do not meet |
| A proxy's watch says that nothing has changed, once its user has been added again without that key's prefix | The node leaves forbidden keys out of a poll, and the proxy keeps its bookmarks |
| `salvage --redo` leaves erased versions over writes that followed the erasure | The ledger keeps no erasures, so a mistaken salvage lifts those versions |
| A forwarded `HSET` waits in a paused node, and replaces its connection's next one | A broken link brings `UNCERTAIN` within the second in which a held change may still land |
| A colleague's `pawl status` during a restore makes the resume fail, or brings back a later user | It sends its folder's manifest and users to the restored nodes |
| A second folder's `resume` undoes `--trust-single-copies` | A folder that catches up does not learn that choice |
| One slow request makes a node refuse many clients' pipelines for healthy shards | Any one outcome that takes 0.4 s is taken for overload |
| `user rotate --finish` leaves a proxy's `HSET`s uncertain | The library goes on writing over a link whose password is revoked |
