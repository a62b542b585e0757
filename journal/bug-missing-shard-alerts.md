# A full cluster or a lost rack raised no alert for its shards

Found by independent testing. Rotations got `OOM` under a mere warning, and a rack's loss showed only as three nodes that were down.

**Cause.** A shard's state ignores quotas, and no rule used its absent members.

**Fix.** `pawl_shard_out_of_room` judges as `pawl status` does, and fires a critical alert. A count of full nodes would not know whether they share a shard. `PawlShardDegraded` warns of absent members.

**Cost.** None.

**Test.** `testing/ops/alert_cases.yml` and `at_the_memory_quota_growth_is_refused_until_something_is_deleted`.
