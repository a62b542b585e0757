# The commands behind a DEL that had run in part were run

**Found by** independent testing.

**How it showed.** A `DEL` of two keys got `UNCERTAIN`, since one of their shards took no writes. A read and a write of those keys behind it in the pipeline were run.

**The cause.** That kind of `UNCERTAIN` was missing from the refusals that [bar their keys](bug-pipeline-runs-ahead.md).

**The fix.** It bars them as any other `UNCERTAIN` does, unless the rest got a final answer such as `STALE`. Then nothing is in doubt, and a repeat would change nothing.

**The cost.** None.

**The test.** `nor_is_what_follows_a_delete_that_has_run_in_part` in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
