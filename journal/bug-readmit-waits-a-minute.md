# `readmit` did its work, and then held the ledger for a minute

**Found by** independent testing.

**How it showed.** With three nodes off and one of them back, `readmit` let that one in at once. It then waited 60 s, and failed with "no progress".

**The cause.** The procedure took a shard with witnesses for one that was healing, though too few nodes were running to make a write quorum.

**The fix.** Once the named nodes serve, it fails at once if those that are running are no write quorum, and names the nodes to start.

**The cost.** None.

**The test.** `a_readmission_that_cannot_make_a_write_quorum_says_so_at_once`, in [clone_safe.rs](../tools/cli/tests/processes/clone_safe.rs).
