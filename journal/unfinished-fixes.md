# Fixes that are written and not yet applied, and new bugs

None of these patches has passed the whole of CI or had independent testing. Apply each with `git apply --3way`, and delete it once it is in.

| Patch | What it mends | State |
|---|---|---|
| [late-writes](patches/late-writes.patch) | Held writes, the count of `DEL`, and fast clocks | Unfinished |

Independent testing showed each of these on release 0.4.1. None has a script here yet.

| Bug | Cause |
|---|---|
| A forwarded `HSET` waits in a paused node, and replaces its connection's next one | A broken link brings `UNCERTAIN` within the second in which a held change may still land |
