# With leases, distant writes run out of time in a restart

**Found by** independent testing. It is open.

**How it shows.** Nine nodes were 90 ms apart, on a default plan and a debug build. In two runs each, a rolling restart failed 7 of 266 and 7 of 269 lone writes, and with no fault one failed. With `--round-trip-ms 90`, none of 325 did.

**The cause.** It has not been traced. Healthy writes there take up to 1.6 s of their 1.8 s.

**Untried.** Take fewer round trips.

**The test.** [Its script](patches/distant_leases_fail_in_a_restart.py) is not in CI.
