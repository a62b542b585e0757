# A deputy's planned restart left its peer's writes uncertain

**Found by** independent testing of [the deputies](bug-ioredis-keeps-a-cut-off-node.md).

**How it showed.** A node that was cut from two peers handed its writes to a third. That one got SIGTERM, and in nine tries of ten some of those writes ended `UNCERTAIN`.

**The cause.** A stopping node waited for its own clients' requests, and not for its peers'. Nor did a peer learn that it was stopping before it had gone.

**The fix.** It waits for those writes too. Then it stays for two of its peers' surveys, and cleanly refuses any that still come.

**The cost.** A node that has been a deputy since it started takes a second longer to exit.

**The test.** `a_deputy_that_is_told_to_stop_answers_first_and_gives_its_peers_time_to_hear_of_it` in [delegation.rs](../tools/cli/tests/processes/delegation.rs).
