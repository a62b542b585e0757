# A plan that overwrote keys, and an addition that was cut short

**Found by** a reading of the code.

**How it showed.** `pawl plan` in a folder that held only `node-3`, `observer` or `clients` overwrote its secrets. So did `pawl add` with a manifest older than the folder that it was about to write.
An `add` that was killed just after it had signed the manifest left a node that could not start, and running it again added a second one.

**Cause.** `plan` looked for `node-0` alone among the nodes. `add` gave the new folder the earlier manifest first, and had no way to tell that it was unfinished.

**Fix.** `plan` refuses a folder with any part of a plan. `add` writes the new folder's manifest last. It finishes a folder that lacks one, and refuses to replace a folder that has one.

**Cost.** None.

**Test.** `no_part_of_a_plan_is_overwritten` and the two tests of an addition after it, in `tools/plan/tests/plan/planning.rs`.
