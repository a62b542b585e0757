# A node or proxy that was stopping left part of a pipeline unanswered

**Found by** independent testing.

**How it showed.** After SIGTERM, a proxy answered one of three writes of a key, and exited.

**The cause.** The time to drain allows for one operation, but commands on one key went on starting one after another.

**The fix.** Once it is stopping, it answers `TRYAGAIN` to each command on registers that has not started.

**The cost.** Some commands are refused that there would have been time for.

**The test.** `a_server_that_is_stopping_answers_what_has_not_started_at_once`, in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
