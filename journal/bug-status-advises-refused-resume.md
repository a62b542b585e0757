# `pawl status` advised a resume that was always refused

**Found by** independent testing.

**How it showed.** In a clone-safe cluster a reset was cut short, and two nodes restarted. `pawl status` advised `pawl resume`, which refused each time. It took `pawl readmit`.

**The cause.** The status knew of a need for readmission only from members that said they waited for it, and none says so while its shard is frozen.

**The fix.** It takes the first step of a resume on a copy of the ledger, and advises a readmission if that is what the step lacks.

**The cost.** None that we know of.

**The test.** `status_advises_a_readmission_where_a_frozen_shard_cannot_be_resumed`, in `tools/cli/tests/processes/clone_safe.rs`.
