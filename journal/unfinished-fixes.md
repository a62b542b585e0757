# Fixes that are written and not yet applied, and new bugs

None of these patches has passed the whole of CI or had independent testing. Apply each with `git apply --3way`, and delete it once it is in.

| Patch | What it mends | State |
|---|---|---|

Independent testing showed each of these on release 0.4.1. None has a script here yet.

| Bug | Cause |
|---|---|
