# A node that was stopping refused a request that it had time for

**Found by** the project's CI, in `a_rolling_restart_refuses_nothing`.

**How it showed.** One request of a rolling restart got `TRYAGAIN`, from the node that had just been sent SIGTERM. That happened in 2 of 194 plays of `pawl chaos rolling-restart`, and in 3 of 66 at six times the rate.

**The cause.** Since [an earlier fix](bug-sigterm-drops-pipeline.md), a stopping server refused every command that had not started. That took in one which a worker was reading as the signal came, and one which waited a millisecond behind another on its key.

**The fix.** A node or a proxy stops reading at once, as before, but goes on starting what it has read for 0.4 s. Only then does it refuse the rest, and it still waits a whole deadline for those that have started.

**The cost.** A server whose requests are stuck takes up to 0.4 s longer to exit.

**The tests.** `sigterm_refuses_nothing_that_there_is_time_for` in [operating.rs](../tools/cli/tests/processes/operating.rs), and `as_it_stops_it_refuses_nothing_that_there_is_time_for` in [proxy.rs](../tools/cli/tests/processes/proxy.rs).
