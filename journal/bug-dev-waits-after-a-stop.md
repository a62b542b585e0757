# Ctrl-C in `pawl dev` waited a minute after a stop that had succeeded

**Found by** independent testing.

**How it showed.** One node was paused, and `pawl stop` went on without it. Ctrl-C then started the others again, and waited a minute for a recovery that could not come.

**Cause.** No member remembered the shards, so [it waited](bug-dev-waits-a-minute.md) for the one that might. It did not look at the ledger.

**Fix.** A shard whose stop is on record needs only a write quorum in sight, to confirm that.

**Cost.** None that we know of.

**Test.** `ctrl_c_does_not_wait_for_a_paused_node_once_a_stop_is_on_record` in `tools/cli/tests/processes/dev.rs`.
