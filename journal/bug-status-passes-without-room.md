# `pawl status` exited with 0 when no write quorum had room

**Found by** a reading of the code.

**How it showed.** Two of five replicas were at their quotas, and a write of a new register got `OOM`. `pawl status` printed both alarms, but said that the shard served reads and writes, and exited with 0.

**The cause.** The exit code went by each shard's state, which takes no account of quotas. Only `--can-stop` did.

**The fix.** `status` judges room as `--can-stop` does. It lists such a shard as `Out of room`, does not count it as serving, and exits with 1. With `--json` the shard has `out_of_room`.

**The cost.** None that we know of. The shard's `state` is still `serving`, since it takes reads, deletes and rewrites.

**The test.** `with_one_node_at_its_quota_and_another_off_the_client_and_the_operator_are_told_of_the_quota`, in [overload.rs](../tools/cli/tests/processes/overload.rs).
