# A node or proxy that was stopping left part of a pipeline unanswered

**Found by** independent testing.

**How it showed.** After SIGTERM, a proxy answered one of three writes of a key, and exited.

**The cause.** The time to drain allows for one operation, but commands on one key went on starting one after another.

**The fix.** Once it has been stopping [for 0.4 s](bug-sigterm-refuses-in-time.md), it answers `TRYAGAIN` to each command on registers that has not started.

**The cost.** Some commands are refused that there would have been time for.

**The test.** `a_server_that_is_out_of_time_answers_what_has_not_started_at_once`, in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
